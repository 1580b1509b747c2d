//! What waits for an isolated block. In most of these stories, the block holds its locks because the [`FAR`] shard is paused.

use liana_model::{Id, ShardId};
use liana_sim::clients::CommandId;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;
use crate::isolated_fixtures::*;

/// Sends a block that has these writes, and that also puts the far id.
fn hold(cluster: &mut Cluster, writes: &str, far: Id) -> Checked<CommandId> {
    cluster.world.pause(FAR.leader);
    send(cluster, &format!("{writes}; OBJ.PUT {far} note block ISOLATED"))
}

/// Demands that the commands wait for the far shard, and then succeed.
fn release(cluster: &mut Cluster, commands: &[CommandId]) -> Checked {
    cluster.run_for(300 * MS)?;
    assert!(!commands.iter().any(|&command| is_answered(cluster, command)));
    cluster.world.resume(FAR.leader);
    succeed(cluster, commands.iter().copied())?;
    assert_nothing_is_held(cluster)
}

#[test]
fn a_write_follows_the_block_that_holds_its_object_and_a_read_does_not_wait() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let block = hold(&mut cluster, &format!("OBJ.PUT {a} note block IFVERSION 0"), c)?;
    let write = send(&mut cluster, &format!("OBJ.PUT {a} note later"))?;
    assert_eq!(data(&mut cluster, a)?, "nil");
    release(&mut cluster, &[block, write])?;
    assert_eq!(data(&mut cluster, a)?, "later");
    Ok(())
}

#[test]
fn a_plain_blocks_part_follows_the_block_that_holds_its_link() -> Checked {
    let (mut cluster, [a, b, c]) = start(sole_voters())?;
    let fan = partners(&cluster, a, 1, 0).next().unwrap();
    let block = hold(&mut cluster, &format!("LINK.ADD {fan} follows {a} NX"), c)?;
    let plain = send(&mut cluster, &format!("OBJ.PUT {b} note plain; LINK.DEL {fan} follows {a}"))?;
    release(&mut cluster, &[block, plain])?;
    assert_eq!((count(&mut cluster, a, "followed_by")?, count(&mut cluster, fan, "follows")?), (0, 0));
    Ok(())
}

#[test]
fn a_delete_waits_for_a_check() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    call(&mut cluster, &format!("OBJ.PUT {a} note old"))?;
    let block = hold(&mut cluster, &format!("OBJ.CHECK {a} EXISTS"), c)?;
    let delete = send(&mut cluster, &format!("OBJ.DEL {a}"))?;
    release(&mut cluster, &[block, delete])
}

#[test]
fn a_pipeline_keeps_its_order_behind_a_block_that_waits() -> Checked {
    let (mut cluster, [a, b, c]) = start(sole_voters())?;
    let block = hold(&mut cluster, &format!("OBJ.PUT {a} note block"), c)?;
    let client = cluster.connect(HOME.follower);
    let first = send_on(&mut cluster, client, &format!("OBJ.PUT {a} note first; OBJ.PUT {b} note first"));
    let second = send_on(&mut cluster, client, &format!("OBJ.PUT {b} note second"));
    release(&mut cluster, &[block, first, second])?;
    assert_eq!(data(&mut cluster, b)?, "second");
    Ok(())
}

#[test]
fn a_pipeline_keeps_its_order_behind_its_own_isolated_block() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let block = hold(&mut cluster, &format!("OBJ.PUT {a} note block"), c)?;
    let client = cluster.connect(HOME.follower);
    let first =
        send_on(&mut cluster, client, &format!("OBJ.PUT {a} note first ISOLATED; OBJ.PUT {c} note first"));
    let second = send_on(&mut cluster, client, &format!("OBJ.PUT {a} note second"));
    release(&mut cluster, &[block, first, second])?;
    assert_eq!(data(&mut cluster, a)?, "second");
    Ok(())
}

#[test]
fn a_purge_waits_for_a_block_that_adds_to_its_list_and_deletes_that_link() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let post = next_id(&cluster, 0, a);
    let block = hold(&mut cluster, &format!("OBJ.PUT {a} note block; LINK.ADD {post} tally 1"), c)?;
    let purge = send(&mut cluster, &format!("OBJ.PURGE {post}"))?;
    release(&mut cluster, &[block, purge])?;
    cluster.run_for(SECOND)?;
    assert_eq!(count(&mut cluster, post, "tally")?, 0);
    Ok(())
}

#[test]
fn a_clear_that_has_begun_leaves_a_checked_link_until_the_block_has_ended() -> Checked {
    let mut setup = sole_voters();
    setup.leader.purge_links_per_tick = 3;
    let (mut cluster, [a, _, c]) = start(setup)?;
    call(&mut cluster, &String::from_iter((1..=12).map(|id2| format!("LINK.ADD {a} tally {id2};"))))?;
    send(&mut cluster, &format!("LINK.CLEAR {a} tally"))?;
    let block = hold(&mut cluster, &format!("OBJ.PUT {a} note block; LINK.CHECK {a} tally 12 EXISTS"), c)?;
    cluster.run_for(SECOND)?;
    assert_eq!(count(&mut cluster, a, "tally")?, 1);
    release(&mut cluster, &[block])?;
    cluster.run_for(SECOND)?;
    assert_eq!(count(&mut cluster, a, "tally")?, 0);
    Ok(())
}

