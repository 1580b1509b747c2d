//! The last outbox number that a copy has used for each destination, before [`Format::SAFEGUARDS`].
//!
//! In those formats a cursor has only a number, and the state has only the source's highest number for any destination.
//! A source that has gone back to an old disk passes a cursor by writing to other shards. So each node also keeps *notes*
//! beside its copy's log, which are in no snapshot and decide nothing that is applied.
//!
//! An earlier release applies entries without keeping the notes. So they say up to which position they are complete, and
//! begin again if the copy is anywhere else.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::format::Format;
use liana_model::history::ShardPosition;

use super::StateMachine;
use crate::engine::{CopyPrefix, Read, Space, WriteBatch, decode, keys};

#[derive(Default)]
pub(super) struct LastNumbers {
    /// The highest number that had been used when the notes began, for whichever destination.
    floor: u64,
    by_destination: BTreeMap<ShardId, u64>,
    /// The destinations whose numbers have changed since they were saved.
    unsaved: BTreeSet<ShardId>,
}

impl LastNumbers {
    pub fn begin_at(last_sequence: u64) -> LastNumbers {
        LastNumbers { floor: last_sequence, ..LastNumbers::default() }
    }

    /// Returns `None` unless the notes can be read, and are complete up to `position`.
    pub fn read(engine: &dyn Read, prefix: CopyPrefix, position: ShardPosition) -> Option<LastNumbers> {
        let header = engine.get(Space::Log, &prefix.last_numbers_header()).ok()??;
        let (floor, _) = decode::<(u64, ShardPosition)>(&header).ok().filter(|&(_, at)| at == position)?;
        let mut rows = Vec::new();
        let scanned = engine.scan(Space::Log, keys::borrow(&prefix.last_numbers()), &mut |_, row| {
            rows.push(decode::<(ShardId, u64)>(row).ok());
            true
        });
        let by_destination = scanned.ok().and(rows.into_iter().collect())?;
        Some(LastNumbers { floor, by_destination, unsaved: BTreeSet::new() })
    }

    pub fn note(&mut self, destination: ShardId, sequence: u64) {
        self.by_destination.insert(destination, sequence);
        self.unsaved.insert(destination);
    }
}

impl StateMachine {
    /// Must reach the engine with or after the entries that have been applied. A row from before the notes began again is below their floor, and does no harm.
    pub fn save_last_numbers(&mut self, batch: &mut WriteBatch) {
        let (prefix, position, notes) = (self.prefix, self.position(), &mut self.last_numbers);
        if self.applied.format < Format::SAFEGUARDS {
            for to in std::mem::take(&mut notes.unsaved) {
                batch.save(Space::Log, prefix.last_number(to), &(to, notes.by_destination[&to]));
            }
            batch.save(Space::Log, prefix.last_numbers_header(), &(notes.floor, position));
        } else if !std::mem::take(notes).by_destination.is_empty() {
            batch.clear(Space::Log, prefix.last_numbers());
        }
    }

    /// How far the entries that this copy has applied can have moved the destination's cursor.
    pub fn highest_possible_cursor(&self, destination: ShardId, topology: &Topology) -> u64 {
        let issued = self.outbox_backlog(destination).issued;
        // In the newer format, a probe may move a cursor too.
        if self.applied.format.max(topology.format()) >= Format::SAFEGUARDS {
            return issued;
        }
        let LastNumbers { floor, by_destination, .. } = &self.last_numbers;
        issued.min(*by_destination.get(&destination).unwrap_or(floor).max(floor))
    }
}
