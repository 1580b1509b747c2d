//! Steady writes and reads, which time failovers and convergence.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::connection::{Connection, Request, Token};
use super::recorder::Recorder;
use crate::history::{Ask, Change, Item, Purpose};

const WRITE_BEAT: Duration = Duration::from_millis(250);
const READ_BEAT: Duration = Duration::from_millis(100);

/// Writes a lane's object on the beat, whether or not earlier writes have been answered. Each
/// waits on a connection of its own, lest a stuck one hold back the news that writes have resumed.
/// The sockets' patience bounds how many wait.
pub async fn write(recorder: Arc<Recorder>, lane: usize) {
    let lanes = &recorder.setup.lanes;
    let Some(follower) = recorder.followers.iter().position(|node| node.name == lanes[lane].follower) else {
        return;
    };
    sleep(WRITE_BEAT.mul_f64(lane as f64 / lanes.len() as f64)).await;
    let (mut waiting, mut beat) = (JoinSet::new(), interval(WRITE_BEAT));
    beat.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while recorder.is_loading() {
        beat.tick().await;
        let idle = std::iter::from_fn(|| waiting.try_join_next()).flatten().last();
        let mut connection = idle.unwrap_or_else(|| Connection::new(&recorder, follower, Purpose::Probe));
        let write = recorder.new_write(Change::Put(lanes[lane].object), false);
        waiting.spawn(async move {
            connection.call(Request::Write(write, Some(Token::default()))).await;
            connection
        });
    }
    waiting.join_all().await;
}

/// Reads every lane's object at one follower, again and again.
pub async fn watch(recorder: Arc<Recorder>, follower: usize) {
    let asks: Vec<Ask> =
        recorder.setup.lanes.iter().map(|lane| Ask::whole(Item::Object(lane.object))).collect();
    let mut connection = Connection::new(&recorder, follower, Purpose::Probe);
    while recorder.is_loading() && !asks.is_empty() {
        connection.call(Request::plain(asks.clone())).await;
        sleep(READ_BEAT).await;
    }
}
