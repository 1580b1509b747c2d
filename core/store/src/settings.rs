//! The store's limits. Tests shrink them, to reach in seconds what takes a real node hours.

use liana_consensus::LogSettings;
use liana_model::Millis;
use liana_model::feed::FeedRetention;
use liana_model::format::Formats;
use liana_model::seal::SealKey;

/// The limits of one node's stores. A limit for the whole node is divided equally among its workers.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long log entries are kept for a peer that lacks them.
    pub log_age: Millis,
    /// How much log all of the node's replicas together keep for peers that lack it.
    pub log_bytes: usize,
    /// How many entries each replica keeps for peers that lack them.
    pub log_entries: usize,
    /// How much log each replica keeps even when every peer has it.
    pub log_tail_bytes: usize,
    /// A restart reads at most about this many of each log's applied entries.
    pub log_summary_entries: usize,
    /// How much of the log goes in one message. The default has room for two full entries.
    pub append_bytes: usize,
    /// An append with no more than this goes to every replica directly. A relay would cost a packet, and save next to nothing.
    pub min_relayed_bytes: usize,
    /// How many bytes of rows go in one message of a snapshot.
    pub snapshot_chunk_bytes: usize,
    /// The receiver of a snapshot gives its engine tables of this many bytes of rows.
    pub snapshot_table_bytes: usize,
    /// The rate at which the node sends snapshots, all together.
    pub snapshot_bytes_per_second: usize,
    /// The node's memory for entries that are not applied yet. As much again may be on its way to the disk.
    pub unapplied_bytes: usize,
    /// The node's memory for entries that are about to be applied, and for the rows that have been read for them.
    pub prefetch_bytes: usize,
    /// The node's memory for the filters that save it from looking up new `ONCE` keys.
    pub once_filter_bytes: usize,
    /// The node's memory for commands that have been proposed and have no result yet.
    pub proposal_bytes: usize,
    /// How much of its change feed each shard keeps, on all of its replicas, while this node has its primary.
    pub feed: FeedRetention,
    /// A feed may grow beyond `feed.bytes` to this size, as far as the disks of all its replicas [allow](crate::FeedSpace).
    pub max_feed_bytes: u64,
    /// How far the replicas may trust and use the disk.
    pub start: StartMode,
    /// The formats that the node knows. The simulator narrows them, to imitate an older release.
    pub formats: Formats,
    /// The key to use if the disk has none. It must be random, and the same for all of the node's workers.
    pub seal_key: SealKey,
}

/// What a store assumes about its disk when it opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartMode {
    /// The usual mode. A node cannot tell whether its own disk is old, so its votes do not count until it has caught
    /// up.
    Recovering,
    /// Like `Recovering`, after a process that had been resumed from a snapshot. Where that was the primary, it may have
    /// given other entries the same term and index before it went back, and Raft would take the two for one.
    Reverted,
    /// The operator says that the disk is not old. If it is old after all, acknowledged writes can be lost.
    Trusted,
    /// The disk cannot be written. The replicas answer reads, and take no part in their groups.
    ReadOnly,
}

impl Settings {
    pub(crate) fn of_log(&self) -> LogSettings {
        let &Settings {
            log_age,
            log_entries,
            log_tail_bytes,
            log_summary_entries,
            append_bytes,
            min_relayed_bytes,
            ..
        } = self;
        LogSettings {
            log_age,
            log_entries,
            log_tail_bytes,
            log_summary_entries,
            append_bytes,
            min_relayed_bytes,
        }
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            log_age: 3_600_000,
            log_bytes: 1 << 30,
            log_entries: 100_000_000,
            log_tail_bytes: 128 << 10,
            log_summary_entries: 1024,
            append_bytes: 288 << 10,
            min_relayed_bytes: 256,
            snapshot_chunk_bytes: 128 << 10,
            snapshot_table_bytes: 64 << 20,
            snapshot_bytes_per_second: 32 << 20,
            unapplied_bytes: 32 << 20,
            prefetch_bytes: 32 << 20,
            once_filter_bytes: 32 << 20,
            proposal_bytes: 64 << 20,
            feed: FeedRetention::default(),
            max_feed_bytes: 0,
            start: StartMode::Recovering,
            formats: Formats::KNOWN,
            seal_key: SealKey::default(),
        }
    }
}
