//! The shape of a cluster: what the operator writes down, where that puts each shard, and how it changes.

mod balance;
mod changes;
mod edit;
mod placement;
mod spec;
#[cfg(test)]
mod tests;
mod topology;

pub use changes::{Changes, LogPosition, Placement};
pub use edit::Edit;
pub use placement::Group;
pub use spec::{ClusterSpec, InvalidCluster, NodeSpec, Role, Survive};
pub use topology::Topology;
pub(crate) use topology::scramble;
