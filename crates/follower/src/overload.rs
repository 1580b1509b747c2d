//! When to shed reads.
//!
//! A long queue alone is no reason: a client that sends a million commands at once makes one, and wants
//! every answer. But a queue that stays long means that more comes in than can ever go out. From then on
//! only a short queue is allowed, since an answer that is late is of no more use to a page than none.

use liana_graph::{Millis, Now};

/// While shedding, the queue may hold this much work.
pub const SHORT_QUEUE: Millis = 20;
/// One that holds this much is long.
pub const LONG_QUEUE: Millis = 150;
/// How long a queue must stay long before shedding starts, and the dips that do not count. A backlog sloshes
/// between the sockets and the misses, so neither queue is long all the time.
const SUSTAINED: Millis = 2000;
const DIP: Millis = 700;
/// Shedding ends when nothing has been shed for this long.
const CALM: Millis = 1000;

#[derive(Default)]
pub struct Overload {
    /// When the queue was first and last seen to be long.
    long: Option<(Millis, Millis)>,
    shed_at: Option<Millis>,
}

impl Overload {
    pub fn note_long_queue(&mut self, now: Now) {
        let since =
            self.long.filter(|&(_, last)| now.since(last) < DIP).map_or(now.steady, |(first, _)| first);
        self.long = Some((since, now.steady));
        if now.since(since) >= SUSTAINED {
            if !self.is_on(now) {
                tracing::warn!("overloaded: shedding reads");
            }
            self.shed_at = Some(now.steady);
        }
    }

    pub fn is_on(&self, now: Now) -> bool {
        self.shed_at.is_some_and(|at| now.since(at) < CALM)
    }

    /// Whether to shed work that finds more than a short queue ahead of it.
    pub fn sheds(&mut self, now: Now) -> bool {
        self.shed_at = self.is_on(now).then_some(now.steady);
        self.shed_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_served_a_flood_is_shed_and_calm_ends_it() {
        let (mut overload, at) = (Overload::default(), |steady| Now { steady, wall_us: 0 });
        for time in [0, 500, 1000, 2000, 2500, 3000, 3500] {
            overload.note_long_queue(at(time));
            assert!(!overload.sheds(at(time)));
        }
        overload.note_long_queue(at(4000));
        assert!(overload.sheds(at(4900)) && overload.sheds(at(5800)));
        assert!(!overload.sheds(at(6800)));
    }
}
