//! Log replication, including the rule that limits when a recovering voter's acknowledgment counts.

use super::{Body, Config, Entry, Index, Log, Membership, Message, Nonce, Replica, Role};
use crate::Rule;
use crate::node_set::Node;

/// What a primary knows of one peer, in this term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Progress {
    /// The index up to which the peer counts towards a majority.
    pub matched: Index,
    /// The highest index that the peer says it has.
    pub acknowledged: Index,
    /// The peer's boot nonce, if the peer's last message said that it was recovering.
    pub recovering: Option<Nonce>,
    /// Whether the peer's last message said that it was rebuilding.
    pub rebuilding: bool,
}

/// The primary's side.
impl Replica {
    /// Appends an entry, which carries the nonce of every peer that is known to be recovering.
    pub fn propose(&mut self, config: Config, restores_voters: bool) {
        let nonces =
            config.nodes.filter(|peer| self.progress[peer.index()].recovering == Some(Nonce::Current));
        self.disk.log.push(Entry { term: self.disk.term, nonces, restores_voters });
        self.advance_commit(config);
    }

    /// Whether a sole voter may restore the other voters, which it does once a majority has caught up.
    pub fn may_restore_voters(&self, config: Config) -> bool {
        let has_caught_up = |peer: Node| {
            let progress = self.progress[peer.index()];
            progress.recovering.is_none() && progress.matched > 0
        };
        self.disk.membership == Membership::SoleVoter
            && config.nodes.filter(has_caught_up).with(config.me).is_majority_of(config.nodes)
    }

    /// Forgets what the peer acknowledged, because the peer has restarted and may have lost it.
    pub fn forget_progress(&mut self, peer: Node) {
        self.progress[peer.index()] = Progress::default();
        self.announced[peer.index()] = 0;
    }

    pub(super) fn count_acknowledgment(&mut self, config: Config, message: &Message, index: Index) {
        if self.role != Role::Primary {
            return;
        }
        let progress = &mut self.progress[message.from.index()];
        if message.recovering.is_some() && message.recovering != progress.recovering {
            *progress = Progress::default();
        }
        if message.recovering.is_none() || !config.rules.has(Rule::AcknowledgmentFilter) {
            progress.matched = progress.matched.max(index);
        }
        progress.acknowledged = match message.recovering {
            Some(_) => progress.acknowledged.max(index),
            None => progress.matched,
        };
        progress.recovering = message.recovering;
        progress.rebuilding = message.rebuilding;
        // The second count is needed because advancing the commit index raises what recovering peers may
        // count for.
        self.count_recovering_peers(config);
        self.advance_commit(config);
        self.count_recovering_peers(config);
    }

    /// A recovering peer counts only for entries that are committed already, or that every voter has.
    fn count_recovering_peers(&mut self, config: Config) {
        let voters = self.voters(config);
        let not_rebuilding = voters.filter(|voter| !self.progress[voter.index()].rebuilding);
        let mut ceiling = self.disk.commit;
        if not_rebuilding.is_majority_of(voters) || !config.rules.has(Rule::IntactMajorityAcknowledges) {
            let acknowledged =
                voters.without(config.me).iter().map(|peer| self.progress[peer.index()].acknowledged);
            ceiling = ceiling.max(acknowledged.min().unwrap_or(0));
        }
        for progress in &mut self.progress {
            progress.matched = progress.matched.max(progress.acknowledged.min(ceiling));
        }
    }

    /// Raft's rule: an entry of the primary's own term is committed once a majority has it.
    fn advance_commit(&mut self, config: Config) {
        for index in self.disk.commit + 1..=self.disk.last_index() {
            let holders = config.nodes.filter(|peer| self.progress[peer.index()].matched >= index);
            let is_own_term = self.disk.log[usize::from(index - 1)].term == self.disk.term;
            if is_own_term && holders.with(config.me).is_majority_of(self.voters(config)) {
                self.commit(config, index);
            }
        }
    }
}

/// The secondary's side.
impl Replica {
    pub(super) fn may_announce(&self, config: Config) -> bool {
        config.announcements
            && self.disk.membership == Membership::Voter
            && self.disk.last_index() > 0
            && self.disk.last().0 == self.disk.term
            && (!self.recovering || !config.rules.has(Rule::AnnouncementFilter))
    }

    /// An announcement that comes before its entry waits for it, which is the same as a delay.
    pub(super) fn count_announcement(&mut self, config: Config, message: &Message, index: Index) {
        let has_entry =
            self.disk.log.get(usize::from(index - 1)).is_some_and(|entry| entry.term == message.term);
        if message.term != self.disk.term
            || self.role == Role::Primary
            || !has_entry
            || index <= self.disk.commit
        {
            return;
        }
        self.announced[message.from.index()] = index;
        let mut holders = config.nodes.filter(|peer| self.announced[peer.index()] >= index);
        holders.set(config.me, self.may_announce(config));
        if self.disk.membership == Membership::Voter && holders.is_majority_of(config.nodes) {
            self.commit(config, index);
        }
    }

    pub(super) fn append(&mut self, config: Config, entries: Log, commit: Index) -> Body {
        self.become_secondary();
        let committed = usize::from(self.disk.commit);
        // Like raft-rs, the replica neither checks nor replaces the entries that it has committed.
        for (position, &entry) in entries.iter().enumerate().skip(committed) {
            if self.disk.log.get(position).is_none_or(|own| own.term != entry.term) {
                self.disk.log.truncate(position);
                self.disk.log.push(entry);
            }
        }
        self.commit(config, commit);
        if !config.rules.has(Rule::BootNonce) && commit > 0 && self.disk.last().0 == self.disk.term {
            self.finish_recovering();
        }
        Body::Acknowledged { index: self.disk.commit.max(entries.len() as Index) }
    }

    /// A snapshot replaces the log, unless the log already has the snapshot's last entry.
    pub(super) fn install_snapshot(&mut self, config: Config, entries: Log) -> Body {
        self.become_secondary();
        let last = entries.len() - 1;
        if last >= usize::from(self.disk.commit) {
            if self.disk.log.get(last).is_none_or(|own| own.term != entries[last].term) {
                self.disk.log = entries;
            }
            self.commit(config, entries.len() as Index);
        }
        Body::Acknowledged { index: self.disk.commit }
    }

    pub(super) fn answer_heartbeat(&mut self, config: Config, commit: Index) -> Body {
        self.become_secondary();
        self.commit(config, self.heartbeat_commit(config, commit));
        Body::Acknowledged { index: 0 }
    }

    /// The commit index that the replica accepts from a heartbeat. That index relies on the replica's earlier
    /// acknowledgments. A replica that was reset while its connections stayed open may now hold different
    /// entries at those indexes, so a rebuilding replica ignores it.
    pub(super) fn heartbeat_commit(&self, config: Config, commit: Index) -> Index {
        if self.disk.rebuilding && config.rules.has(Rule::RebuildingIgnoresHeartbeatCommit) {
            0
        } else {
            commit
        }
    }
}
