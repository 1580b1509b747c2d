//! One member of a Raft group: its role and term, its elections, its log's indexes, and the work that it asks for.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use liana_engine::{CopyPrefix, DiskError, Engine, Result};
use liana_log::{Log, LogEntry, LogMemory, changes_members, snapshot_at};
use liana_model::NodeId;
use liana_model::cluster::{LogPosition, Members};
use liana_protocol::peer::raft::RaftMessage;
use raft::eraftpb::{Message, MessageType};
use raft::{Config, RawNode, Ready, StateRole};

use super::conf_change;
use super::messages::{self, node_id, raft_id};
use crate::timeouts::LEASE_TICKS;

/// How many appends a peer may have unacknowledged. A busy shard sends many small ones within one round trip.
pub const MAX_APPENDS_IN_FLIGHT: usize = 1024;
/// One [`Ready`] hands over about this much of the committed log, so that an event-loop iteration stays short.
const COMMITTED_BYTES_PER_READY: u64 = 8 << 10;

/// A member's role in its present term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Secondary,
    /// The member is asking for pre-votes, and has not raised its term yet.
    PreCandidate,
    Candidate,
    Primary,
}

/// A raft-rs node, behind methods that say what each access to its internals is for.
pub struct RaftNode {
    pub(super) raw: RawNode<Log>,
    pub(super) defers_commits: bool,
}

impl RaftNode {
    /// Opens the log that belongs to `state`. `append_bytes` limits how much of the log goes in one message.
    pub(crate) fn open(
        me: NodeId,
        engine: Arc<dyn Engine>,
        prefix: CopyPrefix,
        members: &Members,
        applied: LogPosition,
        (append_bytes, memory): (usize, &LogMemory),
    ) -> Result<RaftNode> {
        let log = Log::open(engine, prefix, conf_change::conf_state(members), applied, memory)?;
        let config = Config {
            applied: applied.index,
            election_tick: LEASE_TICKS,
            // This only has to be above every timeout that is set by rank.
            max_election_tick: 10 * LEASE_TICKS,
            // Entries and heartbeat rounds keep a group alive, so the library's own heartbeats are as rare as it
            // allows.
            heartbeat_tick: LEASE_TICKS - 1,
            max_size_per_msg: append_bytes as u64,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            max_committed_size_per_ready: COMMITTED_BYTES_PER_READY,
            check_quorum: true,
            pre_vote: true,
            ..Config::new(raft_id(me))
        };
        let mut raw = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
            .map_err(|error| DiskError::Invalid(format!("shard {}: {error}", prefix.shard)))?;
        // A node that starts knows of no primary, so it need not refuse candidates for the length of a lease. If the
        // group has a primary, the other voters refuse this node's pre-vote.
        raw.raft.election_elapsed = LEASE_TICKS;
        Ok(RaftNode { raw, defers_commits: false })
    }

    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn term_and_vote(&self) -> (u64, Option<NodeId>) {
        (self.term(), node_id(self.raw.raft.vote))
    }

    pub fn role(&self) -> Role {
        match self.raw.raft.state {
            StateRole::Follower => Role::Secondary,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Primary,
        }
    }

