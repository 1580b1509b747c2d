use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{ClusterSpec, LogPosition, Survive};
use liana_model::command::{Command, Operation, Outcome, Write};
use liana_model::history::ShardPosition;
use liana_model::list::List;
use liana_model::once::Once;
use liana_model::pipeline::{Handling, Pipelining, Run};
use liana_model::query::Query;
use liana_model::{Id, Key, Millis};
use liana_protocol::peer::{ConnectionEvent, Hedge, Message, Proposal};

use super::cluster::*;
use crate::timeouts::{OUTBOX_REPLY_EXPIRY, OUTBOX_RESEND};

/// Proposes a friendship that shard 0 orders, and whose inverse lies on shard 1. Returns the id on shard 1.
fn propose_friendship(cluster: &mut Cluster) -> Id {
    let alice = cluster.an_id();
    let is_ordered_by_shard_0 =
        |&bob: &Id| cluster.topology.shards_for(&add_link(alice, FRIEND, bob)) == Some((0, Some(1)));
    let bob = cluster.ids_on(1).find(is_ordered_by_shard_0).unwrap();
    cluster.propose(FOLLOWER, LEADER, add_link(alice, FRIEND, bob));
    bob
}

/// Reads the list with a hedge, which needs no stream.
fn count_friends(cluster: &mut Cluster, id: Id) -> u64 {
    let from = cluster.replica(LEADER, 1).position();
    let queries = vec![Query::Count];
    let hedge = Hedge { request: 1, key: Key::list(id, FRIEND.id), queries, from };
    cluster.send(OTHER_FOLLOWER, LEADER, Message::Hedge(hedge));
    match &cluster.take_messages(OTHER_FOLLOWER)[..] {
        [Message::HedgeAnswer(answer)] => List::decode(&answer.states[0]).count,
        other => panic!("the hedge got {other:?}"),
    }
}

/// The clusters in which the primary's deliveries cross the network, where a test can lose them.
fn without_couriers() -> impl Iterator<Item = Cluster> {
    let sole_voters = ClusterSpec::uniform(3, 1, 2, Survive::Nothing);
    let mut three_voters = ClusterSpec { shards: 3, ..ClusterSpec::uniform(1, 3, 2, Survive::Node) };
    // The followers must come right after the first leader.
    three_voters.nodes[1..].rotate_left(2);
    [sole_voters, three_voters].into_iter().map(Cluster::start)
}

fn outbox_length(cluster: &Cluster) -> u64 {
    cluster.replica(LEADER, 0).outbox_backlog(1).count()
}

fn is_inverse_write(message: &Message) -> bool {
    matches!(
        message,
        Message::Propose(Proposal { command: Command::OutboxWrites { .. } | Command::Delivery { .. }, .. })
    )
}

#[test]
fn a_link_is_acknowledged_with_its_inverse_and_the_outbox_is_then_trimmed() {
    let mut cluster = Cluster::three_regions();
    let bob = propose_friendship(&mut cluster);

    assert!(matches!(cluster.take_receipt(FOLLOWER).inverse, Some((1, _))));
    assert_eq!(outbox_length(&cluster), 1);
    cluster.wait(600);
    assert_eq!(outbox_length(&cluster), 0);
    assert_eq!(count_friends(&mut cluster, bob), 1);
}

#[test]
fn the_reply_waits_while_a_lost_inverse_write_is_sent_again() {
    for mut cluster in without_couriers() {
        cluster.loses = is_inverse_write;
        let bob = propose_friendship(&mut cluster);
        assert_eq!(cluster.take_outcome(FOLLOWER), None);
        assert_eq!(count_friends(&mut cluster, bob), 0);

        cluster.loses = |_| false;
        cluster.wait(OUTBOX_RESEND + 300);

        assert!(cluster.take_receipt(FOLLOWER).inverse.is_some());
        assert_eq!(count_friends(&mut cluster, bob), 1);
    }
}

