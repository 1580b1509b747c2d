//! One shard's recent blocks, indexed by their items.

use std::collections::VecDeque;

use super::forgotten::{AppliedAt, ForgottenNeeds};
use super::judge::Sighting;
use super::{AppliedBlock, BlockId, Holds, Note, Notes, Opening, REMEMBERED_FOR, raise};
use crate::{Key, Map, ShardId, Version};

/// A ledger forgets its oldest blocks early if they name more items than this in all. It then takes 2 to 4 MiB.
const MAX_LISTED_ITEMS: usize = 16_384;
/// Beyond this many blocks that one shard has yet to confirm, the forgotten ones are merged, and confirmed with the last of them.
const MAX_UNCONFIRMED: usize = 256;
/// What a block of one pair needs of the other shard until it is confirmed. No answer is safe for it.
pub(super) const UNCONFIRMED: Version = Version::MAX;

/// What a follower knows of one shard's isolated blocks.
#[derive(Debug)]
pub struct Ledger {
    shard: ShardId,
    /// Every block that is not in `blocks` was applied by this version, or has not been by `through`.
    pub(super) start: Version,
    pub(super) through: Version,
    holds: Holds,
    /// Each with its Unix time, oldest first. They are numbered from `first`.
    blocks: VecDeque<(AppliedBlock, u64)>,
    first: u64,
    by_item: Map<Key, VecDeque<u64>>,
    listed_items: usize,
    forgotten: ForgottenNeeds,
    /// The blocks that each shard has yet to confirm, oldest first.
    unconfirmed: Map<ShardId, VecDeque<Unconfirmed>>,
}

#[derive(Debug)]
struct Unconfirmed {
    /// The sequence number of the block's first row.
    row: u64,
    number: u64,
    applied_at: AppliedAt,
}

impl Ledger {
    /// Starts a ledger. It can judge the states from the opening's version on.
    pub fn open(shard: ShardId, Opening { version, peers, holds }: Opening) -> Ledger {
        let mut ledger = Ledger {
            shard,
            start: version,
            through: version,
            holds,
            blocks: VecDeque::new(),
            first: 1,
            by_item: Map::default(),
            listed_items: 0,
            forgotten: ForgottenNeeds::default(),
            unconfirmed: Map::default(),
        };
        for (other, peer) in peers {
            let applied_at = AppliedAt::default();
            ledger.raise_forgotten(other, peer.needs, applied_at);
            let waiting = |row| VecDeque::from([Unconfirmed { row, number: 0, applied_at }]);
            ledger.unconfirmed.extend(peer.unconfirmed.map(|row| (other, waiting(row))));
        }
        ledger
    }

    /// Takes the stream's next notes.
    pub fn add(&mut self, Notes { through, wall_us, notes, holds }: Notes) {
        for note in notes {
            match note {
                Note::Applied(block) => self.add_block(block, wall_us),
                Note::Confirmed { to, through, version } => self.confirm(to, through, version),
            }
        }
        self.holds = holds;
        self.advance(through, wall_us);
    }

    /// Notes that the stream has come to this version and this Unix time.
    pub fn advance(&mut self, version: Version, wall_us: u64) {
        self.through = self.through.max(version);
        let is_old = |at_us: u64| wall_us.abs_diff(at_us) > REMEMBERED_FOR * 1000;
        while self.blocks.front().is_some_and(|it| is_old(it.1)) || self.listed_items > MAX_LISTED_ITEMS {
            self.forget_oldest();
        }
        self.forgotten.settle(is_old);
        // The tables would keep the size of their busiest moment.
        if self.blocks.is_empty() {
            (self.blocks, self.by_item) = Default::default();
        }
    }

    /// If no block has written the item since it was sighted, the answer still has all of them, so it outlasts what is forgotten
    /// next. [`Sighting::has`] then no longer holds for other writes.
    pub fn renew(&self, sighting: &mut Sighting) {
        let Sighting { key, has, .. } = *sighting;
        if has >= self.start && self.writes(key).next().is_none_or(|block| block.version <= has) {
            sighting.has = has.max(self.through);
        }
    }

    fn add_block(&mut self, block: AppliedBlock, wall_us: u64) {
        let number = self.first + self.blocks.len() as u64;
        for &item in block.items.iter().flatten() {
            self.by_item.entry(item).or_default().push_back(number);
        }
        if let Some((to, row)) = block.unconfirmed {
            let applied_at = AppliedAt { version: block.version, wall_us };
            self.unconfirmed.entry(to).or_default().push_back(Unconfirmed { row, number, applied_at });
        }
        self.listed_items += weight(&block);
        let is_listed = block.items.is_some();
        self.blocks.push_back((block, wall_us));
        while !is_listed && !self.blocks.is_empty() {
            self.forget_oldest();
        }
    }

