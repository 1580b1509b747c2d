use std::collections::HashMap;

use liana_model::change::Effect;
use liana_model::list::{LinkPosition, List};
use proptest::prelude::*;

use super::*;

fn read_through(cache: &mut Cache, id: u64) -> bool {
    let hit = cache.get(0, Key::object(id)).is_some();
    if !hit {
        cache.insert(0, Key::object(id), &[0; 100]);
    }
    hit
}

#[test]
fn a_scan_over_everything_leaves_the_entries_that_are_still_being_read() {
    let mut cache = Cache::new(1 << 20, 1, 0);
    for id in (0..4).flat_map(|_| 0..1000) {
        read_through(&mut cache, id);
    }
    // Each popular entry is read only once in the time that the scan takes to fill half the cache.
    for id in 1000..200_000 {
        read_through(&mut cache, id);
        assert!(id % 4 != 0 || read_through(&mut cache, id / 4 % 1000));
    }
}

#[test]
fn entries_that_are_never_read_again_leave_most_of_the_memory_to_those_that_have_been() {
    let (mut cache, state) = (Cache::new(1 << 20, 1, 0), [0; 700]);
    for id in 0..1000 {
        cache.insert(0, Key::object(id), &state);
        cache.get(0, Key::object(id));
    }
    // These would fill the cache twice over.
    (1000..4000).for_each(|id| cache.insert(0, Key::object(id), &state));
    assert!((0..1000).all(|id| cache.peek(0, Key::object(id)).is_some()));
    assert!(cache.peek(0, Key::object(3900)).is_some(), "a new entry has time to be read");
}

#[test]
fn a_small_entry_outlives_the_large_ones_that_came_with_it() {
    let mut cache = Cache::new(1 << 20, 1, 0);
    for id in 0..10_000 {
        cache.insert(0, Key::list(id, 1), &[]);
        cache.insert(0, Key::object(id), &[0; 700]);
    }
    assert!(cache.get(0, Key::list(0, 1)).is_some() && cache.get(0, Key::object(5000)).is_none());
}

#[test]
fn an_entry_that_a_change_does_not_follow_is_dropped() {
    let mut cache = Cache::new(1 << 20, 1, 0);
    let key = Key::list(1, 1);
    let like = |follows, version| {
        let added = Some((LinkPosition { time: version, id2: version }, Default::default()));
        Change { key, version, effect: Effect::List { follows, removed: None, added } }
    };
    cache.insert(0, key, &[]);
    cache.apply(0, &like(0, 7));
    assert_eq!(cache.get(0, key).map(|state| List::decode(state).count), Some(1));
    cache.apply(0, &like(8, 9));
    assert_eq!(cache.get(0, key), None);
}

#[test]
fn an_invalidated_entry_stays_invalid_when_the_generations_wrap() {
    let mut cache = Cache::new(1 << 20, 2, 0);
    cache.insert(0, Key::object(1), b"old");
    cache.insert(1, Key::object(2), b"fine");
    cache.invalidate_shard(0);
    assert_eq!(cache.get(1, Key::object(2)), Some(&b"fine"[..]));
    for _ in 0..=u16::MAX {
        assert_eq!(cache.get(0, Key::object(1)), None);
        cache.invalidate_shard(0);
    }
}

#[test]
fn a_cache_gives_back_its_huge_pages_and_keeps_the_entries_that_lay_in_them() {
    let state = |id: u64| id.to_le_bytes().repeat(1 + id as usize % 200);
    let mut cache = Cache::new(32 << 20, 1, 0);
    (0..60_000).for_each(|id| cache.insert(0, Key::object(id), &state(id)));
    assert!(cache.arena.mapped_bytes() >= 30 << 20);
    cache.set_limit(16 << 20);
    // Large entries come from the allocator, and displace the others.
    (1..=8).for_each(|kind| cache.insert(0, Key::list(0, kind), &vec![0; 1 << 20]));
    assert!(cache.arena.mapped_bytes() <= 12 << 20);
    let kept = (0..60_000).filter_map(|id| Some((id, cache.get(0, Key::object(id))?)));
    assert!(kept.inspect(|&(id, found)| assert_eq!(found, state(id))).count() > 5000);
}

proptest! {
    #[test]
    fn the_cache_returns_the_last_state_or_none_and_keeps_to_its_limit(
        steps in prop::collection::vec((0..300u64, prop::option::of(prop_oneof![0..200usize, 0..9000usize])), 0..2000),
    ) {
let mut cache = Cache::new(64 << 10, 1, 0);
let mut model = HashMap::new();
        for (step, (id, size)) in steps.into_iter().enumerate() {
            if let Some(size) = size {
                let state = vec![step as u8; size];
                cache.insert(0, Key::object(id), &state);
                model.insert(id, state);
            } else if let Some(state) = cache.get(0, Key::object(id)) {
                prop_assert_eq!(state, &model[&id]);
            }
            prop_assert!(cache.bytes() <= 64 << 10);
        }
    }
}
