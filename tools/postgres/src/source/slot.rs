//! The replication slot and the publication, which share the mapping's name. That name needs no escaping.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use pg_walstream::parse_lsn;
use xxhash_rust::xxh3::xxh3_64;

use super::Postgres;
use crate::changes::Lsn;
use crate::origin::Origin;
use crate::projection::Schema;
use crate::retry::Temporary;

/// What PostgreSQL knows of a replication slot.
pub struct Slot {
    /// Whether a process is streaming from the slot.
    pub is_active: bool,
    /// PostgreSQL can no longer send the transactions before this position.
    pub confirmed: Lsn,
    /// Whether PostgreSQL has deleted log that the slot needs, because of `max_slot_wal_keep_size`.
    pub is_lost: bool,
    /// The bytes of log that PostgreSQL keeps for the slot.
    pub retained_bytes: u64,
}

impl Postgres {
    pub fn check_wal_level(&mut self) -> Result<()> {
        let [level] = self.query_one("SELECT current_setting('wal_level')")?;
        ensure!(
            level == "logical",
            "PostgreSQL's wal_level is '{level}'; run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL"
        );
        Ok(())
    }

    /// Takes a lock that lasts as long as this connection, so that only one process at a time uses the name.
    pub fn lock(&mut self, name: &str) -> Result<()> {
        let [is_locked] = self.query_one(&format!("SELECT pg_try_advisory_lock({})", lock_key(name)))?;
        ensure!(
            is_locked == "t",
            Temporary(format!("another `liana follow` is running with the name '{name}'"))
        );
        Ok(())
    }

    /// Whether some process holds the lock, and so is copying or streaming.
    pub fn is_locked(&mut self, name: &str) -> Result<bool> {
        let sql = format!(
            "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND (classid::bigint << 32) + objid::bigint = {}",
            lock_key(name)
        );
        Ok(self.execute(&sql)?.ntuples() > 0)
    }

    pub fn read_slot(&mut self, name: &str) -> Result<Option<Slot>> {
        let sql = format!(
            "SELECT database = current_database(), active, coalesce(confirmed_flush_lsn, '0/0'), wal_status,
                    coalesce(greatest(pg_current_wal_lsn() - restart_lsn, 0), 0)
             FROM pg_replication_slots WHERE slot_name = '{name}'"
        );
        let Some([is_ours, is_active, confirmed, status, retained]) = self.query(&sql)?.pop() else {
            return Ok(None);
        };
        ensure!(
            is_ours == "t",
            "another database has a replication slot '{name}'; give the mapping another name"
        );
        Ok(Some(Slot {
            is_active: is_active == "t",
            confirmed: parse_lsn(&confirmed)?,
            is_lost: status == "lost",
            retained_bytes: retained.parse()?,
        }))
    }

    /// Checks that there is room for a copy's temporary slot, and for the one that it ends with.
    pub fn check_free_slots(&mut self, name: &str) -> Result<()> {
        let [has_room] = self.query_one(&format!(
            "SELECT count(*) + 2 <= current_setting('max_replication_slots')::int
             FROM pg_replication_slots WHERE slot_name <> '{name}' AND NOT temporary"
        ))?;
        ensure!(
            has_room == "t",
            "a copy needs two free replication slots; drop unused ones, or raise max_replication_slots"
        );
        Ok(())
    }

    /// Creates a temporary slot, and begins a transaction whose snapshot ends exactly where the slot's stream begins.
    /// Returns that position. PostgreSQL first waits for the transactions that are open.
    ///
    /// The slot ends with the connection, so a copy that fails in any way leaves nothing that holds back the log.
    pub fn create_slot_and_begin_snapshot(&mut self, temporary: &str) -> Result<Lsn> {
        // While it waits, PostgreSQL would not notice that this process has died, and would keep the slot. Servers before
        // version 14, and those on Windows, refuse the setting.
        _ = self.execute("SET client_connection_check_interval = '5s'");
        self.begin_snapshot()?;
        let sql = format!("CREATE_REPLICATION_SLOT {temporary} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT");
        let [_, start] = self.query_one(&sql)?;
        Ok(parse_lsn(&start)?)
    }

