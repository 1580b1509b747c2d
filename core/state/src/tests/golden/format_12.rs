//! The rows, the cluster configs and the keys that no format before 12 has.

use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{Aftermath, Edit, NodeSpec, Role};
use liana_model::command::{AdminCommand, ObjectEdit};
use liana_model::pipeline::{Handling, Pipelining, Run};
use liana_model::purge::PurgeTarget;
use liana_protocol::resp::{AdminKey, Purpose};

use super::super::*;
use super::format_11::load_rows;
use super::rows::NOON_US;
use super::transcript::Transcript;
use super::{assert_frozen, text_of};

fn put(id: Id, ttl: Millis) -> Operation {
    let edit = ObjectEdit::PutWithTtl { kind: "story".into(), data: "{}".into(), keep_type: false, ttl };
    Operation::Object { id, if_version: None, edit }
}

fn merge(id: Id) -> BlockWrite {
    BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Merge(r#"{"a":1}"#.into()) }
}

#[test]
fn the_rows_of_a_relayed_merge_are_frozen() {
    Transcript::assert_frozen("relay", Format::STRICT, |transcript| {
        let (relay, own) = (&mut Shard::new(0), &mut Shard::new(1));
        let (id, expires) = (own.some_id(), Millis::MAX);
        transcript.write("the object", own, put(id, 500));
        let write = Write { operation: merge(id).to_operation(), once: Some(once_of([1; 16])), expires };
        let (run, handling) = (Run { id: 1, is_first: true }, Handling::Relayed { to: 1, expires });
        transcript.apply(
            "the merge is relayed",
            relay,
            Command::Pipelined(write, Pipelining { run, handling }),
        );
        transcript.record("it arrives", own, |shard| relay.deliver_all(shard));
        assert!(own.head(Key::object(id)).ends_with(br#"{"a":1}"#));
    });
}

#[test]
fn the_marks_of_writes_that_find_nothing_of_an_undo_and_of_a_settled_shard_are_frozen() {
    Transcript::assert_frozen("marks", Format::STRICT, |transcript| {
        let shard = &mut Shard::new(0);
        let id = shard.some_id();
        let link = |edit| BlockWrite::Link { id1: id, kind: LIKES, id2: 1, edit };
        let admin = |admin_command| Operation::AdminCommand { shard: 0, admin_command };
        for (title, operation) in [
            ("a merge", merge(id).to_operation()),
            ("a merge in a block", Operation::Block(Block(vec![merge(id)]))),
            ("a delete", link(LinkEdit::Delete).to_operation()),
            ("a retype", link(LinkEdit::Retype(LinkType { id: 4, inverse: None })).to_operation()),
            ("a clear", Operation::Purge(PurgeTarget { id, kind: Some(LIKES.id) })),
            ("the shard is settled", admin(AdminCommand::Settle)),
            ("an object that expires", put(id, 500)),
        ] {
            transcript.write(title, shard, operation);
        }

        let watch =
            transcript.write("a watch", shard, admin(AdminCommand::WatchLink(Key::list(id, LIKES.id), 1)));
        let CommandResult::Final(Outcome::Done(watch)) = watch else { panic!("{watch:?}") };
        let write = link(LinkEdit::Add { time: Some(5), data: Bytes::new() }).into();
        transcript.write("a watched add", shard, Operation::Watched { watch: watch.result, write });

        let outage = EntryPayload { nonce: 7, wall_us: NOON_US + 1_000_000, ..Default::default() };
        transcript.record("the age stands still", shard, |shard| shard.apply_entry(outage));
    });
}

#[test]
fn the_rows_of_objects_that_become_overdue_after_the_upgrade_are_frozen() {
    Transcript::assert_frozen("overdue", Format::STRICT, |transcript| {
        let shard = &mut Shard::new(0);
        let id = shard.some_id();
        transcript.format = Format::FLEET;
        transcript.write("a put in format 11", shard, put(id, 500));
        transcript.format = Format::STRICT;
        for (title, elapsed, drops_caches) in
            [("the upgrade", 0, false), ("it is almost overdue", 3000, false), ("it is overdue", 1, true)]
        {
            assert_eq!(
                transcript.record(title, shard, |shard| pass_time(shard, elapsed)),
                drops_caches,
                "{title}"
            );
        }
        transcript.write("a write comes upon it", shard, merge(id).to_operation());
        assert_eq!(shard.state.purges.unfinished.len(), 1);
        transcript.apply("the primary's report", shard, Command::ExpiredUpTo(2000));
    });
}

/// Applies an empty entry as a replica does, and returns whether the caches must drop the shard.
fn pass_time(shard: &mut Shard, elapsed: Millis) -> bool {
    let format_before = shard.state.format();
    shard.apply_entry(EntryPayload { format: Format::STRICT, nonce: 7, elapsed, ..Default::default() });
    let drops_caches = shard.state.review_uncached_deadlines(format_before, &mut shard.batch).unwrap();
    shard.batch.write().unwrap();
    drops_caches
}

#[test]
fn the_rows_of_a_bulk_load_that_lets_the_age_go_on_are_frozen() {
    Transcript::assert_frozen("load-without-ttl", Format::STRICT, |transcript| load_rows(transcript, 0));
}

#[test]
fn former_addresses_returned_leaders_and_the_aftermath_of_a_recovery_are_frozen() {
    let spec =
        ClusterSpec { format: Format::STRICT, shards: 2, ..ClusterSpec::uniform(1, 3, 1, Survive::Node) };
    let first = Topology::new(spec).unwrap();
    let moved =
        NodeSpec::new("r0-follower-1".into(), Role::Follower, "r0", "moved:1".into(), "moved:2".into());
    let edits = [Edit::Add(moved), Edit::Away(1, 1000), Edit::Hold, Edit::Back(1)];
    let edited = edits.into_iter().fold(first, |config, edit| config.edited(&[edit]).unwrap().unwrap());
    let mut spec = edited.spec().clone();
    let changes = spec.changes.as_mut().unwrap();
    changes.epoch += 1;
    changes.aftermath =
        Aftermath { unrepaired: [1].into(), unrepaired_in: changes.epoch, has_lost_configs: true };
    let recovered = Topology::new(spec).unwrap();
    let raised = recovered.above_lost_configs().unwrap();
    let repaired = raised.after_repair(&recovered, &Default::default()).unwrap();

    let texts = [recovered, raised, repaired].map(|config| {
        assert_eq!(Topology::decode(&config.encode()).unwrap().spec(), config.spec());
        text_of(&config)
    });
    assert_frozen("config-12.txt", &texts.concat());
}

/// The file of users keeps a digest of the command password, and a node checks what another release's command has signed.
#[test]
fn an_admins_command_password_and_signatures_are_frozen() {
    let password = AdminKey::password_of([0; 16]);
    let key = AdminKey::of(password.as_bytes()).unwrap();
    let [config, post] =
        [Purpose::Config(b"{}"), Purpose::Post { node: "a", path: "/b" }].map(|it| key.sign(it));
    assert_frozen("admin-key-12.txt", &format!("{password}\n{}\n{config}\n{post}\n", key.command_password()));
}
