//! A cluster grows from one leader to five regions, and the promises hold at each stage.

use liana_model::NodeId;
use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{ClusterSpec, Edit, Role, Survive};
use liana_model::command::Operation;
use liana_sim::clients::Reply;
use liana_sim::history::WriteId;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Micros, SECOND, Stage};

use crate::fixtures::*;

const FIRST: Region = HOME;
const ENOUGH: Micros = 40 * SECOND;

fn one_leader() -> Setup {
    let setup = Setup::standard(1, Survive::Nothing);
    Setup { spec: ClusterSpec { shards: 5, planned_regions: Some(5), ..setup.spec.clone() }, ..setup }
}

/// Lets an operator work on the stage for this long.
fn begin(cluster: &mut Cluster, stage: Stage, time: Micros) -> Checked {
    let edits = stage.edits(cluster.world.topology());
    reconfigure(cluster, &edits, time)?;
    assert!(stage.has_begun(cluster.world.topology()), "{stage:?} has not begun");
    Ok(())
}

fn finish(cluster: &mut Cluster) -> Checked {
    reconfigure(cluster, &[], ENOUGH)?;
    let config = cluster.world.topology();
    assert!(config.moving().count() == 0 && config.wanted_moves().is_empty(), "{:?}", config.changes());
    cluster.await_healthy()
}

fn newest(cluster: &Cluster, role: Role) -> NodeId {
    *cluster.world.tier(role).last().expect("each tier has a node")
}

#[test]
fn one_leader_grows_to_five_regions_and_loses_the_first_with_a_power_cut_during_each_stage() -> Checked {
    use Stage::*;
    let stages = [
        AddRegion(1, 40),
        AddRegion(2, 80),
        Survive(self::Survive::Region),
        AddRegion(3, 120),
        AddRegion(4, 160),
        Copies(2),
        Copies(1),
        RetireRegion(0),
    ];
    for (cut_after, cuts_newest) in [(2500 * MS, false), (3500 * MS, true)] {
        let (mut cluster, id) = start_cluster(one_leader())?;
        for (number, stage) in stages.into_iter().enumerate() {
            let follower = newest(&cluster, Role::Follower);
            save(&mut cluster, follower, put(id, number))?;
            begin(&mut cluster, stage, cut_after)?;
            let victim = if cuts_newest { newest(&cluster, Role::Leader) } else { FIRST.leader };
            cluster.world.cut_power(victim);
            reconfigure(&mut cluster, &[], 3 * SECOND)?;
            cluster.world.start(victim)?;
            finish(&mut cluster)?;
            let follower = newest(&cluster, Role::Follower);
            assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), number.to_string());
        }
        let config = cluster.world.topology();
        assert!((0..5).all(|shard| config.primary_region(shard) == shard.max(1) as u8));
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn regions_with_unequal_copies_survive_the_loss_of_any_of_them() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    for stage in [Stage::RegionCopies(0, 3), Stage::RegionCopies(1, 2), Stage::RegionCopies(0, 1)] {
        begin(&mut cluster, stage, 3 * SECOND)?;
        finish(&mut cluster)?;
        for (lost, follower) in [(0, NEAR.follower), (1, FAR.follower), (2, HOME.follower)] {
            cluster.world.isolate(&cluster.world.region(lost));
            cluster.run_for(5 * SECOND)?;
            save(&mut cluster, follower, put(id, format!("{stage:?} without {lost}")))?;
            cluster.world.reconnect_all();
            cluster.await_healthy()?;
        }
    }
    cluster.audit()
}

#[test]
fn a_region_whose_nodes_never_start_gets_no_home_and_can_be_retired() -> Checked {
    let (mut cluster, id) = start_cluster(one_leader())?;
    let config = cluster.world.topology().clone();
    let next = config.edited(&Stage::AddRegion(1, 40).edits(&config)).unwrap().unwrap();
    let words: [&[u8]; 2] = [b"CONFIG.SET", &next.encode()];
    cluster.call(FIRST.follower, |it, client| it.clients.admin_command(client, &words, &mut it.world))?;
    cluster.run_for(SECOND)?;

    reconfigure(&mut cluster, &[], ENOUGH)?;
    assert!(config.shards().all(|shard| cluster.world.topology().primary_region(shard) == 0));
    save(&mut cluster, FIRST.follower, put(id, "goes on"))?;
    begin(&mut cluster, Stage::RetireRegion(1), 10 * SECOND)?;
    finish(&mut cluster)
}

#[test]
fn an_add_that_is_retried_after_the_homes_have_moved_gets_its_first_id() -> Checked {
    let setup = Setup::standard(1, Survive::Nothing);
    let (mut cluster, _) =
        start_cluster(Setup { spec: ClusterSpec { shards: 6, ..setup.spec.clone() }, ..setup })?;
    let add = |number: u8| Operation::Add { kind: "post".into(), data: vec![number].into() };
    let writes: Vec<_> = (0..12).filter_map(|n| cluster.model.registry.register(add(n), true)).collect();
    let send_all = |cluster: &mut Cluster| -> Checked<Vec<Reply>> {
        let mut send = |&write| cluster.call(FIRST.follower, |it, client| it.send_write(client, write, None));
        writes.iter().map(|write| Ok(send(write)?.parts()[0].clone())).collect()
    };
    let first_ids = send_all(&mut cluster)?;
    begin(&mut cluster, Stage::AddRegion(1, 40), ENOUGH)?;
    assert_eq!(send_all(&mut cluster)?, first_ids);
    cluster.audit()
}

