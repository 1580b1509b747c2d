//! Remembers the newest version of each item that the client has returned, so that it never returns an older version.
//!
//! Followers differ only in recently written items, and those have the highest versions. So the table has a fixed
//! size, and evicts its lowest versions first. They go to the [`Floors`].
//!
//! Each of a follower's connections counts as a follower of its own here.
//!
//! Versions never go back on one connection. So if the follower that gave the newest answer gives an older answer,
//! that answer belongs to a read that was sent earlier. Such an answer only has to be as new as what other followers
//! gave before. Discarding it would cause a needless retry, which makes an overload worse.
//!
//! An absent object comes with a version of its shard at which it was absent, so it compares like any other answer. That
//! version is always recent, so absences have a table of their own, where they cannot push out the written items.
//!
//! A follower without `CLIENT ABSENCES` says only nil. That may mean a later delete, or that it has not yet seen the
//! object's creation. So only the follower that returned the object is trusted with a nil, and only the follower that
//! said nil is trusted to say that the object is back.

use super::floors::Floors;

const BUCKETS: usize = 4096;
const WAYS: usize = 4;
/// A read whose answer was discarded is sent again this many times, to the follower that gave the newer answer. After
/// that it is sent with `FRESH`, which is authoritative but may cross regions.
pub const RETRIES_BEFORE_FRESH: u8 = 2;

/// The low bits of a state: the object was absent at some time after the version, or at that version itself.
const ABSENT_AFTER: u64 = 1;
const ABSENT_AT: u64 = 3;

/// What an answer shows of its item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    /// A list, or an object that exists, with its version.
    Version(u64),
    /// An object that was absent at this version of its shard.
    AbsentAt(u64),
    /// An absent object, from a follower that does not say when.
    Nil,
}

impl From<Option<u64>> for Shown {
    fn from(version: Option<u64>) -> Shown {
        version.map_or(Shown::Nil, Shown::Version)
    }
}

/// The newest states of 16,384 written items, and of as many absent objects.
#[derive(Default)]
pub struct Versions {
    written: Table,
    absent: Option<Table>,
    pub(crate) floors: Floors,
}

/// A set-associative table, which takes 640 KiB.
struct Table {
    buckets: Box<[Bucket; BUCKETS]>,
    /// For each entry, the newest state that other followers had given before the follower that it now names. Few
    /// answers need it, so it is kept out of the buckets.
    inherited: Vec<[u64; WAYS]>,
    /// The follower that first gave each entry's state.
    followers: Vec<[u64; WAYS]>,
    /// Each entry's item, which is needed only when the entry is evicted.
    items: Vec<[u64; WAYS]>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([Entry; WAYS]);

#[derive(Clone, Copy, Default)]
struct Entry {
    hash: u64,
    /// Four times the version, plus [`ABSENT_AFTER`] or [`ABSENT_AT`] for an absent object.
    state: u64,
}

/// The error for an answer that may be older than an answer already returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Older {
    /// The number of the follower that gave the newer answer.
    pub follower: u64,
}

/// A snapshot of the table's entry for one item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Known {
    state: u64,
    follower: u64,
}

impl Versions {
    /// Records an answer, or fails if it may be older than an earlier answer. `item` identifies an object or a list.
    #[inline]
    pub fn admit(&mut self, item: u64, shown: impl Into<Shown>, follower: u64) -> Result<(), Older> {
        let known = self.known(item);
        let state = known.after(shown.into());
        let changes_existence = known.state > 0 && is_absent(state) != is_absent(known.state);
        let is_undated = state % 4 == ABSENT_AFTER || known.state % 4 == ABSENT_AFTER;
        let least = if is_absent(state) && is_absent(known.state) {
            0
        } else if state < known.state && known.follower == follower {
            self.inherited(item)
        } else {
            known.state
        };
        if may_be_older(state, least, changes_existence && is_undated && known.follower != follower) {
            return Err(Older { follower: known.follower });
        }
        if state > known.state {
            self.record(item, known, Known { state, follower });
        }
        Ok(())
    }

    /// Records the answer to a `FRESH` read. `before` is what was [`known`](Versions::known) when the read was sent.
    /// The answer replaces that state even if its version is lower, as happens after an operator has recovered the
    /// shard from an old copy.
    pub fn admit_fresh(
        &mut self,
        item: u64,
        shown: impl Into<Shown>,
        follower: u64,
        before: Known,
    ) -> Result<(), Older> {
        let (known, shown) = (self.known(item), shown.into());
        let state = known.after(shown);
        if known != before && shown == Shown::Nil && state != known.state {
            // Another read has returned the object meanwhile, and either answer may be the later one.
            return Err(Older { follower: known.follower });
        }
        if known == before || state > known.state {
            self.record(item, known, Known { state, follower });
        }
        Ok(())
    }

    /// Returns the item's entry, for a later [`Versions::admit_fresh`].
    #[inline]
    pub fn known(&self, item: u64) -> Known {
        self.newest_table(item).known(item)
    }

