//! Judges what another shard's [outbox cursor](liana_state::OutboxCursor) says of this shard, which may show a
//! [loss](super::loss).

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use liana_lineage::CursorAhead;
use liana_model::cluster::LogPosition;
use liana_model::command::Lineage;
use liana_model::format::Format;
use liana_model::history::{Relation, ShardPosition};
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{Health, SeenCursor};

use super::inquiry::Inquiry;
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

/// What a replica knows, since it was opened, of whether its voters may have gone back to old disks. They can have done so
/// only if they have restarted, and have then held an election, or have left their primary without a majority.
#[derive(Default)]
pub struct Continuity {
    /// Counts such restarts. Each outdates the earlier answers about cursors, even within a term.
    restarts: u64,
    /// The last boot nonce of each voter, by which a restart counts only once.
    boot_nonces: BTreeMap<NodeId, u64>,
    has_uncounted_start: bool,
    /// It is `None` until the leaders are first asked after such a restart.
    pub(super) inquiry: Option<Inquiry>,
    /// The cursors that the leaders have reported, and that could not be accepted. The primary probes their shards.
    doubtful: Vec<SeenCursor>,
    /// In format 10, which has no inquiries: no such restart is known since every shard has answered a probe.
    is_probed: bool,
    /// Until then, the shards whose cursors have been found so.
    probed: BTreeSet<ShardId>,
    /// An operator began the history from this replica, and there has been no such restart since, nor a change of voters.
    is_unbroken: bool,
}

impl Continuity {
    /// A voter has shown that it is recovering.
    pub fn note_start(&mut self, voter: NodeId, boot_nonce: u64) {
        self.has_uncounted_start |= self.boot_nonces.insert(voter, boot_nonce) != Some(boot_nonce);
    }

    /// What has been heard of the cursors no longer counts.
    fn forget_answers(&mut self) {
        self.restarts += 1;
        self.inquiry = None;
        self.is_probed = false;
        self.probed.clear();
    }
}

impl Replica {
    /// Whether any other shard's cursor must be probed, once this replica is the primary.
    pub fn must_probe_cursors(&self) -> bool {
        fail::fail_point!("cursors-not-probed", |_| false);
        self.must_probe_every_cursor() || !self.continuity.doubtful.is_empty()
    }

    /// Whether the destination's is one of those cursors.
    pub fn must_probe(&self, destination: ShardId) -> bool {
        // Two shards whose only copies share a disk go back in time together.
        let is_only_here =
            |shard| self.node.topology.placement(shard).holders().all(|node| node == self.node.id);
        (self.must_probe_every_cursor() && !(is_only_here(self.shard) && is_only_here(destination)))
            || self.continuity.doubtful.iter().any(|it| it.destination == destination)
    }

    fn must_probe_every_cursor(&self) -> bool {
        self.node.topology.format() < Format::FLEET && !self.continuity.is_probed
    }

    /// Takes a cursor that a leader has reported. Returns its position, if that must be observed.
    pub(crate) fn weigh_cursor(&mut self, cursor: SeenCursor, now: Now) -> Option<ShardPosition> {
        let verdict = cursor.position.map(|position| self.judge_cursor(&position, now));
        if verdict != Some(CursorVerdict::Accept) && !self.continuity.doubtful.contains(&cursor) {
            self.continuity.doubtful.push(cursor);
        }
        // A fork's delivery matters only if the destination's present voters have applied it, which the probe will show.
        cursor.position.filter(|position| verdict == Some(CursorVerdict::Observe) && !self.is_fork(position))
    }

    /// Most doubtful cursors are only ahead of what a candidate has applied, and need no probe once it has caught up.
    pub(super) fn review_doubtful_cursors(&mut self, now: Now) {
        let mut doubtful = std::mem::take(&mut self.continuity.doubtful);
        doubtful
            .retain(|it| it.position.is_none_or(|it| self.judge_cursor(&it, now) != CursorVerdict::Accept));
        self.continuity.doubtful = doubtful;
    }

