//! In each story the voters are A, B and C, and A is the candidate or the primary.

use liana_model::history::HistoryId;

use super::*;

const A: NodeId = 0;
const B: NodeId = 1;
const C: NodeId = 2;

#[derive(Clone, Copy, PartialEq)]
enum Voter {
    Healthy,
    Recovering,
    Rebuilding,
}
use Voter::*;

fn three_voters() -> Members {
    Members { voters: vec![A, B, C], ..Members::default() }
}

fn response(kind: RaftMessageKind, sender: Voter, index: u64) -> RaftMessage {
    RaftMessage {
        kind,
        recovery_nonce: if sender == Healthy { None } else { Some(77) },
        rebuilding: sender == Rebuilding,
        history: HistoryId(7),
        stamp: None,
        term: 2,
        log_term: 0,
        index,
        commit: 0,
        commit_term: 0,
        replicated: 0,
        entries: Vec::new(),
        reject: None,
    }
}

/// The voters whose votes Raft is shown.
fn votes_counted(candidate: Voter, votes: &[(NodeId, Voter)]) -> Vec<NodeId> {
    let mut tally = VoteTally::default();
    for &(from, voter) in votes {
        tally.add(from, response(RaftMessageKind::VoteResponse, voter, 0));
    }
    let candidate = Candidate { recovering: candidate != Healthy, rebuilding: candidate == Rebuilding };
    let grants = tally.grants_that_count(candidate, &three_voters(), &three_voters());
    grants.into_iter().map(|(from, _)| from).collect()
}

/// The primary has 10 entries, of which 5 are committed. B and C have acknowledged the given indexes.
fn acknowledgments_counted(b: (Voter, u64), c: (Voter, u64)) -> Vec<(NodeId, u64)> {
    let mut peers = RecoveringPeers::default();
    let mut matched = [10, 0, 0];
    for (from, (voter, index)) in [(B, b), (C, c)] {
        peers.note_response(from, &response(RaftMessageKind::AppendResponse, voter, index));
        if voter == Healthy {
            matched[usize::from(from)] = index;
        }
    }
    peers.acknowledgments_that_count(5, &three_voters(), &three_voters(), |node| matched[usize::from(node)])
}

#[test]
fn a_recovering_voter_does_not_make_a_majority() {
    assert_eq!(votes_counted(Healthy, &[(B, Healthy)]), [B]);
    assert_eq!(votes_counted(Healthy, &[(B, Recovering)]), [0; 0]);
    assert_eq!(votes_counted(Recovering, &[(B, Healthy)]), [0; 0]);
}

#[test]
fn after_a_power_cut_the_voters_elect_a_primary_unanimously() {
    assert_eq!(votes_counted(Recovering, &[(B, Recovering), (C, Recovering)]), [B, C]);
}

#[test]
fn unanimity_makes_up_for_one_empty_disk_but_not_for_two() {
    assert_eq!(votes_counted(Recovering, &[(B, Recovering), (C, Rebuilding)]), [B, C]);
    assert_eq!(votes_counted(Healthy, &[(B, Rebuilding), (C, Rebuilding)]), [0; 0]);
    assert_eq!(votes_counted(Rebuilding, &[(B, Healthy), (C, Rebuilding)]), [0; 0]);
}

#[test]
fn a_recovering_acknowledgment_commits_only_what_every_voter_has() {
    assert_eq!(acknowledgments_counted((Recovering, 10), (Healthy, 0)), [(B, 5)]);
    assert_eq!(acknowledgments_counted((Recovering, 10), (Recovering, 8)), [(B, 8), (C, 8)]);
    assert_eq!(acknowledgments_counted((Rebuilding, 10), (Rebuilding, 10)), [(B, 5), (C, 5)]);
}

#[test]
fn a_peer_that_restarts_again_loses_what_it_had_acknowledged() {
    let mut peers = RecoveringPeers::default();
    assert!(peers.note_response(B, &response(RaftMessageKind::AppendResponse, Recovering, 5)));

    let heartbeat = response(RaftMessageKind::HeartbeatResponse, Recovering, 0);
    assert!(peers.note_response(B, &RaftMessage { recovery_nonce: Some(78), ..heartbeat }));
    assert_eq!(peers.nonces(), [78]);
    assert_eq!(peers.acknowledgments_that_count(5, &three_voters(), &three_voters(), |_| 0), [(B, 0)]);
}
