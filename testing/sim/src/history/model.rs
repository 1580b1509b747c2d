//! The reference model, which works out what each committed entry must do. Links are in [`super::links`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::command::{Command, Digest, ObjectEdit, Operation, Write};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::lanes::{self, Lane};
use liana_model::{Id, Key, Millis, ShardId, Version};
use liana_store::EntryPayload;

use super::data_loss::DataLoss;
use super::feed::{MAX_MARK_OVERHEAD, max_mark_bytes};
use super::items::WriteId;
use super::items::{Items, Value};
use super::loads::ShardLoad;
use super::outbox::{Outbox, Pending};
use super::purge_state::Purges;
use super::registry::{Effect, WriteRegistry};
use super::true_feed::Feed;
use crate::clients::definitions;
use crate::time::Micros;
use crate::violation::Checked;

/// `OBJ.ADD` hands out ids above this one.
const FIRST_ID: Id = 1 << 50;

/// What the model keeps for a shard besides its items.
#[derive(Clone, Default)]
pub(super) struct ShardCounters {
    pub version: Version,
    /// The primary's wall clock in the last entry, which gives a link its default time.
    pub wall_us: u64,
    /// The format of the last entry.
    pub format: Option<Format>,
    /// The steady time that has passed in the shard's log. A write that has expired by this clock is ignored.
    pub age: Millis,
    /// The last id that `OBJ.ADD` handed out.
    pub last_id: Id,
    /// The highest number that the shard has given to an inverse write.
    pub last_sequence: u64,
    /// The nonce of the primary that proposed the last entry.
    pub nonce: u32,
    /// The present history, if a recovery began it.
    pub recovered: Option<HistoryId>,
}

/// A naive implementation of the whole graph, which executes the committed entries of every shard.
pub struct Model {
    /// Every state of every item, in the present history of its shard.
    pub items: Items,
    /// See [`Cluster::stop_modelling`](crate::Cluster::stop_modelling).
    pub is_off: bool,
    /// The writes that clients have sent.
    pub registry: WriteRegistry,
    /// The shards for which the checks have changed, because they have lost data.
    pub data_loss: DataLoss,
    /// The shards that have been recovered since the last repair of the links.
    pub unrepaired: BTreeSet<ShardId>,
    /// The items of each history that a recovery has replaced.
    pub former: BTreeMap<(ShardId, HistoryId), Items>,
    pub(super) topology: Arc<Topology>,
    pub(super) shards: Vec<ShardCounters>,
    /// For each shard, the feed of each of its histories, oldest first.
    pub(super) feeds: Vec<Vec<Feed>>,
    /// By source shard and destination shard.
    pub(super) outboxes: BTreeMap<(ShardId, ShardId), Outbox>,
    pub(super) purges: Purges,
    pub(super) loads: Vec<ShardLoad>,
    /// For each list that a bulk load has filled, the load's number and the version that it gave.
    pub loaded_lists: BTreeMap<Key, (u64, Version)>,
    /// For each object that expires, the age of its shard after which it must.
    pub(super) deadlines: BTreeMap<Id, Millis>,
    /// How many overdue objects the writes of the present entry have purged.
    pub(super) overdue_purged: u64,
    /// For each shard that has been recovered, the `ONCE` keys of its recovered copy and of the block parts since.
    pub(super) keys_since_recovery: BTreeMap<ShardId, BTreeSet<Digest>>,
    /// For each `ONCE` key that a block's part has brought to a shard, the period of the shard's age in which it was saved.
    pub(super) part_key_periods: BTreeMap<(ShardId, Digest), u64>,
    /// The keys of the retried parts in the entries that have just been executed. The replica that applied those must agree
    /// on which of them it has.
    pub(super) keys_to_look_up: Vec<Digest>,
    /// The runs of which a shard has turned a write away.
    pub(super) broken_runs: BTreeSet<(ShardId, u64)>,
    /// For each key of a block, or of a write with new ids, whether its key shard has sent it elsewhere.
    pub(super) is_placed: BTreeMap<(ShardId, Digest), bool>,
    /// When the entry that is being executed was first applied.
    pub(super) now: Micros,
    /// The names of the link types that have been defined.
    pub(super) types: BTreeSet<String>,
    /// How many writes have been executed.
    effects: u64,
}

