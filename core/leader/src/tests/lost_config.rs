//! A follower's config is trusted only after damage that a follower cannot cause.

use liana_model::history::ShardPosition;
use liana_model::recovery::{Loss, Recovery, Unreadable};
use liana_model::{NodeId, Now};
use liana_protocol::peer::Message;

use super::cluster::*;

const SECOND_LEADER: NodeId = 3;

#[test]
fn one_empty_disk_does_not_make_a_leader_trust_followers_but_a_majority_does() {
    let mut cluster = Cluster::three_regions();
    cluster.restart_empty(&[LEADER]);
    cluster.wait(3000);
    assert!(!cluster.has_trusted_followers);

    cluster.restart_empty(&[LEADER, SECOND_LEADER]);
    cluster.wait(3000);
    assert!(cluster.has_trusted_followers);
}

#[test]
fn a_false_report_that_makes_the_catalog_count_as_lost_earns_a_follower_no_trust() {
    let mut cluster = Cluster::three_regions();
    let shard = cluster.topology.catalog_shard();
    let real = cluster.replica(LEADER, shard).position();
    let position = ShardPosition { nonce: !real.nonce, ..real };
    cluster.send(FOLLOWER, LEADER, Message::FurthestSeen { shard, position });
    cluster.wait(3000);
    assert_eq!(cluster.replica(LEADER, shard).loss(Now::default()), Some(Loss::Divergence));

    cluster.restart_empty(&[LEADER]);
    cluster.wait(3000);
    assert!(!cluster.has_trusted_followers);

    // The recovery empties another voter, which leaves two of the three rebuilding.
    let order = Recovery {
        shard,
        copy: 0,
        above_history: real.history,
        above_term: real.entry.term,
        above_version: real.version,
        above_cursor: 0,
        above_type: 0,
        accepted_damage: Unreadable::digest(&[]),
        remedies: liana_model::recovery::Remedies { allows_duplicates: true, ..Default::default() },
    };
    cluster.recover(SECOND_LEADER, order);
    cluster.wait(3000);
    assert!(!cluster.has_trusted_followers);
}

#[test]
fn a_followers_word_of_a_later_history_stops_a_replica_but_neither_replaces_its_history_nor_its_copy() {
    let mut cluster = Cluster::three_regions();
    let real = cluster.replica(LEADER, 0).position();
    let position = ShardPosition { history: real.history.successor(0), ..real };
    cluster.send(FOLLOWER, LEADER, Message::FurthestSeen { shard: 0, position });
    cluster.wait(1000);
    for leader in [LEADER, SECOND_LEADER] {
        let replica = cluster.replica(leader, 0);
        assert_eq!((replica.history(), replica.quarantined_copies()), (real.history, 0));
        assert_eq!(replica.loss(Now::default()), Some(Loss::Divergence));
    }
}