    fn confirm(&mut self, to: ShardId, through: u64, version: Version) {
        let mut waiting = self.unconfirmed.remove(&to).unwrap_or_default();
        let confirmed = waiting.partition_point(|it| it.row <= through);
        for Unconfirmed { number, applied_at, .. } in waiting.drain(..confirmed) {
            match number.checked_sub(self.first) {
                Some(place) => {
                    let (block, _) = &mut self.blocks[place as usize];
                    block.unconfirmed = None;
                    raise(&mut block.needs, to, version);
                }
                None => self.raise_forgotten(to, version, applied_at),
            }
        }
        self.unconfirmed.extend((!waiting.is_empty()).then_some((to, waiting)));
    }

    fn forget_oldest(&mut self) {
        let (block, wall_us) = self.blocks.pop_front().expect("only a block is old, or lists items");
        self.first += 1;
        self.start = self.start.max(block.version);
        self.listed_items -= weight(&block);
        for item in block.items.iter().flatten() {
            if self.by_item.get_mut(item).is_some_and(|all| all.pop_front().is_some() && all.is_empty()) {
                self.by_item.remove(item);
            }
        }
        if let Some(waiting) = block.unconfirmed.and_then(|(to, _)| self.unconfirmed.get_mut(&to))
            && waiting.len() > MAX_UNCONFIRMED
            && waiting[1].number < self.first
        {
            waiting[1].applied_at = waiting[0].applied_at;
            waiting.pop_front();
        }
        let applied_at = AppliedAt { version: block.version, wall_us };
        block.needs.into_iter().for_each(|(other, needs)| self.raise_forgotten(other, needs, applied_at));
    }

    fn raise_forgotten(&mut self, other: ShardId, needs: Version, by: AppliedAt) {
        fail::fail_point!("atomic-forgotten-blocks-need-nothing", |_| ());
        if other != self.shard {
            self.forgotten.raise(other, needs, by);
        }
    }

    /// Whether the forgotten blocks need anything of any shard.
    #[inline]
    pub(super) fn has_forgotten_needs(&self) -> bool {
        !self.forgotten.is_empty() || !self.unconfirmed.is_empty()
    }

    /// What the forgotten blocks need of another shard.
    #[inline]
    pub(super) fn forgotten_needs(&self, other: ShardId) -> Version {
        if self.has_forgotten_unconfirmed(other, Version::MAX) {
            UNCONFIRMED
        } else {
            self.forgotten.of(other)
        }
    }

    /// The same for the blocks that a state of this version may show.
    pub(super) fn forgotten_needs_through(&self, version: Version) -> impl Fn(ShardId) -> Version {
        let needs = self.forgotten.through(version);
        move |other| match self.has_forgotten_unconfirmed(other, version) {
            true => UNCONFIRMED,
            false => needs.get(usize::from(other)).copied().unwrap_or(0),
        }
    }

    #[inline]
    fn has_forgotten_unconfirmed(&self, other: ShardId, through: Version) -> bool {
        let is_such = |it: &Unconfirmed| it.number < self.first && it.applied_at.version <= through;
        !self.unconfirmed.is_empty() && self.unconfirmed.get(&other).is_some_and(|all| is_such(&all[0]))
    }

    /// How many of the remembered blocks write the item, which may lie on any shard.
    #[inline]
    pub(super) fn count_writes(&self, item: Key) -> usize {
        if self.by_item.is_empty() { 0 } else { self.by_item.get(&item).map_or(0, VecDeque::len) }
    }

    /// Those blocks, newest first.
    pub(super) fn writes(&self, item: Key) -> impl Iterator<Item = &AppliedBlock> {
        let numbers = self.by_item.get(&item).into_iter().flatten().rev();
        numbers.map(|number| &self.blocks[(number - self.first) as usize].0)
    }

    /// The version at which the shard has applied a remembered block that writes the item.
    pub(super) fn version_of(&self, id: BlockId, item: Key) -> Option<Version> {
        self.writes(item).find(|block| block.id == id).map(|block| block.version)
    }

    /// The version up to which every block that has locked the item has been applied or aborted.
    #[inline]
    pub(super) fn released_through(&self, item: Key) -> Version {
        fail::fail_point!("atomic-locks-ignored", |_| self.through);
        let Holds { earliest, old } = &self.holds;
        let own = old.binary_search_by_key(&item, |it| it.0).map_or(Version::MAX, |place| old[place].1);
        self.through.min(own.min(earliest.unwrap_or(Version::MAX)).saturating_sub(1))
    }
}

/// A block without items takes memory too.
fn weight(block: &AppliedBlock) -> usize {
    block.items.as_ref().map_or(0, Vec::len).max(1)
}

impl AppliedBlock {
    /// What the block needs of one of its shards.
    pub(super) fn needs_of(&self, shard: ShardId) -> Version {
        self.needs.iter().find(|it| it.0 == shard).map_or(UNCONFIRMED, |it| it.1)
    }
}
