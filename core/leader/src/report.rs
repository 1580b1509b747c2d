//! How a leader and its replicas stand, for the operator.

use liana_health::{Condition, ReplicaReport};
use liana_model::Now;
use liana_model::cluster::Topology;
use liana_protocol::peer::Health;
use liana_store::Replica;

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub fills: u64,
    pub store_reads: u64,
    pub blocking_reads: u64,
    pub cache_bytes: usize,
    pub cache_entries: usize,
    pub replicas: usize,
    pub replicas_current: usize,
    pub replicas_primary: usize,
    pub replicas_lost: usize,
    pub replicas_rebuilding: usize,
    pub copies_quarantined: usize,
    /// How many replicas have been found damaged since the start, and how many of them have been repaired.
    pub damage_found: u64,
    pub damage_repaired: u64,
    pub snapshots_installed: u64,
    pub snapshots_sending: usize,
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
            replicas_primary: total.replicas_primary + worker.replicas_primary,
            replicas_lost: total.replicas_lost + worker.replicas_lost,
            replicas_rebuilding: total.replicas_rebuilding + worker.replicas_rebuilding,
            copies_quarantined: total.copies_quarantined + worker.copies_quarantined,
            damage_found: total.damage_found + worker.damage_found,
            damage_repaired: total.damage_repaired + worker.damage_repaired,
            snapshots_installed: total.snapshots_installed + worker.snapshots_installed,
            snapshots_sending: total.snapshots_sending + worker.snapshots_sending,
        })
    }
}

pub fn of_replica(replica: &Replica, topology: &Topology, now: Now) -> ReplicaReport {
    let shard = replica.shard();
    ReplicaReport {
        shard,
        home: topology.regions()[usize::from(topology.home(shard))].clone(),
        group: topology.group(shard).replicas().count(),
        condition: match replica.health(now) {
            Health::Current => Condition::Current,
            Health::Behind | Health::Recovering => Condition::CatchingUp,
            Health::Lost => replica.loss(now).map_or(Condition::CatchingUp, Condition::Lost),
            Health::ReadOnly => Condition::ReadOnly,
        },
        may_answer: replica.may_answer(now),
        primary_term: replica.primary().filter(|_| replica.is_primary()).map(|lead| lead.term),
        awaits_voters: replica.members().awaits_voters,
        lag_ms: replica.watermark().lag(now),
    }
}
