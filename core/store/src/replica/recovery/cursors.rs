//! Judges what another shard's [outbox cursor](liana_state::OutboxCursor) says of this shard, which may show a
//! [loss](super::loss).

use std::num::NonZeroU32;

use liana_lineage::CursorAhead;
use liana_model::cluster::LogPosition;
use liana_model::command::Lineage;
use liana_model::history::{Relation, ShardPosition};
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, CursorAnswer, Health, SeenCursor};

use crate::copies::CursorHolder;
use crate::replica::Replica;

/// A history's id is the time at which it began. One that is this far in the future came from a wrong clock.
const MAX_HISTORY_LEAD_US: u64 = 10_000_000;

/// What a sender makes of the position in a destination's cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CursorVerdict {
    /// The position shows no loss, so the next delivery may say so.
    Accept,
    /// The position is of a history that this one has replaced, although its id is higher.
    Replace,
    /// The position must be [observed](crate::Store::observe_position) like any other node's report.
    Observe,
    /// Only a current primary can tell.
    Wait,
}

impl Replica {
    /// Whether the leader has answered for its cursors since this replica last had a reason to ask.
    pub fn has_heard_cursors_of(&self, leader: NodeId) -> bool {
        self.consensus.has_heard_cursors_of(leader)
    }

    /// Whether the replica has anything to ask or to review on this tick.
    pub(crate) fn seeks_evidence(&self) -> bool {
        self.consensus.seeks_evidence() || !self.recovery.doubtful_cursors.is_empty()
    }

    /// The leaders to which the [question](liana_consensus::recovery::inquiry) must be sent now. It must be called on each tick.
    pub(crate) fn take_leaders_to_ask(&mut self, connections: &mut Connections, now: Now) -> Vec<NodeId> {
        self.review_doubtful_cursors(now);
        let (due, goes_on) = self.consensus.take_leaders_to_ask(connections, now);
        if goes_on {
            self.share_evidence(connections);
        }
        due
    }

    /// Must be called once the answer's cursors have been judged.
    pub(crate) fn note_cursor_answer(
        &mut self,
        leader: NodeId,
        answer: &CursorAnswer,
        connections: &mut Connections,
    ) {
        if self.consensus.note_cursor_answer(leader, answer) {
            self.share_evidence(connections);
        }
    }

    /// A peer may apply the first entry before it hears the primary's verdict, so it must be able to reach its own.
    pub(crate) fn share_evidence(&self, connections: &mut Connections) {
        fail::fail_point!("cursor-not-shared-with-peers", |_| ());
        if self.recovery.evidence.has_unreached_positions() {
            self.send_status(|_| true, connections);
        }
    }

    /// The replica's own copies, as witnesses for other shards.
    pub fn cursor_holders(&self) -> impl Iterator<Item = CursorHolder> {
        let unapplied = self.applied().index + 1..self.consensus.raft().last_index() + 1;
        let quarantined = self.inventory.quarantined().iter().map(|copy| CursorHolder {
            prefix: self.inventory.prefix_of(copy.number),
            unapplied: 0..0,
            is_quarantined: true,
        });
        quarantined.chain([CursorHolder { prefix: self.prefix(), unapplied, is_quarantined: false }])
    }

    /// Whether any other shard's cursor must be probed, once this replica is the primary.
    pub fn must_probe_cursors(&self) -> bool {
        fail::fail_point!("cursors-not-probed", |_| false);
        !self.recovery.doubtful_cursors.is_empty()
    }

    /// Whether the destination's is one of those cursors.
    pub fn must_probe(&self, destination: ShardId) -> bool {
        self.recovery.doubtful_cursors.iter().any(|it| it.destination == destination)
    }

    /// Takes a cursor that a leader has reported. Returns its position, if that must be observed.
    pub(crate) fn weigh_cursor(&mut self, cursor: SeenCursor, now: Now) -> Option<ShardPosition> {
        let verdict = cursor.position.map(|position| self.judge_cursor(&position, now));
        if verdict != Some(CursorVerdict::Accept) && !self.recovery.doubtful_cursors.contains(&cursor) {
            self.recovery.doubtful_cursors.push(cursor);
        }
        // A fork's delivery matters only if the destination's present voters have applied it, which the probe will show.
        cursor.position.filter(|position| verdict == Some(CursorVerdict::Observe) && !self.is_fork(position))
    }

