//! Periodic writes and reads, from which the checkers measure failover and convergence times.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::connection::{Connection, Request, Token};
use super::recorder::Recorder;
use crate::history::{Change, Item, Purpose, Query};

const WRITE_INTERVAL: Duration = Duration::from_millis(250);
const READ_INTERVAL: Duration = Duration::from_millis(100);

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

/// Polls every probe's object at one follower, until the load ends.
pub async fn watch(recorder: Arc<Recorder>, follower: usize) {
    let queries: Vec<Query> =
        recorder.setup.probes.iter().map(|probe| Query::whole(Item::Object(probe.object))).collect();
    let mut connection = Connection::new(&recorder, follower, Purpose::Probe);
    while recorder.is_loading() && !queries.is_empty() {
        connection.execute(Request::plain(queries.clone())).await;
        sleep(READ_INTERVAL).await;
    }
}
