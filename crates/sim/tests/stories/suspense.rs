//! A follower that restarts on an old replica cannot tell slow leaders from a cut.

use liana_graph::Id;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::cast::*;

/// The far region has been down while "before" became "during".
fn far_region_down() -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = begin(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.run_for(2 * SECOND)?;
    FAR.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    cluster.run_for(20 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "during"))?;
    Ok((cluster, id))
}

#[test]
fn it_does_not_serve_the_old_copy_while_the_others_are_slow_to_speak() -> Checked {
    let (mut cluster, id) = far_region_down()?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.pause(node));
    FAR.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(5100 * MS)?;

    let client = cluster.connect(FAR.follower);
    let read = cluster.send_read(client, get(id));
    cluster.keep(read);
    cluster.run_for(300 * MS)?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.resume(node));
    let answer = gist(cluster.reply(read)?);
    assert!(["during", "OVERLOADED"].contains(&answer.as_str()), "{answer}");
    Ok(())
}

#[test]
fn in_a_cut_it_answers_nothing_however_many_reads_come() -> Checked {
    let (mut cluster, id) = far_region_down()?;
    cluster.world.isolate(&FAR.nodes());
    FAR.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(3100 * MS)?;

    let (client, failed) = (cluster.connect(FAR.follower), cluster.clients.counts.failed);
    let last = (0..12_000).map(|_| cluster.send_read(client, get(id))).last().expect("some were sent");
    assert_eq!(gist(cluster.reply(last)?), "UNAVAILABLE");
    assert_eq!(cluster.clients.counts.failed, failed + 12_000);
    Ok(())
}
