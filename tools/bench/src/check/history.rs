//! Remembers what was recently seen and written. Both tables have a fixed size, and an item evicts any other item
//! that hashes to the same place. Forgetting weakens a check, but never raises a false alarm.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use super::{Round, WrongAnswer, require};
use crate::graph::mix;

const SEEN_SLOTS: usize = 1 << 11;
const WRITE_SLOTS: usize = 1 << 16;

/// An item as one answer showed it. `state` is an object's stamp or a list's count.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    pub version: u64,
    pub state: u64,
}

#[derive(Clone, Copy, Default)]
struct SeenVersion {
    key: u64,
    connection: Option<u64>,
    seen: Observation,
    answered: Duration,
}

/// The newest version of each item that one thread has seen on each connection.
pub struct SeenVersions(Vec<SeenVersion>);

impl SeenVersions {
    pub fn new() -> SeenVersions {
        SeenVersions(vec![SeenVersion::default(); SEEN_SLOTS])
    }

    /// Fails if one version shows two states, or if a version goes back on a connection.
    pub fn check(
        &mut self,
        key: u64,
        seen: Observation,
        round: &Round,
        index: usize,
    ) -> Result<(), WrongAnswer> {
        // Reads with a token promise nothing about order, whichever connection they use.
        let connection = match round.connection_ids {
            Some(ids) if round.own.is_none() => Some(ids[index]),
            _ => None,
        };
        let slot = &mut self.0[mix(key, connection.unwrap_or(0)) as usize % SEEN_SLOTS];
        if (slot.key, slot.connection) != (key, connection) || seen.version > slot.seen.version {
            *slot = SeenVersion { key, connection, seen, answered: round.answered };
            Ok(())
        } else if seen.version == slot.seen.version {
            require(seen.state == slot.seen.state, WrongAnswer::TwoStates)
        } else {
            require(connection.is_none() || round.sent <= slot.answered, WrongAnswer::WentBack)
        }
    }
}

/// The last acknowledged write to each item, shared by all threads without a lock.
pub struct AcknowledgedWrites {
    /// Each slot holds a checksum that includes the key, a version and a time. A half-written slot matches no key.
    slots: Vec<[AtomicU64; 3]>,
    /// One byte of the hash of each slot's key. The tags fit in the CPU's cache, and spare most reads from loading a
    /// slot.
    tags: Vec<AtomicU8>,
}

impl Default for AcknowledgedWrites {
    fn default() -> AcknowledgedWrites {
        let (slots, tags) = (0..WRITE_SLOTS).map(|_| Default::default()).unzip();
        AcknowledgedWrites { slots, tags }
    }
}

impl AcknowledgedWrites {
    pub fn record(&self, key: u64, version: u64, acknowledged: Duration) {
        if self.find(key).is_none_or(|(known, _)| known < version) {
            let (index, tag) = slot_and_tag(key);
            let time = acknowledged.as_nanos() as u64;
            for (word, value) in self.slots[index].iter().zip([key ^ mix(version, time), version, time]) {
                word.store(value, Relaxed);
            }
            self.tags[index].store(tag, Relaxed);
        }
    }

    /// How long a newer version had been acknowledged when a read that saw `version` was sent.
    pub fn missed_for(&self, key: u64, version: u64, sent: Duration) -> Option<Duration> {
        let (_, acknowledged) = self.find(key).filter(|&(known, _)| known > version)?;
        sent.checked_sub(acknowledged)
    }

    fn find(&self, key: u64) -> Option<(u64, Duration)> {
        let (index, tag) = slot_and_tag(key);
        if self.tags[index].load(Relaxed) != tag {
            return None;
        }
        let slot = &self.slots[index];
        let [sum, version, time] = slot.each_ref().map(|word| word.load(Relaxed));
        if sum == key ^ mix(version, time) { Some((version, Duration::from_nanos(time))) } else { None }
    }
}

fn slot_and_tag(key: u64) -> (usize, u8) {
    let hash = mix(key, 0);
    (hash as usize % WRITE_SLOTS, (hash >> 56) as u8)
}
