//! A replica believes an announcement or a report only if it concerns what the replica itself holds.

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::command::{Delivered, Outcome, Report, ReportedOutcome};
use liana_model::history::ShardPosition;
use liana_protocol::peer::Message;
use liana_protocol::peer::raft::{EntryId, GroupMessage, RaftMessageKind};

use super::cluster::*;
use crate::forwarding::OutboxRequest;

/// The leader of the second region, where shard 1 has its primary.
const SECONDARY: NodeId = 3;

#[test]
fn an_announcement_of_another_entry_at_the_same_term_and_index_commits_nothing() {
    let mut cluster = Cluster::three_regions();
    cluster.loses = |message| match message {
        Message::Group { message: GroupMessage::Raft(raft), .. } => {
            raft.kind == RaftMessageKind::AppendResponse
        }
        other => matches!(other, Message::Group { message: GroupMessage::Synced(_), .. }),
    };
    cluster.propose(FOLLOWER, LEADER, put(cluster.an_id(), "first"));
    let replica = cluster.replica(SECONDARY, 0);
    let (term, index) = (replica.term(), replica.log_span().end - 1);
    let data = postcard::to_stdvec(&replica.applied_entry(index).unwrap().1.unwrap()).unwrap();

    for (data, commits) in [(&b"second"[..], false), (&data, true)] {
        let message = GroupMessage::Synced(EntryId::of(term, index, data));
        cluster.send(LEADER, SECONDARY, Message::Group { shard: 0, message });
        assert_eq!(cluster.replica(SECONDARY, 0).applied().index == index, commits);
    }
}

#[test]
fn a_report_from_another_branch_of_the_source_acknowledges_nothing() {
    let mut cluster = Cluster::three_regions();
    cluster.loses = |message| matches!(message, Message::Group { shard: 1, .. });
    let mut pairs = cluster.ids_on(0).zip(cluster.ids_on(1));
    let (one, other) = pairs.find(|&(one, other)| Topology::ordering_id_first(one, other).0 == one).unwrap();
    drop(pairs);
    cluster.propose(FOLLOWER, LEADER, add_link(one, FRIEND, other));
    let replica = cluster.replica(LEADER, 0);
    let (own, through) = (replica.position(), replica.outbox_backlog(1).issued);

    for (position, acknowledges) in [(ShardPosition { nonce: own.nonce ^ 1, ..own }, false), (own, true)] {
        let delivered =
            Delivered { through, watermark: 1, versions: Vec::new(), needs_data: false, bare_move: None };
        let report =
            Report { position, is_from_sender: true, outcome: ReportedOutcome::Delivered(delivered) };
        let request = OutboxRequest { source: 0, attempt: 0, probe_round: None }.encode();
        let outcome = Outcome::Reported(Box::new(report));
        cluster.send(SECONDARY, LEADER, Message::Outcome { shard: 1, origin: LEADER, request, outcome });
        assert_eq!(cluster.take_outcome(FOLLOWER).is_some(), acknowledges);
    }
}

#[test]
fn a_report_about_a_shard_that_does_not_exist_is_ignored() {
    let mut cluster = Cluster::three_regions();
    let position = cluster.replica(LEADER, 0).position();
    let delivered =
        Delivered { through: 0, watermark: 1, versions: Vec::new(), needs_data: false, bare_move: None };
    let report = Report { position, is_from_sender: true, outcome: ReportedOutcome::Delivered(delivered) };
    let request = OutboxRequest { source: 0, attempt: 0, probe_round: None }.encode();
    let outcome = Outcome::Reported(Box::new(report));
    cluster.send(SECONDARY, LEADER, Message::Outcome { shard: 200, origin: LEADER, request, outcome });
    cluster.propose(FOLLOWER, LEADER, put(cluster.an_id(), "later"));
    assert!(matches!(cluster.take_outcome(FOLLOWER), Some(Outcome::Done(_))));
}
