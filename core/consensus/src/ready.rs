//! Writes new entries and votes to the log, and sends each message once the log holds what the message promises.
//!
//! Nothing here waits for the disk. The store numbers its syncs, and a flush is told the number of the next one.
//! Whatever must not happen before that sync, such as an acknowledgment or the grant of a vote, is queued with the
//! number, and [`Consensus::synced`] releases it. Meanwhile later flushes go on, and share the sync after that one (group
//! commit).
//!
//! A sync has two steps. The first makes the writes durable, and the second records that they are, so that damage to
//! them cannot pass for a torn write. An acknowledgment waits for both. A vote waits only for the first
//! ([`Consensus::logged`]), which shortens an election on slow disks. Nothing is committed in the new term before a
//! majority has acknowledged an entry of it, and the second step of that sync covers the vote too.

pub(crate) mod syncs;

use liana_engine::WriteBatch;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, RaftMessage, RaftMessageKind};

use self::syncs::{Messages, UnsyncedReady};
use crate::Consensus;
use crate::entry_clock::EntryClock;
use crate::raft::{self, Outbound, Ready, SenderState};

/// What one flush must do for Raft. It must reach [`Consensus::write_work`] before Raft takes another message.
#[must_use]
pub struct Work {
    ready: Ready,
    at_once: Messages,
    after_sync: Messages,
    snapshot_receivers: Vec<NodeId>,
}

impl Work {
    /// The peers that the log cannot bring up to date.
    pub fn snapshot_receivers(&self) -> &[NodeId] {
        &self.snapshot_receivers
    }

    /// Whether Raft has accepted a snapshot, which the owner must install before the work is written.
    pub fn has_snapshot(&self) -> bool {
        !self.ready.snapshot().is_empty()
    }

    /// The index from which new entries replace or continue the log.
    pub fn first_appended(&self) -> Option<u64> {
        self.ready.entries().first().map(|entry| entry.index)
    }

    /// The index up to which entries may now be applied, if it has risen.
    pub fn take_committed(&mut self) -> Option<u64> {
        self.ready.take_committed_entries().last().map(|entry| entry.index)
    }
}

impl Consensus {
    /// Whether a power cut would leave the member in its present term.
    pub fn has_synced_term(&self) -> bool {
        self.syncs.synced_term >= self.raft.term()
    }

    /// Releases the votes that waited for the first step of the syncs up to number `sync`. Returns whether there were any.
    pub fn logged(&mut self, sync: u64, connections: &mut Connections) -> bool {
        let is_due = |ready: &&UnsyncedReady| ready.sync <= sync && !ready.has_data;
        let count = self.syncs.unsynced.iter().take_while(is_due).count();
        if count > 0 {
            self.syncs.unconfirmed_vote = Some(self.syncs.unsynced[count - 1].sync);
            self.release(count, connections);
            self.count_early_votes();
        }
        count > 0
    }

    /// Releases the work that waited for the syncs up to number `sync`. Returns whether more waits for a later sync.
    pub fn synced(&mut self, sync: u64, connections: &mut Connections) -> bool {
        self.release(self.syncs.unsynced.iter().take_while(|ready| ready.sync <= sync).count(), connections);
        self.syncs.unconfirmed_vote.take_if(|needed| *needed <= sync);
        self.restart.synced(sync);
        self.count_early_votes();
        self.count_recovering_acknowledgments();
        self.awaits_sync()
    }

    fn release(&mut self, count: usize, connections: &mut Connections) {
        let mut announcement = None;
        for _ in 0..count {
            let synced = self.syncs.unsynced.pop_front().expect("the caller has counted these");
            self.syncs.synced_term = synced.term;
            self.syncs.synced_vote = (synced.term, synced.vote);
            self.raft.ready_synced(synced.ready_number);
            self.send_synced(synced.messages, connections);
            announcement = synced.announcement.or(announcement);
        }
        if let Some(entry) = announcement {
            self.announce(entry, connections);
        }
    }

    pub fn awaits_sync(&self) -> bool {
        !self.syncs.unsynced.is_empty() || self.syncs.unconfirmed_vote.is_some() || self.restart.awaits_sync()
    }

    /// Must be called in each flush of a primary, before [`Consensus::take_work`].
    pub fn note_own_commit(&mut self, now: Now) {
        if self.covers_earlier_terms(self.raft.commit_index()) {
            self.freshness.note_commit(self.raft.commit_index(), now.steady);
        }
    }

    /// Whether a primary's commit index shows what is committed. Until it reaches an entry of the primary's own term, it may be
    /// below writes that a predecessor has acknowledged.
    fn covers_earlier_terms(&self, commit: u64) -> bool {
        fail::fail_point!("inherited-commit-index-is-current", |_| true);
        self.raft.log().term_at(commit) == Some(self.raft.term())
    }

    /// Must be called in each flush, once its entries are applied, which may allow a withheld acknowledgment.
    pub fn finish_flush(&mut self, connections: &mut Connections) {
        self.send_synced(Vec::new(), connections);
        self.freshness.note_applied(self.applied.index);
        self.assert_invariants();
    }

