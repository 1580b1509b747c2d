//! What a node was asked to be.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_security::Identity;

use crate::admin::AdminChannel;
use crate::descriptors::ConnectionLimits;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;

#[derive(Clone, Debug)]
pub struct Options {
    pub data: PathBuf,
    /// For a follower's cache, or for a leader's caches and buffers.
    pub memory: usize,
    /// A follower's threads. A very low file limit allows fewer.
    pub threads: usize,
    /// The most threads among which a leader divides its shards.
    pub workers: usize,
    /// The most bytes a second that a leader reads to check its tables.
    pub scrub_rate: u64,
    /// The limits on the Raft log that a leader keeps for peers that lack it. The size defaults to what suits the disk.
    pub log_age: Duration,
    pub log_bytes: Option<usize>,
    /// The most bytes a second that a leader sends in snapshots.
    pub snapshot_rate: usize,
    /// Listen on this address, whatever hosts the cluster file names.
    pub bind: Option<IpAddr>,
    /// Vote at once, without first catching up.
    pub trust_disk: bool,
    /// With it, every connection has TLS, and every client a password.
    pub identity: Option<Arc<Identity>>,
    /// Listen beyond loopback without an identity.
    pub insecure: bool,
    pub limits: ClientLimits,
}

/// What a follower's clients may cost it.
#[derive(Clone, Copy, Debug)]
pub struct ClientLimits {
    /// The number of clients that the operator asked for. The file limit may allow fewer.
    pub clients: usize,
    /// In bytes, as are the next two.
    pub request: usize,
    /// Unsent, on one connection.
    pub replies: usize,
    /// For all connections together.
    pub memory: usize,
    pub idle: Duration,
}

/// All that the threads of one tier share.
#[derive(Clone)]
pub struct NodeContext {
    /// The shape that the node started with.
    pub topology: Arc<Topology>,
    pub me: NodeId,
    /// The process holds every tier, and bootstraps itself in an empty folder.
    pub is_standalone: bool,
    pub options: Options,
    pub connection_limits: ConnectionLimits,
    pub metrics: Arc<Metrics>,
    pub stop: Arc<AtomicBool>,
    pub lifecycle: Arc<Lifecycle>,
    pub admin: Arc<AdminChannel>,
}

impl NodeContext {
    pub fn is_stopping(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }
}
