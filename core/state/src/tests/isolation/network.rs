//! Three shards whose outboxes are delivered by hand.
//!
//! Each shard has a twin, which applies the same entries, but is opened again from its rows before each. The two must never differ.

use std::collections::BTreeMap;

use liana_engine::{Read, Space, keys};
use liana_model::block::{Block, BlockWrite};
use liana_model::command::{Delivered, OutboxWrite};
use liana_model::format::Formats;
use liana_model::isolation::Ticket;
use liana_model::object::Object;
use liana_model::pipeline::{Handling, Pipelining, Run};
use liana_model::{Version, expiry};

use super::ledgers::View;
use super::*;

/// If this variable is set, a network starts in format 13.
pub const IN_FORMAT_13: &str = "LIANA_TEST_IN_FORMAT_13";
pub const SHARDS: [ShardId; 3] = [0, 1, 2];

pub struct Network {
    pub topology: Topology,
    pub shards: Vec<Shard>,
    twins: Vec<Shard>,
    /// The last row that each source has delivered to each destination.
    delivered: BTreeMap<(ShardId, ShardId), u64>,
    resumed: BTreeMap<(ShardId, Ticket), Option<Outcome>>,
    wall_us: u64,
    /// The format of the next entries.
    pub format: Format,
    /// If this is not empty, it gets each shard's state after each entry.
    pub views: Vec<Vec<View>>,
}

/// A command that has been sent to its shard.
#[derive(Clone, Debug)]
pub enum Sent {
    /// The outcome is `None` if the write has been made, and only its reply waits for another shard.
    Executed(Option<Outcome>),
    Deferred(ShardId, Ticket),
}

pub fn block_of(writes: impl IntoIterator<Item = Operation>) -> Block {
    Block(writes.into_iter().map(|write| BlockWrite::new(write).unwrap()).collect())
}

pub fn isolated(writes: impl IntoIterator<Item = Operation>) -> Operation {
    Operation::Isolated(block_of(writes))
}

fn outcome_of(result: CommandResult) -> Option<Outcome> {
    match result {
        CommandResult::Final(outcome) => Some(outcome),
        CommandResult::AwaitsBlock(pending) => pending.reply,
        _ => None,
    }
}

