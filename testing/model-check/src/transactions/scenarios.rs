//! The races that are explored: one for each rule, which fails without it, and any number that are drawn at random.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stateright::{Checker, HasDiscoveries, Model};

use super::graph::Graph;
use super::program::Write::{Add, AddWithLimit, CheckLink, CheckObject, Delete, Purge, Put, Remove};
use super::program::{Block, BlockId, Id, Pair, SHARDS, Write, WriteId};
use super::{
    AT_MOST_ONCE, EVERY_PIECE_VOTES, NOTHING_STUCK, OWN_WRITES_SHOW, Rule, SERIALIZABLE, WHOLE_BLOCKS,
};

/// The links that a scenario may name. They join each two shards in each direction, but for one, and the last lies on one shard.
const PAIRS: [Pair; 6] = [Pair(0, 1), Pair(2, 0), Pair(1, 2), Pair(1, 3), Pair(0, 5), Pair(0, 3)];

/// What can go wrong, besides any delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Nothing, so no timer fires.
    None,
    /// Every timer can fire at any moment, and a block is sent again although it may still be running.
    Failover,
    /// One shard loses all that it knew of its blocks, and then every timer can fire.
    Loss,
}

/// How a shard bounds the time and the memory that its queue takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strain {
    /// It need not.
    None,
    /// An entry serves only one waiter.
    Paced,
    /// Each plain write that has to wait goes to disk, and all share one queue there, which is the worst case.
    Overflowing,
}

/// A start, and the blocks that race from there in every order.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The start.
    pub graph: Graph,
    /// The oldest comes first.
    pub blocks: Vec<Block>,
    /// How far each shard's versions are ahead.
    pub clocks: [u8; SHARDS],
    /// What can go wrong.
    pub faults: Faults,
    /// It is the same on all shards.
    pub strain: Strain,
    /// A rule that is switched off.
    pub without: Option<Rule>,
    /// Check no other invariant.
    pub only: Option<&'static str>,
}

/// How far a search has gone with no violation.
#[derive(Clone, Copy, Debug)]
pub struct Explored {
    /// How many different states it has visited.
    pub states: usize,
    /// There are no others.
    pub is_whole: bool,
}

fn isolated(writes: &[Write]) -> Block {
    Block { is_isolated: true, is_eager: false, writes: writes.to_vec() }
}

fn eager(writes: &[Write]) -> Block {
    Block { is_eager: true, ..isolated(writes) }
}

fn plain(writes: &[Write]) -> Block {
    Block { is_isolated: false, is_eager: false, writes: writes.to_vec() }
}

fn limited(pair: Pair, list: Id, limit: u8) -> Write {
    AddWithLimit { pair, list, limit }
}

impl Scenario {
    fn new(links: &[Pair], blocks: &[Block]) -> Scenario {
        let (graph, blocks) = (Graph::with(&[0, 1, 2], links), blocks.to_vec());
        Scenario {
            graph,
            blocks,
            clocks: [0; SHARDS],
            faults: Faults::None,
            strain: Strain::None,
            without: None,
            only: None,
        }
    }

