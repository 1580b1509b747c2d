//! A store that keeps the contract in the most awkward ways that it can, to look for false alarms:
//! writes overlap, mirrors trail, answers get lost, lost writes land much later, and reads are stale.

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
    /// The calls that are waiting to take effect, and whether their clients still wait.
    pending: Vec<(usize, bool)>,
    /// Writes that have reached one side of their link, with the other side.
    mirroring: VecDeque<(usize, bool, Edge)>,
}

impl Model {
    fn play(seed: u64) -> Story {
        let (story, rng) = (Story::new(), StdRng::seed_from_u64(seed));
        let mut model =
            Self { story, rng, lists: BTreeMap::new(), pending: Vec::new(), mirroring: VecDeque::new() };
        for _ in 0..400 {
            model.story.now += MILLISECOND;
            match model.rng.random_range(0..10) {
                0..2 => model.send(),
                2..4 => model.commit(),
                4..6 => model.mirror(),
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

    /// Every write is unknown until it is acknowledged.
    fn send(&mut self) {
        let (edge, time) = (self.edge(), self.rng.random_range(0..IDS));
        let change =
            if self.rng.random_ratio(3, 5) { Change::Link { edge, time } } else { Change::Unlink(edge) };
        let mark = self.story.now;
        let index = self.story.write(mark, change, fail(Code::Unknown)).id() as usize;
        self.pending.push((index, self.rng.random_ratio(4, 5)));
    }

    fn commit(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        let (index, waits) = self.pending.swap_remove(self.rng.random_range(0..self.pending.len()));
        let (named, _) = self.change(index);
        // The lower side decides, and the other follows in the same order.
        let first = named.mirror().map_or(named, |mirror| mirror.min(named));
        self.apply(index, waits, first);
        self.mirroring.extend(first.mirror().map(|second| (index, waits, second)));
    }

    fn mirror(&mut self) {
        if let Some((index, waits, edge)) = self.mirroring.pop_front() {
            self.apply(index, waits, edge);
        }
    }

    fn change(&self, index: usize) -> (Edge, Option<(u64, u64)>) {
        match self.story.history.calls[index].exchange {
            Exchange::Write(Write { change: Change::Link { edge, time }, mark, .. }, _) => {
                (edge, Some((time, mark)))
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
            Some((time, mark)) => state.links.insert(side.id2, Link { id2: side.id2, time, mark }).is_none(),
            None => state.links.remove(&side.id2).is_some(),
        };
        if result || content.is_some() {
            state.version += self.rng.random_range(1..3);
            states.push(state.clone());
        }
        let call = &mut self.story.history.calls[index];
        if let (Exchange::Write(_, outcome), true) = (&mut call.exchange, waits) {
            call.answered = self.story.now;
            let is_last_side = side.mirror().is_none_or(|other| other < side);
            if side == named {
                *outcome = ack(result.into(), state.version);
            }
            if !is_last_side {
                // The mirror may never come, so until then the answer is later than the whole story.
                call.answered = call.sent + 4 * SECOND;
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
        let (part, shown): (Part, Filter) = match self.rng.random_range(0..3) {
            0 => (Part::Range { offset: at, limit }, &|index, _| index as u64 >= at),
            1 => (Part::Page { time: at, id2: 1, limit }, &|_, link| link.position() < (at, 1)),
            _ => (Part::TimeRange { high: at, low: 1, limit }, &|_, link| (1..=at).contains(&link.time)),
        };
        let links = links.into_iter().enumerate().filter(|(index, link)| shown(*index, link));
        let links = links.map(|(_, link)| link).take(limit as usize).collect();
        let view = View { version: state.version, count: state.links.len() as u64, links };
        let freshness = if is_fresh { Freshness::Fresh } else { Freshness::Any };
        self.story.read_parts(item, vec![(part, Ok(Some(view)))]).demanding(freshness);
    }
}

#[test]
fn an_awkward_but_faithful_store_raises_no_alarm() {
    for seed in 0..500 {
        let report = Model::play(seed).report();
        assert!(report.violated().is_empty(), "seed {seed}: {report}");
    }
}

/// Unknown writes and mirrors leave room for doubt, but not much.
#[test]
fn one_miscount_in_such_a_history_is_mostly_caught() {
    let is_caught = |&seed: &u64| {
        let mut story = Model::play(seed);
        let mut views = story.history.calls.iter_mut().filter_map(|call| match &mut call.exchange {
            Exchange::Read(_, answers) => answers[0].as_mut().ok()?.as_mut(),
            _ => None,
        });
        views.nth(100).unwrap().count += 1;
        !story.report().violated().is_empty()
    };
    let caught = (0..200).filter(is_caught).count();
    println!("caught {caught} of 200");
    assert!(caught >= 180, "caught {caught} of 200");
}
