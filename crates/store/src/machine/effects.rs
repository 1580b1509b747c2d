//! An experiment: the primary evaluates each entry once, before it is logged, and the log carries the effects.
//!
//! The primary runs a second state machine ahead of the log, over an overlay of the effects that are not applied
//! yet. It starts one only when it has applied its whole log, drops it when its term ends, and logs plain commands
//! meanwhile. The other replicas write the rows without reading any. Set `LIANA_REPLICATE_EFFECTS` to try it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use liana_graph::Map;
use liana_graph::change::{Change, Effect};
use liana_graph::cluster::Topology;
use serde::{Deserialize, Serialize};

use super::{Entry, Machine, Verdict};
use crate::disk::{Area, Batch, Draft, Engine, RawKey, Read, Result, Space, Visit, decode, keys};

/// Keys lack their area's prefix. An object's row is left out, since its change has the same bytes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Effects {
    cleared: Vec<(Bytes, Bytes)>,
    rows: Vec<(Bytes, Option<Bytes>)>,
    /// Followers' streams need them, and so would a change feed.
    changes: Vec<Change>,
}

struct Overlay {
    engine: Arc<dyn Engine>,
    /// Each row with the batch that wrote it last.
    rows: Mutex<Map<RawKey, Arc<Batch>>>,
    last: Mutex<Arc<Batch>>,
}

impl Read for Overlay {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        let found = self.rows.lock().unwrap().get(key).and_then(|batch| batch.find(&(space, key.into())));
        found.map_or_else(|| self.engine.get(space, key), Ok)
    }

    fn scan(&self, _: Space, _: Range<&[u8]>, _: Visit) -> Result<()> {
        unreachable!("evaluating an entry scans nothing")
    }
}

impl Engine for Overlay {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        self.rows.lock().unwrap().extend(batch.values.keys().map(|(_, key)| (key.clone(), batch.clone())));
        *self.last.lock().unwrap() = batch;
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        unreachable!("fills never read the overlay")
    }
}

pub struct Evaluator {
    machine: Machine,
    overlay: Arc<Overlay>,
    draft: Draft,
    in_flight: VecDeque<(u64, Arc<Batch>)>,
}

impl Evaluator {
    pub fn new(engine: &Arc<dyn Engine>, area: Area, topology: &Topology) -> Result<Evaluator> {
        let overlay =
            Arc::new(Overlay { engine: engine.clone(), rows: Mutex::default(), last: Mutex::default() });
        let machine = Machine::open(&**engine, area, topology)?;
        Ok(Evaluator { machine, draft: Draft::new(overlay.clone()), overlay, in_flight: VecDeque::new() })
    }

    pub fn next_index(&self) -> u64 {
        self.machine.applied().0 + 1
    }

    /// The engine now has every entry up to that index.
    pub fn forget_through(&mut self, index: u64) {
        let mut rows = self.overlay.rows.lock().unwrap();
        while self.in_flight.front().is_some_and(|(at, _)| *at <= index) {
            let (_, batch) = self.in_flight.pop_front().unwrap();
            for (_, key) in batch.values.keys() {
                if rows.get(key).is_some_and(|last| Arc::ptr_eq(last, &batch)) {
                    rows.remove(key);
                }
            }
        }
    }

    /// Replaces the entry's commands with their effects.
    pub fn evaluate(
        &mut self,
        at: (u64, u64),
        entry: &mut Entry,
        topology: &Topology,
    ) -> Result<Vec<Verdict>> {
        let commands = std::mem::take(&mut entry.commands);
        let copy = Entry { commands, members: None, vouches: Vec::new(), effects: None, ..*entry };
        let mut changes = Vec::new();
        let verdicts = self.machine.apply(at, Some(copy), topology, &mut self.draft, &mut changes)?;
        self.draft.write()?;
        let (batch, area) = (self.overlay.last.lock().unwrap().clone(), self.machine.area);
        let rest = |key: &RawKey| Bytes::copy_from_slice(&key[Area::PREFIX..]);
        let is_object =
            |key: &RawKey| keys::key_of_row(key).is_object() && *key == area.item(keys::key_of_row(key));
        let rows = batch.values.iter().filter(|((_, key), _)| !is_object(key));
        entry.effects = Some(Effects {
            cleared: batch.cleared.iter().map(|(_, range)| (rest(&range.start), rest(&range.end))).collect(),
            rows: rows.map(|((_, key), value)| (rest(key), value.clone())).collect(),
            changes,
        });
        self.in_flight.push_back((at.0, batch));
        Ok(verdicts)
    }
}

impl Machine {
    pub(super) fn apply_effects(
        &mut self,
        effects: Effects,
        draft: &mut Draft,
        changes: &mut Vec<Change>,
    ) -> Result<()> {
        let area = self.area;
        let mut rows = super::Rows::new(draft, &mut self.lookahead.rows);
        for (start, end) in effects.cleared {
            rows.clear(area.key(&start)..area.key(&end));
        }
        for (key, value) in effects.rows {
            let key = area.key(&key);
            match &value {
                Some(value) if key == area.progress() => self.progress = decode(value)?,
                Some(value) if key == area.failover_log() => self.failover_log = decode(value)?,
                Some(value) if area.accounts().contains(&key) => {
                    self.accounts.insert(keys::shard_of_account(&key), decode(value)?);
                }
                _ => {}
            }
            match value {
                Some(value) => rows.put(key, value),
                None => rows.delete(key),
            }
        }
        for change in &effects.changes {
            match &change.effect {
                Effect::State(state) if state.is_empty() => rows.delete(area.item(change.key)),
                Effect::State(state) => rows.put(area.item(change.key), state.clone()),
                Effect::List { .. } => {}
            }
        }
        changes.extend(effects.changes);
        self.lookahead.advance();
        Ok(())
    }
}