    pub fn is_primary(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    /// The primary of the present term, if this member knows of one.
    pub fn primary(&self) -> Option<NodeId> {
        node_id(self.raw.raft.leader_id)
    }

    /// Gives Raft a message from a peer.
    pub(crate) fn receive(&mut self, from: NodeId, message: RaftMessage) {
        let mut message = messages::inbound(message, from, self.raw.raft.id);
        if message.msg_type == MessageType::MsgAppend {
            self.skip_committed_entries(&mut message);
        }
        self.step(message);
    }

    /// The library ignores an append that begins below the commit index, with its new entries, and does not say so. A replica
    /// that commits by itself can be sent one. The append that remains is one that the primary could have sent.
    fn skip_committed_entries(&self, append: &mut Message) {
        let committed = self.commit_index().saturating_sub(append.index) as usize;
        if (1..append.entries.len()).contains(&committed) {
            let last = &append.entries[committed - 1];
            (append.index, append.log_term) = (last.index, last.term);
            append.entries = append.entries.as_slice()[committed..].into();
        }
    }

    pub(super) fn step(&mut self, message: Message) {
        if let Err(error) = self.raw.step(message) {
            tracing::debug!(shard = self.log().shard(), %error, "Raft dropped a message");
        }
    }

    /// Appends an entry to the primary's log. Returns false if this member is not the primary, or is handing over.
    pub(crate) fn propose(&mut self, data: Vec<u8>) -> bool {
        self.raw.propose(Vec::new(), data).is_ok()
    }

    /// Makes a membership change take effect. Its entry must just have been applied.
    pub(crate) fn change_members(&mut self, old: &Members, new: &Members) -> Result<()> {
        for change in conf_change::changes(old, new) {
            if let Err(error) = self.raw.apply_conf_change(&change) {
                let shard = self.log().shard();
                return Err(DiskError::Invalid(format!("shard {shard} has an impossible group: {error}")));
            }
        }
        Ok(())
    }

    /// Tells Raft that a whole snapshot has arrived, as if `primary` had sent it in one message in `term`. If Raft
    /// wants the snapshot, the next [`Ready`] says so.
    pub(crate) fn offer_snapshot(
        &mut self,
        primary: NodeId,
        term: u64,
        applied: LogPosition,
        members: &Members,
    ) {
        let mut message = Message {
            msg_type: MessageType::MsgSnapshot,
            from: raft_id(primary),
            to: self.raw.raft.id,
            term,
            ..Message::default()
        };
        message.set_snapshot(snapshot_at(applied, conf_change::conf_state(members)));
        self.step(message);
    }

    /// Whether Raft has accepted a snapshot that has not been installed yet.
    pub fn has_pending_snapshot(&self) -> bool {
        self.raw.snap().is_some()
    }
}

/// Elections.
impl RaftNode {
    /// Advances the timers by one tick. Returns whether a timer has fired, which on a secondary starts a campaign.
    pub(crate) fn tick(&mut self) -> bool {
        fail::fail_point!("campaign-before-applying", |_| {
            let log = &mut self.raw.raft.raft_log;
            let applied = std::mem::replace(&mut log.applied, log.committed);
            let has_fired = self.raw.tick();
            self.raw.raft.raft_log.applied = applied;
            has_fired
        });
        self.raw.tick()
    }

    /// The number of ticks since this member last heard from a primary, or began a campaign.
    pub fn election_timer(&self) -> usize {
        self.raw.raft.election_elapsed
    }

    /// Sets the timer without starting a campaign. Only [`RaftNode::tick`] compares the timer with the timeout.
    pub(crate) fn set_election_timer(&mut self, ticks: usize) {
        self.raw.raft.election_elapsed = ticks;
    }

    /// Replaces the random timeout that the library draws whenever the role changes.
    pub(crate) fn set_election_timeout(&mut self, ticks: usize) {
        self.raw.raft.set_randomized_election_timeout(ticks);
    }

    /// Starts a campaign without waiting for the timeout.
    pub(crate) fn campaign(&mut self) {
        _ = self.raw.campaign();
    }

    /// Takes a pre-candidate back to being the candidate that it was in this term, with only its own vote counted.
    pub(crate) fn resume_candidacy(&mut self) {
        let raft = &mut self.raw.raft;
        let me = raft.id;
        assert_eq!(raft.vote, me, "a candidate has voted for itself");
        raft.state = StateRole::Candidate;
        raft.mut_prs().reset_votes();
        raft.mut_prs().record_vote(me, true);
    }

    /// Queues a refusal that carries this member's term, without showing the request to the library.
    pub(crate) fn refuse_pre_vote(&mut self, candidate: NodeId) {
        let refusal = Message {
            msg_type: MessageType::MsgRequestPreVoteResponse,
            to: raft_id(candidate),
            term: self.term(),
            reject: true,
            ..Message::default()
        };
        self.raw.raft.msgs.push(refusal);
    }

