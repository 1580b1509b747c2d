//! A shard's queue of all that holds a lock or waits for one.
//!
//! Parked writes go first, in the order of their arrival, and then blocks, the oldest first. So a stream of checks, whose
//! locks are shared, starves nobody.

use std::collections::BTreeSet;

use super::Rule;
use super::program::{BlockId, IDS, Id, Item, Pair, ShardId, Write, WriteId, shard_of};
use super::scenarios::Scenario;

/// One attempt of an isolated block. The lower is the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Attempt {
    pub block: BlockId,
    pub number: u8,
}

/// Work that is done in one step, once it meets no lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Parked {
    /// A single write, or one of a plain block's.
    Write(WriteId),
    /// An isolated block of one pair of ids.
    PairBlock(BlockId),
    /// A purge's delete, which spares a link whose version is higher.
    PurgeDelete(Pair, u8),
}

/// The writes of an attempt that one shard orders, as they fall on this shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Piece {
    /// Whose piece it is.
    pub attempt: Attempt,
    /// If this is another shard, the piece has only inverses.
    pub ordered_by: ShardId,
    /// `None` while it waits.
    pub hold: Option<Hold>,
}

/// What a piece keeps while it has its locks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Hold {
    /// The version of the entry that took the locks.
    pub since: u8,
    /// How many of the parked writes were there before it.
    pub parked_earlier: usize,
    /// A limit can delay the vote.
    pub has_voted: bool,
    /// The decider has been asked to cancel the attempt.
    pub has_asked: bool,
    /// The highest count of each limited list since then.
    pub peaks: [u8; IDS],
}

#[derive(Clone, Copy, PartialEq)]
enum Target {
    Item(Item),
    Link(Pair),
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Shared,
    /// Says that a link of the list will change. Marks do not exclude each other.
    Mark,
    Exclusive,
}

/// The queue. An index into `parked` or `pieces` names one of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Queue {
    /// In the order of their arrival.
    pub parked: Vec<Parked>,
    /// The oldest first.
    pub pieces: Vec<Piece>,
    /// The [bits](WriteId::bit) of the parked writes that are on disk.
    on_disk: u16,
}

/// A queue, with all that is needed to tell who waits for whom.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Locks<'a> {
    pub scenario: &'a Scenario,
    pub shard: ShardId,
    pub queue: &'a Queue,
}

impl Parked {
    fn bit(self) -> u16 {
        if let Parked::Write(name) = self { name.bit() } else { 0 }
    }
}

impl Piece {
    /// The piece's writes on `shard`.
    pub fn writes(self, scenario: &Scenario, shard: ShardId) -> impl Iterator<Item = (WriteId, Write)> {
        scenario.writes_of(self.attempt.block).filter(move |(_, write)| {
            let (ordering, other) = write.shards();
            ordering == self.ordered_by && (shard == ordering || shard == other)
        })
    }

    /// The lists on `shard` that the piece limits.
    pub fn limited_lists(self, scenario: &Scenario, shard: ShardId) -> impl Iterator<Item = Id> {
        let lists = self.writes(scenario, shard).filter_map(|(_, write)| write.limited_list());
        lists.filter(move |&list| shard_of(list) == shard)
    }
}

impl Queue {
    /// Takes the work at that place out of the queue.
    pub fn unpark(&mut self, place: usize) -> Parked {
        for hold in self.pieces.iter_mut().filter_map(|piece| piece.hold.as_mut()) {
            hold.parked_earlier -= usize::from(place < hold.parked_earlier);
        }
        self.on_disk &= !self.parked[place].bit();
        self.parked.remove(place)
    }

    /// Sends the plain writes that are still parked to disk.
    pub fn overflow(&mut self) {
        self.on_disk = self.parked.iter().map(|work| work.bit()).sum();
    }

    fn is_on_disk(&self, work: Parked) -> bool {
        self.on_disk & work.bit() != 0
    }

    /// Notes that the attempt's decider is asked to cancel it, and returns whether that is new.
    pub fn begin_asking(&mut self, attempt: Attempt) -> bool {
        let pieces = self.pieces.iter_mut().filter(|piece| piece.attempt == attempt);
        let holds = pieces.filter_map(|piece| piece.hold.as_mut());
        holds.fold(false, |is_new, hold| !std::mem::replace(&mut hold.has_asked, true) | is_new)
    }
}