    /// A race that the whole protocol survives, and the invariant that fails in it without the rule.
    pub fn needing(rule: Rule) -> (Scenario, &'static str) {
        let [of_0_at_0, of_0_at_2, of_2_at_1, of_3_at_1, ..] = PAIRS;
        let exists = |id| CheckObject { id, exists: true };
        let race = |blocks: &[Block]| Scenario::new(&[], blocks);
        let with_loss = |block| Scenario { faults: Faults::Loss, ..race(&[block]) };
        let both = isolated(&[Put(0), Put(1)]);
        let like = isolated(&[Add(of_0_at_2), exists(0)]);
        match rule {
            Rule::ChecksLock => {
                (race(&[isolated(&[exists(0), Delete(1)]), isolated(&[exists(1), Delete(0)])]), SERIALIZABLE)
            }
            Rule::WritesWait => (race(&[like, plain(&[Purge(0)])]), SERIALIZABLE),
            Rule::WritesAreParked => (race(&[both, plain(&[Put(4), Put(0)])]), NOTHING_STUCK),
            Rule::PurgesAwaitMarks => {
                let blocks = [isolated(&[Add(of_0_at_0), Put(1)]), plain(&[Put(1)]), plain(&[Purge(0)])];
                (race(&blocks), SERIALIZABLE)
            }
            Rule::OlderBlocksWound => (race(&[both, isolated(&[Put(1), Put(0)])]), NOTHING_STUCK),
            Rule::HoldersPassParkedWrites => {
                (race(&[isolated(&[exists(0), Add(of_0_at_2)]), plain(&[Purge(0)])]), NOTHING_STUCK)
            }
            Rule::RetriesPassTheirPast => {
                let wounded = isolated(&[exists(1), limited(Pair(0, 3), 0, 1), limited(of_0_at_2, 0, 2)]);
                (race(&[isolated(&[Put(1)]), wounded]), NOTHING_STUCK)
            }
            Rule::PrepareFollowsInverses => {
                let blocks = [isolated(&[Put(2), Add(of_2_at_1), Put(0)]), plain(&[Remove(of_2_at_1)])];
                (race(&blocks), SERIALIZABLE)
            }
            Rule::CommitIsPassedOn => {
                (race(&[isolated(&[Add(of_2_at_1), Put(0)]), plain(&[Remove(of_2_at_1)])]), SERIALIZABLE)
            }
            Rule::OneEntryOnEachShard => (race(&[isolated(&[Add(of_0_at_0), Add(of_0_at_2)])]), WHOLE_BLOCKS),
            Rule::LimitsAwaitInverses => {
                let (own, other) = (limited(Pair(0, 3), 0, 1), limited(of_2_at_1, 1, 1));
                (race(&[isolated(&[own]), isolated(&[other]), plain(&[Add(of_0_at_0)])]), SERIALIZABLE)
            }
            Rule::LimitsAreJudgedLast => {
                let join = isolated(&[limited(Pair(0, 3), 0, 1), Put(1)]);
                (race(&[join, plain(&[Add(of_0_at_2)]), plain(&[Put(1)])]), SERIALIZABLE)
            }
            Rule::LimitsKeepThePeak => {
                let join = isolated(&[limited(Pair(0, 3), 3, 1), limited(Pair(2, 5), 2, 1)]);
                let blocks = [join, plain(&[Add(of_3_at_1)]), plain(&[Remove(of_2_at_1)])];
                (Scenario::new(&[of_2_at_1], &blocks), SERIALIZABLE)
            }
            Rule::RetriesJoin => (Scenario { faults: Faults::Failover, ..race(&[both]) }, AT_MOST_ONCE),
            Rule::HoldersAsk => (with_loss(both), NOTHING_STUCK),
            Rule::LocksLowerSafe => (Scenario { clocks: [9, 0, 0], ..race(&[both]) }, WHOLE_BLOCKS),
            Rule::AbsenceNeeds => (race(&[isolated(&[Put(0), Delete(1)])]), WHOLE_BLOCKS),
            Rule::NeedsNeverFalls => (race(&[both, plain(&[Put(1)])]), WHOLE_BLOCKS),
            Rule::PairBlocksSettle => {
                (Scenario { clocks: [0, 9, 0], ..race(&[isolated(&[Add(of_0_at_0)])]) }, WHOLE_BLOCKS)
            }
            Rule::PutOffWorkIsTakenUp => {
                let blocks = [both, plain(&[Put(0)]), plain(&[Delete(0)])];
                (Scenario { strain: Strain::Paced, ..race(&blocks) }, NOTHING_STUCK)
            }
            Rule::WaitersGiveUp => {
                let join = isolated(&[Put(2), limited(Pair(0, 3), 0, 1)]);
                let check = isolated(&[CheckLink { pair: of_0_at_0, exists: false }, Put(2)]);
                let blocks = [join, check, plain(&[Add(of_0_at_0)])];
                (Scenario { strain: Strain::Overflowing, ..race(&blocks) }, NOTHING_STUCK)
            }
            Rule::RecoveredVotersAreDistrusted => {
                (with_loss(isolated(&[Put(0), Put(1), Put(2)])), EVERY_PIECE_VOTES)
            }
            Rule::InversesVoteOnce => (with_loss(eager(&[exists(0), Add(of_2_at_1)])), EVERY_PIECE_VOTES),
            Rule::InversesNeedOwnWrites => (with_loss(isolated(&[Put(2), Add(of_2_at_1)])), OWN_WRITES_SHOW),
        }
    }

