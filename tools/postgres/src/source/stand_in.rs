//! Confirms PostgreSQL's commits while the command cannot stream.
//!
//! PostgreSQL may take the slot's stream for its synchronous standby. A commit then stays open, with its locks, until the stream
//! confirms it. But the check of the tables waits for those locks, and a copy's slot for every open transaction. So a temporary twin
//! of the slot stands in, and confirms whatever it is sent. That skips nothing: either the slot itself stays where it is, or the
//! checkpoint already says that only a whole copy counts.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinSet;

use super::{ChangeStream, Event, Postgres, Server};
use crate::changes::Lsn;

/// How often the stream is asked for its position, and PostgreSQL whether the stream has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLLS_UNTIL_ENDED: u32 = 200;
/// A lock or a commit that takes this long may be waiting for this command.
const PATIENCE: Duration = Duration::from_secs(1);

/// Its slot ends with it, or with the process.
pub struct StandIn {
    slot: String,
    confirming: JoinSet<Result<()>>,
}

impl StandIn {
    /// Returns once it has confirmed the commits that are waiting now.
    pub async fn catch_up(&mut self, postgres: &mut Postgres) -> Result<()> {
        let end = postgres.mark_log()?;
        while postgres.read_slot(&self.slot)?.is_some_and(|slot| slot.confirmed < end) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.confirming.try_join_next().unwrap_or(Ok(Ok(())))?
    }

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
    /// Returns `None` if no commit can wait for the slot, or if it cannot stream.
    pub fn start_stand_in(&mut self, server: &Server, name: &str) -> Result<Option<StandIn>> {
        let may_be_standby = self.may_be_standby()?;
        let Some(old) = self.read_slot(name)?.filter(|slot| may_be_standby && !slot.is_lost) else {
            return Ok(None);
        };
        let slot = format!("liana_standby_{:x}", rand::random::<u64>());
        let (mut session, mut confirming) = (Postgres::connect_for_replication(server)?, JoinSet::new());
        session.execute(&format!("SELECT pg_copy_logical_replication_slot('{name}', '{slot}', true)"))?;
        confirming.spawn(confirm_all(session.start_stream(&slot, name, old.confirmed)?, old.confirmed));
        Ok(Some(StandIn { slot, confirming }))
    }

    /// Whether PostgreSQL can take a stream with this session's name for a synchronous standby.
    pub fn may_be_standby(&mut self) -> Result<bool> {
        let sql =
            "SELECT strpos(names, '*') > 0 OR strpos(names, lower(current_setting('application_name'))) > 0
                   FROM lower(current_setting('synchronous_standby_names')) names";
        Ok(self.query_one(sql)? == ["t"])
    }

    pub fn limit_lock_waits(&mut self, is_limited: bool) -> Result<()> {
        let millis = if is_limited { PATIENCE.as_millis() } else { 0 };
        self.set(&[("lock_timeout", &millis.to_string())])
    }

    /// Tries an empty commit, since most users cannot see what another's session waits for. Only in a `DO` block does the timeout
    /// apply to a commit. It ends the wait with a warning.
    pub fn do_commits_hang(&mut self) -> Result<bool> {
        self.set(&[("statement_timeout", &PATIENCE.as_millis().to_string())])?;
        let began = Instant::now();
        let outcome = self.execute(
            "DO $$ BEGIN SET LOCAL synchronous_commit = on; PERFORM pg_logical_emit_message(true, 'liana', ''); COMMIT; END $$",
        );
        let has_waited = began.elapsed() >= PATIENCE;
        self.set(&[("statement_timeout", "0")])?;
        if has_waited { Ok(true) } else { outcome.map(|_| false) }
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
