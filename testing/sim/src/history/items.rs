//! Every state that each item has had.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use liana_model::{Id, Key, Version};

use crate::time::Micros;

pub type WriteId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub time: u64,
    pub id2: Id,
    /// The write that gave it its data.
    pub data: WriteId,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// An absent object, or a list that was never written.
    Nothing,
    Object {
        kind: String,
        data: Bytes,
    },
    List(Vec<Link>),
}

#[derive(Clone, Debug)]
pub struct State {
    pub version: Version,
    pub committed_at: Micros,
    pub value: Value,
}

static UNWRITTEN: [State; 1] = [State { version: 0, committed_at: 0, value: Value::Nothing }];

#[derive(Default)]
pub struct Items(BTreeMap<Key, Vec<State>>);

impl State {
    pub fn links(&self) -> &[Link] {
        if let Value::List(links) = &self.value { links } else { &[] }
    }
}

impl Items {
    pub fn keys(&self) -> impl Iterator<Item = Key> + '_ {
        self.0.keys().copied()
    }

    /// Oldest first. There is always one.
    pub fn states(&self, key: Key) -> &[State] {
        self.0.get(&key).map_or(&UNWRITTEN, Vec::as_slice)
    }

    pub fn latest(&self, key: Key) -> &State {
        self.last_where(key, |_| true)
    }

    /// `reached` must hold for the first state, and for no state after one for which it fails.
    pub fn last_where(&self, key: Key, reached: impl Fn(&State) -> bool) -> &State {
        let states = self.states(key);
        &states[states.partition_point(reached) - 1]
    }

    /// Takes out the items for which `is_wanted` is true.
    pub fn split_off(&mut self, is_wanted: impl Fn(Key) -> bool) -> Items {
        let (taken, kept) = std::mem::take(&mut self.0).into_iter().partition(|(key, _)| is_wanted(*key));
        self.0 = kept;
        Items(taken)
    }

    pub fn set(&mut self, key: Key, version: Version, value: Value, now: Micros) {
        let state = State { version, committed_at: now, value };
        self.0.entry(key).or_insert_with(|| UNWRITTEN.to_vec()).push(state);
    }

    /// Puts the link to `id2` in the list, or takes it out.
    pub fn set_link(&mut self, list: Key, id2: Id, link: Option<Link>, version: Version, now: Micros) {
        let mut links = self.latest(list).links().to_vec();
        links.retain(|link| link.id2 != id2);
        links.extend(link);
        links.sort_by_key(|link| Reverse((link.time, link.id2)));
        self.set(list, version, Value::List(links), now);
    }
}
