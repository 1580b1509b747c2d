//! The replication slot, which has the mapping's name. That name needs no escaping.

use anyhow::{Result, ensure};
use pg_walstream::parse_lsn;
use xxhash_rust::xxh3::xxh3_64;

use super::Postgres;
use crate::changes::Lsn;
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
        Ok(self.commit_message("")?.0)
    }

    /// Commits a message, and returns its position and its transaction's id. The content must need no quoting.
    pub fn commit_message(&mut self, content: &str) -> Result<(Lsn, u32)> {
        let [lsn, xid] = self.query_one(&format!(
            "SELECT pg_logical_emit_message(true, 'liana', '{content}'), txid_current() % (1::bigint << 32)"
        ))?;
        Ok((parse_lsn(&lsn)?, xid.parse()?))
    }
}

/// The key of the advisory lock, which must fit in a `bigint`.
fn lock_key(name: &str) -> u64 {
    xxh3_64(format!("liana follow {name}").as_bytes()) >> 1
}
