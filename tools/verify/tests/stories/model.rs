//! Looks for false violations, using a model store that keeps the contract in the most awkward ways it can:
//! writes overlap, inverse writes lag, answers get lost, unanswered writes take effect much later, and reads
//! are stale.

use std::collections::{BTreeMap, VecDeque};

use liana_verify::history::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::story::*;

const IDS: u64 = 3;

/// Picks links by their index in the list, or by what they hold.
type Filter<'a> = &'a dyn Fn(usize, &Link) -> bool;

#[derive(Default, Clone)]
struct State {
    version: u64,
    links: BTreeMap<u64, Link>,
}

struct Model {
    story: Story,
    rng: StdRng,
    /// Every state that each list has had.
    lists: BTreeMap<Item, Vec<State>>,
    /// The indices of the writes that have not taken effect yet, each with whether its client still waits.
    pending: Vec<(usize, bool)>,
    /// The writes that have changed one side of their link, each with the side that is still to be changed.
    pending_inverses: VecDeque<(usize, bool, Edge)>,
}

impl Model {
    fn generate(seed: u64) -> Story {
        let (story, rng) = (Story::new(), StdRng::seed_from_u64(seed));
        let mut model = Self {
            story,
            rng,
            lists: BTreeMap::new(),
            pending: Vec::new(),
            pending_inverses: VecDeque::new(),
        };
        for _ in 0..400 {
            model.story.now += MILLISECOND;
            match model.rng.random_range(0..10) {
                0..2 => model.send(),
                2..4 => model.commit(),
                4..6 => model.apply_inverse(),
                _ => model.read(),
            }
        }
        model.story
    }

    fn edge(&mut self) -> Edge {
        let kinds = [LinkType::Likes, LinkType::Follows, LinkType::FollowedBy, LinkType::Friend];
        let kind = *kinds.choose(&mut self.rng).unwrap();
        Edge { id1: self.rng.random_range(0..2), kind, id2: self.rng.random_range(0..IDS) }
    }

    /// Records a write with the outcome `UNKNOWN`. The outcome is replaced if the write is acknowledged
    /// later.
    fn send(&mut self) {
        let (edge, time) = (self.edge(), self.rng.random_range(0..IDS));
        let change =
            if self.rng.random_ratio(3, 5) { Change::Link { edge, time } } else { Change::Unlink(edge) };
        let write_id = self.story.now;
        let index = self.story.write(write_id, change, fail(FailureCode::Unknown)).id() as usize;
        self.pending.push((index, self.rng.random_ratio(4, 5)));
    }

    fn commit(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        let (index, waits) = self.pending.swap_remove(self.rng.random_range(0..self.pending.len()));
        let (named, _) = self.change(index);
        // The side with the lower key orders the writes, and the other side applies them in the same order.
        let first = named.inverse().map_or(named, |inverse| inverse.min(named));
        self.apply(index, waits, first);
        self.pending_inverses.extend(first.inverse().map(|second| (index, waits, second)));
    }

    fn apply_inverse(&mut self) {
        if let Some((index, waits, edge)) = self.pending_inverses.pop_front() {
            self.apply(index, waits, edge);
        }
    }

    fn change(&self, index: usize) -> (Edge, Option<(u64, u64)>) {
        match self.story.history.operations[index].exchange {
            Exchange::Write(Write { change: Change::Link { edge, time }, write_id, .. }, _) => {
                (edge, Some((time, write_id)))
            }
            Exchange::Write(Write { change: Change::Unlink(edge), .. }, _) => (edge, None),
            _ => unreachable!(),
        }
    }

    fn apply(&mut self, index: usize, waits: bool, side: Edge) {
        let (named, content) = self.change(index);
        let states = self.lists.entry(side.list()).or_insert_with(|| vec![State::default()]);
        let mut state = states[states.len() - 1].clone();
        let result = match content {
            Some((time, write_id)) => {
                state.links.insert(side.id2, Link { id2: side.id2, time, write_id }).is_none()
            }
            None => state.links.remove(&side.id2).is_some(),
        };
        if result || content.is_some() {
            state.version += self.rng.random_range(1..3);
            states.push(state.clone());
        }
        let operation = &mut self.story.history.operations[index];
        if waits && let Exchange::Write(_, outcome) = &mut operation.exchange {
            operation.answered = self.story.now;
            let is_last_side = side.inverse().is_none_or(|other| other < side);
            if side == named {
                *outcome = ack(result.into(), state.version);
            }
            if !is_last_side {
                // The inverse write may never be applied. Until it is, the answer is dated after the end of
                // the history.
                operation.answered = operation.sent + 4 * SECOND;
            }
        }
    }

    fn read(&mut self) {
        let (item, is_fresh) = (self.edge().list(), self.rng.random_ratio(1, 3));
        let states = self.lists.entry(item).or_insert_with(|| vec![State::default()]);
        let behind = if is_fresh { 0 } else { self.rng.random_range(0..states.len().min(4)) };
        let state = &states[states.len() - 1 - behind];
        let mut links: Vec<Link> = state.links.values().copied().collect();
        links.sort_by_key(|link| std::cmp::Reverse(link.position()));
        let (at, limit) = (self.rng.random_range(0..IDS), self.rng.random_range(0..=IDS));
        let (selection, shown): (Selection, Filter) = match self.rng.random_range(0..6) {
            0 => (Selection::Range { offset: at, limit }, &|index, _| index as u64 >= at),
            1 => (Selection::Page { time: at, id2: 1, limit }, &|_, link| link.position() < (at, 1)),
            2 => (Selection::RevRange { offset: at, limit }, &|index, _| index as u64 >= at),
            3 => (Selection::RevPage { time: at, id2: 1, limit }, &|_, link| link.position() > (at, 1)),
            4 => (Selection::Since { time: at, max: limit }, &|_, link| link.time > at),
            _ => (Selection::TimeRange { high: at, low: 1, limit }, &|_, link| (1..=at).contains(&link.time)),
        };
        if matches!(selection, Selection::RevRange { .. } | Selection::RevPage { .. }) {
            links.reverse();
        }
        let links = links.into_iter().enumerate().filter(|(index, link)| shown(*index, link));
        let mut links: Vec<Link> = links.map(|(_, link)| link).take(limit as usize).collect();
        let newer = matches!(selection, Selection::Since { .. }).then(|| links.drain(..).count() as u64);
        let result = ReadResult { version: state.version, count: state.links.len() as u64, links, newer };
        let freshness = if is_fresh { Freshness::Fresh } else { Freshness::Any };
        self.story.read_parts(item, vec![(selection, Ok(Some(result)))]).freshness(freshness);
    }
}

#[test]
fn an_awkward_but_correct_store_causes_no_violation() {
    for seed in 0..500 {
        let report = Model::generate(seed).report();
        assert!(report.violated().is_empty(), "seed {seed}: {report}");
    }
}

/// Writes without a known version leave some counts open, so a few wrong counts cannot be detected.
#[test]
fn one_miscount_in_such_a_history_is_mostly_caught() {
    let is_caught = |&seed: &u64| {
        let mut story = Model::generate(seed);
        let mut results =
            story.history.operations.iter_mut().filter_map(|operation| match &mut operation.exchange {
                Exchange::Read(_, answers) => answers[0].as_mut().ok()?.as_mut(),
                _ => None,
            });
        results.nth(100).unwrap().count += 1;
        !story.report().violated().is_empty()
    };
    let caught = (0..200).filter(is_caught).count();
    println!("caught {caught} of 200");
    assert!(caught >= 180, "caught {caught} of 200");
}
