//! The ways in which an engine can fail.

/// Why a call to the engine failed. Each kind calls for a different response.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DiskError {
    /// The disk refused an operation. The store must be dropped, because its memory is ahead of its disk.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// A read met rows that fail their checksum or are missing. Only the shard that owns them is affected.
    #[error("the data on disk is damaged: {0}")]
    Damaged(String),
    /// Data that passed its checksum makes no sense to this program. Every replica would meet the same error,
    /// so the node must stop and change nothing.
    #[error("the data on disk cannot be understood: {0}")]
    Invalid(String),
}

/// The result of anything that touches the engine.
pub type Result<T> = std::result::Result<T, DiskError>;
