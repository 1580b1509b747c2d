//! The store's limits. Tests shrink them, to reach in seconds what takes a real node hours.

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How much applied log each replica keeps, for peers that fall behind.
    pub log_entries: usize,
    pub log_bytes: usize,
    /// How much of the log goes in one message. It has room for two full entries.
    pub append_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// For all the snapshots that a node sends.
    pub snapshot_bytes_per_second: usize,
    /// For all of a node's entries that are about to be applied, and the rows that have been read for them.
    pub prefetch_bytes: usize,
    pub start: Start,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// A node cannot tell from its own disk that the disk is old.
    InDoubt,
    /// The operator vouches for the disk. If it is old after all, acknowledged writes can be lost.
    Trusted,
    /// The disk cannot be written. The replicas answer reads, and take no part in their groups.
    ReadOnly,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            log_entries: 20_000,
            log_bytes: 32 << 20,
            append_bytes: 288 << 10,
            snapshot_chunk_bytes: 64 << 10,
            snapshot_bytes_per_second: 32 << 20,
            prefetch_bytes: 32 << 20,
            start: Start::InDoubt,
        }
    }
}
