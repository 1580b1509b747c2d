//! What each committed entry must do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::command::{Command, ObjectEdit, Operation, Write};
use liana_model::history::HistoryId;
use liana_model::{Id, Key, Millis, ShardId, Version};
use liana_store::EntryPayload;

use super::data_loss::DataLoss;
use super::items::WriteId;
use super::items::{Items, Value};
use super::outbox::Outbox;
use super::registry::{Effect, WriteRegistry};
use crate::time::Micros;
use crate::violation::Checked;

const FIRST_ID: Id = 1 << 50;

#[derive(Clone, Default)]
pub(super) struct ShardCounters {
    pub version: Version,
    pub wall_us: u64,
    pub age: Millis,
    pub last_id: Id,
    /// The highest number that an inverse write has had.
    pub last_sequence: u64,
}

pub struct Model {
    pub items: Items,
    pub registry: WriteRegistry,
    pub data_loss: DataLoss,
    /// The items of each history that a recovery has replaced.
    pub former: BTreeMap<(ShardId, HistoryId), Items>,
    pub(super) topology: Arc<Topology>,
    pub(super) shards: Vec<ShardCounters>,
    /// By the shard that owes them, and the shard that is owed.
    pub(super) outbox: BTreeMap<(ShardId, ShardId), Outbox>,
    pub(super) now: Micros,
    types: BTreeSet<String>,
    effects: u64,
}

impl Model {
    pub fn new(topology: Arc<Topology>) -> Model {
        let (items, registry, data_loss, former, outbox, types) = Default::default();
        let shards = vec![ShardCounters::default(); topology.shards().len()];
        Model { items, registry, data_loss, former, topology, shards, outbox, now: 0, types, effects: 0 }
    }

    pub(super) fn apply(&mut self, shard: ShardId, entry: EntryPayload, now: Micros) -> Checked {
        self.now = now;
        let state = &mut self.shards[usize::from(shard)];
        state.version = entry.wall_us.max(state.version + 1);
        (state.wall_us, state.age) = (entry.wall_us, state.age + entry.elapsed);
        let age = state.age;
        for command in entry.commands {
            match command {
                Command::Write(Write {
                    operation: Operation::AdminCommand { .. } | Operation::Reconfigure { .. },
                    ..
                }) => {}
                Command::Write(Write { operation, expires, .. }) if age <= expires => {
                    self.write(shard, operation)?
                }
                Command::InverseWrites { from, confirmed, first, writes } => {
                    self.apply_inverse_writes((from, shard), (confirmed, first), writes)?
                }
                Command::TrimOutbox { to, through } => {
                    self.outbox.entry((shard, to)).or_default().trim(through)
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn shard_of(&self, key: Key) -> ShardId {
        self.topology.shard_of(key.id)
    }

    /// The shard's version, and the last id that it handed out.
    pub fn counters(&self, shard: ShardId) -> (Version, Id) {
        (self.shards[usize::from(shard)].version, self.shards[usize::from(shard)].last_id)
    }

    /// The model stops following the shard's log, so it takes the shard's inverse writes as they come.
    pub(super) fn fork(&mut self, shard: ShardId, index: u64) {
        self.data_loss.forked.insert(shard, index);
        for to in self.topology.shards() {
            self.outbox.entry((shard, to)).or_default().restart(u64::MAX, u64::MAX);
        }
    }

    pub(super) fn next_version(&mut self, shard: ShardId) -> Version {
        self.shards[usize::from(shard)].version += 1;
        self.shards[usize::from(shard)].version
    }

    /// The model never forgets a `ONCE` key, so a store that forgets too soon parts ways with it.
    fn write(&mut self, shard: ShardId, operation: Operation) -> Checked {
        let id = self.registry.logged(&operation)?;
        let far = self.topology.shards_for(&operation).and_then(|(_, far)| far);
        if self.registry.writes[id].effect.is_some() {
            far.into_iter().for_each(|far| self.enqueue_empty_inverse(shard, far));
            return Ok(());
        }
        let effect = match operation {
            Operation::Add { kind, data } => Some(self.add_object(shard, Value::Object { kind, data })),
            Operation::Object { id, if_version, edit } => self.edit_object(shard, id, if_version, edit),
            Operation::Link { id1, kind, id2, edit } => {
                Some(self.edit_link(id, shard, far, (id1, kind, id2), edit))
            }
            Operation::AdminCommand { .. } | Operation::Reconfigure { .. } => {
                unreachable!("it changes no item")
            }
            Operation::Define { name, .. } => {
                if self.types.insert(name) {
                    self.next_version(shard);
                }
                Some(Effect::default())
            }
        };
        self.record(id, effect);
        Ok(())
    }

    fn record(&mut self, id: WriteId, effect: Option<Effect>) {
        self.effects += 1;
        let write = &mut self.registry.writes[id];
        write.conflicted |= effect.is_none();
        write.effect = effect.map(|effect| Effect { order: self.effects, ..effect });
    }

    fn add_object(&mut self, shard: ShardId, value: Value) -> Effect {
        let last_id = &mut self.shards[usize::from(shard)].last_id;
        let mut ids = FIRST_ID.max(*last_id) + 1..;
        *last_id = ids.find(|&id| self.topology.shard_of(id) == shard).expect("ids do not run out");
        let id = *last_id;
        self.set_object(shard, id, id, value)
    }

    /// Returns `None` for a conflict.
    fn edit_object(
        &mut self,
        shard: ShardId,
        id: Id,
        if_version: Option<Version>,
        edit: ObjectEdit,
    ) -> Option<Effect> {
        let old = self.items.latest(Key::object(id)).clone();
        let exists = matches!(old.value, Value::Object { .. });
        if if_version.is_some_and(|version| version != if exists { old.version } else { 0 }) {
            return None;
        }
        let (result, value) = match (edit, old.value) {
            (ObjectEdit::Put { kind, data, .. }, _) => (!exists, Value::Object { kind, data }),
            (ObjectEdit::Update(data), Value::Object { kind, .. }) => (true, Value::Object { kind, data }),
            // Each patch that the workload sends adds one new member.
            (ObjectEdit::Merge(patch), Value::Object { kind, data }) => (
                true,
                Value::Object { kind, data: [&data[..data.len() - 1], b",", &patch[1..]].concat().into() },
            ),
            (ObjectEdit::Delete, Value::Object { .. }) => (true, Value::Nothing),
            _ => return Some(Effect { items: vec![(Key::object(id), old.version)], ..Effect::default() }),
        };
        Some(self.set_object(shard, id, result.into(), value))
    }

    fn set_object(&mut self, shard: ShardId, id: Id, result: u64, value: Value) -> Effect {
        let (key, version) = (Key::object(id), self.next_version(shard));
        self.items.set(key, version, value, self.now);
        Effect { result, version, items: vec![(key, version)], ..Effect::default() }
    }
}
