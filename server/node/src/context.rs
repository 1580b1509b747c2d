//! The options with which a process was started, and the state that its threads share.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use liana_follower::SlowLogThresholds;
use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::feed::FeedRetention;
use liana_security::{KeyFolder, Keyring};

use crate::admin::AdminChannel;
use crate::descriptors::ConnectionLimits;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;

/// The settings of `liana serve`, after its defaults have been applied.
#[derive(Clone, Debug)]
pub struct Options {
    /// The folder of certificates and users.
    pub keys: Option<KeyFolder>,
    /// The data folder.
    pub data: PathBuf,
    /// The bytes for a follower's cache, for a leader's caches and buffers, or for both if the process runs both.
    pub memory: usize,
    /// Whether the operator has not chosen `memory`. A follower by itself may then raise it.
    pub is_memory_default: bool,
    /// The number of a follower's threads. A very low file limit reduces it.
    pub threads: usize,
    /// The maximum number of threads among which a leader divides its shards.
    pub workers: usize,
    /// The maximum bytes a second that a leader reads to check its tables for damage.
    pub scrub_rate: u64,
    /// Above 1, a leader's store is a scale model of one this many times as large. Only benchmarks set it.
    pub store_scale: usize,
    /// The longest time between two full compactions, which take deleted data off the disk.
    pub compaction_interval: Duration,
    /// How long a leader keeps Raft log entries for a replica that lacks them.
    pub log_age: Duration,
    /// How many bytes of such entries a leader keeps. `None` derives the limit from the size of the disk.
    pub log_bytes: Option<usize>,
    /// The maximum bytes a second that a leader sends in snapshots.
    pub snapshot_rate: usize,
    /// How much of its change feed each shard keeps while this leader has its primary.
    pub feed: FeedRetention,
    /// Whether a feed may grow beyond `feed.bytes`, up to a share of its replicas' disks.
    pub feed_follows_disk: bool,
    /// The address to listen on, in place of the hosts that the cluster file names.
    pub bind: Option<IpAddr>,
    /// The host that clients on other machines are told in place of loopback. The default is the address that each has reached.
    pub announce: Option<String>,
    /// The tmpfs in which a leader keeps the proof that its disk is current.
    pub proof: Option<PathBuf>,
    /// The folder in which a follower leaves its cache when it is stopped.
    pub saved_cache: Option<PathBuf>,
    /// Whether the leader's replicas vote at once, without first catching up.
    pub trust_disk: bool,
    /// Whether a data folder of a retired format may be migrated.
    pub migrate: bool,
    /// Whether the node may listen beyond loopback without TLS and passwords.
    pub insecure: bool,
    /// The host names, besides its own, that a node without keys accepts in an HTTP request.
    pub http_hosts: Vec<String>,
    /// The limits on a follower's clients.
    pub limits: ClientLimits,
    /// How long a command may take before it enters a follower's slow log.
    pub slow_log: SlowLogThresholds,
}

/// Bounds the connections and the memory that clients can take from a follower.
#[derive(Clone, Copy, Debug)]
pub struct ClientLimits {
    /// The maximum number of connections that the operator asked for. The file limit may allow fewer.
    pub clients: usize,
    /// The maximum bytes in one command.
    pub request: usize,
    /// The maximum bytes of unsent replies on one connection.
    pub replies: usize,
    /// The maximum bytes of commands and replies on all connections together.
    pub memory: usize,
    /// How long a connection may be idle before the follower closes it.
    pub idle: Duration,
}

/// What the threads of one tier share. The two tiers of a standalone server have different values of `me`.
#[derive(Clone)]
pub struct NodeContext {
    /// The cluster config with which the node started. Later configs arrive through the tier's logic.
    pub topology: Arc<Topology>,
    pub me: NodeId,
    /// Whether the process runs both tiers, and bootstraps itself in an empty folder.
    pub is_standalone: bool,
    pub options: Options,
    /// The tier's share of [`Options::memory`].
    pub memory: usize,
    /// The tier's certificate and the users. With them, every connection needs TLS and every client a password.
    pub keys: Option<Arc<Keyring>>,
    pub connection_limits: ConnectionLimits,
    pub metrics: Arc<Metrics>,
    /// Tells every thread to end now. A graceful shutdown sets it last.
    pub stop: Arc<AtomicBool>,
    pub lifecycle: Arc<Lifecycle>,
    pub admin: Arc<AdminChannel>,
}

impl NodeContext {
    pub fn is_stopping(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
impl NodeContext {
    /// A context without keys, whose options no test may rely on.
    pub fn for_test(topology: Arc<Topology>, me: NodeId) -> NodeContext {
        let options = Options {
            keys: None,
            data: PathBuf::new(),
            memory: 0,
            is_memory_default: false,
            threads: 1,
            workers: 1,
            scrub_rate: 0,
            store_scale: 1,
            compaction_interval: Duration::MAX,
            log_age: Duration::MAX,
            log_bytes: None,
            snapshot_rate: 0,
            feed: FeedRetention::default(),
            feed_follows_disk: true,
            bind: None,
            announce: None,
            proof: None,
            saved_cache: None,
            trust_disk: false,
            migrate: false,
            insecure: false,
            http_hosts: Vec::new(),
            limits: ClientLimits { clients: 0, request: 0, replies: 0, memory: 0, idle: Duration::MAX },
            slow_log: SlowLogThresholds::default(),
        };
        NodeContext {
            me,
            memory: 0,
            is_standalone: false,
            options,
            keys: None,
            connection_limits: ConnectionLimits { clients: 0, http: 0, peers: 8 },
            metrics: Arc::new(Metrics::new(&[topology.node(me).role])),
            stop: Arc::default(),
            lifecycle: Arc::new(Lifecycle::new(topology.clone())),
            admin: Arc::new(AdminChannel::new()),
            topology,
        }
    }
}
