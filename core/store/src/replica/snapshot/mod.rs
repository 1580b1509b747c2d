//! Copies a whole shard to a replica that the log can no longer bring up to date.
//!
//! A shard may hold many gigabytes, so its snapshot is never in memory, and never passes through Raft. It is streamed
//! in *chunks* of sorted rows. Three replicas take part, although the primary may also be the sender:
//!
//! ```text
//!   primary                    sender                                receiver
//!      | --- order ------------> | opens a view of its engine           |
//!      |                         | --- chunk 0, 1, 2, ... ------------> | writes table files into its spare copy
//!      | <-- progress ---------- | <-- acknowledgments ---------------- |
//!      | <-- finished ---------- | <-- last acknowledgment ------------ | makes the spare copy the live one
//!      | --- the log after the snapshot ------------------------------> |
//! ```
//!
//! 1. Raft tells the primary that a peer needs a snapshot. The primary [orders](liana_consensus::replication::snapshot_orders) the healthy replica that is
//!    nearest to that peer to send one, so that the rows need not cross between regions.
//! 2. The [sender] reads chunks from one unchanging view of its engine, on [other threads](chunk_read). Each
//!    [transfer] has a window of unacknowledged chunks, and after a broken connection it resumes at the first of them.
//! 3. The [receiver] turns the chunks into table files, also on [other threads](chunk_write), and has the engine ingest
//!    them under the key prefix of its *spare* copy. It goes on answering reads from its live copy meanwhile. It gives
//!    up if its disk lacks [room].
//! 4. When every chunk is in, the receiver shows Raft the snapshot's position. If Raft accepts it, one small write
//!    swaps the two copies. A crash at any earlier moment costs nothing but the transfer.
//!
//! The snapshot needs no header, because the state machine's rows include its applied index and its members. The store
//! [paces](crate::store::snapshots) all of a node's snapshots together.

pub mod chunk_read;
pub mod chunk_write;
pub mod incoming;
pub mod receiver;
pub mod room;
mod sender;
#[cfg(test)]
mod tests;
pub mod transfer;

use std::collections::BTreeMap;

use liana_engine::{CopyPrefix, Read, Result};
use liana_model::NodeId;
use liana_model::cluster::Members;

use self::incoming::IncomingSnapshot;
use self::room::Attempts;
use self::transfer::OutgoingSnapshot;

/// The snapshots that a replica is receiving and sending.
#[derive(Default)]
pub struct Snapshots {
    incoming: Option<IncomingSnapshot>,
    /// By receiver. It includes those that the replica may be asked to resume.
    outgoing: BTreeMap<NodeId, OutgoingSnapshot>,
    begun: u64,
    /// Some snapshot that was not installed may have left rows in the spare copy.
    has_filled_spare: bool,
    attempts: Attempts,
}

impl Snapshots {
    pub fn open(engine: &dyn Read, spare: CopyPrefix) -> Result<Snapshots> {
        Ok(Snapshots { has_filled_spare: chunk_write::has_rows(engine, spare)?, ..Snapshots::default() })
    }

    /// The connection to the receiver has changed, so its unacknowledged chunks must be sent again.
    pub fn rewind(&mut self, receiver: NodeId) {
        if let Some(transfer) = self.outgoing.get_mut(&receiver) {
            transfer.rewind();
        }
    }

    pub fn keep_only_for(&mut self, members: &Members) {
        self.outgoing.retain(|&to, _| members.has(to));
    }

    /// An id that differs from that of every other snapshot or step of a load on this node. The boot nonces of
    /// one store differ in their low bits, so the count goes in the high bits.
    pub(super) fn next_id(&mut self, boot_nonce: u64) -> u64 {
        self.begun += 1;
        boot_nonce.wrapping_add(self.begun << 32)
    }
}
