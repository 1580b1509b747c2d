//! Promise 11. In most stories one shard has applied a block, and a paused leader keeps another from doing so.

use liana_model::Id;
use liana_sim::clients::{CommandId, Reply};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;
use crate::isolated_fixtures::*;

/// Leaves a block applied on the first two shards, and still locked on the third.
fn tear(cluster: &mut Cluster, [a, b, c]: [Id; 3], more: &str) -> Checked<CommandId> {
    call(cluster, &format!("READ OBJ {a} OBJ {b} OBJ {c} ATOMIC"))?;
    cluster.world.pause(NEAR.leader);
    let block = send(
        cluster,
        &format!("OBJ.PUT {a} note new ISOLATED; OBJ.PUT {b} note new; OBJ.PUT {c} note new; {more}"),
    )?;
    cluster.run_for(1600 * MS)?;
    cluster.world.pause(FAR.leader);
    cluster.world.resume(NEAR.leader);
    cluster.run_for(600 * MS)?;
    assert_eq!(objects(call(cluster, &format!("READ OBJ {a} OBJ {c}"))?), ["new", "nil"]);
    Ok(block)
}

fn objects(reply: Reply) -> Vec<String> {
    assert_eq!(reply.code(), None, "{reply:?}");
    reply.parts().iter().cloned().map(data_or_error).collect()
}

fn is_refused(cluster: &mut Cluster, items: &str) -> Checked<bool> {
    // After some seconds, the follower holds every read of a shard whose only voter is paused.
    Ok(matches!(call(cluster, &format!("{items} ATOMIC"))?.code(), Some("UNAVAILABLE" | "OVERLOADED")))
}

#[test]
fn a_read_waits_for_the_rest_of_a_block() -> Checked {
    let (mut cluster, ids @ [a, _, c]) = start(sole_voters())?;
    tear(&mut cluster, ids, "")?;
    let read = send(&mut cluster, &format!("READ OBJ {c} OBJ {a} ATOMIC"))?;
    cluster.run_for(100 * MS)?;
    assert!(!is_answered(&cluster, read));
    cluster.world.resume(FAR.leader);
    assert_eq!(objects(cluster.reply(read)?), ["new", "new"]);
    Ok(())
}

#[test]
fn a_block_that_stays_torn_holds_up_only_the_readers_of_its_own_items() -> Checked {
    let (mut cluster, ids @ [a, b, c]) = start(sole_voters())?;
    let other = next_id(&cluster, 2, c);
    tear(&mut cluster, ids, "")?;
    // A block with a new object makes the first shard's ledger forget all.
    for _ in 0..2 {
        assert_eq!(
            objects(call(&mut cluster, &format!("READ OBJ {a} OBJ {b} OBJ {other} ATOMIC"))?),
            ["new", "new", "nil"]
        );
        call(&mut cluster, &format!("OBJ.ADD note x NEAR {a} ISOLATED;"))?;
    }
    assert!(is_refused(&mut cluster, &format!("READ OBJ {a} OBJ {c}"))?);
    Ok(())
}

#[test]
fn a_follower_that_starts_after_a_block_and_its_overwrite_does_not_tear_it() -> Checked {
    let (mut cluster, ids @ [a, _, c]) = start(sole_voters())?;
    tear(&mut cluster, ids, "")?;
    call(&mut cluster, &format!("OBJ.DEL {a}"))?;
    cluster.world.kill(HOME.follower);
    cluster.world.start(HOME.follower)?;
    cluster.run_for(2 * SECOND)?;
    assert_eq!(objects(call(&mut cluster, &format!("READ OBJ {a} OBJ {c}"))?), ["nil", "nil"]);
    assert!(is_refused(&mut cluster, &format!("READ OBJ {a} OBJ {c}"))?);
    Ok(())
}

#[test]
fn a_block_with_a_new_object_counts_as_writing_every_item() -> Checked {
    let (mut cluster, ids @ [a, _, c]) = start(sole_voters())?;
    tear(&mut cluster, ids, &format!("OBJ.ADD note x NEAR {a}"))?;
    assert!(is_refused(&mut cluster, &format!("READ OBJ {a} OBJ {c}"))?);
    cluster.world.resume(FAR.leader);
    assert!(!is_refused(&mut cluster, &format!("READ OBJ {a} OBJ {c}"))?);
    Ok(())
}

#[test]
fn a_plan_does_not_follow_a_link_whose_inverse_is_on_its_way() -> Checked {
    let (mut cluster, [a, ..]) = start(sole_voters())?;
    let star = partners(&cluster, a, 2, 0).next().unwrap();
    let plan = format!("PLAN RANGE {a} follows 0 9 COUNT @1 followed_by");
    cluster.world.pause(FAR.leader);
    send(&mut cluster, &format!("LINK.ADD {a} follows {star} ISOLATED;"))?;
    cluster.run_for(100 * MS)?;
    assert!(is_refused(&mut cluster, &plan)?);
    cluster.world.resume(FAR.leader);
    cluster.run_for(2 * SECOND)?;
    assert!(!is_refused(&mut cluster, &plan)?);
    Ok(())
}

