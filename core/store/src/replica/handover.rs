//! Passes the lead to another voter: towards home, or away from a node that is stopping or is to lose its vote.

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Health;
use liana_protocol::peer::raft::GroupMessage;

use super::envelope::raft_id;
use super::state::{Context, Office, Replica};

/// How long a voter at home must have been well before it asks to lead.
const PROVEN_FIT: Millis = 1000;
/// A new leader hears no claim for this long, so that the writes that waited for it need not wait for another.
const SETTLE: Millis = 1500;
/// How long a handover waits for writes in progress, and then for the heir to take over.
const DRAIN: Millis = 1000;
const HANDOVER: Millis = 2500;

impl Replica {
    /// The voter asks, and not the leader, because only it knows whether it can reach a majority.
    pub(super) fn claim_if_fit(&mut self, context: &mut Context) {
        let me = self.host.me;
        let reached = self.members().is_quorum(|voter| voter == me || context.links.is_up(voter));
        let fit = self.health(context.now) == Health::Current && reached && !self.host.stopping;
        self.fit_since = fit.then(|| self.fit_since.unwrap_or(context.now.steady));
        let proven = self.fit_since.is_some_and(|since| context.now.since(since) >= PROVEN_FIT);
        if let Some(lead) = self.primary().filter(|lead| proven && self.outranks(me, lead.node)) {
            self.send(lead.node, GroupMessage::RequestHandover, context.links);
        }
    }

    /// Only a move towards home is worth the pause in writes.
    fn outranks(&self, voter: NodeId, leader: NodeId) -> bool {
        let topology = &self.host.topology;
        let at_home = |node| topology.region_of(node) == topology.home(self.shard);
        match topology.group(self.shard).rank(voter).filter(|_| self.members().voters.contains(&voter)) {
            Some(0) => voter != leader,
            Some(_) => at_home(voter) && !at_home(leader),
            None => false,
        }
    }

    pub(super) fn consider_claim(&mut self, from: NodeId, now: Now) {
        // A voter that no longer hears the primary goes on claiming for a while, and could never take over.
        let welcome = self.is_level(from) && self.outranks(from, self.host.me);
        let has_settled = |office: &Office| office.first_entry_at.is_some_and(|at| now.since(at) >= SETTLE);
        if let Some(office) = self.office.as_mut().filter(|office| welcome && has_settled(office)) {
            office.handover.get_or_insert((from, now.steady));
        }
    }

    /// Only this node can answer the writes that it took, so it finishes them before it steps aside.
    pub(super) fn continue_handover(&mut self, now: Now) {
        let Some((heir, since)) = self.office.as_ref().and_then(|office| office.handover) else { return };
        let has_fallen_behind = !self.is_level(heir);
        let Some(office) = &mut self.office else { return };
        if has_fallen_behind || now.since(since) >= HANDOVER {
            office.handover = None;
            self.raft.raft.abort_leader_transfer();
        } else if now.since(since) >= DRAIN
            || (self.proposals.is_empty() && self.machine.outbox_backlogs().is_empty())
        {
            self.pass_lead(raft_id(heir));
        }
    }

    /// Raft tells the heir to stand only once, and an heir with a change of the group to apply takes no notice.
    fn pass_lead(&mut self, heir: u64) {
        let raft = &mut self.raft.raft;
        let is_level = raft.prs().get(heir).is_some_and(|heir| heir.matched == raft.raft_log.last_index());
        if raft.lead_transferee == Some(heir) && is_level {
            raft.send_timeout_now(heir);
        } else {
            self.raft.transfer_leader(heir);
        }
    }

    pub(super) fn abdicate(&mut self, now: Now) {
        if let (Some(heir), Some(office)) = (self.heir(), &mut self.office) {
            office.handover.get_or_insert((heir, now.steady));
        }
    }

    /// The best voter that could take over, if this replica leads.
    pub(crate) fn heir(&self) -> Option<NodeId> {
        let voters = self.members().voters.iter().copied();
        voters
            .filter(|&node| node != self.host.me && self.keeps_up(node))
            .min_by_key(|&node| self.rank_of(node))
    }
}
