//! The rows and the cluster configs that no format before 13 has.

use liana_model::cluster::{AbsenteeStep, Edit, NodeSpec, Policy, Repair, Role, SlowStage, Slowness};
use liana_model::command::Replacement;
use liana_model::history::HistoryId;
use liana_model::history::ShardPosition;
use liana_model::purge::PurgeTarget;

use super::super::isolation::network::{Network, SHARDS, block_of, isolated};
use super::super::isolation::{exists, follow, follow_up_to, increment, put};
use super::super::*;
use super::rows::NOON_US;
use super::transcript::Transcript;
use super::{assert_frozen, text_of};

/// Records every delivery and every trim, until no shard has anything left for another.
pub(super) fn settle(transcript: &mut Transcript, net: &mut Network) {
    let pairs = SHARDS.map(|from| SHARDS.map(|to| (from, to))).concat();
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for &(from, to) in &pairs {
            if !net.undelivered(from, to).is_empty() {
                transcript.record(&format!("{from} delivers to {to}"), net, |net| net.deliver(from, to));
                transcript.record(&format!("{from} trims"), net, |net| net.trim(from, to));
                has_moved = true;
            }
        }
    }
}

fn assert_frozen_in_each_format(name: &str, fill: impl Fn(&mut Transcript)) {
    [Format::EXACT, Format::BOUNDED]
        .into_iter()
        .for_each(|format| Transcript::assert_frozen(name, format, &fill));
}

#[test]
fn the_rows_of_isolated_blocks_and_of_the_writes_that_wait_for_them_are_frozen() {
    assert_frozen_in_each_format("isolation", |transcript| {
        let net = &mut Network::new();
        net.format = transcript.format;
        let [a, b, c] = net.ids();
        let sent = [
            ("a block on three shards", isolated([put(a, "1"), increment(b), follow_up_to(1, a, c)])),
            ("a block that contends", isolated([put(a, "2"), exists(a), increment(b)])),
            ("a single write meets a lock", put(a, "3")),
            ("so does a plain block", Operation::Block(block_of([put(b, "4"), put(a, "4")]))),
            ("a block of one pair", isolated([follow(c, b)])),
            ("a block whose check fails", isolated([put(a, "5"), exists(c)])),
        ];
        let mut keys = 0;
        let sent = sent.map(|(title, write)| {
            keys += 1;
            transcript.record(title, net, |net| net.send_once(write, Some(keys)))
        });
        settle(transcript, net);
        assert!(sent.iter().all(|sent| !net.waits(sent)));
        transcript.record("the records age", net, Network::assert_nothing_is_held);
    });
}

#[test]
fn the_rows_of_a_replaced_list_and_of_a_cleared_counter_are_frozen() {
    assert_frozen_in_each_format("lists", |transcript| {
        let shard = &mut Shard::new(0);
        let id1 = shard.some_id();
        let count = |delta| Operation::Link { id1, kind: LIKES, id2: 1, edit: LinkEdit::Increment(delta) };
        let links =
            [3, 1].map(|id2| (liana_model::list::LinkPosition { time: 100, id2 }, "data".into())).into();
        for (title, operation) in [
            ("a counter", count(5)),
            ("a replacement", Operation::Replace(Replacement { id1, kind: LIKES.id, links })),
            ("a clear", Operation::Purge(PurgeTarget { id: id1, kind: Some(LIKES.id) })),
            ("the counter starts again", count(1)),
        ] {
            transcript.write(title, shard, operation);
        }
        assert_eq!(shard.link_times(Key::list(id1, LIKES.id)), [100, 1]);
    });
}

#[test]
fn a_configs_lineage_its_absent_and_slow_nodes_and_its_last_repair_are_frozen() {
    let spec =
        ClusterSpec { format: Format::EXACT, shards: 2, ..ClusterSpec::uniform(1, 3, 3, Survive::Node) };
    let history = HistoryId::NONE.successor(NOON_US);
    let position = ShardPosition { history, nonce: 7, entry: Default::default(), version: 9 };
    let slowness = Slowness { node: 1, stage: SlowStage::Slow, since: 1000, relapses: 1, hot_shard: Some(0) };
    let seat = NodeSpec::new("seat".into(), Role::Follower, "r0", "seat:1".into(), "seat:2".into());
    let edits = [
        Edit::Add(NodeSpec { seat: true, ..seat }),
        Edit::Policy(Policy { forget_after_seconds: Some(3600), ..Policy::default() }),
        Edit::Absentees(AbsenteeStep::Mute, [3].into()),
        Edit::Absentees(AbsenteeStep::Forget(vec![position; 3]), [3].into()),
        Edit::Slow(slowness),
        Edit::Lend(4, 2),
    ];
    let first = Topology::new(spec).unwrap();
    let edited = edits.into_iter().fold(first, |config, edit| config.edited(&[edit]).unwrap().unwrap());
    let repair = Repair {
        histories: [(1, history.recovered(NOON_US + 1_000_000))].into(),
        types: ["follows".into()].into(),
        highest_type: None,
    };
    let config = edited.after_repair(&edited, &repair).unwrap().committed_at(position).unwrap();

    assert_eq!(Topology::decode(&config.encode()).unwrap().spec(), config.spec());
    assert_frozen("config-13.txt", &format!("{}{:?}\n", text_of(&config), config.slot_owners(0).ranges()));
}
