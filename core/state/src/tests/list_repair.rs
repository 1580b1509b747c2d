//! Long lists whose rows are a mixture of two moments, as a recovery finds them when a table has been lost.

use std::collections::{BTreeMap, BTreeSet};

use liana_engine::{RawKey, Read, ReadableRows, Space, decode, keys};
use liana_model::list::LinkPosition;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::list_rows::LinkTime;

impl Shard {
    fn graph_rows(&self, range: &std::ops::Range<RawKey>) -> BTreeMap<RawKey, Bytes> {
        let mut rows = BTreeMap::new();
        let mut keep =
            |key: &[u8], row: &[u8]| rows.insert(key.into(), Bytes::copy_from_slice(row)).is_none();
        self.engine.scan(Space::Graph, keys::borrow(range), &mut keep).unwrap();
        rows
    }

    fn salvage_unverified(&mut self) {
        let Shard { engine, batch, state, .. } = self;
        ReadableRows::with(&**engine, |rows| state.salvage(rows, true, 1 << 40, Default::default(), batch))
            .unwrap();
    }

    /// The positions that a list's head, its link rows and its link times name.
    fn positions(&self, list: Key) -> [BTreeSet<LinkPosition>; 3] {
        let [links, times] =
            self.state.prefix.link_rows_of(&(list..=list)).map(|range| self.graph_rows(&range));
        let position_of_time = |(key, row): (&RawKey, &Bytes)| LinkPosition {
            time: decode::<LinkTime>(row).unwrap().time,
            id2: keys::id2_of_link_time(key),
        };
        [
            Head::decode(&self.head(list)).list.links.map(|link| link.position).collect(),
            links.keys().map(|key| keys::position_of_link_row(key)).collect(),
            times.iter().map(position_of_time).collect(),
        ]
    }
}

#[test]
fn a_recovery_writes_nothing_for_a_long_list_whose_rows_agree() {
    let mut shard = Shard::new(0);
    for id2 in 0..1000 {
        shard.add_link(shard.some_id(), LIKES, id2, id2);
    }
    let batches = shard.engine.unsynced();
    shard.salvage_unverified();
    assert_eq!((shard.batch.pending_keys(), shard.engine.unsynced()), (0, batches));
}

#[test]
fn a_list_with_stale_and_missing_rows_keeps_each_surviving_link_once() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut shard = Shard::new(0);
        let list = Key::list(shard.some_id(), LIKES.id);
        let ids = [40, 100, 600][seed as usize % 3];
        let [old, new] = [(); 2].map(|()| {
            for _ in 0..ids {
                shard.add_link(list.id, LIKES, random.random_range(0..ids), random.random_range(0..50));
            }
            shard.graph_rows(&shard.state.prefix.kept_by_recovery()[1])
        });
        let damage = random.random_range(0.0..1.0);
        for key in old.keys().chain(new.keys()).filter(|_| random.random_bool(damage)) {
            match old.get(key).filter(|_| seed % 2 == 0) {
                Some(stale) => shard.batch.put(Space::Graph, key.clone(), stale.clone()),
                None => shard.batch.delete(Space::Graph, key.clone()),
            }
        }
        shard.batch.write().unwrap();
        let [held, links, _] = shard.positions(list);
        let survivors: BTreeSet<_> = held.union(&links).map(|position| position.id2).collect();

        shard.salvage_unverified();
        assert_eq!(shard.batch.pending_keys(), 0, "no list waits in memory");
        let [held, links, times] = shard.positions(list);
        let all = if links.is_empty() { &held } else { &links };
        assert_eq!(links, times);
        assert!(held.iter().eq(all.iter().take(held.len())));
        assert!(
            links.is_empty() || held.len() < links.len(),
            "a list that fits in its head has no other rows"
        );
        assert_eq!(all.iter().map(|position| position.id2).collect::<BTreeSet<_>>(), survivors);
        assert_eq!([all.len(), Head::decode(&shard.head(list)).list.count as usize], [survivors.len(); 2]);
    }
}

/// The table with the deletions of a long list's rows is lost, and a later one has the short list that it has become.
#[test]
fn a_link_in_an_intact_head_outweighs_its_stale_rows() {
    let mut shard = Shard::new(0);
    let list = Key::list(shard.some_id(), LIKES.id);
    (0..100).for_each(|id2| _ = shard.add_link(list.id, LIKES, id2, 1));
    let stale = shard.state.prefix.link_rows_of(&(list..=list)).map(|range| shard.graph_rows(&range));
    (0..100).for_each(|id2| _ = shard.edit_link(list.id, LIKES, id2, LinkEdit::Delete));
    for (id2, time) in [(99, 1), (98, 2)] {
        shard.edit_link(list.id, LIKES, id2, LinkEdit::Add { time: Some(time), data: "again".into() });
    }
    let intact = shard.head(list);
    stale.into_iter().flatten().for_each(|(key, row)| shard.batch.put(Space::Graph, key, row));
    shard.batch.write().unwrap();

    shard.salvage_unverified();
    let repaired = shard.head(list);
    assert!(Head::decode(&repaired).links().take(2).eq(Head::decode(&intact).links()));
    assert_eq!(Head::decode(&repaired).list.count, 100);
}
