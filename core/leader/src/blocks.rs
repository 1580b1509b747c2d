//! Collects the receipts (results) of a block's writes, and sends one reply when it has them all.
//!
//! [`liana_model::block`] explains how a block is committed. A *collection* is the set of receipts gathered for one
//! reply. There are two kinds:
//!
//! - A participant waits for the inverse writes of its part, and then sends [`Outcome::PartApplied`] to the
//!   coordinator. That outcome follows the confirmation of the delivery, and does not hold it up. So an unreachable
//!   third shard never stalls the outbox between the two.
//! - The coordinator waits for its own inverse writes and for every part, and then sends [`Outcome::BlockDone`] to the
//!   follower.
//!
//! A [relayed](liana_model::pipeline) write is collected like a block with one part, except that it may be rejected.
//!
//! The replicas in the client's region collect too, by [watching](crate::outbox::watches) each other, and usually finish first.
//!
//! A collection is only in memory, and only the reply depends on it. If a leader fails or a receipt is lost, the
//! outbox still completes the block, and the client gets `UNKNOWN` [once the receipt is known to be lost](crate::outbox::overdue).

use std::collections::{BTreeMap, BTreeSet};

use liana_model::block::BlockReceipt;
use liana_model::command::Outcome;
use liana_model::pipeline::Rejection;
use liana_model::{Map, Millis, Now, ShardId};
use liana_store::{CommandResult, PendingBlock};
use smallvec::SmallVec;

use crate::block_progress::{BlockProgress, CollectionId, PartId};
use crate::deferred::Deferred;
use crate::forwarding::Router;
use crate::outbox::{OutboxSender, Row, Waiter};
use crate::recipient::{Interest, Recipient};
use crate::timeouts::{OUTBOX_REPLY_EXPIRY, RESULT_OVERDUE};

/// The blocks and parts of one worker whose replies are not complete.
#[derive(Default)]
pub struct BlockCollector {
    collections: BTreeMap<CollectionId, Collection>,
    awaited_parts: Map<PartId, CollectionId>,
    /// The parts whose receipts this leader has yet to send to those who delivered them.
    owed_parts: BTreeSet<PartId>,
    next_id: CollectionId,
}

/// A block that `shard` has just decided, or a part that it has just applied.
pub struct NewCollection {
    pub shard: ShardId,
    pub recipients: Recipients,
    /// It is `None` on the coordinator.
    pub part: Option<PartId>,
    pub block: PendingBlock,
    /// What kind of row the block's own parts are.
    pub row: Row,
}

type Recipients = SmallVec<[Recipient; 1]>;

struct Collection {
    shard: ShardId,
    recipients: Recipients,
    /// It is `None` on the coordinator.
    part: Option<PartId>,
    receipt: BlockReceipt,
    /// See [`PendingBlock::reply`].
    reply: Option<Outcome>,
    /// The parts that this shard has sent, each with its participant and its sequence number.
    parts: Vec<(ShardId, u64)>,
    /// How many receipts of writes and of parts have yet to come.
    missing: usize,
    since: Millis,
}

impl Collection {
    fn is_owed(&self) -> bool {
        self.recipients.iter().any(|recipient| matches!(recipient, Recipient::Proposer(_)))
    }
}

enum End {
    Complete,
    Rejected(Rejection),
    Unknown,
}

impl BlockCollector {
    /// Tells the outbox of the rows that the block has made, and begins to collect if anybody waits here.
    pub fn begin(
        &mut self,
        new: NewCollection,
        since: Millis,
        (outbox, deferred): (&mut OutboxSender, &mut Deferred),
        router: &mut Router,
        now: Now,
    ) {
        let NewCollection { shard, recipients, part, block: PendingBlock { writes, parts, reply }, row } =
            new;
        let interest = router.interest_of(&recipients);
        for &(participant, sequence) in &parts {
            outbox.note_row((shard, participant), sequence, row, interest, router, now);
        }
        for (_, result) in &writes {
            if let CommandResult::AwaitsInverse(inverse) = result {
                outbox.note_row((shard, inverse.to), inverse.sequence, Row::Inverse, interest, router, now);
            }
        }
        if recipients.is_empty() {
            return;
        }
        let id = self.next_id;
        self.next_id += 1;
        self.awaited_parts
            .extend(parts.iter().map(|&(participant, sequence)| ((shard, participant, sequence), id)));
        self.owed_parts.extend(part.filter(|_| interest.is_owed));
        let missing = writes.len() + parts.len();
        let receipt = BlockReceipt::default();
        let collection = Collection { shard, recipients, part, receipt, reply, parts, missing, since };
        self.collections.insert(id, collection);
        for (index, result) in writes {
            match result {
                CommandResult::AwaitsInverse(inverse) => {
                    outbox.hold_reply(shard, Waiter::Block(id, index), inverse, since)
                }
                CommandResult::Final(outcome) => self.note(BlockProgress::Write(id, index, outcome), router),
                CommandResult::Deferred(ticket) => {
                    deferred.wait(shard, ticket, Waiter::Block(id, index), now)
                }
                other => unreachable!("a single write cannot have the result {other:?}"),
            }
        }
    }

    /// What the recipients of a collection need of the rows that its parked writes make.
    pub fn interest_of(&self, id: CollectionId, router: &Router) -> Interest {
        self.collections
            .get(&id)
            .map(|collection| router.interest_of(&collection.recipients))
            .unwrap_or_default()
    }

