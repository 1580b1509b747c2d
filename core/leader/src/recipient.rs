//! Who is told a command's outcome.
//!
//! The primary owes every proposal an outcome. Any other replica only offers one that is sooner, and says nothing if it cannot.

use liana_model::cluster::Role;
use liana_model::command::{Outcome, Report, ReportedOutcome};
use liana_model::history::ShardPosition;
use liana_model::{NodeId, Now, ShardId};
use liana_store::ReplyAddress;

use crate::forwarding::Router;

#[derive(Clone, Copy)]
pub enum Recipient {
    /// The node that has proposed the command to this replica.
    Proposer(ReplyAddress),
    /// A follower whose command this replica has forwarded to the primary.
    Follower { origin: NodeId, request: u64 },
    /// A replica of `source` that [watches](crate::outbox::watches) a part, which came from that position of its log.
    Watcher { node: NodeId, source: ShardId, position: ShardPosition },
}

/// What a command's recipients need of the outbox rows that it has made.
#[derive(Clone, Copy, Default)]
pub struct Interest {
    /// This leader owes a reply, so it must see to the delivery if nobody else does.
    pub is_owed: bool,
    /// A client waits in this region, so the destination's nearest replica is worth watching.
    pub is_local: bool,
}

impl Router {
    pub fn interest_of(&self, recipients: &[Recipient]) -> Interest {
        let is_local = |recipient: &Recipient| match recipient {
            Recipient::Proposer(reply_to) => self.topology.node(reply_to.via).role == Role::Follower,
            Recipient::Follower { .. } | Recipient::Watcher { .. } => true,
        };
        Interest {
            is_owed: recipients.iter().any(|recipient| matches!(recipient, Recipient::Proposer(_))),
            is_local: recipients.iter().any(is_local),
        }
    }

    pub fn answer(&mut self, shard: ShardId, recipient: Recipient, outcome: Outcome) {
        match recipient {
            Recipient::Proposer(reply_to) => self.reply(shard, reply_to, outcome),
            _ if matches!(outcome, Outcome::Unknown | Outcome::PartApplied { receipt: None, .. }) => {}
            Recipient::Follower { origin, request } => {
                self.answered_early.insert((origin, request), self.ticked_at);
                self.send_outcome(origin, shard, (origin, request), outcome);
            }
            Recipient::Watcher { node, source, position } => {
                if let Some(outcome) = ReportedOutcome::of(&outcome) {
                    self.report(node, (source, shard), Report { position, is_from_sender: false, outcome });
                }
            }
        }
    }

    /// Forgets the early answers for which the primary's outcome has never come.
    pub fn forget_early_answers(&mut self, now: Now) {
        self.ticked_at = now.steady;
        self.answered_early.retain(|_, &mut at| now.since(at) < crate::timeouts::OUTBOX_REPLY_EXPIRY);
    }
}
