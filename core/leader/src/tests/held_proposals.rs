//! A leader that holds its proposals makes one entry of all that have come.

use super::cluster::*;
use crate::Leader;

fn holding_cluster() -> (Cluster, u64) {
    let mut cluster = Cluster::three_regions();
    cluster.drive(LEADER, |leader| leader.set_holds_proposals(true));
    let index = cluster.replica(LEADER, 0).applied().index;
    (cluster, index)
}

#[test]
fn writes_that_come_one_by_one_share_an_entry_once_they_are_released() {
    let (mut cluster, before) = holding_cluster();
    for id in cluster.ids_on(0).take(5).collect::<Vec<_>>() {
        cluster.propose(FOLLOWER, LEADER, put(id, "small"));
    }
    assert_eq!(cluster.replica(LEADER, 0).applied().index, before);

    cluster.drive(LEADER, Leader::release_proposals);
    assert_eq!(cluster.replica(LEADER, 0).applied().index, before + 1);
    assert_eq!(cluster.take_messages(FOLLOWER).len(), 5);
    assert!(!cluster.leader(LEADER).store().has_held_proposals());
}

#[test]
fn a_write_that_fills_a_packet_is_not_held() {
    let (mut cluster, before) = holding_cluster();
    cluster.write(put(cluster.an_id(), &"x".repeat(40_000)));
    assert_eq!(cluster.replica(LEADER, 0).applied().index, before + 1);
}
