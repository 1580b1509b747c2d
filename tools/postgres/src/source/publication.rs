//! The publication, which has the mapping's name.
//!
//! Other subscribers may use it too, and its row filters and column lists may keep secrets. So the command changes only a
//! publication that it has made. Any other must fit the mapping as it is, and so no copy reads what a publication hides.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use pg_walstream::quote_literal;

use super::Postgres;
use crate::mapping::Rule;
use crate::origin::Origin;
use crate::projection::{Projection, Schema};

/// The comment by which the command knows a publication that it has made. It stays in PostgreSQL, so it outlasts a checkpoint.
const MARK: &str = "Made by liana follow";
const HAS_EVERY_KIND_OF_CHANGE: &str = "pubinsert AND pubupdate AND pubdelete AND pubtruncate";

/// What a publication names.
#[derive(Default)]
struct Members {
    mapped: Vec<String>,
    /// The tables of the last copy that have left the mapping.
    unmapped: Vec<String>,
    /// Any other table, or a schema, may be another subscriber's.
    has_others: bool,
}

impl Postgres {
    /// Whether the command may change the publication: it has made it, and nobody has narrowed it or changed its options since.
    pub(super) fn is_own_publication(&mut self, name: &str) -> Result<bool> {
        // Only PostgreSQL 15 and later have row filters and column lists, so the queries cannot name those columns.
        let sql = format!(
            "SELECT FROM pg_publication p WHERE pubname = '{name}' AND obj_description(oid, 'pg_publication') = '{MARK}'
             AND {HAS_EVERY_KIND_OF_CHANGE} AND NOT pubviaroot AND NOT puballtables
             AND NOT EXISTS (SELECT FROM pg_publication_rel r
                 WHERE prpubid = p.oid AND coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL)"
        );
        Ok(self.execute(&sql)?.ntuples() > 0)
    }

    /// Whether the publication has every change to every mapped table.
    pub fn is_published(&mut self, name: &str, schema: &Schema) -> Result<bool> {
        Ok(self.find_omission(name, schema)?.is_none())
    }

