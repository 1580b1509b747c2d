//! A *consistent cut* of all shards, which a backup takes while every kind of write goes on. It needs
//! [`Format::SAFEGUARDS`](crate::format::Format::SAFEGUARDS).
//!
//! This is the Chandy-Lamport snapshot, with the marker carried on every message, as Lai and Yang do. Shards affect each
//! other only through their outboxes, so one rule covers inverses, blocks, retypes and purges:
//!
//! 1. Cuts are numbered. A shard opens its read view just before the first log entry that names a higher number than its
//!    own. That entry has the tool's command, or a delivery from a shard that has opened its view already. So no view has
//!    the effect of a row that its sender's view has not issued.
//! 2. A row that was issued before its sender's view, and is applied after its destination's, is *late*. The destination
//!    keeps what the backup must know of it.
//!
//! The views and the late writes together are a state that the cluster could have been in. Of a link, a backup saves the
//! side that orders it, so a late inverse matters only if it takes its link from a purge.

use serde::{Deserialize, Serialize};

use super::access::WRITE_HEADER_BYTES;
use super::operation::BlockWrite;
use crate::{Id, Key};

/// What a delivery says of its source's latest cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutMarker {
    /// The cut's number, or 0 if there has been none.
    pub number: u64,
    /// The rows up to this sequence number were issued before the source's view.
    pub issued: u64,
}

/// What a late row has done at its destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LateWrite {
    /// A write of a block that the cut includes. It has the id or the time that the shard chose for it.
    OfBlock(BlockWrite),
    /// An inverse write has changed this list's link to this id, so no purge in the view will delete that link.
    Inverse(Key, Id),
    /// The next write is one of an [isolated](crate::isolation) block that has held locks. Its inverse may be in a view already, and
    /// a purge may have begun there since. It is new in format 13.
    Isolated,
}

impl LateWrite {
    /// About how many bytes the write takes in a message.
    pub fn size(&self) -> usize {
        match self {
            LateWrite::OfBlock(write) => write.access().cost.bytes,
            LateWrite::Inverse(..) | LateWrite::Isolated => WRITE_HEADER_BYTES,
        }
    }
}