impl Model {
    /// Creates the model of a cluster that holds nothing.
    pub fn new(topology: Arc<Topology>) -> Model {
        Model {
            items: Items::default(),
            is_off: false,
            registry: WriteRegistry::default(),
            data_loss: DataLoss::default(),
            unrepaired: BTreeSet::new(),
            former: BTreeMap::new(),
            shards: vec![ShardCounters::default(); topology.shards().len()],
            feeds: vec![vec![Feed::default()]; topology.shards().len()],
            loaded_lists: BTreeMap::new(),
            loads: vec![ShardLoad::default(); topology.shards().len()],
            topology,
            outboxes: BTreeMap::new(),
            purges: Purges::default(),
            deadlines: BTreeMap::new(),
            overdue_purged: 0,
            keys_since_recovery: BTreeMap::new(),
            part_key_periods: BTreeMap::new(),
            keys_to_look_up: Vec::new(),
            broken_runs: BTreeSet::new(),
            is_placed: BTreeMap::new(),
            now: 0,
            types: BTreeSet::new(),
            effects: 0,
        }
    }

    /// Executes the shard's next committed entry.
    pub(super) fn apply(&mut self, shard: ShardId, entry: EntryPayload, now: Micros) -> Checked {
        self.now = now;
        self.advance_load(shard, &entry.commands);
        let load = &self.loads[usize::from(shard)];
        let stops_age = load.phase.must_finish() && (entry.format < Format::STRICT || load.has_ingested_ttl);
        let state = &mut self.shards[usize::from(shard)];
        if std::mem::replace(&mut state.nonce, entry.nonce) != entry.nonce {
            state.version += lanes::leap(state.version, entry.wall_us, entry.nonce);
        }
        state.version = entry.wall_us.max(state.version + 1);
        state.wall_us = entry.wall_us;
        state.format = Some(entry.format);
        state.age += if stops_age { 0 } else { entry.elapsed };
        let age = state.age;
        self.note_overdue_objects(shard);
        let mut cost = 0;
        let mark_bytes = max_mark_bytes(&entry.commands, entry.format);
        for command in entry.commands {
            // The model has no locks, so nothing waits.
            let command = match command {
                Command::Hurried(write, None, _) => Command::Write(write),
                Command::Hurried(write, Some(pipelining), _) => Command::Pipelined(write, pipelining),
                command => command,
            };
            if self.is_refused_by_load(shard, &command) {
                continue;
            }
            match command {
                Command::Write(write) if write.lacks_key_hash(entry.format) => {}
                Command::Write(Write {
                    operation: Operation::AdminCommand { .. } | Operation::Reconfigure { .. },
                    ..
                }) => {}
                Command::Write(Write { operation: Operation::Load(load), expires, .. }) if age <= expires => {
                    self.load_command(load)?
                }
                Command::Write(Write { operation: Operation::Place(placement), expires, once }) => {
                    self.place(shard, placement, once, age <= expires);
                }
                Command::Write(Write { operation, expires, once })
                    if age <= expires && self.charge(&operation, &mut cost) =>
                {
                    self.write_unless_placed(shard, operation, once)?;
                }
                Command::Pipelined(write, pipelining) => {
                    self.write_in_turn(shard, write, pipelining, &mut cost)?
                }
                Command::OutboxWrites { from, confirmed, first, writes } => {
                    self.apply_inverse_writes((from, shard), (confirmed, first), writes, None)?
                }
                Command::Delivery { from, confirmed, first, writes, lineage } => {
                    self.apply_inverse_writes((from, shard), (confirmed, first), writes, Some(*lineage))?
                }
                Command::PurgeSteps(steps) => {
                    steps.into_iter().for_each(|step| self.apply_purge_step(shard, step))
                }
                Command::Expire(due) => due.into_iter().for_each(|expiry| self.expire(shard, expiry)),
                Command::ReserveTypes(_) => _ = self.next_version(shard),
                Command::TrimOutbox { to, through } | Command::TrimOutboxAt { to, through, .. } => {
                    self.outboxes.entry((shard, to)).or_default().trim(through)
                }
                Command::Write(_)
                | Command::Hurried(..)
                | Command::Barrier
                | Command::HighestType
                | Command::ExpiredUpTo(_) => {}
            }
        }
        // Each has the mark of its purge, between two changes of the cause.
        let of_overdue = 4 * MAX_MARK_OVERHEAD * std::mem::take(&mut self.overdue_purged);
        self.extend_feed(shard, entry.feed_retention, mark_bytes + of_overdue);
        Ok(())
    }

