//! The specification: it searches for an order, one after another, that explains what the clients were told.

use super::graph::Graph;
use super::program::{BlockId, IDS, MAX_BLOCKS, Pair, Write, WriteId};
use super::scenarios::Scenario;

/// What the clients have seen. No shard reads it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// For each block that has been sent, which blocks had been answered by then.
    pub sent_after: [Option<[bool; MAX_BLOCKS]>; MAX_BLOCKS],
    /// How often each block has been committed.
    pub commits: [u8; MAX_BLOCKS],
    /// The blocks that a condition has refused.
    pub is_refused: [bool; MAX_BLOCKS],
    /// How many steps each block still needs before its answer: shards that apply it, or plain writes.
    pub steps_left: [u8; MAX_BLOCKS],
    /// What each write found.
    pub found: [[Option<WriteId>; MAX_BLOCKS]; MAX_BLOCKS],
    /// A block has been committed without the vote of one of its pieces.
    pub lacks_vote: bool,
    /// A shard has made a block's inverses without the writes that it orders.
    pub shows_inverses_alone: bool,
}

/// An isolated block, or one write of a plain block.
type Unit = Vec<(WriteId, Write)>;

impl Record {
    /// Whether the block has been committed or refused. One that was only cancelled must have no effect.
    pub fn is_decided(&self, block: BlockId) -> bool {
        self.commits[block] > 0 || self.is_refused[block]
    }

    /// Notes that the client sends the block now. It gets each answer as early as it can, which binds the order most.
    pub fn send(&mut self, block: BlockId) {
        let answered = std::array::from_fn(|it| self.is_decided(it) && self.steps_left[it] == 0);
        self.sent_after[block].get_or_insert(answered);
    }

    /// Whether some order of the decided blocks respects real time, gives these replies, and ends in `last`.
    pub fn is_serializable(&self, scenario: &Scenario, last: &Graph) -> bool {
        let mut units: Vec<Unit> = vec![];
        for block in (0..scenario.blocks.len()).filter(|&block| self.is_decided(block)) {
            if scenario.blocks[block].is_isolated {
                units.push(scenario.writes_of(block).collect());
            } else {
                units.extend(scenario.writes_of(block).map(|write| vec![write]));
            }
        }
        self.can_finish(scenario, &scenario.graph, &units, last)
    }

    fn can_finish(&self, scenario: &Scenario, graph: &Graph, left: &[Unit], last: &Graph) -> bool {
        let try_next = |place: usize| {
            let mut rest = left.to_vec();
            let unit = rest.remove(place);
            !rest.iter().any(|other| self.must_precede(other[0], unit[0]))
                && self
                    .run(scenario, graph, &unit)
                    .is_some_and(|it| self.can_finish(scenario, &it, &rest, last))
        };
        if left.is_empty() { graph == last } else { (0..left.len()).any(try_next) }
    }

    fn must_precede(&self, (first, ours): (WriteId, Write), (second, theirs): (WriteId, Write)) -> bool {
        if first.block() == second.block() {
            first < second && ours.items() == theirs.items()
        } else {
            self.sent_after[second.block()].is_some_and(|answered| answered[first.block()])
        }
    }

    /// The graph after the unit, unless its replies would not be those recorded.
    fn run(&self, scenario: &Scenario, before: &Graph, unit: &Unit) -> Option<Graph> {
        let is_refused = self.is_refused[unit[0].0.block()];
        let mut graph = before.clone();
        for &(name, write) in unit {
            if graph.fails_check(write) || graph.passes_limit(write, 0) {
                return is_refused.then(|| before.clone());
            }
            // A purge's links go at once here, and later on the shards. So only their end is compared.
            let is_compared = !is_refused && (write.pair().is_none() || !scenario.has_purge());
            if is_compared && graph.found_by(write) != self.found[name.block()][name.index()] {
                return None;
            }
            graph.make(name, write, None);
            if let Write::Purge(id) = write {
                (0..IDS).for_each(|other| graph.set_link(Pair(id, other), None, None));
            }
        }
        (!is_refused).then_some(graph)
    }
}
