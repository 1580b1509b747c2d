//! Widens the window of a distant peer that is not catching up.
//!
//! A fixed window limits a peer to so many bytes in each round trip, and a shard that is written faster stays ahead of it for
//! ever. But a window that is wider than the connection, or than the peer, only makes a queue in front of other shards'
//! messages. So, as in TCP Vegas, the window grows only while it is acknowledged in little more than a round trip.

use liana_model::Millis;

/// The window is counted in quarters of its usual size, and grows by one in each round.
const QUARTERS: usize = 4;
const MAX_QUARTERS: usize = 4 * QUARTERS;
/// A nearer peer is not limited by its round trip.
const DISTANT: Millis = 50;

#[derive(Default)]
pub struct CatchUpWindow {
    /// How many of the node's shards the peer is far behind in.
    pub sharers: usize,
    extra_quarters: usize,
    /// The progress at the start of the present round, which ends when all that had been sent by then is acknowledged.
    round: Option<(Progress, Millis)>,
}

/// How far a peer has come in the log.
#[derive(Clone, Copy)]
pub struct Progress {
    pub sent: u64,
    pub acknowledged: u64,
    pub unsent_appends: usize,
}

impl CatchUpWindow {
    /// Returns how many appends may be in flight.
    pub fn update(&mut self, usual: usize, progress: Progress, round_trip: Millis, now: Millis) -> usize {
        let (before, began_at) = *self.round.get_or_insert((progress, now));
        if progress.acknowledged >= before.sent {
            let took = now - began_at;
            let is_gaining = progress.unsent_appends + self.size(usual) / 4 <= before.unsent_appends;
            if took > round_trip + round_trip / 2 {
                self.extra_quarters /= 2;
            } else if !is_gaining && round_trip >= DISTANT && took >= round_trip / 2 {
                self.extra_quarters = (self.extra_quarters + 1).min(MAX_QUARTERS - QUARTERS);
            }
            self.round = Some((progress, now));
        }
        self.size(usual)
    }

    fn size(&self, usual: usize) -> usize {
        usual + usual * self.extra_quarters / QUARTERS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_grows_while_the_peer_stays_behind_and_shrinks_when_it_makes_a_queue() {
        let mut window = CatchUpWindow::default();
        let (mut now, mut index) = (0, 0);
        let mut round = |took, unsent_appends| {
            (now, index) = (now + took, index + 100);
            window.update(32, Progress { sent: index + 100, acknowledged: index, unsent_appends }, 300, now)
        };
        assert_eq!([900, 868, 880, 880, 850].map(|unsent| round(310, unsent)), [32, 32, 40, 48, 48]);
        assert_eq!([500, 500].map(|took| round(took, 900)), [40, 32]);
    }
}