    /// Adds the cost of a write to a large object to its entry's. Returns false if the entry has cost too much
    /// already, so that the write must be left for a later one. No workload's other writes come near that limit.
    pub(super) fn charge(&self, operation: &Operation, entry_cost: &mut usize) -> bool {
        let Operation::Object { id, edit, .. } = operation else { return true };
        let Value::Object { data, .. } = &self.items.latest(Key::object(*id)).value else { return true };
        if self.is_overdue(*id) {
            return true;
        }
        let cost = if matches!(edit, ObjectEdit::Merge(_)) { data.len() } else { data.len() / 8 };
        let is_allowed = cost <= 16 << 10 || *entry_cost <= 512 << 10;
        *entry_cost += if is_allowed { cost } else { 0 };
        is_allowed
    }

    /// Whether the catalog's present history has the link types that the clients use.
    pub fn has_link_types(&self) -> bool {
        definitions().all(|it| matches!(it, Operation::Define { name, .. } if self.types.contains(&name)))
    }

    /// The shard that holds the item.
    pub fn shard_of(&self, key: Key) -> ShardId {
        self.topology.shard_of(key.id)
    }

    /// The shard's version, and the last id that it handed out.
    pub fn counters(&self, shard: ShardId) -> (Version, Id) {
        let counters = &self.shards[usize::from(shard)];
        (counters.version, counters.last_id)
    }

    /// Records that the shard has left its true history at `index`. The model stops following the shard's
    /// log, so it must accept whatever inverse writes the shard sends from now on.
    pub(super) fn fork(&mut self, shard: ShardId, index: u64) {
        self.data_loss.forked.insert(shard, index);
        for to in self.topology.shards() {
            self.outboxes.entry((shard, to)).or_default().restart(u64::MAX, u64::MAX);
        }
    }

    pub(super) fn next_version(&mut self, shard: ShardId) -> Version {
        let state = &mut self.shards[usize::from(shard)];
        state.version = Lane::of(state.recovered, state.last_id).next_after(state.version);
        state.version
    }

    /// Executes a client's write, unless an earlier attempt took effect. The model never forgets a `ONCE`
    /// key, so a store that forgets one too soon disagrees with the model.
    pub(super) fn write(&mut self, shard: ShardId, operation: Operation) -> Checked<WriteId> {
        let id = self.registry.logged(&operation)?;
        self.purge_overdue_named_by(shard, &operation);
        if let Operation::Block(block) = &operation {
            self.decide_block(id, shard, block);
        } else if self.registry.writes[id].effect.is_some() {
            self.repeat(shard, &operation);
        } else {
            self.execute(id, shard, operation);
        }
        Ok(id)
    }

    /// The retry of a write with an inverse waits for an empty inverse write.
    pub(super) fn repeat(&mut self, shard: ShardId, operation: &Operation) {
        if let Some((_, Some(far))) = self.topology.shards_for(operation) {
            self.enqueue(shard, far, Pending::Retry);
        }
    }