impl Network {
    pub fn new() -> Network {
        let topology = || {
            Topology::new(ClusterSpec { shards: 3, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) })
                .unwrap()
        };
        let shards = || SHARDS.map(|shard| Shard::of(shard, topology())).into();
        let (delivered, resumed) = Default::default();
        Network {
            shards: shards(),
            twins: shards(),
            topology: topology(),
            delivered,
            resumed,
            wall_us: 1 << 40,
            format: if std::env::var_os(IN_FORMAT_13).is_some() {
                Format::EXACT
            } else {
                Formats::KNOWN.newest
            },
            views: Vec::new(),
        }
    }

    /// For the rules that format 13 lacks. Its shards are old enough for a wait to be dated back.
    pub fn in_newest_format() -> Network {
        let mut net = Network { format: Formats::KNOWN.newest, ..Network::new() };
        SHARDS.into_iter().for_each(|shard| net.pass(shard, 10 * PATIENCE));
        net
    }

    pub fn ids_on(&self, shard: ShardId) -> impl Iterator<Item = Id> {
        (1..).filter(move |&id| self.topology.shard_of(id) == shard)
    }

    /// One id on each shard, in rising order.
    pub fn ids(&self) -> [Id; 3] {
        let above = |shard, least| self.ids_on(shard).find(|&id| id > least).unwrap();
        let first = above(0, 0);
        [first, above(1, first), above(2, above(1, first))]
    }

    /// The ids on `shard` whose links with `id` are ordered by the shard `ordering`.
    pub fn partners(&self, id: Id, shard: ShardId, ordering: ShardId) -> impl Iterator<Item = Id> {
        self.ids_on(shard).filter(move |&other| {
            other != id && self.topology.shards_for_link(id, FOLLOWS, other).0 == ordering
        })
    }

    pub fn apply(&mut self, shard: ShardId, commands: Vec<Command>, elapsed: Millis) -> Vec<CommandResult> {
        self.wall_us += 1000;
        let payload = || EntryPayload {
            format: self.format,
            wall_us: self.wall_us,
            elapsed,
            commands: commands.clone(),
            ..EntryPayload::default()
        };
        let (own, twin) = (&mut self.shards[usize::from(shard)], &mut self.twins[usize::from(shard)]);
        twin.restart();
        twin.apply_entry(payload());
        let results = own.apply_entry(payload());
        assert!(
            rows_of(own) == rows_of(twin),
            "a restart has changed what shard {shard} does with {commands:?}"
        );
        let sequels = own.state.take_sequels();
        if !self.views.is_empty() {
            let view = View::new(self, shard, sequels.notes);
            self.views[usize::from(shard)].push(view);
        }
        for resumed in sequels.resumed {
            assert!(self.resumed.insert((shard, resumed.ticket), outcome_of(resumed.result)).is_none());
        }
        results
    }

    pub fn send_to(&mut self, shard: ShardId, command: Command) -> Sent {
        match self.apply(shard, vec![command], 0).remove(0) {
            CommandResult::Deferred(ticket) => Sent::Deferred(shard, ticket),
            result => Sent::Executed(outcome_of(result)),
        }
    }

    pub fn send_once(&mut self, operation: Operation, key: Option<u8>) -> Sent {
        let shard = self.topology.shards_for(&operation).map_or(0, |(shard, _)| shard);
        let once = key.map(|key| once_of([key; 16]));
        self.send_to(shard, Command::Write(Write { operation, once, expires: Millis::MAX }))
    }

    pub fn send_in_line(&mut self, shard: ShardId, operation: Operation) -> Sent {
        let pipelining = Pipelining { run: Run { id: 1, is_first: true }, handling: Handling::InLine };
        self.send_to(
            shard,
            Command::Pipelined(Write { operation, once: None, expires: Millis::MAX }, pipelining),
        )
    }

    pub fn send(&mut self, operation: Operation) -> Sent {
        self.send_once(operation, None)
    }

    /// Sends the write, and delivers all that follows.
    pub fn make(&mut self, operation: Operation) -> Option<Outcome> {
        let sent = self.send(operation);
        self.settle();
        self.result(&sent).expect("the write waits for nothing")
    }

    /// `None` while the command waits.
    pub fn result(&self, sent: &Sent) -> Option<Option<Outcome>> {
        match *sent {
            Sent::Executed(ref outcome) => Some(outcome.clone()),
            Sent::Deferred(shard, ticket) => self.resumed.get(&(shard, ticket)).cloned(),
        }
    }

    pub fn waits(&self, sent: &Sent) -> bool {
        self.result(sent).is_none()
    }

    pub fn outcome(&self, sent: &Sent) -> Outcome {
        self.result(sent).flatten().expect("the command has an outcome")
    }

    /// The result and the version of each write of a block that has been made.
    pub fn replies(&self, sent: &Sent) -> Vec<(u64, Version)> {
        let Outcome::BlockDone(receipt) = self.outcome(sent) else { panic!("{:?}", self.outcome(sent)) };
        receipt.replies.into_values().collect()
    }

    pub fn undelivered(&self, from: ShardId, to: ShardId) -> Vec<(u64, OutboxWrite)> {
        let source = &self.shards[usize::from(from)];
        let backlog = source.state.outbox_backlog(to);
        let first = backlog.settled.max(self.delivered.get(&(from, to)).copied().unwrap_or(0)) + 1;
        let row =
            |sequence| source.batch.load(source.state.prefix.outbox_write(to, sequence)).unwrap().unwrap();
        (first..=backlog.issued).map(|sequence| (sequence, row(sequence))).collect()
    }

    /// Delivers at most that many rows in one entry, and returns whether there were any.
    pub fn deliver_some(&mut self, from: ShardId, to: ShardId, mut count: usize) -> bool {
        let rows = self.undelivered(from, to);
        let Some(&(first, _)) = rows.first() else { return false };
        let mut writes = Vec::new();
        for (sequence, row) in rows.into_iter().take_while(|(_, row)| {
            let is_wanted = count > 0;
            count = count.saturating_sub(1).max(if is_wanted { row.rows_that_follow() } else { 0 });
            is_wanted
        }) {
            self.delivered.insert((from, to), sequence);
            writes.push(row);
        }
        let source = &self.shards[usize::from(from)].state;
        let (confirmed, lineage) = (source.outbox_backlog(to).settled, source.lineage(to, None).into());
        let result =
            self.apply(to, vec![Command::Delivery { from, confirmed, first, writes, lineage }], 0).remove(0);
        if let CommandResult::Final(Outcome::Delivered(Delivered { through, needs_data: true, .. })) = result
        {
            self.delivered.insert((from, to), through);
        }
        true
    }

    pub fn deliver(&mut self, from: ShardId, to: ShardId) -> bool {
        self.deliver_some(from, to, usize::MAX)
    }

    /// Tells the source what has been delivered, and returns whether that is news.
    pub fn trim(&mut self, from: ShardId, to: ShardId) -> bool {
        let settled = self.shards[usize::from(from)].state.outbox_backlog(to).settled;
        let Some(&through) = self.delivered.get(&(from, to)).filter(|&&through| through > settled) else {
            return false;
        };
        let version = self.shards[usize::from(to)].state.watermark().version;
        self.apply(from, vec![Command::TrimOutboxAt { to, through, version }], 0);
        true
    }

    /// Delivers and trims until nothing is left between these shards.
    pub fn settle_among(&mut self, shards: &[ShardId]) {
        let pairs = Vec::from_iter(shards.iter().flat_map(|&from| shards.iter().map(move |&to| (from, to))));
        for _ in 0..1000 {
            if !pairs.iter().fold(false, |has_moved, &(from, to)| {
                self.deliver(from, to) | self.trim(from, to) | has_moved
            }) {
                return;
            }
        }
        panic!("the blocks never stop making attempts");
    }

    pub fn settle(&mut self) {
        self.settle_among(&SHARDS);
    }

    pub fn pass(&mut self, shard: ShardId, time: Millis) {
        self.apply(shard, Vec::new(), time);
    }

    /// Changes a shard and its twin outside the log, as a recovery does.
    pub fn alter(&mut self, shard: ShardId, change: impl Fn(&mut Shard)) {
        for copy in [&mut self.shards[usize::from(shard)], &mut self.twins[usize::from(shard)]] {
            change(copy);
            copy.batch.write().unwrap();
            copy.restart();
        }
    }

    /// Recovers the shard from its copy in an `earlier` state of the same network. It is sent the rows that have not been trimmed again.
    pub fn recover_from(&mut self, shard: ShardId, mut earlier: Network) {
        let place = usize::from(shard);
        self.shards[place] = earlier.shards.remove(place);
        self.twins[place] = earlier.twins.remove(place);
        self.delivered.retain(|&(_, to), _| to != shard);
        self.alter(shard, Shard::begin_history);
    }

    /// A recovery has lost these rows.
    pub fn lose_outbox(&mut self, from: ShardId, to: ShardId) {
        let through = self.shards[usize::from(from)].state.outbox_backlog(to).issued;
        self.apply(from, vec![Command::TrimOutbox { to, through }], 0);
    }

    fn shard_of(&self, id: Id) -> &Shard {
        &self.shards[usize::from(self.topology.shard_of(id))]
    }

    pub fn object(&self, id: Id) -> Option<(Version, String)> {
        let row = self.shard_of(id).head(Key::object(id));
        Object::decode(expiry::split(&row).1)
            .map(|object| (object.version, String::from_utf8_lossy(object.data).into()))
    }

    pub fn data(&self, id: Id) -> Option<String> {
        self.object(id).map(|(_, data)| data)
    }

    /// The id2 and the time of each link.
    pub fn links(&self, id: Id, kind: u16) -> Vec<(Id, u64)> {
        let head = self.shard_of(id).head(Key::list(id, kind));
        Head::decode(&head).list.links.map(|link| (link.position.id2, link.position.time)).collect()
    }

    pub fn list_version(&self, id: Id, kind: u16) -> Version {
        Head::decode(&self.shard_of(id).head(Key::list(id, kind))).list.version
    }

    /// An aborted attempt's record lasts for a while, and those for the ledgers stay. Nothing else may be left.
    pub fn assert_nothing_is_held(&mut self) {
        self.settle();
        assert!(self.shards.iter().all(|shard| !shard.state.isolation.has_locks()), "a lock is left");
        SHARDS.into_iter().for_each(|shard| self.pass(shard, PATIENCE));
        self.settle();
        SHARDS.into_iter().for_each(|shard| self.pass(shard, PATIENCE));
        for shard in &self.shards {
            let records = |kind| shard.state.prefix.isolation_records(kind);
            let is_left = |key| {
                (records(0).start..records(u8::MAX).end).contains(&key) && !records(b'n').contains(&key)
            };
            assert!(!rows_of(shard).iter().any(|(key, _)| is_left(liana_engine::RawKey::from(&key[..]))));
        }
    }
}

fn rows_of(shard: &Shard) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let mut keep = |key: &[u8], row: &[u8]| {
        rows.push((key.to_vec(), row.to_vec()));
        true
    };
    shard.engine.scan(Space::Graph, keys::borrow(&shard.state.prefix.all()), &mut keep).unwrap();
    rows
}