    /// The work that Raft asks for, if any. Each message says whether the member was recovering when Raft made it.
    pub fn take_work(&mut self, now: Now) -> Option<Work> {
        self.takeover.entry_clock.advance(now);
        if !self.raft.has_ready() {
            return None;
        }
        let mut ready = self.raft.ready();
        if ready.entries().iter().any(|entry| !entry.data.is_empty()) || !ready.snapshot().is_empty() {
            self.takeover.entry_clock = EntryClock::ChangedAfter(now.steady);
        }
        let sender = SenderState {
            history: self.history(),
            rebuilding: self.is_rebuilding(),
            recovery_nonce: self.is_recovering().then_some(self.boot_nonce),
            replicated: self.replicated,
        };
        let mut snapshot_receivers = Vec::new();
        let [at_once, after_sync] = [ready.take_messages(), ready.take_persisted_messages()].map(|raw| {
            let mut messages = Vec::with_capacity(raw.len());
            for (to, outbound) in raw.into_iter().filter_map(|message| raft::outbound(message, sender)) {
                match outbound {
                    Outbound::Snapshot => snapshot_receivers.push(to),
                    Outbound::Message(mut message) => {
                        message.stamp = match message.kind {
                            RaftMessageKind::Append => {
                                self.timestamp_of(to).filter(|_| self.covers_earlier_terms(message.commit))
                            }
                            _ => Some(now.steady),
                        };
                        messages.push((to, message));
                    }
                }
            }
            messages
        });
        Some(Work { ready, at_once, after_sync, snapshot_receivers })
    }

    /// Writes the vote and the new entries. `sync` is the number of the next sync. Returns whether the work needs it.
    pub fn write_work(
        &mut self,
        work: Work,
        sync: u64,
        batch: &mut WriteBatch,
        connections: &mut Connections,
        now: Now,
    ) -> bool {
        let Work { mut ready, at_once, after_sync, .. } = work;
        assert!(at_once.is_empty(), "what needs no sync has been sent");
        assert!(ready.committed_entries().is_empty(), "the owner has taken the committed entries");
        let has_data = !ready.snapshot().is_empty() || !ready.entries().is_empty();
        if let Some(hard_state) = ready.hs() {
            self.raft.log_mut().save_vote(hard_state, batch);
        }
        if self.is_primary() {
            let term = self.raft.term();
            self.raft.log_mut().save_led_term(term, batch);
        }

        let announcement = ready.entries().last().and_then(|last| self.entry_to_announce(last));
        self.raft.log_mut().append(ready.take_entries(), batch);

        let needs_sync = ready.must_sync();
        let ready_number = ready.number();
        self.raft.ready_written(ready);
        let (term, vote) = self.raft.term_and_vote();
        match self.sync_to_wait_for(needs_sync, sync) {
            Some(sync) => self.syncs.unsynced.push_back(UnsyncedReady {
                sync,
                written_at: now.steady,
                ready_number,
                term,
                vote,
                has_data,
                messages: after_sync,
                announcement,
            }),
            None => {
                self.raft.ready_synced(ready_number);
                self.send_synced(after_sync, connections);
            }
        }
        needs_sync
    }

    /// A `Ready` that needs no sync of its own must still not overtake an earlier one that is waiting.
    fn sync_to_wait_for(&mut self, needs_sync: bool, next_sync: u64) -> Option<u64> {
        fail::fail_point!("ack-before-fsync", |_| {
            self.syncs.synced_term = self.raft.term();
            None
        });
        if needs_sync { Some(next_sync) } else { self.syncs.unsynced.back().map(|earlier| earlier.sync) }
    }

    /// Leaves in the work the messages that must wait for its sync.
    pub fn send_what_needs_no_sync(&mut self, work: &mut Work, connections: &mut Connections) {
        let (mut at_once, after_sync) = (std::mem::take(&mut work.at_once), &mut work.after_sync);
        // A sole voter is the primary before its term is on disk. If it sent entries and then lost power, it would be
        // the primary of the same term again, and a learner would take different entries for the same ones.
        if self.raft.term() > self.syncs.synced_term {
            after_sync.append(&mut at_once);
        }
        // If damage took the term from every voter that had it, the term could be used again. A voter that gets an entry
        // prevents that, since the next election needs its vote. A learner would take different entries for the same ones.
        if self.syncs.unconfirmed_vote.is_some() {
            let is_for_learner = |(to, message): &mut (NodeId, RaftMessage)| {
                !message.entries.is_empty() && !self.members().is_voter(*to)
            };
            after_sync.extend(at_once.extract_if(.., is_for_learner));
        }
        // A candidate asks for votes while its own vote is being synced, and counts them only afterwards. A pre-vote
        // promises nothing, so it need not wait for the last entries of the primary that has been lost.
        let promises_nothing = |(_, message): &mut (NodeId, RaftMessage)| {
            use RaftMessageKind::*;
            matches!(message.kind, Vote | HandoverVote | PreVote | PreVoteResponse)
        };
        at_once.extend(after_sync.extract_if(.., promises_nothing));
        self.send_all(at_once, connections);
    }

    /// Raft is told of each message that is dropped, and sends its entries again later.
    pub(super) fn send_all(&mut self, messages: Messages, connections: &mut Connections) {
        let has_lost_quorum =
            self.as_primary.as_ref().is_some_and(|primary| primary.quorum_check.has_failed());
        let (relays, mut orders) = (self.choose_relays(&messages, connections), Vec::new());
        for (place, (to, message)) in messages.into_iter().enumerate() {
            let must_drop = has_lost_quorum || (!message.entries.is_empty() && connections.is_congested(to));
            let message = match relays.get(&place).filter(|_| !must_drop) {
                Some(&relay) => {
                    let (outline, order) = Consensus::split_append(to, message);
                    orders.push((relay, order));
                    outline
                }
                None => GroupMessage::Raft(message),
            };
            if must_drop || !self.send(to, message, connections) {
                self.raft.report_unreachable(to);
            }
        }
        orders.into_iter().for_each(|(relay, order)| _ = self.send(relay, order, connections));
    }
}
