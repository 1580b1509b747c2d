//! Drops the slot that a new copy replaces.
//!
//! PostgreSQL may take that slot's stream for its synchronous standby. A commit then stays open until the stream confirms it, and
//! the copy's own slot waits for every open transaction. So a temporary twin of the old slot stands in until the copy ends, and
//! confirms whatever it is sent. That skips nothing, because the checkpoint already says that only a whole copy counts.

use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;

use super::{ChangeStream, Event, Postgres, Server};
use crate::changes::Lsn;

/// How often the stream is asked for its position, and PostgreSQL whether the stream has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLLS_UNTIL_ENDED: u32 = 200;
/// Whether PostgreSQL can take a stream with this session's name for a synchronous standby.
const MAY_BE_STANDBY: &str = "(strpos(current_setting('synchronous_standby_names'), '*') > 0
    OR strpos(lower(current_setting('synchronous_standby_names')), lower(current_setting('application_name'))) > 0)";

/// Its slot ends with it, or with the process.
pub struct StandIn {
    slot: String,
    confirming: JoinSet<Result<()>>,
}

impl StandIn {
    /// Returns once its slot is free for another.
    pub async fn end(mut self, postgres: &mut Postgres) -> Result<()> {
        self.confirming.shutdown().await;
        for _ in 0..POLLS_UNTIL_ENDED {
            if postgres.read_slot(&self.slot)?.is_none() {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl Postgres {
    /// Drops the slot, and returns what takes its place if commits may wait for it.
    pub fn retire_slot(&mut self, server: &Server, name: &str) -> Result<Option<StandIn>> {
        let mut stand_in = None;
        if self.query_one(&format!("SELECT {MAY_BE_STANDBY}"))? == ["t"]
            && let Some(old) = self.read_slot(name)?.filter(|slot| !slot.is_lost)
        {
            let slot = format!("liana_standby_{:x}", rand::random::<u64>());
            let (mut session, mut confirming) = (Postgres::connect_for_replication(server)?, JoinSet::new());
            session.execute(&format!("SELECT pg_copy_logical_replication_slot('{name}', '{slot}', true)"))?;
            confirming.spawn(confirm_all(session.start_stream(&slot, name, old.confirmed)?, old.confirmed));
            stand_in = Some(StandIn { slot, confirming });
        }
        self.drop_slot(name).map(|()| stand_in)
    }

    /// The transactions that keep a published table locked while their commits wait for a standby, which may be this command.
    /// Most users cannot see what another's session waits for, and then `is_suspected` decides.
    pub fn unconfirmed_commits(&mut self, name: &str, is_suspected: bool) -> Result<Vec<[String; 1]>> {
        self.query(&format!(
            "SELECT virtualtransaction FROM pg_locks JOIN pg_stat_activity USING (pid)
             JOIN pg_publication_rel ON prrelid = relation JOIN pg_publication p ON p.oid = prpubid
             WHERE pubname = '{name}' AND datname = current_database() AND granted
             AND prrelid IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock')
             AND {MAY_BE_STANDBY} AND (wait_event = 'SyncRep' OR (state IS NULL AND mode = 'AccessExclusiveLock' AND {is_suspected}))"
        ))
    }
}

async fn confirm_all(mut stream: ChangeStream, mut reached: Lsn) -> Result<()> {
    let mut timer = tokio::time::interval(POLL_INTERVAL);
    loop {
        tokio::select! {
            event = stream.next() => if let Event::Keepalive(lsn) = event? {
                reached = reached.max(lsn);
                stream.confirm(reached, false).await?;
            },
            _ = timer.tick() => stream.confirm(reached, true).await?,
        }
    }
}
