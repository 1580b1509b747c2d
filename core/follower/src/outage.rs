//! Explains to a client why a shard takes no writes.

use liana_model::cluster::Topology;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::resp::{Code, Error};
use liana_source::Source;

use crate::gate::{Denial, Refusal};
use crate::timeouts::INVERSE_OUTAGE;

/// The reason why a shard takes no writes.
#[derive(Clone, Copy)]
pub enum Outage {
    Lost,
    /// This replica has reported that it cannot write to its disk.
    ReadOnly(NodeId),
    /// This voter's disk is nearly full, so the primary has refused a write that adds data.
    DiskFull(NodeId),
    NoPrimary,
}

impl Outage {
    /// The most specific reason why `source` has no route.
    pub fn of(source: &Source, now: Now) -> Outage {
        if source.is_lost() {
            Outage::Lost
        } else {
            source.read_only_replica(now).map_or(Outage::NoPrimary, Outage::ReadOnly)
        }
    }

    /// Returns `None` if a write whose inverse belongs to this source's shard should keep waiting for a
    /// route. It keeps waiting during a change of source, which can take longer than [`INVERSE_OUTAGE`] if
    /// regions are far apart.
    pub fn for_inverses(source: &Source, now: Now) -> Option<Outage> {
        let has_lasted = source.outage(now) > INVERSE_OUTAGE && !source.is_changing(now);
        if source.is_lost() || has_lasted { Some(Outage::of(source, now)) } else { None }
    }

    pub fn error(self, shard: ShardId, topology: &Topology) -> Error {
        // The outage may come from another partition, which can learn of a new node a moment before this one
        // does.
        let name =
            |node: NodeId| topology.nodes().get(usize::from(node)).map_or("a leader", |spec| &spec.name);
        let why = match self {
            Outage::Lost => return Denial::Refuse(Refusal::ShardLost).error(shard),
            Outage::DiskFull(node) => {
                return Code::Unavailable.because(format!(
                    "shard {shard} takes only deletes now: {} cannot write to its disk without filling it; nothing was written",
                    name(node)
                ));
            }
            Outage::ReadOnly(node) => format!("{} cannot write to its disk", name(node)),
            Outage::NoPrimary => "no primary can be reached".into(),
        };
        Code::Unavailable
            .because(format!("shard {shard} takes no writes now: {why}; nothing was written, so try again"))
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;
    use crate::timeouts::FALL_BACK_AFTER;

    #[test]
    fn a_write_waits_for_the_shard_of_its_inverse_while_a_stream_can_still_be_expected() {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let after = |millis| Now { steady: 10_000 + millis, wall_us: 0 };
        let source = Source::new(&topology, 0, 1, true, after(0));

        assert!(Outage::for_inverses(&source, after(INVERSE_OUTAGE + 200)).is_none());
        assert!(Outage::for_inverses(&source, after(FALL_BACK_AFTER)).is_some());
    }
}
