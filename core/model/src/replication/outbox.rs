//! What one shard's outbox carries to another shard. These types are exported from [`crate::command`].

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

use super::access::{Cost, WRITE_HEADER_BYTES};
use super::once::Write;
use super::operation::Digest;
use super::outcome::Receipt;
use crate::block::BlockPart;
use crate::cut::CutMarker;
use crate::history::ShardPosition;
use crate::isolation::Step;
use crate::origin::Origin;
use crate::purge::PurgeDelete;
use crate::{Id, Key, TypeId, Version};

/// One row of an outbox. The destination applies a source's rows in order, and each exactly once.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "(OutboxPayload, OutboxNote)")]
pub struct OutboxWrite {
    /// What the destination must do.
    pub payload: OutboxPayload,
    /// The row's original sequence number, if a recovery has since renumbered it.
    pub first_number: Option<u64>,
    /// From [`Format::FLEET`](crate::format::Format::FLEET) on, the entry that decided a block's part or a purge's delete. From
    /// [`Format::BOUNDED`](crate::format::Format::BOUNDED) on, an inverse write of a block [names that block](OutboxWrite::inverse_of).
    pub origin: Option<Origin>,
}

/// How an [`OutboxWrite`] stores its last two fields. Without an origin, it has the bytes of an `Option`, as in earlier formats.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `OutboxWrite`")]
pub enum OutboxNote {
    None,
    FirstNumber(u64),
    Origin(Origin, Option<u64>),
}

impl Serialize for OutboxWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let note = match self.origin {
            Some(origin) => OutboxNote::Origin(origin, self.first_number),
            None => self.first_number.map_or(OutboxNote::None, OutboxNote::FirstNumber),
        };
        (&self.payload, note).serialize(serializer)
    }
}

impl From<(OutboxPayload, OutboxNote)> for OutboxWrite {
    fn from((payload, note): (OutboxPayload, OutboxNote)) -> OutboxWrite {
        let (first_number, origin) = match note {
            OutboxNote::None => (None, None),
            OutboxNote::FirstNumber(number) => (Some(number), None),
            OutboxNote::Origin(origin, first_number) => (first_number, Some(origin)),
        };
        OutboxWrite { payload, first_number, origin }
    }
}

/// What a delivery says of the history that it comes from. Sequence numbers identify writes only within one history that
/// has lost nothing, so a destination keeps the position of the last delivery, and the next must follow from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// How far the sender has applied the source's log.
    pub position: ShardPosition,
    /// The end of the sender's failover log: the nonce and the last version of each of its latest terms.
    pub ended_terms: Vec<(u32, Version)>,
    /// A position that the destination has asked about, and in which the sender has found no sign of a loss.
    pub accepted: Option<ShardPosition>,
    /// Says on which side of a backup's cut each of the delivery's rows lies.
    pub cut: CutMarker,
}

/// The kinds of work that a shard can hand to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutboxPayload {
    /// The other side of a write to a link.
    Inverse(InverseWrite),
    /// The writes of a committed block that the destination orders.
    BlockPart(BlockPart),
    /// A link that a purge has found, and that the destination orders.
    PurgeDelete(PurgeDelete),
    /// A client's write that the source has only [relayed](crate::pipeline). It is the one kind that may be rejected.
    Relayed(Box<Write>),
    /// The other side of a `LINK.RETYPE` of a large link, without the data, which the destination has already.
    Move {
        /// It removes the link from one list, and sets it in another with empty data. If the second has no value, the source has
        /// replaced the data since. The destination then moves the link if it can, and otherwise only removes the old one.
        inverse: InverseWrite,
        /// The [digest](crate::command::link_digest) of the link's time and data.
        digest: u64,
    },
    /// As `Inverse`, for a [repair](crate::command::LinkEdit::is_repair).
    Repair(InverseWrite),
    /// A message of an [isolated block's](crate::isolation) commit. It is new in format 13.
    Step(Box<Step>),
    /// The other side of an `NX` or a retype, which the destination must judge by its own list, since a recovery may have changed
    /// the source's. One assignment sets an absent link. Two move a link, and carry no value. It is new in format 14.
    Unjudged(InverseWrite),
}

/// Sets or removes one link, whatever the list held before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkAssignment {
    /// The list that holds the link.
    pub list: Key,
    /// The inverse of the list's type. The list records it, so that a purge needs no catalog.
    pub inverse: Option<TypeId>,
    /// The id that the link leads to.
    pub id2: Id,
    /// The link's time and data, or `None` to remove it.
    pub value: Option<(u64, Bytes)>,
}

/// The half of a write that falls on another shard. A write that changed nothing still makes an empty one, so that its
/// reply waits for the inverse writes before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InverseWrite {
    /// The links to set or remove on the destination shard.
    pub assignments: SmallVec<[LinkAssignment; 1]>,
    /// Set if the list that the client named is on the destination shard, which must then supply the reply's version.
    pub version_request: Option<VersionRequest>,
    /// The version that the write had on the source shard. It may be 0 if there are no assignments.
    pub source_version: Version,
}

/// Which version the destination of an inverse write should return.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionRequest {
    /// The version of a list after the write.
    Version {
        /// The list that the client named.
        list: Key,
        /// If set, the destination remembers the version under this digest, in case the write is retried.
        once: Option<Digest>,
    },
    /// The write is a retry, so it gets the version that was remembered under this digest.
    Retry(Digest),
    /// The list that the client named is on the source shard, which has not found the link to delete. Only the answer's
    /// [`VersionRequest::FOUND`] matters. It is remembered under the digest, if there is one.
    Found(Option<Digest>),
    /// The retry of such a delete.
    RetryFound(Digest),
    /// The list that the client named is on the source shard, where an add with `NX` has found its link to this id. It needs no
    /// answer, but ends an undo's watch of that id's lists. It is new in format 14.
    Kept(Id),
}