impl Locks<'_> {
    /// Whether the work at that place in the queue, or beyond its end, must wait.
    pub fn keeps_parked(self, work: Parked, place: usize) -> bool {
        let (holders, earlier) = self.in_way_of_parked(work, place);
        let is_on_disk = |work: &Parked| self.queue.is_on_disk(*work);
        let is_behind = is_on_disk(&work) && self.queue.parked[..place].iter().any(is_on_disk);
        !holders.is_empty() || !earlier.is_empty() || is_behind
    }

    /// The place of the first parked work that may be done.
    pub fn first_free(self) -> Option<usize> {
        self.queue.parked.iter().enumerate().position(|(place, &work)| !self.keeps_parked(work, place))
    }

    /// Whether any waiter needs nothing but an entry.
    pub fn has_free_waiter(self) -> bool {
        self.first_free().is_some()
            || self.queue.pieces.iter().any(|&piece| piece.hold.is_none() && !self.keeps_waiting(piece))
    }

    /// Whether a waiting piece must go on waiting.
    pub fn keeps_waiting(self, piece: Piece) -> bool {
        let wanted = self.of_piece(piece);
        let goes_first = |other: Attempt| {
            let is_heeded =
                other.block != piece.attempt.block || !self.scenario.has(Rule::RetriesPassTheirPast);
            other < piece.attempt && is_heeded
        };
        let is_in_way = |other: &Piece| {
            (other.hold.is_some() || goes_first(other.attempt))
                && other.attempt != piece.attempt
                && conflict(&wanted, &self.of_piece(*other))
        };
        self.queue.pieces.iter().any(is_in_way) || !self.parked_before(piece).is_empty()
    }

    /// The younger attempts whose locks a waiting piece waits for, directly or behind parked writes that are in memory.
    pub fn wounded_by(self, piece: Piece) -> BTreeSet<Attempt> {
        let mut holders = self.holders(&self.of_piece(piece));
        let mut places = self.parked_before(piece);
        while let Some(place) = places.pop() {
            if self.queue.is_on_disk(self.queue.parked[place]) {
                continue;
            }
            let (more, earlier) = self.in_way_of_parked(self.queue.parked[place], place);
            holders.extend(more);
            places.extend(earlier);
        }
        holders.retain(|holder| holder.block > piece.attempt.block);
        holders
    }

    fn in_way_of_parked(self, work: Parked, place: usize) -> (BTreeSet<Attempt>, Vec<usize>) {
        if !self.scenario.has(Rule::WritesWait) {
            return Default::default();
        }
        let wanted = self.of_parked(work);
        (self.holders(&wanted), self.parked_against(&wanted, place))
    }

    fn parked_before(self, piece: Piece) -> Vec<usize> {
        let holds =
            self.queue.pieces.iter().filter(|it| it.attempt == piece.attempt).filter_map(|it| it.hold);
        let earlier = holds.map(|hold| hold.parked_earlier).min();
        let heeded = earlier.filter(|_| self.scenario.has(Rule::HoldersPassParkedWrites));
        self.parked_against(&self.of_piece(piece), heeded.unwrap_or(self.queue.parked.len()))
    }

    fn parked_against(self, wanted: &[(Target, Mode)], before: usize) -> Vec<usize> {
        (0..before).filter(|&place| conflict(wanted, &self.of_parked(self.queue.parked[place]))).collect()
    }

    fn holders(self, wanted: &[(Target, Mode)]) -> BTreeSet<Attempt> {
        let held = self.queue.pieces.iter().filter(|piece| piece.hold.is_some());
        held.filter(|&&piece| conflict(wanted, &self.of_piece(piece))).map(|piece| piece.attempt).collect()
    }

    fn of_piece(self, piece: Piece) -> Vec<(Target, Mode)> {
        piece.writes(self.scenario, self.shard).flat_map(|(_, write)| self.of_write(write)).collect()
    }

    fn of_parked(self, work: Parked) -> Vec<(Target, Mode)> {
        match work {
            Parked::Write(name) => self.of_write(self.scenario.write(name)),
            Parked::PairBlock(block) => {
                self.scenario.writes_of(block).flat_map(|(_, write)| self.of_write(write)).collect()
            }
            Parked::PurgeDelete(pair, _) => self.of_write(Write::Remove(pair)),
        }
    }

    fn of_write(self, write: Write) -> Vec<(Target, Mode)> {
        let mut locks = vec![];
        let is_check = write.items().is_empty();
        if write.shards().0 == self.shard && (!is_check || self.scenario.has(Rule::ChecksLock)) {
            let target = write.pair().map_or(Target::Item(Item::Object(write.ordering_id())), Target::Link);
            locks.push((target, if is_check { Mode::Shared } else { Mode::Exclusive }));
        }
        let lists = write.items().into_iter().filter(|item| matches!(item, Item::List(_)));
        locks
            .extend(lists.filter(|list| list.shard() == self.shard).map(|it| (Target::Item(it), Mode::Mark)));
        let whole_list = match write {
            Write::Purge(id) if self.scenario.has(Rule::PurgesAwaitMarks) => Some(id),
            _ => write.limited_list().filter(|&list| shard_of(list) == self.shard),
        };
        locks.extend(whole_list.map(|list| (Target::Item(Item::List(list)), Mode::Exclusive)));
        locks
    }
}

fn conflict(ours: &[(Target, Mode)], theirs: &[(Target, Mode)]) -> bool {
    let clashes = |&(target, mode): &(Target, Mode)| {
        theirs.iter().any(|&(other, held)| target == other && (mode != held || mode == Mode::Exclusive))
    };
    ours.iter().any(clashes)
}