    /// Replaces the temporary slot by a lasting one, at the same position.
    pub fn keep_slot(&mut self, temporary: &str, name: &str) -> Result<()> {
        self.execute(&format!("SELECT pg_copy_logical_replication_slot('{temporary}', '{name}', false)"))?;
        self.drop_slot(temporary)
    }

    /// Lets the standbys keep copies of the slot, which PostgreSQL 17 and later can do.
    pub fn enable_failover(&mut self, name: &str) -> Result<()> {
        let sql = format!(
            "SELECT FROM pg_replication_slots s WHERE slot_name = '{name}' AND to_jsonb(s) ->> 'failover' = 'false'"
        );
        if self.execute(&sql)?.ntuples() > 0 {
            self.execute(&format!("ALTER_REPLICATION_SLOT \"{name}\" (FAILOVER true)"))?;
        }
        Ok(())
    }

    pub fn drop_slot(&mut self, name: &str) -> Result<()> {
        if self.read_slot(name)?.is_some() {
            self.execute(&format!("SELECT pg_drop_replication_slot('{name}')"))?;
        }
        Ok(())
    }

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

    /// Creates the publication, unless a suitable one exists. Only the tables' owner can create one, so an
    /// administrator may have done so beforehand.
    pub fn publish(&mut self, name: &str, schema: &Schema) -> Result<()> {
        if self.is_published(name, schema)? {
            return Ok(());
        }
        let tables: BTreeSet<_> =
            schema.projections.iter().map(|projection| format!("ONLY {}", projection.sql_table)).collect();
        let sql = format!(
            "DROP PUBLICATION IF EXISTS \"{name}\"; CREATE PUBLICATION \"{name}\" FOR TABLE {}",
            Vec::from_iter(tables).join(", ")
        );
        self.execute(&sql).map(drop).with_context(|| format!("ask the tables' owner to run `{sql}`"))
    }

    /// Takes out the tables of the last copy that are no longer mapped. Nothing watches them, and PostgreSQL would refuse their
    /// updates if they lost their replica identities. Any other table may be another subscriber's.
    pub fn unpublish_unmapped_tables(
        &mut self,
        name: &str,
        schema: &Schema,
        copied: &[Origin],
    ) -> Result<()> {
        let mapped =
            Vec::from_iter(schema.projections.iter().map(|projection| projection.table_oid.to_string()));
        let sql = format!(
            "SELECT prrelid::regclass, r.oid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
             WHERE pubname = '{name}' AND pg_has_role(pubowner, 'USAGE') AND prrelid NOT IN ({})",
            mapped.join(", ")
        );
        for [table, row] in self.query(&sql)? {
            if copied.iter().any(|origin| origin.publication.ends_with(&format!(" {row}"))) {
                self.execute(&format!("ALTER PUBLICATION \"{name}\" DROP TABLE ONLY {table}"))?;
                println!("Took {table} out of the publication, since it has left the mapping");
            }
        }
        Ok(())
    }

    pub fn drop_publication(&mut self, name: &str) -> Result<()> {
        let sql = format!("DROP PUBLICATION IF EXISTS \"{name}\"");
        let hint = || format!("only the publication is left; ask its owner to run `{sql}`");
        self.execute(&sql).map(drop).with_context(hint)
    }

    pub fn start_time(&mut self) -> Result<String> {
        let [time] = self.query_one("SELECT extract(epoch FROM pg_postmaster_start_time())")?;
        Ok(time)
    }

    /// The end of the log on disk.
    pub fn current_lsn(&mut self) -> Result<Lsn> {
        let [lsn] = self.query_one("SELECT pg_current_wal_flush_lsn()")?;
        Ok(parse_lsn(&lsn)?)
    }

    /// Returns a position after every transaction that has committed, which the stream is sure to pass soon.
    ///
    /// It commits an empty message, which also flushes the transactions that committed asynchronously.
    pub fn mark_log(&mut self) -> Result<Lsn> {
        let [lsn] = self.query_one("SELECT pg_logical_emit_message(true, 'liana', '')")?;
        Ok(parse_lsn(&lsn)?)
    }
}

/// The key of the advisory lock, which must fit in a `bigint`.
fn lock_key(name: &str) -> u64 {
    xxh3_64(format!("liana follow {name}").as_bytes()) >> 1
}