#[test]
fn adds_with_keys_stay_in_their_region_when_a_key_shard_leaves_and_are_made_once_when_it_returns() -> Checked
{
    let mut setup = three_regions();
    setup.spec.shards = 6;
    let (mut cluster, id) = start_cluster(setup)?;
    let add = |data: String| Operation::Add { kind: "post".into(), data: data.into() };
    let block = |writes: [Operation; 2]| {
        Operation::Block(Block(writes.map(|it| BlockWrite::new(it).unwrap()).into()))
    };
    let mut first_ids = Vec::new();
    for home in [0, 1, 0] {
        reconfigure(&mut cluster, &[Edit::Home(SHARD, home)], 10 * SECOND)?;
        for &(write, first_id) in &first_ids {
            assert_eq!(new_id(&mut cluster, write)?, first_id);
        }
        for _ in 0..6 {
            let name = |kind| format!("{kind} {}", first_ids.len());
            for operation in [
                add(name("single")),
                block([add(name("first")), put(id, name("first"))]),
                block([put(id, name("last")), add(name("last"))]),
            ] {
                let write = cluster.model.registry.register(operation, true).expect("the write is new");
                let new = new_id(&mut cluster, write)?;
                assert_eq!(
                    cluster.world.topology().primary_region(cluster.world.topology().shard_of(new)),
                    0
                );
                first_ids.push((write, new));
            }
        }
    }
    cluster.audit()
}

/// Sends a write or a block that adds one object, and returns its id, which is the highest result.
fn new_id(cluster: &mut Cluster, write: WriteId) -> Checked<u64> {
    Ok(new_id_in(cluster.call(HOME.follower, |it, client| it.send_write(client, write, None))?))
}

pub fn new_id_in(reply: Reply) -> u64 {
    let result =
        |reply: &Reply| if let [Reply::Integer(result), ..] = reply.parts() { Some(*result) } else { None };
    let id = result(&reply).or(reply.parts().iter().filter_map(result).max());
    id.unwrap_or_else(|| panic!("the write got {reply:?}"))
}

/// The old disk says that its leader is the shard's only voter, and so a majority by itself.
#[test]
fn a_disk_from_before_the_cluster_had_other_voters_neither_answers_nor_elects_itself() -> Checked {
    let (mut cluster, id) = start_cluster(one_leader())?;
    save(&mut cluster, FIRST.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    let old_disk = cluster.world.back_up(FIRST.leader);
    begin(&mut cluster, Stage::Survive(Survive::Node), ENOUGH)?;
    cluster.world.renew_cluster_files();
    save(&mut cluster, FIRST.follower, put(id, "new"))?;

    cluster.world.isolate(&FIRST.nodes());
    cluster.world.kill(FIRST.follower);
    cluster.world.swap_disk(FIRST.leader, old_disk);
    FIRST.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FIRST.follower, get(id))?), "UNAVAILABLE");
    assert_eq!(cluster.write(FIRST.follower, put(id, "forked"))?.code(), Some("UNAVAILABLE"));

    cluster.world.heal()?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(FIRST.follower, get_fresh(id))?), "new");
    cluster.audit()
}

#[test]
fn a_region_that_is_gone_for_good_is_retired_and_the_others_then_survive_the_loss_of_another() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(4, Survive::Region))?;
    HOME.nodes().into_iter().for_each(|node| cluster.world.destroy(node));
    begin(&mut cluster, Stage::RetireRegion(0), ENOUGH)?;
    finish(&mut cluster)?;
    NEAR.nodes().into_iter().for_each(|node| cluster.world.cut_power(node));
    cluster.run_for(4 * SECOND)?;
    save(&mut cluster, FAR.follower, put(id, "goes on"))
}

/// Two old disks of five and the voter that missed the change would be all the voters that those three know of.
#[test]
fn three_voters_do_not_become_five_until_all_three_know_of_it() -> Checked {
    let mut setup = three_regions();
    (setup.spec.shards, setup.spec.planned_regions) = (5, Some(5));
    let (mut cluster, id) = start_cluster(setup)?;
    cluster.world.pause(FAR.leader);
    cluster.run_for(3 * SECOND)?;
    let config = cluster.world.topology();
    let mut edits = Stage::AddRegion(3, 40).edits(config);
    edits.extend(Stage::AddRegion(4, 40).edits(&config.edited(&edits).unwrap().unwrap()));
    let members = |cluster: &Cluster| {
        cluster.world.store(HOME.leader).unwrap().replica(SHARD).unwrap().members().clone()
    };
    reconfigure(&mut cluster, &edits, 2 * ENOUGH)?;
    assert_eq!((members(&cluster).voters.len(), members(&cluster).outgoing.len()), (5, 3));
    save(&mut cluster, HOME.follower, put(id, "goes on"))?;

    cluster.world.resume(FAR.leader);
    finish(&mut cluster)
}
