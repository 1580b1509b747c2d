//! The shape of a cluster: what the operator writes down, and where that puts each shard.

mod placement;
mod spec;
mod topology;

pub use placement::Group;
pub use spec::{ClusterSpec, InvalidCluster, NodeSpec, Role, Survive};
pub use topology::Topology;
pub(crate) use topology::scramble;
