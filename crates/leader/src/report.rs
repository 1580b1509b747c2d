//! How a replica stands, for the operator.

use liana_graph::Now;
use liana_graph::cluster::Topology;
use liana_health::{Condition, ReplicaReport};
use liana_store::Replica;
use liana_wire::peer::Health;

pub fn of_replica(replica: &Replica, topology: &Topology, now: Now) -> ReplicaReport {
    let shard = replica.shard();
    ReplicaReport {
        shard,
        home: topology.regions()[usize::from(topology.home(shard))].clone(),
        group: topology.group(shard).replicas().count(),
        condition: match replica.health(now) {
            Health::Current => Condition::Current,
            Health::Behind | Health::InDoubt => Condition::CatchingUp,
            Health::ReadOnly => Condition::ReadOnly,
        },
        leads: replica.lead().filter(|_| replica.leads()).map(|lead| lead.term),
        lag_ms: replica.watermark().lag(now),
    }
}
