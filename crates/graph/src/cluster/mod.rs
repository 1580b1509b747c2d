//! The shape of a cluster: what the operator writes down, and where that puts each shard.

mod spec;

pub use spec::{ClusterSpec, InvalidCluster, NodeSpec, Role, Survive};
