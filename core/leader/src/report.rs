//! What a leader reports of itself and of its replicas, for metrics and `liana status`.

use liana_health::{Condition, LagMeter, PurgeReport, ReplicaReport};
use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::Health;
use liana_store::Replica;

/// Every command is answered sooner, so such a lock has cost some client its write.
const OLD_LOCK: Millis = 5000;

/// One worker's counters and gauges, or the sum of several workers'. Counters run from the start of the process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// How many fetches, queries and hedges followers have sent.
    pub fills: u64,
    /// How many reads of the store have been queued for them.
    pub store_reads: u64,
    /// How many rows the store has had to read on the worker's own thread, because they were not prefetched.
    pub blocking_reads: u64,
    /// The memory that the leader's cache uses now.
    pub cache_bytes: usize,
    /// How many items the leader's cache holds now.
    pub cache_entries: usize,
    /// How many replicas the node has, in any condition.
    pub replicas: usize,
    /// How many replicas have lately confirmed that they lack no committed write.
    pub replicas_current: usize,
    /// How many others are of shards that have moved away, and so get no more entries.
    pub replicas_left: usize,
    /// How many replicas are their shard's primary.
    pub replicas_primary: usize,
    /// How many of those a bulk load or a restore has closed to clients.
    pub shards_closed_for_load: usize,
    /// How many pieces of isolated blocks, parked writes and decisions those have.
    pub blocks_held: usize,
    /// How many of those have had a lock for longer than any client waits.
    pub shards_with_old_locks: usize,
    /// How many replicas refuse to serve, because their shard is lost.
    pub replicas_lost: usize,
    /// How many replicas are being sent their shard again.
    pub replicas_rebuilding: usize,
    /// How many damaged or superseded copies are still on the disk.
    pub copies_quarantined: usize,
    /// How many times a replica has been found damaged.
    pub damage_found: u64,
    /// How many of those replicas have since been rebuilt.
    pub damage_repaired: u64,
    /// How many snapshots the replicas have received and installed.
    pub snapshots_installed: u64,
    /// How many replicas are sending a snapshot now.
    pub snapshots_sending: usize,
    /// How many purges are unfinished on the shards whose primaries are here.
    pub purges: usize,
    /// How many links the lists of those purges still have.
    pub purge_links_left: u64,
    /// How many deletes of links those shards' purges have begun.
    pub purge_deletes: u64,
}

impl Stats {
    /// Counts one more replica in the gauges that describe it.
    pub(crate) fn count_replica(&mut self, replica: &Replica, (me, topology): (NodeId, &Topology), now: Now) {
        self.replicas += 1;
        self.copies_quarantined += replica.quarantined_copies();
        match replica.health(now) {
            Health::Current => self.replicas_current += 1,
            Health::Lost => self.replicas_lost += 1,
            Health::Behind | Health::Recovering | Health::ReadOnly => {}
        }
        self.replicas_left += usize::from(has_left(replica, (me, topology), now));
        if replica.is_primary() {
            self.replicas_primary += 1;
            self.shards_closed_for_load += usize::from(replica.is_closed_for_load());
            self.blocks_held += replica.held_blocks();
            self.shards_with_old_locks += usize::from(awaited_decider(replica).is_some());
            if let Some(purges) = purges_of(replica) {
                self.purges += purges.unfinished;
                self.purge_links_left += purges.links_left;
            }
        }
        // Nothing rebuilds the replica of a shard that has moved away.
        if replica.is_rebuilding() && topology.placement(replica.shard()).holders().any(|node| node == me) {
            self.replicas_rebuilding += 1;
        }
        if replica.is_transferring() {
            self.snapshots_sending += 1;
        }
    }
}

/// Such a replica is kept for as long as its quarantined copies are.
fn has_left(replica: &Replica, (me, topology): (NodeId, &Topology), now: Now) -> bool {
    replica.health(now) != Health::Current && topology.placement(replica.shard()).holders().all(|it| it != me)
}

