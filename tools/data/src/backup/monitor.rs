//! Watches what the place of a running backup [can restore](super::coverage). All that the process reports comes from here, and
//! so does the call for a full backup. What the process has written counts only once it is found in the place.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::watch;

use super::coverage::{Backup, Coverage, Scope};
use super::inventory::Inventory;
use super::metrics::Metrics;
use super::saver::Saved;
use super::schedule::Scheduler;
use super::segment::{Part, Watcher};
use super::time::{Age, Time};

/// The place is listed again after this long, unless listing would then take more than one part in [`LISTING_SHARE`] of the time.
const LIST_EVERY: Duration = Duration::from_secs(5);
const LISTING_SHARE: u32 = 100;
const LIST_AT_LEAST_EVERY: Duration = Duration::from_secs(600);
/// A full backup that is this far in the future has met a wrong clock, which was corrected before the saver could see it.
const MISDATED_BY: Duration = Duration::from_secs(60);

pub struct Monitor {
    inventory: Inventory,
    part: Part,
    metrics: Arc<Metrics>,
    /// Those of all parts.
    chains: Vec<Watcher>,
    broken_checkpoint: Arc<AtomicU64>,
    /// Only the first part has these two. A listing does not show damage, so nothing is claimed before [the scrub](super::scrub).
    scheduler: Option<Scheduler>,
    has_read_back: Option<Arc<AtomicBool>>,
    next_listing: Instant,
    has_listed_since_signal: bool,
    /// The newest continuous backup has had this process's number of parts. One of another number that comes later has a
    /// process of its own, and the two must not take full backups by turns.
    has_taken_over: bool,
    is_ready: bool,
    /// The latest time that could be restored at the last look.
    pub latest: Option<Time>,
}

impl Monitor {
    pub fn new(
        inventory: Inventory,
        part: Part,
        metrics: &Arc<Metrics>,
        chains: Vec<Watcher>,
        broken_checkpoint: Arc<AtomicU64>,
        scheduler: Option<Scheduler>,
        has_read_back: Option<Arc<AtomicBool>>,
    ) -> Monitor {
        Monitor {
            inventory,
            part,
            metrics: metrics.clone(),
            chains,
            broken_checkpoint,
            scheduler,
            has_read_back,
            next_listing: Instant::now(),
            has_listed_since_signal: false,
            has_taken_over: false,
            is_ready: false,
            latest: None,
        }
    }

