//! An idle shard still brings its replicas up to date.

use liana_model::NodeId;
use liana_protocol::peer::Message;
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};

use super::cluster::*;

/// The leader of the second region.
const SECONDARY: NodeId = 3;

/// Whether the message would only tell a replica how far the log is committed.
fn is_commit_notice(message: &Message) -> bool {
    matches!(message, Message::Group { message: GroupMessage::Raft(raft), .. }
        if raft.kind == RaftMessageKind::Append && raft.entries.is_empty())
        || matches!(message, Message::Group { message: GroupMessage::Synced(_), .. })
}

#[test]
fn a_replica_that_has_the_last_entry_but_missed_its_commit_is_told_again() {
    let mut cluster = Cluster::three_regions();
    let applied = |cluster: &Cluster, node| cluster.replica(node, 0).applied();
    cluster.loses = is_commit_notice;
    cluster.write(put(cluster.an_id(), "saved"));
    let written = applied(&cluster, LEADER);
    assert!(applied(&cluster, SECONDARY) < written);

    cluster.wait(1000);
    assert!(applied(&cluster, SECONDARY) >= written);
}
