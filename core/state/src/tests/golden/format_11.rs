//! The rows and the cluster configs that no format before 11 has.

use std::collections::BTreeMap;

use liana_engine::Engine;
use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{Edit, Loads, NodeSpec, Policy, Role};
use liana_model::command::{AdminCommand, ObjectEdit};
use liana_model::expiry::Expiry;
use liana_model::load::chunk::{ChunkWriter, Record, append_object};
use liana_model::load::{Load, LoadCommand, Phase};
use liana_model::owners::SlotKeeper;

use super::super::*;
use super::rows::LONG_LIST;
use super::transcript::Transcript;
use super::{assert_frozen, text_of};
use crate::read::Reader;

const SCORES: LinkType = LinkType { id: 3, inverse: None };
const MUTES: LinkType = LinkType { id: 4, inverse: Some(5) };

fn assert_frozen_in_each_format(name: &str, fill: impl Fn(&mut Transcript)) {
    for format in [Format::FLEET, Format::STRICT, Format::EXACT, Format::BOUNDED] {
        Transcript::assert_frozen(name, format, &fill);
    }
}

#[test]
fn the_rows_of_conditions_counters_and_caps_are_frozen() {
    assert_frozen_in_each_format("links", write_links);
}

fn write_links(transcript: &mut Transcript) {
    let (mut source, mut destination) = source_and_destination();
    let (id1, there) = (source.some_id(), destination.some_id());
    let link = |kind, id2, edit| Operation::Link { id1, kind, id2, edit };
    let add = |if_absent, keep| LinkEdit::AddWith { time: None, data: "data".into(), if_absent, keep };
    let checked = |exists| {
        Operation::Block(Block(vec![
            BlockWrite::Link { id1, kind: SCORES, id2: 2, edit: LinkEdit::Check { exists } },
            BlockWrite::Link { id1: there, kind: SCORES, id2: 1, edit: LinkEdit::Increment(3) },
            BlockWrite::Link { id1: there, kind: SCORES, id2: 2, edit: add(false, Some(1)) },
        ]))
    };
    for (title, operation) in [
        ("NX adds", link(FOLLOWS, there, add(true, None))),
        ("NX finds the link", link(FOLLOWS, there, add(true, None))),
        ("a new counter", link(SCORES, 1, LinkEdit::Increment(5))),
        ("a counter stops at 0", link(SCORES, 1, LinkEdit::Increment(-9))),
        ("KEEP deletes a link", link(SCORES, 2, add(false, Some(1)))),
        ("a check fails", checked(false)),
        ("a check passes", checked(true)),
        ("a large link", link(FOLLOWS, there, LinkEdit::Add { time: None, data: vec![7; 300].into() })),
        ("its retype", link(FOLLOWS, there, LinkEdit::Retype(MUTES))),
    ] {
        transcript.write(title, &mut source, operation);
    }
    transcript.apply("the other shard begins", &mut destination, Command::Barrier);
    transcript.record("the outbox arrives", &mut destination, |shard| source.deliver_all(shard));
    assert_eq!(destination.link_times(Key::list(there, SCORES.id)).len(), 1);
}

#[test]
fn the_rows_of_expiry_and_of_watched_objects_are_frozen() {
    assert_frozen_in_each_format("expiry", expire_objects);
}

fn expire_objects(transcript: &mut Transcript) {
    let shard = &mut Shard::new(0);
    let id = shard.some_id();
    let put = |ttl| ObjectEdit::PutWithTtl { kind: "story".into(), data: "a".into(), keep_type: false, ttl };
    transcript.write(
        "an add",
        shard,
        Operation::AddWithTtl { kind: "story".into(), data: "b".into(), ttl: 900 },
    );
    transcript.write("a put", shard, Operation::Object { id, if_version: None, edit: put(500) });

    let admin_command = AdminCommand::WatchLink(Key::object(id), 0);
    let watch = transcript.write("a watch", shard, Operation::AdminCommand { shard: 0, admin_command });
    let CommandResult::Final(Outcome::Done(watch)) = watch else { panic!("{watch:?}") };
    let write = BlockWrite::Object { id, if_version: None, edit: put(1) }.into();
    transcript.write("a watched put", shard, Operation::Watched { watch: watch.result, write });

    let deadline = Reader::new(shard.engine.snapshot()).deadline_of(shard.state.prefix, id).unwrap().unwrap();
    shard.apply_entry(EntryPayload { nonce: 7, elapsed: deadline, ..Default::default() });
    transcript.apply("it expires", shard, Command::Expire(vec![Expiry { deadline, id }]));
    assert_eq!(shard.state.purges.unfinished.len(), 1);
}

