//! Holds the reply to a confirmed retype in format 10, until it is certain that no later primary has sent the move without its
//! link.
//!
//! A destination in format 10 does not record a [bare move](liana_model::command::BareMove), so its confirmation looks like a
//! success. But a primary trims a row only after its confirmation. If that trim is committed in the retype's own term, no
//! successor had been elected when the move arrived. No clock is involved.

use liana_model::command::{Outcome, Receipt};
use liana_model::{Now, ShardId};

use super::channel::HeldReply;
use crate::forwarding::Router;
use crate::timeouts::OUTBOX_REPLY_EXPIRY;

/// The confirmed replies of one worker that wait for a trim.
#[derive(Default)]
pub struct UntrimmedMoves(Vec<UntrimmedMove>);

struct UntrimmedMove {
    source: ShardId,
    /// The term of the retype's entry.
    term: u64,
    held: HeldReply,
    receipt: Receipt,
}

impl UntrimmedMoves {
    pub fn hold(&mut self, source: ShardId, term: u64, held: HeldReply, receipt: Receipt) {
        self.0.push(UntrimmedMove { source, term, held, receipt });
    }

    /// Sends the replies that are decided. It must be called after each of the store's flushes, since a handover can follow the
    /// trim at once.
    pub fn answer(&mut self, router: &mut Router, now: Now) {
        self.0.retain(|waiting| {
            let Some(outcome) = waiting.outcome(router, now) else { return true };
            waiting.held.waiter.answer(waiting.source, outcome, router);
            false
        });
    }

    /// The replica has been deleted, or has started again from another copy.
    pub fn abandon(&mut self, source: ShardId, router: &mut Router) {
        for waiting in self.0.extract_if(.., |waiting| waiting.source == source) {
            waiting.held.waiter.answer(source, Outcome::Unknown, router);
        }
    }
}

impl UntrimmedMove {
    fn outcome(&self, router: &Router, now: Now) -> Option<Outcome> {
        let HeldReply { inverse, since, .. } = &self.held;
        match router.store.replica(self.source).filter(|replica| replica.applied().term == self.term) {
            Some(replica) if replica.outbox_backlog(inverse.to).settled >= inverse.sequence => {
                Some(Outcome::Done(self.receipt))
            }
            Some(_) if now.since(since.applied) <= OUTBOX_REPLY_EXPIRY => None,
            _ => Some(Outcome::Unknown),
        }
    }
}
