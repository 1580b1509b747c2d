//! The state that every reader and writer has.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::connection::Connection;
use super::keys::Keys;
use super::recent_writes::RecentWrites;
use super::recorder::Recorder;
use crate::history::{Item, Query};

/// One client of the workload. It has its own random number generator and its own connection to each
/// follower.
pub struct Client {
    pub recorder: Arc<Recorder>,
    pub recent_writes: Arc<RecentWrites>,
    pub keys: Keys,
    pub rng: StdRng,
    pub connections: Vec<Connection>,
    /// The index of the follower that receives most of this client's commands.
    pub home_follower: usize,
    /// The mean wait between two steps.
    pub pause: Duration,
}

impl Client {
    /// Waits for a random time, and returns whether the load is still running.
    pub async fn pause_and_continue(&mut self) -> bool {
        tokio::time::sleep(self.pause.mul_f64(self.rng.random_range(0.0..2.0))).await;
        self.recorder.is_loading()
    }

    pub fn any_follower(&mut self) -> usize {
        self.rng.random_range(0..self.connections.len())
    }

    /// A random follower of the client's own region, because `ONCE` only covers retries within one region.
    pub fn neighbour(&mut self) -> usize {
        let Client { recorder, rng, home_follower, .. } = self;
        let region = &recorder.followers[*home_follower].region;
        let all = 0..recorder.followers.len();
        let near: Vec<usize> = all.filter(|&index| recorder.followers[index].region == *region).collect();
        *near.choose(rng).unwrap_or(home_follower)
    }

    /// Draws the queries for one read. A single item gets one query half of the time. Otherwise each item
    /// gets two queries in one `READ`, which tests that their answers belong to one version.
    pub fn queries(&mut self, items: &[Item]) -> Vec<Query> {
        match items {
            &[item] if self.rng.random() => vec![self.keys.query(item, true, &mut self.rng)],
            _ => items.iter().chain(items).map(|&item| self.keys.query(item, false, &mut self.rng)).collect(),
        }
    }
}
