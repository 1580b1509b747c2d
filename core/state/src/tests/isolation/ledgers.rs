//! Promise 11, for every two states that lagging caches could hold during a random race, and for ledgers that are at any later point.
//!
//! The state machines, the ledgers and the rule are the real ones. The truth comes from the data: each block writes its own number.

use std::collections::BTreeMap;

use liana_model::ledger::{Ledger, MAX_ITEMS, Note, Notes, Opening, Sighting, judge};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const IDS_PER_SHARD: usize = 2;
/// No answer is of these ids.
const UNREAD_IDS: Id = 1 << 10;
/// What the writes of no isolated block write.
const PLAIN: u64 = 64;

/// A shard after one entry.
pub struct View {
    pub opening: Opening,
    pub notes: Notes,
    /// The number of each write that it shows, with its item.
    pub writes: Vec<(Key, u64)>,
}

/// An item's state, with a ledger that a follower could have when it judges that.
struct Answer<'a> {
    sighting: Sighting,
    ledger: &'a Ledger,
    /// A bit for each isolated block that the state shows, and for each that it lacks.
    shows: u64,
    lacks: u64,
}

impl View {
    pub fn new(net: &Network, shard: ShardId, notes: Vec<Note>) -> View {
        let opening = net.shards[usize::from(shard)].state.opening_of_ledger();
        let mut writes = Vec::new();
        for id in net.ids_on(shard).take(IDS_PER_SHARD) {
            writes.extend(net.data(id).map(|data| (Key::object(id), data.parse::<u64>().unwrap())));
            for kind in [FOLLOWS.id, FOLLOWED_BY] {
                writes.extend(net.links(id, kind).into_iter().map(|(_, time)| (Key::list(id, kind), time)));
            }
        }
        let newest = net.shards[usize::from(shard)].state.applied.last_id;
        let data = (newest > 0).then(|| net.data(newest)).flatten();
        writes.extend(data.map(|data| (Key::object(newest), data.parse::<u64>().unwrap())));
        let notes = Notes { through: opening.version, wall_us: 0, notes, holds: opening.holds.clone() };
        View { opening, notes, writes }
    }
}

fn race(rng: &mut StdRng) -> Network {
    let (mut net, mut blocks) = (Network::new(), 0);
    net.views = SHARDS.map(|shard| vec![View::new(&net, shard, Vec::new())]).into();
    let ids = Vec::from_iter(SHARDS.iter().flat_map(|&shard| net.ids_on(shard).take(IDS_PER_SHARD)));
    for _ in 0..90 {
        let [from, to] = [(); 2].map(|()| *SHARDS.choose(rng).unwrap());
        let write = |rng: &mut StdRng, time: u64| {
            let [id1, id2] = [(); 2].map(|()| *ids.choose(rng).unwrap());
            let add = LinkEdit::Add { time: Some(time), data: Bytes::new() };
            if rng.random() { link(id1, id2, add) } else { put(id1, &time.to_string()) }
        };
        match rng.random_range(0..16) {
            0..=2 => {
                let mut writes = Vec::from_iter((0..rng.random_range(1..4)).map(|_| write(rng, blocks)));
                let new = Operation::Add { kind: "note".into(), data: blocks.to_string().into() };
                writes.extend(rng.random_ratio(1, 4).then_some(new));
                let others = (0..=MAX_ITEMS as Id).map(|n| put(UNREAD_IDS + n, &PLAIN.to_string()));
                writes.extend(rng.random_ratio(1, 16).then_some(others).into_iter().flatten());
                blocks += 1;
                net.send(isolated(writes));
            }
            3 => _ = net.send(write(rng, PLAIN)),
            4 => net.pass(from, rng.random_range(0..1500)),
            5..=7 => _ = net.trim(from, to),
            _ => _ = net.deliver_some(from, to, rng.random_range(1..4)),
        }
    }
    net.settle();
    for _ in 0..4 {
        SHARDS.into_iter().for_each(|shard| net.pass(shard, PATIENCE));
        net.settle();
    }
    assert!(blocks <= PLAIN);
    net
}

