//! Keeps an idle shard current without writing to its log.
//!
//! Every replica and follower must keep learning that it has everything that was committed a moment ago. A busy shard
//! shows that by committing. An idle one could commit an empty entry on each beat, but each entry costs every replica a
//! log write, a sync and four messages. So the primary takes the same three steps with no entry, as Raft's ReadIndex does,
//! and the steps of all of a worker's shards [share messages](crate::store):
//!
//! 1. **Request.** On a beat, the primary sends its term and the time to every member. That begins a *round*.
//! 2. **Response.** A member that follows the primary in that term says so, and restarts its election timer.
//! 3. **Confirmation.** Once a majority has responded, no other primary can have committed anything before the round
//!    began. The primary tells every member that the log ended at its last entry at that time. The members advance the
//!    wall time of their watermarks, which `MAXAGE` compares, and pass it on to their followers. The version stays.
//!
//! No replica sleeps, so none has to be woken: every timer runs as it does for a busy shard, and a primary that fails is
//! replaced just as soon. The primary decides afresh on each beat, and commits an empty entry whenever anything is out of
//! the ordinary. A member asks for that entry by declining the request. A [recovering](super::recovering) voter always
//! declines, since it may have forgotten a later term.

use std::collections::BTreeMap;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::HeartbeatRound;
use raft::eraftpb::MessageType;
use raft::{ProgressState, StateRole};

use super::envelope::raft_id;
use super::state::Replica;
use crate::event::Event;

/// Only entries advance a shard's age, and a write expires a minute after the age that its follower knew. So even an
/// idle shard commits an entry this often.
const LONGEST_WITHOUT_ENTRY: Millis = 20_000;
/// A healthy member answers on every beat. Entries reveal one that does not, because it falls behind.
const SILENT_AFTER: Millis = 750;

/// The primary's state for one term.
#[derive(Default)]
pub struct Rounds {
    /// The last beat began a round, and no entry has been proposed since.
    pub is_idle: bool,
    /// When each member last answered anything.
    pub heard_at: BTreeMap<NodeId, Millis>,
    /// When the latest round that each member has responded to began.
    responses: BTreeMap<NodeId, Millis>,
    confirmed: Millis,
}

/// At that wall time, nothing after this index had been committed.
#[derive(Clone, Copy)]
pub struct Confirmation {
    pub index: u64,
    pub wall_us: u64,
}

impl Replica {
    /// Whether this replica leads, and a round can take the place of the next empty entry.
    pub(super) fn may_skip_entry(&self, links: &Connections, now: Now) -> bool {
        let Some(office) = &self.office else { return false };
        let is_healthy = |peer| {
            let progress = self.raft.raft.prs().get(raft_id(peer));
            progress.is_some_and(|it| it.state == ProgressState::Replicate && !it.ins.full())
                && office.rounds.heard_at.get(&peer).is_some_and(|&at| now.since(at) < SILENT_AFTER)
        };
        self.is_settled_primary()
            && !office.tick_due
            && office.handover.is_none()
            && office.recovering_peers.is_empty()
            && !office.hearing.is_deaf()
            && office.last_entry_at.is_some_and(|at| now.since(at) < LONGEST_WITHOUT_ENTRY)
            && self.peers().filter(|&peer| links.is_up(peer)).all(is_healthy)
    }

    /// The term to send in a request, if the last beat began a round.
    pub(crate) fn heartbeat_request(&self) -> Option<u64> {
        self.office.as_ref().filter(|office| office.rounds.is_idle).map(|office| office.term)
    }

    /// Returns whether the replica follows that primary, and needs no entry from it.
    pub(crate) fn hear_heartbeat_request(&mut self, from: NodeId, term: u64) -> bool {
        let agrees = self.follows(from) && self.raft.raft.term == term && !self.needs_entry();
        if agrees {
            self.raft.raft.election_elapsed = 0;
        }
        agrees
    }

    /// Returns whether the primary must now propose an entry.
    pub(crate) fn hear_heartbeat_declined(&mut self) -> bool {
        let Some(office) = self.office.as_mut().filter(|office| office.rounds.is_idle) else { return false };
        office.tick_due = true;
        true
    }