    /// Executes a write that has not taken effect before, and records its effect.
    pub(super) fn execute(&mut self, id: WriteId, shard: ShardId, operation: Operation) {
        let far = self.topology.shards_for(&operation).and_then(|(_, far)| far);
        let effect = match operation {
            Operation::Add { kind, data } => Some(self.add_object(shard, Value::Object { kind, data })),
            Operation::AddWithTtl { kind, data, ttl } => {
                let effect = self.add_object(shard, Value::Object { kind, data });
                self.deadlines.insert(effect.result, self.shards[usize::from(shard)].age + ttl);
                Some(effect)
            }
            Operation::Object { id, if_version, edit } => self.edit_object(shard, id, if_version, edit),
            Operation::Link { id1, kind, id2, edit } => {
                Some(self.edit_link(id, shard, far, (id1, kind, id2), edit))
            }
            Operation::AdminCommand { .. }
            | Operation::Reconfigure { .. }
            | Operation::Place(_)
            | Operation::Load(_) => {
                unreachable!("`apply` skips the operations that change no item")
            }
            Operation::Replace(replacement) => self.replace_list(id, shard, &replacement),
            Operation::Purge(target) => Some(self.start_purge(shard, target)),
            Operation::NewId => Some(Effect { result: self.new_id(shard), ..Effect::default() }),
            Operation::Isolated(_) => unreachable!("the model has no isolated blocks"),
            Operation::Block(_) => unreachable!("a block is executed write by write"),
            Operation::Watched { .. } | Operation::Fenced { .. } => unreachable!("only the tools use fences"),
            Operation::Define { name, .. } | Operation::DefineLost { name, .. } => {
                if self.types.insert(name) {
                    self.next_version(shard);
                }
                Some(Effect::default())
            }
        };
        self.record(id, effect);
    }

    /// An effect of `None` means a conflict.
    pub(super) fn record(&mut self, id: WriteId, effect: Option<Effect>) {
        self.effects += 1;
        let write = &mut self.registry.writes[id];
        write.conflicted |= effect.is_none();
        write.effect = effect.map(|effect| Effect { order: self.effects, ..effect });
    }

    fn add_object(&mut self, shard: ShardId, value: Value) -> Effect {
        let id = self.new_id(shard);
        self.set_object(shard, id, id, value)
    }

    fn new_id(&mut self, shard: ShardId) -> Id {
        let last_id = &mut self.shards[usize::from(shard)].last_id;
        let mut ids = FIRST_ID.max(*last_id) + 1..;
        *last_id = ids.find(|&id| self.topology.shard_of(id) == shard).expect("ids do not run out");
        *last_id
    }

    /// Returns `None` if the object is not at `if_version`.
    pub(super) fn edit_object(
        &mut self,
        shard: ShardId,
        id: Id,
        if_version: Option<Version>,
        edit: ObjectEdit,
    ) -> Option<Effect> {
        let old = self.items.latest(Key::object(id)).clone();
        let exists = matches!(old.value, Value::Object { .. });
        let visible_version = if exists { old.version } else { 0 };
        if if_version.is_some_and(|version| version != visible_version) {
            return None;
        }
        match edit {
            ObjectEdit::PutWithTtl { ttl, .. } => {
                _ = self.deadlines.insert(id, self.shards[usize::from(shard)].age + ttl)
            }
            ObjectEdit::Put { .. } | ObjectEdit::Delete => _ = self.deadlines.remove(&id),
            ObjectEdit::Update(_) | ObjectEdit::Merge(_) => {}
            ObjectEdit::Check(_) => unreachable!("the model has no isolated blocks"),
        }
        let (result, value) = match (edit, old.value) {
            (ObjectEdit::Put { kind, data, .. } | ObjectEdit::PutWithTtl { kind, data, .. }, _) => {
                (!exists, Value::Object { kind, data })
            }
            (ObjectEdit::Update(data), Value::Object { kind, .. }) => (true, Value::Object { kind, data }),
            // Each patch that the workload sends adds one new member, so a merge is a concatenation.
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
        let key = Key::object(id);
        let version = self.next_version(shard);
        self.items.set(key, version, value, self.now);
        Effect { result, version, items: vec![(key, version)], ..Effect::default() }
    }
}