    /// Three blocks with no fault, or two with one.
    fn random(seed: u64) -> Scenario {
        let rng = &mut StdRng::seed_from_u64(seed);
        let faults =
            *[Faults::None, Faults::None, Faults::Failover, Faults::Loss].choose(rng).expect("not empty");
        // Few links and objects make the blocks meet.
        let pairs: Vec<_> = PAIRS.choose_multiple(rng, 3).copied().collect();
        let has_purges = rng.random_bool(0.3);
        let count = if faults == Faults::None { 3 } else { 2 };
        let blocks = (0..count).map(|_| random_block(rng, &pairs, has_purges)).collect();
        let objects: Vec<_> = (0..SHARDS).filter(|_| rng.random_bool(0.7)).collect();
        let links: Vec<_> = pairs.into_iter().filter(|_| rng.random_bool(0.4)).collect();
        let clocks = [(); SHARDS].map(|()| *[0, 0, 1, 2, 20].choose(rng).expect("not empty"));
        Scenario {
            graph: Graph::with(&objects, &links),
            blocks,
            clocks,
            faults,
            strain: Strain::None,
            without: None,
            only: None,
        }
    }

    /// The race of that seed, without strain and then with one kind of it.
    pub fn random_pair(seed: u64) -> [Scenario; 2] {
        let strain = if seed.is_multiple_of(2) { Strain::Paced } else { Strain::Overflowing };
        [Scenario::random(seed), Scenario { strain, ..Scenario::random(seed) }]
    }

    /// Visits every state, or stops after about `most_steps`. It fails with a violated invariant and its trace.
    pub fn check(self, most_steps: usize) -> Result<Explored, String> {
        let checker = self
            .clone()
            .checker()
            .target_state_count(most_steps)
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        match checker.discoveries().into_iter().next() {
            Some((invariant, path)) => Err(format!("not {invariant}, in {self:?}: {:#?}", {
                path.into_actions().iter().map(|step| format!("{step:?}")).collect::<Vec<_>>()
            })),
            None => Ok(Explored {
                states: checker.unique_state_count(),
                is_whole: checker.state_count() < most_steps,
            }),
        }
    }

    /// Whether the rule is in force.
    pub fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether any block purges.
    pub fn has_purge(&self) -> bool {
        self.blocks.iter().flat_map(|block| &block.writes).any(|write| matches!(write, Purge(_)))
    }

    /// A block's writes, with their names.
    pub fn writes_of(&self, block: BlockId) -> impl Iterator<Item = (WriteId, Write)> {
        self.blocks[block].named(block)
    }

    /// The write of that name.
    pub fn write(&self, name: WriteId) -> Write {
        self.blocks[name.block()].writes[name.index()]
    }

    /// The link between two ids, with the one that orders it first.
    pub fn pair_of(&self, id: Id, other: Id) -> Pair {
        if PAIRS.contains(&Pair(other, id)) { Pair(other, id) } else { Pair(id, other) }
    }
}

/// Beside a purge, no condition reads a link, since the specification does not say when a purge's links go.
fn random_block(rng: &mut StdRng, pairs: &[Pair], has_purges: bool) -> Block {
    let is_isolated = rng.random_bool(0.65);
    if has_purges && !is_isolated && rng.random_bool(0.7) {
        return plain(&[Purge(rng.random_range(0..2))]);
    }
    let kinds = match (is_isolated, has_purges) {
        (false, _) => 4,
        (true, true) => 5,
        (true, false) => 8,
    };
    let length = rng.random_range(1..=if is_isolated { 3 } else { 2 });
    let write = |_| {
        let (id, pair) = (rng.random_range(0..SHARDS), *pairs.choose(rng).expect("not empty"));
        match rng.random_range(0..kinds) {
            0 => Put(id),
            1 => Delete(id),
            2 => Add(pair),
            3 => Remove(pair),
            4 => CheckObject { id, exists: rng.random_bool(0.7) },
            5 => CheckLink { pair, exists: rng.random() },
            _ => limited(pair, if rng.random() { pair.0 } else { pair.1 }, rng.random_range(1..=2)),
        }
    };
    let writes: Vec<_> = (0..length).map(write).collect();
    let is_eager =
        is_isolated && writes.iter().all(|write| write.limited_list().is_none()) && rng.random_bool(0.3);
    Block { is_isolated, is_eager, writes }
}
