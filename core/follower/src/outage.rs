//! Why a shard takes no writes.

use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::resp::{Code, Error};

use crate::job::shard_is_lost;
use crate::source::Source;
use crate::view::View;

#[derive(Clone, Copy)]
pub enum Outage {
    Lost,
    /// That replica says that it cannot write to its disk.
    ReadOnly(NodeId),
    NoLeader,
}

/// How long a write may wait while the shard of its inverse has no leader.
const FAR_OUTAGE: Millis = 1000;

impl Outage {
    /// For a source that has no route.
    pub fn of(source: &Source, now: Now) -> Outage {
        match source.is_lost() {
            true => Outage::Lost,
            false => source.read_only_replica(now).map_or(Outage::NoLeader, Outage::ReadOnly),
        }
    }

    /// Returns `None` if a write whose inverse is for this source's shard may still wait for a route. A change of source
    /// alone can take longer than [`FAR_OUTAGE`], where regions are far apart.
    pub fn for_inverses(far: &Source, now: Now) -> Option<Outage> {
        (far.is_lost() || (far.outage(now) > FAR_OUTAGE && !far.is_changing(now)))
            .then(|| Outage::of(far, now))
    }

    pub fn error(self, shard: ShardId, view: &View) -> Error {
        // Another partition may know of a node a moment before this one does.
        let name =
            |node: NodeId| view.topology.nodes().get(usize::from(node)).map_or("a leader", |it| &it.name);
        let why = match self {
            Outage::Lost => return shard_is_lost(shard),
            Outage::ReadOnly(node) => format!("{} cannot write to its disk", name(node)),
            Outage::NoLeader => "no leader can be reached".into(),
        };
        Code::Unavailable
            .because(format!("shard {shard} takes no writes now: {why}; nothing was written, so try again"))
    }
}
