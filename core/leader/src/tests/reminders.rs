//! A follower's reminder counts only for a replica that has restarted.

use liana_protocol::peer::Message;
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};

use super::cluster::*;

#[test]
fn a_follower_cannot_make_a_running_secondary_commit_an_entry() {
    let (secondary, its_follower) = (3, 4);
    let mut cluster = Cluster::three_regions();
    cluster.loses = |message| matches!(message, Message::Group { message: GroupMessage::Raft(raft), .. } if raft.kind == RaftMessageKind::AppendResponse);
    cluster.propose(FOLLOWER, LEADER, put(cluster.an_id(), "uncommitted"));
    let before = cluster.replica(secondary, 0).position();
    let mut reported = before;
    reported.entry.index += 1;
    cluster.send(its_follower, secondary, Message::LastReported { shard: 0, reported });
    assert_eq!(cluster.replica(secondary, 0).position(), before);
}