    /// Looks after each round, until every write from before the signal to stop can be restored. `is_looking` is set meanwhile.
    pub async fn watch(
        &mut self,
        mut rounds: watch::Receiver<Option<Saved>>,
        is_looking: &watch::Sender<bool>,
    ) {
        while rounds.changed().await.is_ok() {
            let Some(saved) = *rounds.borrow_and_update() else { continue };
            is_looking.send_replace(saved.signal.is_some());
            match self.look(saved).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => {
                    self.metrics.errors.fetch_add(1, Relaxed);
                    eprintln!("warning: cannot tell what the backup covers, and will try again: {error:#}");
                }
            }
            is_looking.send_replace(false);
        }
        std::future::pending().await
    }

    /// Returns whether the process may stop.
    async fn look(&mut self, saved: Saved) -> Result<bool> {
        let is_stopping = saved.signal.is_some();
        let is_idle = self.scheduler.as_mut().is_some_and(|scheduler| scheduler.is_idle(is_stopping));
        let is_checked = self.has_read_back.as_ref().is_none_or(|it| it.load(Acquire));
        let coverage = self.coverage(is_stopping).await?;
        let own = || coverage.backups.iter().filter(|it| it.reach.ends.len() == usize::from(self.part.count));
        let leads_here = |backup: &&Backup| {
            let end = backup.reach.ends[usize::from(self.part.index)];
            backup.damage.is_none() && backup.reach.is_current && end.number >= saved.number
        };
        let (current, restorable) =
            (own().rfind(leads_here), own().filter(leads_here).rfind(|it| it.last().is_some()));
        let newest = own().next_back();
        // The process that had met the gap may have ended before anything noticed its report.
        let is_broken = !self.metrics.has_been_ready() && newest.is_some_and(|it| !it.reach.is_current);
        let lost = coverage.unreadable.last().map(|(_, why)| why.as_str());
        let lost = lost.or(self.is_ready.then_some("every full backup has vanished"));
        let damage = newest.map_or(lost, |newest| newest.any_damage().map(String::as_str));
        let damage = damage.or(is_broken.then_some("an earlier process has missed changes"));

        self.latest = coverage.newest().map(|(_, last)| last);
        let reaches =
            |time| restorable.filter(|it| it.last() >= Some(time) && coverage.hiding_damage().is_none());
        match (reaches(saved.first), damage) {
            (Some(backup), _) if !self.is_ready && is_checked => {
                println!("ready: the backup covers every moment from {} on", backup.reach.times.start())
            }
            (None, Some(why))
                if self.is_ready || (current.is_none() && self.metrics.gaps.load(Relaxed) == 0) =>
            {
                self.metrics.report_gap(self.latest.unwrap_or_default(), why)
            }
            _ => {}
        }
        self.is_ready = reaches(saved.first).is_some() && is_checked;
        if self.is_ready || self.metrics.has_been_ready() {
            // A time that is ahead of the cluster's says nothing of the lag.
            match self.latest {
                Some(latest) if latest > saved.now() => {}
                latest => self.metrics.set_lag(latest.map(|latest| Age::new(saved.now().since(latest)))),
            }
        }
        let chain = &self.chains[usize::from(self.part.index)].chain;
        if !self.inventory.run(chain, saved.checkpoint).await?.is_current {
            self.broken_checkpoint.store(saved.checkpoint, Relaxed);
        }
        let may_stop = saved.signal.and_then(reaches).is_some() && is_checked;
        if self.is_full_due(&coverage, current, saved) && is_idle && !may_stop {
            self.begin_full().await?;
        }
        Ok(may_stop)
    }

    async fn coverage(&mut self, is_stopping: bool) -> Result<Coverage> {
        let began = Instant::now();
        let must_list = began >= self.next_listing || (is_stopping && !self.has_listed_since_signal);
        if must_list {
            self.inventory.forget();
        }
        let coverage = Coverage::of(&mut self.inventory, Scope::Newest(self.part.count.into())).await?;
        if must_list {
            let pause = (LISTING_SHARE * began.elapsed()).clamp(LIST_EVERY, LIST_AT_LEAST_EVERY);
            (self.next_listing, self.has_listed_since_signal) = (Instant::now() + pause, is_stopping);
        }
        Ok(coverage)
    }

    /// `current` is the newest backup that leads to the present.
    fn is_full_due(&mut self, coverage: &Coverage, current: Option<&Backup>, saved: Saved) -> bool {
        let Some(scheduler) = &mut self.scheduler else { return false };
        let Some(Backup { full, .. }) = current else { return true };
        let newest = coverage.backups.iter().rfind(|backup| !backup.reach.ends.is_empty());
        self.has_taken_over |= newest.is_some_and(|it| it.reach.ends.len() == usize::from(self.part.count));
        let mut later = coverage.backups.iter().filter(|backup| backup.full.folder > full.folder);
        let is_hidden = coverage.unreadable.iter().any(|(folder, _)| *folder > full.folder)
            || later.any(|backup| backup.reach.damage.is_some());
        let is_misdated = full.manifest.start().since(saved.now()) > MISDATED_BY;
        scheduler.is_due(full, saved.now()) || is_misdated || !self.has_taken_over || is_hidden
    }

    /// A full backup needs every part's changes from a checkpoint before it, so it waits until those are whole.
    async fn begin_full(&mut self) -> Result<()> {
        let Some(scheduler) = &mut self.scheduler else { return Ok(()) };
        let mut heads = Vec::new();
        for watcher in &mut self.chains {
            let Some(head) = watcher.look().await? else { return Ok(()) };
            let run = self.inventory.run(&watcher.chain, head.checkpoint).await?;
            if !run.is_current || run.end.number < head.number {
                return Ok(());
            }
            heads.push(run.end);
        }
        // No part covers more than the first has delivered, unless it has yet to notice that the cluster's clock has gone back.
        if heads.iter().all(|head| head.covered <= heads[0].delivered) {
            scheduler.begin(heads.iter().map(|head| head.checkpoint).collect());
        }
        Ok(())
    }
}
