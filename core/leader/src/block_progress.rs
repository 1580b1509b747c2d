//! The receipts that the [outbox](crate::outbox) passes to the collector of [blocks](crate::blocks).

use liana_model::ShardId;
use liana_model::block::{BlockReceipt, WriteIndex};
use liana_model::command::Outcome;
use liana_model::pipeline::Rejection;

/// Names a collection within one worker. The numbers rise with time.
pub type CollectionId = u64;

/// A part, named by its coordinator, its participant and its sequence number in the outbox between them.
pub type PartId = (ShardId, ShardId, u64);

/// Something that a collection has been waiting for.
pub enum BlockProgress {
    /// A write's inverse has been confirmed, or given up.
    Write(CollectionId, WriteIndex, Outcome),
    /// A participant has finished its part. It has no receipt if some write's reply is unknown.
    Part(PartId, Option<BlockReceipt>),
    /// A relayed write has changed nothing.
    Rejected(PartId, Rejection),
}
