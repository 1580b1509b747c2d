//! What a shard stores, what it sends, and what one entry of its log does.

mod decider;
mod participant;
mod writes;

use std::collections::{BTreeMap, VecDeque};

use super::Rule;
use super::cluster::Cluster;
use super::locks::{Attempt, Locks, Parked, Queue};
use super::program::{BlockId, IDS, Item, Pair, SHARDS, ShardId, WriteId};
use super::reads::{Stamps, UNSETTLED, View};
use super::scenarios::{Scenario, Strain};

pub use decider::{Decision, Verdict};

/// A command of a shard's log. Most come as rows of another shard's outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Command {
    /// A follower's plain block, or the attempt of an isolated one.
    Open(Attempt),
    /// Work that needs no vote.
    Make(Parked),
    /// The other side of such work, with the version that it had on the ordering shard.
    Inverse { work: Parked, is_refused: bool, version: u8 },
    /// The inverse of a block of one pair has been applied at that version.
    Settle { block: BlockId, version: u8 },
    /// Asks for the locks of one piece.
    Prepare { attempt: Attempt, ordered_by: ShardId },
    /// The inverses for which a limit has waited are confirmed.
    Confirm,
    /// A piece has its locks, since `version` if it writes.
    Vote { attempt: Attempt, ordered_by: ShardId, verdict: Verdict, version: u8 },
    /// All locks are held, so the limits can be judged.
    Judge(Attempt),
    /// The answer to that.
    Judgment(Attempt, Verdict),
    /// A timeout, a wound, or a holder's question. It aborts the attempt, unless that has been decided.
    Cancel(Attempt),
    /// The sender has applied the block at `version`.
    Commit { attempt: Attempt, needs: u8, version: u8 },
    /// Releases the attempt's locks.
    Abort(Attempt),
    /// A piece that waits has run out of time.
    GiveUp { attempt: Attempt, ordered_by: ShardId },
    /// The queue has waiters that an earlier entry has left.
    Serve,
}

/// A shard's replicated state, apart from its objects and links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    /// The version of the last entry that changed an item.
    pub version: u8,
    /// The locks, and what waits for them.
    pub queue: Queue,
    /// The attempts that it decides.
    pub decisions: BTreeMap<Attempt, Decision>,
    /// The attempt of each block that it has opened, unless that was aborted.
    pub opened: BTreeMap<BlockId, Attempt>,
    /// The version of each link's side that lies here.
    pub link_versions: [[u8; IDS]; IDS],
    /// The version of each id's last purge.
    pub purged_at: [u8; IDS],
    /// For each shard, its version in the last inverse or commit that came from it.
    pub cursors: [u8; SHARDS],
    /// The highest needs of any deleted object.
    absent_needs: u8,
    stamps: BTreeMap<Item, Stamps>,
    /// Every state that a cache may have.
    pub history: Vec<View>,
}

/// One entry of a shard's log, while it is applied.
pub struct Entry<'a> {
    scenario: &'a Scenario,
    cluster: &'a mut Cluster,
    here: ShardId,
    /// What the shard has sent itself, which the same entry applies.
    own_commands: VecDeque<Command>,
    /// The version that the next change gets.
    version: u8,
    has_served: bool,
}

impl Shard {
    /// A shard whose versions start above `clock`.
    pub fn new(id: ShardId, clock: u8) -> Shard {
        let stamps: BTreeMap<_, _> = Item::all_on(id).map(|item| (item, Stamps::default())).collect();
        let history = vec![View { version: clock, items: stamps.clone().into_iter().collect() }];
        Shard { version: clock, stamps, history, ..Shard::default() }
    }
}

