//! What was seen and written lately. Both tables are of fixed size, and an item evicts whichever
//! shares its slot: forgetting weakens a check, but never raises a false alarm.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use super::{Round, Wrong, require};
use crate::graph::mix;

const MEMORY_SLOTS: usize = 1 << 11;
const LEDGER_SLOTS: usize = 1 << 16;

/// An item as one answer showed it. `state` is an object's stamp or a list's count.
#[derive(Clone, Copy, Default)]
pub struct Sighting {
    pub version: u64,
    pub state: u64,
}

#[derive(Clone, Copy, Default)]
struct Remembered {
    key: u64,
    connection: Option<u64>,
    seen: Sighting,
    answered: Duration,
}

/// The newest version of each item that one thread has seen, and where it saw it first.
pub struct Memory(Vec<Remembered>);

impl Memory {
    pub fn new() -> Memory {
        Memory(vec![Remembered::default(); MEMORY_SLOTS])
    }

    pub fn check(&mut self, key: u64, seen: Sighting, round: &Round, place: usize) -> Result<(), Wrong> {
        // Reads with a token promise nothing about order, whichever connection they use.
        let connection = round.connections.filter(|_| round.own.is_none()).map(|each| each[place]);
        let slot = &mut self.0[mix(key, connection.unwrap_or(0)) as usize % MEMORY_SLOTS];
        if (slot.key, slot.connection) != (key, connection) || seen.version > slot.seen.version {
            *slot = Remembered { key, connection, seen, answered: round.answered };
            Ok(())
        } else if seen.version == slot.seen.version {
            require(seen.state == slot.seen.state, Wrong::TwoStates)
        } else {
            require(connection.is_none() || round.sent <= slot.answered, Wrong::WentBack)
        }
    }
}

/// The last acknowledged write to each item, shared by all threads without a lock.
pub struct Ledger {
    /// A checksum over the key, then the version and the time. A half-written slot matches no key.
    slots: Vec<[AtomicU64; 3]>,
    /// A byte of each slot's key. These fit in the processor's cache, and spare most reads the slot.
    tags: Vec<AtomicU8>,
}

impl Default for Ledger {
    fn default() -> Ledger {
        let (slots, tags) = (0..LEDGER_SLOTS).map(|_| Default::default()).unzip();
        Ledger { slots, tags }
    }
}

impl Ledger {
    pub fn record(&self, key: u64, version: u64, acknowledged: Duration) {
        if self.find(key).is_none_or(|(known, _)| known < version) {
            let ((place, tag), time) = (place_and_tag(key), acknowledged.as_nanos() as u64);
            for (word, value) in self.slots[place].iter().zip([key ^ mix(version, time), version, time]) {
                word.store(value, Relaxed);
            }
            self.tags[place].store(tag, Relaxed);
        }
    }

    /// How long a newer version had been acknowledged when a read that saw `version` was sent.
    pub fn missed_for(&self, key: u64, version: u64, sent: Duration) -> Option<Duration> {
        let (_, acknowledged) = self.find(key).filter(|&(known, _)| known > version)?;
        sent.checked_sub(acknowledged)
    }

    fn find(&self, key: u64) -> Option<(u64, Duration)> {
        let (place, tag) = place_and_tag(key);
        let slot = (self.tags[place].load(Relaxed) == tag).then(|| &self.slots[place])?;
        let [sum, version, time] = slot.each_ref().map(|word| word.load(Relaxed));
        (sum == key ^ mix(version, time)).then(|| (version, Duration::from_nanos(time)))
    }
}

fn place_and_tag(key: u64) -> (usize, u8) {
    let hash = mix(key, 0);
    (hash as usize % LEDGER_SLOTS, (hash >> 56) as u8)
}
