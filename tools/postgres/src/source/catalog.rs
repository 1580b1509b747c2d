//! Matches the mapping with PostgreSQL's catalog, and refuses the tables that could not be followed correctly.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use liana_data::sql::ColumnType;
use pg_walstream::quote_literal;

use super::Postgres;
use super::uniqueness::Constraints;
use crate::key_type::KeyType;
use crate::mapping::{Mapping, Rule};
use crate::projection::{Column, Oid, Projection, Schema};

/// Every type, with its name if it is built in, its base type if it is a domain, and its elements' type and delimiter if it is an array.
const TYPES: &str = "
    SELECT t.oid, CASE WHEN t.typnamespace = 'pg_catalog'::regnamespace THEN t.typname END, nullif(t.typbasetype, 0), e.oid, e.typdelim
    FROM pg_type t LEFT JOIN pg_type e ON e.oid = t.typelem AND t.typoutput = 'array_out'::regproc
    WHERE t.typtype <> 'c'";

struct Table {
    oid: Oid,
    sql_name: String,
    /// The columns that logical replication sends, which excludes generated columns.
    columns: Vec<TableColumn>,
    generated_column: Option<String>,
    constraints: Constraints,
}

struct TableColumn {
    name: String,
    sql_name: String,
    type_oid: Oid,
    key_type: Option<KeyType>,
    /// Whether PostgreSQL logs the column's old value in updates and deletes.
    is_in_replica_identity: bool,
    /// Whether PostgreSQL may send a null in place of its value.
    is_sent_wrongly: bool,
}

impl Postgres {
    pub fn read_schema(&mut self, mapping: &Mapping) -> Result<Schema> {
        let types = self.read_types()?;
        let mut projections = Vec::new();
        for (index, rule) in mapping.rules.iter().enumerate() {
            let table = self.read_table(&rule.table)?;
            let failure = || format!("cannot map the table {} to '{}'", rule.table, rule.kind);
            let unique_by = table.check_ids(rule).with_context(failure)?;
            let columns = table.project(rule, &types).with_context(failure)?;
            self.check_publishable(&mapping.name, table.oid)?;
            let rule = rule.clone();
            projections.push(Projection {
                index,
                rule,
                table_oid: table.oid,
                sql_table: table.sql_name,
                columns,
                unique_by,
            });
        }
        Ok(Schema { projections, types })
    }

    fn read_types(&mut self) -> Result<HashMap<Oid, ColumnType>> {
        let rows = self.query(TYPES)?;
        let types = HashMap::from_iter(rows.iter().map(|row| (row[0].as_str(), row)));
        types.keys().map(|oid| Ok((oid.parse()?, resolve(&types, oid)))).collect()
    }

    fn read_table(&mut self, name: &str) -> Result<Table> {
        let sql = format!(
            "SELECT oid, oid::regclass, relkind = 'r' AND relpersistence = 'p', oid IN (SELECT inhparent FROM pg_inherits),
                 relam IN (SELECT a.oid FROM pg_am a WHERE amhandler = 'pg_catalog.heap_tableam_handler'::regproc),
                 to_regclass('pg_dist_partition') IS NOT NULL, current_setting('server_version_num'),
                 (SELECT min(attname::text) FROM pg_attribute WHERE attrelid = pg_class.oid AND attgenerated <> '' AND NOT attisdropped)
             FROM pg_class WHERE oid = to_regclass({})",
            quote_literal(name)?
        );
        let [oid, sql_name, is_ordinary, has_children, is_heap, has_citus, version, generated] =
            self.query(&sql)?.pop().with_context(|| format!("PostgreSQL has no table {name}"))?;
        ensure!(
            is_ordinary == "t",
            "{name} is not an ordinary table; views, and partitioned or unlogged tables, cannot be followed"
        );
        ensure!(
            has_children == "f",
            "other tables inherit from {name}, so some of its rows are stored in them, and it cannot be followed"
        );
        let is_distributed = format!("SELECT FROM pg_dist_partition WHERE logicalrelid::oid = {oid}");
        ensure!(
            is_heap == "t" && (has_citus == "f" || self.execute(&is_distributed)?.ntuples() == 0),
            "an extension stores the rows of {name}, so logical decoding may not see them, and it cannot be followed"
        );
        let sql = format!(
            "SELECT attname, quote_ident(attname), atttypid, relreplident = 'f' OR EXISTS (
                 SELECT FROM pg_index WHERE indexrelid = pg_get_replica_identity_index({oid})
                 AND attnum = ANY((indkey::int2[])[0:indnkeyatts - 1])),
                 (SELECT proname FROM pg_type t JOIN pg_proc p ON p.oid = typoutput WHERE t.oid = atttypid), atttypmod,
                 attcollation NOT IN (SELECT c.oid FROM pg_collation c WHERE NOT collisdeterministic), atthasmissing
             FROM pg_attribute JOIN pg_class ON oid = attrelid
             WHERE attrelid = {oid} AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum"
        );
        let mut columns = Vec::new();
        for [name, sql_name, type_oid, is_logged, output, modifier, is_exact, has_missing] in
            self.query(&sql)?
        {
            let type_oid = type_oid.parse()?;
            let key_type = KeyType::of(&output, modifier.parse()?).filter(|_| is_exact == "t");
            columns.push(TableColumn {
                name,
                sql_name,
                type_oid,
                key_type,
                is_in_replica_identity: is_logged == "t",
                is_sent_wrongly: has_missing == "t" && !sends_added_defaults(version.parse()?),
            });
        }
        let generated_column = Some(generated).filter(|name| !name.is_empty());
        Ok(Table {
            oid: oid.parse()?,
            sql_name,
            columns,
            generated_column,
            constraints: self.read_constraints(&oid)?,
        })
    }
}