    /// Most doubtful cursors are only ahead of what a candidate has applied, and need no probe once it has caught up.
    pub(super) fn review_doubtful_cursors(&mut self, now: Now) {
        let mut doubtful = std::mem::take(&mut self.recovery.doubtful_cursors);
        doubtful
            .retain(|it| it.position.is_none_or(|it| self.judge_cursor(&it, now) != CursorVerdict::Accept));
        self.recovery.doubtful_cursors = doubtful;
    }

    /// Probes that began at another count must begin again.
    pub fn restarts_of_voters(&self) -> u64 {
        self.consensus.restarts_of_voters()
    }

    /// Marks this replica's probes until it restarts, or has another term, or its voters restart. An answer to an earlier
    /// round may have been under way all that time, and says nothing of what was delivered meanwhile.
    pub fn probe_round(&self) -> NonZeroU32 {
        let counts =
            [self.consensus.raft().term(), self.consensus.restarts_of_voters()].map(u64::to_le_bytes);
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(counts.as_flattened(), self.consensus.boot_nonce());
        NonZeroU32::MIN | hash as u32
    }

    pub(crate) fn note_cursor_probed(&mut self, destination: ShardId) {
        self.recovery.doubtful_cursors.retain(|cursor| cursor.destination != destination);
    }

    /// What a delivery from this replica says of its history. `accepted` is the last position that it has accepted.
    pub fn lineage(&self, to: ShardId, accepted: Option<ShardPosition>) -> Lineage {
        self.state.lineage(to, accepted)
    }

    /// Judges a position that a destination has had from this shard.
    pub fn judge_cursor(&self, position: &ShardPosition, now: Now) -> CursorVerdict {
        if self.is_fork(position) {
            return CursorVerdict::Observe;
        }
        // A forgotten term can never be judged, and only a delivery moves the cursor on from it.
        if matches!(self.relation(position), Relation::Reached | Relation::Obsolete | Relation::Forgotten) {
            return CursorVerdict::Accept;
        }
        // A recovery that cannot reach the cursor, after the clocks were corrected, starts a history with a lower id. A
        // history delivers nothing until most of its voters have joined it, so a later one cannot have passed them by.
        let is_earlier = self.consensus.is_history_unbroken()
            || position.history.began_us() > now.wall_us.saturating_add(MAX_HISTORY_LEAD_US);
        let may_have_replaced_it =
            position.history > self.history() && is_earlier && self.state.has_had_earlier_history();
        let is_current_primary =
            self.is_primary() && self.health(now) == Health::Current && !self.members().awaits_voters;
        match may_have_replaced_it {
            false => CursorVerdict::Observe,
            true if is_current_primary => CursorVerdict::Replace,
            true => CursorVerdict::Wait,
        }
    }

    /// Returns whether a destination's cursor can count this replica's writes, which is all that can be told of a cursor
    /// without a position. A cursor above every number that the primary can have used for it is evidence of a loss.
    pub(crate) fn check_cursor(&mut self, destination: ShardId, received: u64) -> bool {
        let is_possible = received <= self.state.outbox_backlog(destination).issued;
        if !is_possible && self.is_primary() && self.applied().term == self.consensus.raft().term() {
            let next_entry = LogPosition {
                term: self.consensus.raft().term(),
                index: self.consensus.raft().last_index() + 1,
            };
            // The secondaries may count the majority too, so one of them may have committed any entry of the log.
            let committed = self.consensus.raft().last_index();
            self.recovery.evidence.note_cursor_ahead(CursorAhead {
                destination,
                received,
                committed,
                next_entry,
            });
        }
        is_possible && !self.recovery.evidence.has_cursor_ahead()
    }

    /// Forgets a cursor that was ahead only of what this replica had applied. It must be called after each entry.
    pub(crate) fn review_cursor_ahead(&mut self) {
        let state = &self.state;
        self.recovery.evidence.forget_cursor_ahead(|cursor| {
            state.applied().index <= cursor.committed
                && cursor.received <= state.outbox_backlog(cursor.destination).issued
        });
    }
}
