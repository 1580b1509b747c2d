//! A block whose writes lie on both shards.

use liana_engine::{DiskError, Read, Space, keys};
use liana_model::block::{Block, BlockWrite};
use liana_model::command::{Digest, ObjectEdit, OutboxPayload, OutboxWrite, Refusal};
use liana_model::format::Format;
use liana_model::object::Object;

use super::*;
use crate::once_periods::ONCE_KEY_PERIOD;

fn edit(id: Id, edit: ObjectEdit) -> BlockWrite {
    BlockWrite::Object { id, if_version: None, edit }
}

fn put(id: Id, data: impl Into<Bytes>) -> BlockWrite {
    edit(id, ObjectEdit::Put { kind: "post".into(), data: data.into(), keep_type: false })
}

fn merge(id: Id, patch: &'static str) -> BlockWrite {
    edit(id, ObjectEdit::Merge(patch.into()))
}

fn block(writes: Vec<BlockWrite>, once: Option<Digest>) -> Command {
    Command::Write(Write {
        operation: Operation::Block(Block(writes)),
        once: once.map(once_of),
        expires: Millis::MAX,
    })
}

impl Shard {
    fn decide(&mut self, writes: Vec<BlockWrite>, once: Option<Digest>) -> CommandResult {
        self.apply(block(writes, once))
    }

    fn rows_in(&self, space: Space) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        let mut collect = |key: &[u8], value: &[u8]| {
            rows.push((key.to_vec(), value.to_vec()));
            true
        };
        self.engine.scan(space, keys::borrow(&self.state.prefix.all()), &mut collect).unwrap();
        rows
    }

    fn data(&self, id: Id) -> Option<String> {
        Object::decode(&self.head(Key::object(id))).map(|object| String::from_utf8_lossy(object.data).into())
    }
}

#[test]
fn a_part_survives_a_restart_and_is_applied_once_however_often_it_is_delivered() {
    let (mut coordinator, mut participant) = (Shard::new(0), Shard::new(1));
    let (here, there) = (coordinator.some_id(), participant.some_id());
    coordinator.decide(vec![put(here, "block"), put(there, "block")], None);
    coordinator.restart();
    coordinator.deliver_all(&mut participant);
    assert_eq!(
        [coordinator.data(here), participant.data(there)],
        [Some("block".into()), Some("block".into())]
    );

    participant.decide(vec![put(there, "later")], None);
    coordinator.deliver_all(&mut participant);
    assert_eq!(participant.data(there).unwrap(), "later");
}

