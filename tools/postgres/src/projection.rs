//! Turns a row into an object or a link.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow};
use liana_client::Id;
use liana_data::sql::{ColumnType, HashedKey, parse_link_time};
use serde::Serialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use crate::key_type::KeyType;
use crate::mapping::Rule;

/// PostgreSQL's number for a table or a type.
pub type Oid = u32;

/// The mapping, matched with the tables as they are now.
pub struct Schema {
    /// One projection for each rule, in the mapping's order.
    pub projections: Vec<Projection>,
    /// The types that are not treated as text.
    pub types: HashMap<Oid, ColumnType>,
}

/// A rule, and the columns that it reads.
#[derive(Serialize)]
pub struct Projection {
    /// The projection's place in the schema.
    #[serde(skip)]
    pub index: usize,
    pub rule: Rule,
    pub table_oid: Oid,
    /// The table's name, quoted for SQL.
    #[serde(skip)]
    pub sql_table: String,
    /// The id columns, then the time column if there is one, then the data columns. A row's cells have this order.
    pub columns: Vec<Column>,
    /// The versions of the indexes and constraints that keep the ids unique. Any one entry is enough.
    #[serde(skip)]
    pub unique_by: Vec<String>,
}

#[derive(Serialize)]
pub struct Column {
    pub name: String,
    pub column_type: ColumnType,
    /// `None` if its values cannot be keys.
    #[serde(skip)]
    pub key_type: Option<KeyType>,
}

/// The keys that some hashed ids stand for.
pub type KnownKeys = HashMap<Id, HashedKey>;

/// One value of a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cell<'r> {
    Null,
    Text(&'r str),
    /// A large (TOASTed) value that an update did not change, and that PostgreSQL therefore did not send.
    Unchanged,
}

/// Identifies an object or a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Key {
    /// The index of the item's projection.
    pub projection: usize,
    pub id1: Id,
    /// `None` for an object.
    pub id2: Option<Id>,
}

/// What Liana stores under a key. An object's time is 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Value {
    pub time: u64,
    pub data: Vec<u8>,
}

/// A value whose data is still one field for each data column.
#[derive(Clone, Debug, PartialEq)]
pub struct PartialValue {
    pub time: u64,
    pub fields: Vec<Field>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Field {
    Json(String),
    /// The field is whatever this item has in the same field before the change.
    SameAs(Key),
}

impl Schema {
    /// One hash for each projection, which changes whenever rows that were already copied might be out of date.
    pub fn fingerprints(&self) -> Vec<u64> {
        let hash = |projection| xxh3_64(&serde_json::to_vec(projection).expect("a projection is valid JSON"));
        self.projections.iter().map(hash).collect()
    }

    /// Names a key in a message.
    pub fn describe(&self, key: Key) -> String {
        let Rule { table, kind, .. } = &self.projections[key.projection].rule;
        match key.id2 {
            Some(id2) => format!("the link {} {kind} {id2} (table {table})", key.id1),
            None => format!("the {kind} {} (table {table})", key.id1),
        }
    }
}

impl Projection {
    /// Returns `None` if an id is null. Such a row has no item, as when an optional foreign key is not set.
    /// The keys that it hashes are added to `hashed`.
    pub fn key_of(&self, row: &[Cell], hashed: &mut Vec<HashedKey>) -> Result<Option<Key>> {
        if row[..self.rule.ids.len()].contains(&Cell::Null) {
            return Ok(None);
        }
        let mut ids = [None; 2];
        for (index, column) in self.rule.ids.iter().enumerate() {
            let id = match row[index] {
                // A foreign key of another width or type has other padding.
                Cell::Text(text) if matches!(self.columns[index].key_type, Some(KeyType::Padded)) => {
                    column.space.id(text.trim_end_matches(' '), hashed)
                }
                Cell::Text(text) => column.space.id(text, hashed),
                _ => Err("PostgreSQL left out the value".to_owned()),
            };
            ids[index] = Some(id.map_err(|why| self.invalid(row, index, why))?);
        }
        Ok(ids[0].map(|id1| self.key(id1, ids[1])))
    }

