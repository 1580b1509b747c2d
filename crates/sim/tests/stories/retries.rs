use liana_graph::command::Operation;
use liana_sim::{Checked, SECOND};

use crate::cast::*;

/// Keys are dropped an era of seven minutes at a time, so this one is written just before an era ends.
#[test]
fn a_retry_takes_effect_once_after_five_minutes_a_failover_and_a_jump_of_every_clock() -> Checked {
    let (mut cluster, _) = begin(three_regions())?;
    cluster.run_for(415 * SECOND)?;
    let add = cluster.model.ledger.enter(Operation::Add { kind: "post".into(), data: "once".into() }, true);
    let send =
        |cluster: &mut liana_sim::Cluster, client| cluster.send_write(client, add.expect("it is new"), None);
    let first = cluster.call(HOME.follower, send)?;

    cluster.world.kill(HOME.leader);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 3_600_000_000));
    cluster.run_for(299 * SECOND)?;

    let again = cluster.call(HOME.follower, send)?;
    assert_eq!(again.parts()[..2], first.parts()[..2]);
    cluster.audit()
}
