//! The index of a memtable, in place of RocksDB's skip list.
//!
//! A skip list keeps each key beside its value, so every step of a search waits for main memory. A B-tree keeps many keys
//! together, and a search visits only three or four nodes. The rows themselves stay in RocksDB's arena.
//!
//! A key's first two bytes are its *prefix*, and each prefix has a tree and a lock of its own. In Liana the prefix is the
//! shard, so workers never wait for each other.

mod entry;
mod ffi;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;

use self::entry::Entry;
pub use self::ffi::options_for_memtables;

/// A tree's nodes are about two thirds full.
const BYTES_PER_ENTRY: usize = size_of::<Entry>() * 3 / 2;

type Tree = RwLock<BTreeSet<Entry>>;

struct Index {
    /// The trees by their prefix's two bytes.
    trees: [OnceLock<Box<[Tree; 256]>>; 256],
    /// The prefixes whose trees are not empty.
    prefixes: RwLock<BTreeSet<[u8; 2]>>,
    entries: AtomicUsize,
}

impl Index {
    fn new() -> Index {
        Index {
            trees: [const { OnceLock::new() }; 256],
            prefixes: RwLock::default(),
            entries: AtomicUsize::new(0),
        }
    }

    fn tree(&self, [high, low]: [u8; 2]) -> &Tree {
        let trees =
            self.trees[usize::from(high)].get_or_init(|| Box::new(std::array::from_fn(|_| Tree::default())));
        &trees[usize::from(low)]
    }

    fn insert(&self, entry: Entry) {
        let mut tree = self.tree(entry.prefix()).write();
        if tree.is_empty() {
            self.prefixes.write().insert(entry.prefix());
        }
        tree.insert(entry);
        self.entries.fetch_add(1, Relaxed);
    }

    fn bytes(&self) -> usize {
        self.entries.load(Relaxed) * BYTES_PER_ENTRY
    }

    fn first_from(&self, start: Bound<Entry>) -> Option<Entry> {
        if let Included(entry) | Excluded(entry) = start
            && let Some(found) = self.tree(entry.prefix()).read().range((start, Unbounded)).next()
        {
            return Some(*found);
        }
        // An insertion takes the two locks in the other order, so the first is released before the second is taken.
        let prefix = *self.prefixes.read().range((beyond_prefix(start), Unbounded)).next()?;
        self.tree(prefix).read().first().copied()
    }

    /// Visits some of the entries that directly follow this one, and none only if it is the last.
    fn visit_following(&self, entry: Entry, most: usize, mut visit: impl FnMut(&Entry)) {
        let tree = self.tree(entry.prefix());
        if tree.read().range((Excluded(entry), Unbounded)).take(most).inspect(|next| visit(next)).count() == 0
        {
            self.first_from(Excluded(entry)).iter().for_each(visit);
        }
    }

    fn last_until(&self, end: Bound<Entry>) -> Option<Entry> {
        if let Included(entry) | Excluded(entry) = end
            && let Some(found) = self.tree(entry.prefix()).read().range((Unbounded, end)).next_back()
        {
            return Some(*found);
        }
        let prefix = *self.prefixes.read().range((Unbounded, beyond_prefix(end))).next_back()?;
        self.tree(prefix).read().last().copied()
    }
}

fn beyond_prefix(bound: Bound<Entry>) -> Bound<[u8; 2]> {
    match bound {
        Included(entry) | Excluded(entry) => Excluded(entry.prefix()),
        Unbounded => Unbounded,
    }
}
