//! The store's limits. Tests shrink them, to reach in seconds what takes a real node hours.

use liana_model::Millis;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The limits on the log that is kept for peers that lack it. The size is for all of a node's replicas together.
    pub log_age: Millis,
    pub log_bytes: usize,
    pub log_entries: usize,
    /// How much log each replica keeps even when every peer has it.
    pub log_tail_bytes: usize,
    /// A start reads about this many of each log's applied entries at most.
    pub log_summary_entries: usize,
    /// How much of the log goes in one message. It has room for two full entries.
    pub append_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// The receiver of a snapshot gives its engine tables of this many bytes of rows.
    pub snapshot_table_bytes: usize,
    /// For all the snapshots that a node sends.
    pub snapshot_bytes_per_second: usize,
    /// For all of a node's entries that are about to be applied, and the rows that have been read for them.
    pub prefetch_bytes: usize,
    /// For all of a node's proposals that are undecided.
    pub proposal_bytes: usize,
    pub start: StartMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartMode {
    /// A node cannot tell from its own disk that the disk is old.
    Recovering,
    /// The operator says that the disk is not old. If it is old after all, acknowledged writes can be lost.
    Trusted,
    /// The disk cannot be written. The replicas answer reads, and take no part in their groups.
    ReadOnly,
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
            snapshot_chunk_bytes: 128 << 10,
            snapshot_table_bytes: 64 << 20,
            snapshot_bytes_per_second: 32 << 20,
            prefetch_bytes: 32 << 20,
            proposal_bytes: 64 << 20,
            start: StartMode::Recovering,
        }
    }
}
