//! Replays one item's writes in version order, and checks each read and each write's result along the way.

use std::cmp::Reverse;
use std::collections::HashSet;

use super::compare::{wrong_count, wrong_links};
use super::logical_write::{Effect, LogicalWrite};
use super::lower_bounds::LowerBounds;
use super::observation::Observation;
use super::registers::{Candidate, Registers, UNBOUNDED};
use super::window::Window;
use crate::history::{Item, Micros, Operation, ReadResult};

/// The part of a history that concerns one item.
#[derive(Default)]
pub struct ItemHistory<'a, 'h> {
    pub effects: Vec<(&'a LogicalWrite<'h>, Effect)>,
    /// The writes whose commands name the item.
    pub writes: Vec<&'a LogicalWrite<'h>>,
    pub observations: Vec<Observation<'h>>,
}

/// An answer that no order of the writes can explain.
pub struct Anomaly<'h> {
    pub kind: AnomalyKind,
    pub op: &'h Operation,
    pub text: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum AnomalyKind {
    /// The links, the object's data or a write's result do not match the version.
    State,
    /// The links match the version, but the count does not.
    Count,
}

enum Step<'h> {
    /// The write with this index may have taken effect from this version on.
    Open(usize),
    /// The write with this index has certainly taken effect by this version.
    Apply(usize),
    Read(Observation<'h>, &'h ReadResult),
    /// A write's result says whether its register held a value.
    Found {
        op: &'h Operation,
        id2: u64,
        found: bool,
    },
}

struct Replay<'h> {
    registers: Registers<'h>,
    anomalies: Vec<Anomaly<'h>>,
    /// The versions that were returned to writes.
    returned_versions: HashSet<u64>,
    /// The highest version that any unversioned change opened so far can have had.
    max_unversioned: u64,
}

/// Returns the item's candidates with their final bounds, and the anomalies. `known` holds the versions that
/// had been returned to any client by each moment.
pub fn replay<'h>(
    item: Item,
    item_history: &ItemHistory<'_, 'h>,
    known: &LowerBounds,
) -> (Vec<Candidate<'h>>, Vec<Anomaly<'h>>) {
    let candidates = candidates(item_history, known);
    let steps = steps(item, item_history, &candidates);
    let returned_versions = item_history.effects.iter().filter_map(|(_, effect)| effect.version).collect();
    let mut replay = Replay {
        registers: Registers::new(candidates),
        anomalies: Vec::new(),
        returned_versions,
        max_unversioned: 0,
    };
    for (version, step) in steps {
        match step {
            Step::Open(index) => replay.open_candidate(index, item_history.effects[index].1),
            Step::Apply(index) => replay.mark_applied(index, item_history.effects[index].1, version),
            Step::Read(observation, result) => replay.read(observation, result),
            Step::Found { op, id2, found } => replay.found(op, id2, found, version),
        }
    }
    (replay.registers.candidates, replay.anomalies)
}

/// Makes one candidate for each effect. An unversioned change is ordered after every version that was known
/// when it was sent, and before every write that was sent after it was acknowledged.
fn candidates<'h>(item_history: &ItemHistory<'_, 'h>, known: &LowerBounds) -> Vec<Candidate<'h>> {
    // Each ceiling is a time, and the lowest version of any write that was sent at that time or later.
    let mut ceilings: Vec<(Micros, u64)> = item_history
        .effects
        .iter()
        .filter_map(|(write, effect)| Some((write.sent()?, effect.version?)))
        .collect();
    ceilings.sort_unstable_by_key(|&ceiling| Reverse(ceiling));
    ceilings.dedup_by(|earlier, kept| earlier.1 >= kept.1);
    let below_later_writes = |acked: &Operation| {
        let later = &ceilings[..ceilings.partition_point(|&(sent, _)| sent > acked.answered)];
        later.last().map(|&(_, version)| version.saturating_sub(1))
    };
    let candidate = |&(write, effect): &(&LogicalWrite<'h>, Effect)| {
        let (sent, acked) = (write.sent().unwrap_or_default(), write.acked().map(|(op, _)| op));
        let earliest = effect.version.unwrap_or(known.version_before(sent).saturating_add(1));
        let latest = effect.version.or(acked.and_then(below_later_writes)).unwrap_or(UNBOUNDED).max(earliest);
        let Effect { id2, value, .. } = effect;
        Candidate {
            write_id: Some(write.request.write_id),
            id2,
            value,
            sent,
            acked,
            earliest,
            latest,
            valid_until: UNBOUNDED,
        }
    };
    item_history.effects.iter().map(candidate).collect()
}