    /// Becomes a secondary that knows of no primary, and keeps the term.
    pub(crate) fn step_down(&mut self) {
        let term = self.term();
        self.raw.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Starts a handover, or repeats its last step. The library tells the successor to campaign only once, and a
    /// successor that has a membership change to apply takes no notice. `behind_log` tells it before it has acknowledged the log.
    pub(crate) fn hand_over_to(&mut self, successor: NodeId, behind_log: bool) {
        let has_whole_log = self.peer(successor).is_some_and(|peer| peer.matched() == self.last_index());
        let successor = raft_id(successor);
        let is_repeated = self.raw.raft.lead_transferee == Some(successor);
        self.raw.transfer_leader(successor);
        let must_tell = if has_whole_log { is_repeated } else { behind_log };
        if must_tell {
            self.raw.raft.send_timeout_now(successor);
        }
    }

    /// Steps down, and campaigns at once in a much later term, as the successor in a handover does in the next one.
    pub(crate) fn succeed_itself_in(&mut self, term: u64) {
        self.raw.raft.become_follower(term - 1, raft::INVALID_ID);
        self.step(Message { msg_type: MessageType::MsgTimeoutNow, ..Message::default() });
    }

    pub(crate) fn abort_handover(&mut self) {
        self.raw.raft.abort_leader_transfer();
    }
}

/// The log. Its indexes here include the entries that no [`Ready`] has passed to the [`Log`] yet.
impl RaftNode {
    pub fn log(&self) -> &Log {
        self.raw.store()
    }

    pub(crate) fn log_mut(&mut self) -> &mut Log {
        self.raw.mut_store()
    }

    pub fn first_index(&self) -> u64 {
        self.raw.raft.raft_log.first_index()
    }

    pub fn last_index(&self) -> u64 {
        self.raw.raft.raft_log.last_index()
    }

    pub fn last_position(&self) -> LogPosition {
        LogPosition { term: self.raw.raft.raft_log.last_term(), index: self.last_index() }
    }

    pub fn commit_index(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    /// The log is durable up to this index.
    pub fn synced_index(&self) -> u64 {
        self.raw.raft.raft_log.persisted
    }

    /// The entry at that index. Returns `None` if the log is empty, or a snapshot that is not yet durable has replaced it.
    pub fn synced_position(&self) -> Option<LogPosition> {
        let index = self.synced_index();
        let term = self.raw.raft.raft_log.term(index).ok().filter(|&term| term > 0)?;
        Some(LogPosition { term, index })
    }

    /// The entry at that index, unless it has been applied.
    pub(crate) fn unapplied_entry(&self, index: u64) -> Option<Cow<'_, LogEntry>> {
        let log = &self.raw.raft.raft_log;
        match index.checked_sub(log.unstable.offset) {
            Some(place) => log.unstable.entries.get(place as usize).map(Cow::Borrowed),
            None => self.log().unapplied_entry(index),
        }
    }

    /// Whether a change of members, or a snapshot that may hold one, is on its way to the state machine.
    pub(crate) fn has_unapplied_membership_change(&self) -> bool {
        self.has_pending_snapshot()
            || self.log().has_unapplied_membership_change()
            || self.raw.raft.raft_log.unstable.entries.iter().any(|entry| changes_members(&entry.data))
    }

    /// Raises the commit index to `entry`, if the log has an entry of that index and term. Returns whether it rose.
    pub(crate) fn commit_if_in_log(&mut self, entry: LogPosition) -> bool {
        let log = &mut self.raw.raft.raft_log;
        fail::fail_point!("reminder-commits-any-entry", |_| {
            let index = entry.index.min(log.last_index());
            log.term(index).is_ok_and(|own_term| log.maybe_commit(index, own_term))
        });
        log.maybe_commit(entry.index, entry.term)
    }

