//! Drops the slot that a new copy replaces.
//!
//! PostgreSQL may take that slot's stream for its synchronous standby. A commit then stays open until the stream confirms it, and
//! the copy's own slot waits for every open transaction. So the old slot stays until the copy ends, and confirms whatever it is
//! sent. That skips nothing, because the checkpoint already says that only a whole copy counts.

use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinHandle;

use super::{ChangeStream, Event, Postgres, Server};
use crate::changes::Lsn;

/// How often the stream is asked for its position, and the slot whether its stream has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLLS_UNTIL_ENDED: u32 = 200;

pub struct OldSlot<'s> {
    server: &'s Server,
    name: &'s str,
    confirming: Option<JoinHandle<Result<()>>>,
}

impl<'s> OldSlot<'s> {
    /// Drops the slot at once, unless commits may wait for it.
    pub fn retire(postgres: &mut Postgres, server: &'s Server, name: &'s str) -> Result<OldSlot<'s>> {
        let [standbys] = postgres.query_one("SELECT current_setting('synchronous_standby_names')")?;
        let confirming = match postgres.read_slot(name)? {
            Some(slot) if !standbys.is_empty() && !slot.is_lost => {
                let stream =
                    Postgres::connect_for_replication(server)?.start_stream(name, name, slot.confirmed)?;
                Some(tokio::spawn(confirm_all(stream, slot.confirmed)))
            }
            _ => postgres.drop_slot(name).map(|()| None)?,
        };
        Ok(OldSlot { server, name, confirming })
    }

    /// Ends the stream, so that the slot can be dropped or streamed from again.
    pub async fn release(&mut self) -> Result<()> {
        let Some(confirming) = self.confirming.take() else { return Ok(()) };
        confirming.abort();
        _ = confirming.await;
        let mut postgres = Postgres::connect(self.server)?;
        for _ in 0..POLLS_UNTIL_ENDED {
            if !postgres.read_slot(self.name)?.is_some_and(|slot| slot.is_active) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Must follow the copy, even one that has failed.
    pub async fn finish(mut self) -> Result<()> {
        if self.confirming.is_none() {
            return Ok(());
        }
        self.release().await?;
        Postgres::connect(self.server)?.drop_slot(self.name)
    }
}

impl Postgres {
    /// The transactions that keep a published table locked while their commits wait for a standby. Most users cannot see what
    /// another's session waits for, and then `is_suspected` decides.
    pub fn unconfirmed_commits(&mut self, name: &str, is_suspected: bool) -> Result<Vec<[String; 1]>> {
        self.query(&format!(
            "SELECT virtualtransaction FROM pg_locks JOIN pg_stat_activity USING (pid)
             JOIN pg_publication_rel ON prrelid = relation JOIN pg_publication p ON p.oid = prpubid
             WHERE pubname = '{name}' AND datname = current_database() AND granted AND mode = 'AccessExclusiveLock'
             AND current_setting('synchronous_standby_names') <> ''
             AND (wait_event = 'SyncRep' OR (state IS NULL AND {is_suspected}))"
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