impl Entry<'_> {
    /// Applies a command that `from` has sent to `here`, and all that it sets free.
    pub fn apply(scenario: &Scenario, cluster: &mut Cluster, from: ShardId, here: ShardId, command: Command) {
        let version = cluster.shards[here].version + 1;
        let mut entry =
            Entry { scenario, cluster, here, own_commands: VecDeque::new(), version, has_served: false };
        if std::mem::take(&mut entry.cluster.has_new_history[from][here]) {
            entry.distrust_votes_of(from);
        }
        entry.run(from, command);
        entry.serve_queue();
        while let Some(command) = entry.own_commands.pop_front() {
            entry.run(here, command);
            entry.serve_queue();
        }
        if scenario.strain == Strain::Overflowing {
            entry.shard().queue.overflow();
        }
        entry.publish(version);
    }

    fn run(&mut self, from: ShardId, command: Command) {
        match command {
            Command::Open(attempt) => self.open(attempt),
            Command::Make(work) => self.shard().queue.parked.push(work),
            Command::Inverse { work, is_refused, version } => {
                self.make_inverse(from, work, is_refused, version)
            }
            Command::Settle { block, version } => self.settle(block, version),
            Command::Prepare { attempt, ordered_by } => self.enqueue(attempt, ordered_by),
            Command::Confirm => self.vote_where_ready(),
            Command::Vote { attempt, ordered_by, verdict, version } => {
                self.count_vote((ordered_by, from), attempt, verdict, version)
            }
            Command::Judge(attempt) => self.judge(attempt),
            Command::Judgment(attempt, verdict) => self.count_judgment(attempt, verdict),
            Command::Cancel(attempt) => self.cancel(from, attempt),
            Command::Commit { attempt, needs, version } => self.commit_here(from, attempt, needs, version),
            Command::Abort(attempt) => self.release(attempt),
            Command::GiveUp { attempt, ordered_by } => self.give_up(attempt, ordered_by),
            Command::Serve => {}
        }
    }

    fn open(&mut self, attempt: Attempt) {
        let (scenario, block) = (self.scenario, attempt.block);
        if !scenario.blocks[block].is_isolated {
            self.cluster.record.commits[block] += 1;
            self.cluster.record.steps_left[block] = scenario.blocks[block].writes.len() as u8;
            for (name, write) in scenario.writes_of(block) {
                self.send(write.shards().0, Command::Make(Parked::Write(name)));
            }
        } else if scenario.blocks[block].is_of_one_pair() {
            self.shard().queue.parked.push(Parked::PairBlock(block));
        } else if !self.shard().opened.contains_key(&block) || !scenario.has(Rule::RetriesJoin) {
            self.shard().opened.insert(block, attempt);
            self.enqueue(attempt, self.here);
            if scenario.blocks[block].is_eager {
                self.prepare_ordering_shards(attempt);
            }
        }
    }

    fn serve_queue(&mut self) {
        while let Some(place) = self.locks().first_free().filter(|_| self.may_serve()) {
            let work = self.shard().queue.unpark(place);
            // A purge spares the links of its own version, so it must not share that of the commit which has freed it.
            self.version = self.shard().version + 1;
            self.make_parked(work);
        }
        self.grant_locks();
        self.raise_peaks();
        self.wound();
    }

    /// Whether the entry may serve one more waiter, which then counts as served.
    fn may_serve(&mut self) -> bool {
        !std::mem::replace(&mut self.has_served, true) || self.scenario.strain != Strain::Paced
    }

    /// Shows the entry's changes to the caches.
    fn publish(&mut self, first_version: u8) {
        let shard = &self.cluster.shards[self.here];
        if shard.version < first_version {
            return;
        }
        let with_locks = |(&item, &stamps): (&Item, &Stamps)| {
            let writers = shard.queue.pieces.iter().filter(|piece| {
                piece.writes(self.scenario, self.here).any(|(_, write)| write.items().contains(&item))
            });
            let held_since = writers.filter_map(|piece| Some(piece.hold?.since)).min();
            let is_unsettled = stamps.needs_by_block.contains(&UNSETTLED);
            let needs = if is_unsettled { UNSETTLED } else { self.needs(item) };
            let held_since = held_since.filter(|_| self.scenario.has(Rule::LocksLowerSafe));
            (item, Stamps { needs, held_since, ..stamps })
        };
        let view = View { version: first_version, items: shard.stamps.iter().map(with_locks).collect() };
        self.shard().history.push(view);
    }

    /// An absent object has no row, so its shard answers for it.
    fn needs(&self, item: Item) -> u8 {
        let shard = &self.cluster.shards[self.here];
        if self.is_absent(item) { shard.absent_needs } else { shard.stamps[&item].needs }
    }

    fn is_absent(&self, item: Item) -> bool {
        matches!(item, Item::Object(id) if self.cluster.graph.objects[id].is_none())
    }

    /// An entry that takes none leaves the same state in any order, which keeps the search small.
    fn take_version(&mut self) -> u8 {
        self.shard().version = self.version;
        self.version
    }

    fn send(&mut self, to: ShardId, command: Command) {
        if to == self.here {
            self.own_commands.push_back(command);
        } else {
            self.cluster.outboxes[self.here][to].push_back(command);
        }
    }

    fn shard(&mut self) -> &mut Shard {
        &mut self.cluster.shards[self.here]
    }

    fn locks(&self) -> Locks<'_> {
        self.cluster.locks(self.scenario, self.here)
    }
}

impl Parked {
    /// The link whose inverse it sends, if it names one.
    pub fn pair(self, scenario: &Scenario) -> Option<Pair> {
        match self {
            Parked::Write(name) => scenario.write(name).pair(),
            Parked::PairBlock(block) => scenario.write(WriteId::new(block, 0)).pair(),
            Parked::PurgeDelete(pair, _) => Some(pair),
        }
    }
}