/// `ADD COLUMN ... DEFAULT` leaves the old rows as they are. Older minor releases send such a row's value as a null, which nothing
/// tells from a real one. `version` is as `server_version_num`.
fn sends_added_defaults(version: u32) -> bool {
    let first_minor = match version / 10_000 {
        ..=14 => 11,
        15 => 6,
        16 => 2,
        17.. => 0,
    };
    version % 10_000 >= first_minor
}

/// Takes the rows of [`TYPES`]. Domains and arrays may alternate to any depth.
fn resolve(types: &HashMap<&str, &[String; 5]>, oid: &str) -> ColumnType {
    let Some([_, name, base, element, delimiter]) = types.get(oid) else { return ColumnType::Text };
    if !base.is_empty() {
        return resolve(types, base);
    }
    if let Some(delimiter) = delimiter.chars().next() {
        return ColumnType::array(resolve(types, element), delimiter);
    }
    match name.as_str() {
        "int2" | "int4" | "int8" => ColumnType::Integer,
        "numeric" | "float4" | "float8" => ColumnType::Number,
        "bool" => ColumnType::Boolean,
        "json" | "jsonb" => ColumnType::Json,
        "timestamp" | "timestamptz" | "date" => ColumnType::Timestamp,
        "int2vector" => ColumnType::Vector(Box::new(ColumnType::Integer)),
        "oidvector" => ColumnType::Vector(Box::new(ColumnType::Text)),
        _ => ColumnType::Text,
    }
}

impl Table {
    /// Returns the columns that the rule reads, in the order of a projection.
    fn project(&self, rule: &Rule, types: &HashMap<Oid, ColumnType>) -> Result<Vec<Column>> {
        if let (None, Some(generated)) = (&rule.columns, &self.generated_column) {
            bail!(
                "its column '{generated}' is generated, so PostgreSQL does not send it; list the others in `columns`"
            );
        }
        let column = |name: &str| -> Result<Column> {
            ensure!(
                !self.column(name)?.is_sent_wrongly,
                "the column '{name}' was added with a default, which this release of PostgreSQL sends as a null; install its \
                 latest minor release, or run: VACUUM FULL {}",
                self.sql_name
            );
            let column_type = types.get(&self.column(name)?.type_oid).cloned().unwrap_or(ColumnType::Text);
            Ok(Column { name: name.to_owned(), column_type, key_type: self.column(name)?.key_type })
        };
        let mut columns = Vec::new();
        for id in &rule.ids {
            let (is_hashed, id) = (id.space.is_named(), column(&id.name)?);
            ensure!(
                id.key_type.is_some(),
                "the column '{}' cannot be a key; it must be an integer, a numeric(n), a uuid, a bytea, or a text, \
                 varchar or char whose collation is deterministic",
                id.name
            );
            ensure!(
                is_hashed || id.column_type == ColumnType::Integer,
                "the column '{}' is not an integer, so its id_space must be a name, such as id_space = \"user\"",
                id.name
            );
            columns.push(id);
        }
        if let Some(name) = &rule.time {
            let time = column(name)?;
            let is_time = matches!(time.column_type, ColumnType::Integer | ColumnType::Timestamp);
            ensure!(
                is_time,
                "the column '{name}' is not a timestamp, a date or an integer, so it cannot be a time"
            );
            columns.push(time);
        }
        // A hashed id does not show its key, so the data keeps that column.
        let is_data = |&name: &&String| *name != rule.ids[0].name || rule.has_hashed_keys();
        let all = self.columns.iter().map(|column| &column.name).filter(is_data);
        let data: Vec<&String> =
            rule.columns.as_ref().map_or_else(|| all.collect(), |names| names.iter().collect());
        let mut seen = HashSet::new();
        for name in data {
            ensure!(seen.insert(name), "the column '{name}' is listed twice");
            columns.push(column(name)?);
        }
        Ok(columns)
    }

    /// Returns what keeps the rule's ids unique.
    fn check_ids(&self, rule: &Rule) -> Result<Vec<String>> {
        let ids = rule.ids.iter().map(|id| self.column(&id.name)).collect::<Result<Vec<_>>>()?;
        let (table, names) = (&self.sql_name, Vec::from_iter(ids.iter().map(|id| id.sql_name.as_str())));
        let unique_by = self.constraints.keeping_unique(table, &names, rule.is_symmetric())?;
        let names = names.join(", ");
        ensure!(
            ids.iter().all(|id| id.is_in_replica_identity),
            "PostgreSQL would not say which ({names}) an updated or deleted row had; run: ALTER TABLE {table} REPLICA IDENTITY FULL"
        );
        Ok(unique_by)
    }

    fn column(&self, name: &str) -> Result<&TableColumn> {
        let column = self.columns.iter().find(|column| column.name == name);
        column.with_context(|| format!("it has no column '{name}', or that column is generated"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_releases_from_february_2024_on_send_an_added_columns_default() {
        assert!([140_010, 150_005, 160_000, 160_001].iter().all(|&version| !sends_added_defaults(version)));
        assert!([140_011, 150_006, 160_002, 170_000].into_iter().all(sends_added_defaults));
    }
}
