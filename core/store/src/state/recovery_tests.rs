//! What a recovery does to lists, and to the inverse writes between two shards.

use std::sync::Arc;

use bytes::Bytes;
use liana_model::catalog::LinkType;
use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::LinkEdit;
use liana_model::list::{LinkPosition, List};
use liana_model::{Id, Key};

use super::*;
use crate::engine::{MemoryEngine, ReadableRows};

const FOLLOWS: LinkType = LinkType { id: 1, inverse: Some(2) };

struct Shard {
    topology: Topology,
    engine: Arc<MemoryEngine>,
    draft: Draft,
    machine: Machine,
}

impl Shard {
    fn new(shard: ShardId) -> Shard {
        let spec = ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
        let (topology, engine) = (Topology::new(spec).unwrap(), Arc::new(MemoryEngine::default()));
        let machine = Machine::open(&*engine, CopyPrefix { shard, copy: 0 }, &topology).unwrap();
        Shard { topology, draft: Draft::new(engine.clone()), engine, machine }
    }

    fn apply(&mut self, command: Command) {
        let (entry, index) =
            (EntryPayload { commands: vec![command], ..EntryPayload::default() }, self.machine.applied().0);
        self.machine
            .apply((index + 1, 1), Some(entry), &self.topology, &mut self.draft, &mut Vec::new())
            .unwrap();
        self.draft.write().unwrap();
    }

    fn follow(&mut self, id1: Id, id2: Id, time: u64, kind: LinkType) {
        let edit = LinkEdit::Add { time: Some(time), data: Bytes::new() };
        let operation = Operation::Link { id1, kind, id2, edit };
        self.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }));
    }

    /// Sends the waiting inverse writes one at a time, and does not record that they arrived.
    fn deliver_to(&self, other: &mut Shard) {
        let (from, to) = (self.machine.area.shard, other.machine.area.shard);
        let OutboxBacklog { issued, settled } = self.machine.outbox_backlog(to);
        for first in settled + 1..=issued {
            let writes = vec![self.draft.load(self.machine.area.inverse_write(to, first)).unwrap().unwrap()];
            other.apply(Command::InverseWrites { from, confirmed: settled, first, writes });
        }
    }

    fn begin_history(&mut self) {
        let new = NewHistory { history: HistoryId(9), term: 9, version: 1 << 40, voter: 0 };
        self.machine.begin_history(new, &self.topology, &mut self.draft).unwrap();
    }

    fn head(&self, list: Key) -> Bytes {
        self.draft.get(self.machine.area.item(list)).unwrap().unwrap()
    }

    fn ids(&self) -> Vec<Id> {
        (0..100).filter(|&id| self.topology.shard_of(id) == self.machine.area.shard).collect()
    }
}

/// The shard that orders the links between the two, and the shard that it sends their inverses to.
fn sender_and_receiver() -> (Shard, Shard) {
    let (a, b) = (Shard::new(0), Shard::new(1));
    let operation =
        Operation::Link { id1: a.ids()[0], kind: FOLLOWS, id2: b.ids()[0], edit: LinkEdit::Delete };
    if a.topology.shards_for(&operation).unwrap().0 == 0 { (a, b) } else { (b, a) }
}

#[test]
fn an_old_copy_does_not_undo_the_inverse_writes_that_came_after_it() {
    let ((mut sender, mut receiver), (mut old_copy, _)) = (sender_and_receiver(), sender_and_receiver());
    let (alice, bob) = (sender.ids()[0], receiver.ids()[0]);
    for time in [1, 2] {
        sender.follow(alice, bob, time, FOLLOWS);
        old_copy.follow(alice, bob, time, FOLLOWS);
    }
    sender.follow(alice, bob, 3, FOLLOWS);
    sender.deliver_to(&mut receiver);
    let time = |receiver: &Shard| {
        List::decode(&receiver.head(Key::list(bob, 2))).links.next().unwrap().position.time
    };

    old_copy.begin_history();
    old_copy.deliver_to(&mut receiver);
    assert_eq!(time(&receiver), 3);

    old_copy.follow(alice, bob, 4, FOLLOWS);
    old_copy.deliver_to(&mut receiver);
    assert_eq!(time(&receiver), 4);
}

#[test]
fn a_recovered_shard_delivers_the_inverse_writes_that_had_not_arrived() {
    let (mut sender, mut receiver) = sender_and_receiver();
    let (alice, bob) = (sender.ids()[0], receiver.ids()[0]);
    sender.follow(alice, bob, 1, FOLLOWS);
    sender.deliver_to(&mut receiver);
    sender.follow(alice, bob, 2, FOLLOWS);

    sender.begin_history();
    sender.deliver_to(&mut receiver);
    assert_eq!(List::decode(&receiver.head(Key::list(bob, 2))).links.next().unwrap().position.time, 2);
}

#[test]
fn a_long_list_in_an_unverified_copy_is_counted_again() {
    let mut shard = Shard::new(0);
    let list = Key::list(shard.ids()[0], 1);
    (0..200).for_each(|id2| shard.follow(list.id, id2, id2, LinkType { id: 1, inverse: None }));
    // A table that is missing from a salvaged store leaves no unreadable range.
    shard.draft.delete(Space::Graph, shard.machine.area.row(list, LinkPosition { time: 5, id2: 5 }));
    shard.draft.write().unwrap();

    let Shard { topology, engine, draft, machine } = &mut shard;
    ReadableRows::with(&**engine, |rows| machine.salvage(rows, true, 1 << 40, topology, draft)).unwrap();
    assert_eq!(List::decode(&shard.head(list)).count, 199);
}
