use liana_graph::command::Operation;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::cast::*;

/// Keys are dropped an era of seven minutes at a time, so this one is written just before an era ends.
#[test]
fn a_retry_takes_effect_once_after_five_minutes_a_failover_and_a_jump_of_every_clock() -> Checked {
    let (mut cluster, _) = begin(three_regions())?;
    cluster.run_for(415 * SECOND)?;
    let add = cluster.model.ledger.enter(Operation::Add { kind: "post".into(), data: "once".into() }, true);
    let send = |cluster: &mut Cluster, client| cluster.send_write(client, add.expect("it is new"), None);
    let first = cluster.call(HOME.follower, send)?;

    cluster.world.kill(HOME.leader);
    cluster.world.nodes().into_iter().for_each(|node| cluster.world.set_clock(node, 3_600_000_000));
    cluster.run_for(299 * SECOND)?;

    let again = cluster.call(HOME.follower, send)?;
    assert_eq!(again.parts()[..2], first.parts()[..2]);
    cluster.audit()
}

#[test]
fn a_refused_write_is_not_sent_again_once_a_later_one_has_gone_ahead() -> Checked {
    let (mut cluster, id) = begin(three_regions())?;
    let client = cluster.connect(FAR.follower);
    let send = |cluster: &mut Cluster, data: &str| {
        let write = cluster.model.ledger.enter(put(id, data), false).expect("it is new");
        let ticket = cluster.send_write(client, write, None);
        cluster.keep(ticket)
    };

    // The first write fills the link to home, so the second is refused. The third leaves before that is known.
    cluster.world.congest(FAR.leader, Some(0));
    cluster.world.cut(&[FAR.leader], &[FAR.follower]);
    cluster.world.pause(FAR.leader);
    let [_, second] = ["first", "second"].map(|data| send(&mut cluster, data));
    cluster.run_for(5 * MS)?;
    cluster.world.resume(FAR.leader);
    cluster.run_for(5 * MS)?;
    cluster.world.congest(FAR.leader, None);
    let third = send(&mut cluster, "third");
    cluster.run_for(5 * MS)?;
    cluster.world.mend_all();

    assert_eq!(cluster.reply(third)?.code(), None);
    assert_eq!(gist(cluster.reply(second)?), "UNAVAILABLE");
    assert_eq!(gist(cluster.read(FAR.follower, get_fresh(id))?), "third");
    Ok(())
}
