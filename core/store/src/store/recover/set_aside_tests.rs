//! Recovers copies that have lost the rows which first decided the end of their log.
//!
//! Each test runs a true history beside the copy's, and [`Story::recover`] holds the outcome against it.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_engine::{MemoryEngine, Read, StoreDamage, keys};
use liana_log as log;
use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::cluster::{ClusterSpec, LogPosition, Survive};
use liana_model::command::{Command, LinkEdit, ObjectEdit, Operation, OutboxWrite, Outcome, Write};
use liana_model::format::Formats;
use liana_model::history::HistoryId;
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::once::{Once, Placement, strong_digest};
use liana_model::purge::PurgeTarget;
use liana_model::recovery::Remedies;
use liana_model::{Id, Key, Millis};
use liana_state::{CommandResult, EntryPayload, StateMachine};

use super::*;
use crate::settings::Settings;

const COPY: CopyPrefix = CopyPrefix { shard: 0, copy: 0 };
const OTHER: ShardId = 1;
const HISTORY: HistoryId = HistoryId(7);
const FOLLOWS: LinkType = LinkType { id: 1, inverse: Some(2) };
const ADD: LinkEdit = LinkEdit::Add { time: Some(1), data: Bytes::new() };

fn topology() -> Topology {
    Topology::new(ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) }).unwrap()
}

fn ids_on<const N: usize>(shard: ShardId) -> [Id; N] {
    let topology = topology();
    let mut ids = (1000..).filter(|&id| topology.shard_of(id) == shard);
    [(); N].map(|()| ids.next().unwrap())
}

/// An id on the shard, and one on the other shard, whose links the first orders.
fn pair_ordered_by(shard: ShardId) -> (Id, Id) {
    let [id1] = ids_on(shard);
    let is_ordered = |&id2: &Id| topology().shards_for_link(id1, FOLLOWS, id2).0 == shard;
    (id1, ids_on::<20>(1 - shard).into_iter().find(is_ordered).unwrap())
}

fn put(id: Id, if_version: Option<u64>, data: &str) -> BlockWrite {
    let edit = ObjectEdit::Put { kind: "user".into(), data: data.to_owned().into(), keep_type: true };
    BlockWrite::Object { id, if_version, edit }
}

fn add(shard: ShardId) -> BlockWrite {
    BlockWrite::Add { shard, kind: "post".into(), data: Bytes::new() }
}

fn link((id1, id2): (Id, Id), kind: LinkType, edit: LinkEdit) -> BlockWrite {
    BlockWrite::Link { id1, kind, id2, edit }
}

fn command(operation: Operation) -> Command {
    Command::Write(Write { operation, once: None, expires: Millis::MAX })
}

fn single(write: BlockWrite) -> Command {
    command(write.to_operation())
}

fn block<const N: usize>(writes: [BlockWrite; N]) -> Command {
    command(Operation::Block(Block(writes.into())))
}

fn row(key: RawKey) -> Range<RawKey> {
    key.clone()..key.into_iter().chain([0]).collect()
}

fn object_row(id: Id) -> Range<RawKey> {
    row(COPY.item(Key::object(id)))
}

/// A state machine on an engine of its own.
struct Shard {
    engine: Arc<MemoryEngine>,
    state: StateMachine,
}

impl Shard {
    fn open(engine: Arc<MemoryEngine>, prefix: CopyPrefix) -> Shard {
        Shard { state: StateMachine::open(&*engine, prefix, &topology()).unwrap(), engine }
    }

    fn new(shard: ShardId) -> Shard {
        let mut new = Shard::open(Arc::default(), CopyPrefix { shard, copy: 0 });
        new.state.set_history(HISTORY);
        new
    }

    fn edit(&self, change: impl FnOnce(&mut WriteBatch)) {
        let mut batch = WriteBatch::new(self.engine.clone());
        change(&mut batch);
        batch.write().unwrap();
    }

    /// The first entry is never logged, so that no log is complete.
    fn next_entry(&self, commands: &[Command]) -> (LogPosition, EntryPayload) {
        let index = self.state.applied().index.max(1) + 1;
        let (format, previous_nonce) = (Formats::KNOWN.newest, self.state.position().nonce);
        let payload =
            EntryPayload { format, nonce: 1, previous_nonce, wall_us: index << 20, ..Default::default() };
        (LogPosition { term: 1, index }, EntryPayload { commands: commands.into(), ..payload })
    }

    fn apply(&mut self, commands: &[Command]) -> Vec<CommandResult> {
        let (position, payload) = self.next_entry(commands);
        let mut batch = WriteBatch::new(self.engine.clone());
        let results = self.state.apply(position, Some(payload), &topology(), &mut batch, &mut Vec::new());
        batch.write().unwrap();
        results.unwrap()
    }

