//! What the driver can ask about a [`Leader`] without changing it.

use std::sync::Arc;

use liana_health::{ControllerReport, ElectionReport, ReplicaReport};
use liana_model::cluster::Topology;
use liana_model::{NodeId, Now};
use liana_store::{Replica, Store};

use super::Leader;
use crate::report::{self, Stats};
use crate::shutdown::Shutdown;

impl Leader {
    /// The worker's replicas.
    pub fn store(&self) -> &Store {
        &self.router.store
    }

    /// The latest cluster config that this worker has adopted.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Whether updates, reads or steps of purges were left for a later iteration, which should then come within milliseconds.
    pub fn has_deferred_work(&self) -> bool {
        self.streams.has_deferred_updates()
            || self.fills.reads.has_deferred_jobs()
            || self.purges.has_queued_steps()
    }

    /// Whether the node can now stop without causing an election or leaving a write unanswered.
    pub fn is_ready_to_stop(&self) -> bool {
        self.shutdown == Shutdown::Done
    }

    /// The worker's counters and gauges, for metrics.
    pub fn stats(&self, now: Now) -> Stats {
        let mut stats = Stats {
            fills: self.fills.requests.iter().sum(),
            store_reads: self.fills.reads.accepted + self.fills.read_from_memory,
            blocking_reads: self.store().blocking_reads(),
            cache_bytes: self.fills.cache.bytes(),
            cache_entries: self.fills.cache.entries(),
            damage_found: self.store().damage().found,
            damage_repaired: self.store().damage().repaired,
            snapshots_installed: self.snapshots_installed,
            purge_deletes: self.purges.links_proposed,
            ..Stats::default()
        };
        for replica in self.store().replicas() {
            stats.count_replica(replica, (self.router.me, &self.topology), now);
        }
        stats
    }

    /// A number that changes whenever a compaction may have become able to free more space: when the graph has changed,
    /// a feed has been trimmed, a bulk load has dropped its staged rows, or a read view has been closed.
    ///
    /// It is `None` while a read view is open. A compaction must keep all that the view can see, so it would need room for
    /// a copy of the deleted rows, and would free nothing.
    pub fn garbage_marker(&self) -> Option<u64> {
        if self.scans.read_views() > 0 {
            return None;
        }
        let of_replicas = self.store().replicas().flat_map(|replica| {
            let (feed, load) = (replica.feed_info(), replica.load_status());
            let ended_load = if load.phase.is_under_way() { 0 } else { load.number };
            [feed.entries_added, feed.trimmed_through.version, ended_load]
        });
        Some(of_replicas.fold(0, u64::wrapping_add))
    }

    /// What the controller is doing, if this worker runs it.
    pub fn report_controller(&self) -> Option<ControllerReport> {
        self.controller.report()
    }

    /// Adds the nodes that matter to this worker's elections.
    pub fn report_elections(&self, report: &mut ElectionReport, now: Now) {
        let name = |leader: NodeId| {
            let node = self.topology.nodes().get(usize::from(leader))?;
            (!self.topology.is_removed(leader)).then(|| node.name.clone())
        };
        report.awaited.extend(self.store().awaited_nodes().into_iter().filter_map(name));
        report.slow_witnesses.extend(self.store().slow_witnesses(now).into_iter().filter_map(name));
        report.excused.extend(self.store().excused().filter_map(name));
        let silent_seats = self.topology.possible_witnesses().filter(|&seat| self.topology.is_vacant(seat));
        report.silent_seats.extend(silent_seats.filter_map(name));
        let muted = self.topology.absentees().muted.iter().filter(|&&node| !self.topology.node(node).seat);
        report.muted.extend(muted.filter_map(|&node| Some((name(node)?, self.topology.is_forgotten(node)))));
    }

    /// The condition of each of the worker's replicas, for `liana status` and the console.
    pub fn report(&self, now: Now) -> Vec<ReplicaReport> {
        let report = |replica: &Replica| {
            report::of_replica(
                replica,
                &self.lag_meters[usize::from(replica.shard())],
                (self.router.me, &self.topology),
                now,
            )
        };
        self.store().replicas().map(report).collect()
    }
}
