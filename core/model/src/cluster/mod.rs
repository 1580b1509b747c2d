//! The shape of a cluster: what the operator writes down, where that puts each shard, and how it changes.

mod addresses;
mod balance;
mod changes;
mod checks;
mod edit;
mod group;
mod placement;
mod spec;
#[cfg(test)]
mod tests;
mod topology;

pub use addresses::host_and_port;
pub use changes::{ConfigChanges, LogPosition, Placement};
pub use checks::InvalidCluster;
pub use edit::Edit;
pub use group::Group;
pub use spec::{ClusterSpec, NodeSpec, Role, Survive};
pub use topology::Topology;
pub(crate) use topology::scramble;
