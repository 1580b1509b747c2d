use liana_model::NodeId;
use liana_model::block::{Block, BlockWrite};
use liana_model::command::{ObjectEdit, Operation, Outcome, Refusal};
use liana_protocol::peer::{ConnectionEvent, Message, Proposal, StreamEvent};

use super::cluster::*;

/// The leader and a follower of the second region. Shard 0's primary is in the first.
const REMOTE_LEADER: NodeId = 3;
const REMOTE_FOLLOWER: NodeId = 4;

const NO_PRIMARY: Option<Outcome> = Some(Outcome::Refused(Refusal::NoPrimary));

#[test]
fn a_write_from_another_region_is_forwarded_to_the_primary_and_its_outcome_comes_back() {
    let mut cluster = Cluster::three_regions();
    assert!(cluster.replica(LEADER, 0).is_primary());

    cluster.propose(REMOTE_FOLLOWER, REMOTE_LEADER, put(cluster.an_id(), "hello"));

    let receipt = cluster.take_receipt(REMOTE_FOLLOWER);
    assert!(cluster.replica(LEADER, 0).watermark().version >= receipt.version);
}

#[test]
fn a_proposal_that_has_been_forwarded_once_is_refused_and_not_forwarded_again() {
    let mut cluster = Cluster::three_regions();
    let proposal = cluster.proposal(FOLLOWER, put(cluster.an_id(), "hello"));

    // The first region's leader has taken the second region's for the primary.
    cluster.send(LEADER, REMOTE_LEADER, Message::Propose(proposal));

    assert_eq!(cluster.take_outcome(FOLLOWER), NO_PRIMARY);
}

#[test]
fn a_proposal_for_the_primary_of_another_term_is_refused() {
    let mut cluster = Cluster::one_region();
    let term = cluster.replica(LEADER, 0).primary().unwrap().term;
    let proposal = cluster.proposal(FOLLOWER, put(cluster.an_id(), "hello"));

    cluster.send(FOLLOWER, LEADER, Message::Propose(Proposal { term: Some(term + 1), ..proposal }));

    assert_eq!(cluster.take_outcome(FOLLOWER), NO_PRIMARY);
}

#[test]
fn followers_are_told_when_a_forwarded_write_may_be_lost_and_the_next_write_is_refused() {
    let mut cluster = Cluster::three_regions();
    cluster.loses = |message| matches!(message, Message::Propose(_));
    cluster.propose(REMOTE_FOLLOWER, REMOTE_LEADER, put(cluster.an_id(), "in flight"));

    cluster.handle(REMOTE_LEADER, LEADER, ConnectionEvent::Down);
    cluster.wait(100);
    assert_eq!(cluster.take_messages(REMOTE_FOLLOWER), [Message::ForwardingFailed { leader: LEADER }]);

    cluster.propose(REMOTE_FOLLOWER, REMOTE_LEADER, put(cluster.an_id(), "next"));
    assert_eq!(cluster.take_outcome(REMOTE_FOLLOWER), NO_PRIMARY);
}

#[test]
fn a_faulty_leaders_block_that_names_no_shard_stops_nothing() {
    let mut cluster = Cluster::three_regions();
    let id = cluster.an_id();
    let delete = BlockWrite::Object { id, if_version: Some(0), edit: ObjectEdit::Delete };
    let block = Operation::Block(Block(vec![
        delete,
        BlockWrite::Add { shard: 999, kind: "post".into(), data: "".into() },
    ]));
    cluster.send(REMOTE_LEADER, LEADER, Message::Propose(cluster.proposal(REMOTE_FOLLOWER, block)));
    cluster.write(put(id, "after"));
}

#[test]
fn a_stopping_leader_stays_to_refuse_the_writes_that_a_follower_has_sent_before_it_left_the_stream() {
    let mut cluster = Cluster::three_regions();
    cluster.open_stream(FOLLOWER);
    cluster.begin_stopping(LEADER);
    while !cluster.take_events(FOLLOWER).contains(&StreamEvent::Closed) {
        cluster.wait(100);
    }
    cluster.wait(300);
    assert!(!cluster.leader(LEADER).is_ready_to_stop());

    cluster.propose(FOLLOWER, LEADER, put(cluster.an_id(), "late"));
    assert_eq!(cluster.take_outcome(FOLLOWER), NO_PRIMARY);
    cluster.send(FOLLOWER, LEADER, Message::Unsubscribe { shard: 0 });
    cluster.wait(100);
    assert!(cluster.leader(LEADER).is_ready_to_stop());
}

#[test]
fn a_stopping_leader_waits_for_one_primarys_outcome_although_it_has_lost_another_primary() {
    const THIRD_LEADER: NodeId = 6;
    let mut cluster = Cluster::three_regions();
    let id = cluster.ids_on(2).next().unwrap();
    cluster.propose(REMOTE_FOLLOWER, REMOTE_LEADER, put(id, "answered"));
    cluster.take_receipt(REMOTE_FOLLOWER);
    cluster.loses = |message| matches!(message, Message::Outcome { .. });
    cluster.propose(REMOTE_FOLLOWER, REMOTE_LEADER, put(cluster.an_id(), "in flight"));
    cluster.handle(REMOTE_LEADER, THIRD_LEADER, ConnectionEvent::Down);
    cluster.handle(REMOTE_LEADER, THIRD_LEADER, ConnectionEvent::Up(cluster.topology.format()));

    cluster.begin_stopping(REMOTE_LEADER);
    cluster.wait(1900);
    assert!(!cluster.leader(REMOTE_LEADER).is_ready_to_stop());
    cluster.wait(1000);
    assert!(cluster.leader(REMOTE_LEADER).is_ready_to_stop());
}
