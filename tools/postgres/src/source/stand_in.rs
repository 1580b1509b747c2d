//! Confirms PostgreSQL's commits while the command cannot stream.
//!
//! PostgreSQL may take the slot's stream for its synchronous standby. A commit then stays open, with its locks, until the stream
//! confirms it. But the check of the tables waits for those locks, and a copy's slot for every open transaction. So a physical stream,
//! which needs no slot, stands in, and confirms whatever it is sent. That skips nothing: either the slot stays where it is, or the
//! checkpoint already says that only a whole copy counts.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{ChangeStream, Postgres, Server};
use crate::changes::Lsn;

/// How often the stream is asked for its position.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A lock or a commit that takes this long may be waiting for this command.
const PATIENCE: Duration = Duration::from_secs(1);

/// Its stream ends with it.
pub struct StandIn {
    confirmed: watch::Receiver<Lsn>,
    confirming: JoinSet<Result<()>>,
}

impl StandIn {
    pub fn start(server: &Server) -> Result<StandIn> {
        let mut session = Postgres::connect_for_replication(server)?;
        let start = session.current_lsn()?;
        let ((sender, confirmed), mut confirming) = (watch::channel(start), JoinSet::new());
        confirming.spawn(confirm_all(session.start_physical_stream(start)?, sender));
        Ok(StandIn { confirmed, confirming })
    }

    /// Returns once it has confirmed the commits that are waiting now.
    pub async fn catch_up(&mut self, postgres: &mut Postgres) -> Result<()> {
        let end = postgres.mark_log()?;
        if self.confirmed.wait_for(|&confirmed| confirmed >= end).await.is_ok() {
            return Ok(());
        }
        self.confirming.join_next().await.unwrap_or(Ok(Ok(())))?
    }
}

impl Postgres {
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

async fn confirm_all(mut stream: ChangeStream, confirmed: watch::Sender<Lsn>) -> Result<()> {
    let (mut timer, mut reached) = (tokio::time::interval(POLL_INTERVAL), *confirmed.borrow());
    loop {
        tokio::select! {
            lsn = stream.next_keepalive() => {
                reached = reached.max(lsn?);
                stream.confirm(reached, false).await?;
                confirmed.send_replace(reached);
            }
            _ = timer.tick() => stream.confirm(reached, true).await?,
        }
    }
}
