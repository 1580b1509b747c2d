//! Answers the question: which version had an item certainly reached by a given time?

use crate::history::{Micros, Operation};

/// A version that an item had certainly reached when an operation was answered.
#[derive(Clone, Copy)]
pub struct LowerBound<'h> {
    pub version: u64,
    pub op: &'h Operation,
}

/// The lower bounds of one item, sorted so that both time and version rise. A bound that an earlier bound
/// already implies is dropped.
pub struct LowerBounds<'h>(Vec<LowerBound<'h>>);

impl<'h> LowerBounds<'h> {
    pub fn new(bounds: impl IntoIterator<Item = LowerBound<'h>>) -> Self {
        let mut bounds: Vec<LowerBound> = bounds.into_iter().filter(|bound| bound.version > 0).collect();
        bounds.sort_by_key(|bound| bound.op.answered);
        bounds.dedup_by(|later, kept| later.version <= kept.version);
        Self(bounds)
    }

    /// The highest bound that was established before this time.
    pub fn before(&self, time: Micros) -> Option<LowerBound<'h>> {
        self.0[..self.0.partition_point(|bound| bound.op.answered < time)].last().copied()
    }

    pub fn version_before(&self, time: Micros) -> u64 {
        self.before(time).map_or(0, |bound| bound.version)
    }

    /// The earliest bound that a read at this version fails to reach.
    pub fn first_above(&self, version: u64) -> Option<LowerBound<'h>> {
        self.0.get(self.0.partition_point(|bound| bound.version <= version)).copied()
    }
}
