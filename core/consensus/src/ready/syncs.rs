//! The work that [waits for a sync](super).

use std::collections::VecDeque;

use liana_model::{Millis, NodeId};
use liana_protocol::peer::raft::{EntryId, RaftMessage};

/// Messages, each with its recipient.
pub type Messages = Vec<(NodeId, RaftMessage)>;

/// What remains to be done for one of Raft's `Ready`s when its writes have been synced.
pub(super) struct UnsyncedReady {
    /// The number of the sync that covers the writes.
    pub(super) sync: u64,
    pub(super) written_at: Millis,
    pub(super) ready_number: u64,
    /// Raft's term at the time of the writes.
    pub(super) term: u64,
    pub(super) vote: Option<NodeId>,
    /// The writes include entries or a snapshot, and not just a term and a vote.
    pub(super) has_data: bool,
    pub(super) messages: Messages,
    /// The last of the entries, if it must be [announced](crate::replication::announcements).
    pub(super) announcement: Option<EntryId>,
}

/// What has been written, and is not yet known to be durable.
#[derive(Default)]
pub struct Syncs {
    /// Oldest first.
    pub(super) unsynced: VecDeque<UnsyncedReady>,
    /// The highest term that a sync has covered since the member was opened.
    pub(super) synced_term: u64,
    /// The term and the vote that the disk is known to have.
    pub(crate) synced_vote: (u64, Option<NodeId>),
    /// The sync that has saved the term or the vote, until its second step is done.
    pub(super) unconfirmed_vote: Option<u64>,
}

impl Syncs {
    pub fn new(synced_vote: (u64, Option<NodeId>)) -> Syncs {
        Syncs { synced_vote, ..Syncs::default() }
    }

    pub fn assert_invariants(&self, term: u64) {
        assert!(self.synced_term <= term, "the term never falls");
        debug_assert!(
            self.unsynced.iter().is_sorted_by_key(|ready| ready.sync),
            "no work overtakes earlier work"
        );
    }

    pub fn oldest_write(&self) -> Option<Millis> {
        self.unsynced.front().map(|oldest| oldest.written_at)
    }

    pub fn waiting_messages(&self) -> impl Iterator<Item = &(NodeId, RaftMessage)> {
        self.unsynced.iter().flat_map(|unsynced| &unsynced.messages)
    }

    pub fn drop_messages_to(&mut self, peer: NodeId) {
        for unsynced in &mut self.unsynced {
            unsynced.messages.retain(|(to, _)| *to != peer);
        }
    }
}