    fn readable(&self, range: &Range<RawKey>) -> BTreeMap<RawKey, Bytes> {
        let mut found = BTreeMap::new();
        let mut visit =
            |key: &[u8], row: &[u8]| found.insert(key.into(), Bytes::copy_from_slice(row)).is_none();
        ReadableRows::with(&*self.engine, |rows| rows.scan(Space::Graph, keys::borrow(range), &mut visit))
            .unwrap();
        found
    }

    fn items(&self) -> BTreeMap<RawKey, Bytes> {
        self.readable(&self.state.prefix().items_from(Key::object(0)))
    }

    fn version_of(&self, id: Id) -> u64 {
        Object::decode(&self.items()[&self.state.prefix().item(Key::object(id))]).unwrap().version
    }

    fn count(&self, list: Key) -> u64 {
        self.items().get(&self.state.prefix().item(list)).map_or(0, |head| List::decode(head).count)
    }

    fn backlog(&self) -> Vec<OutboxWrite> {
        self.readable(&self.state.prefix().outbox())
            .values()
            .map(|row| postcard::from_bytes(row).unwrap())
            .collect()
    }

    /// Carries the whole backlog, as a new primary's first delivery does.
    fn delivery(&self) -> Command {
        let from = self.state.prefix().shard;
        let (confirmed, lineage) =
            (self.state.outbox_backlog(1 - from).settled, self.state.lineage(1 - from, None).into());
        Command::Delivery { from, confirmed, first: confirmed + 1, writes: self.backlog(), lineage }
    }
}

/// The ways in which a copy loses rows.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    /// Their range cannot be read.
    Unreadable,
    /// A salvage lacks them, and the feed.
    Missing,
    /// A salvage lacks the feed, and has uncovered them as they were at [`Story::keep_old_rows`].
    Stale,
}

struct Story {
    damage: Damage,
    /// The shard as its clients saw it.
    truth: Shard,
    copy: Shard,
    /// A healthy shard, whose outbox is never trimmed unless the test does so.
    other: Shard,
    old_rows: BTreeMap<RawKey, Bytes>,
    is_damaged: bool,
    /// Every write in the log, as a recovery must list it.
    log: Vec<UnappliedWrite>,
}

/// Tells the story with each kind of damage.
fn with_each_damage(tell: impl Fn(Story)) {
    for damage in [Damage::Unreadable, Damage::Missing, Damage::Stale] {
        println!("{damage:?}");
        let (truth, copy, other) = (Shard::new(COPY.shard), Shard::new(COPY.shard), Shard::new(OTHER));
        let mut story = Story {
            damage,
            truth,
            copy,
            other,
            old_rows: BTreeMap::new(),
            is_damaged: false,
            log: Vec::new(),
        };
        story.commit([]);
        tell(story);
    }
}

impl Story {
    /// Commits one entry, and returns whether each command was accepted. Once it is damaged, the copy only logs it.
    fn commit<const N: usize>(&mut self, commands: [Command; N]) -> Vec<bool> {
        let (LogPosition { term, index }, payload) = self.truth.next_entry(&commands);
        let row = [&term.to_le_bytes()[..], &postcard::to_stdvec(&payload).unwrap()].concat();
        self.copy.edit(|batch| batch.put(Space::Log, COPY.log_entry(index), row));
        let (shard, wall_us, was_applied) = (COPY.shard, payload.wall_us, !self.is_damaged);
        self.log.extend(commands.clone().map(|command| UnappliedWrite::Logged {
            shard,
            index,
            wall_us,
            was_applied,
            command,
        }));
        if was_applied {
            self.copy.apply(&commands);
        }
        let is_accepted =
            |result| !matches!(result, CommandResult::Final(Outcome::Conflict(_) | Outcome::Refused(_)));
        self.truth.apply(&commands).into_iter().map(is_accepted).collect()
    }

    /// The other shard commits a block of which this shard gets the write, and delivers its whole backlog.
    fn receive_part(&mut self, write: BlockWrite) {
        self.other.apply(&[block([add(OTHER), write])]);
        self.commit([self.other.delivery()]);
    }

    /// Commits a block that adds an object on the other shard, and delivers the whole backlog.
    fn send_part(&mut self) {
        self.commit([block([add(COPY.shard), add(OTHER)])]);
        self.other.apply(&[self.truth.delivery()]);
    }

    fn keep_old_rows(&mut self) {
        self.old_rows = self.copy.readable(&COPY.all());
    }

