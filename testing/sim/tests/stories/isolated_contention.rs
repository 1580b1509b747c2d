//! More isolated blocks than an item can take, with no fault. Each is made or refused before its deadline.

use std::collections::{BTreeMap, VecDeque};

use liana_model::Id;
use liana_model::cluster::Survive;
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::*;
use crate::isolated_fixtures::*;

/// Each client sends `depth` blocks together, and the next ones when it has their replies. Counts the replies by their codes.
fn contend(
    cluster: &mut Cluster,
    (clients, depth): (usize, usize),
    (warm_up, length): (Micros, Micros),
    mut block: impl FnMut() -> String,
) -> Checked<BTreeMap<String, usize>> {
    let followers = [HOME, NEAR, FAR].into_iter().cycle().take(clients);
    let mut clients = Vec::from_iter(followers.map(|it| (cluster.connect(it.follower), VecDeque::new())));
    let mut codes = BTreeMap::new();
    for time in (0..warm_up + length).step_by(10 * MS as usize) {
        for (client, sent) in &mut clients {
            while let Some(&command) = sent.front().filter(|&&command| is_answered(cluster, command)) {
                let code = cluster.reply(command)?.code().unwrap_or("OK").to_owned();
                *codes.entry(code).or_default() += usize::from(time >= warm_up);
                sent.pop_front();
            }
            if sent.is_empty() {
                sent.extend((0..depth).map(|_| send_on(cluster, *client, &block())));
            }
        }
        cluster.run_for(10 * MS)?;
    }
    codes.retain(|_, count| *count > 0);
    Ok(codes)
}

fn slow_down_disks(cluster: &mut Cluster, sync: Micros) {
    let latencies = Latencies { sync, ..cluster.world.setup().latencies };
    [HOME, NEAR, FAR].iter().for_each(|it| cluster.world.set_latencies(it.leader, latencies));
}

/// Blocks that all write `hot` and an object of their own on each of two other shards. The lowest id opens a block.
fn blocks_on(cluster: &Cluster, hot: Id) -> impl FnMut() -> String + use<> {
    let mut others = cluster.ids_on(0).zip(cluster.ids_on(1)).skip(100);
    move || {
        let (a, b) = others.next().expect("ids do not run out");
        format!("LINK.INCR {hot} tally 0 1 ISOLATED; OBJ.PUT {a} note x; OBJ.PUT {b} note x")
    }
}

#[test]
fn a_contended_block_that_has_waited_for_its_connection_is_refused_in_time() -> Checked {
    for is_hot_first in [true, false] {
        let (mut cluster, _) = start(Setup::standard(3, Survive::Region))?;
        let hot = next_id(&cluster, 2, if is_hot_first { 0 } else { 100_000 });
        let blocks = blocks_on(&cluster, hot);
        let codes = contend(&mut cluster, (45, 2), (0, 12 * SECOND), blocks)?;
        assert!(codes["OK"] > 20 && codes.contains_key("UNAVAILABLE"), "{codes:?}");
        assert!(!codes.contains_key("UNKNOWN"), "{codes:?}");
    }
    Ok(())
}

#[test]
fn the_blocks_that_an_outage_has_held_up_do_not_shorten_the_waits_after_it() -> Checked {
    let (mut cluster, [a, b, c]) = start(sole_voters())?;
    for round in 0..6 {
        let [a, c] = [(0, a), (2, c)].map(|(shard, id)| next_id(&cluster, shard, id + 1000 * round));
        cluster.world.pause(FAR.leader);
        call(&mut cluster, &format!("OBJ.PUT {a} note x ISOLATED; OBJ.PUT {c} note x"))?;
        cluster.world.resume(FAR.leader);
        cluster.await_healthy()?;
        cluster.run_for(SECOND)?;
    }
    let block = format!("OBJ.PUT {a} note x ISOLATED; OBJ.PUT {b} note x");
    let blocks = (0..10).map(|_| send(&mut cluster, &block)).collect::<Checked<Vec<_>>>()?;
    succeed(&mut cluster, blocks)
}

/// The cluster config knows nothing of the disks, so the first blocks must show the followers how long a commit takes.
#[test]
fn a_hot_counter_on_slow_disks_goes_on() -> Checked {
    let (mut cluster, [.., hot]) = start(Setup::standard(3, Survive::Region))?;
    slow_down_disks(&mut cluster, 200 * MS);
    let blocks = blocks_on(&cluster, hot);
    let codes = contend(&mut cluster, (30, 1), (20 * SECOND, 20 * SECOND), blocks)?;
    assert!(codes.get("OK") >= Some(&10) && !codes.contains_key("UNKNOWN"), "{codes:?}");
    Ok(())
}

/// A retype with an inverse is charged for the data that it may move, so a leader has room for only one of these blocks.
#[test]
fn a_block_that_has_waited_for_a_leaders_budget_is_not_admitted_too_late_to_finish() -> Checked {
    let (mut cluster, _) = start(Setup::standard(3, Survive::Region))?;
    call(&mut cluster, "LINK.DEFINE mutes INVERSE muted_by")?;
    slow_down_disks(&mut cluster, 350 * MS);
    let mut ids = 1000..;
    let blocks = move || {
        let retype = |id: Id| format!("LINK.RETYPE {id} follows {} mutes ISOLATED;", id + 1_000_000);
        ids.by_ref().take(128).map(retype).collect()
    };
    let codes = contend(&mut cluster, (9, 1), (20 * SECOND, 20 * SECOND), blocks)?;
    assert!(codes.get("OK") >= Some(&5) && codes.contains_key("OVERLOADED"), "{codes:?}");
    assert!(!codes.contains_key("UNKNOWN"), "{codes:?}");
    Ok(())
}
