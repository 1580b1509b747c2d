//! The result of replaying one item, in a form that the checkers can query.

use std::collections::BTreeSet;

use super::logical_write::LogicalWrite;
use super::lower_bounds::{LowerBound, LowerBounds};
use super::registers::Candidate;
use super::replay::{Anomaly, ItemHistory, replay};
use crate::history::{BODY, Item, Micros};

/// One item's write order, as far as the history reveals it.
pub struct Timeline<'h> {
    item: Item,
    /// The writes that may have taken effect on the item.
    candidates: Vec<Candidate<'h>>,
    /// The candidates whose value is "absent".
    absences: Vec<Candidate<'h>>,
    /// The versions that acknowledged writes had reached.
    pub acked: LowerBounds<'h>,
    /// The versions that had been returned to any client, by a read or by a write.
    pub known: LowerBounds<'h>,
    /// Every version that was returned to a client.
    pub versions: BTreeSet<u64>,
    pub anomalies: Vec<Anomaly<'h>>,
}

impl<'h> Timeline<'h> {
    pub(super) fn new(item: Item, item_history: &ItemHistory<'_, 'h>) -> Self {
        let read = item_history
            .observations
            .iter()
            .filter_map(|observation| Some((observation.op, observation.result()?.version)));
        let written =
            item_history.writes.iter().filter_map(|write| write.acked()).map(|(op, ack)| (op, ack.version));
        let returned_versions: Vec<LowerBound> =
            read.chain(written).map(|(op, version)| LowerBound { version, op }).collect();
        let versions = returned_versions.iter().map(|bound| bound.version).collect();
        let known = LowerBounds::new(returned_versions);
        let (candidates, anomalies) = replay(item, item_history, &known);
        let acked = candidates
            .iter()
            .filter_map(|candidate| Some(LowerBound { version: candidate.earliest, op: candidate.acked? }));
        let acked = LowerBounds::new(acked);
        let absences = candidates.iter().filter(|candidate| candidate.value.is_none()).cloned().collect();
        Self { item, candidates, absences, acked, known, versions, anomalies }
    }

    /// The id of each acknowledged write that changed the item, with the lowest version that it can have had.
    pub fn acked_changes(&self) -> BTreeSet<(u64, u64)> {
        let acked = self.candidates.iter().filter(|candidate| candidate.acked.is_some());
        acked.filter_map(|candidate| Some((candidate.write_id?, candidate.earliest))).collect()
    }

    /// Whether a write that was sent by `time` can have a version above `version`.
    pub fn may_have_exceeded(&self, version: u64, time: Micros) -> bool {
        self.candidates.iter().any(|candidate| candidate.sent <= time && candidate.latest > version)
    }

    /// The highest version at which the object can have been absent, counting the writes sent by `time`.
    pub fn last_absent_version(&self, time: Micros) -> u64 {
        self.absences_by(BODY, time).map(|candidate| candidate.valid_until).max().unwrap_or(u64::MAX)
    }

    /// The lowest version that can have emptied a register which was still empty at `min_version` or later.
    /// Only the writes sent by `time` count.
    pub fn first_absence(&self, id2: u64, min_version: u64, time: Micros) -> Option<u64> {
        let mut absences = self.absences_by(id2, time).peekable();
        if absences.peek().is_none() {
            // Nothing was ever written to this register.
            return Some(0);
        }
        absences
            .filter(|candidate| candidate.valid_until >= min_version)
            .map(|candidate| candidate.earliest)
            .min()
    }

    /// The lowest version at which a no-op can have found its target absent. Returns `None` if the target
    /// existed for as long as the write was in progress.
    pub fn no_op_min_version(&self, write: &LogicalWrite) -> Option<u64> {
        let ((op, _), (_, id2)) = (write.acked()?, write.target()?);
        let absence = self.first_absence(id2, self.acked.version_before(write.sent()?), op.answered)?;
        Some(write.no_op_version(self.item).unwrap_or(absence))
    }

    fn absences_by(&self, id2: u64, time: Micros) -> impl Iterator<Item = &Candidate<'h>> {
        self.absences.iter().filter(move |candidate| candidate.id2 == id2 && candidate.sent <= time)
    }
}
