//! Takes all shards through a load's phases, or back. Shard 0 decides, so it goes first, and opens last.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::ConnectArgs;
use liana_client::LinkType;
use liana_model::load::{LoadCommand, LoadStatus, Phase, STEP_BYTES};
use tokio::signal::unix::{SignalKind, signal};

use super::presence::{find_missing, refuse_existing};
use super::room;
use super::sorter::Sorted;
use super::staging::{Staged, stage};
use super::status::{Load, Statuses};
use crate::cluster::{Cluster, InFlightArgs, Shard};
use crate::progress::Progress;
use crate::terminal::{hangup, say};

/// Each definition rewrites the whole catalog, so more at once would be shed.
const CONCURRENT_DEFINITIONS: usize = 16;
const CONCURRENT_STEPS: usize = 32;
/// A relayed block makes parts, and a part makes inverse writes, which make nothing. So once every shard is closed, this many
/// deliveries of all outboxes leave no write on its way.
const DRAINS: usize = 3;
/// The cluster ends a load by itself once shard 0 no longer hears of it.
const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

const STILL_CLOSED: &str = "the cluster will finish or abandon the load by itself; run the same command again to be sure of \
                            the rows";

/// Fails if the cluster cannot take a load, so that no time goes into sorting first. It opens a cluster that an interrupted
/// load has closed, unless that load is committed. Returns the committed load whose command has not seen its end, if any.
pub async fn check_cluster(cluster: &Cluster) -> Result<Option<LoadStatus>> {
    let statuses = Statuses::read(cluster).await?;
    if statuses.unfinished().is_some() {
        say("The cluster is closed for another load, or an interrupted one");
    } else if statuses.is_closed() {
        Load { cluster, number: statuses.latest() }.abandon().await?;
    }
    Ok(statuses.unreported())
}

/// Opens a cluster that is closed for a committed load. A second run of that load still recognizes it.
pub async fn finish_interrupted(cluster: &Cluster) -> Result<()> {
    let Some(LoadStatus { number, .. }) = Statuses::read(cluster).await?.unfinished() else { return Ok(()) };
    Load { cluster, number }.finish(&[]).await.context(STILL_CLOSED).map(drop)
}

/// Fails if the cluster has one of the load's link types with another inverse.
pub fn check_link_types(defined: &[LinkType], wanted: &BTreeMap<String, Option<String>>) -> Result<()> {
    for LinkType { name, inverse } in defined {
        let agrees = wanted.get(name).is_none_or(|wanted| wanted == inverse);
        ensure!(agrees, "the link type '{name}' is already defined, with a different inverse");
    }
    Ok(())
}

