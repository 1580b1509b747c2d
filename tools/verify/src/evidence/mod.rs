//! What a history proves about each item's write order.
//!
//! Most writes tell their version, so an item's order can be laid out by version and every read
//! compared with it. Some do not: a write that ended in `UNKNOWN`, the mirror of a link, and the
//! list that a link is moved to. These *float* between the bounds that real time and the reads
//! give them. Where that leaves a doubt, every possibility is allowed.

mod cells;
mod compare;
mod deed;
mod replay;
mod sight;
mod staircase;
mod timeline;
mod window;

use std::collections::{BTreeMap, HashMap};

use crate::history::{Call, CallId, Exchange, History, Item};

pub use deed::Deed;
pub use replay::{Flaw, FlawKind};
pub use sight::Sight;
pub use staircase::{Floor, Staircase};
pub use timeline::Timeline;

pub struct Evidence<'h> {
    pub history: &'h History,
    /// By mark.
    pub deeds: BTreeMap<u64, Deed<'h>>,
    /// Every item of every read, in the order of the calls.
    pub sights: Vec<Sight<'h>>,
    pub timelines: BTreeMap<Item, Timeline<'h>>,
    /// For each acknowledged write's mark, the versions that its token is sure to cover.
    covered: HashMap<u64, Vec<(Item, u64)>>,
}

impl<'h> Evidence<'h> {
    pub fn gather(history: &'h History) -> Self {
        let deeds = Deed::gather(&history.calls);
        let sights: Vec<Sight> = history.calls.iter().flat_map(Sight::of).collect();
        let mut facts: BTreeMap<Item, replay::Facts> = BTreeMap::new();
        for deed in deeds.values() {
            for effect in deed.effects() {
                facts.entry(effect.item).or_default().effects.push((deed, effect));
            }
            if let Some((item, _)) = deed.target() {
                facts.entry(item).or_default().deeds.push(deed);
            }
        }
        for sight in &sights {
            facts.entry(sight.ask.item).or_default().sights.push(*sight);
        }
        let timelines = facts.into_iter().map(|(item, facts)| (item, Timeline::new(item, &facts))).collect();
        let covered = coverage(&deeds, &timelines);
        Self { history, deeds, sights, timelines, covered }
    }

    pub fn call(&self, id: CallId) -> Option<&'h Call> {
        let calls = &self.history.calls;
        calls.binary_search_by_key(&id, |call| call.id).ok().map(|index| &calls[index])
    }

    /// The sights that were answered, with a view or with nil.
    pub fn answered(&self) -> impl Iterator<Item = &Sight<'h>> {
        self.sights.iter().filter(|sight| sight.answer.is_ok())
    }

    pub fn timeline(&self, sight: &Sight) -> &Timeline<'h> {
        &self.timelines[&sight.ask.item]
    }

    pub fn flaws(&self, kind: FlawKind) -> impl Iterator<Item = &Flaw<'h>> {
        self.timelines.values().flat_map(|timeline| &timeline.flaws).filter(move |flaw| flaw.kind == kind)
    }

    /// What any read that must see this call has to reach. Nothing, unless it is an acknowledged write.
    pub fn floors_of(&self, call: &'h Call) -> impl Iterator<Item = (Item, Floor<'h>)> {
        let covered = match &call.exchange {
            Exchange::Write(write, Ok(_)) => self.covered.get(&write.mark),
            _ => None,
        };
        covered.into_iter().flatten().map(move |&(item, version)| (item, Floor { version, call }))
    }

    /// The highest version that an answer can stand for. Nil does not tell its own.
    pub fn reach(&self, sight: &Sight) -> u64 {
        sight.view().map_or_else(|| self.timeline(sight).last_nil(sight.call.answered), |view| view.version)
    }

    /// The counter-example, if an answer is older than a floor that it had to reach.
    pub fn shortfall(&self, sight: &Sight, floor: Floor) -> Option<String> {
        (self.reach(sight) < floor.version)
            .then(|| format!("{sight}, but {} had reached version {} or later", floor.call, floor.version))
    }
}

fn coverage(
    deeds: &BTreeMap<u64, Deed>,
    timelines: &BTreeMap<Item, Timeline>,
) -> HashMap<u64, Vec<(Item, u64)>> {
    let mut covered: HashMap<u64, Vec<(Item, u64)>> = HashMap::new();
    for (&item, timeline) in timelines {
        for (mark, version) in timeline.landings() {
            covered.entry(mark).or_default().push((item, version));
        }
    }
    for deed in deeds.values().filter(|deed| deed.found_nothing()) {
        let found = deed.target().and_then(|(item, _)| Some((item, timelines[&item].state_found(deed)?)));
        covered.insert(deed.write.mark, found.into_iter().collect());
    }
    covered
}
