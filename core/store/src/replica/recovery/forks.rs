//! Keeps a [fork](liana_model::cluster::VoterChanges) of the shard's former voters away from its present voters.
//!
//! A fork's positions are no evidence of a loss, and no other shard takes its deliveries. A replica that finds itself on a
//! fork is quarantined and rebuilt. Its copy may be the last one of the fork's writes, so only an operator deletes it.
//!
//! The config knows a fork by its version, so writes that a fast clock had dated, and that were lost before the change, look
//! like one too. Whoever leaves a supposed fork therefore still shows its position to a replica, which knows more.
//!
//! Voters that have lost writes can only go on unanimously, so the witnesses that they leave behind are not voters. A learner's
//! copy therefore passes for a fork only if its branch is still committing when the learner hears of the change, which
//! takes no wall clock. Otherwise the copy stays where it is, and shows a loss.

use liana_model::cluster::TERMS_PER_ERA;
use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now, Version};
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};
use liana_protocol::peer::{Connections, Message};

use crate::copies::Traces;
use crate::replica::Replica;
use crate::state::Members;

/// A version that is this far in the future came from a wrong clock.
const MAX_VERSION_LEAD_US: u64 = 2_000_000;
/// The config may reach a fork's learner this long after it has stopped the fork's voters.
const MAX_FORK_SILENCE: Millis = 10_000;
/// A node that no longer holds the shard shows a forked copy until current holders have answered it for this long.
const SHOW_FORKS_FOR: Millis = 10_000;

/// Since when this process has had the versions of its copies.
#[derive(Clone, Copy, Default)]
pub struct VersionAges {
    live: Option<(Version, Millis)>,
    /// The copy that was quarantined as a fork.
    forked: Option<(Version, Millis)>,
    /// On the last tick, the live copy's branch had committed within [`MAX_FORK_SILENCE`].
    is_branch_alive: bool,
}

/// How far a node that no longer holds the shard has come in showing one forked copy to the holders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Showing {
    /// A holder that can judge the copy has been answering since then.
    AnsweredSince(Millis),
    Done,
}

impl Replica {
    pub(crate) fn is_fork(&self, position: &ShardPosition) -> bool {
        self.node.topology.is_fork(self.shard, position)
    }

    /// Must be called on each tick.
    pub(crate) fn date_version(&mut self, now: Now) {
        let version = self.position().version;
        self.version_ages.live.take_if(|(dated, _)| *dated != version);
        self.version_ages.live.get_or_insert((version, now.steady));
        self.version_ages.is_branch_alive =
            self.freshness.current_as_of().is_some_and(|at| now.since(at) < MAX_FORK_SILENCE);
    }

    pub(crate) fn version_ages(&self) -> VersionAges {
        self.version_ages
    }

    /// Whether this replica, whose position the config takes for a fork, may instead be the witness of a loss.
    pub(crate) fn may_witness_loss(&self) -> bool {
        fail::fail_point!("absent-learner-taken-for-fork", |_| false);
        !self.is_former_voter(self.members(), self.applied().term) && !self.version_ages.is_branch_alive
    }

    /// Whether this node is a voter of a branch that has these members in that term.
    fn is_former_voter(&self, members: &Members, term: u64) -> bool {
        // A voter that only this branch has promoted had no part in the other's elections.
        let voters = if members.outgoing.is_empty() { &members.voters } else { &members.outgoing };
        let changes = &self.node.topology.placement(self.shard).voter_changes;
        voters.contains(&self.node.id) && changes.has_era_of(term)
    }

    /// What such a witness sends with its status, which the present voters ignore. It cannot tell how old its position is.
    pub(super) fn testimony(&self) -> Option<Message> {
        let position = self.position();
        (self.is_fork(&position) && self.may_witness_loss()).then_some(Message::SeenInEarlierEra {
            shard: self.shard,
            position,
            age: Millis::MAX,
        })
    }

    /// This replica takes the place of one that was on a fork.
    pub(crate) fn succeed_fork(&mut self, ages: VersionAges) {
        self.version_ages.forked = ages.live;
    }

    pub(super) fn doubt_forked_copy(&mut self, position: &ShardPosition, traces: &Traces, now: Now) {
        if let Some(before_fork) = self.last_end_before_fork(position, traces) {
            self.observe_position(before_fork);
        }
        self.doubt_fork(position, self.age_of_forked_copy(position, traces, now), now);
    }

