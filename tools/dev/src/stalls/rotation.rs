//! Stalls one node at a time, in rotation, at a fixed interval.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::relay::NodeSet;

pub struct Rotation {
    nodes: Vec<usize>,
    length: Duration,
    interval: Duration,
}

impl Rotation {
    pub fn new(nodes: Vec<usize>, length: Duration, interval: Duration) -> Result<Rotation> {
        ensure!(!nodes.is_empty(), "the target has no node with that role");
        ensure!(length < interval, "--ms must be less than --every-ms");
        Ok(Rotation { nodes, length, interval })
    }

    /// Adds the node that is stopped now, if any. Returns the time of the next change.
    pub fn advance(&self, elapsed: Duration, stopped: &mut NodeSet) -> Duration {
        let round = (elapsed.as_nanos() / self.interval.as_nanos()) as u32;
        let start = self.interval * round;
        if elapsed >= start + self.length {
            return start + self.interval;
        }
        stopped.insert(self.nodes[round as usize % self.nodes.len()]);
        start + self.length
    }
}
