//! The cluster config: which nodes there are, which of them should hold each shard, and how that changes.
//!
//! An operator writes a cluster file, which is a [`ClusterSpec`]. A [`Topology`] is that spec once it has been
//! validated and its shards have been placed, and it is the form of the cluster config that the rest of Liana uses.
//!
//! The config describes a *desired state*. It says which Raft [`Group`] each shard should have, and each shard's
//! primary works towards that group by membership changes. A reconfiguration goes like this:
//!
//! 1. An [`Edit`], such as adding a leader, yields a config with the next *epoch*. The catalog's shard commits
//!    configs in the order of their epochs, and the nodes then gossip them. Each records its [lineage](ConfigVersion).
//! 2. [`Topology::next_step`] yields a further config, in which a few shards have new target groups. Their old
//!    replicas are kept for now.
//! 3. When a shard's group matches its target, the shard has *arrived*. The next step records that, removes the old
//!    replicas, and starts more moves.
//!
//! The number of shards never changes, and nodes and regions are only ever appended, so an id means the same in
//! every config.

mod absentees;
mod addresses;
mod aftermath;
mod amendments;
mod balance;
pub mod cells;
mod changes;
mod edit;
mod failure_domains;
mod group;
mod lineage;
mod machine;
mod members;
pub mod owners;
mod placement;
mod recovered_shards;
mod regions;
mod repairs;
mod rivals;
mod slowness;
mod spec;
mod steps;
mod suspended_moves;
#[cfg(test)]
mod tests;
mod topology;
mod upkeep;
mod validation;
mod voter_changes;
mod votes;

pub use self::absentees::{AbsenteeStep, Absentees};
pub use addresses::{host_and_port, is_loopback};
pub use aftermath::Aftermath;
pub use amendments::Amendment;
pub use balance::{Measure, Shares};
pub use changes::{ConfigChanges, LogPosition, Placement};
pub use edit::Edit;
pub use group::Group;
pub use lineage::{ConfigVersion, LOST_CONFIG, Succession};
pub use machine::Machine;
pub use members::{Members, is_majority};
pub use recovered_shards::RecoveredShards;
pub use repairs::Repair;
pub use rivals::Rivalry;
pub use slowness::{LENT_PARTS, SlowStage, Slowness, Vitals, is_lent};
pub use spec::{ClusterSpec, NodeSpec, Role, Survive};
pub use topology::Topology;
pub use upkeep::{Absence, Loads, Policy, Rebalance, Upkeep};
pub use validation::InvalidCluster;
pub use voter_changes::{Arrival, VoterChanges};

pub use crate::position::TERMS_PER_ERA;
