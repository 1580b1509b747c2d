//! A bulk load shows all of its items or none, and leaves every replica, cache and feed right.

use liana_follower::ClientId;
use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::command::{LinkEdit, Operation};
use liana_model::load::Phase;
use liana_model::recovery::CopyState;
use liana_model::{Id, Key, NodeId, ShardId};
use liana_protocol::peer::Message;
use liana_protocol::peer::raft::GroupMessage;
use liana_sim::clients::{Read, ReadQuery, Reply, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, Loader, MS, Round, SECOND};

use crate::blocks::{block, ids_in_each_region};
use crate::damage_fixtures::{find_copy, restart_followers, voter_and_learner, wipe};
use crate::fixtures::*;
use crate::pipelines::{codes, register, send};

const FIRST_ID: Id = 100;

pub fn run_until(round: Round, loader: &mut Loader, cluster: &mut Cluster) -> Checked {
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
    assert_eq!(read_everywhere(&mut cluster, FIRST_ID)?, [r#"{"loaded by load":"1"}"#; 3]);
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
        for _ in 0..60 {
            loader.send_heartbeat(HOME.follower, &mut cluster);
            cluster.run_for(SECOND)?;
        }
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

/// Reads the load's six objects in one `READ`. Each is `+` if it is there, `-` if it is absent, and `?` if it is refused.
fn look(cluster: &mut Cluster, client: ClientId) -> Checked<String> {
    let command_id = cluster.send_read(client, loaded_objects());
    cluster.reply(command_id).map(marks)
}

fn look_anew(cluster: &mut Cluster, follower: NodeId) -> Checked<String> {
    cluster.read(follower, loaded_objects()).map(marks)
}

fn loaded_objects() -> Read {
    Read { items: (FIRST_ID..FIRST_ID + 6).flat_map(|id| get(id).items).collect(), ..get(FIRST_ID) }
}

fn mark(item: &Reply) -> char {
    match (item.code(), item.parts()) {
        (Some(_), _) => '?',
        (None, []) => '-',
        (None, _) => '+',
    }
}

fn marks(reply: Reply) -> String {
    reply.parts().iter().map(mark).collect()
}

/// An object that has expired would look like one that is not loaded.
fn loader_without_ttls(cluster: &mut Cluster) -> Loader {
    let mut loaders = (1..).map(|number| Loader::new(number, FIRST_ID, 5, cluster));
    loaders.find(|loader| !loader.has_ttls).expect("the numbers do not run out")
}

#[test]
fn the_cluster_ends_a_load_whose_tool_has_gone_with_all_of_its_rows_or_none() -> Checked {
    // The tool goes as soon as shard 0 is in this phase, so the other shards may be a step behind or ahead.
    let phases = [Phase::Closed, Phase::Checked, Phase::Absent, Phase::Ingesting, Phase::Ingested];
    for (phase, loses_primary) in phases.map(|phase| [(phase, false), (phase, true)]).concat() {
        let spec = ClusterSpec { shards: 12, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
        let (mut cluster, _) = start_cluster(Setup { spec, ..three_regions() })?;
        let mut loader = loader_without_ttls(&mut cluster);
        if phase == Phase::Absent {
            loader.abandon_before(Round::Commit);
        }
        run_until(Round::Close(1), &mut loader, &mut cluster)?;
        while cluster.model.load_phase(SHARD).0 != phase {
            loader.act(&mut cluster);
            cluster.run_for(MS)?;
        }
        if loses_primary {
            // It has just begun to end the load.
            cluster.run_for(30_250 * MS)?;
            cluster.world.kill(cluster.world.primary_of(SHARD).expect("there has been no fault"));
        }
        cluster.run_for(45 * SECOND)?;
        let expected = if phase.must_finish() { "++++++" } else { "------" };
        for follower in cluster.world.tier(Role::Follower) {
            assert_eq!(look_anew(&mut cluster, follower)?, expected, "{phase:?}, {loses_primary}");
        }
        assert!((0..12).all(|shard| !cluster.model.load_phase(shard).0.is_closed()));
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_load_without_ttls_does_not_delay_those_of_other_objects() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, crate::everyday_writes::story(id, 40_000))?;
    let late = cluster.world.now() + 45 * SECOND;
    let mut loader = loader_without_ttls(&mut cluster);
    run_until(Round::Open, &mut loader, &mut cluster)?;
    cluster.run_for(15 * SECOND)?;
    run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.run_for(late - cluster.world.now())?;
    assert_eq!(read_everywhere(&mut cluster, id)?, ["nil"; 3]);
    Ok(())
}

#[test]
fn a_shard_that_is_closed_for_a_load_which_the_first_shard_lacks_opens_again() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    tell_shard(1, &mut cluster, "BEGIN 7")?;
    tell_shard(1, &mut cluster, "CLOSE 0")?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.model.load_phase(1), (Phase::Absent, 1));
    Ok(())
}

#[test]
fn a_replica_that_has_forgotten_the_close_does_not_answer_from_before_the_load() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let mut loader = loader_without_ttls(&mut cluster);
    loader.avoided = Some(FAR.follower);
    assert_eq!(look_anew(&mut cluster, FAR.follower)?, "------");
    cluster.run_for(2 * SECOND)?;
    // To its follower, this is the same as a replica that confirms the close to the tool alone, and returns on an older disk.
    cluster.world.kill(FAR.leader);
    run_until(Round::Check, &mut loader, &mut cluster)?;
    assert_eq!(look_anew(&mut cluster, FAR.follower)?, "??????");
    cluster.world.isolate(&FAR.nodes());
    run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.world.start(FAR.leader)?;
    cluster.run_for(15 * SECOND)?;
    assert_eq!(look_anew(&mut cluster, FAR.follower)?, "??????");
    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(look_anew(&mut cluster, FAR.follower)?, "++++++");
    Ok(())
}

fn load_without(follower: NodeId, cluster: &mut Cluster) -> Checked {
    let mut loader = loader_without_ttls(cluster);
    loader.avoided = Some(follower);
    run_until(Round::Done, &mut loader, cluster)?;
    cluster.run_for(300 * MS)
}

#[test]
fn a_follower_refuses_the_shards_that_lack_a_load_once_it_has_that_load_on_another() -> Checked {
    for reaches_lagging_replica in [false, true] {
        let spec = ClusterSpec { shards: 12, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
        let (mut cluster, _) = start_cluster(Setup { spec, ..three_regions() })?;
        let (follower, [reached, other]) = (cluster.world.tier(Role::Follower)[0], [0, 1]);
        assert_eq!(look_anew(&mut cluster, follower)?, "------");
        let cut_off = if reaches_lagging_replica { vec![follower, other] } else { vec![follower] };
        let rest = cluster.world.others(&[&cut_off[..], &[reached]].concat());
        cluster.world.block_packets(&cut_off, &rest);
        cluster.world.block_packets(&rest, &cut_off);
        load_without(follower, &mut cluster)?;
        // Each object is read on a new connection, which has seen nothing itself.
        let mut seen = String::new();
        for id in FIRST_ID..FIRST_ID + 6 {
            seen.push(mark(&cluster.read(follower, get(id))?));
        }
        assert!(seen.contains('+') && seen.contains('?') && !seen.contains('-'), "{seen}");
        cluster.world.heal()?;
        cluster.run_for(5 * SECOND)?;
        assert_eq!(look_anew(&mut cluster, follower)?, "++++++");
    }
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_answers_from_before_a_load() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.world.isolate(&FAR.nodes());
    load_without(FAR.follower, &mut cluster)?;
    assert_eq!(look_anew(&mut cluster, FAR.follower)?, "------");
    Ok(())
}

/// Its replicas have closed for the load, and cannot learn that the load has ended.
#[test]
fn a_region_that_is_cut_off_during_a_load_answers_for_an_object_that_the_load_leaves_alone() -> Checked {
    let (mut cluster, other) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(other, "before"))?;
    let mut loader = Loader::new(1, FIRST_ID, 5, &mut cluster);
    loader.avoided = Some(FAR.follower);
    run_until(Round::Check, &mut loader, &mut cluster)?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.run_for(30 * SECOND)?;
    let [home, near, far] = read_everywhere(&mut cluster, other)?;
    assert_eq!([home, near], ["before"; 2]);
    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(read_everywhere(&mut cluster, other)?, ["before"; 3]);
    assert_eq!(far, "before", "the defect: the region refused the read until the heal");
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_during_a_load_refuses_exactly_the_items_of_the_load() -> Checked {
    for round in [Round::Check, Round::Open] {
        let (mut cluster, _) = start_cluster(three_regions())?;
        let mut loader = Loader::new(1, FIRST_ID, 150, &mut cluster);
        loader.avoided = Some(FAR.follower);
        run_until(round, &mut loader, &mut cluster)?;
        cluster.run_for(SECOND)?;
        cluster.world.isolate(&FAR.nodes());
        run_until(Round::Done, &mut loader, &mut cluster)?;
        cluster.run_for(5 * SECOND)?;

        let mut counts = [0, 0];
        for key in (0..FIRST_ID + 400).flat_map(|id| (0..=TAG.id).map(move |kind| Key::list(id, kind))) {
            let loaded = cluster.read(HOME.follower, Read::whole(key))?;
            let is_loaded = cluster.model.items.states(key).iter().any(|state| state.version > 0);
            let reply = cluster.read(FAR.follower, Read::whole(key))?;
            assert!(
                if is_loaded { reply.code() == Some("UNAVAILABLE") } else { reply == loaded },
                "{key:?}: {reply:?}"
            );
            counts[usize::from(is_loaded)] += 1;
        }
        assert!(counts.iter().all(|&count| count > 10), "{counts:?}");
    }
    Ok(())
}

/// Shard 0 opens last.
#[test]
fn a_region_that_is_cut_off_while_a_load_opens_answers_for_an_object_that_the_load_leaves_alone() -> Checked {
    let (mut cluster, other) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(other, "before"))?;
    let mut loader = Loader::new(1, FIRST_ID, 5, &mut cluster);
    loader.avoided = Some(FAR.follower);
    run_until(Round::Open, &mut loader, &mut cluster)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.world.block_packets(&[NEAR.leader], &[FAR.follower]);
    run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(10 * SECOND)?;
    let answer = data_or_error(cluster.read(FAR.follower, get(other))?);
    assert_eq!(answer, "before", "the defect: the region refuses the shard that is still closed");

    // No item of the load may look absent beside those of the open shards, in one command or on one connection.
    let (client, mut refused) = (cluster.connect(FAR.follower), 0);
    let items = (0..FIRST_ID + 20).flat_map(|id| get(id).items).collect();
    let read = Read { items, ..get(other) };
    let (expected, command_id) =
        (cluster.read(HOME.follower, read.clone())?, cluster.send_read(client, read));
    for (id, (reply, expected)) in (0..).zip(cluster.reply(command_id)?.parts().iter().zip(expected.parts()))
    {
        let is_loaded =
            id != other && cluster.model.items.states(Key::object(id)).iter().any(|it| it.version > 0);
        let is_right = if is_loaded { data_or_error(reply.clone()) != "nil" } else { reply == expected };
        assert!(is_right, "{id}: {reply:?}");
        refused += usize::from(reply.code().is_some());
    }
    assert!(refused > 0);
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_during_a_load_answers_large_ranges_that_the_load_leaves_alone() -> Checked {
    let (mut cluster, id1) = start_cluster(three_regions())?;
    for id2 in 0..60 {
        let edit = LinkEdit::Add { time: Some(id2), data: vec![b'x'; 50_000].into() };
        save(&mut cluster, HOME.follower, Operation::Link { id1, kind: TAG, id2, edit })?;
    }
    let mut loader = Loader::new(1, FIRST_ID, 5, &mut cluster);
    loader.avoided = Some(FAR.follower);
    run_until(Round::Check, &mut loader, &mut cluster)?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.run_for(5 * SECOND)?;

    let range = |offset| (Key::list(id1, TAG.id), ReadQuery::Range { offset, limit: 100 });
    let read = Read { items: vec![range(0), range(30)], ..get(id1) };
    let expected = cluster.read(HOME.follower, read.clone())?;
    assert_eq!(expected.parts()[0].parts()[2].parts().len(), 60);
    let commands = [(); 3].map(|()| {
        let client = cluster.connect(FAR.follower);
        let command_id = cluster.send_read(client, read.clone());
        cluster.keep_reply(command_id)
    });
    for command_id in commands {
        assert!(cluster.reply(command_id)? == expected);
    }
    Ok(())
}

#[test]
fn after_a_fallback_to_before_a_load_only_the_connections_that_were_shown_it_are_refused() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.world.block_packets(&[HOME.leader, NEAR.leader], &[FAR.leader]);
    cluster.run_for(8 * SECOND)?;
    load_without(FAR.follower, &mut cluster)?;
    let witness = cluster.connect(FAR.follower);
    let command_id = cluster.send_read(witness, get(FIRST_ID));
    assert_eq!(mark(&cluster.reply(command_id)?), '+');
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    assert_eq!(look_anew(&mut cluster, FAR.follower)?, "------");
    assert_eq!(look(&mut cluster, witness)?, "??????");
    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(look(&mut cluster, witness)?, "++++++");
    Ok(())
}

/// The far follower is still cut off, and has cached the absence of the first object.
fn with_follower_that_missed_a_load() -> Checked<Cluster> {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.read(FAR.follower, get(FIRST_ID))?;
    cluster.world.isolate(&[FAR.follower]);
    cluster.run_for(8 * SECOND)?;
    load_without(FAR.follower, &mut cluster)?;
    Ok(cluster)
}

#[test]
fn a_read_that_has_a_hit_from_before_a_load_gets_no_miss_from_after_it() -> Checked {
    let mut cluster = with_follower_that_missed_a_load()?;
    let client = cluster.connect(FAR.follower);
    let command_id = cluster.send_read(client, loaded_objects());
    cluster.keep_reply(command_id);
    cluster.run_for(100 * MS)?;
    cluster.world.heal()?;
    assert_eq!(marks(cluster.reply(command_id)?), "-?????");
    assert_eq!(look(&mut cluster, client)?, "++++++");
    Ok(())
}

#[test]
fn a_plan_that_has_a_hit_from_before_a_load_gets_no_miss_from_after_it() -> Checked {
    let mut cluster = with_follower_that_missed_a_load()?;
    let client = cluster.connect(FAR.follower);
    let steps =
        loaded_objects().items.into_iter().map(|(key, query)| liana_sim::clients::Step::Plain(key, query));
    let command_id = cluster.send_plan(client, crate::plans::plan(steps));
    cluster.keep_reply(command_id);
    cluster.run_for(100 * MS)?;
    cluster.world.heal()?;
    assert_eq!(marks(cluster.reply(command_id)?), "-?????");
    Ok(())
}

#[test]
fn a_shard_that_has_lost_a_load_in_a_recovery_is_served_beside_those_that_have_it() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &[NEAR.leader]);
    load_without(HOME.follower, &mut cluster)?;
    wipe(&mut cluster, &[HOME.leader])?;
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    let nodes = cluster.world.nodes();
    for shard in cluster.lost_shards(&nodes) {
        let copy = find_copy(&cluster, NEAR.leader, shard, CopyState::Live).expect("the learner has a copy");
        cluster.recover(shard, (NEAR.leader, copy), &nodes)?;
    }
    restart_followers(&mut cluster)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(NEAR.follower, get(id))?), "before");
    let seen = look_anew(&mut cluster, HOME.follower)?;
    assert!(seen.contains('+') && seen.contains('-') && !seen.contains('?'), "{seen}");
    Ok(())
}

