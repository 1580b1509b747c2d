//! Keeps a connection's replies from going back to before a bulk load.
//!
//! The partitions hold the reads of a shard that lacks a load, and a [`Summary`] keeps each command's answers on one side of
//! it. But a pipeline's commands are answered in any order, so an answer that would make its replies go back is refused.

use liana_protocol::resp::ReadRequest;

use crate::gate::{self, Mismatch, Summary};
use crate::job::ReplyId;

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
    /// `latest` is the latest load that any of the follower's shards has.
    #[inline]
    pub fn begin_batch(&mut self, latest: u64) {
        self.of_hits = gate::needed_load(self.shown, latest);
    }

    /// The summary with which the read begins.
    #[inline]
    pub fn demanded_by(&self, read: &ReadRequest) -> Summary {
        Summary { load: read.freshness.load.or(self.pinned) }
    }

    /// Notes that a read's hits, which are at this place among the replies, have settled its load.
    #[inline]
    pub fn note_hits(&mut self, place: ReplyId) {
        self.note_answer(self.of_hits, place);
    }

    /// Folds an answer into the summary of the command at this place, after which later commands may have been answered.
    #[inline]
    pub fn fold(&mut self, summary: &mut Summary, answer: Summary, place: ReplyId) -> Result<(), Mismatch> {
        fail::fail_point!("read-spans-load", |_| Ok(()));
        let folded = summary.with(answer)?;
        if let (None, Some(load)) = (summary.load, folded.load) {
            self.settle(load, place)?;
        }
        *summary = folded;
        Ok(())
    }

    /// Notes that an answer has settled its command's load, unless the replies' loads would then fall in their order.
    #[inline]
    fn settle(&mut self, load: u64, place: ReplyId) -> Result<(), Mismatch> {
        if load < self.shown || place < if load > self.shown { self.answered_up_to } else { self.older_up_to }
        {
            return Err(Mismatch::OtherLoad(load));
        }
        self.note_answer(load, place);
        Ok(())
    }

    #[inline]
    fn note_answer(&mut self, load: u64, place: ReplyId) {
        if load > self.shown {
            (self.shown, self.older_up_to) = (load, self.answered_up_to);
        }
        self.answered_up_to = self.answered_up_to.max(place);
    }
}
