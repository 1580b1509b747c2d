//! One item's write order, as far as a history shows it.

use std::collections::BTreeSet;

use super::cells::Span;
use super::deed::Deed;
use super::replay::{Facts, Flaw, replay};
use super::staircase::{Floor, Staircase};
use crate::history::{BODY, Item, Micros};

pub struct Timeline<'h> {
    item: Item,
    spans: Vec<Span<'h>>,
    /// Those of the spans in which a cell is empty.
    absences: Vec<Span<'h>>,
    /// The versions that acknowledged writes had reached.
    pub acked: Staircase<'h>,
    /// The versions that any client had been told, by a read or a write.
    pub known: Staircase<'h>,
    /// Every version that a client was told.
    pub versions: BTreeSet<u64>,
    pub flaws: Vec<Flaw<'h>>,
}

impl<'h> Timeline<'h> {
    pub(super) fn new(item: Item, facts: &Facts<'_, 'h>) -> Self {
        let read = facts.sights.iter().filter_map(|sight| Some((sight.call, sight.view()?.version)));
        let written =
            facts.deeds.iter().filter_map(|deed| deed.acked()).map(|(call, ack)| (call, ack.version));
        let told: Vec<Floor> = read.chain(written).map(|(call, version)| Floor { version, call }).collect();
        let versions = told.iter().map(|floor| floor.version).collect();
        let known = Staircase::new(told);
        let (spans, flaws) = replay(item, facts, &known);
        let acked = spans.iter().filter_map(|span| Some(Floor { version: span.earliest, call: span.acked? }));
        let acked = Staircase::new(acked);
        let absences = spans.iter().filter(|span| span.value.is_none()).cloned().collect();
        Self { item, spans, absences, acked, known, versions, flaws }
    }

    /// The mark of each acknowledged write that changed it, and the lowest version it can have had.
    pub fn landings(&self) -> BTreeSet<(u64, u64)> {
        let acked = self.spans.iter().filter(|span| span.acked.is_some());
        acked.filter_map(|span| Some((span.mark?, span.earliest))).collect()
    }

    /// Whether a write that was sent before `time` can have a higher version than this.
    pub fn may_have_passed(&self, version: u64, time: Micros) -> bool {
        self.spans.iter().any(|span| span.sent <= time && span.latest > version)
    }

    /// The highest version at which the object can have been absent, by this time.
    pub fn last_nil(&self, time: Micros) -> u64 {
        self.absences_by(BODY, time).map(|span| span.last).max().unwrap_or(u64::MAX)
    }

    /// The lowest version that can have left a cell empty at `floor` or later, by this time.
    pub fn first_absence(&self, id2: u64, floor: u64, time: Micros) -> Option<u64> {
        let mut absences = self.absences_by(id2, time).peekable();
        if absences.peek().is_none() {
            // Nothing was ever written to this cell.
            return Some(0);
        }
        absences.filter(|span| span.last >= floor).map(|span| span.earliest).min()
    }

    /// The lowest version of the state in which a write found nothing; `None` if there was no such
    /// state while it ran.
    pub fn state_found(&self, deed: &Deed) -> Option<u64> {
        let ((call, _), (_, id2)) = (deed.acked()?, deed.target()?);
        let absence = self.first_absence(id2, self.acked.version_before(deed.sent()?), call.answered)?;
        Some(deed.version_found(self.item).unwrap_or(absence))
    }

    fn absences_by(&self, id2: u64, time: Micros) -> impl Iterator<Item = &Span<'h>> {
        self.absences.iter().filter(move |span| span.id2 == id2 && span.sent <= time)
    }
}
