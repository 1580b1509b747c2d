//! Turns the messages of logical replication into changes to objects and links.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use liana_data::sql::{ColumnType, HashedKey};
use pg_walstream::{ColumnInfo, LogicalReplicationMessage as Message, TupleData};
use serde::{Deserialize, Serialize};

use crate::continuity::Commit;
use crate::left_out::{LacksValues, LeftOut};
use crate::projection::{Cell, Key, Oid, PartialValue, Projection, Schema};

/// A log sequence number: an offset in PostgreSQL's write-ahead log.
pub type Lsn = u64;

/// A place in the stream. It can be inside a transaction, so that a transaction need not fit in memory.
///
/// It covers every transaction whose commit record begins before `lsn`, and the first `changes` changes of the
/// transaction whose commit record begins at `lsn`. A stream that starts at `lsn` sends that transaction again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamPosition {
    pub lsn: Lsn,
    pub changes: u64,
}

#[derive(Debug)]
pub enum Change {
    Put(Key, PartialValue),
    Delete(Key),
    /// Comes before each change that uses the key's id. A delete needs it too, or it could delete another key's item.
    Claim(HashedKey),
    /// Deletes every item of the projections with these indexes.
    Truncate(Vec<usize>),
    /// Changes nothing, but moves the position on.
    Progress,
}

/// The state that it takes to understand the stream's messages.
pub struct Decoder<'s> {
    schema: &'s Schema,
    left_out: LeftOut,
    /// For each table that the stream has described, its projections and where their columns are in its rows.
    tables: HashMap<Oid, Vec<(&'s Projection, Vec<usize>)>>,
    /// The position of the last change, while the stream is inside a transaction.
    transaction: Option<StreamPosition>,
    /// The transaction that the stream is inside.
    pub commit: Option<Commit>,
}

impl StreamPosition {
    /// The position between two transactions.
    pub fn at(lsn: Lsn) -> StreamPosition {
        StreamPosition { lsn, changes: 0 }
    }
}

impl<'s> Decoder<'s> {
    pub fn new(schema: &'s Schema, left_out: LeftOut) -> Self {
        Decoder { schema, left_out, tables: HashMap::new(), transaction: None, commit: None }
    }

    /// Handles a keepalive, which says that every transaction before `lsn` has been sent. Following these positions lets
    /// PostgreSQL delete its log while only other tables are written.
    pub fn keepalive(&self, lsn: Lsn) -> Option<(StreamPosition, Change)> {
        if self.transaction.is_some() { None } else { Some((StreamPosition::at(lsn), Change::Progress)) }
    }

