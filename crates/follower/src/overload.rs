//! When to shed reads.
//!
//! A long queue alone is no reason: a client that sends a million commands at once makes one, and wants
//! every answer. But a queue that stays long means that more comes in than can ever go out. From then on
//! only a short queue is allowed, since an answer that is late is of no more use to a page than none.

use liana_graph::{Millis, Now};

/// While shedding, the queue may hold this much work.
pub const SHORT_QUEUE: Millis = 20;
/// How long a queue must stay long before shedding starts.
const SUSTAINED: Millis = 1500;
/// Shedding ends when nothing has been shed for this long.
const CALM: Millis = 1000;

#[derive(Default)]
pub struct Overload {
    shed_at: Option<Millis>,
}

impl Overload {
    pub fn observe(&mut self, long_for: Millis, now: Now) {
        if long_for >= SUSTAINED {
            self.shed_at = Some(now.steady);
        }
    }

    /// Whether to shed work that finds more than a short queue ahead of it.
    pub fn sheds(&mut self, now: Now) -> bool {
        self.shed_at = self.shed_at.filter(|&at| now.since(at) < CALM).map(|_| now.steady);
        self.shed_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_served_a_flood_is_shed_and_calm_ends_it() {
        let (mut overload, at) = (Overload::default(), |steady| Now { steady, wall_us: 0 });
        overload.observe(1000, at(2000));
        assert!(!overload.sheds(at(2000)));
        overload.observe(1700, at(2700));
        overload.observe(0, at(2800));
        assert!(overload.sheds(at(3500)) && overload.sheds(at(4400)));
        assert!(!overload.sheds(at(5400)));
    }
}
