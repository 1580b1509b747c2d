//! Searches for a serial order, depth first, as Wing and Gong's test of linearizability does, and never from one state twice.
//!
//! The *urgent* unit is the one with the earliest answer among those that have no place yet. Only the units that were sent before
//! that answer can come next. Two rules leave few of those to try:
//!
//! - A unit whose changes no rival would notice takes the first place at which it fits. A purge may not, since its reply does not
//!   say which links it has found.
//! - A step that has no key in common with the urgent unit, even by way of others, can as well come after it.
//!
//! An expiry, and each delete that a purge makes in the background, has no client. The first is a step of its own, and
//! the second is put off until some unit needs it.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::Written;
use super::claims::Claims;
use super::graph::{Cap, Feed, Graph, Keys};
use super::units::{self, Told, Unit};
use crate::history::{Change, History};
use crate::write::{Key, Link, MAX_IDS, Write};

/// The search gives up after this many states in a row that are no further than an earlier one. A history that has an order needs
/// far fewer, but one that has none could otherwise take very long.
const MAX_STATES_WITHOUT_PROGRESS: usize = 1_000_000;
/// Versions count microseconds.
const FAR_VERSIONS: u64 = 1_000_000;

#[derive(Clone, Hash)]
struct State {
    graph: Graph,
    /// The units that may come next.
    open: Vec<usize>,
    /// The units from this one on were sent after the urgent unit's answer.
    first_closed: usize,
}

/// A state, and the step that has led to it.
struct Step<'a> {
    state: State,
    transaction: Option<usize>,
    changes: Vec<&'a Change>,
}

struct Search<'a> {
    units: Vec<Unit<'a>>,
    feed: Feed<'a>,
    claims: Claims<'a>,
    /// A wrong guess among many concurrent units can take too long to undo. So a search that has failed is made again with
    /// other guesses: the earliest answer goes first, and no unit relies on a delete whose version is far beyond its own.
    is_second: bool,
    format_13_until: u64,
}

/// Returns what each transaction has written in the order that was found, or says where the longest order ends.
pub fn find_order(history: &History) -> Result<Written, String> {
    search(history, false).or_else(|reason| search(history, true).map_err(|_| reason))
}

fn search(history: &History, is_second: bool) -> Result<Written, String> {
    let units = units::of(history);
    let search = Search {
        claims: Claims::of(&units),
        units,
        feed: Feed::of(history),
        is_second,
        format_13_until: history.format_13_until,
    };
    let start = search.admit(State { graph: Graph::empty(), open: Vec::new(), first_closed: 0 });
    let mut furthest = (0, start.clone());
    let mut untried = vec![(0, Step { state: start, transaction: None, changes: Vec::new() })];
    let mut path = Vec::new();
    let (mut seen, mut seen_at_progress) = (HashSet::new(), 0);
    while let Some((depth, Step { state, transaction, changes })) = untried.pop()
        && seen.len() < seen_at_progress + MAX_STATES_WITHOUT_PROGRESS
    {
        let mut hasher = DefaultHasher::new();
        state.hash(&mut hasher);
        if !seen.insert(hasher.finish()) {
            continue;
        }
        path.truncate(depth);
        path.push((transaction, changes));
        if search.is_finished(&state) {
            let mut written = Written::new();
            for (transaction, changes) in path.into_iter().filter_map(|(it, changes)| Some((it?, changes))) {
                for change in changes {
                    let version = written.entry((transaction, change.key.item())).or_default();
                    *version = change.version.max(*version);
                }
            }
            return Ok(written);
        }
        untried.extend(search.steps_from(&state).into_iter().rev().map(|step| (depth + 1, step)));
        if depth > furthest.0 {
            (furthest, seen_at_progress) = ((depth, state), seen.len());
        }
    }
    let tried = if untried.is_empty() { "every order" } else { "many orders" };
    Err(format!("of {tried}, the longest has {} steps, and then {}", furthest.0, search.explain(&furthest.1)))
}

