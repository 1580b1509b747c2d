//! A bulk load shows all of its items or none, and leaves every replica, cache and feed right.

use liana_model::command::{LinkEdit, Operation};
use liana_model::load::Phase;
use liana_model::{Id, Key};
use liana_protocol::peer::Message;
use liana_protocol::peer::raft::GroupMessage;
use liana_sim::clients::{Read, TAG};
use liana_sim::{Checked, Cluster, Loader, MS, Round, SECOND};

use crate::fixtures::*;

const FIRST_ID: Id = 100;

fn run_until(round: Round, loader: &mut Loader, cluster: &mut Cluster) -> Checked {
    let end = cluster.world.now() + 90 * SECOND;
    while loader.round < round {
        assert!(cluster.world.now() < end, "the load is stuck in {:?}", loader.round);
        loader.act(cluster);
        cluster.run_for(10 * MS)?;
    }
    assert_eq!(loader.round, round);
    Ok(())
}

fn read_everywhere(cluster: &mut Cluster, id: Id) -> Checked<[String; 3]> {
    let [a, b, c] = [HOME, NEAR, FAR].map(|region| cluster.read(region.follower, get(id)).map(data_or_error));
    Ok([a?, b?, c?])
}

#[test]
fn clients_are_refused_from_the_close_of_a_load_until_all_of_it_shows() -> Checked {
    let (mut cluster, other) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(other, "before"))?;
    let mut loader = Loader::new(1, FIRST_ID, 150, &mut cluster);
    run_until(Round::Close(1), &mut loader, &mut cluster)?;
    assert_eq!(read_everywhere(&mut cluster, FIRST_ID)?, ["nil"; 3]);
    for round in [Round::Check, Round::Open] {
        run_until(round, &mut loader, &mut cluster)?;
        assert_eq!(read_everywhere(&mut cluster, FIRST_ID)?, ["UNAVAILABLE"; 3]);
        let write = cluster.write(NEAR.follower, put(other, format!("{round:?}")))?;
        assert_eq!(write.code(), Some("UNAVAILABLE"));
    }
    run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.run_for(SECOND)?;
    assert!(read_everywhere(&mut cluster, FIRST_ID)?.iter().all(|data| data.starts_with("1 ")));
    assert_eq!(read_everywhere(&mut cluster, other)?, ["before"; 3]);
    cluster.audit()
}

#[test]
fn a_load_is_rejected_if_a_client_has_written_one_of_its_items_while_it_was_staged() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let mut loader = Loader::new(1, FIRST_ID, 5, &mut cluster);
    run_until(Round::Close(1), &mut loader, &mut cluster)?;
    save(&mut cluster, FAR.follower, put(FIRST_ID + 3, "mine"))?;
    run_until(Round::Abandoned, &mut loader, &mut cluster)?;
    cluster.run_for(SECOND)?;
    assert_eq!(read_everywhere(&mut cluster, FIRST_ID)?, ["nil"; 3]);
    assert_eq!(read_everywhere(&mut cluster, FIRST_ID + 3)?, ["mine"; 3]);
    cluster.audit()
}

/// The replica then prepares the later writes before it has applied the load.
#[test]
fn a_replica_that_missed_a_whole_load_applies_the_writes_after_it_to_the_loaded_lists() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let mut loader = Loader::new(1, FIRST_ID, 70, &mut cluster);
    cluster.world.kill(FAR.leader);
    run_until(Round::Done, &mut loader, &mut cluster)?;
    for &Key { id, .. } in loader.items.iter().filter(|key| key.kind == TAG.id) {
        let edit = LinkEdit::Add { time: Some(7), data: "later".into() };
        save(&mut cluster, HOME.follower, Operation::Link { id1: id, kind: TAG, id2: 1, edit })?;
    }
    cluster.world.start(FAR.leader)?;
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn a_snapshot_from_any_phase_of_a_load_lets_its_receiver_finish_that_load() -> Checked {
    for round in [Round::Close(1), Round::Check, Round::Commit, Round::Ingest, Round::Open] {
        let mut setup = three_regions();
        setup.leader.store.log_entries = 2;
        let (mut cluster, _) = start_cluster(setup)?;
        let mut loader = Loader::new(1, FIRST_ID, 150, &mut cluster);
        cluster.world.kill(FAR.leader);
        run_until(round, &mut loader, &mut cluster)?;
        cluster.run_for(60 * SECOND)?;
        cluster.world.take_captured();
        cluster.world.start(FAR.leader)?;
        cluster.await_healthy()?;
        let is_snapshot = |(.., message): &(_, _, Message)| {
            matches!(message, Message::Group { shard: SHARD, message: GroupMessage::Snapshot(_) })
        };
        assert!(cluster.world.take_captured().iter().any(is_snapshot), "{round:?}");
        cluster.world.cut_power(HOME.leader);
        run_until(Round::Done, &mut loader, &mut cluster)?;
        assert_eq!(cluster.model.load_phase(SHARD).0, Phase::Done);
        cluster.world.start(HOME.leader)?;
        cluster.await_healthy()?;
        assert_eq!(cluster.read(FAR.follower, Read::whole(loader.items[1]))?.code(), None);
        cluster.audit()?;
    }
    Ok(())
}
