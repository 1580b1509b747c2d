//! Keeps each command's answers on one side of a bulk load, and a connection from going back to before one.
//!
//! The partitions hold the reads of a shard that lacks a load. But a load may also arrive between two answers to one `READ`.
//! The first may have been sent by then, so the later one is refused. So is an answer that would make a pipeline's replies go back.

use liana_protocol::resp::{Error, ReadRequest};

use super::state::Session;
use crate::gate;
use crate::job::{ReplyBytes, ReplyId, error_reply};
use crate::shared::NodeView;

/// The numbers of the bulk loads that concern one connection.
#[derive(Default)]
pub(super) struct ConnectionLoads {
    /// The latest that an answer has come from. A read that demands a load does not count, since its client is in charge.
    pub shown: u64,
    /// The one that `CLIENT LOAD` has demanded for every read.
    pub pinned: Option<u64>,
    /// The one that the present batch's hits must come from.
    pub of_hits: u64,
    /// The furthest place among the replies that has an answer, and the same for the answers from before `shown`.
    answered_up_to: ReplyId,
    older_up_to: ReplyId,
}

impl ConnectionLoads {
    #[inline]
    pub fn begin_batch(&mut self, view: &NodeView) {
        self.of_hits = gate::needed_load(self.shown, view.shared.bulk_loads.latest());
    }

    #[inline]
    fn demanded_by(&self, read: &ReadRequest) -> Option<u64> {
        read.freshness.load.or(self.pinned)
    }

    /// Whether a shard that has this load may answer from its cache.
    #[inline]
    pub fn allows_hit(&self, read: &ReadRequest, load: u64) -> bool {
        load == self.of_hits && self.demanded_by(read).is_none_or(|demanded| demanded == load)
    }

    /// Returns the load that the read's other answers must come from, if that is settled.
    #[inline]
    pub fn note_read(&mut self, read: &ReadRequest, has_hits: bool, place: ReplyId) -> Option<u64> {
        let demanded = self.demanded_by(read);
        if demanded.is_some() || !has_hits {
            return demanded;
        }
        self.note_answer(self.of_hits, place);
        Some(self.of_hits)
    }

    /// Whether the replies' loads would still rise in their order.
    #[inline]
    fn keeps_order(&self, load: u64, place: ReplyId) -> bool {
        load >= self.shown && place >= if load > self.shown { self.answered_up_to } else { self.older_up_to }
    }

    #[inline]
    fn note_answer(&mut self, load: u64, place: ReplyId) {
        if load > self.shown {
            (self.shown, self.older_up_to) = (load, self.answered_up_to);
        }
        self.answered_up_to = self.answered_up_to.max(place);
    }
}

impl Session {
    /// Returns the reply, which comes from this load, or else the error that takes its place.
    #[inline]
    pub(super) fn check_load(&mut self, reply_id: ReplyId, load: u64, reply: ReplyBytes) -> ReplyBytes {
        fail::fail_point!("read-spans-load", |_| reply.clone());
        let settled = &mut self.account.unanswered.command_of(reply_id).bulk_load;
        if settled.is_none() && self.bulk_loads.keeps_order(load, reply_id) {
            self.bulk_loads.note_answer(load, reply_id);
            *settled = Some(load);
        }
        if *settled == Some(load) { reply } else { error_reply(&Error::other_load(load)).into() }
    }
}