    /// Probes that began at another count must begin again.
    pub fn restarts_of_voters(&self) -> u64 {
        self.continuity.restarts
    }

    /// Marks this replica's probes until it restarts, or has another term, or its voters restart. An answer to an earlier
    /// round may have been under way all that time, and says nothing of what was delivered meanwhile.
    pub fn probe_round(&self) -> NonZeroU32 {
        let counts = [self.raft.term(), self.continuity.restarts].map(u64::to_le_bytes);
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(counts.as_flattened(), self.boot_nonce);
        NonZeroU32::MIN | hash as u32
    }

    /// Whether the destination has answered, while [`Replica::must_probe_cursors`].
    pub fn has_probed(&self, destination: ShardId) -> bool {
        self.continuity.probed.contains(&destination)
    }

    pub(crate) fn note_cursor_probed(&mut self, destination: ShardId) {
        self.continuity.probed.insert(destination);
        self.continuity.doubtful.retain(|cursor| cursor.destination != destination);
    }

    pub(crate) fn note_cursors_probed(&mut self, term: u64, restarts: u64) {
        self.continuity.is_probed |= self.raft.term() == term && self.continuity.restarts == restarts;
        self.continuity.probed.clear();
    }

    /// The cluster is new, so no cursor exists.
    pub(crate) fn note_bootstrapped(&mut self) {
        self.continuity.is_probed = true;
        self.continuity.inquiry = Some(Inquiry::new());
    }

    /// An operator has just begun a history from this replica.
    pub(crate) fn note_history_begun(&mut self) {
        self.continuity.is_unbroken = true;
    }

    /// The config names other voters, with which a later history could begin without this replica.
    /// A learner sees no elections, so it does not know whether the voters that it succeeds have had probes to finish.
    pub(crate) fn note_other_voters(&mut self, was_voter: bool) {
        if !was_voter {
            self.continuity.forget_answers();
        }
        self.continuity.is_unbroken = false;
    }

    /// A voter that has restarted is a candidate, or has voted for this replica, or this primary has no majority without such
    /// voters. All voters of a new cluster count as restarted, so the time before the first entry is left out.
    pub(crate) fn note_restarted_voters(&mut self) {
        if std::mem::take(&mut self.continuity.has_uncounted_start) && self.applied().index > 0 {
            self.continuity.forget_answers();
            self.continuity.is_unbroken = false;
        }
    }

    /// If a majority of three voters restarts without an election, only the primary is left, and it notices that. Of more,
    /// another may have been away with the primary, and may succeed it before its probes are finished.
    pub(crate) fn doubt_probes_of_large_group(&mut self) {
        let has_asked = self.continuity.is_probed || self.continuity.inquiry.is_some();
        let follows_another = self.primary().is_some() && !self.is_primary();
        if has_asked && follows_another && self.members().all_voters().count() > 3 {
            self.continuity.forget_answers();
        }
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
        let is_earlier = self.continuity.is_unbroken
            || position.history.0 > now.wall_us.saturating_add(MAX_HISTORY_LEAD_US);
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
        if !is_possible && self.is_primary() && self.applied().term == self.raft.term() {
            let next_entry = LogPosition { term: self.raft.term(), index: self.raft.last_index() + 1 };
            let committed = self.raft.commit_index();
            self.evidence.cursor_ahead.get_or_insert(CursorAhead {
                destination,
                received,
                committed,
                next_entry,
            });
        }
        is_possible && self.evidence.cursor_ahead.is_none()
    }

    /// Forgets a cursor that was ahead only of what this replica had applied. It must be called after each entry.
    pub(crate) fn review_cursor_ahead(&mut self) {
        let state = &self.state;
        self.evidence.cursor_ahead.take_if(|cursor| {
            state.applied().index <= cursor.committed
                && cursor.received <= state.outbox_backlog(cursor.destination).issued
        });
    }
}