impl<'a> Search<'a> {
    fn urgent(&self, state: &State) -> Option<&Unit<'a>> {
        let open = state.open.iter().map(|&unit| &self.units[unit]);
        open.filter(|unit| unit.told != Told::Nothing).min_by_key(|unit| unit.ended)
    }

    fn admit(&self, mut state: State) -> State {
        while let Some(unit) = self.units.get(state.first_closed)
            && self.urgent(&state).is_none_or(|urgent| unit.sent < urgent.ended)
        {
            state.open.push(state.first_closed);
            state.first_closed += 1;
        }
        state
    }

    fn is_finished(&self, state: &State) -> bool {
        self.urgent(state).is_none()
            && self.feed.oldest_missing(&state.graph).is_none()
            && state.graph.doomed == Keys::default()
    }

    /// The steps to try, the likeliest first.
    fn steps_from(&self, state: &State) -> Vec<Step<'_>> {
        let expiring = (0..MAX_IDS).filter(|&id| state.graph.doomed.has(Key::Object(id)));
        let expiries: Vec<_> = expiring.map(|id| [Write::Purge { id }]).collect();
        let related = self.related_keys(state, &expiries);
        let mut steps = Vec::new();
        let mut stuck = Vec::new();
        for &number in state.open.iter().filter(|&&unit| self.units[unit].keys.meets(&related)) {
            let unit = &self.units[number];
            match (self.take(state, number), unit.told) {
                (step, _) if unit.writes[0].is_purge() => steps.extend(step),
                // No reply says whether it has found a link that a purge was about to delete.
                (Ok(step), Told::Nothing) if !step.changes.is_empty() => {
                    steps.push(step);
                    stuck.push(number);
                }
                (Err(_), _) | (_, Told::Nothing) => stuck.push(number),
                (Ok(step), _) if self.can_go_first(state, number, &step) => return vec![step],
                (Ok(step), _) => steps.push(step),
            }
        }
        let is_due = |expiry: &[Write; 1]| matches!(expiry, [Write::Purge { id }] if self.is_deleted_next(state, Key::Object(*id)));
        let expiries =
            expiries.iter().filter(|expiry| is_due(expiry) && Keys::of(&expiry[..]).meets(&related));
        steps.extend(expiries.filter_map(|expiry| self.make(state, expiry, Told::Nothing).ok()));
        for unit in stuck {
            let choices = self.choices_of_kept_links(state, unit);
            steps.extend(choices.into_iter().filter_map(|kept| self.take_after_deletes(state, unit, kept)));
        }
        // Versions are near the times of their commits.
        steps.sort_by_key(|step| step.changes.first().map_or(u64::MAX, |change| change.version));
        if self.is_second {
            let taken = |step: &Step| state.open.iter().find(|it| !step.state.open.contains(it));
            steps.sort_by_key(|step| taken(step).map_or(u64::MAX, |&unit| self.units[unit].ended));
        }
        if self.urgent(state).is_none()
            && let links @ [_, ..] = &self.fading(state, related)[..]
        {
            steps.push(Step { state: self.without(state, links), transaction: None, changes: Vec::new() });
        }
        steps
    }

    /// Every set of the links in doubt that a purge could delete now. The unit may have found any of them, and missed the others.
    fn choices_of_kept_links(&self, state: &State, unit: usize) -> Vec<Keys> {
        let mut choices = vec![Keys::default()];
        for link in self.units[unit].links_in_doubt() {
            let mut sides = Keys::default();
            sides.add_links([link]);
            if !self.fading(state, sides).is_empty() {
                let without = choices.clone();
                choices.iter_mut().for_each(|kept| kept.add(&sides));
                choices.splice(..0, without);
            }
        }
        choices
    }

    /// Takes the unit after the fewest deletes of purges that let it fit. One too many would show only much later.
    fn take_after_deletes(&self, state: &State, number: usize, mut kept: Keys) -> Option<Step<'_>> {
        let unit = &self.units[number];
        let mut deletes = self.fading(state, unit.keys);
        kept.add_links(deletes.iter().filter_map(|delete| unit.link_that_outlasts_it(delete)));
        // The order of the deletes counts on the side that the unit names.
        deletes.retain(|delete| !kept.has(delete.key) && unit.names_id_of(delete.key));
        let take = |deletes: &[&Change]| {
            let step = self.take(&self.without(state, deletes), number).ok();
            step.filter(|step| unit.told != Told::Nothing || !step.changes.is_empty())
        };
        let mut step = take(Some(&deletes).filter(|it| !it.is_empty())?)?;
        for place in (0..deletes.len()).rev() {
            let fewer = [&deletes[..place], &deletes[place + 1..]].concat();
            let does_as_much =
                |it: &Step| unit.told != Told::Nothing || it.changes.len() >= step.changes.len();
            if let Some(better) = take(&fewer).filter(does_as_much) {
                (step, deletes) = (better, fewer);
            }
        }
        let version = step.changes.iter().map(|change| change.version).max().unwrap_or(u64::MAX);
        let is_far = deletes.iter().any(|delete| delete.version.saturating_sub(version) > FAR_VERSIONS);
        Some(step).filter(|_| !(self.is_second && is_far))
    }

    /// The urgent unit's keys, and those of every step that shares a key with it, even by way of others.
    fn related_keys(&self, state: &State, expiries: &[[Write; 1]]) -> Keys {
        let mut related = self.urgent(state).map_or_else(Keys::all, |urgent| urgent.keys);
        let of_units = state.open.iter().map(|&unit| self.units[unit].keys);
        let all: Vec<_> = of_units.chain(expiries.iter().map(|expiry| Keys::of(expiry))).collect();
        loop {
            let before = related;
            all.iter().filter(|keys| keys.meets(&before)).for_each(|keys| related.add(keys));
            if related == before {
                return related;
            }
        }
    }

    /// Whether nothing that could come before the unit would notice its changes. A rival that must change one of the same keys
    /// cannot come before it, if the reply's version shows that the feed has the unit's own change next. No reply names the version
    /// of a retype's target, and counters have equal values, so that change may be the rival's.
    fn can_go_first(&self, state: &State, unit: usize, step: &Step) -> bool {
        let mut changed = Keys::default();
        step.changes.iter().for_each(|change| changed.set(change.key, true));
        // What `KEEP` deletes depends on the whole list.
        let at_stake = if self.units[unit].has_cap() { self.units[unit].keys } else { changed };
        let later = (state.first_closed..self.units.len())
            .take_while(|&it| self.units[it].sent < self.units[unit].ended);
        let mut rivals =
            state.open.iter().copied().chain(later).filter(|&it| it != unit).map(|it| &self.units[it]);
        let own = &self.units[unit].surely_changed;
        rivals.all(|rival| rival.surely_changed.meets(own) || !rival.keys.meets(&at_stake))
            && !at_stake
                .iter()
                .any(|key| matches!(key, Key::Link(link) if state.graph.doomed.has(Key::Object(link.0))))
    }

    fn is_deleted_next(&self, state: &State, key: Key) -> bool {
        self.feed
            .next(&state.graph, key)
            .is_some_and(|next| next.value.is_none() && !self.claims.is_claimed(next))
    }

    /// The deletes of these links that a purge could make now, the oldest first. Each side of a link has its own.
    fn fading(&self, state: &State, keys: Keys) -> Vec<&'a Change> {
        let is_fading = |&key: &Key| {
            let Key::Link(link) = key else { return false };
            link.sides().all(|side| self.is_deleted_next(state, Key::Link(side)))
                && (state.graph.doomed.has(key)
                    || self.claims.has_raced_with_purge(&self.feed, &state.graph, link))
        };
        let mut deletes =
            Vec::from_iter(keys.iter().filter(is_fading).filter_map(|key| self.feed.next(&state.graph, key)));
        deletes.sort_by_key(|delete| delete.version);
        deletes
    }

    fn without(&self, state: &State, deletes: &[&Change]) -> State {
        let links = deletes
            .iter()
            .filter_map(|delete| if let Key::Link(link) = delete.key { Some(link) } else { None });
        let writes = Vec::from_iter(links.map(|link| Write::Unlink { link }));
        self.make(state, &writes, Told::Nothing).map_or_else(|_| state.clone(), |step| step.state)
    }

    fn take(&self, state: &State, unit: usize) -> Result<Step<'_>, String> {
        let Unit { transaction, writes, told, sent, .. } = self.units[unit];
        let make = |cap| {
            self.make_with(cap, state, writes, told).or_else(|reason| {
                self.make_with(cap, &self.with_races_reversed(state, writes).ok_or(reason)?, writes, told)
            })
        };
        let mut step = make(Cap::DoomedFirst).or_else(|reason| {
            if sent < self.format_13_until && self.units[unit].has_cap() {
                make(Cap::Last)
            } else {
                Err(reason)
            }
        })?;
        // Nothing shows when a purge in doubt was made, so it may have several places.
        step.state.open.retain(|&other| other != unit || told == Told::Nothing && writes[0].is_purge());
        Ok(Step { state: self.admit(step.state), transaction: Some(transaction), ..step })
    }

    /// An increment starts from 0 if a purge has found its link. Where the two have raced, this gives the other outcome. A cap deletes
    /// such a link first, so there the feed says which outcome to take.
    fn with_races_reversed(&self, state: &State, writes: &[Write]) -> Option<State> {
        let mut reversed = None;
        for write in writes {
            if let &Write::Increment { link, .. } = write
                && self.claims.has_raced_with_purge(&self.feed, &state.graph, link)
            {
                let doomed = &mut reversed.get_or_insert_with(|| state.clone()).graph.doomed;
                doomed.set(Key::Link(link), !state.graph.doomed.has(Key::Link(link)));
            }
            let &Write::Add { link: added, keep: Some(_), .. } = write else { continue };
            let next = |link| self.feed.next(&state.graph, Key::Link(link));
            let has_raced = |&link: &Link| self.claims.has_raced_with_purge(&self.feed, &state.graph, link);
            for link in Link::all_in(added.0, added.1).filter(|&link| link != added).filter(has_raced) {
                let is_deleted =
                    next(link).zip(next(added)).is_some_and(|(it, add)| it.version == add.version);
                reversed.get_or_insert_with(|| state.clone()).graph.doomed.set(Key::Link(link), is_deleted);
            }
        }
        reversed
    }

    fn make(&self, state: &State, writes: &[Write], told: Told) -> Result<Step<'_>, String> {
        self.make_with(Cap::DoomedFirst, state, writes, told)
    }

    fn make_with(&self, cap: Cap, state: &State, writes: &[Write], told: Told) -> Result<Step<'_>, String> {
        let (graph, changes) = match (state.graph.run(&self.feed, writes, cap), told) {
            (Err(_), Told::Conflict) => (state.graph.clone(), Vec::new()),
            (Err(_), _) => return Err("a condition would fail".into()),
            (Ok(_), Told::Conflict) => return Err("no condition would fail".into()),
            (Ok(draft), Told::Acknowledged(acks)) => draft.commit(writes, Some(acks))?,
            (Ok(draft), Told::Nothing) => draft.commit(writes, None)?,
        };
        if told == Told::Nothing && changes.iter().any(|it| self.claims.is_claimed(it)) {
            return Err("another has made that change".into());
        }
        let state = State { graph, open: state.open.clone(), first_closed: state.first_closed };
        Ok(Step { state, transaction: None, changes })
    }

    fn explain(&self, state: &State) -> String {
        let mut text = match (self.urgent(state), self.feed.oldest_missing(&state.graph)) {
            (Some(urgent), _) => format!("transaction {} has no place", urgent.transaction),
            (None, Some(change)) => format!("nothing has made {change:?}"),
            (None, None) => {
                format!("{:?} should have been deleted", Vec::from_iter(state.graph.doomed.iter()))
            }
        };
        for &unit in &state.open {
            let Unit { transaction, writes, told, sent, ended, .. } = self.units[unit];
            let reason = self.take(state, unit).err().unwrap_or("it fits".into());
            text += &format!(
                "\n  {transaction}, from {sent} to {ended}, is {writes:?} and got {told:?}: {reason}"
            );
        }
        for id in (0..MAX_IDS).filter(|&id| state.graph.doomed.has(Key::Object(id))) {
            let reason = self.make(state, &[Write::Purge { id }], Told::Nothing).err();
            text += &format!("\n  the expiry of {id}: {}", reason.unwrap_or("it fits".into()));
        }
        text
    }
}