/// Adds the rows to the cluster, or finishes an interrupted load of the same rows. It defines their link types.
/// `before_close` is for other changes that must precede the rows. If it or `after_close`, which gets the load's
/// number, fails, the load is abandoned.
pub async fn load(
    cluster: &Cluster,
    sorted: Sorted,
    (in_flight, connect): (InFlightArgs, &ConnectArgs),
    before_close: impl AsyncFnOnce() -> Result<()>,
    after_close: impl AsyncFnOnce(u64) -> Result<()>,
) -> Result<()> {
    let statuses = Statuses::read(cluster).await?;
    if let Some(earlier) = statuses.unreported().filter(|earlier| sorted.repeats(earlier)) {
        say("An interrupted command has committed a load of these rows, so they are not sent again");
        let missing = if statuses.is_closed() { None } else { find_missing(cluster, sorted).await? };
        Load { cluster, number: earlier.number }.finish_and_forget(&[]).await?;
        return match missing {
            Some(id) => Err(anyhow!(
                "that load has ended, and a row of the id {id} has been deleted since; nothing was loaded now"
            )),
            None => Ok(()),
        };
    }
    ensure!(
        statuses.unfinished().is_none(),
        "the cluster holds part of another backup or bulk import; try again once it has finished that"
    );
    crate::check::settle_if_empty(cluster).await?;
    if !statuses.is_closed() {
        refuse_existing(cluster, &sorted).await.context("nothing was loaded")?;
    }
    // The random part keeps two commands that start together from sharing a number.
    let number =
        statuses.latest().max(UNIX_EPOCH.elapsed()?.as_micros() as u64) + rand::random_range(2..1 << 20);
    let load = Load { cluster, number };
    let prepare = load.attend(load.prepare(sorted, (in_flight, connect), before_close, after_close));
    let hangup = hangup()?;
    let prepare = async {
        tokio::select! { result = prepare => result, () = hangup => Err(anyhow!("hung up")) }
    };
    let staged = match unless_interrupted(prepare).await {
        Ok(staged) => staged,
        Err(error) => {
            say("Abandoning the load");
            return Err(match unless_interrupted(load.abandon()).await {
                Ok(()) => error.context("nothing was loaded"),
                Err(_) => error.context(STILL_CLOSED),
            });
        }
    };
    let commit = async {
        let result = load.commit().await;
        if result.is_err() {
            // Another command may have replaced the load on shard 0 alone.
            _ = load.abandon().await;
        }
        result
    };
    unless_interrupted(commit).await.context(STILL_CLOSED)?;
    load.finish_and_forget(&staged).await
}

/// Finishes the load that is under way if it has been committed, and otherwise abandons it. Returns a sentence that says which.
pub async fn end_interrupted(cluster: &Cluster) -> Result<&'static str> {
    let statuses = Statuses::read(cluster).await?;
    if let Some(unfinished) = statuses.unfinished() {
        Load { cluster, number: unfinished.number }.finish_and_forget(&[]).await?;
        Ok("Finished the interrupted load")
    } else if statuses.0.iter().any(|status| status.phase.is_under_way()) {
        Load { cluster, number: statuses.latest() }.abandon().await.context(STILL_CLOSED)?;
        Ok("Abandoned the interrupted load, of which nothing was loaded")
    } else {
        Ok("No load is under way")
    }
}

/// Set once a load or an undo handles SIGINT and SIGTERM. Nothing else may then end the process, since a load must open the cluster
/// first, and an undo may have links to delete again.
pub static HANDLES_SIGNALS: AtomicBool = AtomicBool::new(false);

async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    HANDLES_SIGNALS.store(true, Ordering::Relaxed);
    tokio::select! {
        result = work => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    }
}

