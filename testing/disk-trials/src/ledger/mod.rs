//! The record of what was written, and so of what each read may answer.
//!
//! The unit of the record is a *cell*: an object, or one link of one list. A cell keeps every value that it has been
//! given, so that after a recovery the judge can tell an announced step back from a value that nobody wrote. It also
//! keeps the values of writes that got no acknowledgment, which a read may show or not.

mod audit;

use std::collections::BTreeMap;

pub use audit::{Audit, Difference};

pub type Id = u64;
pub type Version = u64;

/// What one read asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    Object(Id),
    List(Id, &'static str),
}

/// The second id is that of a link's other end, and 0 for an object.
pub type Cell = (Item, Id);

/// `None` stands for an absent object or link.
pub type State = Option<Value>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    /// It is 0 for an object.
    pub time: u64,
    pub digest: u64,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    /// Oldest first. Each state had been written by the time that the cell's shard reached the version beside it.
    acknowledged: Vec<(Version, State)>,
    unacknowledged: Vec<State>,
    /// A recovery has announced that the writes above this version may be lost.
    kept: Option<Version>,
}

#[derive(Default)]
pub struct Ledger {
    items: BTreeMap<Item, BTreeMap<Id, History>>,
}

impl Item {
    pub fn id(self) -> Id {
        let (Item::Object(id) | Item::List(id, _)) = self;
        id
    }
}

impl Value {
    pub fn new(time: u64, data: &[u8]) -> Value {
        Value { time, digest: xxhash_rust::xxh3::xxh3_64(data) }
    }
}

impl History {
    /// Whether a read may show this state if nothing has been lost.
    fn is_current(&self, state: State) -> bool {
        self.last_acknowledged() == state || self.unacknowledged.contains(&state)
    }

    /// Whether a loss that was announced would leave this state.
    fn may_go_back_to(&self, state: State) -> bool {
        let Some(kept) = self.kept else { return false };
        let (safe, exposed) =
            self.acknowledged.split_at(self.acknowledged.partition_point(|it| it.0 <= kept));
        safe.last().and_then(|it| it.1) == state || exposed.iter().any(|it| it.1 == state)
    }

    fn last_acknowledged(&self) -> State {
        self.acknowledged.last().and_then(|it| it.1)
    }
}

impl Ledger {
    pub fn record_acknowledged(&mut self, cell: Cell, version: Version, state: State) {
        let history = self.history(cell);
        // A delete that finds nothing answers with an old version, or 0.
        let version = history.acknowledged.last().map_or(version, |last| version.max(last.0));
        history.acknowledged.push((version, state));
        history.unacknowledged.clear();
    }

    pub fn record_unacknowledged(&mut self, cell: Cell, state: State) {
        self.history(cell).unacknowledged.push(state);
    }

    pub fn last_acknowledged(&self, (item, id2): Cell) -> State {
        self.items.get(&item)?.get(&id2)?.last_acknowledged()
    }

    /// Lets each item lose its writes above the version that `kept` gives for it, if it gives one.
    pub fn allow_loss(&mut self, kept: impl Fn(Item) -> Option<Version>) {
        for (&item, cells) in &mut self.items {
            for history in cells.values_mut() {
                history.kept = history.kept.into_iter().chain(kept(item)).min();
            }
        }
    }

    pub fn forbid_losses(&mut self) {
        self.items.values_mut().flat_map(BTreeMap::values_mut).for_each(|history| history.kept = None);
    }

    /// Takes the state that a recovery has left as the cell's first and only one.
    pub fn restart_from(&mut self, cell: Cell, state: State) {
        self.history(cell).acknowledged = vec![(0, state)];
    }

    fn history(&mut self, (item, id2): Cell) -> &mut History {
        self.items.entry(item).or_default().entry(id2).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_writes_above_the_announced_version_may_be_undone() {
        let [first, second, third, stranger] = [1, 2, 3, 4].map(|time| Some(Value::new(time, b"")));
        let allowed = |kept| {
            let acknowledged = vec![(10, first), (20, second), (30, third)];
            let history = History { acknowledged, kept, ..History::default() };
            [None, first, second, third, stranger]
                .map(|it| history.is_current(it) || history.may_go_back_to(it))
        };
        assert_eq!(allowed(None), [false, false, false, true, false]);
        assert_eq!(allowed(Some(20)), [false, false, true, true, false]);
        assert_eq!(allowed(Some(0)), [true, true, true, true, false]);
    }
}
