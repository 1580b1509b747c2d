//! A shard logs no more blocks of adds with `KEEP` than it can apply in time.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{LinkEdit, Operation, Outcome, Refusal};

use super::cluster::*;

#[test]
fn a_shard_with_thousands_of_undecided_caps_refuses_only_those_on_far_too_long_lists() {
    let mut cluster = Cluster::three_regions();
    let [own, other] = [0, 1].map(|shard| cluster.ids_on(shard).next().unwrap());
    let long = cluster.ids_on(0).nth(1).unwrap();
    for id2s in [0..1000, 1000..1100] {
        let adds = id2s.filter_map(|id2| BlockWrite::new(add_link(long, LIKES, id2)));
        cluster.propose(FOLLOWER, LEADER, Operation::Block(Block(adds.collect())));
        assert!(matches!(cluster.take_outcome(FOLLOWER), Some(Outcome::BlockDone(_))));
    }
    let caps = |id1| {
        let edit = LinkEdit::AddWith { time: None, data: "".into(), if_absent: false, keep: Some(5) };
        let adds = (0..700).map(|id2| BlockWrite::Link { id1, kind: LIKES, id2, edit: edit.clone() });
        Operation::Block(Block(BlockWrite::new(put(own, "first")).into_iter().chain(adds).collect()))
    };
    cluster.loses = |_| true;
    for operation in [caps(long), caps(own), caps(own), caps(own), caps(other), put(own, "plain")] {
        cluster.propose(FOLLOWER, LEADER, operation);
        assert_eq!(cluster.take_outcome(FOLLOWER), None);
    }
    cluster.propose(FOLLOWER, LEADER, caps(long));
    assert_eq!(cluster.take_outcome(FOLLOWER), Some(Outcome::Refused(Refusal::Overloaded)));

    cluster.loses = |_| false;
    cluster.wait(3000);
    cluster.propose(OTHER_FOLLOWER, LEADER, caps(long));
    assert!(matches!(cluster.take_outcome(OTHER_FOLLOWER), Some(Outcome::BlockDone(_))));
}

#[test]
fn a_shard_with_thousands_of_undecided_caps_refuses_a_block_that_shortens_many_different_lists() {
    let mut cluster = Cluster::three_regions();
    let ids = Vec::from_iter(cluster.ids_on(0).take(21));
    let (short, long) = (ids[0], &ids[1..]);
    for (&id1, id2s) in long.iter().flat_map(|id1| [(id1, 0..1000), (id1, 1000..1100)]) {
        let adds = id2s.filter_map(|id2| BlockWrite::new(add_link(id1, LIKES, id2)));
        cluster.propose(FOLLOWER, LEADER, Operation::Block(Block(adds.collect())));
        assert!(matches!(cluster.take_outcome(FOLLOWER), Some(Outcome::BlockDone(_))));
    }
    let caps = |lists: &[u64]| {
        let edit = LinkEdit::AddWith { time: None, data: "".into(), if_absent: false, keep: Some(5) };
        Operation::Block(Block(
            lists
                .iter()
                .map(|&id1| BlockWrite::Link { id1, kind: LIKES, id2: 1, edit: edit.clone() })
                .collect(),
        ))
    };
    cluster.loses = |_| true;
    for _ in 0..3 {
        cluster.propose(FOLLOWER, LEADER, caps(&[short; 1000]));
        assert_eq!(cluster.take_outcome(FOLLOWER), None);
    }
    cluster.propose(FOLLOWER, LEADER, caps(long));
    assert_eq!(cluster.take_outcome(FOLLOWER), Some(Outcome::Refused(Refusal::Overloaded)));
}