#[test]
fn a_merge_sees_the_earlier_writes_of_its_block_and_its_failure_stops_them() {
    let mut shard = Shard::new(0);
    let (here, there) = (shard.some_id(), Shard::new(1).some_id());
    let result = shard.decide(vec![put(there, "{}"), put(here, "not JSON"), merge(here, "{}")], None);
    assert!(matches!(result, CommandResult::Final(Outcome::Invalid(_))));
    assert!(shard.data(here).is_none() && shard.state.outbox_backlogs().is_empty());

    shard.decide(vec![merge(here, r#"{"a":1}"#), put(here, r#"{"b":2}"#), merge(here, r#"{"c":3}"#)], None);
    assert_eq!(shard.data(here).unwrap(), r#"{"b":2,"c":3}"#);
}

#[test]
fn a_small_block_may_not_rewrite_a_large_object_a_thousand_times() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.decide(vec![put(id, format!(r#"{{"text":"{}"}}"#, "x".repeat(1_000_000)))], None);
    let result = shard.decide(vec![merge(id, r#"{"a":1}"#); 1000], None);
    assert!(matches!(result, CommandResult::Final(Outcome::Invalid(_))));
}

#[test]
fn a_retried_part_changes_nothing_even_if_the_participant_has_forgotten_its_keys() {
    let (mut coordinator, mut participant) = (Shard::new(0), Shard::new(1));
    let there = participant.some_id();
    let writes = vec![put(coordinator.some_id(), "block"), put(there, "block")];
    coordinator.decide(writes.clone(), Some([7; 16]));
    coordinator.deliver_all(&mut participant);
    participant.decide(vec![put(there, "later")], None);

    coordinator.decide(writes, Some([7; 16]));
    participant.apply_entry(EntryPayload { elapsed: 3 * ONCE_KEY_PERIOD, ..EntryPayload::default() });
    coordinator.deliver_all(&mut participant);
    assert_eq!(participant.data(there).unwrap(), "later");
}

/// An object of a megabyte, which any merge shrinks to a few bytes.
fn padded(id: Id) -> BlockWrite {
    put(id, format!("{{{}}}", " ".repeat(1_000_000)))
}

#[test]
fn the_limit_on_a_blocks_merges_counts_their_input_only_from_the_format_that_says_so() {
    for (format, is_refused) in [(Format::COMPACT_FEED, false), (Format::SAFEGUARDS, true)] {
        let mut shard = Shard::new(0);
        let ids: Vec<Id> = (0..).filter(|&id| shard.topology.shard_of(id) == 0).take(17).collect();
        ids.iter().for_each(|&id| _ = shard.decide(vec![padded(id)], None));
        let commands = vec![block(ids.iter().map(|&id| merge(id, "{}")).collect(), None)];
        let results = shard.apply_entry(EntryPayload { format, commands, ..EntryPayload::default() });
        assert_eq!(matches!(results[0], CommandResult::Final(Outcome::Invalid(_))), is_refused);
        assert!(
            !is_refused || shard.state.last_entry_cost() > 16_000_000,
            "the flush must end after such an entry"
        );
    }
}

#[test]
fn the_relayed_merges_of_one_entry_rewrite_no_more_than_a_block_may() {
    let mut shard = Shard::new(0);
    shard.upgrade();
    let id = shard.some_id();
    shard.decide(vec![put(id, format!(r#"{{"pad":"{}"}}"#, "x".repeat(1_000_000)))], None);
    let relayed = |write: BlockWrite| {
        let write = Write { operation: write.to_operation(), once: None, expires: Millis::MAX };
        OutboxWrite::new(OutboxPayload::Relayed(Box::new(write)))
    };
    let mut writes = vec![relayed(merge(id, "{}")); 20];
    writes.extend([put(id, "{}"), merge(id, r#"{"small":1}"#)].map(relayed));
    let delivery = Command::OutboxWrites { from: 1, confirmed: 0, first: 1, writes };
    let CommandResult::AppliedParts(_, parts) = shard.apply(delivery) else { panic!("no row was applied") };
    let refused = parts.iter().filter(|(_, part)| {
        matches!(part.writes[0].1, CommandResult::Final(Outcome::Refused(Refusal::Costly)))
    });
    assert_eq!(Vec::from_iter(refused.map(|&(sequence, _)| sequence)), [18, 19, 20]);
    assert_eq!(shard.data(id).unwrap(), r#"{"small":1}"#);
}

#[test]
fn a_block_whose_merge_fails_still_costs_its_entry_what_it_has_parsed() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.decide(vec![put(id, "not JSON ".repeat(100_000))], None);
    let commands = vec![block(vec![merge(id, "{}")], None); 2];
    let payload = EntryPayload { format: Format::SAFEGUARDS, commands, ..EntryPayload::default() };
    let results = shard.apply_entry(payload);
    assert!(matches!(results[0], CommandResult::Final(Outcome::Invalid(_))));
    assert!(matches!(results[1], CommandResult::Final(Outcome::Refused(Refusal::Costly))));
}

#[test]
fn a_crash_after_the_feed_has_gone_ahead_leaves_the_same_rows_in_the_end() {
    let [mut plain, mut crashed] = [Shard::new(0), Shard::new(0)];
    let id = plain.some_id();
    let payload = || {
        let commands = vec![block((0..4).map(|_| padded(id)).collect(), None)];
        EntryPayload { commands, ..EntryPayload::default() }
    };
    plain.apply_entry(payload());

    let Shard { topology, batch, state, .. } = &mut crashed;
    let position = LogPosition { term: 1, index: 1 };
    let crash = batch.with_feed_ahead(|batch| {
        state.apply(position, Some(payload()), topology, batch, &mut Vec::new())?;
        Err::<(), _>(DiskError::Failed("the process ends here".into()))
    });
    assert!(crash.is_err());
    crashed.batch = WriteBatch::new(crashed.engine.clone());
    crashed.restart();
    assert!(!crashed.rows_in(Space::Feed).is_empty() && crashed.rows_in(Space::Graph).is_empty());
    assert_eq!(crashed.state.feed_info().length, 0);

    crashed.apply_entry(payload());
    assert!(Space::STATE.into_iter().all(|space| crashed.rows_in(space) == plain.rows_in(space)));
}

#[test]
fn a_new_object_does_not_get_an_id_that_its_block_requires_to_be_absent() {
    let add = BlockWrite::Add { shard: 0, kind: "post".into(), data: "added".into() };
    let mut twin = Shard::new(0);
    twin.decide(vec![add.clone()], None);
    let id = twin.state.last_id();

    let mut shard = Shard::new(0);
    shard.upgrade();
    let edit = ObjectEdit::Put { kind: "post".into(), data: "put".into(), keep_type: false };
    shard.decide(vec![add, BlockWrite::Object { id, if_version: Some(0), edit }], None);
    assert_eq!([id, shard.state.last_id()].map(|id| shard.data(id).unwrap()), ["put", "added"]);
}
