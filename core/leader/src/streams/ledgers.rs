//! Keeps up the [ledgers](liana_model::ledger) of the followers that serve `ATOMIC` reads of a shard. The others cost nothing.

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::ledger::{Holds, Note, Notes};
use liana_protocol::peer::{Message, StreamEvent};
use liana_store::Replica;

use super::context::SendContext;
use super::replay_buffer::ReplayBuffer;
use super::subscribers::Subscribers;

#[derive(Default)]
pub struct Ledgers {
    followers: BTreeSet<NodeId>,
    /// What all of those were last told.
    holds: Holds,
}

impl Ledgers {
    /// A follower asks again if it gets no answer.
    pub fn open(
        &mut self,
        replica: &Replica,
        follower: NodeId,
        subscribers: &mut Subscribers,
        buffer: &ReplayBuffer,
        context: &mut SendContext,
    ) {
        // The buffer learns of the replica's changes only when the store is flushed.
        let (ours, its) = (buffer.applied, replica.position());
        let is_in_step = (ours.history, ours.version) == (its.history, its.version);
        let Some(subscriber) = subscribers.mark_due(follower).filter(|_| is_in_step) else { return };
        subscriber.update(follower, buffer, context);
        let opening = replica.opening_of_ledger();
        self.holds = opening.holds.clone();
        self.followers.insert(follower);
        buffer.send(follower, StreamEvent::LedgerOpened(Box::new(opening)), context.connections);
    }

    pub fn close(&mut self, follower: NodeId) {
        self.followers.remove(&follower);
    }

    /// Must come before any update to the buffer's new watermark.
    #[inline]
    pub fn advance(
        &mut self,
        replica: &Replica,
        notes: Vec<Note>,
        subscribers: &mut Subscribers,
        buffer: &ReplayBuffer,
        context: &mut SendContext,
    ) {
        if self.followers.is_empty() {
            return;
        }
        let holds = replica.holds();
        if notes.is_empty() && holds == self.holds {
            return;
        }
        self.holds = holds.clone();
        let needs_watermark = notes.iter().any(Note::forgets_all);
        let notes =
            Notes { through: buffer.watermark.version, wall_us: buffer.watermark.wall_us, notes, holds };
        let message = Message::Stream { shard: buffer.shard, event: StreamEvent::Notes(Box::new(notes)) };
        context.connections.broadcast(self.followers.iter().copied(), &message);
        for &follower in self.followers.iter().filter(|_| needs_watermark) {
            subscribers.mark_due(follower).into_iter().for_each(|it| it.update(follower, buffer, context));
        }
    }
}
