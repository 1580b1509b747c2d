//! Promise 11. In each story one shard has applied a block, and a paused leader keeps another from doing so.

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