#[test]
fn the_rows_of_each_step_of_a_bulk_load_are_frozen() {
    assert_frozen_in_each_format("load", |transcript| load_rows(transcript, 5000));
}

/// The load's object has this TTL, or none if it is 0.
pub(super) fn load_rows(transcript: &mut Transcript, ttl: Millis) {
    let shard = &mut Shard::new(0);
    let (id, mut object) = (shard.some_id(), Vec::new());
    append_object("story", b"loaded", &mut object);
    let mut records = vec![Record { id, time: ttl, data: &object, ..Record::default() }];
    records.extend((0..LONG_LIST).map(|id2| Record { id, kind: 1, id2, time: id2 % 9, data: b"d" }));
    records.push(Record { id, kind: 2, id2: 1, ..Record::default() });
    let stage = |index, records: &[Record]| {
        let mut chunk = ChunkWriter::default();
        records.iter().for_each(|record| _ = chunk.push(record));
        LoadCommand::Stage(index, chunk.take().unwrap().into())
    };
    let mut step = |shard: &mut Shard, command| {
        let title = format!("from {:?}", shard.state.load_status().phase);
        transcript.write(&title, shard, Operation::Load(Load { shard: 0, number: 1, command }));
    };
    for command in [
        LoadCommand::Begin(77),
        stage(0, &records[..40]),
        stage(1, &records[40..]),
        LoadCommand::Close { chunks: 2, types: vec![SCORES, MUTES] },
        LoadCommand::Commit,
        LoadCommand::Open,
    ] {
        step(shard, command);
        while matches!(shard.state.load_status().phase, Phase::Closed | Phase::Checking | Phase::Ingesting) {
            step(shard, LoadCommand::Advance(1));
        }
    }
    assert_eq!(shard.state.load_status().phase, Phase::Done);
}

/// Each node computes the cells and the slots' owners for itself, wherever the config does not record them.
#[test]
fn cells_slots_seats_and_the_controllers_records_are_frozen() {
    let spec = ClusterSpec::uniform(1, 18, 5, Survive::Node);
    let mut spec = ClusterSpec { format: Format::FLEET, shards: 20, ..spec };
    spec.nodes[1].weight = Some(200);
    let first = Topology::new(spec).unwrap();

    let seat = NodeSpec::new("seat".into(), Role::Follower, "r0", "seat:1".into(), "seat:2".into());
    let voters = &first.placement(0).target.voters;
    let edits = [
        Edit::Add(NodeSpec { seat: true, ..seat }),
        Edit::Policy(Policy {
            repair_after_seconds: Some(60),
            forget_after_seconds: None,
            balance_after_seconds: Some(90),
            balancing_paused: true,
        }),
        Edit::Move { shard: 0, from: voters[0], to: voters[1] },
        Edit::Away(5, 1000),
        Edit::HasRoom(6, false),
        Edit::Measured(Loads { bytes: (1..=21).collect(), misses: vec![vec![3; 21]] }),
        Edit::Hold,
    ];
    let edited = first.edited(&edits).unwrap().unwrap();
    let attendees = Vec::from_iter(edited.present_in(0, Role::Follower).map(|follower| (follower, true)));
    let reports = BTreeMap::from_iter(edited.present_in(0, Role::Leader).map(|leader| (leader, &attendees)));
    let seated = SlotKeeper::default().next_step(&edited, &reports, 0).unwrap();

    let mut text = text_of(&seated);
    for config in [first, seated] {
        text += &format!("{:?}\n{:?}\n", config.cells(0), config.slot_owners(0).ranges());
    }
    assert_frozen("config-11.txt", &text);
}
