//! The commit of an isolated block: its waits, its contention, and its failures.

use liana_model::cluster::Survive;
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId};
use liana_sim::clients::Reply;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};
use liana_store::engine::MemoryEngine;

use crate::damage_fixtures::*;
use crate::fixtures::*;
use crate::isolated_fixtures::*;

fn time_of(cluster: &mut Cluster, follower: NodeId, text: &str) -> Checked<Micros> {
    let began = cluster.world.now();
    let command = send_from(cluster, follower, text)?;
    succeed(cluster, [command])?;
    let time = cluster.world.now() - began;
    cluster.run_for(SECOND)?;
    Ok(time)
}

/// The time is virtual, so this counts round trips.
#[test]
fn in_five_regions_isolation_adds_at_most_half_to_the_wait_for_two_shards_and_nothing_to_that_for_a_pair()
-> Checked {
    let (mut cluster, _) = start(Setup::standard(5, Survive::Region))?;
    let (mut objects, mut pairs) = ([0; 2], [0; 2]);
    for (first, second) in
        (0..5).flat_map(|first| (0..5).map(move |second| (first, second))).filter(|it| it.0 != it.1)
    {
        let a = next_id(&cluster, first, 0);
        let (b, partner) =
            (next_id(&cluster, second, a), partners(&cluster, a, second, first).next().unwrap());
        for follower in [1, 5, 9] {
            for (kind, option) in ["", "ISOLATED"].into_iter().enumerate() {
                objects[kind] += time_of(
                    &mut cluster,
                    follower,
                    &format!("OBJ.PUT {a} note x {option}; OBJ.PUT {b} note x"),
                )?;
                let both_ways =
                    format!("LINK.ADD {a} follows {partner} {option}; LINK.ADD {partner} follows {a}");
                pairs[kind] += time_of(&mut cluster, follower, &both_ways)?;
            }
        }
    }
    assert!(
        objects[1] * 100 <= objects[0] * 150 && pairs[1] * 100 <= pairs[0] * 102,
        "{objects:?} {pairs:?}"
    );
    Ok(())
}

#[test]
fn two_blocks_that_hold_what_the_other_wants_are_both_made_without_a_timeout() -> Checked {
    let (mut cluster, [a, b, _]) = start(sole_voters())?;
    // A link makes its ordering shard the opener.
    let partner = partners(&cluster, b, 2, 1).next().unwrap();
    let first = send(&mut cluster, &format!("OBJ.PUT {a} note 1 ISOLATED; OBJ.PUT {b} note 1"))?;
    let second = format!("OBJ.PUT {a} note 2 ISOLATED; OBJ.PUT {b} note 2; LINK.ADD {b} follows {partner}");
    let (second, began) = (send_from(&mut cluster, NEAR.follower, &second)?, cluster.world.now());
    succeed(&mut cluster, [first, second])?;
    assert!(cluster.world.now() < began + SECOND);
    assert_eq!(data(&mut cluster, a)?, data(&mut cluster, b)?);
    assert_nothing_is_held(&mut cluster)
}

/// Each client reads both versions, and writes both objects if they have not changed. It tries until it has succeeded.
#[test]
fn fifty_clients_that_transfer_between_two_objects_all_finish() -> Checked {
    let (mut cluster, [a, b, _]) = start(three_regions())?;
    call(&mut cluster, &format!("OBJ.PUT {a} account 1000; OBJ.PUT {b} account 1000"))?;
    let followers = [HOME, NEAR, FAR].map(|region| region.follower);
    let mut clients = Vec::from_iter(
        (0..50).map(|n: i64| (cluster.connect(followers[n as usize % 3]), if n % 2 == 0 { n } else { -n })),
    );
    for _ in 0..50 {
        let state = call(&mut cluster, &format!("READ OBJ {a} OBJ {b} FRESH"))?;
        let update = |id: Id, state: &Reply, change: i64| {
            let balance = data_or_error(state.clone()).parse::<i64>().unwrap() + change;
            format!("OBJ.UPDATE {id} {balance} IFVERSION {}", number(&state.parts()[0]))
        };
        let mut commands = Vec::new();
        for &(client, amount) in &clients {
            let mut writes = [update(a, &state.parts()[0], -amount), update(b, &state.parts()[1], amount)];
            writes.rotate_left(usize::from(amount < 0));
            commands.push(send_on(&mut cluster, client, &writes.join(";")));
        }
        let mut codes = Vec::new();
        for command in commands {
            codes.push(cluster.reply(command)?.code().map(String::from));
        }
        assert_eq!(
            codes.iter().filter(|code| code.as_deref() == Some("CONFLICT")).count(),
            clients.len() - 1,
            "{codes:?}"
        );
        clients.remove(codes.iter().position(Option::is_none).expect("one of the blocks is made"));
    }
    assert_eq!([data(&mut cluster, a)?, data(&mut cluster, b)?], ["1025", "975"]);
    assert_nothing_is_held(&mut cluster)
}

