//! Between a recovery and the repair of the links, the recovered shard may lack its side of a link that it orders.

use liana_model::command::{LinkEdit, Operation};
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId, ShardId};
use liana_sim::clients::{FRIEND, LIKES};
use liana_sim::{Checked, Cluster, SECOND};

use crate::blocks::block;
use crate::damage_fixtures::*;
use crate::fixtures::*;

/// Its voter is at [`NEAR`]. The catalog's is at [`HOME`].
const RECOVERED: ShardId = 1;

fn link((id1, id2): (Id, Id), edit: LinkEdit) -> Operation {
    Operation::Link { id1, kind: FRIEND, id2, edit }
}

fn nx(time: u64) -> LinkEdit {
    LinkEdit::AddWith { time: Some(time), data: time.to_string().into(), if_absent: true, keep: None }
}

/// Returns a link whose named list is on [`SHARD`], and which [`RECOVERED`] orders.
fn start() -> Checked<(Cluster, (Id, Id))> {
    let (mut cluster, home) = start_cluster(voter_and_learner())?;
    let topology = cluster.world.topology().clone();
    let is_ordered_there = |&id: &Id| topology.shards_for_link(home, FRIEND, id).0 == RECOVERED;
    let ends = (home, cluster.ids_on(RECOVERED).find(is_ordered_there).expect("ids do not run out"));
    save(&mut cluster, HOME.follower, link(ends, nx(1)))?;
    cluster.run_for(5 * SECOND)?;
    cluster.clients.allow_failures();
    Ok((cluster, ends))
}

fn lose_ordering_side(cluster: &mut Cluster, reachable: &[NodeId]) -> Checked {
    wipe(cluster, &[NEAR.leader])?;
    cluster.run_for(5 * SECOND)?;
    let copy = find_copy(cluster, NEAR.leader, RECOVERED, CopyState::Rebuilding).expect("the copy is empty");
    cluster.recover(RECOVERED, (NEAR.leader, copy), reachable)?;
    cluster.run_for(10 * SECOND)
}

fn assert_refused(cluster: &mut Cluster, ends: (Id, Id), time: u64) -> Checked {
    for (follower, time) in [(HOME.follower, time), (NEAR.follower, time + 5)] {
        let writes = [
            link(ends, nx(time)),
            link(ends, LinkEdit::Retype(LIKES)),
            block([put(ends.0, time), link(ends, nx(time + 1))]),
            block([link(ends, LinkEdit::Check { exists: false }), put(ends.0, time + 1)]),
        ];
        for write in writes {
            cluster.model.registry.forget(&write);
            let reply = format!("{:?}", cluster.write(follower, write)?);
            assert!(reply.contains("UNAVAILABLE") && reply.contains("check --repair"), "{reply}");
        }
    }
    Ok(())
}

#[test]
fn a_shard_that_was_recovered_out_of_the_catalogs_reach_judges_no_link_until_the_repair() -> Checked {
    let (mut cluster, ends) = start()?;
    cluster.world.isolate(&NEAR.nodes());
    lose_ordering_side(&mut cluster, &NEAR.nodes())?;
    cluster.world.reconnect_all();
    cluster.await_healthy()?;
    assert_refused(&mut cluster, ends, 10)?;
    // Nor does a follower that has not yet heard of the shard at all.
    restart_followers(&mut cluster)?;
    cluster.run_for(SECOND)?;
    assert_refused(&mut cluster, ends, 20)?;
    save(&mut cluster, HOME.follower, link((ends.1, ends.0), nx(30)))?;

    assert!(cluster.record_repair()?);
    save(&mut cluster, HOME.follower, link(ends, nx(31)))?;

    let all = cluster.world.nodes();
    lose_ordering_side(&mut cluster, &all)?;
    assert_refused(&mut cluster, ends, 40)
}
