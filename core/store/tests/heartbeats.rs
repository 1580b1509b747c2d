//! Gives a real store messages that the simulator seldom or never sends.

use std::sync::Arc;

use bytes::Bytes;
use liana_model::cluster::{ClusterSpec, Role, Survive, Topology};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, RaftMessage, RaftMessageKind};
use liana_store::engine::{DiskError, MemoryEngine};
use liana_store::{Settings, Store};

const NOW: Now = Now { steady: 0, wall_us: 0 };

fn message(kind: RaftMessageKind, term: u64) -> RaftMessage {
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

/// Flushes and syncs until the message has had all of its effects. Returns the index that has been applied.
fn deliver(store: &mut Store, connections: &mut Connections, from: NodeId, message: RaftMessage) -> u64 {
    store.receive(from, 0, GroupMessage::Raft(message), connections, NOW).unwrap();
    while store.is_busy() {
        store.flush(connections, NOW).unwrap();
        store.synced(store.sync_wanted(), connections);
    }
    store.replica(0).unwrap().applied().index
}

/// An empty voter's store, and the two other voters.
fn empty_voter() -> (Store, Connections, [NodeId; 2]) {
    let spec = ClusterSpec::uniform(3, 1, 1, Survive::Region);
    let leaders = (0..).zip(&spec.nodes).filter(|(_, node)| node.role == Role::Leader);
    let [first, second, me] = leaders.map(|(id, _)| id).collect::<Vec<NodeId>>()[..] else { panic!() };
    let connections = Connections::new(spec.nodes.len());
    let engine = Arc::new(MemoryEngine::default());
    let topology = Arc::new(Topology::new(spec).unwrap());
    let store = Store::open(engine, topology, (me, liana_store::ShardSet::all()), 1, Settings::default());
    (store.unwrap(), connections, [first, second])
}

/// Every replica would meet the same entry, so all of them would quarantine their copies if it counted as damage.
#[test]
fn an_entry_that_does_not_decode_stops_the_store_and_quarantines_no_copy() {
    let (mut store, mut connections, [primary, _]) = empty_voter();
    let entries = vec![(1, Bytes::new()), (1, Bytes::from(vec![Format::FIRST.0, 0, 0xff]))];
    let append = RaftMessage { entries, commit: 2, ..message(RaftMessageKind::Append, 1) };
    store.receive(primary, 0, GroupMessage::Raft(append), &mut connections, NOW).unwrap();

    let iteration =
        |_| store.flush(&mut connections, NOW).map(|_| store.synced(store.sync_wanted(), &mut connections));
    let outcome = (0..10).try_for_each(iteration);
    assert!(matches!(outcome, Err(DiskError::Invalid(_))), "{outcome:?}");
    assert_eq!((store.damage().found, store.replica(0).unwrap().quarantined_copies()), (0, 0));
}

/// A counterexample from the model checker.
#[test]
fn a_heartbeat_does_not_commit_what_a_rebuilding_replica_took_from_a_deposed_primary() {
    // The replica had acknowledged entry 1 of term 2. Then it started again empty, and the primary has not heard.
    let (mut store, mut connections, [deposed, primary]) = empty_voter();
    assert!(store.replica(0).unwrap().is_rebuilding());

    let abandoned = RaftMessage { entries: vec![(1, Bytes::new())], ..message(RaftMessageKind::Append, 1) };
    assert_eq!(deliver(&mut store, &mut connections, deposed, abandoned), 0);

    let heartbeat = RaftMessage { commit: 1, ..message(RaftMessageKind::Heartbeat, 2) };
    assert_eq!(
        deliver(&mut store, &mut connections, primary, heartbeat),
        0,
        "it applied the abandoned entry"
    );

    let committed =
        RaftMessage { entries: vec![(2, Bytes::new())], commit: 1, ..message(RaftMessageKind::Append, 2) };
    assert_eq!(deliver(&mut store, &mut connections, primary, committed), 1);
    assert_eq!(store.replica(0).unwrap().applied().term, 2);
}
