//! The rows, the cluster configs and the signatures that no format before 14 has.

use liana_model::block::BlockWrite;
use liana_model::cluster::{Edit, Policy, Repair, Succession};
use liana_model::command::{AdminCommand, ObjectEdit, OutboxPayload};
use liana_model::expiry::Expiry;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::isolation::{PATIENCE, Step};
use liana_model::pipeline::{Handling, Pipelining, Run};
use liana_model::purge::PurgeTarget;
use liana_protocol::resp::{AdminKey, config_digest};

use super::super::isolation::network::{Network, SHARDS, block_of, isolated};
use super::super::isolation::{exists, follow, put};
use super::super::*;
use super::format_13::settle;
use super::rows::NOON_US;
use super::transcript::{Rows, Transcript};
use super::{assert_frozen, hex, text_of};

/// Its shards are old enough for a wait to be dated back.
fn network() -> Network {
    let mut net = Network::new();
    net.format = Format::BOUNDED;
    SHARDS.into_iter().for_each(|shard| net.pass(shard, 10 * PATIENCE));
    net
}

fn story(ttl: Millis) -> ObjectEdit {
    ObjectEdit::PutWithTtl { kind: "story".into(), data: "a".into(), keep_type: false, ttl }
}

fn write(operation: Operation) -> Write {
    Write { operation, once: None, expires: Millis::MAX }
}

fn sends_step(net: &Network, from: ShardId, to: ShardId, is_wanted: impl Fn(&Step) -> bool) -> bool {
    net.undelivered(from, to).iter().any(|(_, row)| row.step().is_some_and(&is_wanted))
}

#[test]
fn the_rows_of_a_hurried_block_and_of_one_that_keeps_an_expiry_waiting_are_frozen() {
    Transcript::assert_frozen("deadlines", Format::BOUNDED, |transcript| {
        let net = &mut network();
        let [a, b, c] = net.ids();
        net.make(Operation::Object { id: a, if_version: None, edit: story(10) });
        let deadline = net.shards[0].state.watermark().age + 10;
        net.send(isolated([put(b, "holder"), put(c, "holder")]));
        let hurried = Command::Hurried(write(isolated([exists(a), put(b, "waiter")])), None, 700);
        let block = transcript.record("a hurried block", net, |net| net.send_to(0, hurried));
        assert!(sends_step(net, 0, 1, |step| matches!(step, Step::HurriedPrepare { .. })));
        transcript.record("it waits", net, |net| net.settle_among(&[0, 1]));
        let expire = Command::Expire(vec![Expiry { deadline, id: a }]);
        transcript.record("an expiry waits for it", net, |net| net.apply(0, vec![expire], 20));
        transcript.record("it must stop waiting", net, |net| net.pass(0, 500));
        assert!(sends_step(net, 0, 1, |step| matches!(step, Step::StopWaiting(_))));
        transcript.record("the other shard's timers run", net, |net| net.settle_among(&[0, 1]));
        settle(transcript, net);
        assert!(!net.waits(&block) && net.data(a).is_none());
    });
}

#[test]
fn the_rows_of_new_objects_and_of_a_plain_blocks_inverses_are_frozen() {
    Transcript::assert_frozen("blocks", Format::BOUNDED, |transcript| {
        let net = &mut network();
        let [a, _, c] = net.ids();
        let partner = net.partners(a, 1, 0).next().unwrap();
        let mut with_object = block_of([put(a, "author")]);
        with_object.0.push(BlockWrite::Add { shard: 2, kind: "post".into(), data: "new".into() });
        for (title, block) in [
            ("an isolated block makes an object", Operation::Isolated(with_object)),
            ("a plain block has an inverse", Operation::Block(block_of([follow(a, partner), put(c, "c")]))),
        ] {
            transcript.record(title, net, |net| net.send(block));
            settle(transcript, net);
        }
    });
}

/// Shows a long row by its digest.
struct Abridged(Network);

impl Rows for Abridged {
    fn lines(&self) -> Vec<String> {
        let abridge = |line: String| match line.split_once(' ') {
            Some((key, row)) if row.len() > 1000 => {
                format!("{key} digest {:032x}\n", xxhash_rust::xxh3::xxh3_128(row.as_bytes()))
            }
            _ => line,
        };
        self.0.lines().into_iter().map(abridge).collect()
    }
}