    fn lose(&mut self, range: Range<RawKey>) {
        self.is_damaged = true;
        self.copy.edit(|batch| {
            log::create(COPY, LogPosition::default(), batch);
            let mut inventory = Inventory::empty(COPY.shard);
            inventory.history = HISTORY;
            inventory.quarantine_live_copy(Some(self.copy.state.position())).unwrap();
            inventory.save(batch);
        });
        if self.damage == Damage::Unreadable {
            self.copy.engine.damage(Space::Graph, range);
            return self.copy.engine.scrub();
        }
        self.copy.edit(|batch| {
            batch.clear(Space::Graph, range.clone());
            batch.clear(Space::Feed, COPY.all());
            for (key, row) in self.old_rows.range(range).filter(|_| self.damage == Damage::Stale) {
                batch.put(Space::Graph, key.clone(), row.clone());
            }
            let (space, key) = StoreDamage::Salvaged.row();
            batch.put(space, key, Bytes::new());
        });
    }

    fn open(engine: &Arc<MemoryEngine>) -> Store {
        Store::open(engine.clone(), topology().into(), (0, crate::ShardSet::all()), 1, Settings::default())
            .unwrap()
    }

    /// The order that `liana recover` gives, and the rows that the other shard's node lists for it.
    fn order(&self, store: &Store) -> (Recovery, Vec<OutboxWrite>) {
        let report = store
            .copies()
            .unwrap()
            .into_iter()
            .find(|it| (it.shard, it.number) == (COPY.shard, COPY.copy))
            .unwrap();
        let mut remedies = Remedies { accepted: report.doubt, ..Remedies::default() };
        let mut skipped = Vec::new();
        if report.doubt == Doubt::LogAndBookkeeping {
            let mut list = |listed| match listed {
                UnappliedWrite::Skipped { write, .. } => skipped.push(write),
                UnappliedWrite::Logged { .. } => unreachable!("an outbox has only rows"),
            };
            let Shard { engine, state } = &self.other;
            remedies.skipped =
                copies::list_outbox(&**engine, state.prefix(), &[COPY.shard], &topology(), &mut list)
                    .unwrap();
        }
        let order = Recovery {
            accepted_damage: Unreadable::digest(&report.unreadable),
            remedies,
            ..super::tests::order()
        };
        (order, skipped)
    }

    /// Recovers the copy as soon as its node allows, lets the two shards deliver their backlogs, and checks what they then hold.
    /// Returns for how long the shard had to stay stopped.
    fn recover(&mut self) -> Millis {
        let (readable_items, others_items) = (self.copy.items(), self.other.items());
        let mut store = Story::open(&self.copy.engine);
        let (order, skipped) = self.order(&store);
        let mut now = Now::default();
        let mut recovery = loop {
            match store.begin_recovery(order.clone(), now).unwrap() {
                Ok(recovery) => break recovery,
                Err(Declined::KeysInUse(_)) => now.steady += 1000,
                Err(declined) => panic!("{declined}"),
            }
        };
        let mut listed = Vec::new();
        recovery.repair_copy(now, &mut |write| listed.push(write)).unwrap();
        recovery.note_writes_saved();
        assert_eq!(store.finish_recovery(recovery, now).unwrap(), Ok(()));
        assert_eq!(listed, self.log, "every write that may have been acknowledged is listed");
        assert_eq!(skipped, self.other.backlog(), "every row that is skipped is listed");

        self.copy = Shard::open(self.copy.engine.clone(), COPY);
        self.copy.apply(&[self.other.delivery()]);
        self.other.apply(&[self.copy.delivery()]);
        assert_eq!(
            self.copy.items(),
            readable_items,
            "every readable item is kept, and nothing is decided again"
        );
        assert_eq!(self.other.items(), others_items, "the healthy shard applies no row twice");
        self.assert_new_rows_arrive_once();
        now.steady
    }

    fn assert_new_rows_arrive_once(&mut self) {
        let send = |source: &mut Shard, destination: &mut Shard| {
            let (from, before) = (source.state.prefix().shard, destination.items().len());
            source.apply(&[block([add(from), add(1 - from)])]);
            destination.apply(&[source.delivery(), source.delivery()]);
            assert_eq!(destination.items().len(), before + 1, "a new row from shard {from} is applied once");
        };
        send(&mut self.copy, &mut self.other);
        send(&mut self.other, &mut self.copy);
    }
}

