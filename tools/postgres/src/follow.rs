//! Runs the copy and the stream, and starts again from the checkpoint after each temporary failure.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use liana_client::Client;

use crate::changes::Lsn;
use crate::continuity::LOG_DIFFERS;
use crate::copy::{Reason, begin_copy, copy};
use crate::lag::LagMeter;
use crate::left_out::LacksValues;
use crate::mapping::Mapping;
use crate::monitor::{Monitor, check_schema};
use crate::origin::Validity;
use crate::projection::Schema;
use crate::replicate::{Replicator, UNIQUENESS_CHANGED};
use crate::retry::{Temporary, impassable_row, is_lock_timeout, is_temporary};
use crate::source::{Postgres, Server, Slot, StandIn};
use crate::target::{Checkpoint, CheckpointStore, Progress, Target};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A failure that lasts this long before anything has worked is probably a mistake, such as a wrong address.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(15);
const GUARD_INTERVAL: Duration = Duration::from_secs(1);
const IMPASSABLE: &str = "the stream cannot pass";

/// The two sides, and the mapping between them.
pub struct Migration {
    pub server: Server,
    pub mapping: Mapping,
    pub client: Client,
    /// The limit on unanswered writes.
    pub max_in_flight: usize,
}

/// What lasts from one attempt to the next.
#[derive(Default)]
struct Attempts {
    must_copy_again: bool,
    has_connected: bool,
    /// The last attempt met a lock or a commit that may be waiting for this command, as a synchronous standby.
    may_be_awaited: bool,
    /// Has taken the slot's place, until the copy ends.
    stand_in: Option<StandIn>,
    /// The stream has met a row that it cannot pass. A copy reads only the mapped columns.
    has_met_impassable_row: bool,
}

enum Start {
    Stream(Lsn, Progress),
    Copy(Reason),
}

impl Migration {
    /// Returns only with a failure that needs an operator.
    pub async fn follow(&self, must_copy_again: bool) -> Result<()> {
        let (running, ended) = mpsc::channel();
        let (server, mapping) = (self.server.clone(), self.mapping.clone());
        let mut guard = tokio::task::spawn_blocking(move || guard_writes(&server, &mapping, &ended));
        tokio::select! {
            failure = &mut guard => failure?,
            failure = self.repeat_attempts(must_copy_again) => {
                drop(running);
                guard.await?.and(failure)
            }
        }
    }