#[test]
fn fifty_blocks_that_raise_the_same_two_counters_take_turns_in_the_order_of_their_arrival() -> Checked {
    let (mut cluster, [a, b, _]) = start(sole_voters())?;
    let mut commands = Vec::new();
    for ids in [[a, b], [b, a]].iter().cycle().take(50) {
        commands
            .push(send(&mut cluster, &ids.map(|id| format!("LINK.INCR {id} tally 0 1 ISOLATED")).join(";"))?);
    }
    for (command, turn) in commands.into_iter().zip(1..) {
        let reply = cluster.reply(command)?;
        assert_eq!(
            Vec::from_iter(reply.parts().iter().map(|write| number(&write.parts()[0]))),
            [turn; 2],
            "{reply:?}"
        );
    }
    Ok(())
}

#[test]
fn a_links_later_delete_does_not_overtake_a_commit_that_comes_slowly_from_the_decider() -> Checked {
    let (mut cluster, [a, b, _]) = start(sole_voters())?;
    let far = partners(&cluster, a, 2, 0).next().unwrap();
    cluster.world.block_packets(&[NEAR.leader], &[FAR.leader]);
    let block = send(&mut cluster, &format!("LINK.ADD {a} follows {far} ISOLATED; OBJ.PUT {b} note block"))?;
    let delete = send(&mut cluster, &format!("LINK.DEL {a} follows {far}"))?;
    cluster.run_for(400 * MS)?;
    cluster.world.reconnect_all();
    succeed(&mut cluster, [block, delete])?;
    assert_nothing_is_held(&mut cluster)?;
    assert_eq!((count(&mut cluster, a, "follows")?, count(&mut cluster, far, "followed_by")?), (0, 0));
    Ok(())
}

#[test]
fn whenever_a_leader_loses_its_disk_in_the_commit_the_retry_leaves_the_block_made_once() -> Checked {
    for (region, delay) in
        [HOME, NEAR, FAR].into_iter().flat_map(|region| [40, 120, 200, 280].map(|delay| (region, delay)))
    {
        let (mut cluster, ids) = start(three_regions())?;
        let block = String::from_iter(ids.map(|id| format!("LINK.INCR {id} tally 0 1 ISOLATED ONCE key;")));
        let mut attempt = send(&mut cluster, &block)?;
        cluster.run_for(delay * MS)?;
        cluster.world.swap_disk(region.leader, MemoryEngine::default());
        for _ in 0..5 {
            if cluster.reply(attempt)?.code().is_some() {
                cluster.run_for(SECOND)?;
            }
            attempt = send(&mut cluster, &block)?;
        }
        succeed(&mut cluster, [attempt])?;
        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert_nothing_is_held(&mut cluster)?;
        ids.into_iter().try_for_each(|id| tally(&mut cluster, id).map(|count| assert_eq!(count, 1)))?;
    }
    Ok(())
}

#[test]
fn a_lock_whose_commit_a_recovery_has_lost_is_released_with_no_further_operator() -> Checked {
    let (mut cluster, [a, b, _]) = start(sole_voters())?;
    send(&mut cluster, &format!("OBJ.PUT {a} note block ISOLATED; OBJ.PUT {b} note block"))?;
    // This copy has the lock. The commit is delivered and trimmed afterwards, and so never comes again.
    let locked = back_up(&cluster, &[HOME.leader]);
    cluster.run_for(2 * SECOND)?;
    restore_old_disks(&mut cluster, locked)?;
    cluster.run_for(5 * SECOND)?;
    let nodes = cluster.world.nodes();
    for shard in cluster.lost_shards(&nodes) {
        let copy = find_copy(&cluster, HOME.leader, shard, CopyState::Live).expect("the copy is intact");
        cluster.recover(shard, (HOME.leader, copy), &nodes)?;
    }
    cluster.await_healthy()?;
    assert_nothing_is_held(&mut cluster)?;
    assert_eq!([data(&mut cluster, a)?, data(&mut cluster, b)?], ["nil", "block"]);
    assert_eq!(call(&mut cluster, &format!("OBJ.PUT {a} note later"))?.code(), None);
    Ok(())
}

#[test]
fn three_hundred_pipelined_follows_that_raise_one_counter_are_made_in_their_order() -> Checked {
    follow_many(300, "")?;
    follow_many(300, "ONCE key")
}

