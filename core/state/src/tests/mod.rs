//! Tests of the state machine alone. They give it entries directly, with no Raft.

mod access;
mod blocks;
mod caps;
mod cut;
mod feed_marks;
mod golden;
mod isolation;
mod late_writes;
mod list_repair;
mod loads;
mod moves;
mod once;
mod outbox;
mod purges;
mod recovery;
mod writes;

use std::sync::Arc;

use bytes::Bytes;
use liana_engine::{CopyPrefix, MemoryEngine, WriteBatch};
use liana_model::catalog::LinkType;
use liana_model::cluster::{ClusterSpec, LogPosition, Survive, Topology};
use liana_model::command::{Command, Digest, LinkEdit, Operation, Outcome, Write};
use liana_model::format::Format;
use liana_model::once::Once;
use liana_model::{Id, Key, Millis, ShardId};

use super::list_rows::Head;
use super::{CommandResult, EntryPayload, OutboxBacklog, StateMachine};

const FOLLOWED_BY: u16 = 2;
const FOLLOWS: LinkType = LinkType { id: 1, inverse: Some(FOLLOWED_BY) };
/// This type has no inverse.
const LIKES: LinkType = LinkType { id: 1, inverse: None };

/// What a follower of the newest format sends for a key with this digest.
fn once_of(digest: Digest) -> Once {
    Once { digest, key_hash: Some([0; 15]) }
}

/// One of the two shards of a cluster, on an engine of its own.
struct Shard {
    topology: Topology,
    engine: Arc<MemoryEngine>,
    batch: WriteBatch,
    state: StateMachine,
}

impl Shard {
    fn new(shard: ShardId) -> Shard {
        let spec = ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
        Shard::of(shard, Topology::new(spec).unwrap())
    }

    fn of(shard: ShardId, topology: Topology) -> Shard {
        let engine = Arc::new(MemoryEngine::default());
        let state = StateMachine::open(&*engine, CopyPrefix { shard, copy: 0 }, &topology).unwrap();
        Shard { topology, batch: WriteBatch::new(engine.clone()), engine, state }
    }

    fn number(&self) -> ShardId {
        self.state.prefix.shard
    }

    /// Forgets everything that is not in the engine.
    fn restart(&mut self) {
        self.state = StateMachine::open(&*self.engine, self.state.prefix, &self.topology).unwrap();
    }

    fn apply_entry(&mut self, payload: EntryPayload) -> Vec<CommandResult> {
        let position = LogPosition { term: 1, index: self.state.applied().index + 1 };
        let results =
            self.state.apply(position, Some(payload), &self.topology, &mut self.batch, &mut Vec::new());
        self.batch.write().unwrap();
        results.unwrap()
    }

    fn apply(&mut self, command: Command) -> CommandResult {
        self.apply_entry(EntryPayload { commands: vec![command], ..EntryPayload::default() }).remove(0)
    }

    fn upgrade(&mut self) {
        self.apply_entry(EntryPayload { format: Format::SAFEGUARDS, ..EntryPayload::default() });
    }

    fn edit_link(&mut self, id1: Id, kind: LinkType, id2: Id, edit: LinkEdit) -> CommandResult {
        let operation = Operation::Link { id1, kind, id2, edit };
        self.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }))
    }

    fn add_link(&mut self, id1: Id, kind: LinkType, id2: Id, time: u64) -> CommandResult {
        self.edit_link(id1, kind, id2, LinkEdit::Add { time: Some(time), data: Bytes::new() })
    }

    /// Delivers one inverse write, and returns the number through which the destination has now applied them.
    fn deliver_one(&self, sequence: u64, destination: &mut Shard) -> u64 {
        let to = destination.number();
        let write = self.batch.load(self.state.prefix.outbox_write(to, sequence)).unwrap().unwrap();
        let confirmed = self.state.outbox_backlog(to).settled;
        let delivery =
            Command::OutboxWrites { from: self.number(), confirmed, first: sequence, writes: vec![write] };
        match destination.apply(delivery) {
            CommandResult::Final(Outcome::OutboxApplied { through, .. })
            | CommandResult::AppliedParts(Outcome::OutboxApplied { through, .. }, _) => through,
            CommandResult::Final(Outcome::Delivered(delivered))
            | CommandResult::AppliedParts(Outcome::Delivered(delivered), _) => delivered.through,
            other => panic!("a delivery was answered with {other:?}"),
        }
    }

    /// Delivers the whole outbox, and does not trim it.
    fn deliver_all(&self, destination: &mut Shard) {
        let OutboxBacklog { issued, settled } = self.state.outbox_backlog(destination.number());
        for sequence in settled + 1..=issued {
            self.deliver_one(sequence, destination);
        }
    }

    fn head(&self, list: Key) -> Bytes {
        self.batch.get(self.state.prefix.item(list)).unwrap().unwrap_or_default()
    }

    /// The time of each link in the list's head, newest first.
    fn link_times(&self, list: Key) -> Vec<u64> {
        Head::decode(&self.head(list)).list.links.map(|link| link.position.time).collect()
    }

    /// An id that lies on this shard.
    fn some_id(&self) -> Id {
        (0..).find(|&id| self.topology.shard_of(id) == self.number()).unwrap()
    }
}

/// The shard that orders the links between the two shards' ids, and the shard that it sends their inverses to.
fn source_and_destination() -> (Shard, Shard) {
    let a = Shard::new(0);
    let b = Shard::new(1);
    let operation =
        Operation::Link { id1: a.some_id(), kind: FOLLOWS, id2: b.some_id(), edit: LinkEdit::Delete };
    if a.topology.shards_for(&operation).unwrap().0 == 0 { (a, b) } else { (b, a) }
}
