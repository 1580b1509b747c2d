//! What a replica does as time passes: ticks, handing leadership home, and truncation.

use liana_graph::{Millis, NodeId, Now};
use liana_wire::peer::Health;
use liana_wire::peer::raft::GroupMessage;
use raft::ProgressState;

use super::envelope::raft_id;
use super::state::{Context, Replica};

/// How often the store must be ticked.
pub const TICK: Millis = 100;
/// A shard that has had no entry for this long gets an empty one, at the next beat.
const IDLE: Millis = 150;
/// A leader that cannot commit stops adding ticks, so that its log does not grow.
const MAX_UNCOMMITTED_FOR_TICK: u64 = 16;
/// How long a voter at home must have been well before it asks to lead.
const PROVEN_FIT: Millis = 1000;
/// How long a handover waits for writes in progress, and then for the heir to take over.
const DRAIN: Millis = 1000;
const HANDOVER: Millis = 2500;
/// While a peer catches up from a snapshot, the log may grow to this many times its size.
const CATCH_UP_FACTOR: usize = 8;

impl Replica {
    /// All of a node's replicas `beat` on the same tick, so their entries share packets and one sync.
    pub(crate) fn tick(&mut self, beat: bool, context: &mut Context) {
        self.tick_raft();
        self.continue_handover(context.now);
        self.expire_transfers(context.now);
        if beat {
            self.beat(context.now);
            self.claim_if_fit(context);
            self.truncate(context);
        }
    }

    fn beat(&mut self, now: Now) {
        let Some(office) = &mut self.office else { return };
        let raft = &self.raft.raft;
        let flowing = raft.raft_log.last_index() - raft.raft_log.committed < MAX_UNCOMMITTED_FOR_TICK;
        office.tick_due |= flowing && office.last_entry_at.is_none_or(|at| now.since(at) >= IDLE);
        // Entries serve as heartbeats for the peers that are being sent them.
        let stuck =
            |progress: &raft::Progress| progress.state != ProgressState::Replicate || progress.ins.full();
        if !flowing || office.handover.is_some() || raft.prs().iter().any(|(_, progress)| stuck(progress)) {
            self.raft.ping();
        }
    }

    /// The voter asks, and not the leader, because only it knows whether it can reach a majority.
    fn claim_if_fit(&mut self, context: &mut Context) {
        let (me, voters) = (self.host.me, &self.group().voters);
        let reached = voters.iter().filter(|&&voter| voter == me || context.links.is_up(voter)).count();
        let fit = self.health(context.now) == Health::Current && 2 * reached > voters.len();
        self.fit_since = fit.then(|| self.fit_since.unwrap_or(context.now.steady));
        let proven = self.fit_since.is_some_and(|since| context.now.since(since) >= PROVEN_FIT);
        if let Some(lead) = self.lead().filter(|lead| proven && self.outranks(me, lead.node)) {
            self.send(lead.node, GroupMessage::Claim, context.links);
        }
    }

    /// Only a move towards home is worth the pause in writes.
    fn outranks(&self, voter: NodeId, leader: NodeId) -> bool {
        let topology = &self.host.topology;
        let at_home = |node| topology.region_of(node) == topology.home(self.shard);
        match self.group().rank(voter) {
            Some(0) => voter != leader,
            Some(_) => at_home(voter) && !at_home(leader),
            None => false,
        }
    }

    pub(super) fn consider_claim(&mut self, from: NodeId, now: Now) {
        let progress = self.raft.raft.prs().get(raft_id(from));
        let following = progress.is_some_and(|progress| progress.state == ProgressState::Replicate);
        let welcome = following && self.outranks(from, self.host.me);
        if let Some(office) = self.office.as_mut().filter(|_| welcome) {
            office.handover.get_or_insert((from, now.steady));
        }
    }

    /// Only this node can answer the writes that it took, so it finishes them before it steps aside.
    fn continue_handover(&mut self, now: Now) {
        let Some(office) = &mut self.office else { return };
        let Some((heir, since)) = office.handover else { return };
        let settled = || self.machine.accounts().values().all(|account| account.settled == account.issued);
        if now.since(since) >= HANDOVER {
            office.handover = None;
            self.raft.raft.abort_leader_transfer();
        } else if now.since(since) >= DRAIN || (self.proposals.is_empty() && settled()) {
            self.raft.transfer_leader(raft_id(heir));
        }
    }

    fn truncate(&mut self, context: &mut Context) {
        let catching_up =
            self.office.as_ref().is_some_and(|office| context.now.steady < office.keep_log_until);
        let (factor, settings) = (if catching_up { CATCH_UP_FACTOR } else { 1 }, &self.host.settings);
        self.raft.mut_store().truncate(
            settings.log_entries * factor,
            settings.log_bytes * factor,
            context.draft,
        );
    }
}