#[test]
fn an_inverse_is_not_shown_before_its_link() -> Checked {
    let (mut cluster, [_, b, _]) = start(sole_voters())?;
    let fan = partners(&cluster, b, 2, 2).next().unwrap();
    let read = format!("READ COUNT {b} followed_by COUNT {fan} follows");
    let counts = |reply: Reply| Vec::from_iter(reply.parts().iter().map(|it| number(&it.parts()[1])));
    call(&mut cluster, &format!("{read} ATOMIC"))?;
    cluster.world.block_packets(&[FAR.leader], &HOME.nodes());
    send_from(&mut cluster, FAR.follower, &format!("LINK.ADD {fan} follows {b} ISOLATED;"))?;
    cluster.run_for(400 * MS)?;
    assert_eq!(counts(call(&mut cluster, &read)?), [1, 0]);
    let atomic = send(&mut cluster, &format!("{read} ATOMIC"))?;
    cluster.world.reconnect_all();
    assert_eq!(counts(cluster.reply(atomic)?), [1, 1]);
    Ok(())
}

/// For twelve seconds, sends each region some blocks and a read at every beat. Demands that all reads are answered, and returns their replies.
fn read_beside_blocks(
    cluster: &mut Cluster,
    beat: u64,
    read: &str,
    mut blocks: impl FnMut() -> Vec<String>,
) -> Checked<Vec<Reply>> {
    let mut reads = Vec::new();
    let mut next_read = cluster.world.now() + 2 * SECOND;
    let end = next_read + 10 * SECOND;
    while cluster.world.now() < end {
        for region in [HOME, NEAR, FAR] {
            for block in blocks() {
                let client = cluster.connect(region.follower);
                send_on(cluster, client, &block);
            }
            cluster.run_for(beat / 3)?;
        }
        if cluster.world.now() > next_read && next_read + 5 * SECOND < end {
            next_read += 300 * MS;
            for region in [HOME, NEAR, FAR] {
                let client = cluster.connect(region.follower);
                reads.push(send_on(cluster, client, read));
            }
        }
    }
    let replies = reads.into_iter().map(|read| cluster.reply(read)).collect::<Checked<Vec<_>>>()?;
    let refused = replies.iter().filter(|reply| reply.code().is_some()).count();
    assert_eq!(refused, 0, "of {} reads", replies.len());
    Ok(replies)
}

#[test]
fn a_wide_read_is_answered_while_blocks_keep_writing_its_objects() -> Checked {
    let (mut cluster, _) = start(sole_voters())?;
    let read = format!("READ{} ATOMIC", String::from_iter((1..=300).map(|id| format!(" OBJ {id}"))));
    let mut number = 0;
    let replies = read_beside_blocks(&mut cluster, 30 * MS, &read, || {
        number += 1;
        let id = number * 7 % 150 + 1;
        vec![format!("OBJ.PUT {id} note {number} ISOLATED; OBJ.PUT {} note {number}", id + 150)]
    })?;
    for objects in replies.into_iter().map(objects) {
        assert_eq!(objects[..150], objects[150..]);
    }
    Ok(())
}

#[test]
fn two_lists_are_read_while_blocks_write_both_without_a_pause() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    let (read, mut number) = (format!("READ COUNT {a} tally COUNT {c} tally ATOMIC"), 0);
    let replies = read_beside_blocks(&mut cluster, 15 * MS, &read, || {
        number += 1;
        vec![format!("LINK.ADD {a} tally {number} ISOLATED; LINK.ADD {c} tally {number}")]
    })?;
    replies.iter().for_each(assert_counts_are_equal);
    Ok(())
}

fn assert_counts_are_equal(reply: &Reply) {
    let [first, second] = [0, 1].map(|place| number(&reply.parts()[place].parts()[1]));
    assert!(first > 0 && first == second, "{reply:?}");
}

#[test]
fn quiet_objects_are_read_while_ledgers_forget_every_block_at_once() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    call(&mut cluster, &format!("OBJ.PUT {a} note quiet; OBJ.PUT {c} note quiet"))?;
    let mut ids = [a, c];
    let others = Vec::from_iter((0..3000).map(|_| {
        ids = [next_id(&cluster, 0, ids[0]), next_id(&cluster, 2, ids[1])];
        ids
    }));
    let mut others = others.into_iter();
    let replies = read_beside_blocks(&mut cluster, 30 * MS, &format!("READ OBJ {a} OBJ {c} ATOMIC"), || {
        let [x, y] = others.next().expect("there are enough");
        vec![format!("OBJ.PUT {x} note x ISOLATED; OBJ.PUT {y} note y; OBJ.ADD note z NEAR {x}")]
    })?;
    replies.into_iter().for_each(|reply| assert_eq!(objects(reply), ["quiet", "quiet"]));
    Ok(())
}

#[test]
fn two_lists_are_read_while_their_shards_apply_blocks_in_different_orders() -> Checked {
    let (mut cluster, [a, _, c]) = start(sole_voters())?;
    // The lowest id's shard opens a block, and the other decides it.
    let high = cluster.ids_on(0).find(|&id| id > 1000).expect("ids do not run out");
    let higher = next_id(&cluster, 2, high);
    let (read, mut number) = (format!("READ COUNT {high} tally COUNT {higher} tally ATOMIC"), 0);
    let replies = read_beside_blocks(&mut cluster, 15 * MS, &read, || {
        number += 1;
        let low = if number % 2 == 0 { a } else { c };
        vec![format!(
            "LINK.ADD {low} tally {number} ISOLATED; LINK.ADD {high} tally {number}; LINK.ADD {higher} tally {number}"
        )]
    })?;
    replies.iter().for_each(assert_counts_are_equal);
    Ok(())
}
