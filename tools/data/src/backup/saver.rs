//! Saves the changes of one part of the shards, round after round.
//!
//! A time is *covered* once every change that was decided by then has been saved. A block's part may reach its shard long after
//! that, so each round relies on the one before:
//!
//! 1. The process notes the earliest time that all parts have last reported as *delivered*.
//! 2. It *settles* each of its shards, which waits for the shard's outbox. That gives the next time to report.
//! 3. It saves the shards' feeds up to that point. They have all that was delivered before step 1, so that time is covered.
//!
//! The process keeps nothing outside the place. After any failure it starts again from the newest segment there.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use liana_admin::ConnectArgs;
use liana_client::Error;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::ends::Ends;
use super::metrics::Metrics;
use super::segment::{Body, Chain, Header, Part, Watcher};
use super::tail::{Batch, Gap, Tail};
use super::time::{Time, Uptime};
use crate::cluster::Cluster;

/// A change is covered after two or three rounds. Each round costs every shard a log entry, and the place a file.
const ROUND: Duration = Duration::from_secs(2);
/// While the process waits to be ready, or to stop.
const HURRIED_ROUND: Duration = Duration::from_millis(200);
const FAILURES_PER_MOVE: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const SEGMENTS_PER_CHECKPOINT: u64 = 64;
/// A segment with this many bytes for each shard is a checkpoint, since the positions then add little to it.
const CHECKPOINT_BYTES_PER_SHARD: usize = 4 << 10;

/// No later attempt can succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Fatal(String);

/// Where the saver stands after a whole round. The times are the cluster's, and begin again after a gap.
#[derive(Clone, Copy)]
pub struct Saved {
    /// The round's last segment, the last checkpoint, and the first segment since the last gap.
    pub number: u64,
    pub checkpoint: u64,
    unbroken_since: u64,
    /// No write from before the process started is later than this.
    pub first: Time,
    /// No write from before the signal to stop is later than this.
    pub signal: Option<Time>,
    settled: (Time, Instant),
}

pub struct Saver<'a> {
    cluster: Cluster,
    connect: &'a ConnectArgs,
    /// How many attempts have failed since the last whole round, and how often the process has turned to another address.
    failures: u32,
    moves: usize,
    part: Part,
    chain: Chain,
    ends: Ends,
    /// The chains of the other parts.
    others: Vec<Watcher>,
    head: Header,
    metrics: Arc<Metrics>,
    pub rounds: watch::Sender<Option<Saved>>,
    /// A checkpoint after which a segment has been lost. No full backup can start from it, so the next segment must be another.
    pub broken_checkpoint: Arc<AtomicU64>,
    is_stopping: watch::Receiver<bool>,
}

impl Saved {
    /// The cluster's time.
    pub fn now(&self) -> Time {
        self.settled.0.plus_millis(self.settled.1.elapsed().as_millis() as u64)
    }
}

pub fn is_fatal(error: &anyhow::Error) -> bool {
    use Error::{Invalid, NoAuth, NoPermission, WrongPassword};
    error.is::<Fatal>()
        || matches!(error.downcast_ref(), Some(Invalid(_) | NoAuth(_) | NoPermission(_) | WrongPassword(_)))
}