fn has_record(transcript: &Transcript, net: &Network, kind: u8) -> bool {
    transcript.has_row(&net.shards[0].state.prefix.isolation_records(kind).start)
}

#[test]
fn the_rows_of_two_queues_on_disk_are_frozen() {
    Transcript::assert_frozen("overflow", Format::BOUNDED, |transcript| {
        let rows = &mut Abridged(network());
        let [a, b, c] = rows.0.ids();
        let (other, far) = (rows.0.ids_on(0).nth(10).unwrap(), rows.0.ids_on(2).nth(100).unwrap());
        rows.0.send(isolated([put(a, "stuck"), put(b, "stuck")]));
        rows.0.send(isolated([put(other, "brief"), put(far, "brief")]));
        let large = "x".repeat(300 << 10);
        for (title, writes) in [
            ("a large write waits", vec![put(a, &large), put(c, "")]),
            ("another waits for another decider", vec![put(other, &large), put(c, "")]),
            ("a small one is behind both", vec![put(other, "both"), put(a, "both")]),
        ] {
            let pipelining = Pipelining { run: Run { id: 7, is_first: true }, handling: Handling::Delegated };
            rows.0.send_to(2, Command::Pipelined(write(Operation::Block(block_of(writes))), pipelining));
            transcript.record(title, rows, |rows| rows.0.deliver(2, 0));
        }
        assert!(b"vqi".iter().all(|&kind| has_record(transcript, &rows.0, kind)));
        transcript.record("the brief lock ends", rows, |rows| rows.0.settle_among(&[0, 2]));
        transcript.record("so does the other", rows, |rows| rows.0.settle());
        assert_eq!([a, other].map(|id| rows.0.data(id).unwrap()), ["both", "both"]);
    });
}

#[test]
fn the_rows_of_an_entry_that_leaves_waiters_to_the_next_are_frozen() {
    Transcript::assert_frozen("pacing", Format::BOUNDED, |transcript| {
        let rows = &mut Abridged(network());
        let near = Vec::from_iter(rows.0.ids_on(0).take(10));
        let far = rows.0.ids_on(1).find(|&id| id > near[9]).unwrap();
        rows.0.send(isolated(near.iter().chain([&far]).map(|&id| put(id, "held"))));
        near.iter().for_each(|&id| _ = rows.0.send(put(id, &"x".repeat(1 << 20))));
        rows.0.deliver(0, 1);
        transcript.record("the commit frees large writes", rows, |rows| rows.0.deliver(1, 0));
        assert!(has_record(transcript, &rows.0, b'u'));
        transcript.record("the next entry makes the rest", rows, |rows| rows.0.pass(0, 0));
        assert!(!rows.0.shards[0].state.has_put_off_work());
    });
}

#[test]
fn the_rows_of_a_cap_after_a_clear_and_of_watched_lists_are_frozen() {
    Transcript::assert_frozen("caps", Format::BOUNDED, |transcript| {
        let (mut shard, mut other) = source_and_destination();
        let (id1, there) = (shard.some_id(), other.some_id());
        let add = |id1, kind, id2, if_absent, keep| {
            let edit = LinkEdit::AddWith { time: Some(id2), data: Bytes::new(), if_absent, keep };
            Operation::Link { id1, kind, id2, edit }
        };
        let (board, admin_command) =
            (LinkType { id: 3, inverse: None }, AdminCommand::WatchLink(Key::object(id1), 0));
        for (title, operation) in [
            ("an old link", add(id1, board, 9, false, None)),
            ("a clear", Operation::Purge(PurgeTarget { id: id1, kind: Some(board.id) })),
            ("the cap deletes the doomed link", add(id1, board, 1, false, Some(1))),
            ("a link with an inverse", add(id1, FOLLOWS, there, false, None)),
            ("a watch", Operation::AdminCommand { shard: shard.number(), admin_command }),
            ("NX finds the link, and tells both sides", add(id1, FOLLOWS, there, true, None)),
        ] {
            transcript.write(title, &mut shard, operation);
        }
        transcript.apply("the other shard begins", &mut other, Command::Barrier);
        transcript.record("the outbox arrives", &mut other, |other| shard.deliver_all(other));
        assert_eq!(shard.link_times(Key::list(id1, board.id)), [1]);
    });
}

