//! Periodic writes and reads, from which the checkers measure failover and convergence times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::connection::{Connection, Request, Token};
use super::recorder::Recorder;
use crate::history::{Change, Item, Probe, Purpose, Query};

const WRITE_INTERVAL: Duration = Duration::from_micros(Probe::WRITE_INTERVAL);
const READ_INTERVAL: Duration = Duration::from_millis(100);
/// How many of the probes that cover leaders are polled in one read. This bounds the history's size in a large cluster.
const LEADER_PROBES_IN_A_READ: usize = 50;

/// Writes one probe's object at a fixed interval, whether or not earlier writes have been answered.
///
/// Each write in flight has its own connection, so that a stuck write cannot delay the first write that
/// succeeds after a failover. The socket's timeout bounds the number of writes in flight.
pub async fn write(recorder: Arc<Recorder>, index: usize) {
    let probes = &recorder.setup.probes;
    let Some(follower) = recorder.followers.iter().position(|node| node.name == probes[index].follower)
    else {
        return;
    };
    // Spread the probes evenly over the interval.
    sleep(WRITE_INTERVAL.mul_f64(index as f64 / probes.len() as f64)).await;
    let mut waiting = JoinSet::new();
    let mut ticker = interval(WRITE_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while recorder.is_loading() {
        ticker.tick().await;
        let idle = std::iter::from_fn(|| waiting.try_join_next()).flatten().last();
        let mut connection = idle.unwrap_or_else(|| Connection::new(&recorder, follower, Purpose::Probe));
        let write = recorder.new_write(Change::Put(probes[index].object), false);
        waiting.spawn(async move {
            connection.execute(Request::Write(write, Some(Token::default()))).await;
            connection
        });
    }
    waiting.join_all().await;
}

/// Polls the objects of the shards that are probed from every region, at one follower.
pub async fn watch(recorder: Arc<Recorder>, follower: usize) {
    let probes = recorder.setup.probes.iter().filter(|probe| !probe.is_for_leader);
    let objects: Vec<u64> = probes.map(|probe| probe.object).collect();
    poll(&recorder, follower, &objects, objects.len()).await;
}

/// Polls one object of each of the other probed shards, at one follower.
pub async fn watch_leaders(recorder: Arc<Recorder>, follower: usize) {
    let probes = recorder.setup.probes.iter().filter(|probe| probe.is_for_leader);
    let by_shard: BTreeMap<u64, u64> = probes.map(|probe| (probe.shard, probe.object)).collect();
    let objects: Vec<u64> = by_shard.into_values().collect();
    poll(&recorder, follower, &objects, LEADER_PROBES_IN_A_READ).await;
}

/// Reads the objects in turn, `per_read` at a time, until the load ends.
async fn poll(recorder: &Arc<Recorder>, follower: usize, objects: &[u64], per_read: usize) {
    let mut connection = Connection::new(recorder, follower, Purpose::Probe);
    // Followers start at different places, so that they do not all poll the same objects at the same moment.
    let reads = objects.chunks(per_read.max(1)).cycle().skip(follower);
    for objects in reads.take_while(|_| recorder.is_loading()) {
        let queries = objects.iter().map(|&id| Query::whole(Item::Object(id))).collect();
        connection.execute(Request::plain(queries)).await;
        sleep(READ_INTERVAL).await;
    }
}