impl<'a> Saver<'a> {
    /// `chains` has those of all parts.
    pub fn new(
        cluster: Cluster,
        connect: &'a ConnectArgs,
        part: Part,
        mut chains: Vec<Watcher>,
        metrics: Arc<Metrics>,
        is_stopping: watch::Receiver<bool>,
    ) -> Saver<'a> {
        let Watcher { chain, known, .. } = chains.remove(part.index.into());
        let (head, rounds) = (Header { number: known, ..Header::default() }, watch::Sender::new(None));
        Saver {
            cluster,
            connect,
            failures: 0,
            moves: 0,
            part,
            ends: chain.ends(),
            chain,
            others: chains,
            head,
            metrics,
            rounds,
            broken_checkpoint: Arc::default(),
            is_stopping,
        }
    }

    /// Goes on until no later attempt can succeed.
    pub async fn save(&mut self) -> Result<std::convert::Infallible> {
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
            // A large cluster takes hours over its first full backup.
            let is_starting = !self.metrics.has_been_ready() && self.metrics.is_new();
            let is_hurried = *self.is_stopping.borrow_and_update() || is_starting;
            let next_round = began + if is_hurried || tail.is_none() { HURRIED_ROUND } else { ROUND };
            tokio::select! { () = sleep_until(next_round) => {} _ = self.is_stopping.changed() => {} }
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
            // A number is never used again, since a full backup would take the new segment for the one that it needs.
            ensure!(self.head.number == 0, Gap(format!("{} is gone", self.chain.name(self.head.number))));
            self.ends.note(0, Time::END).await?;
            return self.start().await;
        };
        match self.chain.bookmark_after(last).await? {
            Ok((head, bookmark)) => {
                self.head = head;
                Ok(Some(Tail::new(bookmark).with_times_from(head.delivered.max(head.covered))))
            }
            Err(damage) => {
                self.head = Header { number: last, ..Header::default() };
                bail!(Gap(format!("{damage:#}")))
            }
        }
    }

    async fn start_after_gap(&mut self, gap: &anyhow::Error) -> Result<Option<Tail>> {
        // The gap may be only this writer's, if it has been paused while another went on.
        if self.chain.last_number(self.head.number).await? > Some(self.head.number) {
            return Ok(None);
        }
        let covered = self.head.covered;
        let tail = self.start().await?;
        if tail.is_some() {
            self.metrics.report_gap(covered, &format!("{gap:#}"));
        }
        Ok(tail)
    }

    /// Begins an unbroken run of segments at the present.
    async fn start(&mut self) -> Result<Option<Tail>> {
        let tail = Tail::from_now(&self.cluster, &self.part.shards(self.cluster.shards.end)).await?;
        let mut tail = tail.with_times_from(Time::default());
        tail.read_catalog(&self.cluster).await?;
        self.check_is_same(&Cluster::new(self.cluster.client.clone()).await?)?;
        let header = Header { unbroken_since: self.head.number + 1, ..Header::default() };
        Ok(self.append(header, &mut tail, Batch::default(), None).await?.then_some(tail))
    }

    async fn save_round(&mut self, mut tail: Tail) -> Result<Option<Tail>> {
        let others = try_join_all(self.others.iter_mut().map(Watcher::look)).await?;
        let delivered =
            others.iter().map(|head| head.unwrap_or_default().delivered).fold(self.head.delivered, Time::min);
        let is_stopping = *self.is_stopping.borrow();
        let uptime = Uptime::now();
        let mut round = tail.begin_round(&self.cluster).await?;
        let settled = (round.latest(), Instant::now());
        let mut batch = tail.next_batch(&self.cluster, &mut round).await?;
        while round.has_more() {
            if !self.append(self.head, &mut tail, batch, None).await? {
                return Ok(None);
            }
            batch = tail.next_batch(&self.cluster, &mut round).await?;
        }
        let mut header = self.head;
        let finished = round.finish().inspect(|_| self.failures = 0);
        match finished {
            // Later entries may have the very time at which a shard has settled.
            Ok(time) => {
                (header.delivered, header.covered) =
                    (time, header.covered.max(Time(delivered.0.saturating_sub(1))))
            }
            Err(ref error) => self.report(error),
        }
        let is_saved = self.append(header, &mut tail, batch, uptime.filter(|_| finished.is_ok())).await?;
        // If another writer has come first, its segment serves as well.
        if finished.is_ok() {
            if is_saved {
                self.ends
                    .note(self.head.number, settled.0.plus_millis(settled.1.elapsed().as_millis() as u64))
                    .await?;
            }
            let Header { number, checkpoint, unbroken_since, .. } = self.head;
            let before = self.rounds.borrow().filter(|before| before.unbroken_since == unbroken_since);
            let first = before.map_or(settled.0, |before| before.first);
            let signal = before.and_then(|before| before.signal).or(is_stopping.then_some(settled.0));
            self.rounds.send_replace(Some(Saved {
                number,
                checkpoint,
                unbroken_since,
                first,
                signal,
                settled,
            }));
        }
        Ok(is_saved.then_some(tail))
    }

    /// Saves the next segment, whose times are those of `header`. Returns false unless it has become the chain's newest.
    async fn append(
        &mut self,
        mut header: Header,
        tail: &mut Tail,
        batch: Batch,
        settled_at: Option<Uptime>,
    ) -> Result<bool> {
        (header.number, header.previous) = (self.head.number + 1, self.head.checksum);
        let bytes: usize = batch.runs.iter().map(|(_, run)| run.len()).sum();
        let is_checkpoint = header.number == header.unbroken_since
            || header.number - header.checkpoint >= SEGMENTS_PER_CHECKPOINT
            || header.checkpoint == self.broken_checkpoint.load(Relaxed)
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
            settled_at,
        };
        let Some(size) = self.chain.append(&mut header, &body).await? else { return Ok(false) };
        let previous = std::mem::replace(&mut self.head, header).number;
        // Retention frees old numbers, so a writer that has been paused may be far behind the newest segment.
        if header.number != header.unbroken_since && !self.chain.has(previous).await? {
            return Ok(false);
        }
        self.metrics.changes.fetch_add(batch.changes, Relaxed);
        self.metrics.bytes.fetch_add(size as u64, Relaxed);
        Ok(true)
    }
}
