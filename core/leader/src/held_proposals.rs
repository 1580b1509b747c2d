//! Proposals that wait at their primary for the answer to a [probe](liana_store::Store::awaits_probe).
//!
//! They are not refused at once, because a later write to the same link could then go ahead while the first is on its way
//! back, and the first would fail although nothing is wrong.

use std::collections::BTreeSet;

use liana_model::command::{Outcome, Refusal};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Proposal;
use liana_store::ReplyAddress;

use crate::forwarding::Router;

/// That is several round trips, so the destination is out of reach.
const MAX_TICKS_HELD: u32 = 20;
const MAX_BYTES_HELD: usize = 8 << 20;

/// The proposals in the order of their arrival, each with the number of ticks for which it has waited.
#[derive(Default)]
pub struct HeldProposals {
    proposals: Vec<(ReplyAddress, Proposal, u32)>,
    /// The shard and the origin of each of them.
    senders: BTreeSet<(ShardId, NodeId)>,
    bytes: usize,
}

impl HeldProposals {
    pub fn push(&mut self, reply_to: ReplyAddress, proposal: Proposal, waited: u32) -> Result<(), Refusal> {
        if waited >= MAX_TICKS_HELD {
            return Err(Refusal::NoPrimary);
        }
        if self.bytes > MAX_BYTES_HELD {
            return Err(Refusal::Overloaded);
        }
        self.bytes += proposal.command.footprint();
        self.senders.insert((proposal.shard, proposal.origin));
        self.proposals.push((reply_to, proposal, waited));
        Ok(())
    }

    /// Whether the proposal would overtake an earlier one from its origin. A probe may, since it could be the one awaited.
    pub fn is_behind_another(&self, proposal: &Proposal) -> bool {
        self.senders.contains(&(proposal.shard, proposal.origin)) && proposal.command.may_change_data()
    }
}

impl Router {
    /// Proposes what need wait no longer. It must be called as soon as a probe is answered, and with 1 on each tick.
    pub fn release_held(&mut self, ticks: u32) {
        for (reply_to, proposal, waited) in std::mem::take(&mut self.held).proposals {
            let shard = proposal.shard;
            if let Err(refusal) = self.try_propose(reply_to, proposal, waited + ticks) {
                self.reply(shard, reply_to, Outcome::Refused(refusal));
            }
        }
    }
}
