//! How the model follows a [bulk load](liana_model::load).
//!
//! The model adds all of a load's items, on every shard, at the moment when the first shard opens. So a read that shows any
//! of them sooner disagrees with it.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_model::catalog::LinkType;
use liana_model::command::{Command, Operation};
use liana_model::load::chunk::{Record, records};
use liana_model::load::{Load, LoadCommand, Phase};
use liana_model::{Key, Millis, ShardId, Version};

use super::items::{Value, with_link};
use super::model::Model;
use crate::violation::{Checked, Promise, check};

/// One shard's latest load.
#[derive(Clone, Default)]
pub(super) struct ShardLoad {
    number: u64,
    pub phase: Phase,
    pub has_ingested_ttl: bool,
    chunks: BTreeMap<u64, Bytes>,
    count: u64,
    types: Vec<LinkType>,
    next_chunk: u64,
    /// The shard's version and age at the commit.
    committed: (Version, Millis),
}

impl ShardLoad {
    fn key_of(&self, record: &Record) -> Key {
        Key::list(record.id, if record.kind == 0 { 0 } else { self.types[usize::from(record.kind) - 1].id })
    }
}

impl Model {
    /// How far the shard has come with its latest load, and that load's number.
    pub fn load_phase(&self, shard: ShardId) -> (Phase, u64) {
        let load = &self.loads[usize::from(shard)];
        (load.phase, load.number)
    }

    pub(super) fn is_refused_by_load(&self, shard: ShardId, command: &Command) -> bool {
        let phase = self.loads[usize::from(shard)].phase;
        phase.is_closed()
            && match command {
                Command::Write(write) | Command::Pipelined(write, _) => {
                    !matches!(write.operation, Operation::Load(_) | Operation::AdminCommand { .. })
                }
                Command::PurgeSteps(_) | Command::Expire(_) => true,
                Command::Delivery { writes, .. } => phase > Phase::Closed && !writes.is_empty(),
                _ => false,
            }
    }

    /// A shard that has just closed still takes deliveries, and the writes that are relayed in those. But it begins no block
    /// that concerns another shard.
    pub(super) fn is_block_refused_by_load(&self, shard: ShardId, operation: &Operation) -> bool {
        let Operation::Block(block) = operation else { return false };
        self.loads[usize::from(shard)].phase.is_closed()
            && block.0.iter().any(|write| write.shards(&self.topology) != (shard, None))
    }

    /// Makes the step that an entry asks for, ahead of its commands.
    pub(super) fn advance_load(&mut self, shard: ShardId, commands: &[Command]) {
        let load = &mut self.loads[usize::from(shard)];
        let asked = commands.iter().find_map(|command| match command.as_write()?.operation {
            Operation::Load(Load { number, command: LoadCommand::Advance(bytes), .. })
                if number == load.number =>
            {
                Some(bytes)
            }
            _ => None,
        });
        let (Some(mut bytes), Phase::Closed | Phase::Checking | Phase::Ingesting) = (asked, load.phase)
        else {
            return;
        };
        let counters = &self.shards[usize::from(shard)];
        let is_ingesting = load.phase == Phase::Ingesting;
        if is_ingesting && !load.has_ingested_ttl {
            load.committed.1 = counters.age;
        }
        let mut has_collided = false;
        while bytes > 0 && load.next_chunk < load.count {
            let chunk = &load.chunks[&load.next_chunk];
            has_collided |= records(chunk).flatten().any(|record| {
                let state = self.items.latest(load.key_of(&record));
                matches!(state.value, Value::Object { .. })
                    || !state.links().is_empty()
                    || self.items.latest(Key::object(record.id)).overdue_from.is_some()
            });
            load.has_ingested_ttl |=
                is_ingesting && records(chunk).flatten().any(|it| it.kind == 0 && it.time > 0);
            bytes = bytes.saturating_sub(chunk.len() as u64);
            load.next_chunk += 1;
        }
        load.phase = match (load.phase, load.next_chunk == load.count) {
            (Phase::Ingesting, is_last) => {
                if is_last {
                    Phase::Ingested
                } else {
                    Phase::Ingesting
                }
            }
            _ if has_collided => Phase::Rejected,
            (_, is_last) => {
                if is_last {
                    Phase::Checked
                } else {
                    Phase::Checking
                }
            }
        };
    }

