//! `liana backup --continuous`: saves the changes of one part of the shards, round after round.
//!
//! A time is *covered* once every change that was decided by then has been saved. A block's part may reach its shard long after
//! that, so each round relies on the one before:
//!
//! 1. The process notes the earliest time that all parts have last reported as *delivered*.
//! 2. It *settles* each of its shards, which waits for the shard's outbox. That gives the next time to report.
//! 3. It saves the shards' feeds up to that point. They have all that was delivered before step 1, so that time is covered.
//!
//! The process keeps nothing outside the place. After any failure it starts again from the newest segment there.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use liana_admin::ConnectArgs;
use liana_client::Error;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::archive;
use super::metrics::Metrics;
use super::place::{Place, Store};
use super::schedule::{self, Schedule};
use super::segment::{Body, Chain, Header, Part, Watcher};
use super::tail::{self, Batch, Gap, Tail};
use super::time::Time;
use crate::cluster::Cluster;

/// A change is covered after two or three rounds. Each round costs every shard a log entry, and the place a file.
const ROUND: Duration = Duration::from_secs(2);
/// While the process waits to be ready, or to stop.
const HURRIED_ROUND: Duration = Duration::from_millis(200);
const FAILURES_PER_MOVE: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a process that is told to stop goes on, in order to cover the time until then.
const STOP_WITHIN: Duration = Duration::from_secs(10);
const SEGMENTS_PER_CHECKPOINT: u64 = 64;
/// A segment with this many bytes for each shard is a checkpoint, since the positions then add little to it.
const CHECKPOINT_BYTES_PER_SHARD: usize = 4 << 10;

/// The flags of `liana backup --continuous`.
#[derive(clap::Args)]
#[command(next_help_heading = "Continuous backup")]
pub struct Options {
    #[command(flatten)]
    schedule: Schedule,
    /// This process's number, and how many share the shards. The first also takes the full backups
    #[arg(long, value_name = "N/COUNT", default_value = "1/1", requires = "continuous")]
    part: Part,
    /// Serve Prometheus metrics at /metrics on this address
    #[arg(long, value_name = "IP:PORT", requires = "continuous")]
    metrics: Option<SocketAddr>,
}

/// No later attempt can succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Fatal(String);

struct Saver<'a> {
    cluster: Cluster,
    connect: &'a ConnectArgs,
    /// How many attempts have failed since the last whole round, and how often the process has turned to another address.
    failures: u32,
    moves: usize,
    store: Store,
    part: Part,
    chain: Chain,
    /// The chains of the other parts.
    others: Vec<Watcher>,
    head: Header,
    metrics: Arc<Metrics>,
    /// Once a full backup and the changes since cover the present, the segment since which each chain is unbroken.
    ready_runs: Vec<u64>,
    /// The time at which the process was told to stop.
    stop: watch::Receiver<Option<Time>>,
}

pub fn run(place: &Place, options: Options, connect: &ConnectArgs) -> Result<()> {
    let Options { schedule, part, metrics: address } = options;
    connect.run(async |client| {
        let cluster = Cluster::new(client).await?;
        ensure!(part.count <= cluster.shards.end, "there are more parts than the cluster's {} shards", cluster.shards.end);
        if let Err(error) = tail::settle(&cluster, cluster.shards.end).await
            && is_fatal(&error)
        {
            return Err(error.context("the cluster cannot be backed up continuously"));
        }
        let store = place.create()?;
        archive::claim(&store, &cluster.id).await.with_context(|| format!("cannot use {place}"))?;
        let metrics = Metrics::serve(address).await?;
        let fulls = archive::intact_fulls(&store).await?;
        let watch = |store: &Store, part| Watcher::new(Chain::new(store, &cluster.id, part), archive::known_segment(&fulls, part));
        let all_parts = || Part::all(part.count.into());
        if part.index == 0 {
            let store = place.open()?;
            let chains = all_parts().map(|part| watch(&store, part)).collect();
            schedule::spawn(schedule, connect, store, &cluster.id, chains, &metrics)?;
        }
        eprintln!("Saving the changes of cluster {} to {place}", cluster.id);
        let (stop_sender, stop) = watch::channel(None);
        let mut saver = Saver {
            connect,
 failures: 0, moves: 0, part,
            chain: Chain::new(&store, &cluster.id, part),
            others: all_parts().filter(|&other| other != part).map(|other| watch(&store, other)).collect(),
            head: Header { number: archive::known_segment(&fulls, part), ..Header::default() },
            store: store.clone(),
            metrics,
            ready_runs: Vec::new(),
            stop,
 cluster,
        };
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let stopping = async {
            tokio::select! { _ = interrupt.recv() => {} _ = terminate.recv() => {} }
            stop_sender.send_replace(Some(Time::now()));
            tokio::select! { _ = interrupt.recv() => {} _ = terminate.recv() => {} () = sleep(STOP_WITHIN) => {} }
        };
        tokio::select! { result = saver.save_until_stopped() => result?, () = stopping => {} }
        eprintln!("Stopped, with the changes saved up to {}", saver.head.covered);
        Ok(())
    })
}