#[test]
fn a_miss_gets_no_answer_from_after_a_load_if_a_hit_behind_it_is_from_before() -> Checked {
    let mut cluster = with_follower_that_missed_a_load()?;
    let client = cluster.connect(FAR.follower);
    let pipeline = [FIRST_ID + 1, FIRST_ID].map(|id| cluster.send_read(client, get(id)));
    let [miss, hit] = pipeline.map(|command_id| cluster.keep_reply(command_id));
    cluster.run_for(100 * MS)?;
    cluster.world.heal()?;
    assert_eq!([mark(&cluster.reply(miss)?), mark(&cluster.reply(hit)?)], ['?', '-']);
    Ok(())
}

/// Sends a load's command to one shard alone, as if the other shards' commands were slow.
fn tell_shard(shard: ShardId, cluster: &mut Cluster, command: &str) -> Checked {
    let text = format!("SHARD.LOAD {shard} 1 {command}");
    let words: Vec<_> = text.split(' ').map(str::as_bytes).collect();
    let client = cluster.connect(NEAR.follower);
    let command_id = cluster.clients.admin_command(client, &words, &mut cluster.world);
    assert_eq!(cluster.reply(command_id)?.code(), None, "{command}");
    Ok(())
}

/// The second block is delegated to shard 1. So its retry is sent there, although it writes to other shards.
#[test]
fn a_block_that_is_delegated_to_a_closed_shard_changes_nothing_and_can_be_retried() -> Checked {
    let mut first_outcomes = Vec::new();
    for delay in (0..200 * MS).step_by(20_000) {
        let (mut cluster, _) = start_cluster(three_regions())?;
        cluster.clients.allow_failures();
        tell_shard(0, &mut cluster, "BEGIN 7")?;
        tell_shard(1, &mut cluster, "BEGIN 7")?;
        let [home, near, far] = ids_in_each_region(&cluster);
        let blocks = [block([put(near, 0), put(home, 0), put(far, 0)]), block([put(home, 1), put(far, 1)])];
        let writes = register(&mut cluster, blocks, true);
        let first_attempts = send(&mut cluster, NEAR.follower, &writes);
        cluster.run_for(10 * MS + delay)?;
        tell_shard(1, &mut cluster, "CLOSE 0")?;
        let was_made = codes(&mut cluster, first_attempts)?[1] == "ok";
        first_outcomes.push(was_made);

        let retry = send(&mut cluster, FAR.follower, &writes[1..]);
        let refusal = format!("{:?}", cluster.reply(retry[0])?);
        assert!(
            refusal.starts_with("UNAVAILABLE") && refusal.contains("bulk load"),
            "{refusal} after {delay} µs"
        );
        for id in [home, far] {
            assert_eq!(read_everywhere(&mut cluster, id)?, [if was_made { "1" } else { "0" }; 3]);
        }

        tell_shard(1, &mut cluster, "ABANDON")?;
        let retry = send(&mut cluster, FAR.follower, &writes[1..]);
        assert_eq!(codes(&mut cluster, retry)?, ["ok"]);
        cluster.run_for(SECOND)?;
        for id in [home, far] {
            assert_eq!(read_everywhere(&mut cluster, id)?, ["1"; 3]);
        }
        cluster.audit()?;
    }
    assert!(first_outcomes.contains(&true) && first_outcomes.contains(&false), "{first_outcomes:?}");
    Ok(())
}