    /// Whether a reply still waits for that row of an outbox.
    pub fn awaits(&self, (source, destination): (ShardId, ShardId), sequence: u64) -> bool {
        fail::fail_point!("awaited-relay-expires", |_| false);
        self.awaited_parts.contains_key(&(source, destination, sequence))
    }

    /// Whether any reply is incomplete that only this leader is sure to send.
    pub fn owes_receipts(&self) -> bool {
        self.collections.values().any(Collection::is_owed)
    }

    /// The last row, of those up to `applied`, such that this leader owes the receipt of no part up to it.
    pub fn receipts_sent_through(&self, (source, shard): (ShardId, ShardId), applied: u64) -> u64 {
        fail::fail_point!("pending-receipt-given-up", |_| applied);
        let first_owed = self.owed_parts.range((source, shard, 0)..=(source, shard, applied)).next();
        first_owed.map_or(applied, |&(.., sequence)| sequence.saturating_sub(1))
    }

    /// The parts for whose receipts such a reply has long been waiting.
    pub fn overdue_parts(&self, now: Now) -> impl Iterator<Item = PartId> {
        let overdue = self.collections.values().take_while(move |it| now.since(it.since) > RESULT_OVERDUE);
        let parts = overdue
            .filter(|it| it.is_owed())
            .flat_map(|it| it.parts.iter().map(|&(participant, sequence)| (it.shard, participant, sequence)));
        parts.filter(|part| self.awaited_parts.contains_key(part))
    }

    /// Takes in the receipts that have arrived, and sends the replies that they complete.
    pub fn flush(&mut self, router: &mut Router, now: Now) {
        for progress in std::mem::take(&mut router.block_progress) {
            let is_inherited = |part| !self.awaited_parts.contains_key(&part);
            match progress {
                BlockProgress::Part(part @ (from, to, sequence), receipt) if is_inherited(part) => {
                    router.pass_to_predecessor((from, to), Outcome::PartApplied { sequence, receipt }, now)
                }
                BlockProgress::Rejected(part @ (from, to, sequence), rejection) if is_inherited(part) => {
                    router.pass_to_predecessor((from, to), Outcome::PartRejected { sequence, rejection }, now)
                }
                progress => self.note(progress, router),
            }
        }
    }

    /// Gives up the collections that their followers have stopped waiting for.
    pub fn tick(&mut self, router: &mut Router, now: Now) {
        while let Some((&id, oldest)) = self.collections.first_key_value()
            && now.since(oldest.since) > OUTBOX_REPLY_EXPIRY
        {
            self.finish(id, End::Unknown, router);
        }
    }

    /// Gives up the collections of a replica that has been reset, because its sequence numbers may now mean other parts.
    pub fn abandon(&mut self, shard: ShardId, router: &mut Router) {
        let of_shard = self.collections.iter().filter(|(_, collection)| collection.shard == shard);
        for id in of_shard.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.finish(id, End::Unknown, router);
        }
    }

    fn note(&mut self, progress: BlockProgress, router: &mut Router) {
        let id = match &progress {
            BlockProgress::Write(id, ..) => Some(*id),
            BlockProgress::Part(part, _) | BlockProgress::Rejected(part, _) => {
                self.awaited_parts.remove(part)
            }
        };
        let Some(id) = id else { return };
        let Some(collection) = self.collections.get_mut(&id) else { return };
        match progress {
            BlockProgress::Write(_, index, Outcome::Done(receipt)) => {
                collection.receipt.add(index, collection.shard, receipt)
            }
            BlockProgress::Part(_, Some(receipt)) => collection.receipt.merge(receipt),
            // A block's writes are never rejected one by one, so this is a relayed write.
            BlockProgress::Write(.., outcome) => {
                return self.finish(id, Rejection::of(outcome).map_or(End::Unknown, End::Rejected), router);
            }
            BlockProgress::Rejected(_, rejection) => {
                return self.finish(id, End::Rejected(rejection), router);
            }
            BlockProgress::Part(_, None) => return self.finish(id, End::Unknown, router),
        }
        collection.missing -= 1;
        if collection.missing == 0 {
            self.finish(id, End::Complete, router);
        }
    }

    fn finish(&mut self, id: CollectionId, end: End, router: &mut Router) {
        let Collection { shard, recipients, part, receipt, reply, parts, .. } =
            self.collections.remove(&id).expect("the caller has found the collection");
        for (participant, sequence) in parts {
            self.awaited_parts.remove(&(shard, participant, sequence));
        }
        if let Some(part) = &part {
            self.owed_parts.remove(part);
        }
        let outcome = match (part.map(|(.., sequence)| sequence), end) {
            (Some(sequence), End::Complete) => Outcome::PartApplied { sequence, receipt: Some(receipt) },
            (Some(sequence), End::Rejected(rejection)) => Outcome::PartRejected { sequence, rejection },
            (Some(sequence), End::Unknown) => Outcome::PartApplied { sequence, receipt: None },
            (None, End::Complete) => reply.unwrap_or(Outcome::BlockDone(receipt)),
            (None, End::Rejected(rejection)) => rejection.into(),
            (None, End::Unknown) => Outcome::Unknown,
        };
        for (outcome, recipient) in std::iter::repeat_n(outcome, recipients.len()).zip(recipients) {
            router.answer(shard, recipient, outcome);
        }
    }
}