    /// Names something that the mapping reads and the publication leaves out. It does not count a table that is published only
    /// through its schema, since that table could leave the schema and return without a trace. Nor does it count a
    /// partition under `publish_via_partition_root`, whose changes go to any ancestor that is published for a while.
    fn find_omission(&mut self, name: &str, schema: &Schema) -> Result<Option<String>> {
        let sql = format!(
            "SELECT c.oid, coalesce(to_jsonb(t) -> 'attnames', 'null'), CASE
                 WHEN NOT ({HAS_EVERY_KIND_OF_CHANGE}) THEN 'its option publish leaves out some changes to'
                 WHEN to_jsonb(t) ->> 'rowfilter' IS NOT NULL THEN 'its row filter hides rows of'
                 WHEN pubviaroot AND relispartition THEN 'its option publish_via_partition_root can hide changes to' END
             FROM pg_publication_tables t JOIN pg_publication p USING (pubname)
             JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relnamespace = n.oid AND relname = tablename
             WHERE pubname = '{name}'
             AND (puballtables OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid))"
        );
        let published = self.query(&sql)?;
        for Projection { table_oid, sql_table, columns, .. } in &schema.projections {
            let Some([_, names, fault]) = published.iter().find(|[oid, _, _]| *oid == table_oid.to_string())
            else {
                return Ok(Some(format!("it does not name the table {sql_table}")));
            };
            if !fault.is_empty() {
                return Ok(Some(format!("{fault} {sql_table}")));
            }
            let names: Option<Vec<String>> = serde_json::from_str(names)?;
            if let Some(hidden) = names.and_then(|names| columns.iter().find(|it| !names.contains(&it.name)))
            {
                return Ok(Some(format!("its column list hides '{}' of {sql_table}", hidden.name)));
            }
        }
        Ok(None)
    }

    /// Creates the publication if there is none, and gives its own the mapped tables. It fails if another's does not fit.
    pub fn publish(&mut self, name: &str, schema: &Schema, copied: &[Origin]) -> Result<()> {
        if !self.has_publication(name)? {
            let tables = only(schema.projections.iter().map(|projection| &projection.sql_table));
            self.execute_as_owner(&format!(
                "CREATE PUBLICATION \"{name}\" FOR TABLE {tables}; COMMENT ON PUBLICATION \"{name}\" IS '{MARK}'"
            ))?;
        } else if self.is_own_publication(name)? {
            self.update_members(name, schema, copied)?;
        }
        let Some(omission) = self.find_omission(name, schema)? else { return Ok(()) };
        bail!(
            "the publication '{name}' does not fit the mapping: {omission}. The command changes no publication that somebody \
             else has made or altered, since another subscriber may need it as it is. Map only what it publishes, or ask the \
             tables' owner to alter it, or give the mapping another name, and with it a publication of its own"
        )
    }

    /// Adds the mapped tables, and takes out those that were `copied` and are no longer mapped. Nothing watches them, and
    /// PostgreSQL would refuse their updates if they lost their replica identities.
    fn update_members(&mut self, name: &str, schema: &Schema, copied: &[Origin]) -> Result<()> {
        let members = self.read_members(name, schema.projections.iter().map(|it| &it.rule), copied)?;
        let tables = schema.projections.iter().map(|projection| &projection.sql_table);
        let missing = only(tables.filter(|table| !members.mapped.contains(table)));
        if !missing.is_empty() {
            self.execute_as_owner(&format!("ALTER PUBLICATION \"{name}\" ADD TABLE {missing}"))?;
        }
        let sql =
            format!("SELECT pg_has_role(pubowner, 'USAGE') FROM pg_publication WHERE pubname = '{name}'");
        if self.query_one(&sql)? == ["t"] {
            for table in &members.unmapped {
                self.execute(&format!("ALTER PUBLICATION \"{name}\" DROP TABLE ONLY {table}"))?;
                println!("Took {table} out of the publication, since it has left the mapping");
            }
        }
        Ok(())
    }

    /// Drops the publication if it is the command's own, and has only the command's tables. Returns whether none is left.
    pub fn drop_publication(&mut self, name: &str, rules: &[Rule], copied: &[Origin]) -> Result<bool> {
        if self.is_own_publication(name)? && !self.read_members(name, rules.iter(), copied)?.has_others {
            let sql = format!("DROP PUBLICATION \"{name}\"");
            let hint = || format!("only the publication is left; ask its owner to run `{sql}`");
            self.execute(&sql).with_context(hint)?;
        }
        Ok(!self.has_publication(name)?)
    }

    fn has_publication(&mut self, name: &str) -> Result<bool> {
        Ok(self.execute(&format!("SELECT FROM pg_publication WHERE pubname = '{name}'"))?.ntuples() > 0)
    }

    /// Several statements are one transaction.
    fn execute_as_owner(&mut self, sql: &str) -> Result<()> {
        self.execute(sql).map(drop).with_context(|| format!("ask the tables' owner to run `{sql}`"))
    }

    fn read_members<'r>(
        &mut self,
        name: &str,
        rules: impl Iterator<Item = &'r Rule>,
        copied: &[Origin],
    ) -> Result<Members> {
        let sql = format!(
            "SELECT prrelid::regclass, r.oid, prrelid IN ({}) FROM pg_publication p
             JOIN pg_depend ON refclassid = p.tableoid AND refobjid = p.oid
             LEFT JOIN pg_publication_rel r ON classid = r.tableoid AND objid = r.oid WHERE pubname = '{name}'",
            table_oids(rules)?
        );
        let mut members = Members::default();
        for [table, row, is_mapped] in self.query(&sql)? {
            if is_mapped == "t" {
                members.mapped.push(table);
            } else if !row.is_empty() && copied.iter().any(|it| it.publication.ends_with(&format!(" {row}")))
            {
                members.unmapped.push(table);
            } else {
                members.has_others = true;
            }
        }
        Ok(members)
    }
}

/// A list of tables for a statement about a publication, without those that inherit from them.
pub(super) fn only<'t>(tables: impl Iterator<Item = &'t String>) -> String {
    Vec::from_iter(BTreeSet::from_iter(tables.map(|table| format!("ONLY {table}")))).join(", ")
}

/// A list in SQL of the rules' tables.
pub(super) fn table_oids<'r>(rules: impl Iterator<Item = &'r Rule>) -> Result<String> {
    let oids = rules.map(|rule| Ok(format!("to_regclass({})", quote_literal(&rule.table)?)));
    Ok(oids.collect::<Result<Vec<_>>>()?.join(", "))
}
