//! Follows the owner's state machine, and takes committed entries and snapshots that do not come in a primary's appends.

use liana_engine::{Result, WriteBatch};
use liana_model::NodeId;
use liana_model::cluster::{LogPosition, Members};
use liana_protocol::peer::raft::RaftMessage;

use crate::raft::Role;
use crate::{Checkpoint, Consensus};

impl Consensus {
    /// Must be called after each entry is applied, with the new members if the entry has changed them.
    pub fn note_applied(&mut self, entry: LogPosition, members: Option<&Members>) -> Result<()> {
        self.applied = entry;
        let former = members.map(|members| std::mem::replace(&mut self.members, members.clone()));
        self.doubt_inquiry_of_large_group();
        former.map_or(Ok(()), |former| self.members_changed(&former))
    }

    /// Must be called in each flush, before entries are applied and after. The owner may apply those up to `committed`.
    pub fn renew_held_entries(&mut self, committed: u64) -> Result<()> {
        self.raft.renew_held_entries(committed, !self.standing.diverged)
    }

    /// Must be called when a flush has applied its last entry. The log then drops those entries from memory.
    pub fn finish_applying(&mut self) {
        self.raft.set_applied(self.applied);
    }

    /// Commits the log up to an entry that is known to be committed, if the log has it. Returns whether the commit index rose.
    pub fn commit_if_in_log(&mut self, entry: LogPosition) -> bool {
        // To raft-rs, an entry that it lacks has term 0, and it would panic at committing such an entry.
        if entry.term == 0 || self.is_primary() || !self.raft.commit_if_in_log(entry) {
            return false;
        }
        // A campaign must end if the commit may change the members. raft-rs does the same when a vote tells it of a commit.
        if self.raft.role() != Role::Secondary && self.raft.log().has_unapplied_membership_change() {
            self.raft.step_down();
        }
        true
    }

    /// Appends and commits entries that a peer has applied. Returns whether the commit index rose.
    pub fn append_committed(&mut self, from: NodeId, append: RaftMessage) -> bool {
        let has_advanced = self.raft.append_committed(from, append);
        self.update_role();
        has_advanced
    }

    /// A whole snapshot has arrived in `term`, on the order of `primary` or else at this member's own request. If Raft wants it,
    /// the next [`Work`](crate::ready::Work) says so.
    pub fn offer_snapshot(&mut self, primary: Option<NodeId>, term: u64, snapshot: Checkpoint) {
        match primary {
            Some(primary) => self.raft.offer_snapshot(primary, term, snapshot.applied, snapshot.members),
            None => self.raft.restore_committed(term, snapshot.applied, snapshot.members),
        }
        self.update_role();
    }

    /// The owner has made the snapshot its state, so an empty log begins after it.
    pub fn note_installed(&mut self, snapshot: Checkpoint, batch: &mut WriteBatch) {
        self.applied = snapshot.applied;
        self.members = snapshot.members.clone();
        self.is_recovered = snapshot.is_recovered;
        self.announcements.audience = None;
        self.raft.log_mut().restart_after_snapshot(snapshot.applied, snapshot.prefix, batch);
    }
}