impl std::iter::Sum for Stats {
    fn sum<I: Iterator<Item = Stats>>(workers: I) -> Stats {
        workers.fold(Stats::default(), |total, worker| Stats {
            fills: total.fills + worker.fills,
            store_reads: total.store_reads + worker.store_reads,
            blocking_reads: total.blocking_reads + worker.blocking_reads,
            cache_bytes: total.cache_bytes + worker.cache_bytes,
            cache_entries: total.cache_entries + worker.cache_entries,
            replicas: total.replicas + worker.replicas,
            replicas_current: total.replicas_current + worker.replicas_current,
            replicas_left: total.replicas_left + worker.replicas_left,
            replicas_primary: total.replicas_primary + worker.replicas_primary,
            shards_closed_for_load: total.shards_closed_for_load + worker.shards_closed_for_load,
            blocks_held: total.blocks_held + worker.blocks_held,
            shards_with_old_locks: total.shards_with_old_locks + worker.shards_with_old_locks,
            replicas_lost: total.replicas_lost + worker.replicas_lost,
            replicas_rebuilding: total.replicas_rebuilding + worker.replicas_rebuilding,
            copies_quarantined: total.copies_quarantined + worker.copies_quarantined,
            damage_found: total.damage_found + worker.damage_found,
            damage_repaired: total.damage_repaired + worker.damage_repaired,
            snapshots_installed: total.snapshots_installed + worker.snapshots_installed,
            snapshots_sending: total.snapshots_sending + worker.snapshots_sending,
            purges: total.purges + worker.purges,
            purge_links_left: total.purge_links_left + worker.purge_links_left,
            purge_deletes: total.purge_deletes + worker.purge_deletes,
        })
    }
}

pub fn of_replica(
    replica: &Replica,
    lag_meter: &LagMeter,
    (me, topology): (NodeId, &Topology),
    now: Now,
) -> ReplicaReport {
    let shard = replica.shard();
    let primary_term = match replica.primary() {
        Some(primary) if replica.is_primary() => Some(primary.term),
        _ => None,
    };
    let names_voters =
        replica.is_primary() || (replica.health(now) != Health::Current && !replica.is_rebuilding());
    ReplicaReport {
        shard,
        home: topology.regions()[usize::from(topology.primary_region(shard))].clone(),
        group: topology.group(shard).replicas().count(),
        condition: match replica.health(now) {
            Health::Current => Condition::Current,
            Health::Behind | Health::Recovering => Condition::CatchingUp,
            Health::Lost => condition_when_lost(replica, now),
            Health::ReadOnly => Condition::ReadOnly,
        },
        format: replica.format(),
        may_answer: replica.may_answer(now),
        primary_term,
        voters: if names_voters { voters_of(replica, topology) } else { Vec::new() },
        awaits_voters: replica.members().awaits_voters,
        history: replica.history(),
        is_recovered: replica.is_recovered(),
        is_closed_for_load: replica.is_closed_for_load(),
        load: replica.load_status().phase.is_under_way().then(|| replica.load_status().number),
        lacks_room: replica.lacks_room_for_snapshot(),
        is_leaving: !topology.group(shard).has(me),
        has_left: has_left(replica, (me, topology), now),
        lag_ms: lag_meter.lag(&replica.watermark(), now),
        awaited_decider: awaited_decider(replica),
        purges: if replica.is_primary() { purges_of(replica) } else { None },
    }
}

/// A voter that this node's config does not have yet is given no name.
fn voters_of(replica: &Replica, topology: &Topology) -> Vec<Vec<String>> {
    let name = |&voter: &NodeId| {
        topology.nodes().get(usize::from(voter)).map_or(String::new(), |node| node.name.clone())
    };
    let sets = [&replica.members().voters, &replica.members().outgoing];
    sets.into_iter().filter(|set| !set.is_empty()).map(|set| set.iter().map(name).collect()).collect()
}

/// The shard that must decide the block of the primary's oldest lock, if that is old.
fn awaited_decider(replica: &Replica) -> Option<ShardId> {
    let (age, decider) = replica.is_primary().then(|| replica.oldest_lock())??;
    (age > OLD_LOCK).then_some(decider)
}

fn purges_of(replica: &Replica) -> Option<PurgeReport> {
    let purges = &replica.purges().unfinished;
    let (_, oldest) = purges.first_key_value()?;
    Some(PurgeReport {
        unfinished: purges.len(),
        links_left: purges.values().map(|purge| purge.links_left).sum(),
        oldest_id: oldest.target.id.to_string(),
    })
}

fn condition_when_lost(replica: &Replica, now: Now) -> Condition {
    fail::fail_point!("lost-reported-as-catching-up", |_| Condition::CatchingUp);
    replica.loss(now).map_or(Condition::CatchingUp, Condition::Lost)
}
