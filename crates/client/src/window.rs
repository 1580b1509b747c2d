//! How many writes a bulk load should keep unanswered.

use std::time::{Duration, Instant};

/// A write has five seconds, and one across the world needs up to one of them.
const QUEUE: Duration = Duration::from_secs(2);
/// Enough to find out that a cluster which had stalled is back.
const LEAST: usize = 64;
const FIRST: f64 = 4096.0;

/// As many as the cluster has saved in about the last two seconds.
///
/// Once the cluster is as busy as it can be, the window holds two seconds of its work, however fast or slow it is.
/// Until then answers come sooner and count for more, so it doubles in each round trip. A write that fails makes
/// no room, so retries cannot keep a queue long.
pub struct Window {
    /// Each write's part in this fades.
    saved: f64,
    as_of: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Window {
        Window { saved: FIRST, as_of: now }
    }

    pub fn note_saved(&mut self, sent_at: Instant, now: Instant) {
        let weight = QUEUE.div_duration_f64((now - sent_at).clamp(QUEUE / 2, QUEUE));
        *self = Window { saved: self.faded(now) + weight, as_of: now };
    }

    pub fn size(&self, now: Instant) -> usize {
        LEAST + self.faded(now) as usize
    }

    fn faded(&self, now: Instant) -> f64 {
        self.saved * (-now.saturating_duration_since(self.as_of).div_duration_f64(QUEUE)).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const ROUND_TRIP: Duration = Duration::from_millis(500);

    /// Loads a cluster that can save `rate` writes a second. Returns how many it saved, and the longest wait.
    fn load(window: &mut Window, now: &mut Instant, rate: usize, seconds: u32) -> (usize, Duration) {
        let (mut sent, mut saved, mut longest) = (VecDeque::new(), 0, Duration::ZERO);
        for _ in 0..100 * seconds {
            sent.resize(sent.len().max(window.size(*now)), *now);
            *now += STEP;
            let done = sent.partition_point(|&at| *now - at >= ROUND_TRIP).min(rate / 100);
            for sent_at in sent.drain(..done) {
                longest = longest.max(*now - sent_at);
                window.note_saved(sent_at, *now);
            }
            saved += done;
        }
        (saved, longest)
    }

    #[test]
    fn it_keeps_a_slow_cluster_or_a_fast_one_busy_and_no_write_waits_long() {
        for rate in [200, 5000, 200_000] {
            let mut now = Instant::now();
            let mut window = Window::new(now);
            load(&mut window, &mut now, rate, 10);
            let (saved, longest) = load(&mut window, &mut now, rate, 20);
            assert!(saved > 19 * rate, "{saved} at {rate} a second");
            assert!(longest < Duration::from_millis(3200), "{longest:?} at {rate} a second");
        }
    }

    #[test]
    fn it_opens_in_a_few_round_trips_and_does_not_overshoot() {
        let mut now = Instant::now();
        let (saved, longest) = load(&mut Window::new(now), &mut now, 50_000, 10);
        assert!(saved > 8 * 50_000 && longest < Duration::from_millis(2800), "{saved}, {longest:?}");
    }

    #[test]
    fn it_closes_while_nothing_is_saved() {
        let now = Instant::now();
        assert_eq!(Window::new(now).size(now + Duration::from_secs(20)), LEAST);
    }
}