    /// A node that no longer holds the shard rebuilds no replica that could judge its copies, so the holders must. Once a
    /// current one has judged a copy's own position, that is shown no more, since any later step back of the clocks would
    /// make a fork look like a loss. The verdict on the end before the fork depends on no clock.
    pub(crate) fn show_forked_copies(&mut self, connections: &mut Connections, now: Now) {
        let (shard, placement) = (self.shard, self.node.topology.placement(self.shard));
        if placement.holders().any(|node| node == self.node.id) {
            return;
        }
        let is_answered = self.is_answered_by_successor();
        self.fork_showings.retain(|_, showing| is_answered || *showing == Showing::Done);
        for copy in self.inventory.quarantined() {
            let traces = self.unreviewed_copies.get(&copy.number);
            let Some(traces) = traces.filter(|_| self.is_fork(&copy.position)) else { continue };
            if is_answered {
                let showing =
                    self.fork_showings.entry(copy.number).or_insert(Showing::AnsweredSince(now.steady));
                if matches!(*showing, Showing::AnsweredSince(since) if now.since(since) > SHOW_FORKS_FOR) {
                    *showing = Showing::Done;
                }
            }
            let is_judged = self.fork_showings.get(&copy.number) == Some(&Showing::Done);
            let age = self.age_of_forked_copy(&copy.position, traces, now);
            let before_fork = self.last_end_before_fork(&copy.position, traces);
            for holder in placement.holders() {
                if !connections.is_up(holder) {
                    continue;
                }
                if !is_judged {
                    connections
                        .send(holder, &Message::SeenInEarlierEra { shard, position: copy.position, age });
                }
                if let Some(position) = before_fork {
                    connections.send(holder, &Message::FurthestSeen { shard, position });
                }
            }
        }
    }

    /// A disk with lost writes may have been put back and have forked, so the terms before its position are judged too.
    fn last_end_before_fork(&self, position: &ShardPosition, traces: &Traces) -> Option<ShardPosition> {
        let terms = traces.failover_log.last_terms(usize::MAX).into_iter();
        terms
            .map(|(nonce, version)| ShardPosition { nonce, version, ..*position })
            .find(|end| !self.is_fork(end))
    }

    /// A learner's copy may have been quarantined for its damage, without having shown that its branch was alive.
    fn age_of_forked_copy(&self, position: &ShardPosition, traces: &Traces, now: Now) -> Millis {
        let first = Members::first(self.node.topology.first_group(self.shard));
        let is_voter = self.is_former_voter(traces.members.as_ref().unwrap_or(&first), position.entry.term);
        match self.version_ages.forked {
            Some((version, since)) if version == position.version => now.since(since),
            _ if traces.is_damaged && !is_voter => Millis::MAX,
            _ => 0,
        }
    }

    /// Reports a loss if the config takes the position for a fork, but it may be older than the change of voters. A fork
    /// begins with an election, so its primary is none of this history's, and only a wrong clock dates it in the future.
    /// The position is known to have existed for `age`.
    pub(crate) fn doubt_fork(&mut self, position: &ShardPosition, age: Millis, now: Now) {
        fail::fail_point!("loss-taken-for-fork", |_| ());
        let present = now.wall_us.max(self.watermark().version);
        let seen_at = present.saturating_sub(age.saturating_mul(1000));
        let may_be_older = !self.is_fork(&ShardPosition { version: seen_at, ..*position })
            || self.state.has_ended_term_before(position)
            || position.version > seen_at.saturating_add(MAX_VERSION_LEAD_US);
        if self.is_fork(position) && position.history == self.history() && may_be_older {
            self.evidence.proof = Some(*position);
            self.mark_diverged();
        }
    }

    /// Must be called with each new config. A replica stops recovering when it wins an election. If the config now shows that
    /// those were the former voters, its disk is old after all, even if it has written no fork yet.
    pub(crate) fn distrust_election_by_former_voters(&mut self) {
        fail::fail_point!("former-voters-election-trusted", |_| ());
        let has_only_won = self.term_won_while_recovering >= self.applied().term.max(1);
        if has_only_won && !self.includes_last_move(self.raft.last_position()) {
            self.recovering = true;
            self.raft.step_down();
            self.update_role();
        }
    }

    /// The first term of the era to which the primary must skip before the former voters retire, if it has yet to.
    pub(crate) fn era_to_begin(&self) -> Option<u64> {
        let (topology, members) = (&self.node.topology, self.members());
        let first_term = members.epoch.saturating_mul(TERMS_PER_ERA);
        let is_changing_voters = !members.outgoing.is_empty() && topology.placement(self.shard).is_moving();
        let is_due = is_changing_voters && self.raft.term() < first_term;
        is_due.then_some(first_term)
    }

    /// Whether the message is from a fork, or comes from a later era to a replica that may yet turn out to be on one. The
    /// sender's config, which settles that, is then on its way. Until it comes, the replica gives no vote, acknowledges no
    /// entry that it has not compared, and judges no position.
    pub(crate) fn may_cross_fork(&self, from: NodeId, message: &GroupMessage) -> bool {
        let term = match message {
            GroupMessage::Status(status) if self.is_fork(&status.position) => return true,
            GroupMessage::Status(status) => status.position.entry.term,
            GroupMessage::Raft(message) => match message.kind {
                RaftMessageKind::Append if message.index >= self.raft.commit_index() => return false,
                RaftMessageKind::Heartbeat => return false,
                _ => message.term,
            },
            _ => return false,
        };
        let known_era =
            self.node.topology.epoch().max(self.members().epoch).max(self.applied().term / TERMS_PER_ERA);
        term / TERMS_PER_ERA > known_era && !self.node.leaders_not_ahead.contains(&from)
    }
}
