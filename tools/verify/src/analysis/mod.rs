//! Works out from a history what each item can have held at each of its versions.
//!
//! A general linearizability checker searches through the possible orders of the operations. No search is
//! needed here, because Liana's replies carry versions. The analysis has three steps:
//!
//! 1. It models each item as a set of *registers*. A list has one register for each id2, and an object has
//!    two: one for the write that last replaced its data, and one for the last `OBJ.MERGE` since then.
//!    Each write becomes a few changes to registers ([`logical_write`]).
//! 2. It sorts the item's writes and reads by version, and replays them ([`replay`]). Each read must show
//!    exactly what the registers held at the version that the read reports ([`compare`]). A mismatch is an
//!    [`Anomaly`].
//! 3. It indexes the versions that each item had reached by each moment ([`lower_bounds`]). The checkers use
//!    these lower bounds to decide whether a read was too old.
//!
//! Some changes have no known version: a write that ended in `UNKNOWN`, the inverse of a link, and the list
//! to which `LINK.RETYPE` moves a link. Such an *unversioned* change may lie anywhere in the range that real
//! time allows, and each read that shows it or lacks it narrows that range ([`registers`]). Wherever several
//! orders remain possible, the analysis accepts all of them, so it never reports a false violation.

mod compare;
mod logical_write;
mod lower_bounds;
mod observation;
mod probe_writes;
mod registers;
mod replay;
mod timeline;
mod window;

use std::collections::{BTreeMap, HashMap};

use crate::history::{Exchange, History, Item, Operation, OperationId};

pub use logical_write::LogicalWrite;
pub use lower_bounds::{LowerBound, LowerBounds};
pub use observation::Observation;
pub use probe_writes::ProbeWrites;
pub use replay::{Anomaly, AnomalyKind};
pub use timeline::Timeline;

/// A history, with the indexes that the checkers share.
pub struct Analysis<'h> {
    pub history: &'h History,
    /// Every write, by its write id.
    pub writes: BTreeMap<u64, LogicalWrite<'h>>,
    /// Every item of every read, in the order of the operations.
    pub observations: Vec<Observation<'h>>,
    pub timelines: BTreeMap<Item, Timeline<'h>>,
    pub probes: Vec<ProbeWrites<'h>>,
    /// For each acknowledged write's id, the item versions that its token certainly covers.
    covered: HashMap<u64, Vec<(Item, u64)>>,
}

impl<'h> Analysis<'h> {
    /// Splits the history by item, and replays each item.
    pub fn gather(history: &'h History) -> Self {
        let writes = LogicalWrite::gather(&history.operations);
        let observations: Vec<Observation> = history.operations.iter().flat_map(Observation::of).collect();
        let mut by_item: BTreeMap<Item, replay::ItemHistory> = BTreeMap::new();
        for write in writes.values() {
            for effect in write.effects() {
                by_item.entry(effect.item).or_default().effects.push((write, effect));
            }
            if let Some((item, _)) = write.target() {
                by_item.entry(item).or_default().writes.push(write);
            }
        }
        for observation in &observations {
            by_item.entry(observation.query.item).or_default().observations.push(*observation);
        }
        let timelines = by_item
            .into_iter()
            .map(|(item, item_history)| (item, Timeline::new(item, &item_history)))
            .collect();
        let covered = coverage(&writes, &timelines);
        Self { history, writes, observations, timelines, probes: ProbeWrites::gather(history), covered }
    }

    pub fn operation(&self, id: OperationId) -> Option<&'h Operation> {
        let operations = &self.history.operations;
        operations.binary_search_by_key(&id, |op| op.id).ok().map(|index| &operations[index])
    }

    /// The observations that did not fail. Nil, for an absent object, counts as an answer.
    pub fn answered(&self) -> impl Iterator<Item = &Observation<'h>> {
        self.observations.iter().filter(|observation| observation.answer.is_ok())
    }

    pub fn timeline(&self, observation: &Observation) -> &Timeline<'h> {
        &self.timelines[&observation.query.item]
    }

    pub fn anomalies(&self, kind: AnomalyKind) -> impl Iterator<Item = &Anomaly<'h>> {
        self.timelines
            .values()
            .flat_map(|timeline| &timeline.anomalies)
            .filter(move |anomaly| anomaly.kind == kind)
    }

    /// The versions that a read must reach in order to see this operation. Only an acknowledged write has
    /// any.
    pub fn bounds_of(&self, op: &'h Operation) -> impl Iterator<Item = (Item, LowerBound<'h>)> {
        let covered = match &op.exchange {
            Exchange::Write(write, Ok(_)) => self.covered.get(&write.write_id),
            _ => None,
        };
        covered.into_iter().flatten().map(move |&(item, version)| (item, LowerBound { version, op }))
    }

    /// The highest version that an answer can reflect. A nil answer carries no version, so its version is
    /// inferred.
    pub fn max_version(&self, observation: &Observation) -> u64 {
        match observation.result() {
            Some(result) => result.version,
            None => self.timeline(observation).last_absent_version(observation.op.answered),
        }
    }

    /// Describes the violation if the answer is certainly older than a lower bound that it had to reach.
    pub fn staleness(&self, observation: &Observation, bound: LowerBound) -> Option<String> {
        if self.max_version(observation) >= bound.version {
            return None;
        }
        Some(format!("{observation}, but {} had reached version {} or later", bound.op, bound.version))
    }
}

/// A token covers the changes that its write made. The token of a no-op covers the state that the write
/// found.
fn coverage(
    writes: &BTreeMap<u64, LogicalWrite>,
    timelines: &BTreeMap<Item, Timeline>,
) -> HashMap<u64, Vec<(Item, u64)>> {
    let mut covered: HashMap<u64, Vec<(Item, u64)>> = HashMap::new();
    for (&item, timeline) in timelines {
        for (write_id, version) in timeline.acked_changes() {
            covered.entry(write_id).or_default().push((item, version));
        }
    }
    for write in writes.values().filter(|write| write.is_no_op()) {
        let found =
            write.target().and_then(|(item, _)| Some((item, timelines[&item].no_op_min_version(write)?)));
        covered.insert(write.request.write_id, found.into_iter().collect());
    }
    covered
}
