//! Homes move between the attempts of a write with a `ONCE` key and a new id. The model checks that none is made twice.

use liana_model::cluster::{ClusterSpec, Edit, Survive};
use liana_model::command::{ObjectEdit, Operation};
use liana_model::format::{Format, Formats};
use liana_model::purge::PurgeTarget;
use liana_model::{Id, NodeId, ShardId};
use liana_sim::clients::{FRIEND, Reply};
use liana_sim::history::WriteId;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::block;
use crate::fixtures::*;
use crate::growth::new_id_in;
use crate::pipelines::{codes, register, send};
use crate::purges;
use crate::turns::with_round_trips;

/// The key shards of [`HOME`], in a cluster of six shards.
const KEY_SHARDS: [ShardId; 2] = [0, 3];

pub fn start_with_six_shards(mut setup: Setup) -> Checked<Cluster> {
    setup.spec.shards = 6;
    Cluster::ready(setup)
}

pub fn add(data: String) -> Operation {
    Operation::Add { kind: "post".into(), data: data.into() }
}

/// Makes one of the key shards the only shard of [`HOME`], and returns it. They take turns.
fn leave_one_at_home(cluster: &mut Cluster, turn: usize) -> Checked<ShardId> {
    let (stays, leaves) = (KEY_SHARDS[turn % 2], KEY_SHARDS[(turn + 1) % 2]);
    reconfigure(cluster, &[Edit::Home(stays, 0), Edit::Home(leaves, 1)], 15 * SECOND)?;
    assert_eq!([stays, leaves].map(|shard| cluster.world.topology().primary_region(shard)), [0, 1]);
    Ok(stays)
}

fn new_ids(cluster: &mut Cluster, writes: &[WriteId]) -> Checked<Vec<Id>> {
    let new_id = |&write: &WriteId| {
        let reply = cluster.call(HOME.follower, |it, client| it.send_write(client, write, None))?;
        assert_ne!(
            reply.code(),
            Some("OVERLOADED"),
            "the defect: a lone write is refused in an idle cluster"
        );
        Ok(new_id_in(reply))
    };
    writes.iter().map(new_id).collect()
}

/// Makes the writes, which must end up on `shard`, and retries them while each key shard is away.
fn make_and_retry(cluster: &mut Cluster, writes: &[WriteId], shard: ShardId) -> Checked<Vec<Id>> {
    let ids = new_ids(cluster, writes)?;
    for &id in &ids {
        assert_eq!(cluster.world.topology().shard_of(id), shard);
    }
    for turn in 0..2 {
        leave_one_at_home(cluster, turn)?;
        assert_eq!(new_ids(cluster, writes)?, ids);
    }
    Ok(ids)
}

/// Each refusal adds a placement to the chain, which so returns to shards that it has passed.
#[test]
fn a_refused_add_is_made_once_and_at_home_although_the_shards_that_were_chosen_for_it_have_left() -> Checked {
    for refusals in 1..=3 {
        let mut cluster = start_with_six_shards(Setup::standard(3, Survive::Nothing))?;
        let id = cluster.ids_on(1).next().unwrap();
        let kinds = |n| {
            let first = block([add(format!("first {n}")), put(id, format!("first {n}"))]);
            [add(format!("single {n}")), first]
        };
        let writes = register(&mut cluster, (0..8).flat_map(kinds), true);
        for turn in 0..refusals {
            leave_one_at_home(&mut cluster, turn)?;
            cluster.world.kill(HOME.leader);
            cluster.run_for(6 * SECOND)?;
            for &write in &writes {
                let commands = send(&mut cluster, HOME.follower, &[write]);
                assert_eq!(codes(&mut cluster, commands)?, ["UNAVAILABLE"]);
            }
            cluster.world.heal()?;
            cluster.await_healthy()?;
        }
        let shard = leave_one_at_home(&mut cluster, refusals)?;
        make_and_retry(&mut cluster, &writes, shard)?;
        cluster.audit()?;
    }
    Ok(())
}

