//! Replays a counterexample from the model checker against the real store.

use std::sync::Arc;

use bytes::Bytes;
use liana_graph::cluster::{ClusterSpec, Role, Survive, Topology};
use liana_graph::history::HistoryId;
use liana_graph::{NodeId, Now};
use liana_store::disk::MemoryEngine;
use liana_store::{Settings, Store};
use liana_wire::peer::Links;
use liana_wire::peer::raft::{GroupMessage, Kind, RaftMessage};

const NOW: Now = Now { steady: 0, wall_us: 0 };

fn message(kind: Kind, term: u64) -> RaftMessage {
    RaftMessage {
        kind,
        recovery_nonce: None,
        rebuilding: false,
        history: HistoryId(7),
        stamp: None,
        term,
        log_term: 0,
        index: 0,
        commit: 0,
        commit_term: 0,
        replicated: 0,
        entries: Vec::new(),
        reject: None,
    }
}

/// Runs turns and syncs until the message has had all of its effects. Returns the index that has been applied.
fn deliver(store: &mut Store, links: &mut Links, from: NodeId, message: RaftMessage) -> u64 {
    store.receive(from, 0, GroupMessage::Raft(message), links, NOW).unwrap();
    while store.is_busy() {
        store.flush(links, NOW).unwrap();
        store.synced(store.sync_wanted(), links);
    }
    store.replica(0).unwrap().applied().index
}

#[test]
fn a_heartbeat_does_not_commit_what_a_rebuilding_replica_took_from_a_deposed_primary() {
    let spec = ClusterSpec::uniform(3, 1, 1, Survive::Region);
    let leaders = (0..).zip(&spec.nodes).filter(|(_, node)| node.role == Role::Leader);
    let [deposed, primary, me] = leaders.map(|(id, _)| id).collect::<Vec<NodeId>>()[..] else { panic!() };
    let mut links = Links::new(spec.nodes.len());
    let (engine, topology) = (Arc::new(MemoryEngine::default()), Arc::new(Topology::new(spec).unwrap()));

    // The replica had acknowledged entry 1 of term 2. Then it started again empty, and the primary has not heard.
    let mut store =
        Store::open(engine, topology, (me, liana_store::ShardSet::all()), 1, Settings::default()).unwrap();
    assert!(store.replica(0).unwrap().is_rebuilding());

    let abandoned = RaftMessage { entries: vec![(1, Bytes::new())], ..message(Kind::Append, 1) };
    assert_eq!(deliver(&mut store, &mut links, deposed, abandoned), 0);

    let heartbeat = RaftMessage { commit: 1, ..message(Kind::Heartbeat, 2) };
    assert_eq!(deliver(&mut store, &mut links, primary, heartbeat), 0, "it applied the abandoned entry");

    let committed = RaftMessage { entries: vec![(2, Bytes::new())], commit: 1, ..message(Kind::Append, 2) };
    assert_eq!(deliver(&mut store, &mut links, primary, committed), 1);
    assert_eq!(store.replica(0).unwrap().applied().term, 2);
}