    /// The projections of the table that the message describes, which may thus have been altered.
    pub fn possibly_altered(&self, message: &Message) -> Vec<&'s Projection> {
        let Message::Relation { relation_id, .. } = message else { return Vec::new() };
        self.schema.projections.iter().filter(|projection| projection.table_oid == *relation_id).collect()
    }

    pub fn decode(&mut self, message: &Message) -> Result<Vec<(StreamPosition, Change)>> {
        let changes = match message {
            Message::Begin { final_lsn, timestamp, xid } => {
                self.commit = Some(Commit { lsn: *final_lsn, xid: *xid, time: *timestamp });
                self.transaction = Some(StreamPosition::at(*final_lsn));
                return Ok(Vec::new());
            }
            Message::Commit { end_lsn, .. } => {
                self.transaction = None;
                self.commit = None;
                return Ok(vec![(StreamPosition::at(*end_lsn), Change::Progress)]);
            }
            Message::Relation { relation_id, columns, .. } => {
                self.describe_table(*relation_id, columns)?;
                return Ok(Vec::new());
            }
            Message::Insert { relation_id, tuple } => self.row_changes(*relation_id, None, Some(tuple))?,
            Message::Update { relation_id, old_tuple, new_tuple, key_type } => {
                // The old row is left out if its key is unchanged, and is whole only under REPLICA IDENTITY FULL.
                let tuple = old_tuple.as_ref().unwrap_or(new_tuple);
                let old = OldRow { tuple, is_whole: *key_type == Some('O') };
                self.row_changes(*relation_id, Some(old), Some(new_tuple))?
            }
            Message::Delete { relation_id, old_tuple, .. } => {
                self.row_changes(*relation_id, Some(OldRow { tuple: old_tuple, is_whole: false }), None)?
            }
            Message::Truncate { relation_ids, .. } => {
                let projections = self.schema.projections.iter();
                let truncated = projections.filter(|projection| relation_ids.contains(&projection.table_oid));
                vec![Change::Truncate(truncated.map(|projection| projection.index).collect())]
            }
            _ => return Ok(Vec::new()),
        };
        let position = self.transaction.as_mut().context("PostgreSQL sent a change outside a transaction")?;
        let number = |change| {
            position.changes += 1;
            (*position, change)
        };
        Ok(changes.into_iter().map(number).collect())
    }

    /// PostgreSQL describes a table before its first change, and again after each change to its definition.
    fn describe_table(&mut self, table: Oid, sent: &[ColumnInfo]) -> Result<()> {
        let mut projections = Vec::new();
        for projection in self.schema.projections.iter().filter(|projection| projection.table_oid == table) {
            match self.locate_columns(projection, sent) {
                Ok(indexes) => projections.push((projection, indexes)),
                Err(what) => bail!(
                    "the table {} has changed: {what}. Check the mapping, and run again with --copy-again",
                    projection.rule.table
                ),
            }
        }
        self.tables.insert(table, projections);
        Ok(())
    }

    fn locate_columns(&self, projection: &Projection, sent: &[ColumnInfo]) -> Result<Vec<usize>, String> {
        let mut indexes = Vec::new();
        for (place, column) in projection.columns.iter().enumerate() {
            let name = &column.name;
            let index = sent.iter().position(|sent| *sent.name == **name);
            let index = index.ok_or_else(|| format!("the column '{name}' is gone"))?;
            if *self.schema.types.get(&sent[index].type_id).unwrap_or(&ColumnType::Text) != column.column_type
            {
                return Err(format!("the column '{name}' has another type"));
            }
            if place < projection.rule.ids.len() && !sent[index].is_key() {
                return Err(format!("the column '{name}' is no longer part of the replica identity"));
            }
            indexes.push(index);
        }
        if projection.rule.columns.is_none()
            && let Some(added) = (0..sent.len()).find(|index| !indexes.contains(index))
        {
            return Err(format!("the column '{}' is new", sent[added].name));
        }
        Ok(indexes)
    }

    /// A change that is left out keeps its place, since a batch that is repeated must end where it did.
    fn row_changes(&self, table: Oid, old: Option<OldRow>, new: Option<&TupleData>) -> Result<Vec<Change>> {
        let delete = |item: Option<Key>| item.map_or(Change::Progress, Change::Delete);
        let mut changes = Vec::new();
        for (projection, indexes) in
            self.tables.get(&table).context("PostgreSQL sent a row of an unknown table")?
        {
            let mut hashed = Vec::new();
            let cells = |tuple| {
                cells(tuple, indexes).with_context(|| {
                    format!(
                        "cannot read a row of {}. Fix it, and run again with --copy-again",
                        projection.rule.table
                    )
                })
            };
            let old_row = old.map(|old| cells(old.tuple)).transpose()?;
            let old_key =
                old_row.as_ref().map(|row| projection.key_of(row, &mut hashed)).transpose()?.flatten();
            let old_keys = hashed.len();
            let old_item = old_key.filter(|_| !self.left_out.has_any(&hashed));
            let (mut new_key, mut put) = (None, None);
            if let Some(new) = new {
                let mut row = cells(new)?;
                if let Some((old, old_row)) = old.zip(old_row) {
                    // A key may be TOASTed too, and the old row then has it.
                    let meaningful = if old.is_whole { row.len() } else { projection.rule.ids.len() };
                    fill_unchanged(&mut row, &old_row[..meaningful]);
                    if old.is_whole && row == old_row {
                        continue;
                    }
                }
                new_key = projection.key_of(&row, &mut hashed)?;
                if self.left_out.has_any(&hashed[old_keys..]) {
                    // The row may have had the other key with that id.
                    put = Some(delete(old_item.filter(|_| old_key == new_key)));
                } else if let Some(key) = new_key {
                    ensure!(old_item == old_key || !row.contains(&Cell::Unchanged), LacksValues);
                    put = Some(Change::Put(key, projection.partial_value_of(&row, old_item)?));
                }
            }
            let claim = |key| match self.left_out.has_any(std::slice::from_ref(&key)) {
                true => Change::Progress,
                false => Change::Claim(key),
            };
            changes.extend(hashed.into_iter().map(claim).chain(put));
            // The delete comes second, since the new item may take unchanged values from the old item.
            if old_key.is_some() && old_key != new_key {
                changes.push(delete(old_item));
            }
        }
        Ok(changes)
    }
}

/// A row before an update or a delete. Unless it is whole, only the columns of the replica identity are meaningful.
#[derive(Clone, Copy)]
struct OldRow<'m> {
    tuple: &'m TupleData,
    is_whole: bool,
}

fn cells<'m>(tuple: &'m TupleData, indexes: &[usize]) -> Result<Vec<Cell<'m>>> {
    let cell = |&index: &usize| {
        let column = tuple.get_column(index).context("PostgreSQL sent a row with too few columns")?;
        if column.is_null() {
            Ok(Cell::Null)
        } else if column.is_unchanged() {
            Ok(Cell::Unchanged)
        } else {
            Ok(Cell::Text(
                str::from_utf8(column.as_bytes()).context("PostgreSQL sent text that is not UTF-8")?,
            ))
        }
    };
    indexes.iter().map(cell).collect()
}

fn fill_unchanged<'m>(row: &mut [Cell<'m>], old_row: &[Cell<'m>]) {
    for (cell, old_cell) in row.iter_mut().zip(old_row) {
        if *cell == Cell::Unchanged {
            *cell = *old_cell;
        }
    }
}
