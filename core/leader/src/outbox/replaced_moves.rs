//! Holds the reply to a retype whose move may have arrived [bare](BareMove), until the write that replaced its data has arrived too.
//!
//! Nobody knows which row that is. But it was in the outbox by [`BareMove::replaced_by`], so the reply waits for all the rows that a
//! replica has made once it is that far. One of those may be a bare move again, and the wait then begins anew.

use liana_model::command::{BareMove, Outcome, Receipt};
use liana_model::{Millis, Now, ShardId, Version};
use liana_store::Replica;

use super::channel::{ShardPair, Waiter};
use crate::forwarding::Router;
use crate::timeouts::OUTBOX_REPLY_EXPIRY;

/// One channel's replies of that kind.
#[derive(Default)]
pub struct ReplacedMoves {
    /// Each has the time at which its write was applied.
    replies: Vec<(Waiter, Receipt, Millis)>,
    /// The rows up to this number set right the links of that move, and of all earlier ones.
    awaited: Option<(BareMove, u64)>,
}

impl ReplacedMoves {
    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    pub fn hold(&mut self, waiter: Waiter, receipt: Receipt, since: Millis) {
        self.replies.push((waiter, receipt, since));
    }

    /// The destination has the rows up to `through` by `watermark`, and `bare_move` covers all the bare moves among them.
    pub fn confirm(
        &mut self,
        (source, destination): ShardPair,
        bare_move: BareMove,
        (through, watermark): (u64, Version),
        router: &mut Router,
    ) {
        if self.awaited.is_none_or(|(covered, _)| covered != bare_move) {
            let replica =
                router.store.replica(source).filter(|it| it.position().version >= bare_move.replaced_by);
            self.awaited = replica.map(|replica| (bare_move, replica.outbox_backlog(destination).issued));
        }
        if self.is_set_right_by(through) {
            for (waiter, receipt, _) in self.replies.drain(..) {
                let receipt = Receipt { inverse: Some((destination, watermark)), ..receipt };
                waiter.answer(source, Outcome::Done(receipt), router);
            }
        }
    }

    fn is_set_right_by(&self, through: u64) -> bool {
        fail::fail_point!("bare-move-acknowledged-early", |_| true);
        self.awaited.is_some_and(|(_, last)| last <= through)
    }

    /// Only the primary is sure to hear of the later rows.
    pub fn check_timeouts(&mut self, source: ShardId, router: &mut Router, now: Now) {
        if !self.is_empty() {
            let is_primary = router.store.replica(source).is_some_and(Replica::is_primary);
            self.give_up(source, router, |since| !is_primary || now.since(since) > OUTBOX_REPLY_EXPIRY);
        }
    }

    pub fn give_up(&mut self, source: ShardId, router: &mut Router, is_due: impl Fn(Millis) -> bool) {
        for (waiter, ..) in self.replies.extract_if(.., |&mut (.., since)| is_due(since)) {
            waiter.answer(source, Outcome::Unknown, router);
        }
    }
}
