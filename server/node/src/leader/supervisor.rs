//! Does what concerns all of a leader's workers at once: reports, an operator's orders, and stopping. It locks each
//! worker between two of its turns, so a worker that is stuck stops the reports, and the node shows as falling behind.

use std::time::Duration;

use liana_health::{DamageReport, Report};
use liana_leader::Stats;
use liana_model::cluster::Role;
use liana_model::history::HistoryId;
use liana_model::{Millis, Now};
use liana_store::TICK;

use super::disk_queues::{DiskThreads, Upkeep};
use super::node::{Node, Stop};
use super::orders::Orders;
use crate::clock::{self, Ticker};
use crate::disk::DataFolder;
use crate::metrics::REPORT_INTERVAL;

const TRY_DISK_EVERY: Millis = 3000;

pub struct Supervisor<'a> {
    node: &'a Node<'a>,
    folder: &'a DataFolder,
    disk: DiskThreads,
    is_stopping: bool,
    posting: Ticker,
    reported: Stats,
}

impl<'a> Supervisor<'a> {
    pub fn new(node: &'a Node, folder: &'a DataFolder, disk: DiskThreads) -> Self {
        let (posting, reported) = (Ticker::new(REPORT_INTERVAL), Stats::default());
        Supervisor { node, folder, disk, is_stopping: false, posting, reported }
    }

    /// Returns when the node is stopping, or when a disk that had failed works again.
    pub fn run(mut self, read_only: bool) -> Result<(), Stop> {
        let orders = Orders::new(self.node, self.folder, self.disk.clone());
        let mut disk_trial = Ticker::new(TRY_DISK_EVERY);
        disk_trial.fires(clock::now());
        while self.node.is_running() {
            self.attend_to_life();
            self.report(clock::now());
            if read_only && disk_trial.fires(clock::now()) && self.folder.accepts_writes() {
                tracing::info!("the disk works again");
                break;
            }
            if let Some(request) = self.node.context.admin.next_request(Duration::from_millis(TICK)) {
                orders.serve(request)?;
            }
        }
        Ok(())
    }

    fn attend_to_life(&mut self) {
        let (life, leaders) = (&self.node.context.lifecycle, &self.node.leaders);
        if life.is_leaving() && !self.is_stopping {
            self.is_stopping = true;
            leaders.iter().for_each(|leader| leader.lock().begin_stopping());
            self.disk.see_to(Upkeep::Flush);
        }
        life.set_leader_ready_to_stop(leaders.iter().all(|leader| leader.lock().is_ready_to_stop()));
        life.observe_config(&self.node.topology());
    }

    fn report(&mut self, now: Now) {
        let metrics = &self.node.context.metrics;
        let stats: Stats = self.node.leaders.iter().map(|leader| leader.lock().stats(clock::now())).sum();
        let before = std::mem::replace(&mut self.reported, stats);
        metrics.fills.inc_by(stats.fills - before.fills);
        metrics.store_reads.inc_by(stats.store_reads - before.store_reads);
        metrics.blocking_reads.inc_by(stats.blocking_reads.saturating_sub(before.blocking_reads));
        metrics.replicas.set(stats.replicas as i64);
        metrics.replicas_current.set(stats.replicas_current as i64);
        metrics.replicas_primary.set(stats.replicas_primary as i64);
        metrics.snapshots_installed.inc_by(stats.snapshots_installed - before.snapshots_installed);
        metrics.snapshots_sending.set(stats.snapshots_sending as i64);
        metrics.damage.update(&stats, &before);
        let tier = metrics.tier(Role::Leader);
        tier.cache_bytes.set(stats.cache_bytes as i64);
        tier.cache_entries.set(stats.cache_entries as i64);
        tier.ready.set((stats.replicas_current == stats.replicas).into());
        let standing = |stats: Stats| (stats.replicas_current, stats.replicas_primary, stats.replicas_lost);
        if self.posting.fires(now) || standing(stats) != standing(before) {
            self.post(&stats);
        }
    }

    fn post(&self, stats: &Stats) {
        let context = self.node.context;
        // A lone server answers nobody before its first history, so if it has none, it has lost it.
        let mut has_history = context.is_standalone || stats.copies_quarantined > 0;
        let mut replicas = Vec::new();
        for leader in &self.node.leaders {
            let leader = leader.lock();
            has_history |= leader.store().replicas().any(|replica| replica.history() != HistoryId::NONE);
            replicas.extend(leader.report(clock::now()));
        }
        replicas.sort_by_key(|replica| replica.shard);
        let damage = DamageReport {
            found: context.metrics.damage.found.get(),
            repaired: context.metrics.damage.repaired.get(),
            rebuilding: stats.replicas_rebuilding,
            copies_quarantined: stats.copies_quarantined,
        };
        let cache_bytes = stats.cache_bytes as u64;
        let report = Report { replicas, cache_bytes, has_history, damage, ..Report::default() };
        context.metrics.reports.publish_report(&self.node.topology(), context.me, report);
    }
}