#[test]
fn acknowledged_writes_that_a_lost_range_might_have_refused_are_listed() {
    with_each_damage(|mut story| {
        let [lost, new] = ids_on(COPY.shard);
        story.commit([single(put(lost, None, "first"))]);
        story.lose(object_row(lost).start..object_row(new).end);
        let writes = [
            single(put(new, Some(0), "")),
            block([put(lost, None, ""), add(COPY.shard)]),
            single(add(COPY.shard)),
        ];
        assert_eq!(story.commit(writes), [true; 3]);
        story.recover();
    });
}

#[test]
fn a_write_that_a_lost_version_had_refused_is_not_made() {
    with_each_damage(|mut story| {
        let [id, intact] = ids_on(COPY.shard);
        story.commit([single(put(id, None, "first"))]);
        let first = story.truth.version_of(id);
        story.keep_old_rows();
        story.commit([single(put(id, None, "second"))]);
        story.lose(object_row(id));
        for version in [0, first] {
            let refused = put(id, Some(version), "refused");
            assert_eq!(
                story.commit([block([refused.clone(), put(intact, None, "refused")]), single(refused)]),
                [false; 2]
            );
        }
        story.recover();
    });
}

#[test]
fn a_link_that_had_to_be_absent_is_not_added_once_its_list_is_lost() {
    with_each_damage(|mut story| {
        let (id1, id2) = pair_ordered_by(COPY.shard);
        story.commit([single(link((id1, id2), FOLLOWS, ADD))]);
        story.lose(row(COPY.item(Key::list(id1, FOLLOWS.id))));
        let edit = LinkEdit::AddIf { time: Some(2), data: Bytes::new(), expected: [0, 0] };
        assert_eq!(story.commit([command(Operation::Link { id1, kind: FOLLOWS, id2, edit })]), [false]);
        story.commit([command(Operation::Purge(PurgeTarget { id: id1, kind: None }))]);
        story.send_part();
        story.recover();
    });
}

