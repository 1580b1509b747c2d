//! The supervisor does what concerns all of a leader's workers at once: reports, disk space, and shutdown.
//!
//! It locks each worker between two iterations. A stuck worker therefore stops the reports, which is intended: the
//! node's lag rises, and eventually its liveness probe fails.

use std::sync::Arc;
use std::time::Duration;

use liana_health::{DamageReport, ElectionReport, Report};
use liana_leader::{DiskUsage, Stats};
use liana_model::cluster::Role;
use liana_model::history::HistoryId;
use liana_model::{Millis, Now};
use liana_store::{FeedSpace, Replica, TICK};

use super::disk_queues::{DiskSenders, MaintenanceTask};
use super::shared::{Failure, LeaderNode};
use super::version_lead::VersionLead;
use crate::clock::{self, Ticker};
use crate::disk::{AllowanceFile, DataFolder, EvidenceFile, SpaceMonitor, TokenKeyFiles, spare_copies};
use crate::metrics::REPORT_INTERVAL;

/// How often a read-only leader tests whether its disk accepts writes again.
const DISK_PROBE_INTERVAL: Millis = 3000;
/// How often the replicas' sizes are estimated for the controller.
const MEASURE_INTERVAL: Millis = 5000;

pub struct Supervisor<'a> {
    node: &'a LeaderNode<'a>,
    folder: &'a DataFolder,
    key_files: TokenKeyFiles,
    evidence: EvidenceFile,
    disk: DiskSenders,
    space: SpaceMonitor,
    allowances: AllowanceFile,
    is_stopping: bool,
    report_ticker: Ticker,
    measure_ticker: Ticker,
    /// The workers' statistics at the last report, from which the counters' increments are computed.
    last_stats: Stats,
    version_lead: VersionLead,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        node: &'a LeaderNode,
        folder: &'a DataFolder,
        key_files: TokenKeyFiles,
        evidence: EvidenceFile,
        disk: DiskSenders,
    ) -> Self {
        Supervisor {
            node,
            folder,
            key_files,
            evidence,
            disk,
            space: SpaceMonitor::new(folder.path()),
            allowances: AllowanceFile::open(folder.path()),
            is_stopping: false,
            report_ticker: Ticker::new(REPORT_INTERVAL),
            measure_ticker: Ticker::new(MEASURE_INTERVAL),
            last_stats: Stats::default(),
            version_lead: VersionLead::default(),
        }
    }

    /// Returns when the node is stopping, or when a disk that had failed works again.
    pub fn run(mut self, read_only: bool) -> Result<(), Failure> {
        let mut disk_probe = Ticker::new(DISK_PROBE_INTERVAL);
        // Skip the first tick, so that the disk is not tested straight after it has failed.
        disk_probe.fires(clock::now());
        while self.node.is_running() {
            self.update_lifecycle();
            self.watch_disk_space(read_only);
            self.measure_disk(read_only);
            self.maintain_token_keys();
            self.keep_evidence(read_only);
            self.report(clock::now());
            if read_only && disk_probe.fires(clock::now()) && self.folder.accepts_writes() {
                tracing::info!("the disk works again");
                break;
            }
            std::thread::sleep(self.space.time_until_next_check().min(Duration::from_millis(TICK)));
        }
        Ok(())
    }

    /// To the other voters, a disk that cannot be written is one that has no room.
    fn watch_disk_space(&mut self, read_only: bool) {
        let metrics = &self.node.context.metrics.disk;
        let is_nearly_full = self.space.check(metrics.table_bytes.get() as u64);
        metrics.nearly_full.set(is_nearly_full.into());
        for leader in &self.node.leaders {
            let mut leader = leader.lock();
            leader.set_disk_is_nearly_full(is_nearly_full || read_only);
            leader.set_free_disk(self.space.free(), self.space.usable(), self.space.room());
        }
    }

    fn measure_disk(&mut self, read_only: bool) {
        if !self.measure_ticker.fires(clock::now()) {
            return;
        }
        let (topology, me) = (self.node.topology(), self.node.context.me);
        let held: Vec<_> = topology.shards().filter(|&shard| topology.group(shard).has(me)).collect();
        let sizes = held.iter().copied().zip(self.node.rocks.sizes_of_replicas(&held)).collect();
        let usage = Arc::new(DiskUsage { sizes });
        self.node.leaders.iter().for_each(|leader| leader.lock().set_disk_usage(usage.clone()));
        // The feeds do not grow on a disk that has failed, so it gives no reason to trim them elsewhere.
        if let Some(space) = self.space.for_feeds(self.node.rocks.feed_bytes()).filter(|_| !read_only) {
            self.share_among_feeds(space);
        }
    }

    fn share_among_feeds(&mut self, space: FeedSpace) {
        let leaders = self.node.leaders.iter();
        let feeds = leaders
            .clone()
            .flat_map(|it| Vec::from_iter(it.lock().store().replicas().map(Replica::feed_bytes)));
        let allowance = space.allowance(feeds);
        self.node.context.metrics.disk.feed_allowance.set(allowance as i64);
        leaders.for_each(|leader| leader.lock().set_feed_allowance(allowance));
        // A disk that fails is tried again at the next call.
        let of_peers = self.node.leaders[0].lock().store().peers_feed_allowances();
        _ = self.allowances.save(of_peers);
    }

    /// Keeps what a read-only store knows of a loss in a file, until a store that can write has judged it. A disk that fails
    /// is tried again at the next call.
    fn keep_evidence(&mut self, read_only: bool) {
        if !read_only && self.evidence.evidence().is_empty() {
            return;
        }
        let mut evidence: Vec<_> =
            self.node.leaders.iter().flat_map(|leader| leader.lock().store().unsaved_evidence()).collect();
        if !read_only {
            evidence.retain(|piece| self.evidence.evidence().iter().any(|kept| kept.is_continued_by(piece)));
            // A verdict must be durable before the file gives up its evidence.
            if evidence.len() >= self.evidence.evidence().len() || !self.disk.sync_everything() {
                return;
            }
        }
        _ = self.evidence.save(evidence);
    }

    /// Saves the keys that peers have sent, or creates the cluster's first key. The catalog's primary has heard from a
    /// majority of its voters, so if it knows no key, there is none. A disk that fails is tried again at the next call.
    fn maintain_token_keys(&mut self) {
        let keys = &self.node.token_keys;
        if !keys.is_empty() {
            _ = self.key_files.save(keys);
        } else if (self.node.context.is_standalone || self.has_catalog_primary())
            && self.key_files.create_key(keys, clock::now()).is_ok()
        {
            tracing::info!("created the key that signs session tokens");
            self.node.wake_network();
        }
    }

    fn has_catalog_primary(&self) -> bool {
        let catalog = self.node.context.topology.catalog_shard();
        self.node
            .leaders
            .iter()
            .any(|leader| leader.lock().store().replica(catalog).is_some_and(Replica::is_primary))
    }

    /// Begins the handover of primaries if the node is leaving, and tells the main thread how far that has got.
    fn update_lifecycle(&mut self) {
        let lifecycle = &self.node.context.lifecycle;
        let leaders = &self.node.leaders;
        if lifecycle.is_leaving() && !self.is_stopping {
            self.is_stopping = true;
            leaders.iter().for_each(|leader| leader.lock().begin_stopping());
            self.disk.request_maintenance(MaintenanceTask::Flush);
        }
        lifecycle.set_leader_ready_to_stop(leaders.iter().all(|leader| leader.lock().is_ready_to_stop()));
        lifecycle.observe_config(&self.node.topology());
    }

    /// Copies the workers' statistics to the metrics. Publishes a report if one is due, or if any replica's state has
    /// changed.
    fn report(&mut self, now: Now) {
        let metrics = &self.node.context.metrics;
        let accounted_for = spare_copies::unreported().filter(|_| self.has_quarantined_all_damage());
        let stats: Stats = self.node.leaders.iter().map(|leader| leader.lock().stats(clock::now())).sum();
        let before = std::mem::replace(&mut self.last_stats, stats);
        metrics.fills.inc_by(stats.fills - before.fills);
        metrics.store_reads.inc_by(stats.store_reads - before.store_reads);
        metrics.blocking_reads.inc_by(stats.blocking_reads.saturating_sub(before.blocking_reads));
        metrics.replicas.set(stats.replicas as i64);
        metrics.replicas_current.set(stats.replicas_current as i64);
        metrics.replicas_primary.set(stats.replicas_primary as i64);
        metrics.blocks_held.set(stats.blocks_held as i64);
        metrics.shards_with_old_locks.set(stats.shards_with_old_locks as i64);
        metrics.shards_closed_for_load.set(stats.shards_closed_for_load as i64);
        metrics.snapshots_installed.inc_by(stats.snapshots_installed - before.snapshots_installed);
        metrics.snapshots_sending.set(stats.snapshots_sending as i64);
        metrics.purges.set(stats.purges as i64);
        metrics.purge_links_left.set(stats.purge_links_left as i64);
        metrics.purge_deletes.inc_by(stats.purge_deletes - before.purge_deletes);
        metrics.damage.update(&stats, &before);
        let tier = metrics.tier(Role::Leader);
        tier.cache_bytes.set(stats.cache_bytes as i64);
        tier.cache_entries.set(stats.cache_entries as i64);
        tier.ready.set((stats.replicas_current + stats.replicas_left == stats.replicas).into());
        let replica_states =
            |stats: Stats| (stats.replicas_current, stats.replicas_primary, stats.replicas_lost);
        if self.report_ticker.fires(now) || replica_states(stats) != replica_states(before) {
            self.publish_report(&stats);
            accounted_for.into_iter().for_each(spare_copies::note_reported);
        }
    }

    fn has_quarantined_all_damage(&self) -> bool {
        !self.node.rocks.may_be_repairing()
            && self.node.leaders.iter().all(|leader| leader.lock().store().has_quarantined_all_damage())
    }

    fn publish_report(&mut self, stats: &Stats) {
        let context = self.node.context;
        // A standalone server serves no client before its first history, so if it has none now, it has lost its
        // history and needs a recovery, not a bootstrap.
        let mut has_history = context.is_standalone || stats.copies_quarantined > 0;
        let mut replicas = Vec::new();
        let mut elections = ElectionReport::default();
        let mut newest = 0;
        let mut controller = None;
        let mut disk_wait_ms = 0;
        for leader in &self.node.leaders {
            let leader = leader.lock();
            has_history |= leader.store().replicas().any(|replica| replica.history() != HistoryId::NONE);
            disk_wait_ms = disk_wait_ms.max(leader.store().longest_disk_wait());
            replicas.extend(leader.report(clock::now()));
            leader.report_elections(&mut elections, clock::now());
            controller = controller.or_else(|| leader.report_controller());
            newest =
                leader.store().replicas().map(|replica| replica.watermark().version).fold(newest, u64::max);
        }
        self.version_lead.check(newest, clock::now());
        context.metrics.controller.update(controller.as_ref());
        replicas.sort_by_key(|replica| replica.shard);
        let damage = DamageReport {
            found: context.metrics.damage.found.get(),
            repaired: context.metrics.damage.repaired.get(),
            rebuilding: stats.replicas_rebuilding,
            copies_quarantined: stats.copies_quarantined,
        };
        let cache_bytes = stats.cache_bytes as u64;
        let report = Report {
            controller,
            elections,
            replicas,
            cache_bytes,
            has_history,
            damage,
            disk_wait_ms,
            graph_bytes: (context.metrics.disk.table_bytes.get() - context.metrics.disk.feed_bytes.get())
                .max(0) as u64,
            disk_is_nearly_full: context.metrics.disk.nearly_full.get() == 1,
            disk_free_bytes: self.space.free(),
            ..Report::default()
        };
        let topology = self.node.topology();
        context.metrics.reports.publish_config(&topology);
        context.metrics.reports.publish_report(&topology, context.me, report);
    }
}