    /// Returns whether the response counts. `stamp` is the member's own clock.
    pub(crate) fn hear_heartbeat_response(
        &mut self,
        (from, term): (NodeId, u64),
        (round, stamp): (HeartbeatRound, Millis),
        now: Now,
    ) -> bool {
        let office = self.office.as_mut().filter(|office| office.term == term && round.began <= now.steady);
        let (Some(office), Some(progress)) = (office, self.raft.raft.mut_prs().get_mut(raft_id(from))) else {
            return false;
        };
        progress.recent_active = true;
        office.hear(from, Some(stamp));
        office.rounds.heard_at.insert(from, now.steady);
        office.rounds.responses.insert(from, round.began);
        true
    }

    /// Confirms the round, the first time that a majority has responded to it.
    pub(crate) fn confirm_if_majority(&mut self, round: HeartbeatRound, now: Now) -> Option<Confirmation> {
        let is_settled = self.is_settled_primary();
        let rounds = &mut self.office.as_mut()?.rounds;
        let has_responded = |voter| {
            voter == self.host.me || rounds.responses.get(&voter).is_some_and(|&at| at >= round.began)
        };
        if !is_settled || round.began <= rounds.confirmed || !self.machine.members().is_quorum(has_responded)
        {
            return None;
        }
        rounds.confirmed = round.began;
        let confirmation = Confirmation { index: self.machine.applied().0, wall_us: round.wall_us };
        self.accept(confirmation, Some(now.steady));
        Some(confirmation)
    }

    /// `stamp` is the last reading of this node's clock that the primary had. Returns whether the watermark has advanced.
    pub(crate) fn hear_confirmation(
        &mut self,
        from: NodeId,
        confirmation: Confirmation,
        stamp: Option<Millis>,
    ) -> bool {
        self.follows(from) && !self.needs_entry() && self.accept(confirmation, stamp)
    }

    fn accept(&mut self, confirmation: Confirmation, at: Option<Millis>) -> bool {
        let applied = self.machine.applied().0;
        if let Some(at) = at {
            self.currency.confirm(confirmation.index, at);
            self.currency.applied(applied);
        }
        self.confirmation = Some(confirmation);
        confirmation.index == applied
    }

    pub(crate) fn confirmed_event(&self) -> Event {
        Event::Confirmed { shard: self.shard, watermark: self.watermark() }
    }

    /// The last stamp that this primary has had from the member.
    pub(crate) fn stamp_of(&self, peer: NodeId) -> Option<Millis> {
        self.office.as_ref()?.stamps.get(&peer).copied()
    }

    /// The other members of the group.
    pub(crate) fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.members().all().filter(|&node| node != self.host.me)
    }

    /// Whether nothing has happened since the last confirmation, so that a flush would find no work.
    pub(crate) fn is_idle(&self) -> bool {
        let (applied, last) = (self.machine.applied().0, self.raft.raft.raft_log.last_index());
        applied == last
            && self.confirmation.is_some_and(|it| it.index == applied)
            && self.office.as_ref().is_none_or(|office| !office.tick_due)
    }

    /// Rounds do the work of Raft's own heartbeats, except for a member that has yet to acknowledge an entry or its
    /// commit. A round carries no commit index, and Raft's heartbeat is the only message that repeats one.
    pub(super) fn drop_raft_heartbeats_if_idle(&mut self) {
        if self.heartbeat_request().is_none() || self.raft.raft.msgs.is_empty() {
            return;
        }
        let raft = &mut self.raft.raft;
        let mut messages = std::mem::take(&mut raft.msgs);
        let last = raft.raft_log.last_index();
        let has_all =
            |peer| raft.prs().get(peer).is_some_and(|it| it.matched.min(it.committed_index) == last);
        messages.retain(|message| message.msg_type != MessageType::MsgHeartbeat || !has_all(message.to));
        raft.msgs = messages;
    }

    fn follows(&self, primary: NodeId) -> bool {
        self.raft.raft.state == StateRole::Follower && self.raft.raft.leader_id == raft_id(primary)
    }

    /// Whether it has applied its whole log, which ends with an entry of its own term, and the group is not changing.
    fn is_settled_primary(&self) -> bool {
        let last = self.raft.raft.raft_log.last_index();
        self.office.as_ref().is_some_and(|office| self.machine.applied() == (last, office.term))
            && self.members().outgoing.is_empty()
            && !self.needs_entry()
    }

    /// Only an entry ends a recovery, or settles the [evidence](super::loss) of a loss.
    fn needs_entry(&self) -> bool {
        self.recovering || self.inventory.diverged || !self.evidence.is_empty()
    }
}
