//! Decides whether a follower's leaders may read its packets at beats of their own.

use liana_model::Millis;

use crate::follower::timeouts::BEAT_WINDOW;

/// At most one job in this many may come from a client that is not on a beat. A client that misses in a loop makes more.
const JOBS_PER_HURRIED: usize = 32;

#[derive(Default)]
pub struct BeatShare {
    began: Millis,
    on_beat: usize,
    all: usize,
}

impl BeatShare {
    /// Counts an iteration's jobs. At the end of each window, returns whether nearly all of its jobs could wait.
    pub fn count(&mut self, on_beat: usize, all: usize, now: Millis) -> Option<bool> {
        self.on_beat += on_beat;
        self.all += all;
        (now >= self.began + BEAT_WINDOW).then(|| {
            let BeatShare { on_beat, all, .. } =
                std::mem::replace(self, BeatShare { began: now, on_beat: 0, all: 0 });
            all.saturating_sub(on_beat) * JOBS_PER_HURRIED < all
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_has_slack_only_while_nearly_all_of_its_jobs_come_from_clients_on_a_beat() {
        let mut share = BeatShare::default();
        assert_eq!(share.count(500, 500, BEAT_WINDOW - 1), None);
        assert_eq!(share.count(490, 500, BEAT_WINDOW), Some(true));
        assert_eq!(share.count(1000, 1200, 2 * BEAT_WINDOW), Some(false));
        assert_eq!(share.count(0, 0, 3 * BEAT_WINDOW), Some(false));
    }
}
