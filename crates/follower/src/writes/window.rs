//! How many writes a follower keeps in flight.
//!
//! A write that is sent and not answered in time ends in `UNKNOWN`, and still costs every replica its work.
//! One that waits here can be refused, which is a clear answer and costs nothing. So when writes grow slow, fewer
//! are sent.

use liana_graph::Millis;

/// Slower than any write on an idle cluster, however far its two shards are.
const SLOW: Millis = 1800;
const LEAST: f32 = 2048.0;
const MOST: f32 = 65_536.0;

pub struct Window(f32);

impl Default for Window {
    /// Wide enough from the start for a deep pipeline to cross the world in one trip.
    fn default() -> Window {
        Window(MOST / 4.0)
    }
}

impl Window {
    /// A whole window of slow writes halves it, and one of quick writes adds a quarter, if it was in use.
    pub fn note(&mut self, took: Millis, waiting: usize) {
        let step = if took > SLOW {
            -0.5
        } else if waiting as f32 >= self.0 {
            0.25
        } else {
            0.0
        };
        self.0 = (self.0 + step).clamp(LEAST, MOST);
    }

    /// How many writes a lane may have in flight, beside `others`: its equal share, or all that they leave.
    /// Traffic is uneven, and one hot list can put half of it on one lane.
    pub fn room(&self, lanes: usize, others: usize) -> usize {
        let size = self.0 as usize;
        size.div_ceil(lanes.max(1)).max(size.saturating_sub(others))
    }
}