impl Load<'_> {
    /// Does the work, and meanwhile shows the cluster that the load's command is still running.
    async fn attend<T>(self, work: impl Future<Output = T>) -> T {
        let heartbeats = async {
            loop {
                tokio::time::sleep(HEARTBEAT_EVERY).await;
                _ = self.send(0, "STATUS").await;
            }
        };
        tokio::select! {
            result = work => result,
            never = heartbeats => never,
        }
    }

    /// Finishes a committed load. Shard 0 then forgets it, so that a later load of the same rows is not taken for a second run.
    async fn finish_and_forget(self, staged: &[Staged]) -> Result<()> {
        let incomplete = unless_interrupted(self.attend(self.finish(staged))).await.context(STILL_CLOSED)?;
        Load { number: self.number + 1, ..self }.send(0, "ABANDON").await.context(STILL_CLOSED)?;
        ensure_complete(incomplete)
    }

    /// Does all that can be taken back.
    async fn prepare(
        self,
        sorted: Sorted,
        (in_flight, connect): (InFlightArgs, &ConnectArgs),
        before_close: impl AsyncFnOnce() -> Result<()>,
        after_close: impl AsyncFnOnce(u64) -> Result<()>,
    ) -> Result<Vec<Staged>> {
        let Sorted { types, fingerprint, runs } = sorted;
        let begin = async |shard| self.order(shard, ("BEGIN", fingerprint)).await;
        begin(0).await.context("shard 0")?;
        self.cluster.on_every_shard(begin).await?;
        say("Sending the sorted rows to the shards");
        // Only the first follower is asked, and its restart must not end the load.
        let at_start = connect.discover_nodes().await.ok();
        let staged = stage(self, runs, in_flight.limit(), at_start.as_ref()).await?;
        let nodes = connect.discover_nodes().await.or_else(|error| at_start.ok_or(error))?;
        room::check(&staged, &nodes).await?;
        define_link_types(self.cluster, &types).await?;
        before_close().await?;

        say("Closing the cluster to clients, and checking the rows");
        let names: Vec<_> = types.iter().map(|(name, _)| name).collect();
        let close =
            async |shard| self.order(shard, ("CLOSE", staged[usize::from(shard)].chunks, &names)).await;
        // A repeated `CLOSE` waits for the shard's locks, which the open shards' blocks may keep taking for ever.
        tokio::select! { closed = close(0) => closed.map(drop), closed = self.await_first_close() => closed }
            .context("shard 0")?;
        for _ in 0..=DRAINS {
            self.cluster.on_every_shard(&close).await?;
        }
        after_close(self.number).await?;
        let progress = progress_of(&staged);
        let check = async |shard| {
            let mut steps = Steps::of(shard, &staged, &progress);
            while self.order(shard, ("ADVANCE", STEP_BYTES)).await.map_err(explain_rejection)?
                < Phase::Checked
            {
                steps.count_one();
            }
            steps.count_one();
            Ok(())
        };
        self.on_a_few_shards_at_once(check).await?;
        Ok(staged)
    }

    async fn await_first_close(self) -> Result<()> {
        loop {
            tokio::time::sleep(HEARTBEAT_EVERY).await;
            if self.order(0, "STATUS").await?.is_closed() {
                return Ok(());
            }
        }
    }

    async fn commit(self) -> Result<()> {
        ensure!(self.order(0, "COMMIT").await? >= Phase::Ingesting, "shard 0 has lost its part of the load");
        Ok(())
    }

    async fn abandon(self) -> Result<()> {
        let decided = self.send(0, "ABANDON").await?;
        // Otherwise this load or an earlier one has been committed, and the other shards must keep their parts.
        ensure!(
            decided.number > self.number || (decided.number, decided.phase) == (self.number, Phase::Absent),
            "a load has been committed meanwhile"
        );
        self.cluster.on_every_shard(async |shard| self.send(shard, "ABANDON").await).await.map(drop)
    }

    /// The load must have been committed. `staged` is only for the progress bar, and may be empty. Returns the shards that
    /// have lost some of their rows.
    async fn finish(self, staged: &[Staged]) -> Result<Vec<Shard>> {
        say("Ingesting the rows");
        let progress = progress_of(staged);
        let ingest = async |shard| self.ingest(shard, Steps::of(shard, staged, &progress)).await;
        self.on_a_few_shards_at_once(ingest).await?;
        let open = async |shard| {
            let status = self.send(shard, "OPEN").await?;
            ensure!(
                status.number != self.number || !status.phase.is_closed(),
                "it has gone back in a recovery"
            );
            // A later load begins only after this one has ended.
            let is_complete =
                status.number > self.number || (status.number, status.phase) == (self.number, Phase::Done);
            Ok((!is_complete).then_some(shard))
        };
        let others = self
            .cluster
            .on_every_shard(async |shard| if shard > 0 { open(shard).await } else { Ok(None) })
            .await?;
        Ok(open(0).await.context("shard 0")?.into_iter().chain(others.into_iter().flatten()).collect())
    }

    /// Only a recovery puts a shard of a committed load back to before its check.
    async fn ingest(self, shard: Shard, mut steps: Steps<'_>) -> Result<()> {
        let mut status = self.send(shard, "COMMIT").await?;
        while let Some(command) = status.next_to_ingest(self.number) {
            status = match command {
                LoadCommand::Advance(bytes) => {
                    self.send(shard, ("ADVANCE", bytes)).await.inspect(|_| steps.count_one())?
                }
                LoadCommand::Commit => self.send(shard, "COMMIT").await?,
                _ if status.phase.must_finish() => bail!("it has gone back into an earlier load"),
                _ => self.send(shard, "ABANDON").await?,
            };
        }
        Ok(())
    }

    async fn on_a_few_shards_at_once(self, job: impl AsyncFn(Shard) -> Result<()>) -> Result<()> {
        let job = async |shard| job(shard).await.with_context(|| format!("shard {shard}"));
        stream::iter(self.cluster.shards.clone())
            .map(&job)
            .buffer_unordered(CONCURRENT_STEPS)
            .try_collect()
            .await
    }
}