impl VersionRequest {
    /// From [`Format::SAFEGUARDS`](crate::format::Format::SAFEGUARDS) on, the destination adds this to its answer if the
    /// write has removed a link there. No version is so high.
    pub const FOUND: u64 = 1 << 63;

    /// Completes the source's receipt with the destination's answer. Returns `None` if it needs one, and that is unknown.
    pub fn complete(&self, receipt: Receipt, answer: Option<u64>) -> Option<Receipt> {
        let version = match self {
            VersionRequest::Version { .. } | VersionRequest::Retry(_) => answer? & !VersionRequest::FOUND,
            VersionRequest::Found(_) | VersionRequest::RetryFound(_) => receipt.version,
            VersionRequest::Kept(_) => return Some(receipt),
        };
        Some(Receipt {
            result: receipt.result | u64::from(answer? >= VersionRequest::FOUND),
            version,
            ..receipt
        })
    }
}

impl OutboxPayload {
    /// Whether the destination's changes count as decided by the source, or at least as decided no earlier.
    pub fn has_origin(&self) -> bool {
        !matches!(
            self,
            Self::Inverse(_) | Self::Relayed(_) | Self::Move { .. } | Self::Repair(_) | Self::Unjudged(_)
        )
    }
}

impl OutboxWrite {
    /// A row that has not been renumbered.
    pub fn new(payload: OutboxPayload) -> OutboxWrite {
        OutboxWrite { payload, first_number: None, origin: None }
    }

    /// A row that does nothing. It takes the place of one that must keep its numbers.
    pub fn empty(first_number: Option<u64>) -> OutboxWrite {
        OutboxWrite { first_number, ..OutboxWrite::new(OutboxPayload::Inverse(InverseWrite::default())) }
    }

    /// What the row counts towards the limits of a delivery, and of the destination's log.
    #[inline]
    pub fn cost(&self) -> Cost {
        match &self.payload {
            OutboxPayload::Inverse(inverse) | OutboxPayload::Repair(inverse) => {
                Cost::of_bytes(inverse.size())
            }
            OutboxPayload::Move { inverse, .. } => Cost { retypes: 1, ..Cost::of_bytes(inverse.size()) },
            OutboxPayload::Unjudged(inverse) => {
                Cost { retypes: inverse.assignments.len() / 2, ..Cost::of_bytes(inverse.size()) }
            }
            OutboxPayload::Relayed(write) => write.operation.access().cost(),
            OutboxPayload::PurgeDelete(_) => Cost::of_write(0),
            OutboxPayload::Step(step) => step.cost(),
            OutboxPayload::BlockPart(part) => part.writes.iter().map(|(_, write)| write.access().cost).sum(),
        }
    }

    /// The origin that the row's changes have at the destination.
    #[inline]
    pub fn cause(&self) -> Option<Origin> {
        self.origin.filter(|_| self.payload.has_origin())
    }

    /// The block of which the row is an inverse write.
    #[inline]
    pub fn inverse_of(&self) -> Option<Origin> {
        self.origin.filter(|_| !self.payload.has_origin())
    }

    /// The step, if the row is one.
    #[inline]
    pub fn step(&self) -> Option<&Step> {
        if let OutboxPayload::Step(step) = &self.payload { Some(step) } else { None }
    }

    /// How many of the next rows must be in the same delivery as this one.
    pub fn rows_that_follow(&self) -> usize {
        if let Some(&Step::Pair { rows, .. }) = self.step() { rows } else { 0 }
    }

    /// See [`Cost::retypes`].
    pub fn retypes(&self) -> usize {
        self.cost().retypes
    }

    /// See [`Cost::bytes`].
    pub fn size(&self) -> usize {
        self.cost().bytes
    }
}

impl Lineage {
    /// Whether this shows that the sender's history has passed through `earlier`, or has replaced the history of
    /// `earlier`. One primary's entries never diverge, so the same nonce is enough.
    pub fn follows(&self, earlier: &ShardPosition) -> bool {
        fail::fail_point!("delivery-ignores-lineage", |_| true);
        let is_within = |nonce, last| earlier.nonce == nonce && earlier.version <= last;
        if self.accepted.is_some_and(|it| it.history == earlier.history && is_within(it.nonce, it.version)) {
            return true;
        }
        if earlier.history != self.position.history {
            return earlier.history < self.position.history;
        }
        earlier.nonce == self.position.nonce
            || self.ended_terms.iter().any(|&(nonce, last)| is_within(nonce, last))
    }

    /// The position that a destination keeps after this delivery, if it had `earlier`.
    pub fn furthest(&self, earlier: Option<ShardPosition>) -> ShardPosition {
        let own = self.position;
        let is_further = |it: &ShardPosition| {
            (it.history, it.nonce) == (own.history, own.nonce) && it.version > own.version
        };
        earlier.filter(is_further).unwrap_or(own)
    }
}

impl InverseWrite {
    /// About how many bytes the inverse write takes in a message or a log.
    pub fn size(&self) -> usize {
        WRITE_HEADER_BYTES
            + self
                .assignments
                .iter()
                .flat_map(|assignment| &assignment.value)
                .map(|(_, data)| data.len())
                .sum::<usize>()
    }
}