#[test]
fn the_rows_of_a_recovered_shard_and_of_a_block_that_has_waited_for_it_are_frozen() {
    Transcript::assert_frozen("recovery", Format::BOUNDED, |transcript| {
        let net = &mut network();
        let [a, _, c] = net.ids();
        let b = net.partners(a, 1, 1).next().unwrap();
        let edit = LinkEdit::AddWith { time: Some(5), data: Bytes::new(), if_absent: true, keep: None };
        let add = Operation::Link { id1: a, kind: FOLLOWS, id2: b, edit };
        net.make(Operation::Block(block_of([put(a, "a"), follow(a, b)])));
        let if_new = Operation::Object { id: c, if_version: Some(0), edit: ObjectEdit::Delete };
        net.send(Operation::Block(block_of([if_new, add])));
        let config =
            Topology::new(ClusterSpec { format: Format::BOUNDED, ..net.topology.spec().clone() }).unwrap();
        let recover = |shard: &mut Shard| {
            shard.state.save_survivor(true, &config, &mut shard.batch).unwrap();
            shard.begin_history();
        };
        transcript.record("a recovery", net, |net| net.alter(1, recover));
        assert!(transcript.has_row(&net.shards[1].state.prefix.survivor()));
        transcript.record("the part arrives", net, |net| net.deliver(2, 1));
        assert!(
            net.undelivered(1, 0).iter().any(|(_, row)| matches!(row.payload, OutboxPayload::Unjudged(_)))
        );
        settle(transcript, net);
    });
}

#[test]
fn the_amendments_of_a_recovered_config_and_the_types_of_a_repair_are_frozen() {
    let edited = |config: &Topology, edit| config.edited(&[edit]).unwrap().unwrap();
    let at = |history| ShardPosition { history, version: 1, ..ShardPosition::default() };
    let first = HistoryId::NONE.successor(NOON_US);
    let second = first.recovered(NOON_US + 1_000_000);
    let spec =
        ClusterSpec { format: Format::BOUNDED, shards: 3, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
    let base = edited(&Topology::new(spec).unwrap(), Edit::Home(1, 2)).committed_at(at(first)).unwrap();
    let lost =
        (0..9).fold(edited(&base, Edit::Home(1, 0)), |config, _| config.finalized(Format::BOUNDED).unwrap());

    let policy = Policy { balancing_paused: true, ..Policy::default() };
    let edits = [Edit::Home(0, 1), Edit::Policy(policy), Edit::Remove(1), Edit::Hold];
    let amended =
        edits.into_iter().fold(base.begin_history(at(second)).unwrap(), |config, edit| edited(&config, edit));
    let repair = Repair { histories: [(1, second)].into(), highest_type: Some(7), ..Repair::default() };
    let repaired = amended.after_repair(&amended, &repair).unwrap();
    let Succession::CarryOver(carried) = lost.succession(&repaired, 0) else {
        panic!("it must be carried over")
    };

    let texts = [repaired, *carried].map(|config| {
        assert_eq!(Topology::decode(&config.encode()).unwrap().spec(), config.spec());
        text_of(&config)
    });
    assert_frozen("config-14.txt", &texts.concat());
}

/// A leader checks what another release's command has signed.
#[test]
fn the_signatures_of_an_admins_commands_are_frozen() {
    let key = AdminKey::of(AdminKey::password_of([0; 16]).as_bytes()).unwrap();
    let spec = ClusterSpec { format: Format::BOUNDED, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
    let digest = config_digest(&Topology::new(spec).unwrap());
    let commands: [&[&[u8]]; 2] = [&[b"CONFIG.SET", b"{}", &digest], &[b"SHARD.PAUSE", b"1", b"500"]];
    let [config, pause] = commands.map(|words| key.sign_command(words).unwrap());
    assert_frozen("admin-key-14.txt", &format!("{}\n{config}\n{pause}\n", hex(&digest)));
}
