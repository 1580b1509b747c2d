//! Why a shard takes no writes.

use liana_model::cluster::Topology;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::resp::{Code, Error};

use super::Source;
use crate::timeouts::INVERSE_OUTAGE;

#[derive(Clone, Copy)]
pub enum Outage {
    Lost,
    /// That replica says that it cannot write to its disk.
    ReadOnly(NodeId),
    NoPrimary,
}

impl Outage {
    /// For a source that has no route.
    pub fn of(source: &Source, now: Now) -> Outage {
        match source.is_lost() {
            true => Outage::Lost,
            false => source.read_only_replica(now).map_or(Outage::NoPrimary, Outage::ReadOnly),
        }
    }

    /// Returns `None` if a write whose inverse is for this source's shard may still wait for a route. A change of source
    /// alone can take longer than [`INVERSE_OUTAGE`], where regions are far apart.
    pub fn for_inverses(remote: &Source, now: Now) -> Option<Outage> {
        (remote.is_lost() || (remote.outage(now) > INVERSE_OUTAGE && !remote.is_changing(now)))
            .then(|| Outage::of(remote, now))
    }

    pub fn error(self, shard: ShardId, topology: &Topology) -> Error {
        // Another partition may know of a node a moment before this one does.
        let name = |node: NodeId| topology.nodes().get(usize::from(node)).map_or("a leader", |it| &it.name);
        let why = match self {
            Outage::Lost => return shard_is_lost(shard),
            Outage::ReadOnly(node) => format!("{} cannot write to its disk", name(node)),
            Outage::NoPrimary => "no leader can be reached".into(),
        };
        Code::Unavailable
            .because(format!("shard {shard} takes no writes now: {why}; nothing was written, so try again"))
    }
}

/// The error for every read and write of a shard that is lost.
pub fn shard_is_lost(shard: ShardId) -> Error {
    Code::Unavailable.because(format!(
        "shard {shard} is lost; an operator must run `liana recover`, or `liana bootstrap` if the cluster is new"
    ))
}
