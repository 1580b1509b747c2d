//! One shard's recent blocks, indexed by their items.

use std::collections::VecDeque;

use super::{AppliedBlock, BlockId, Holds, Note, Notes, Opening, REMEMBERED_FOR, raise};
use crate::{Key, Map, ShardId, Version};

/// A ledger forgets its oldest blocks early if they name more items than this in all. It then takes 2 to 4 MiB.
const MAX_LISTED_ITEMS: usize = 16_384;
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
    /// What the forgotten blocks need, by shard. It ends with the last shard of which they need anything.
    forgotten_needs: Vec<Version>,
    /// For each shard, the sequence number and the number of each block that it has yet to confirm. Of those that have been
    /// forgotten, only the last is kept.
    unconfirmed: Map<ShardId, VecDeque<(u64, u64)>>,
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
            forgotten_needs: Vec::new(),
            unconfirmed: Map::default(),
        };
        for (other, peer) in peers {
            ledger.raise_forgotten(other, peer.needs);
            ledger.unconfirmed.extend(peer.unconfirmed.map(|row| (other, VecDeque::from([(row, 0)]))));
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
        let is_old = |&(_, at_us): &(_, u64)| wall_us.abs_diff(at_us) > REMEMBERED_FOR * 1000;
        while self.blocks.front().is_some_and(is_old) || self.listed_items > MAX_LISTED_ITEMS {
            self.forget_oldest();
        }
        // The tables would keep the size of their busiest moment.
        if self.blocks.is_empty() {
            (self.blocks, self.by_item) = Default::default();
        }
    }

    fn add_block(&mut self, block: AppliedBlock, wall_us: u64) {
        let number = self.first + self.blocks.len() as u64;
        for &item in block.items.iter().flatten() {
            self.by_item.entry(item).or_default().push_back(number);
        }
        if let Some((to, row)) = block.unconfirmed {
            self.unconfirmed.entry(to).or_default().push_back((row, number));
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
        let confirmed = waiting.partition_point(|&(row, _)| row <= through);
        for (_, number) in waiting.drain(..confirmed) {
            match number.checked_sub(self.first) {
                Some(place) => {
                    let (block, _) = &mut self.blocks[place as usize];
                    block.unconfirmed = None;
                    raise(&mut block.needs, to, version);
                }
                None => self.raise_forgotten(to, version),
            }
        }
        self.unconfirmed.extend((!waiting.is_empty()).then_some((to, waiting)));
    }

    fn forget_oldest(&mut self) {
        let (block, _) = self.blocks.pop_front().expect("only a block is old, or lists items");
        self.first += 1;
        self.start = self.start.max(block.version);
        self.listed_items -= weight(&block);
        for item in block.items.iter().flatten() {
            if self.by_item.get_mut(item).is_some_and(|all| all.pop_front().is_some() && all.is_empty()) {
                self.by_item.remove(item);
            }
        }
        if let Some(waiting) = block.unconfirmed.and_then(|(to, _)| self.unconfirmed.get_mut(&to))
            && waiting.get(1).is_some_and(|&(_, number)| number < self.first)
        {
            waiting.pop_front();
        }
        block.needs.into_iter().for_each(|(other, version)| self.raise_forgotten(other, version));
    }

    fn raise_forgotten(&mut self, other: ShardId, version: Version) {
        fail::fail_point!("atomic-forgotten-blocks-need-nothing", |_| ());
        if other != self.shard {
            let place = usize::from(other);
            self.forgotten_needs.resize(self.forgotten_needs.len().max(place + 1), 0);
            self.forgotten_needs[place] = self.forgotten_needs[place].max(version);
        }
    }

    /// Whether the forgotten blocks need anything of any shard.
    #[inline]
    pub(super) fn has_forgotten_needs(&self) -> bool {
        !self.forgotten_needs.is_empty() || !self.unconfirmed.is_empty()
    }

    /// What the forgotten blocks need of another shard.
    #[inline]
    pub(super) fn forgotten_needs(&self, other: ShardId) -> Version {
        let has_unconfirmed = |waiting: &VecDeque<(u64, u64)>| waiting[0].1 < self.first;
        if !self.unconfirmed.is_empty() && self.unconfirmed.get(&other).is_some_and(has_unconfirmed) {
            return UNCONFIRMED;
        }
        self.forgotten_needs.get(usize::from(other)).copied().unwrap_or(0)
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
