//! Leaders stop gracefully in turn, exit, and take their shards back, under pipelines of dependent writes.

use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, mix64};
use liana_sim::clients::{CommandId, LIKED_BY, LIKES};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use super::assert_all_succeed;
use crate::blocks::block;
use crate::fixtures::*;
use crate::pipelines::{register, send};

/// Most leaders lack a copy of most shards, so their deliveries go through another leader, and the receipts come back that way.
#[test]
fn no_write_fails_while_the_leaders_that_forward_its_parts_restart() -> Checked {
    let spec = ClusterSpec { shards: 6, ..ClusterSpec::uniform(3, 3, 1, Survive::Node) };
    let mut cluster = Cluster::ready(Setup { spec, workers: 2, ..three_regions() })?;
    cluster.clients.allow_failures();
    let mut sent = Vec::new();
    for leader in cluster.world.tier(Role::Leader).into_iter().take(3) {
        cluster.world.begin_shutdown(leader);
        write_until(&mut cluster, &mut sent, |it| it.world.is_ready_to_stop(leader))?;
        cluster.world.kill(leader);
        let stopped_at = cluster.world.now();
        write_until(&mut cluster, &mut sent, |it| it.world.now() > stopped_at + 500 * MS)?;
        cluster.world.start(leader)?;
        write_until(&mut cluster, &mut sent, |it| it.health_problem().is_none())?;
    }
    assert_all_succeed(&mut cluster, sent)
}

fn write_until(
    cluster: &mut Cluster,
    sent: &mut Vec<CommandId>,
    is_done: impl Fn(&Cluster) -> bool,
) -> Checked {
    let (began, followers) = (cluster.world.now(), cluster.world.tier(Role::Follower));
    while !is_done(cluster) {
        assert!(cluster.world.now() < began + 15 * SECOND, "the restart is stuck");
        let first = sent.len() as Id + 1;
        let writes = register(cluster, (first..first + 4).map(|number| random_write(first, number)), false);
        sent.extend(send(cluster, followers[mix64(first) as usize % followers.len()], &writes));
        cluster.run_for(25 * MS)?;
    }
    Ok(())
}

/// A put, a link or a block of both, among the three ids from `first` on.
fn random_write(first: Id, number: u64) -> Operation {
    let draw = |which: u64, choices| mix64(8 * number + which) % choices;
    let (id1, id2) = (first + draw(0, 3), first + (draw(0, 3) + 1 + draw(1, 2)) % 3);
    let edit = LinkEdit::Add { time: None, data: number.to_string().into() };
    let link = Operation::Link { id1, kind: [LIKES, LIKED_BY][draw(2, 2) as usize], id2, edit };
    let object = put(first + draw(3, 3), number);
    match draw(4, 3) {
        0 => object,
        1 => link,
        _ => block([object, link]),
    }
}