#[test]
fn a_blocks_last_piece_passes_the_purge_that_waits_for_its_first() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    call(&mut cluster, &format!("OBJ.PUT {a} note old"))?;
    let near = partners(&cluster, a, 1, 0).next().unwrap();
    let far = partners(&cluster, a, 2, 2).find(|&far| far > near).unwrap();
    let block = hold(
        &mut cluster,
        &format!("OBJ.CHECK {a} EXISTS; LINK.ADD {a} follows {near}; LINK.ADD {a} follows {far}"),
        c,
    )?;
    let purge = send(&mut cluster, &format!("OBJ.PURGE {a}"))?;
    release(&mut cluster, &[block, purge])?;
    cluster.run_for(SECOND)?;
    assert_eq!((count(&mut cluster, a, "follows")?, count(&mut cluster, far, "followed_by")?), (0, 0));
    Ok(())
}

#[test]
fn a_limit_and_a_refusal_wait_for_the_inverse_of_the_link_that_they_have_seen() -> Checked {
    let (mut cluster, [a, ..]) = start(sole_voters())?;
    let (far, near) =
        (partners(&cluster, a, 2, 0).next().unwrap(), partners(&cluster, a, 0, 0).next().unwrap());
    cluster.world.pause(FAR.leader);
    let add = send(&mut cluster, &format!("LINK.ADD {a} follows {far}"))?;
    let check = send(&mut cluster, &format!("LINK.CHECK {a} follows {far} ABSENT ISOLATED;"))?;
    let join = send(&mut cluster, &format!("LINK.ADD {a} follows {near} LIMIT 1"))?;
    cluster.run_for(300 * MS)?;
    assert!(!is_answered(&cluster, check) && !is_answered(&cluster, join));
    release(&mut cluster, &[add])?;
    assert_eq!(
        (cluster.reply(check)?.code(), cluster.reply(join)?.code()),
        (Some("CONFLICT"), Some("CONFLICT"))
    );
    Ok(())
}

#[test]
fn a_retry_joins_the_block_that_is_undecided() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let writes = format!("OBJ.PUT {a} note block; LINK.INCR {a} tally 0 1 ONCE key");
    let attempts = [hold(&mut cluster, &writes, c)?, hold(&mut cluster, &writes, c)?];
    release(&mut cluster, &attempts)?;
    assert_eq!(tally(&mut cluster, a)?, 1);
    Ok(())
}

#[test]
fn while_the_decider_is_away_the_status_names_it_and_only_the_locked_item_is_refused() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let block = hold(&mut cluster, &format!("OBJ.PUT {a} note block"), c)?;
    assert_eq!(call(&mut cluster, &format!("OBJ.PUT {a} note refused"))?.code(), Some("UNAVAILABLE"));
    let other = next_id(&cluster, 0, a);
    assert_eq!(call(&mut cluster, &format!("OBJ.PUT {other} note free"))?.code(), None);
    assert_eq!(cluster.reply(block)?.code(), Some("UNKNOWN"));
    cluster.run_for(SECOND)?;
    let problems = cluster.world.status(&[HOME.leader, NEAR.leader]).problems;
    let is_named = |line: &String| {
        line.starts_with("shard 0: isolated blocks") && line.ends_with("until shard 2 can be reached")
    };
    assert!(problems.iter().any(is_named), "{problems:?}");

    cluster.world.resume(FAR.leader);
    assert_nothing_is_held(&mut cluster)?;
    cluster.await_healthy()?;
    assert_eq!([data(&mut cluster, a)?, data(&mut cluster, c)?], ["block"; 2]);
    Ok(())
}

#[test]
fn an_object_whose_ttl_an_undecided_block_will_cancel_is_never_seen_absent() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    call(&mut cluster, &format!("OBJ.PUT {a} note old TTL 500"))?;
    hold(&mut cluster, &format!("OBJ.PUT {a} note block"), c)?;
    cluster.run_for(8 * SECOND)?;
    assert_eq!(data(&mut cluster, a)?, "old");
    cluster.world.resume(FAR.leader);
    assert_nothing_is_held(&mut cluster)?;
    cluster.await_healthy()?;
    assert_eq!(data(&mut cluster, a)?, "block");
    Ok(())
}

/// Locks an item, and has 50 writes a second wait for it. Returns whether another write had to wait too. That comes only every two
/// seconds, which is too seldom to show that the shard has no queue.
fn waits_beside(cluster: &mut Cluster, locked: &str, other: &str, far: Id) -> Checked<bool> {
    hold(cluster, locked, far)?;
    for _ in 0..8 {
        let write = send(cluster, other)?;
        for sent in 1..=100 {
            send(cluster, locked)?;
            cluster.run_for(10 * MS)?;
            if sent == 20 && !is_answered(cluster, write) {
                return Ok(true);
            }
        }
        succeed(cluster, [write])?;
    }
    Ok(false)
}

/// Adds a link from an id of the first shard, which orders it, to one of the given shard.
fn link_to(cluster: &Cluster, id: Id, shard: ShardId) -> String {
    format!("LINK.ADD {id} follows {}", partners(cluster, id, shard, 0).next().unwrap())
}

#[test]
fn writes_that_wait_for_a_lock_do_not_hold_back_their_shards_others() -> Checked {
    for (locks_link, adds_link) in [(false, false), (false, true), (true, false)] {
        let (mut cluster, [a, _, c]) = start(sole_voters())?;
        let [locked, other] = [(a, locks_link), (next_id(&cluster, 0, a), adds_link)].map(|(id, is_link)| {
            if is_link { link_to(&cluster, id, 1) } else { format!("OBJ.PUT {id} note text") }
        });
        assert!(!waits_beside(&mut cluster, &locked, &other, c)?, "{other} waits beside {locked}");
    }
    Ok(())
}

#[test]
fn nor_do_such_links_hold_back_others_between_the_same_shards() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let [locked, other] = [a, next_id(&cluster, 0, a)].map(|id| link_to(&cluster, id, 1));
    assert!(!waits_beside(&mut cluster, &locked, &other, c)?, "{other} waits beside {locked}");
    Ok(())
}