/// The block keeps its coordinator, so a write may follow it in its chain while it is placed anew.
#[test]
fn a_block_that_has_met_a_conflict_is_placed_anew_and_is_not_overtaken_meanwhile() -> Checked {
    let mut cluster = start_with_six_shards(three_regions())?;
    let ids = Vec::from_iter(cluster.ids_on(1).take(8));
    let if_absent = |id| Operation::Object { id, if_version: Some(0), edit: ObjectEdit::Delete };
    let blocks = ids.iter().map(|&id| block([if_absent(id), add(format!("after {id}"))]));
    let writes = register(&mut cluster, blocks, true);
    leave_one_at_home(&mut cluster, 0)?;
    for (&id, &write) in ids.iter().zip(&writes) {
        save(&mut cluster, HOME.follower, put(id, "in the way"))?;
        let commands = send(&mut cluster, HOME.follower, &[write]);
        assert_eq!(codes(&mut cluster, commands)?, ["CONFLICT"]);
        save(
            &mut cluster,
            HOME.follower,
            Operation::Object { id, if_version: None, edit: ObjectEdit::Delete },
        )?;
    }
    let shard = leave_one_at_home(&mut cluster, 1)?;
    for (&id, &write) in ids.iter().zip(&writes) {
        let behind = register(&mut cluster, [put(id, "behind")], false);
        let commands = send(&mut cluster, HOME.follower, &[write, behind[0]]);
        assert_eq!(codes(&mut cluster, commands)?, ["ok", "ok"]);
    }
    make_and_retry(&mut cluster, &writes, shard)?;
    cluster.audit()
}

#[test]
fn a_delegated_block_that_was_never_made_is_made_once_and_at_home_after_its_key_shard_has_left() -> Checked {
    retry_delegated_blocks(200.0)
}

/// The longest of those retries goes to its delegate three times.
#[test]
fn the_retry_of_a_block_that_its_delegate_has_placed_is_not_refused_between_distant_regions() -> Checked {
    retry_delegated_blocks(280.0)?;
    retry_delegated_blocks(370.0)
}

/// The follower dies at each stage of the first attempts, so some blocks have a delegate that has never heard of them.
fn retry_delegated_blocks(rtt_ms: f64) -> Checked {
    for delay in [100, 200, 350] {
        let mut setup = three_regions();
        setup.spec.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0).for_each(|rtt| *rtt = rtt_ms);
        let mut cluster = start_with_six_shards(setup)?;
        let author = cluster.ids_on(2).next().unwrap();
        let items = Vec::from_iter((0..18).map(|n| cluster.ids_on([2, 1, 0][n % 3]).nth(n + 1).unwrap()));
        let post = |(n, &id): (usize, &Id)| {
            let mut writes = [put(id, n), put(author, n), add(format!("post {n}"))];
            writes.rotate_right(n % 2);
            block(writes)
        };
        let writes = register(&mut cluster, items.iter().enumerate().map(post), true);
        cluster.clients.allow_failures();
        send(&mut cluster, HOME.follower, &writes);
        cluster.run_for(delay * MS)?;
        cluster.world.kill(HOME.follower);
        cluster.world.heal()?;
        cluster.await_healthy()?;

        let shard = leave_one_at_home(&mut cluster, 0)?;
        let mut unmade = Vec::new();
        for (&id, &write) in items.iter().zip(&writes) {
            if cluster.read(HOME.follower, get_fresh(id))? == Reply::Nil {
                unmade.push(write);
            }
        }
        make_and_retry(&mut cluster, &unmade, shard)?;

        // With every key shard at home again, a retry behind another block is delegated as the first attempt was.
        let ids = new_ids(&mut cluster, &writes)?;
        reconfigure(&mut cluster, &KEY_SHARDS.map(|shard| Edit::Home(shard, 0)), 15 * SECOND)?;
        for &write in &writes {
            let [ahead, behind] = ["ahead", "behind"].map(|it| put(author, format!("{it} {write}")));
            let others = register(&mut cluster, [block([ahead]), behind], false);
            let commands = send(&mut cluster, HOME.follower, &[others[0], write, others[1]]);
            assert_eq!(codes(&mut cluster, commands)?, ["ok"; 3]);
        }
        assert_eq!(new_ids(&mut cluster, &writes)?, ids);
        cluster.audit()?;
    }
    Ok(())
}

