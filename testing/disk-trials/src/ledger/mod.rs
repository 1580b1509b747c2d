//! The ledger records what was written, and so decides what each read may return.
//!
//! The ledger tracks *registers*. A register is an object, or one link of one list. Each register keeps every
//! value that it was given, because `liana recover` may return a register to an older value, if it reports that
//! loss beforehand. The checker must tell such an older value from a value that nobody wrote. It also keeps the
//! values of unacknowledged writes, which a read may or may not show.

mod audit;

use std::collections::BTreeMap;

pub use audit::{Audit, Difference};

pub type Id = u64;
pub type Version = u64;

/// An object or a list, which is what one read returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    Object(Id),
    List(Id, &'static str),
}

/// An item, and the id2 of a link within that item. For an object, the id2 is 0.
pub type Register = (Item, Id);

/// The content of a register. `None` means that the object or link is absent.
pub type State = Option<Value>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    /// The link's time, or 0 for an object.
    pub time: u64,
    /// A hash of the data.
    pub digest: u64,
}

/// The writes to one register.
#[derive(Clone, Debug, Default)]
pub struct WriteHistory {
    /// Oldest first. Each state had been written by the time that the register's shard reached the paired
    /// version.
    acknowledged: Vec<(Version, State)>,
    unacknowledged: Vec<State>,
    /// If this is set, a recovery has announced that the writes above this version may be lost.
    kept: Option<Version>,
}

#[derive(Default)]
pub struct Ledger {
    items: BTreeMap<Item, BTreeMap<Id, WriteHistory>>,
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

impl WriteHistory {
    /// Whether a read may show this state if nothing has been lost.
    fn is_current(&self, state: State) -> bool {
        self.last_acknowledged() == state || self.unacknowledged.contains(&state)
    }

    /// Whether the announced loss can have left this state.
    fn may_go_back_to(&self, state: State) -> bool {
        let Some(kept) = self.kept else { return false };
        let (safe, exposed) =
            self.acknowledged.split_at(self.acknowledged.partition_point(|write| write.0 <= kept));
        safe.last().and_then(|write| write.1) == state || exposed.iter().any(|write| write.1 == state)
    }

    fn last_acknowledged(&self) -> State {
        self.acknowledged.last().and_then(|write| write.1)
    }
}

impl Ledger {
    pub fn record_acknowledged(&mut self, register: Register, version: Version, state: State) {
        let history = self.history(register);
        // A delete that finds nothing returns an old version, or 0. Keep the list sorted by version
        // regardless.
        let version = history.acknowledged.last().map_or(version, |last| version.max(last.0));
        history.acknowledged.push((version, state));
        history.unacknowledged.clear();
    }

    pub fn record_unacknowledged(&mut self, register: Register, state: State) {
        self.history(register).unacknowledged.push(state);
    }

    pub fn last_acknowledged(&self, (item, id2): Register) -> State {
        self.items.get(&item)?.get(&id2)?.last_acknowledged()
    }

    /// Allows each item to lose its writes above the version that `kept` returns. `None` allows no further
    /// loss.
    pub fn allow_loss(&mut self, kept: impl Fn(Item) -> Option<Version>) {
        for (&item, registers) in &mut self.items {
            for history in registers.values_mut() {
                history.kept = history.kept.into_iter().chain(kept(item)).min();
            }
        }
    }

    pub fn forbid_losses(&mut self) {
        self.items.values_mut().flat_map(BTreeMap::values_mut).for_each(|history| history.kept = None);
    }

    /// Replaces the register's acknowledged writes with the state that a recovery left.
    pub fn restart_from(&mut self, register: Register, state: State) {
        self.history(register).acknowledged = vec![(0, state)];
    }

    fn history(&mut self, (item, id2): Register) -> &mut WriteHistory {
        self.items.entry(item).or_default().entry(id2).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_writes_above_the_announced_version_may_be_undone() {
        let [first, second, third, never_written] = [1, 2, 3, 4].map(|time| Some(Value::new(time, b"")));
        let allowed = |kept| {
            let acknowledged = vec![(10, first), (20, second), (30, third)];
            let history = WriteHistory { acknowledged, kept, ..WriteHistory::default() };
            [None, first, second, third, never_written]
                .map(|state| history.is_current(state) || history.may_go_back_to(state))
        };
        assert_eq!(allowed(None), [false, false, false, true, false]);
        assert_eq!(allowed(Some(20)), [false, false, true, true, false]);
        assert_eq!(allowed(Some(0)), [true, true, true, true, false]);
    }
}