    async fn repeat_attempts(&self, must_copy_again: bool) -> Result<()> {
        let started_at = Instant::now();
        let mut attempts = Attempts { must_copy_again, ..Attempts::default() };
        loop {
            let Err(error) = self.attempt(&mut attempts).await;
            let has_given_up = !attempts.has_connected && started_at.elapsed() > STARTUP_TIMEOUT;
            if !is_lock_timeout(&error) && (!is_temporary(&error) || has_given_up) {
                return Err(error);
            }
            attempts.may_be_awaited = is_lock_timeout(&error)
                || [UNIQUENESS_CHANGED, IMPASSABLE].iter().any(|it| error.to_string().starts_with(it));
            eprintln!("Trying again after this failure: {error:#}");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// A commit keeps its locks, and stays invisible, until it is confirmed. If only this command can do that, it could never
    /// check the tables. So a stand-in confirms such commits, and the slot keeps their changes for the stream.
    async fn end_deadlock(
        &self,
        sql: &mut Postgres,
        checkpoint: Option<&Checkpoint>,
        attempts: &Attempts,
    ) -> Result<Option<StandIn>> {
        if !attempts.may_be_awaited {
            return Ok(None);
        }
        let name = &self.mapping.name;
        let slot = sql.read_slot(name)?;
        match checkpoint {
            _ if attempts.must_copy_again => {}
            Some(Checkpoint::Following(progress)) => _ = check_slot(sql, name, slot, progress)?,
            Some(Checkpoint::Copying { .. }) => {}
            None if slot.is_none() => {}
            Some(Checkpoint::Finished) | None => return Ok(None),
        }
        if !sql.may_be_standby()? || !sql.do_commits_hang()? {
            return Ok(None);
        }
        let mut stand_in = StandIn::start(&self.server)?;
        println!(
            "PostgreSQL's commits wait for a synchronous standby, so they are confirmed while the tables are checked"
        );
        stand_in.catch_up(sql).await?;
        Ok(Some(stand_in))
    }

    /// Returns where the stream goes on, unless the tables must be copied. Fails if that needs an operator's word.
    fn find_start(
        &self,
        sql: &mut Postgres,
        schema: &Schema,
        checkpoint: Option<Checkpoint>,
        slot: Option<Slot>,
        attempts: &Attempts,
    ) -> Result<Start> {
        let name = &self.mapping.name;
        let is_repeat = checkpoint.is_some() || attempts.must_copy_again;
        let (is_unasked, former) = match checkpoint {
            Some(Checkpoint::Following(progress)) if attempts.must_copy_again => (false, Some(progress)),
            Some(Checkpoint::Following(progress)) => {
                let slot = check_slot(sql, name, slot, &progress)?;
                if check_schema(sql, name, schema, &progress)? == Validity::Valid
                    && !attempts.has_met_impassable_row
                {
                    return Ok(Start::Stream(slot.confirmed, progress));
                }
                // No stream comes before the copy, so nothing shows the witness.
                let server_started = sql.start_time()?;
                ensure!(
                    progress.server_started.as_ref().is_none_or(|time| *time == server_started),
                    "the tables need a new copy, but PostgreSQL has restarted or been replaced, so it may have gone back to an \
                     earlier state. To make Liana equal to it, run again with --copy-again"
                );
                (true, Some(progress))
            }
            Some(Checkpoint::Copying { server_started: Some(time), former }) if !attempts.must_copy_again => {
                ensure!(
                    time == sql.start_time()?,
                    "PostgreSQL has restarted or been replaced during a new copy, so it may have gone back to an earlier \
                     state. To make Liana equal to it, run again with --copy-again"
                );
                (true, former)
            }
            Some(Checkpoint::Copying { former, .. }) => (false, former),
            None if slot.is_some() && !attempts.must_copy_again => bail!(
                "PostgreSQL has a replication slot '{name}', but this cluster has no checkpoint for it. If the slot \
                 feeds another cluster, give the mapping another name. Otherwise run again with --copy-again"
            ),
            Some(Checkpoint::Finished) | None => (false, None),
        };
        let server_started = is_unasked.then(|| sql.start_time()).transpose()?;
        Ok(Start::Copy(Reason { is_repeat, server_started, former }))
    }

    async fn attempt(&self, attempts: &mut Attempts) -> Result<Infallible> {
        let name = &self.mapping.name;
        let mut sql = Postgres::connect(&self.server)?;
        sql.check_wal_level()?;
        let mut replication = Postgres::connect_for_replication(&self.server)?;
        replication.lock(name)?;
        let (mut checkpoints, checkpoint) = CheckpointStore::open(&self.client, name).await?;
        let slot = replication.read_slot(name)?;
        ensure!(
            !matches!(checkpoint, Some(Checkpoint::Finished))
                || (attempts.must_copy_again && !attempts.has_connected),
            "the migration '{name}' has been finished. To overwrite the later writes to Liana with PostgreSQL's rows, \
             run again with --copy-again"
        );
        let mut stand_in = self.end_deadlock(&mut sql, checkpoint.as_ref(), attempts).await?;
        let has_streamed = slot.as_ref().is_some_and(|slot| !slot.is_lost);
        let may_deadlock = stand_in.is_none() && sql.may_be_standby()?;
        sql.limit_lock_waits(may_deadlock)?;
        replication.limit_lock_waits(may_deadlock)?;
        let schema = sql.read_schema(&self.mapping)?;
        let target = Target::new(&self.client, &schema, self.max_in_flight).await?;
        attempts.has_connected = true;

        let (start, progress) = match self.find_start(&mut sql, &schema, checkpoint, slot, attempts)? {
            Start::Stream(start, progress) => {
                drop(stand_in);
                (start, progress)
            }
            Start::Copy(reason) => {
                begin_copy(&mut replication, &target, &mut checkpoints, name, &reason).await?;
                // A command that was no standby so far takes no other's place.
                if may_deadlock && (has_streamed || sql.do_commits_hang()?) {
                    stand_in = Some(StandIn::start(&self.server)?);
                }
                attempts.stand_in = stand_in.or(attempts.stand_in.take());
                replication.limit_lock_waits(false)?;
                let progress =
                    copy((&mut replication, &mut sql), &target, &mut checkpoints, &self.mapping, &reason)
                        .await?;
                (attempts.stand_in, attempts.has_met_impassable_row) = (None, false);
                (progress.saved.lsn, progress)
            }
        };
        attempts.must_copy_again = false;

        sql.limit_lock_waits(false)?;
        replication.limit_lock_waits(false)?;
        replication.enable_failover(name)?;
        let progress = Progress { server_started: Some(replication.start_time()?), ..progress };
        let catalog = Postgres::connect(&self.server)?;
        let stream = replication.start_stream(name, name, start)?;
        let lag = Arc::new(Mutex::new(LagMeter::new(progress.saved.lsn, Instant::now())));
        let monitor = Monitor {
            postgres: sql,
            mapping: self.mapping.clone(),
            progress: progress.clone(),
            lag: Arc::downgrade(&lag),
        };
        let replicator = Replicator::new(&target, &lag, start, &progress);
        let Err(error) = tokio::select! {
            failure = replicator.read_stream(stream, catalog, &progress) => failure,
            failure = replicator.write_batches(checkpoints, progress.clone()) => failure,
            failure = tokio::task::spawn_blocking(|| monitor.run()) => failure?,
        };
        let what = match impassable_row(&error) {
            Some(what) => what.to_owned(),
            None => error.downcast::<LacksValues>()?.to_string(),
        };
        // A copy of a log that has gone back would overwrite Liana.
        ensure!(replicator.has_shown_witness(), "{IMPASSABLE} {what}; run again with --copy-again");
        attempts.has_met_impassable_row = true;
        bail!(Temporary(format!("{IMPASSABLE} {what}, so the mapped columns are copied again")))
    }
}

/// Unpublishes a table that refuses the application's writes, and then fails. It has its own session, so that neither a
/// long copy nor an outage of Liana delays it.
fn guard_writes(server: &Server, mapping: &Mapping, ended: &mpsc::Receiver<Infallible>) -> Result<()> {
    let mut session = None;
    while ended.recv_timeout(GUARD_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
        // The attempts report a PostgreSQL that cannot be reached.
        let Some(mut postgres) = session.take().or_else(|| Postgres::connect(server).ok()) else { continue };
        let Ok(refuses_writes) = postgres.refuses_writes(mapping) else { continue };
        if refuses_writes
            && let Err(error) = postgres.unpublish_refusing_tables(mapping)
            && !is_temporary(&error)
        {
            return Err(error);
        }
        session = Some(postgres);
    }
    // Such a table may be what ended the last attempt.
    Postgres::connect(server).map_or(Ok(()), |mut postgres| postgres.unpublish_refusing_tables(mapping))
}

/// Checks that the slot can still send every change after the checkpoint.
pub fn check_slot(
    postgres: &mut Postgres,
    name: &str,
    slot: Option<Slot>,
    progress: &Progress,
) -> Result<Slot> {
    let problem = match slot {
        None => "does not exist, as after a failover of PostgreSQL",
        Some(slot) if slot.is_lost => "fell so far behind that PostgreSQL deleted its log",
        Some(slot) if slot.confirmed > progress.saved.lsn => {
            "is ahead of this cluster's checkpoint, as after a restore of Liana"
        }
        Some(slot) => {
            ensure!(slot.confirmed >= progress.copied_at, LOG_DIFFERS);
            ensure!(progress.witness.is_none_or(|witness| slot.confirmed <= witness.lsn), LOG_DIFFERS);
            ensure!(progress.writing.lsn <= postgres.current_lsn()?, LOG_DIFFERS);
            return Ok(slot);
        }
    };
    bail!("the replication slot '{name}' {problem}, so changes may be missing; run again with --copy-again")
}
