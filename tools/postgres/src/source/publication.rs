//! The publication, which has the mapping's name. Other subscribers may use it too, for tables of their own.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use pg_walstream::quote_literal;

use super::Postgres;
use crate::mapping::Rule;
use crate::origin::Origin;
use crate::projection::Schema;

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
    /// Whether the publication has every change to every mapped table. It does not count a table that is published only
    /// through its schema, since that table could leave the schema and return without a trace. Nor does it count a
    /// partition under `publish_via_partition_root`, whose changes go to any ancestor that is published for a while.
    pub fn is_published(&mut self, name: &str, schema: &Schema) -> Result<bool> {
        // Only PostgreSQL 15 and later have row filters and column lists, so the query cannot name those columns.
        let sql = format!(
            "SELECT published::oid, coalesce(to_jsonb(t) -> 'attnames', 'null')
             FROM pg_publication_tables t JOIN pg_publication p USING (pubname),
                 to_regclass(format('%I.%I', schemaname, tablename)) published
             WHERE pubname = '{name}' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
             AND (puballtables OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = published))
             AND NOT (pubviaroot AND (SELECT relispartition FROM pg_class WHERE oid = published))
             AND to_jsonb(t) ->> 'rowfilter' IS NULL"
        );
        let published = self.query(&sql)?;
        for projection in &schema.projections {
            let table = projection.table_oid.to_string();
            let Some([_, names]) = published.iter().find(|[oid, _]| *oid == table) else { return Ok(false) };
            let names: Option<Vec<String>> = serde_json::from_str(names)?;
            if names
                .is_some_and(|names| projection.columns.iter().any(|column| !names.contains(&column.name)))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes the publication suitable, unless it is. Only the tables' owner can do so, so an administrator may have created it
    /// beforehand. If others may use it, this only adds tables, since any other change would reach their subscribers unnoticed.
    ///
    /// It takes out the tables that were `copied` and are no longer mapped. Nothing watches them, and PostgreSQL would refuse their
    /// updates if they lost their replica identities.
    pub fn publish(&mut self, name: &str, schema: &Schema, copied: &[Origin]) -> Result<()> {
        let members = self.read_members(name, schema.projections.iter().map(|it| &it.rule), copied)?;
        let sql = format!(
            "SELECT pg_has_role(pubowner, 'USAGE'), puballtables FROM pg_publication WHERE pubname = '{name}'"
        );
        let [is_owner, has_all_tables] = self.query(&sql)?.pop().unwrap_or_default().map(|it| it == "t");
        // A failure ends the session, and so this transaction.
        self.execute("BEGIN")?;
        let unmapped = if is_owner { &members.unmapped[..] } else { &[] };
        for table in unmapped {
            self.execute(&format!("ALTER PUBLICATION \"{name}\" DROP TABLE ONLY {table}"))?;
        }
        if !self.is_published(name, schema)? {
            let tables = schema.projections.iter().map(|projection| &projection.sql_table);
            let missing = tables.filter(|table| !(members.has_others && members.mapped.contains(table)));
            let missing =
                Vec::from_iter(BTreeSet::from_iter(missing.map(|table| format!("ONLY {table}")))).join(", ");
            let sql = if members.has_others {
                format!("ALTER PUBLICATION \"{name}\" ADD TABLE {missing}")
            } else {
                format!(
                    "DROP PUBLICATION IF EXISTS \"{name}\"; CREATE PUBLICATION \"{name}\" FOR TABLE {missing}"
                )
            };
            if !has_all_tables && !missing.is_empty() {
                self.execute(&sql).with_context(|| format!("ask the tables' owner to run `{sql}`"))?;
            }
            ensure!(
                self.is_published(name, schema)?,
                "the options, row filters or column lists of the publication '{name}' leave out changes to the mapped tables, \
                 and it has tables that another subscriber may need. Alter or drop it, and run again"
            );
        }
        self.execute("COMMIT")?;
        for table in unmapped {
            println!("Took {table} out of the publication, since it has left the mapping");
        }
        Ok(())
    }

    /// Returns false, and leaves the publication, if others may use it.
    pub fn drop_publication(&mut self, name: &str, rules: &[Rule], copied: &[Origin]) -> Result<bool> {
        // The command never makes one for all tables, which has no members to go by.
        let sql =
            format!("SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = '{name}' AND puballtables)");
        if self.query_one(&sql)? == ["t"] || self.read_members(name, rules.iter(), copied)?.has_others {
            return Ok(false);
        }
        let sql = format!("DROP PUBLICATION IF EXISTS \"{name}\"");
        let hint = || format!("only the publication is left; ask its owner to run `{sql}`");
        self.execute(&sql).map(|_| true).with_context(hint)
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

/// A list in SQL of the rules' tables.
pub(super) fn table_oids<'r>(rules: impl Iterator<Item = &'r Rule>) -> Result<String> {
    let oids = rules.map(|rule| Ok(format!("to_regclass({})", quote_literal(&rule.table)?)));
    Ok(oids.collect::<Result<Vec<_>>>()?.join(", "))
}