/// Sorts the steps by version. Within one version, the writes come first and then the reads with the most
/// links, because those reads rule out the most candidates.
fn steps<'h>(
    item: Item,
    item_history: &ItemHistory<'_, 'h>,
    candidates: &[Candidate],
) -> Vec<(u64, Step<'h>)> {
    let mut steps: Vec<(u64, Step)> = Vec::new();
    steps.extend(
        candidates.iter().enumerate().map(|(index, candidate)| (candidate.earliest, Step::Open(index))),
    );
    let certain = candidates.iter().enumerate().filter(|(_, candidate)| candidate.latest != UNBOUNDED);
    steps.extend(certain.map(|(index, candidate)| (candidate.latest, Step::Apply(index))));
    let mut reads: Vec<_> = item_history
        .observations
        .iter()
        .filter_map(|&observation| Some((observation, observation.result()?)))
        .collect();
    reads.sort_by_key(|(_, result)| Reverse(result.links.len()));
    steps.extend(
        reads.into_iter().map(|(observation, result)| (result.version, Step::Read(observation, result))),
    );
    steps.extend(item_history.writes.iter().filter_map(|write| {
        let ((op, ack), (_, id2), found) = (write.acked()?, write.target()?, write.target_existed()?);
        // A write that changed the item found the state just below its own version.
        let version =
            if write.is_no_op() { write.no_op_version(item)? } else { ack.version.checked_sub(1)? };
        Some((version, Step::Found { op, id2, found }))
    }));
    steps.sort_by_key(|&(version, _)| version);
    steps
}

impl<'h> Replay<'h> {
    fn open_candidate(&mut self, index: usize, effect: Effect) {
        if effect.version.is_none() {
            self.max_unversioned = self.max_unversioned.max(self.registers.candidates[index].latest);
        }
        self.registers.open_candidate(index);
    }

    fn mark_applied(&mut self, index: usize, effect: Effect, version: u64) {
        self.registers.mark_applied(index, version);
        if effect.version.is_some() {
            let write_id = self.registers.candidates[index].write_id;
            self.registers.narrow(effect.id2, version, |candidate| candidate.write_id == write_id);
        }
    }

    fn read(&mut self, observation: Observation<'h>, result: &ReadResult) {
        let window = Window::new(&observation.query.selection, result);
        if let Some((kind, text)) = self.find_anomaly(result, &window) {
            self.anomalies.push(Anomaly { kind, op: observation.op, text: format!("{observation}: {text}") });
            return;
        }
        for id2 in self.registers.ids().collect::<Vec<_>>() {
            self.registers.narrow(id2, result.version, |candidate| window.fits(id2, candidate.value));
        }
    }

    fn find_anomaly(&self, result: &ReadResult, window: &Window) -> Option<(AnomalyKind, String)> {
        if result.version > self.max_unversioned && !self.returned_versions.contains(&result.version) {
            return Some((AnomalyKind::State, "no write can have produced that version".into()));
        }
        if let Some(text) = wrong_links(&self.registers, result, window) {
            return Some((AnomalyKind::State, text));
        }
        wrong_count(&self.registers, result, window).map(|text| (AnomalyKind::Count, text))
    }

    fn found(&mut self, op: &'h Operation, id2: u64, found: bool, version: u64) {
        let fits = |candidate: &Candidate| candidate.value.is_some() == found;
        let was_never_written = !self.registers.is_written(id2);
        if self.registers.possible(id2, version).any(fits) || (!found && was_never_written) {
            self.registers.narrow(id2, version, fits);
            return;
        }
        let (said, held) = if found { ("present", "absent") } else { ("absent", "present") };
        let text = format!("{op} says that its target was {said}, but up to version {version} it was {held}");
        self.anomalies.push(Anomaly { kind: AnomalyKind::State, op, text });
    }
}