    pub(super) fn load_command(&mut self, Load { shard, number, command }: Load) -> Checked {
        let at = usize::from(shard);
        let ShardLoad { number: latest, phase, .. } = self.loads[at];
        let is_later = number > latest && !phase.must_finish();
        let is_in = |wanted| number == latest && phase == wanted;
        match command {
            LoadCommand::Begin(_) if is_later => {
                self.loads[at] = ShardLoad { number, phase: Phase::Staging, ..ShardLoad::default() }
            }
            LoadCommand::Abandon if is_later || (number == latest && phase < Phase::Ingesting) => {
                self.loads[at] = ShardLoad { number, ..ShardLoad::default() }
            }
            LoadCommand::Stage(index, chunk) if is_in(Phase::Staging) => {
                _ = self.loads[at].chunks.insert(index, chunk)
            }
            LoadCommand::Close { chunks, types } if is_in(Phase::Staging) || is_in(Phase::Closed) => {
                let load = &mut self.loads[at];
                (load.phase, load.count, load.types) = (Phase::Closed, chunks, types);
                self.drain_outboxes(shard);
            }
            LoadCommand::Commit if is_in(Phase::Checked) => {
                let committed = (self.next_version(shard), self.shards[at].age);
                let load = &mut self.loads[at];
                (load.phase, load.next_chunk, load.committed) = (Phase::Ingesting, 0, committed);
            }
            LoadCommand::Open if is_in(Phase::Ingested) => {
                self.extend_feed(shard, self.feed(shard).retention, 0);
                (0..self.topology.catalog_shard()).try_for_each(|shard| self.reveal_load(shard))?;
                self.loads[at].phase = Phase::Done;
                let version = self.next_version(shard);
                let loaded_at = self.first_id(shard, version);
                self.feeds[at].last_mut().expect("a shard has a history").loads.push(loaded_at);
            }
            _ => {}
        }
        Ok(())
    }

    fn drain_outboxes(&mut self, shard: ShardId) {
        let waiting = self
            .outboxes
            .range((shard, 0)..=(shard, ShardId::MAX))
            .filter(|(_, outbox)| !outbox.is_trimmed());
        for to in Vec::from_iter(waiting.map(|(&(_, to), _)| to)) {
            self.enqueue(shard, to, super::outbox::Pending::Retry);
        }
    }

    fn reveal_load(&mut self, shard: ShardId) -> Checked {
        let chunks = std::mem::take(&mut self.loads[usize::from(shard)].chunks);
        let load = self.loads[usize::from(shard)].clone();
        let (version, age) = load.committed;
        let mut items = BTreeMap::new();
        for record in chunks.values().flat_map(|chunk| records(chunk).flatten()) {
            let key = load.key_of(&record);
            if let Some((kind, data)) = record.object().filter(|_| key.is_object()) {
                let (kind, data) = (String::from_utf8_lossy(kind).into(), Bytes::copy_from_slice(data));
                items.insert(key, Value::Object { kind, data });
                self.deadlines.extend((record.time > 0).then_some((key.id, age + record.time)));
            } else if let Value::List(links) = items.entry(key).or_insert(Value::List(Vec::new())) {
                *links = with_link(
                    links,
                    record.id2,
                    Some(self.registry.link(record.time, record.id2, record.data)?),
                );
                self.purges.note_write((key, record.id2), version);
            }
        }
        for (key, value) in items {
            let old = self.items.latest(key);
            let is_new =
                old.version < version && old.links().is_empty() && !matches!(old.value, Value::Object { .. });
            check!(is_new, Promise::Saved, "a load has replaced {key:?}, which was {old:?}");
            self.loaded_lists.extend((!key.is_object()).then_some((key, (load.number, version))));
            self.items.set(key, version, value, self.now);
        }
        // The feed has none of these changes.
        self.items.take_changes();
        Ok(())
    }
}
