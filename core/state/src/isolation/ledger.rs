//! What a shard tells the [ledgers](liana_model::ledger) of its followers, and what it stores for those that start later.

use liana_model::command::OutboxPayload;
use liana_model::format::Format;
use liana_model::isolation::Step;
use liana_model::ledger::{
    AppliedBlock, BlockId, Holds, Items, Note, OLD_LOCK, Opening, Peer, has_new_objects,
};
use liana_model::{Id, Key, ShardId, Version};

use crate::StateMachine;
use crate::applier::Applier;

impl Applier<'_> {
    /// Before format 14, a block with a new object counts as writing every item.
    pub(super) fn listed(&self, items: Items) -> Items {
        if self.applied.format < Format::BOUNDED && has_new_objects(&items) { None } else { items }
    }

    /// Adds an object that the block has made to its note.
    pub fn note_new_object(&mut self, id: Id) {
        if let Some(Note::Applied(AppliedBlock { items: Some(items), .. })) =
            self.isolation.sequels.notes.last_mut()
            && let Err(place) = items.binary_search(&Key::object(id))
        {
            items.insert(place, Key::object(id));
        }
    }

    /// Must come before the block's writes.
    pub(super) fn note_block(&mut self, block: AppliedBlock) {
        for &(other, needs) in block.needs.iter().filter(|it| it.0 != self.prefix.shard) {
            self.isolation.change_peer(other, |peer| peer.needs = peer.needs.max(needs));
        }
        if let Some((to, row)) = block.unconfirmed {
            self.isolation.change_peer(to, |peer| peer.unconfirmed = Some(row));
        }
        self.isolation.sequels.notes.push(Note::Applied(block));
    }

    /// Begins an isolated block that takes one step. If it has another end, each of its writes will make one row for that.
    pub fn note_block_of_one_step(&mut self, items: Items, writes: usize, other_end: Option<ShardId>) {
        let (here, version, items) = (self.prefix.shard, self.next_version(), self.listed(items));
        let unconfirmed = other_end.map(|to| {
            let step = Step::Pair { rows: writes, version, items: items.clone() };
            (to, self.push_to_outbox(to, OutboxPayload::Step(Box::new(step))))
        });
        let needs = vec![(here, version)];
        self.note_block(AppliedBlock { id: (here, version), version, items, needs, unconfirmed });
    }

    /// Begins the inverses of such a block.
    pub(super) fn note_other_end(&mut self, id: BlockId, items: Items) {
        fail::fail_point!("atomic-inverses-need-nothing", |_| ());
        let version = self.applied.watermark.version;
        let needs = vec![id, (self.prefix.shard, version)];
        self.note_block(AppliedBlock { id, version, items, needs, unconfirmed: None });
    }

    /// The shard `to` had applied the rows up to `through` by its `version`.
    pub fn note_confirmed(&mut self, to: ShardId, through: u64, version: Version) {
        if self.isolation.peers.get(&to).is_some_and(|peer| peer.unconfirmed.is_some()) {
            self.isolation.change_peer(to, |peer| {
                *peer = Peer {
                    needs: peer.needs.max(version),
                    unconfirmed: peer.unconfirmed.filter(|&row| row > through),
                }
            });
            self.isolation.sequels.notes.push(Note::Confirmed { to, through, version });
        }
    }
}

impl StateMachine {
    /// Whether a block of one pair has rows for that shard which have not been trimmed.
    pub fn has_unconfirmed_pair(&self, to: ShardId) -> bool {
        self.isolation.peers.get(&to).is_some_and(|peer| peer.unconfirmed.is_some())
    }

    pub fn opening_of_ledger(&self) -> Opening {
        let peers = self.isolation.peers.iter().map(|(&shard, &peer)| (shard, peer)).collect();
        Opening { version: self.applied.watermark.version, peers, holds: self.holds() }
    }

    pub fn holds(&self) -> Holds {
        let now = self.applied.watermark.age.saturating_add(self.isolation.stopped);
        let mut holds = Holds::default();
        for piece in self.isolation.pieces.values() {
            let Some(hold) = piece.hold.as_ref().filter(|hold| hold.is_accepted) else { continue };
            match &piece.roles.items {
                Some(items)
                    if now.saturating_sub(piece.since) >= OLD_LOCK
                        && !has_new_objects(&piece.roles.items) =>
                {
                    holds.old.extend(items.iter().map(|&item| (item, hold.granted_at)))
                }
                _ => holds.earliest = Some(hold.granted_at.min(holds.earliest.unwrap_or(Version::MAX))),
            }
        }
        holds.old.sort_unstable();
        holds.old.dedup_by_key(|(item, _)| *item);
        holds
    }

    /// A recovery has renumbered the outbox's rows, or dropped some, so any that is left may be of a block of one pair.
    pub(super) fn renumber_unconfirmed_pairs(&mut self) {
        for to in self.isolation.peers.keys_where(|_, peer| peer.unconfirmed.is_some()) {
            let last_row = self.backlogs.get(&to).map(|backlog| backlog.issued);
            self.isolation.change_peer(to, |peer| peer.unconfirmed = last_row);
        }
    }
}