/// Shows one shard's steps on the progress bar.
struct Steps<'p> {
    left: Staged,
    progress: &'p Progress,
}

impl<'p> Steps<'p> {
    fn of(shard: Shard, staged: &[Staged], progress: &'p Progress) -> Steps<'p> {
        Steps { left: staged.get(usize::from(shard)).copied().unwrap_or_default(), progress }
    }

    fn count_one(&mut self) {
        let bytes = self.left.bytes.min(STEP_BYTES);
        let records = (self.left.records as f64 * bytes as f64 / self.left.bytes.max(1) as f64) as u64;
        self.left.bytes -= bytes;
        self.left.records -= records;
        self.progress.bar.inc(bytes);
        self.progress.add_rows(records as usize);
    }
}

fn progress_of(staged: &[Staged]) -> Progress {
    Progress::new(staged.iter().map(|of_shard| of_shard.bytes).sum())
}

fn explain_rejection(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(liana_client::Error::Invalid(reason)) if reason.contains("already") => only_adds(reason),
        _ => error,
    }
}

pub(super) fn only_adds(reason: &str) -> anyhow::Error {
    anyhow!(
        "{reason}. A bulk load only adds new objects and new lists, so give it all the files of a type at once, or \
         import without --bulk"
    )
}

fn ensure_complete(incomplete: Vec<Shard>) -> Result<()> {
    ensure!(
        incomplete.is_empty(),
        "the cluster serves clients again, but a recovery has lost rows of the load on the shards {incomplete:?}; run \
         `liana check --repair`, and import the rows without --bulk, or restore into a new cluster"
    );
    Ok(())
}

async fn define_link_types(cluster: &Cluster, wanted: &[(String, Option<String>)]) -> Result<()> {
    let defined = cluster.link_types().await?.into_iter().map(|kind| (kind.name, kind.inverse)).collect();
    stream::iter(missing_definitions(wanted, &defined))
        .map(|(kind, inverse)| cluster.client.define(kind, inverse))
        .buffer_unordered(CONCURRENT_DEFINITIONS)
        .try_collect::<()>()
        .await?;
    Ok(())
}

/// One definition makes both a type and its inverse.
fn missing_definitions<'a>(
    wanted: &'a [(String, Option<String>)],
    defined: &BTreeMap<String, Option<String>>,
) -> Vec<(&'a str, Option<&'a str>)> {
    let missing = wanted.iter().filter(|(kind, inverse)| defined.get(kind) != Some(inverse));
    let missing = missing.map(|(kind, inverse)| (kind.as_str(), inverse.as_deref()));
    missing.filter(|&(kind, inverse)| inverse.is_none_or(|inverse| kind <= inverse)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_of_types_is_defined_once_and_not_again_by_a_second_run() {
        let all = [("a", Some("b")), ("b", Some("a")), ("c", Some("c")), ("d", None), ("e", None)];
        let types = all.map(|(kind, inverse)| (kind.to_owned(), inverse.map(str::to_owned)));
        assert_eq!(
            missing_definitions(&types, &types[4..].iter().cloned().collect()),
            [all[0], all[2], all[3]]
        );
    }
}
