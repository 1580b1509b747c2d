//! Whether a primary still hears from a majority.
//!
//! A peer answers only once its sync is done, so a slow disk would look like a broken link. Replacing the primary would
//! not help then, since an election needs the same disks. A peer whose answer is waiting for its disk therefore says so.

use std::collections::BTreeSet;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::GroupMessage;

use super::envelope::raft_id;
use super::state::{Office, Replica};
use super::timers::TICK;
use crate::state::Members;

/// A healthy majority answers every third tick.
const DEAF_AFTER_TICKS: usize = 7;

#[derive(Default)]
pub struct Hearing {
    answered: BTreeSet<NodeId>,
    silent_ticks: usize,
}

impl Hearing {
    /// Raft takes up to two leases to step down, and all that while each message would put off the
    /// election of a leader that can hear. So a deaf one says nothing.
    pub fn is_deaf(&self) -> bool {
        self.silent_ticks >= DEAF_AFTER_TICKS
    }

    pub fn tick(&mut self, me: NodeId, members: &Members) {
        self.silent_ticks += 1;
        if members.is_quorum(|voter| voter == me || self.answered.contains(&voter)) {
            *self = Hearing::default();
        }
    }
}

impl Office {
    /// An answer that has waited for a sync has an older stamp than the notice that overtook it.
    pub(super) fn hear(&mut self, from: NodeId, stamp: Option<Millis>) {
        self.hearing.answered.insert(from);
        if let Some(stamp) = stamp {
            let latest = self.stamps.entry(from).or_default();
            *latest = stamp.max(*latest);
        }
    }
}

impl Replica {
    /// To be called on each beat. It sends nothing while the disk is quick.
    pub(super) fn report_slow_sync(&self, links: &mut Connections, now: Now) {
        let is_slow = self.unsynced.front().is_some_and(|oldest| now.since(oldest.since) >= TICK);
        if let Some(primary) = self.primary().filter(|_| is_slow && !self.is_primary()) {
            self.send(primary.node, GroupMessage::Syncing { term: primary.term, stamp: now.steady }, links);
        }
    }

    pub(super) fn hear_syncing(&mut self, from: NodeId, term: u64, stamp: Millis) {
        let office = self.office.as_mut().filter(|office| office.term == term);
        if let Some((office, peer)) = office.zip(self.raft.raft.mut_prs().get_mut(raft_id(from))) {
            office.hear(from, Some(stamp));
            peer.recent_active = true;
        }
    }
}