fn is_fatal(error: &anyhow::Error) -> bool {
    use Error::{Invalid, NoAuth, NoPermission, WrongPassword};
    error.is::<Fatal>()
        || matches!(error.downcast_ref(), Some(Invalid(_) | NoAuth(_) | NoPermission(_) | WrongPassword(_)))
}

impl Saver<'_> {
    async fn save_until_stopped(&mut self) -> Result<()> {
        let mut tail = None;
        loop {
            let began = Instant::now();
            let result = match tail.take() {
                Some(tail) => self.save_round(tail).await,
                None => self.resume().await,
            };
            let result = match result {
                Err(error) if error.is::<Gap>() => self.start_after_gap(&error).await,
                result => result,
            };
            match result {
                Ok(next) => tail = next,
                Err(error) if is_fatal(&error) => return Err(error),
                Err(error) => {
                    self.report(&error);
                    sleep(RETRY_PAUSE).await;
                }
            }
            if self.failures >= FAILURES_PER_MOVE {
                self.connect_elsewhere().await?;
            }
            let stop = *self.stop.borrow_and_update();
            if stop.is_some_and(|time| self.head.covered >= time) {
                return Ok(());
            }
            // A large cluster takes hours over its first full backup.
            let is_hurried = stop.is_some() || (self.ready_runs.is_empty() && self.metrics.is_new());
            let next_round = began + if is_hurried || tail.is_none() { HURRIED_ROUND } else { ROUND };
            tokio::select! { () = sleep_until(next_round) => {} _ = self.stop.changed() => {} }
        }
    }

    fn report(&mut self, error: &anyhow::Error) {
        self.failures += 1;
        self.metrics.errors.fetch_add(1, Relaxed);
        eprintln!("warning: cannot save all changes now, and will try again: {error:#}");
    }

    /// A client stays with its region, which may be lost or cut off. So this tries the next of the addresses.
    async fn connect_elsewhere(&mut self) -> Result<()> {
        (self.failures, self.moves) = (0, self.moves + 1);
        if let Ok(client) = self.connect.connect_from(self.moves).await
            && let Ok(cluster) = Cluster::new(client).await
        {
            self.check_is_same(&cluster)?;
            self.cluster = cluster;
        }
        Ok(())
    }

    fn check_is_same(&self, Cluster { id, .. }: &Cluster) -> Result<()> {
        ensure!(
            *id == self.cluster.id,
            Fatal(format!("the cluster has been replaced by {id}, which needs another place"))
        );
        Ok(())
    }

    /// Continues from the newest segment in the place. As the next two, it returns `None` if another writer has come between.
    async fn resume(&mut self) -> Result<Option<Tail>> {
        let Some(last) = self.chain.last_number(self.head.number).await? else {
            self.head = Header::default();
            return self.start().await;
        };
        match self.chain.positions_after(last).await? {
            Ok((head, positions)) => {
                self.head = head;
                Ok(Some(Tail::new(positions)))
            }
            Err(damage) => {
                self.head = Header { number: last, ..Header::default() };
                bail!(Gap(format!("{damage:#}")))
            }
        }
    }

    async fn start_after_gap(&mut self, gap: &anyhow::Error) -> Result<Option<Tail>> {
        let covered = self.head.covered;
        let tail = self.start().await?;
        if tail.is_some() {
            self.metrics.gaps.fetch_add(1, Relaxed);
            let since = if covered == Time::default() { String::new() } else { format!(" from {covered}") };
            eprintln!(
                "warning: the backup has a gap{since} until a new full backup has begun, since {gap:#}"
            );
        }
        Ok(tail)
    }

    /// Begins an unbroken run of segments at the present.
    async fn start(&mut self) -> Result<Option<Tail>> {
        let mut tail = Tail::from_now(&self.cluster, &self.part.shards(self.cluster.shards.end)).await?;
        tail.read_catalog(&self.cluster).await?;
        self.check_is_same(&Cluster::new(self.cluster.client.clone()).await?)?;
        let header = Header { unbroken_since: self.head.number + 1, ..Header::default() };
        Ok(self.append(header, &mut tail, Batch::default()).await?.then_some(tail))
    }

    async fn save_round(&mut self, mut tail: Tail) -> Result<Option<Tail>> {
        let others = try_join_all(self.others.iter_mut().map(Watcher::look)).await?;
        let delivered =
            others.iter().map(|head| head.unwrap_or_default().delivered).fold(self.head.delivered, Time::min);
        let mut round = tail.begin_round(&self.cluster).await?;
        let mut batch = tail.next_batch(&self.cluster, &mut round).await?;
        while round.has_more() {
            if !self.append(self.head, &mut tail, batch).await? {
                return Ok(None);
            }
            batch = tail.next_batch(&self.cluster, &mut round).await?;
        }
        let mut header = self.head;
        match round.finish().inspect(|_| self.failures = 0) {
            // Later entries may have the very time at which a shard has settled.
            Ok(time) => {
                (header.delivered, header.covered) =
                    (time, header.covered.max(Time(delivered.0.saturating_sub(1))))
            }
            Err(error) => self.report(&error),
        }
        let has_advanced = header.covered > self.head.covered;
        if !self.append(header, &mut tail, batch).await? {
            return Ok(None);
        }
        if has_advanced && let Err(error) = self.check_coverage(others).await {
            self.report(&error);
        }
        Ok(Some(tail))
    }

    /// Saves the next segment, whose times are those of `header`. Returns false if another writer has saved it first.
    async fn append(&mut self, mut header: Header, tail: &mut Tail, batch: Batch) -> Result<bool> {
        (header.number, header.previous) = (self.head.number + 1, self.head.checksum);
        let bytes: usize = batch.runs.iter().map(|(_, run)| run.len()).sum();
        let is_checkpoint = header.number == header.unbroken_since
            || header.number - header.checkpoint >= SEGMENTS_PER_CHECKPOINT
            || bytes >= CHECKPOINT_BYTES_PER_SHARD * tail.positions.len();
        if is_checkpoint {
            header.checkpoint = header.number;
        }
        let positions =
            tail.positions.iter().filter(|(shard, _)| is_checkpoint || batch.shards.contains(shard));
        let body = Body {
            last_id: tail.last_id,
            catalog: (is_checkpoint || batch.has_new_catalog).then(|| tail.catalog.clone()),
            positions: positions.map(|(&shard, &position)| (shard, position)).collect(),
            changes: batch.runs,
        };
        let Some(size) = self.chain.append(&mut header, &body).await? else { return Ok(false) };
        self.head = header;
        self.metrics.changes.fetch_add(batch.changes, Relaxed);
        self.metrics.bytes.fetch_add(size as u64, Relaxed);
        Ok(true)
    }

    /// Updates the lag, and says when the backup has become ready.
    async fn check_coverage(&mut self, others: Vec<Option<Header>>) -> Result<()> {
        let Some(mut heads) = others.into_iter().collect::<Option<Vec<_>>>() else { return Ok(()) };
        heads.insert(self.part.index.into(), self.head);
        let covered = heads.iter().map(|head| head.covered).min().unwrap_or_default();
        let runs: Vec<_> = heads.iter().map(|head| head.unbroken_since).collect();
        if runs != self.ready_runs {
            let fulls = archive::intact_fulls(&self.store).await?;
            let from = fulls
                .iter()
                .filter_map(|full| schedule::base_of_runs(full, &heads))
                .map(|base| base.from)
                .min();
            let Some(from) = from.filter(|&from| from <= covered) else { return Ok(()) };
            self.ready_runs = runs;
            println!("ready: the backup covers every moment from {from} on");
        }
        self.metrics.covered.store(covered.0, Relaxed);
        Ok(())
    }
}
