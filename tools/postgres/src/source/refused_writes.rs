//! Keeps the publication from harming the application.
//!
//! PostgreSQL refuses every `UPDATE` and `DELETE` on a published table whose replica identity it cannot publish. That is so
//! if the table has none, if a column list leaves part of it out, and from version 18 also
//! if the identity has a generated column that the publication leaves out.
//! The refusals go on after `liana follow` has stopped, so stopping is not enough.

use anyhow::{Context, Result, bail, ensure};

use super::Postgres;
use super::publication::{only, table_oids};
use crate::mapping::Mapping;
use crate::projection::Oid;

impl Postgres {
    /// Fails if the table would refuse writes while it is in the publication.
    pub(super) fn check_publishable(&mut self, name: &str, table: Oid) -> Result<()> {
        match self.unpublishable(name, &format!("c.oid = {table}"))?.last() {
            Some(found @ [table, ..]) => {
                bail!("PostgreSQL refuses updates to {table} while it is published, {}", cause(found))
            }
            None => Ok(()),
        }
    }

    /// Whether one of the mapped tables is published, and refuses writes.
    pub fn refuses_writes(&mut self, mapping: &Mapping) -> Result<bool> {
        Ok(!self.refusing(mapping)?.is_empty())
    }

    fn refusing(&mut self, mapping: &Mapping) -> Result<Vec<[String; 3]>> {
        let is_mapped = format!("c.oid IN ({})", table_oids(mapping.rules.iter())?);
        self.unpublishable(&mapping.name, &format!("{is_mapped} AND {}", is_published(&mapping.name)))
    }

    /// Takes each table that has come to refuse writes out of the publication, and then fails, since its changes are no
    /// longer streamed. For another's publication it only fails, since its other subscribers would miss those changes unnoticed.
    pub fn unpublish_refusing_tables(&mut self, mapping: &Mapping) -> Result<()> {
        let name = &mapping.name;
        let is_own = self.is_own_publication(name)?;
        let refusing =
            if is_own { self.unpublishable(name, &is_published(name))? } else { self.refusing(mapping)? };
        let Some(found @ [table, ..]) = refusing.first() else { return Ok(()) };
        let tables = only(refusing.iter().map(|[table, ..]| table));
        let sql = format!("ALTER PUBLICATION \"{name}\" DROP TABLE {tables}");
        ensure!(
            is_own,
            "PostgreSQL is refusing your updates to {table}, {}. Or, if no other subscriber needs the table, run `{sql}`. The \
             command changes no publication that somebody else has made or altered",
            cause(found)
        );
        self.execute(&sql).with_context(|| {
            format!("PostgreSQL is refusing your updates to {table}; ask the publication's owner to run `{sql}` at once")
        })?;
        bail!(
            "{table} was taken out of the publication, because PostgreSQL had begun to refuse updates to it, {}. Then run \
             again with --copy-again",
            cause(found)
        )
    }

    /// Returns the unpublishable tables `c` that meet the condition, each with the generated column to blame, if any,
    /// and whether its column list is.
    fn unpublishable(&mut self, name: &str, condition: &str) -> Result<Vec<[String; 3]>> {
        // Only version 18 and later have `pubgencols`, and 15 and later `prattrs`, so the query cannot name those columns.
        self.query(&format!(
            "SELECT c.oid::regclass, a.attname, r.oid IS NOT NULL FROM pg_class c
             LEFT JOIN pg_index i ON i.indexrelid = pg_get_replica_identity_index(c.oid)
             LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attgenerated <> '' AND NOT a.attisdropped
                 AND current_setting('server_version_num')::int >= 180000
                 AND (c.relreplident = 'f' OR a.attnum = ANY((i.indkey::int2[])[0:i.indnkeyatts - 1]))
                 AND NOT EXISTS (SELECT FROM pg_publication p
                     WHERE pubname = '{name}' AND to_jsonb(p) ->> 'pubgencols' = a.attgenerated::text)
             LEFT JOIN pg_publication_rel r ON r.prrelid = c.oid AND to_jsonb(r) ->> 'prattrs' IS NOT NULL
                 AND r.prpubid = (SELECT oid FROM pg_publication WHERE pubname = '{name}')
                 AND (c.relreplident = 'f' OR NOT to_jsonb(r) -> 'prattrs' @> to_jsonb((i.indkey::int2[])[0:i.indnkeyatts - 1]))
             WHERE {condition} AND c.relkind = 'r'
             AND (a.attname IS NOT NULL OR r.oid IS NOT NULL OR (c.relreplident <> 'f' AND i.indexrelid IS NULL))"
        ))
    }
}

fn is_published(name: &str) -> String {
    format!(
        "c.oid IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
             WHERE pubname = '{name}' AND (pubupdate OR pubdelete))"
    )
}

fn cause([table, generated_column, has_short_list]: &[String; 3]) -> String {
    let fault = if has_short_list == "t" {
        "the publication's list of its columns does not cover its replica identity".to_owned()
    } else if generated_column.is_empty() {
        "it has no replica identity".to_owned()
    } else {
        format!("its replica identity has the generated column '{generated_column}'")
    };
    format!(
        "as {fault}. Make a unique index on its mapped id columns, which must be NOT NULL, and run: ALTER TABLE {table} \
         REPLICA IDENTITY USING INDEX that_index"
    )
}
