//! A block's coordinator is recovered from an intact copy that lacks the block, while another shard keeps its part.

use liana_model::Id;
use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_sim::{Checked, Cluster, SECOND};

use crate::blocks::block;
use crate::damage_fixtures::*;
use crate::fixtures::*;

/// Returns the block, and its ids on the coordinator and on the healthy shard, where a later write has replaced its part.
fn lose_block(format: Format) -> Checked<(Cluster, usize, [Id; 2])> {
    let (mut cluster, home) = start_cluster(in_format(format, voter_and_learner()))?;
    let near = cluster.ids_on(1).next().expect("ids do not run out");
    save(&mut cluster, HOME.follower, put(home, "old"))?;
    cluster.run_for(SECOND)?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    let write = cluster.model.registry.register(block([home, near].map(|id| put(id, "block"))), true);
    let write = write.expect("the write is new");
    let reply = cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, None))?;
    assert_eq!(reply.code(), None);
    save(&mut cluster, HOME.follower, put(near, "later"))?;

    restore_old_disks(&mut cluster, old_disk)?;
    assert_refuses(&mut cluster, home)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Live)?;
    assert_eq!(fresh_data(&mut cluster, [home, near])?, ["old", "later"]);
    cluster.model.registry.lose_effect(write);
    Ok((cluster, write, [home, near]))
}

fn fresh_data(cluster: &mut Cluster, ids: [Id; 2]) -> Checked<Vec<String>> {
    ids.into_iter().map(|id| cluster.read(HOME.follower, get_fresh(id)).map(data_or_error)).collect()
}

fn retry_twice(format: Format) -> Checked<Vec<String>> {
    let (mut cluster, write, ids) = lose_block(format)?;
    for _ in 0..2 {
        let reply = cluster.call(HOME.follower, |cluster, client| cluster.send_write(client, write, None))?;
        assert_eq!(reply.code(), None);
    }
    fresh_data(&mut cluster, ids)
}

#[test]
fn the_retry_of_a_lost_block_makes_only_the_part_that_was_lost() -> Checked {
    assert_eq!(retry_twice(Format::FLEET)?, ["block", "later"]);
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn in_format_10_the_retry_of_a_lost_block_makes_only_the_part_that_was_lost() -> Checked {
    assert_eq!(retry_twice(Format::SAFEGUARDS)?, ["block", "later"], "the defect");
    Ok(())
}

#[test]
fn the_retry_of_a_lost_block_is_not_delegated_to_a_shard_that_would_take_it_for_new() -> Checked {
    let (mut cluster, retry, ids) = lose_block(Format::FLEET)?;
    let other = cluster.ids_on(1).nth(1).expect("ids do not run out");
    let ahead = cluster.model.registry.register(block([put(other, "ahead"), put(ids[0], "ahead")]), false);
    let client = cluster.connect(HOME.follower);
    cluster.send_write(client, ahead.expect("the write is new"), None);
    let command = cluster.send_write(client, retry, None);
    assert_eq!(cluster.reply(command)?.code(), None);
    assert_eq!(fresh_data(&mut cluster, ids)?, ["block", "later"]);
    cluster.audit()
}