/// A ledger that began at one view, has come to another, and has forgotten what is older than some third.
/// It renews the sightings on its way.
fn ledger(shard: ShardId, views: &[View], forgets_at: usize, renewed: &mut [Sighting]) -> Ledger {
    let mut ledger = Ledger::open(shard, views[0].opening.clone());
    for (at, view) in views.iter().enumerate().skip(1) {
        ledger.add(Notes { wall_us: if at < forgets_at { 0 } else { u64::MAX }, ..view.notes.clone() });
        renewed.iter_mut().filter(|it| it.has <= view.opening.version).for_each(|it| ledger.renew(it));
    }
    ledger
}

/// Returns how many pairs were torn, all of which must have been refused.
fn check(seed: u64) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let net = race(rng);
    let bits_by_item = |views: &[View]| {
        let mut bits = BTreeMap::<Key, u64>::new();
        for &(key, block) in views.iter().flat_map(|view| &view.writes).filter(|it| it.1 < PLAIN) {
            *bits.entry(key).or_default() |= 1 << block;
        }
        bits
    };
    let mut ledgers = Vec::new();
    for (shard, views) in SHARDS.into_iter().zip(&net.views) {
        let keys = Vec::from_iter(bits_by_item(views).into_keys());
        for at in 0..views.len() {
            let (first, last) =
                (rng.random_range(0..=at), (at + rng.random_range(0..3) * 2).min(views.len() - 1));
            let first = if rng.random() { 0 } else { first };
            let forgets_at = if rng.random() { 0 } else { rng.random_range(0..=last - first) };
            let version = views[at].opening.version;
            let mut sightings =
                Vec::from_iter(keys.iter().map(|&key| Sighting { key, shard, has: version, shows: version }));
            let renewed = if rng.random() { &mut sightings[..] } else { &mut [] };
            let ledger = ledger(shard, &views[first..=last], forgets_at, renewed);
            ledgers.push((shard, at, ledger, sightings));
        }
    }
    let mut answers = Vec::new();
    for &(shard, at, ref ledger, ref sightings) in &ledgers {
        let views = &net.views[usize::from(shard)];
        let so_far = bits_by_item(&views[..=at]);
        for (&sighting, all) in sightings.iter().zip(bits_by_item(views).into_values()) {
            let shows = so_far.get(&sighting.key).copied().unwrap_or(0);
            answers.push((at + 1 == views.len(), Answer { sighting, ledger, shows, lacks: all & !shows }));
        }
    }
    // A follower has one ledger for each shard.
    let passes = |ours: &Answer, theirs: &Answer| {
        let ledgers = match ours.sighting.shard == theirs.sighting.shard {
            true => vec![[ours.ledger; 2], [theirs.ledger; 2]],
            false => vec![[ours.ledger, theirs.ledger]],
        };
        ledgers.into_iter().any(|it| judge([&ours.sighting, &theirs.sighting].into_iter().zip(it)).is_empty())
    };
    let mut torn = 0;
    for (is_last, ours) in &answers {
        for (is_last_too, theirs) in &answers {
            let pair = [ours.sighting, theirs.sighting];
            if ours.shows & theirs.lacks != 0 {
                torn += 1;
                assert!(!passes(ours, theirs), "seed {seed} lets a block be torn: {pair:?}");
            } else if *is_last && *is_last_too {
                assert!(passes(ours, theirs), "seed {seed} refuses the last states: {pair:?}");
            }
        }
    }
    torn
}

#[test]
fn no_two_states_that_tear_a_block_pass_and_the_last_states_do() {
    let torn: usize = (0..races::seeds()).map(check).sum();
    println!("{torn} torn pairs were refused");
    assert!(torn > 0);
}