#[test]
fn an_inverse_write_whose_confirmation_is_lost_is_sent_twice_and_applied_once() {
    for mut cluster in without_couriers() {
        cluster.loses = |message| {
            matches!(
                message,
                Message::Outcome { outcome: Outcome::OutboxApplied { .. } | Outcome::Delivered(_), .. }
            )
        };
        let bob = propose_friendship(&mut cluster);
        assert_eq!(cluster.take_outcome(FOLLOWER), None);

        cluster.loses = |_| false;
        cluster.wait(OUTBOX_RESEND + 300);

        assert!(cluster.take_receipt(FOLLOWER).inverse.is_some());
        assert_eq!(count_friends(&mut cluster, bob), 1);
    }
}

#[test]
fn after_a_long_outage_the_client_is_told_unknown_and_the_inverse_still_arrives() {
    for mut cluster in without_couriers() {
        cluster.loses = is_inverse_write;
        let bob = propose_friendship(&mut cluster);
        cluster.wait(OUTBOX_REPLY_EXPIRY + 100);
        assert_eq!(cluster.take_outcome(FOLLOWER), Some(Outcome::Unknown));

        cluster.loses = |_| false;
        cluster.wait(OUTBOX_RESEND + 600);

        assert_eq!((count_friends(&mut cluster, bob), outbox_length(&cluster)), (1, 0));
    }
}

/// The primary learns of the divergence only as it applies the second write, and is then still resending the first.
#[test]
fn a_replica_that_has_diverged_delivers_no_inverse_write() {
    for mut cluster in without_couriers() {
        cluster.loses = is_inverse_write;
        let bob = propose_friendship(&mut cluster);
        show_lost_position(&mut cluster);
        propose_friendship(&mut cluster);
        assert_eq!(outbox_length(&cluster), 2);

        cluster.loses = |_| false;
        cluster.wait(OUTBOX_RESEND + 300);
        assert_eq!(count_friends(&mut cluster, bob), 0);
    }
}

#[test]
fn a_courier_delivers_no_write_that_shows_its_primary_a_divergence() {
    let mut cluster = Cluster::three_regions();
    show_lost_position(&mut cluster);
    let bob = propose_friendship(&mut cluster);
    cluster.wait(OUTBOX_RESEND + 300);
    assert_eq!((outbox_length(&cluster), count_friends(&mut cluster, bob)), (1, 0));
}

#[test]
fn a_block_that_is_relayed_to_its_delegate_gets_the_replies_of_its_first_attempt() {
    let mut cluster = Cluster::three_regions();
    let ids = [0, 1, 2].map(|shard| cluster.ids_on(shard).next().unwrap());
    let block = Block(ids.map(|id| BlockWrite::new(put(id, "data")).unwrap()).into());
    let once = Some(Once { digest: [7; 16], key_hash: Some([7; 15]) });
    let write = Write { operation: Operation::Block(block), once, expires: Millis::MAX };
    let mut replies = |shard, handling| {
        let pipelining = Pipelining { run: Run { id: 1, is_first: true }, handling };
        let command = Command::Pipelined(write.clone(), pipelining);
        let proposal = Proposal { shard, origin: FOLLOWER, request: shard.into(), term: None, command };
        cluster.send(FOLLOWER, LEADER, Message::Propose(proposal));
        match cluster.take_outcome(FOLLOWER) {
            Some(Outcome::BlockDone(receipt)) => receipt.replies,
            other => panic!("the block got {other:?}"),
        }
    };
    let first = replies(1, Handling::Delegated);
    assert_eq!(Vec::from_iter(first.values().map(|&(is_new, _)| is_new)), [1; 3]);
    assert_eq!(replies(0, Handling::Relayed { to: 1, expires: Millis::MAX }), first);
}

/// Tells the primary alone of a position on another branch.
fn show_lost_position(cluster: &mut Cluster) {
    let own = cluster.replica(LEADER, 0).position();
    let entry = LogPosition { index: own.entry.index + 1, ..own.entry };
    let position = ShardPosition { nonce: own.nonce + 1, entry, version: u64::MAX / 2, ..own };
    let evidence = Message::FurthestSeen { shard: 0, position };
    cluster.handle(LEADER, FOLLOWER, ConnectionEvent::Message(evidence));
}
