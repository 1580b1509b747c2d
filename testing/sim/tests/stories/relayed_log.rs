//! The log crosses to a region once, and a relay that fails costs the region's other copy only a moment.

use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::format::Format;
use liana_model::{Id, NodeId};
use liana_protocol::peer::{Health, Message};
use liana_sim::world::{Latencies, Setup, World};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::{FORMATS, NEW_FORMAT, SHARD, in_format, put, save, start_cluster, term, three_regions};

/// [`SHARD`] has five voters. Its primary needs the other copy at home and one more, of which the near ones are 40 ms away.
const PRIMARY: NodeId = 0;
const FOLLOWER: NodeId = 2;
const NEAR_RELAY: NodeId = 3;
const NEAR_SECOND: NodeId = 4;
const FAR_RELAY: NodeId = 6;
const FAR_SECOND: NodeId = 7;
const RELAYS: [NodeId; 2] = [NEAR_RELAY, FAR_RELAY];

const DATA_BYTES: usize = 2000;
/// The wait for the relay, which ends on a tick, a round trip to ask the primary, and the network's jitter.
const LONGEST_DELAY: Micros = (50 + 100 + 40 + 20) * MS;

fn with_copies(copies: usize, format: Format) -> Checked<(Cluster, Id)> {
    let spec = ClusterSpec { copies, ..ClusterSpec::uniform(3, copies, 1, Survive::Region) };
    let (mut cluster, id) = start_cluster(in_format(format, Setup { spec, ..three_regions() }))?;
    cluster.run_for(2 * SECOND)?;
    cluster.world.take_captured();
    Ok((cluster, id))
}

/// Returns how long the write took.
fn write(cluster: &mut Cluster, follower: NodeId, id: Id) -> Checked<Micros> {
    let began = cluster.world.now();
    save(cluster, follower, put(id, format!("{began:DATA_BYTES$}")))?;
    Ok(cluster.world.now() - began)
}

/// How often the data of a write goes from one region to another in the shard's log.
fn crossings(cluster: &mut Cluster, follower: NodeId, id: Id) -> Checked<usize> {
    cluster.world.take_captured();
    write(cluster, follower, id)?;
    cluster.run_for(SECOND / 2)?;
    let (messages, topology) = (cluster.world.take_captured(), cluster.world.topology());
    let crosses = |(from, to, message): &&(NodeId, NodeId, Message)| {
        let Message::Group { shard: SHARD, message } = message else { return false };
        topology.distance(*from, *to) > 0 && message.entries().iter().any(|(_, data)| data.len() > DATA_BYTES)
    };
    Ok(messages.iter().filter(crosses).count())
}

#[test]
fn an_entry_crosses_to_each_region_once() -> Checked {
    for (copies, format, expected) in [(2, FORMATS[0], 2), (2, NEW_FORMAT, 2), (3, NEW_FORMAT, 2)] {
        let (mut cluster, id) = with_copies(copies, format)?;
        assert_eq!(crossings(&mut cluster, copies as NodeId, id)?, expected, "{copies} in {format}");
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_commit_that_needs_a_second_copy_waits_only_once_for_relays_that_have_failed() -> Checked {
    let faults: [fn(&mut World, NodeId); 3] =
        [World::kill, World::pause, |world, relay| world.isolate(&[relay])];
    for (number, fault) in faults.into_iter().enumerate() {
        let (mut cluster, id) = with_copies(2, NEW_FORMAT)?;
        let (usual, first_term) = (write(&mut cluster, FOLLOWER, id)?, term(&cluster));
        RELAYS.into_iter().for_each(|relay| fault(&mut cluster.world, relay));
        let took = write(&mut cluster, FOLLOWER, id)?;
        assert!(took <= usual + LONGEST_DELAY, "fault {number}: {took} µs against {usual}");
        for _ in 0..50 {
            let took = write(&mut cluster, FOLLOWER, id)?;
            assert!(took <= usual + 20 * MS, "fault {number}, later: {took} µs against {usual}");
            cluster.run_for(50 * MS)?;
        }
        assert_eq!(term(&cluster), first_term);
    }
    Ok(())
}

#[test]
fn relays_that_are_slow_and_still_keep_up_delay_only_the_commits_that_try_them_again() -> Checked {
    let (mut cluster, id) = with_copies(2, NEW_FORMAT)?;
    let (usual, began) = (write(&mut cluster, FOLLOWER, id)?, cluster.world.now());
    let slow = Latencies { iteration: 600 * MS, ..three_regions().latencies };
    RELAYS.into_iter().for_each(|relay| cluster.world.set_latencies(relay, slow));
    let mut delays = Vec::new();
    while cluster.world.now() < began + 13 * SECOND {
        delays.push(write(&mut cluster, FOLLOWER, id)?.saturating_sub(usual));
    }
    // The pauses last 2, 4 and 8 seconds, and a relay may supply an entry just in time.
    delays.retain(|&delay| delay > 50 * MS);
    assert!(delays.len() <= 3 && delays.iter().all(|&delay| delay <= LONGEST_DELAY), "{delays:?}");
    Ok(())
}

#[test]
fn a_copy_that_cannot_hear_its_relay_is_tried_ever_less_often_and_then_relayed_again() -> Checked {
    let (mut cluster, id) = with_copies(2, NEW_FORMAT)?;
    cluster.world.block_packets(&[FAR_RELAY], &[FAR_SECOND]);
    let failures = cluster.world.relay_counts().failures;
    for _ in 0..20 {
        assert_eq!(crossings(&mut cluster, FOLLOWER, id)?, 3);
        assert_eq!(cluster.health(FAR_SECOND, SHARD), Some(Health::Current));
    }
    // The pauses last 2, 4 and 8 seconds.
    assert_eq!(cluster.world.relay_counts().failures - failures, 3);
    cluster.world.reconnect_all();
    cluster.run_for(8 * SECOND)?;
    assert_eq!(crossings(&mut cluster, FOLLOWER, id)?, 2);
    cluster.audit()
}

/// Whether those entries last until the next outline depends on the seed's timing, so the loss is staged at several moments.
#[test]
fn entries_whose_outline_was_lost_are_not_taken_for_those_of_the_next() -> Checked {
    (0..12).try_for_each(|step| stage_lost_outline(step * 17 * MS))
}

fn stage_lost_outline(delay: Micros) -> Checked {
    let (mut cluster, id) = with_copies(2, NEW_FORMAT)?;
    cluster.run_for(delay)?;
    cluster.world.block_packets(&[PRIMARY], &[NEAR_SECOND]);
    write(&mut cluster, FOLLOWER, id)?;
    cluster.world.break_all_connections(NEAR_SECOND);
    cluster.world.reconnect_all();
    let outlines = cluster.world.relay_counts().outlines;
    for _ in 0..15 {
        write(&mut cluster, FOLLOWER, id)?;
    }
    assert!(cluster.world.relay_counts().outlines > outlines + 2, "the relay is in use again");
    cluster.await_healthy()?;
    cluster.audit()
}

#[test]
fn a_relay_acknowledges_for_no_other_copy() -> Checked {
    let (mut cluster, id) = with_copies(2, NEW_FORMAT)?;
    cluster.world.isolate(&[PRIMARY + 1, FAR_RELAY]);
    cluster.world.set_latencies(NEAR_SECOND, Latencies { sync: 1600 * MS, ..three_regions().latencies });
    let outlines = cluster.world.relay_counts().outlines;
    // A sync takes at least a quarter of its limit.
    assert!(write(&mut cluster, FOLLOWER, id)? >= 400 * MS);
    assert!(cluster.world.relay_counts().outlines > outlines);
    Ok(())
}