#[test]
fn a_merge_that_was_refused_for_a_lost_objects_cost_is_not_made() {
    with_each_damage(|mut story| {
        let [lost, intact] = ids_on(COPY.shard);
        for (id, bytes) in [(lost, 600_000), (intact, 20_000)] {
            story.commit([single(put(id, None, &format!(r#"{{"a":"{}"}}"#, "a".repeat(bytes))))]);
        }
        story.lose(object_row(lost));
        let merge = |id| {
            command(Operation::Object { id, if_version: None, edit: ObjectEdit::Merge(r#"{"b":1}"#.into()) })
        };
        assert_eq!(story.commit([lost, intact].map(merge)), [true, false]);
        story.recover();
    });
}

#[test]
fn a_condition_that_held_behind_a_refused_write_to_a_lost_object_is_listed() {
    with_each_damage(|mut story| {
        let [lost, intact] = ids_on(COPY.shard);
        story.commit([single(put(lost, None, ""))]);
        story.lose(object_row(lost));
        assert_eq!(
            story
                .commit([put(lost, Some(0), ""), put(intact, None, "1"), put(intact, None, "2")].map(single)),
            [false, true, true]
        );
        assert_eq!(story.commit([single(put(intact, Some(story.truth.version_of(intact)), "3"))]), [true]);
        story.recover();
    });
}

#[test]
fn no_row_behind_a_lost_row_of_the_outbox_is_applied_twice_or_goes_unlisted() {
    with_each_damage(|mut story| {
        let pair = pair_ordered_by(COPY.shard);
        story.commit([ADD, LinkEdit::Delete].map(|edit| single(link(pair, FOLLOWS, edit))));
        story.lose(row(COPY.outbox_write(OTHER, story.copy.state.last_sequence())));
        story.send_part();
        story.commit([single(link(pair, FOLLOWS, ADD))]);
        story.recover();
    });
}

/// The log ends with a second delivery of the first two parts, and with a new one. The source still has all three.
#[test]
fn a_copy_whose_cursor_is_lost_or_stale_makes_no_part_twice_and_lists_the_next() {
    with_each_damage(|mut story| {
        let pair = pair_ordered_by(COPY.shard);
        story.receive_part(add(COPY.shard));
        story.keep_old_rows();
        story.receive_part(link(pair, FOLLOWS, ADD));
        story.commit([single(link(pair, FOLLOWS, LinkEdit::Delete))]);
        story.lose(row(COPY.outbox_cursor(OTHER)));
        story.commit([story.other.delivery()]);
        story.receive_part(link(pair, FOLLOWS, ADD));
        story.send_part();
        story.recover();
    });
}

#[test]
fn the_rows_behind_moves_out_of_a_lost_list_are_listed() {
    with_each_damage(|mut story| {
        let pair = pair_ordered_by(OTHER);
        story.other.apply(&[single(link(
            pair,
            FOLLOWS,
            LinkEdit::Add { time: Some(1), data: vec![7; 1000].into() },
        ))]);
        story.commit([story.other.delivery()]);
        story.lose(row(COPY.item(Key::list(pair.1, 2))));
        let [mutes, blocks] = [3, 5].map(|id| LinkType { id, inverse: Some(id + 1) });
        story.other.apply(
            &[(FOLLOWS, mutes), (mutes, blocks)]
                .map(|(old, new)| single(link(pair, old, LinkEdit::Retype(new)))),
        );
        story.receive_part(add(COPY.shard));
        story
            .other
            .apply(&[Command::TrimOutbox { to: COPY.shard, through: story.other.state.last_sequence() }]);
        story.recover();
    });
}

/// Without its placement, a retry would be placed anew, although the first attempt may have been made on the other shard.
#[test]
fn a_shard_that_has_lost_a_placement_serves_only_once_no_retry_can_come() {
    with_each_damage(|mut story| {
        let once = Once { digest: [7; 16], key_hash: Some([0; 15]) };
        let key = strong_digest(once, &add(OTHER).to_operation());
        let operation =
            Operation::Place(Placement { key_shard: COPY.shard, key, shards: vec![OTHER], delegate: None });
        story.commit([Command::Write(Write { operation, once: Some(once), expires: Millis::MAX })]);
        assert_eq!(story.copy.readable(&COPY.once_in(0..u64::MAX)).len(), 1);
        story.lose(COPY.once_in(0..u64::MAX));
        assert_eq!(story.recover(), 6 * 60_000);
    });
}

#[test]
fn a_verified_copy_that_has_lost_only_items_keeps_its_cursors_and_still_outlives_its_keys() {
    with_each_damage(|mut story| {
        let [lost, intact] = ids_on(COPY.shard);
        story.commit([lost, intact].map(|id| single(put(id, None, ""))));
        story.lose(object_row(lost));
        story.commit([]);
        let (order, _) = story.order(&Story::open(&story.copy.engine));
        assert_eq!(order.remedies.accepted == Doubt::Log, story.damage == Damage::Unreadable);
        assert_eq!(story.recover(), 360_000);
    });
}

/// To run the removal would take a number for its inverse write, which is unknown without the outbox.
#[test]
fn a_removal_behind_a_lost_outbox_does_not_leave_the_inverse_alone() {
    with_each_damage(|mut story| {
        let pair = pair_ordered_by(COPY.shard);
        story.commit([single(link(pair, FOLLOWS, ADD))]);
        story.other.apply(&[story.truth.delivery()]);
        story.lose(COPY.outbox());
        story.commit([single(link(pair, FOLLOWS, LinkEdit::Delete))]);
        story.recover();
        assert_eq!((story.copy.count(Key::list(pair.0, 1)), story.other.count(Key::list(pair.1, 2))), (1, 1));
    });
}

#[test]
fn a_recovery_whose_writes_are_not_saved_keeps_the_log_and_a_second_attempt_runs_none_of_it() {
    with_each_damage(|mut story| {
        let [id] = ids_on(COPY.shard);
        story.commit([single(put(id, None, "first"))]);
        story.lose(object_row(id));
        assert_eq!(story.commit([single(put(id, Some(0), "refused"))]), [false]);

        let mut store = Story::open(&story.copy.engine);
        let (mut order, _) = story.order(&store);
        order.remedies.allows_duplicates = true;
        let mut uninformed = order.clone();
        uninformed.remedies.accepted = Doubt::Log;
        assert_eq!(
            store.begin_recovery(uninformed, Now::default()).unwrap().err(),
            Some(Declined::MoreDamage)
        );
        let recovery = store.begin_recovery(order, Now::default()).unwrap().ok().unwrap();
        assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Err(Declined::WritesNotSaved));
        story.recover();
    });
}

#[test]
fn an_order_still_holds_after_the_copys_outbox_has_been_read_for_another_shards_recovery() {
    for lost in [COPY.outbox(), COPY.all()] {
        with_each_damage(|mut story| {
            story.send_part();
            story.lose(lost.clone());
            let mut store = Story::open(&story.copy.engine);
            let (mut order, _) = story.order(&store);
            order.remedies.allows_duplicates = true;
            store.list_backlogs((COPY.shard, COPY.copy), &[OTHER], &mut drop).unwrap().unwrap();
            assert!(story.copy.engine.get(Space::Graph, &COPY.outbox_write(OTHER, 1)).is_ok());
            assert_eq!(store.begin_recovery(order, Now::default()).unwrap().err(), None);
        });
    }
}