/// Returns a cluster with two followers in each region, and those of the first.
fn start_with_two_followers(format: Format) -> Checked<(Cluster, [NodeId; 2])> {
    let spec = ClusterSpec { format, ..ClusterSpec::uniform(3, 1, 2, Survive::Region) };
    let mut cluster = start_with_six_shards(Setup { spec, ..three_regions() })?;
    cluster.clients.allow_failures();
    Ok((cluster, [1, 2]))
}

/// Single adds, and blocks with a new id that all write one object, so that a pipeline of them is delegated and relayed.
fn adds_of_each_kind(cluster: &mut Cluster, round: usize) -> Vec<WriteId> {
    let author = cluster.ids_on(2).next().unwrap();
    let post = |n: usize| {
        let name = format!("{round} {n}");
        let id = cluster.ids_on([2, 1, 0][n % 3]).nth(n + 1).unwrap();
        match n % 4 {
            0 => add(name),
            1 => block([add(name.clone()), put(id, &name), put(author, &name)]),
            _ => block([put(id, &name), put(author, &name), add(name)]),
        }
    };
    let operations = Vec::from_iter((0..12).map(post));
    register(cluster, operations, true)
}

/// Each follower takes the other's choice for a shard that has left. A leader loses power at another stage in each round.
#[test]
fn followers_with_opposite_configs_make_an_add_once() -> Checked {
    let (mut cluster, followers) = start_with_two_followers(NEW_FORMAT)?;
    let mut earlier = Vec::new();
    leave_one_at_home(&mut cluster, 0)?;
    for round in 0..12 {
        let outdated = followers[round % 2];
        let writes = adds_of_each_kind(&mut cluster, round);
        cluster.world.withhold_configs(outdated);
        leave_one_at_home(&mut cluster, round + 1)?;
        assert_eq!(cluster.world.config_at(outdated).unwrap().primary_region(KEY_SHARDS[round % 2]), 0);
        for follower in followers {
            send(&mut cluster, follower, &writes);
            send(&mut cluster, follower, &earlier);
            for &write in &writes {
                send(&mut cluster, follower, &[write]);
            }
        }
        cluster.run_for(round as u64 * 25 * MS)?;
        let leader = cluster.world.region((round % 3) as u8)[0];
        cluster.world.cut_power(leader);
        cluster.run_for(6 * SECOND)?;
        cluster.world.release_configs(outdated);
        cluster.world.heal()?;
        cluster.await_healthy()?;
        new_ids(&mut cluster, &earlier)?;
        earlier = writes;
    }
    cluster.audit()
}

/// The keys are filed by periods of seven minutes. The placements are older than two of them when the add is last retried.
#[test]
fn a_chain_of_placements_lasts_as_long_as_the_key_of_the_add_that_is_made_at_its_end() -> Checked {
    let mut cluster = start_with_six_shards(Setup::standard(3, Survive::Nothing))?;
    let writes = register(&mut cluster, (0..8).map(|n| add(format!("post {n}"))), true);
    for turn in 0..2 {
        leave_one_at_home(&mut cluster, turn)?;
        cluster.world.kill(HOME.leader);
        cluster.run_for(6 * SECOND)?;
        let commands = send(&mut cluster, HOME.follower, &writes);
        assert_eq!(codes(&mut cluster, commands)?, ["UNAVAILABLE"; 8]);
        cluster.world.heal()?;
        cluster.await_healthy()?;
    }
    leave_one_at_home(&mut cluster, 0)?;
    cluster.run_for(13 * 60 * SECOND - cluster.world.now())?;
    let ids = new_ids(&mut cluster, &writes)?;
    leave_one_at_home(&mut cluster, 1)?;
    cluster.run_for(4 * 60 * SECOND)?;
    assert_eq!(new_ids(&mut cluster, &writes)?, ids);
    cluster.audit()
}

