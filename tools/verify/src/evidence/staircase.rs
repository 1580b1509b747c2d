//! The highest version that an item was known to have reached, as time went by.

use crate::history::{Call, Micros};

/// A version that an item had reached when a call was answered.
#[derive(Clone, Copy)]
pub struct Floor<'h> {
    pub version: u64,
    pub call: &'h Call,
}

/// Floors that rise in both time and version.
pub struct Staircase<'h>(Vec<Floor<'h>>);

impl<'h> Staircase<'h> {
    pub fn new(floors: impl IntoIterator<Item = Floor<'h>>) -> Self {
        let mut floors: Vec<Floor> = floors.into_iter().filter(|floor| floor.version > 0).collect();
        floors.sort_by_key(|floor| floor.call.answered);
        floors.dedup_by(|later, kept| later.version <= kept.version);
        Self(floors)
    }

    pub fn before(&self, time: Micros) -> Option<Floor<'h>> {
        self.0[..self.0.partition_point(|floor| floor.call.answered < time)].last().copied()
    }

    pub fn version_before(&self, time: Micros) -> u64 {
        self.before(time).map_or(0, |floor| floor.version)
    }

    /// The first floor that a read at this version misses.
    pub fn first_above(&self, version: u64) -> Option<Floor<'h>> {
        self.0.get(self.0.partition_point(|floor| floor.version <= version)).copied()
    }
}
