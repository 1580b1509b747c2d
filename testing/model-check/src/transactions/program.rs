//! What the clients send, and which shards it reaches.

use std::collections::BTreeSet;

/// How many shards there are.
pub const SHARDS: usize = 3;
/// How many ids there are. Each has an object and one list, whose type is its own inverse.
pub const IDS: usize = 6;
/// The most blocks of a scenario, and the most writes of a block.
pub const MAX_BLOCKS: usize = 4;

/// An id.
pub type Id = usize;
/// A shard's number.
pub type ShardId = usize;
/// A block's place in its scenario. A lower one is older.
pub type BlockId = usize;

/// The shard of an id.
pub fn shard_of(id: Id) -> ShardId {
    id % SHARDS
}

/// The two ends of a link. The first one's shard orders it. With both on one shard, it stands for a link without an inverse too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pair(pub Id, pub Id);

/// What a read names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the names are the contract's")]
pub enum Item {
    Object(Id),
    List(Id),
}

/// A write. Each one that changes something returns which write it replaced, so it also stands for a merge or an increment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the names are the contract's")]
pub enum Write {
    Put(Id),
    Delete(Id),
    Purge(Id),
    CheckObject { id: Id, exists: bool },
    Add(Pair),
    AddWithLimit { pair: Pair, list: Id, limit: u8 },
    Remove(Pair),
    CheckLink { pair: Pair, exists: bool },
}

/// Names one write of a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct WriteId(u8);

/// What a client sends at once. A single write is a plain block of one.
#[derive(Clone, Debug)]
pub struct Block {
    /// A plain block has no conditions here, and only a plain one has a purge.
    pub is_isolated: bool,
    /// It is in a line, so its opener decides it, and asks the other shards before it has its own locks.
    pub is_eager: bool,
    /// The writes, in order.
    pub writes: Vec<Write>,
}

impl Item {
    /// Every item of a shard.
    pub fn all_on(shard: ShardId) -> impl Iterator<Item = Item> {
        (shard..IDS).step_by(SHARDS).flat_map(|id| [Item::Object(id), Item::List(id)])
    }

    /// The item's shard.
    pub fn shard(self) -> ShardId {
        let (Item::Object(id) | Item::List(id)) = self;
        shard_of(id)
    }
}

impl WriteId {
    /// The write that made what exists at the start.
    pub const INITIAL: WriteId = WriteId(u8::MAX);

    /// The write at `index` in the block.
    pub fn new(block: BlockId, index: usize) -> WriteId {
        WriteId((block * MAX_BLOCKS + index) as u8)
    }

    /// The write's block.
    pub fn block(self) -> BlockId {
        usize::from(self.0) / MAX_BLOCKS
    }

    /// The write's place in its block.
    pub fn index(self) -> usize {
        usize::from(self.0) % MAX_BLOCKS
    }

    /// The write's bit in a set of writes.
    pub fn bit(self) -> u16 {
        1 << self.0
    }
}

impl Write {
    /// The link that it names.
    pub fn pair(self) -> Option<Pair> {
        match self {
            Write::Put(_) | Write::Delete(_) | Write::Purge(_) | Write::CheckObject { .. } => None,
            Write::Add(pair) | Write::Remove(pair) => Some(pair),
            Write::AddWithLimit { pair, .. } | Write::CheckLink { pair, .. } => Some(pair),
        }
    }

    /// The id whose shard orders it.
    pub fn ordering_id(self) -> Id {
        match self {
            Write::Put(id) | Write::Delete(id) | Write::Purge(id) | Write::CheckObject { id, .. } => id,
            _ => self.pair().expect("the other writes name a link").0,
        }
    }

    /// The shard that orders it, and the shard of its inverse, which may be the same.
    pub fn shards(self) -> (ShardId, ShardId) {
        let ordering = shard_of(self.ordering_id());
        (ordering, self.pair().map_or(ordering, |pair| shard_of(pair.1)))
    }

    /// The items that it writes, even if it finds nothing there.
    pub fn items(self) -> Vec<Item> {
        match (self, self.pair()) {
            (Write::CheckObject { .. } | Write::CheckLink { .. }, _) => vec![],
            (_, Some(Pair(first, second))) => vec![Item::List(first), Item::List(second)],
            (_, None) => vec![Item::Object(self.ordering_id())],
        }
    }

    /// The list whose length it limits.
    pub fn limited_list(self) -> Option<Id> {
        if let Write::AddWithLimit { list, .. } = self { Some(list) } else { None }
    }
}

impl Block {
    /// The block's writes, with their names.
    pub fn named(&self, block: BlockId) -> impl Iterator<Item = (WriteId, Write)> {
        self.writes.iter().enumerate().map(move |(index, &write)| (WriteId::new(block, index), write))
    }

    /// Each piece that must vote: the shard that orders its writes, and the shard where they are made.
    pub fn pieces(&self) -> BTreeSet<(ShardId, ShardId)> {
        let shards = self.writes.iter().map(|write| write.shards());
        shards.flat_map(|(ordering, other)| [(ordering, ordering), (ordering, other)]).collect()
    }

    /// Every shard that it reaches.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.pieces().into_iter().map(|(_, shard)| shard).collect()
    }

    /// The shards of the lists that it limits.
    pub fn limiting_shards(&self) -> BTreeSet<ShardId> {
        self.writes.iter().filter_map(|write| write.limited_list()).map(shard_of).collect()
    }

    /// The shard to which the follower sends it. The server chooses one of those that order a write, and any will do.
    pub fn opener(&self) -> ShardId {
        self.writes[0].shards().0
    }

    /// The shard that collects the votes. A limit that lies there needs no round of its own.
    pub fn decider(&self) -> ShardId {
        let others = self.shards().into_iter().filter(|&shard| shard != self.opener() && !self.is_eager);
        self.limiting_shards().into_iter().chain(others).next().unwrap_or(self.opener())
    }

    /// Whether it is an isolated block that one entry of one shard can decide with no lock.
    pub fn is_of_one_pair(&self) -> bool {
        let pair = self.writes[0].pair();
        let is_of_pair = |write: &Write| write.pair() == pair && write.limited_list().is_none();
        self.is_isolated
            && !self.is_eager
            && self.shards().len() == 2
            && pair.is_some()
            && self.writes.iter().all(is_of_pair)
    }
}