/// One whose link the counter's shard orders holds the counter until the inverse is locked. So only about seventy fit in the time.
#[test]
fn fifty_five_pipelined_follows_that_are_isolated_are_made_in_their_order() -> Checked {
    follow_many(55, "ISOLATED")?;
    follow_many(55, "ISOLATED ONCE key")
}

/// Every seventh is blocked, and the last are unfollowed by the same pipeline.
fn follow_many(blocks: u64, options: &str) -> Checked {
    let end = 1000 + blocks;
    let mut setup = three_regions();
    setup.spec.shards = 6;
    setup.spec.rtt_ms.iter_mut().flatten().filter(|rtt| **rtt > 0.0).for_each(|rtt| *rtt = 80.0);
    let (mut cluster, [_, user, _]) = start(setup)?;
    call(
        &mut cluster,
        &String::from_iter((1000..end).step_by(7).map(|other| format!("LINK.ADD {other} follows {user};"))),
    )?;
    let client = cluster.connect(HOME.follower);
    let follow = |other| {
        format!(
            "LINK.CHECK {user} followed_by {other} ABSENT; LINK.ADD {user} follows {other}; LINK.INCR {user} tally 0 1 {options}"
        )
    };
    let follows = Vec::from_iter((1000..end).map(|other| send_on(&mut cluster, client, &follow(other))));
    let unfollows = [end - 2, end - 1]
        .map(|other| send_on(&mut cluster, client, &format!("LINK.DEL {user} follows {other}")));
    let mut made = 0;
    for (place, command) in follows.into_iter().enumerate() {
        let reply = cluster.reply(command)?;
        assert_eq!(reply.code(), (place % 7 == 0).then_some("CONFLICT"), "block {place}: {reply:?}");
        made += u64::from(reply.code().is_none());
        assert!(
            reply.parts().get(2).is_none_or(|increment| number(&increment.parts()[0]) == made),
            "block {place}: {reply:?}"
        );
    }
    succeed(&mut cluster, unfollows)?;
    if options.contains("ONCE") {
        // The retries come alone, and then as another pipeline.
        for other in [1001, 1030, 1031, 1032, end - 2] {
            assert_eq!(call(&mut cluster, &follow(other))?.code(), None);
        }
        let retries = Vec::from_iter((end - blocks / 3..end).filter(|other| other % 7 != 1000 % 7));
        let retries =
            Vec::from_iter(retries.into_iter().map(|other| send_on(&mut cluster, client, &follow(other))));
        succeed(&mut cluster, retries)?;
    }
    assert_eq!((tally(&mut cluster, user)?, count(&mut cluster, user, "follows")?), (made, made - 2));
    assert_nothing_is_held(&mut cluster)
}

/// The retries come from other regions, while the first attempts may still be running, and in another order.
#[test]
fn whenever_a_leader_loses_its_disk_under_a_line_with_keys_the_retries_leave_each_block_made_once() -> Checked
{
    let moments = [HOME, NEAR, FAR]
        .into_iter()
        .flat_map(|region| [100, 400, 700, 1000, 1400].map(|delay| (region, delay)));
    for (region, delay) in moments {
        let (mut cluster, [_, user, _]) = start(three_regions())?;
        let follow = |other: &u64| {
            format!(
                "LINK.CHECK {other} tally 0 ABSENT; LINK.ADD {user} follows {other}; LINK.INCR {user} tally 0 1 ONCE key"
            )
        };
        let mut unmade = Vec::from_iter(1000..1040);
        let send_all = |cluster: &mut Cluster, follower, others: &[u64]| {
            let client = cluster.connect(follower);
            Vec::from_iter(others.iter().map(|other| send_on(cluster, client, &follow(other))))
        };
        let first = send_all(&mut cluster, HOME.follower, &unmade);
        cluster.run_for(delay * MS)?;
        cluster.world.swap_disk(region.leader, MemoryEngine::default());
        for follower in [FAR.follower, NEAR.follower, HOME.follower].into_iter().cycle().take(12) {
            unmade.reverse();
            let retries = send_all(&mut cluster, follower, &unmade);
            let replies =
                retries.into_iter().map(|retry| cluster.reply(retry)).collect::<Checked<Vec<_>>>()?;
            let mut has_failed = replies.iter().map(|reply| reply.code().is_some());
            unmade.retain(|_| has_failed.next() == Some(true));
            cluster.run_for(SECOND)?;
        }
        assert_eq!(unmade, [0; 0]);
        first.into_iter().try_for_each(|attempt| cluster.reply(attempt).map(drop))?;
        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert_nothing_is_held(&mut cluster)?;
        assert_eq!((tally(&mut cluster, user)?, count(&mut cluster, user, "follows")?), (40, 40));
    }
    Ok(())
}