/// In turn, a follower and each leader is the last to hear of the format.
#[test]
fn adds_whose_key_shard_is_away_are_made_once_while_an_upgrade_is_finalised() -> Checked {
    for late in [2, 0, 3, 6] {
        let (mut cluster, followers) = start_with_two_followers(Formats::PREVIOUS.newest)?;
        leave_one_at_home(&mut cluster, 0)?;
        let mut writes = adds_of_each_kind(&mut cluster, 0);
        new_ids(&mut cluster, &writes)?;

        cluster.world.withhold_configs(late);
        cluster.world.allow_format(NEW_FORMAT);
        let config = cluster.world.topology().finalized(NEW_FORMAT).expect("a format may rise");
        let client = cluster.connect(HOME.follower);
        cluster.clients.admin_command(client, &[b"CONFIG.SET", &config.encode()], &mut cluster.world);
        for round in 1..6 {
            writes.extend(adds_of_each_kind(&mut cluster, round));
            for follower in followers {
                send(&mut cluster, follower, &writes);
            }
            cluster.run_for(50 * MS)?;
        }
        cluster.world.release_configs(late);
        cluster.run_for(8 * SECOND)?;

        let ids = new_ids(&mut cluster, &writes)?;
        leave_one_at_home(&mut cluster, 1)?;
        assert_eq!(new_ids(&mut cluster, &writes)?, ids);
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_drained_region_stays_the_home_of_its_new_objects_even_with_its_leader_switched_off() -> Checked {
    let mut cluster = start_with_six_shards(three_regions())?;
    let mut keyed = Vec::new();
    for (round, edit) in [Edit::Drain(0), Edit::Undrain(0)].into_iter().enumerate() {
        let is_drained = matches!(edit, Edit::Drain(_));
        reconfigure(&mut cluster, &[edit], 30 * SECOND)?;
        if is_drained {
            cluster.world.kill(HOME.leader);
            cluster.run_for(6 * SECOND)?;
        }
        for has_key in [false, true] {
            let writes =
                register(&mut cluster, (0..8).map(|n| add(format!("{round} {has_key} {n}"))), has_key);
            let ids = new_ids(&mut cluster, &writes)?;
            let config = cluster.world.config_at(HOME.follower).unwrap();
            for shard in ids.iter().map(|&id| config.shard_of(id)) {
                assert_eq!((config.home(shard), config.primary_region(shard) != 0), (0, is_drained));
            }
            keyed.extend(has_key.then_some((writes, ids)));
        }
        cluster.world.heal()?;
        cluster.await_healthy()?;
    }
    for (writes, ids) in keyed {
        assert_eq!(new_ids(&mut cluster, &writes)?, ids);
    }
    cluster.audit()
}

/// The purges take turns, so the blocks wait in the follower while a shard that was chosen for them leaves its region.
fn add_behind_turns_while_a_home_changes(lists: Id) -> Checked<Vec<Reply>> {
    let mut cluster = start_with_six_shards(with_round_trips(150.0))?;
    let clear = |id| Operation::Purge(PurgeTarget { id, kind: Some(FRIEND.id) });
    let refill = |id| (1..=4).map(move |step| purges::add(id, FRIEND, id + step, "refill"));
    let turns = (1..=lists).flat_map(|id| [clear(id)].into_iter().chain(refill(id)));
    let blocks = (100..108).map(|n| block([add(n.to_string()), purges::add(lists, FRIEND, n, "last")]));
    let mut writes = register(&mut cluster, turns, false);
    writes.extend(register(&mut cluster, blocks, true));
    let commands = send(&mut cluster, HOME.follower, &writes);
    reconfigure(&mut cluster, &[Edit::Home(KEY_SHARDS[0], 1)], 5 * SECOND)?;
    commands.into_iter().map(|command| cluster.reply(command)).collect()
}

#[test]
#[ignore = "a known issue"]
fn a_write_with_a_new_id_is_made_although_its_shard_changes_its_home_while_it_waits() -> Checked {
    let has_left = |reply: &&Reply| matches!(reply, Reply::Error(why) if why.contains("changed its home"));
    for lists in 4..=10 {
        let replies = add_behind_turns_while_a_home_changes(lists)?;
        assert_eq!(replies.iter().find(has_left), None, "the defect: a write is refused with no fault");
    }
    Ok(())
}