    /// Loads these items' buckets into the CPU's cache. Consecutive loads overlap, whereas a single load waits for
    /// memory.
    #[inline]
    pub fn prefetch(&self, items: impl Iterator<Item = u64>) {
        std::hint::black_box(
            items.fold(0, |sum, item| sum ^ self.written.buckets[locate(item).0].0[0].state),
        );
    }

    #[inline]
    fn newest_table(&self, item: u64) -> &Table {
        let is_newer = |table: &&Table| table.known(item).state > self.written.known(item).state;
        self.absent.as_ref().filter(is_newer).unwrap_or(&self.written)
    }

    fn inherited(&self, item: u64) -> u64 {
        let table = self.newest_table(item);
        table.find(item).map_or(0, |(bucket, way)| table.inherited[bucket][way])
    }

    fn record(&mut self, item: u64, old: Known, new: Known) {
        fail::fail_point!("client-forgets-absence", old.state == 0 && is_absent(new.state), |_| ());
        let inherited = if old.follower == new.follower { self.inherited(item) } else { old.state };
        if new.state < old.state {
            self.absent.iter_mut().chain([&mut self.written]).for_each(|table| table.forget(item));
        }
        // The first absence of an object that was there shows a write.
        let was_there = |written: Known| written.state > 0 && !is_absent(written.state);
        let table = if new.state % 4 == ABSENT_AT && !was_there(self.written.known(item)) {
            self.absent.get_or_insert_default()
        } else {
            &mut self.written
        };
        if let Some((evicted, Known { state, follower })) = table.insert(item, new, inherited.min(new.state))
        {
            self.floors.note(evicted, state >> 2, follower);
        }
    }
}

impl Default for Table {
    fn default() -> Table {
        let buckets = vec![Bucket::default(); BUCKETS].try_into();
        Table {
            buckets: buckets.unwrap_or_else(|_| unreachable!("the length is right")),
            inherited: vec![[0; WAYS]; BUCKETS],
            followers: vec![[0; WAYS]; BUCKETS],
            items: vec![[0; WAYS]; BUCKETS],
        }
    }
}

impl Table {
    /// The item's bucket, and its place there.
    #[inline]
    fn find(&self, item: u64) -> Option<(usize, usize)> {
        let (bucket, hash) = locate(item);
        Some((bucket, self.buckets[bucket].0.iter().position(|entry| entry.hash == hash)?))
    }

    #[inline]
    fn known(&self, item: u64) -> Known {
        self.find(item).map_or(Known::default(), |(bucket, way)| self.known_at(bucket, way))
    }

    #[inline]
    fn known_at(&self, bucket: usize, way: usize) -> Known {
        Known { state: self.buckets[bucket].0[way].state, follower: self.followers[bucket][way] }
    }

    fn forget(&mut self, item: u64) {
        if let Some((bucket, way)) = self.find(item) {
            self.buckets[bucket].0[way] = Entry::default();
        }
    }

    /// Returns the item that has no room, which may be the new one.
    fn insert(
        &mut self,
        item: u64,
        new @ Known { state, follower }: Known,
        inherited: u64,
    ) -> Option<(u64, Known)> {
        let (bucket, hash) = locate(item);
        let entries = self.buckets[bucket].0.into_iter().enumerate();
        let (way, entry) =
            entries.min_by_key(|(_, entry)| (entry.hash != hash, entry.state)).expect("a bucket has entries");
        let evicts = entry.hash != hash && entry.state > 0;
        if evicts && entry.state >= state {
            return Some((item, new));
        }
        let evicted = evicts.then(|| (self.items[bucket][way], self.known_at(bucket, way)));
        self.buckets[bucket].0[way] = Entry { hash, state };
        self.inherited[bucket][way] = inherited;
        self.followers[bucket][way] = follower;
        self.items[bucket][way] = item;
        evicted
    }
}

impl Known {
    /// The state that an answer represents. A nil for an object that was never returned says nothing.
    fn after(self, shown: Shown) -> u64 {
        match shown {
            Shown::Version(version) => version << 2,
            Shown::AbsentAt(version) => version << 2 | ABSENT_AT,
            Shown::Nil if self.state == 0 => 0,
            Shown::Nil => self.state | ABSENT_AFTER,
        }
    }
}

fn is_absent(state: u64) -> bool {
    state % 2 == 1
}

/// `disputes_existence` says that the answer disagrees with another follower's about whether the object exists.
#[inline]
fn may_be_older(state: u64, least: u64, disputes_existence: bool) -> bool {
    fail::fail_point!("client-returns-older-answer", |_| disputes_existence && least > 0);
    fail::fail_point!("client-trusts-any-absence", state % 2 == 1, |_| state < least);
    state < least || disputes_existence
}

