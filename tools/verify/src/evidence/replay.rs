//! Climbs through one item's versions, and checks each read and each write's result on the way.

use std::cmp::Reverse;
use std::collections::HashSet;

use super::cells::{Cells, Span, UNBOUNDED};
use super::compare::{wrong_count, wrong_links};
use super::deed::{Deed, Effect};
use super::sight::Sight;
use super::staircase::Staircase;
use super::window::Window;
use crate::history::{Call, Item, Micros, View};

/// All that a history holds about one item.
#[derive(Default)]
pub struct Facts<'a, 'h> {
    pub effects: Vec<(&'a Deed<'h>, Effect)>,
    /// The writes that name it.
    pub deeds: Vec<&'a Deed<'h>>,
    pub sights: Vec<Sight<'h>>,
}

/// An answer that no order of the writes explains.
pub struct Flaw<'h> {
    pub kind: FlawKind,
    pub call: &'h Call,
    pub text: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum FlawKind {
    State,
    Count,
}

enum Step<'h> {
    Begin(usize),
    Land(usize),
    Read(Sight<'h>, &'h View),
    /// A write's result says whether the cell held anything.
    Found {
        call: &'h Call,
        id2: u64,
        found: bool,
    },
}

struct Replay<'h> {
    cells: Cells<'h>,
    flaws: Vec<Flaw<'h>>,
    /// The versions that writes were told.
    told: HashSet<u64>,
    /// The highest version that a floating write, among those begun, can have been given.
    floating_to: u64,
}

/// `known` holds every version that any client had been told, by time.
pub fn replay<'h>(item: Item, facts: &Facts<'_, 'h>, known: &Staircase) -> (Vec<Span<'h>>, Vec<Flaw<'h>>) {
    let spans = spans(facts, known);
    let steps = steps(item, facts, &spans);
    let told = facts.effects.iter().filter_map(|(_, effect)| effect.version).collect();
    let mut replay = Replay { cells: Cells::new(spans), flaws: Vec::new(), told, floating_to: 0 };
    for (version, step) in steps {
        match step {
            Step::Begin(index) => replay.begin(index, facts.effects[index].1),
            Step::Land(index) => replay.land(index, facts.effects[index].1, version),
            Step::Read(sight, view) => replay.read(sight, view),
            Step::Found { call, id2, found } => replay.found(call, id2, found, version),
        }
    }
    (replay.cells.spans, replay.flaws)
}

/// One span for each effect. A floating write comes after every version that was known when it was
/// sent, and before every write that was sent after its acknowledgment.
fn spans<'h>(facts: &Facts<'_, 'h>, known: &Staircase) -> Vec<Span<'h>> {
    let mut ceilings: Vec<(Micros, u64)> =
        facts.effects.iter().filter_map(|(deed, effect)| Some((deed.sent()?, effect.version?))).collect();
    ceilings.sort_unstable_by_key(|&ceiling| Reverse(ceiling));
    ceilings.dedup_by(|earlier, kept| earlier.1 >= kept.1);
    let below_later_writes = |acked: &Call| {
        let later = &ceilings[..ceilings.partition_point(|&(sent, _)| sent > acked.answered)];
        later.last().map(|&(_, version)| version.saturating_sub(1))
    };
    let span = |&(deed, effect): &(&Deed<'h>, Effect)| {
        let (sent, acked) = (deed.sent().unwrap_or_default(), deed.acked().map(|(call, _)| call));
        let earliest = effect.version.unwrap_or(known.version_before(sent).saturating_add(1));
        let latest = effect.version.or(acked.and_then(below_later_writes)).unwrap_or(UNBOUNDED).max(earliest);
        let Effect { id2, value, .. } = effect;
        Span { mark: Some(deed.write.mark), id2, value, sent, acked, earliest, latest, last: UNBOUNDED }
    };
    facts.effects.iter().map(span).collect()
}

/// By version; within one, writes come first, then the reads that show most.
fn steps<'h>(item: Item, facts: &Facts<'_, 'h>, spans: &[Span]) -> Vec<(u64, Step<'h>)> {
    let mut steps: Vec<(u64, Step)> = Vec::new();
    steps.extend(spans.iter().enumerate().map(|(index, span)| (span.earliest, Step::Begin(index))));
    let certain = spans.iter().enumerate().filter(|(_, span)| span.latest != UNBOUNDED);
    steps.extend(certain.map(|(index, span)| (span.latest, Step::Land(index))));
    let mut reads: Vec<_> = facts.sights.iter().filter_map(|&sight| Some((sight, sight.view()?))).collect();
    reads.sort_by_key(|(_, view)| Reverse(view.links.len()));
    steps.extend(reads.into_iter().map(|(sight, view)| (view.version, Step::Read(sight, view))));
    steps.extend(facts.deeds.iter().filter_map(|deed| {
        let ((call, ack), (_, id2), found) = (deed.acked()?, deed.target()?, deed.found()?);
        let version = match deed.found_nothing() {
            true => deed.version_found(item)?,
            false => ack.version.checked_sub(1)?,
        };
        Some((version, Step::Found { call, id2, found }))
    }));
    steps.sort_by_key(|&(version, _)| version);
    steps
}

impl<'h> Replay<'h> {
    fn begin(&mut self, index: usize, effect: Effect) {
        if effect.version.is_none() {
            self.floating_to = self.floating_to.max(self.cells.spans[index].latest);
        }
        self.cells.begin(index);
    }

    fn land(&mut self, index: usize, effect: Effect, version: u64) {
        self.cells.land(index, version);
        if effect.version.is_some() {
            let mark = self.cells.spans[index].mark;
            self.cells.narrow(effect.id2, version, |span| span.mark == mark);
        }
    }

    fn read(&mut self, sight: Sight<'h>, view: &View) {
        let window = Window::new(&sight.ask.part, view);
        let was_given = view.version <= self.floating_to || self.told.contains(&view.version);
        let wrong_state = match was_given {
            true => wrong_links(&self.cells, view, &window),
            false => Some("no write can have given it that version".into()),
        };
        let wrong = (wrong_state.map(|text| (FlawKind::State, text)))
            .or_else(|| wrong_count(&self.cells, view, &window).map(|text| (FlawKind::Count, text)));
        if let Some((kind, text)) = wrong {
            self.flaws.push(Flaw { kind, call: sight.call, text: format!("{sight}: {text}") });
            return;
        }
        for id2 in self.cells.ids().collect::<Vec<_>>() {
            self.cells.narrow(id2, view.version, |span| window.fits(id2, span.value));
        }
    }

    fn found(&mut self, call: &'h Call, id2: u64, found: bool, version: u64) {
        let fits = |span: &Span| span.value.is_some() == found;
        if self.cells.possible(id2, version).any(fits) || !(found || self.cells.is_written(id2)) {
            self.cells.narrow(id2, version, fits);
            return;
        }
        let (said, held) = if found { ("present", "absent") } else { ("absent", "present") };
        let text =
            format!("{call} says that its target was {said}, but up to version {version} it was {held}");
        self.flaws.push(Flaw { kind: FlawKind::State, call, text });
    }
}
