//! What every simulated client has: its own dice, and a line to each follower.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use super::board::Board;
use super::connection::Connection;
use super::keys::Keys;
use super::recorder::Recorder;
use crate::history::{Ask, Item};

pub struct Client {
    pub recorder: Arc<Recorder>,
    pub board: Arc<Board>,
    pub keys: Keys,
    pub rng: StdRng,
    pub lines: Vec<Connection>,
    /// The follower that it mostly uses.
    pub home: usize,
    /// The mean wait between two steps.
    pub pause: Duration,
}

impl Client {
    /// Waits a little, and says whether the load goes on.
    pub async fn rests(&mut self) -> bool {
        tokio::time::sleep(self.pause.mul_f64(self.rng.random_range(0.0..2.0))).await;
        self.recorder.is_loading()
    }

    pub fn any_follower(&mut self) -> usize {
        self.rng.random_range(0..self.lines.len())
    }

    /// One ask for a single item, half of the time; otherwise two for each, to go in one `READ`.
    pub fn asks(&mut self, items: &[Item]) -> Vec<Ask> {
        match items {
            &[item] if self.rng.random() => vec![self.keys.ask(item, true, &mut self.rng)],
            _ => items.iter().chain(items).map(|&item| self.keys.ask(item, false, &mut self.rng)).collect(),
        }
    }
}