/// An item's bucket, and 48 more bits of its hash.
#[inline]
fn locate(item: u64) -> (usize, u64) {
    let product = u128::from(item ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    let hash = product as u64 ^ (product >> 64) as u64;
    (hash as usize % BUCKETS, hash >> 16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_answer_is_refused_and_names_the_follower_that_was_ahead() {
        let mut versions = Versions::default();
        assert!(versions.admit(1, Some(5), 0).is_ok() && versions.admit(1, Some(6), 1).is_ok());
        assert_eq!(versions.admit(1, Some(5), 0).map_err(|older| older.follower), Err(1));
        assert!(versions.admit(1, Some(6), 0).is_ok() && versions.admit(2, Some(1), 0).is_ok());
    }

    #[test]
    fn one_followers_answers_may_overtake_each_other_but_not_fall_below_another_followers() {
        let mut versions = Versions::default();
        assert!([5, 7, 4].into_iter().all(|version| versions.admit(1, Some(version), 0).is_ok()));
        assert!([9, 8, 7].into_iter().all(|version| versions.admit(1, Some(version), 1).is_ok()));
        assert!(versions.admit(1, Some(6), 1).is_err());
    }

    #[test]
    fn only_the_follower_that_gave_an_object_can_say_that_it_is_gone_and_then_it_stays_gone() {
        let mut versions = Versions::default();
        versions.admit(1, Some(5), 0).unwrap();
        assert!(versions.admit(1, None, 1).is_err());
        assert!(versions.admit(1, None, 0).is_ok() && versions.admit(1, None, 1).is_ok());
        assert!(versions.admit(1, Some(5), 1).is_err() && versions.admit(1, Some(6), 1).is_err());
        assert!(versions.admit(1, Some(9), 0).is_ok());
    }

    #[test]
    fn a_fresh_answer_settles_a_disagreement_but_does_not_undo_a_later_answer() {
        let mut versions = Versions::default();
        versions.admit(1, Some(5), 0).unwrap();
        let before = versions.known(1);
        versions.admit_fresh(1, Some(3), 1, before).unwrap();
        assert!(versions.admit(1, Some(3), 2).is_ok() && versions.admit(1, Some(8), 2).is_ok());
        assert!(
            versions.admit_fresh(1, Some(3), 1, before).is_ok() && versions.admit(1, Some(3), 1).is_err()
        );
        assert!(versions.admit_fresh(1, None, 1, before).is_err());
    }

    #[test]
    fn a_dated_absence_is_compared_with_any_followers_answer() {
        let mut versions = Versions::default();
        assert!(
            versions.admit(1, Shown::AbsentAt(8), 0).is_ok()
                && versions.admit(1, Shown::AbsentAt(2), 1).is_ok()
        );
        assert_eq!(versions.admit(1, Some(5), 1), Err(Older { follower: 0 }));
        assert!(versions.admit(1, Some(9), 1).is_ok() && versions.admit(1, Shown::AbsentAt(8), 0).is_err());
        assert!(
            versions.admit(1, Shown::AbsentAt(10), 0).is_ok()
                && versions.admit(1, Shown::AbsentAt(20), 0).is_ok()
        );
        assert!(versions.admit(1, Some(15), 1).is_err());

        versions.admit_fresh(1, Some(5), 1, versions.known(1)).unwrap();
        assert!(versions.admit(1, Some(5), 2).is_ok(), "a recovery has brought the object back");
    }

    #[test]
    fn absences_and_written_items_do_not_push_each_other_out() {
        let mut versions = Versions::default();
        versions.admit(0, Shown::AbsentAt(9), 0).unwrap();
        (10..200_000).for_each(|item| versions.admit(item, Some(item), 0).unwrap());
        assert!(versions.admit(0, Some(5), 1).is_err());
        (200_000..400_000).for_each(|item| versions.admit(item, Shown::AbsentAt(item), 0).unwrap());
        assert!(versions.admit(199_999, Some(5), 1).is_err());
    }

    #[test]
    fn every_older_answer_is_refused_by_the_table_or_by_a_floor() {
        let mut versions = Versions::default();
        let version = |item: u64| 2 + item * 7919 % 100_003;
        (0..100_000).for_each(|item| versions.admit(item, Some(version(item)), 0).unwrap());
        assert!((0..100_000).all(|item| versions.floors.demand(item) == 0), "one connection needs no floor");
        for item in 0..100_000 {
            let older = version(item) - 1;
            if versions.admit(item, Some(older), 1).is_ok() {
                assert!(!versions.floors.admit(item, older, 1) && versions.floors.demand(item) > older);
            }
        }
    }

    #[test]
    fn a_million_old_items_do_not_push_out_the_recently_written_ones() {
        let mut versions = Versions::default();
        (0..1000).for_each(|item| versions.admit(item, Some(5_000_000), 0).unwrap());
        (1000..1_000_000).for_each(|item| versions.admit(item, Some(item), 0).unwrap());
        assert!((0..1000).all(|item| versions.admit(item, Some(1), 1).is_err()));
    }
}