    /// Both directions of a symmetric link get the same key.
    pub fn key(&self, id1: Id, id2: Option<Id>) -> Key {
        match id2 {
            Some(id2) if self.rule.is_symmetric() && id2 < id1 => {
                Key { projection: self.index, id1: id2, id2: Some(id1) }
            }
            _ => Key { projection: self.index, id1, id2 },
        }
    }

    /// Converts a row. `old_key` is the key that the row had before an update, where unchanged values can be found.
    ///
    /// A link with no time gets the time 0 rather than the present time, so that a repeated write is the same write.
    pub fn partial_value_of(&self, row: &[Cell], old_key: Option<Key>) -> Result<PartialValue> {
        let time_index = self.rule.ids.len();
        let mut time = 0;
        if self.rule.time.is_some()
            && let Cell::Text(text) = row[time_index]
        {
            time = parse_link_time(text).map_err(|why| self.invalid(row, time_index, why))?;
        }
        let field = |index: usize| match row[index] {
            Cell::Null => Ok(Field::Json("null".to_owned())),
            Cell::Text(text) => self.columns[index].column_type.to_json(text).map(Field::Json),
            Cell::Unchanged => old_key.map(Field::SameAs).ok_or("PostgreSQL left out the value".to_owned()),
        };
        let fields = (self.first_data_column()..self.columns.len())
            .map(|index| field(index).map_err(|why| self.invalid(row, index, why)))
            .collect::<Result<_>>()?;
        Ok(PartialValue { time, fields })
    }

    /// Converts a row that a query returned, and that therefore has all of its values.
    pub fn item_of(&self, row: &[Cell], hashed: &mut Vec<HashedKey>) -> Result<Option<(Key, Value)>> {
        let Some(key) = self.key_of(row, hashed)? else { return Ok(None) };
        let value = self.complete(&self.partial_value_of(row, None)?, &HashMap::new())?;
        Ok(Some((key, value)))
    }

    /// Joins the fields into a JSON object. `stored` has what Liana holds for each key that a field refers to.
    pub fn complete(&self, value: &PartialValue, stored: &HashMap<Key, Option<Value>>) -> Result<Value> {
        if self.rule.is_link() && value.fields.is_empty() {
            return Ok(Value { time: value.time, data: Vec::new() });
        }
        let mut data = vec![b'{'];
        for (column, field) in self.columns[self.first_data_column()..].iter().zip(&value.fields) {
            if data.len() > 1 {
                data.push(b',');
            }
            serde_json::to_writer(&mut data, &column.name)?;
            data.push(b':');
            let json = match field {
                Field::Json(json) => json,
                Field::SameAs(key) => stored_field(stored, key, &column.name).with_context(|| {
                    format!(
                        "PostgreSQL did not send the unchanged value of '{}', and Liana no longer has it; was it \
                         changed in Liana? Run again with --copy-again",
                        column.name
                    )
                })?,
            };
            data.extend_from_slice(json.as_bytes());
        }
        data.push(b'}');
        Ok(Value { time: value.time, data })
    }

    fn first_data_column(&self) -> usize {
        self.rule.ids.len() + self.rule.time.iter().len()
    }

    fn invalid(&self, row: &[Cell], index: usize, why: String) -> anyhow::Error {
        let mut ids = Vec::new();
        for (column, cell) in self.rule.ids.iter().zip(row) {
            if let Cell::Text(text) = cell {
                ids.push(format!("{} = {text:.200}", column.name));
            }
        }
        anyhow!(
            "cannot convert the column '{}' of the row of {} where {}: {why}. Fix the row or the mapping, and run \
             again with --copy-again",
            self.columns[index].name,
            self.rule.table,
            ids.join(" and ")
        )
    }
}

fn stored_field<'s>(stored: &'s HashMap<Key, Option<Value>>, key: &Key, name: &str) -> Option<&'s str> {
    let data = &stored.get(key)?.as_ref()?.data;
    let mut fields: HashMap<String, &RawValue> = serde_json::from_slice(data).ok()?;
    fields.remove(name).map(RawValue::get)
}
