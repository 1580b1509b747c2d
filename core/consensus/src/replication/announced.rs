//! What a member knows of the voters' [announcements](super::announcements).

use liana_model::NodeId;
use liana_model::cluster::Members;
use liana_protocol::peer::raft::EntryId;

/// A replica that is further behind than this many announcements learns of the commit with the entries.
const MAX_EARLY: usize = 16;

#[derive(Default)]
pub struct Announcements {
    term: u64,
    /// For each voter, the last entry of that term that it has announced, and that this member's log has too.
    synced: Vec<(NodeId, u64)>,
    /// The announcements whose entries have not arrived.
    pub early: Vec<(NodeId, EntryId)>,
    /// A primary, and the replicas that this voter tells of that primary's entries.
    pub audience: Option<(NodeId, Vec<NodeId>)>,
}

impl Announcements {
    pub fn note(&mut self, voter: NodeId, term: u64, index: u64) {
        if std::mem::replace(&mut self.term, term) != term {
            self.synced.clear();
        }
        self.synced.retain(|&(other, _)| other != voter);
        self.synced.push((voter, index));
    }

    pub fn keep_early(&mut self, voter: NodeId, entry: EntryId) {
        if self.early.len() == MAX_EARLY {
            self.early.remove(0);
        }
        self.early.push((voter, entry));
    }

    /// The last entry that a majority has announced.
    pub fn on_majority(&self, members: &Members) -> Option<u64> {
        let indexes = self.synced.iter().map(|&(_, index)| index);
        fail::fail_point!("any-announcement-commits", |_| indexes.clone().max());
        let has = |voter, index| self.synced.iter().any(|&(other, last)| other == voter && last >= index);
        indexes.filter(|&index| members.is_quorum(|voter| has(voter, index))).max()
    }

    /// The peer may have restarted with a shorter log, and the fastest majority may now be another.
    pub fn connection_changed(&mut self, peer: NodeId) {
        self.synced.retain(|&(voter, _)| voter != peer);
        self.early.retain(|&(voter, _)| voter != peer);
        self.audience = None;
    }
}