    /// Drops from memory the entries that need not be there, and reads those that are soon to be applied.
    pub(crate) fn renew_held_entries(&mut self, committed: u64, is_applying: bool) -> Result<()> {
        let synced = self.synced_index();
        let log = self.log_mut();
        log.settle(synced);
        if is_applying {
            log.load(committed)?
        } else {
            log.release(synced)
        }
        Ok(())
    }

    /// Records how far the state machine has come.
    ///
    /// A snapshot is applied before it is synced, and the library's own call would panic at that. The index cannot be
    /// left behind either, because an election would look for unapplied entries in the log that the snapshot replaced.
    pub(crate) fn set_applied(&mut self, applied: LogPosition) {
        self.log_mut().set_applied(applied);
        if applied.index > self.synced_index() {
            self.raw.raft.raft_log.applied = applied.index;
        } else {
            self.raw.advance_apply_to(applied.index);
        }
    }
}

/// Catching up from a peer that is not the primary.
impl RaftNode {
    /// The term of the entry at `index`, and the term and data of some entries that follow it, up to `last`.
    pub fn entries_after(&self, index: u64, last: u64, max_bytes: usize) -> Option<(u64, Vec<(u64, Bytes)>)> {
        let log = &self.raw.raft.raft_log;
        let (first, unwritten) = (index + 1, &log.unstable);
        if first < log.first_index() {
            return None;
        }
        let end_of_written = unwritten.offset.clamp(first, last + 1);
        let mut entries = match first < end_of_written {
            true => self.log().read_or_keep_error(first..end_of_written, max_bytes as u64)?,
            false => Vec::new(),
        };
        if first + entries.len() as u64 == end_of_written && end_of_written <= last {
            entries.extend_from_slice(unwritten.slice(end_of_written, last + 1));
            raft::util::limit_size(&mut entries, Some(max_bytes as u64));
        }
        Some((log.term(index).ok()?, entries.into_iter().map(|entry| (entry.term, entry.data)).collect()))
    }

    /// Appends and commits entries that follow the commit index. Returns whether that index rose.
    pub(crate) fn append_committed(&mut self, from: NodeId, append: RaftMessage) -> bool {
        let append = messages::inbound(append, from, self.raw.raft.id);
        self.join_term(append.term);
        let log = &mut self.raw.raft.raft_log;
        log.maybe_append(append.index, append.log_term, append.commit, &append.entries);
        log.committed > append.index
    }

    /// Takes a snapshot from a peer that is in `term`. If Raft wants it, the next [`Ready`] says so.
    pub(crate) fn restore_committed(&mut self, term: u64, applied: LogPosition, members: &Members) {
        self.join_term(term);
        self.raw.raft.restore(snapshot_at(applied, conf_change::conf_state(members)));
    }

    /// Ends any campaign, since the log is about to change, and rejects the primaries that the peer knows to be deposed.
    fn join_term(&mut self, term: u64) {
        let timer = self.election_timer();
        self.raw.raft.become_follower(term.max(self.term()), raft::INVALID_ID);
        self.set_election_timer(timer);
    }
}

/// The work that Raft asks for.
impl RaftNode {
    pub fn has_ready(&self) -> bool {
        self.raw.has_ready()
    }

    /// The caller must write what the `Ready` lists, and pass it to [`RaftNode::ready_written`] before any other step.
    pub(crate) fn ready(&mut self) -> Ready {
        self.raw.ready()
    }

    /// Raft may go on while the writes wait for their sync.
    pub(crate) fn ready_written(&mut self, ready: Ready) {
        self.raw.advance_append_async(ready);
    }

    /// The writes of the `Ready` with this number, and of all before it, are durable.
    pub(crate) fn ready_synced(&mut self, number: u64) {
        self.raw.on_persist_ready(number);
        fail::fail_point!("ack-without-majority", self.is_primary(), |_| {
            let log = &mut self.raw.raft.raft_log;
            log.commit_to(log.persisted)
        });
    }

    /// Drops the messages to a peer that no [`Ready`] has taken yet.
    pub(crate) fn drop_messages_to(&mut self, peer: NodeId) {
        self.raw.raft.msgs.retain(|message| message.to != raft_id(peer));
    }
}
