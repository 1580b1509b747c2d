//! A congestion window for bulk loads, which decides how many writes may be unanswered.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How long writes should queue. A follower times a write out within 4.5 seconds, and a commit across distant regions
/// takes up to one second.
const TARGET_DELAY: Duration = Duration::from_secs(2);
/// The smallest window. It is enough to notice that a stalled cluster has recovered.
const MIN_WINDOW: usize = 64;
const INITIAL_WINDOW: f64 = 4096.0;

/// Allows as many unanswered writes as the cluster has saved in about the last two seconds.
///
/// When the cluster is saturated, the window therefore holds two seconds of its work, however fast or slow it is.
/// Below saturation, answers come sooner and count for more, so the window doubles in each round trip. A failed write
/// does not enlarge the window, so retries cannot keep a queue long.
///
/// As in TCP, the window slides only when its oldest write is answered. With tickets, answers come in any order. If
/// every answer freed a place at once, the whole window would pile up on the slowest shard, and time out there.
pub struct Window {
    /// An exponentially decaying count of saved writes, as of `as_of`.
    saved: f64,
    as_of: Instant,
    /// Every write since the oldest unanswered write.
    sent: VecDeque<Sent>,
    /// The sequence number of the first write in `sent`.
    oldest: u64,
}

struct Sent {
    at: Instant,
    /// Whether the write was saved, once it has been answered.
    is_saved: Option<bool>,
}

/// A write's sequence number in its [`Window`].
#[derive(Clone, Copy)]
pub struct Sequence(u64);

impl Window {
    /// Creates a window that allows about 4,000 writes.
    pub fn new(now: Instant) -> Window {
        Window { saved: INITIAL_WINDOW, as_of: now, sent: VecDeque::new(), oldest: 0 }
    }

    /// How many more writes may be sent. It is zero only while some write is unanswered.
    pub fn room(&self, now: Instant) -> usize {
        (MIN_WINDOW + self.decayed_count(now) as usize).saturating_sub(self.sent.len())
    }

    /// Records that a write was sent. Pass the result to [`Window::note_answered`].
    pub fn note_sent(&mut self, now: Instant) -> Sequence {
        self.sent.push_back(Sent { at: now, is_saved: None });
        Sequence(self.oldest + self.sent.len() as u64 - 1)
    }

    /// Records a write's outcome. Call it exactly once for each write.
    pub fn note_answered(&mut self, write: Sequence, is_saved: bool, now: Instant) {
        self.sent[(write.0 - self.oldest) as usize].is_saved = Some(is_saved);
        while let Some(&Sent { at, is_saved: Some(is_saved) }) = self.sent.front() {
            self.sent.pop_front();
            self.oldest += 1;
            if is_saved {
                let weight = TARGET_DELAY.div_duration_f64((now - at).clamp(TARGET_DELAY / 2, TARGET_DELAY));
                self.saved = self.decayed_count(now) + weight;
                self.as_of = now;
            }
        }
    }

    fn decayed_count(&self, now: Instant) -> f64 {
        self.saved * (-now.saturating_duration_since(self.as_of).div_duration_f64(TARGET_DELAY)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const ROUND_TRIP: Duration = Duration::from_millis(500);

    struct Cluster {
        window: Window,
        now: Instant,
        /// The writes that each shard has yet to answer.
        shards: Vec<VecDeque<(Sequence, Instant)>>,
    }

    impl Cluster {
        fn new(shards: usize) -> Cluster {
            let now = Instant::now();
            Cluster { window: Window::new(now), now, shards: vec![VecDeque::new(); shards] }
        }

        /// The writes are spread evenly over the shards, each of which can save its own number in a second. Returns
        /// how many were saved, and the longest wait. The writes that are unanswered at the end fail.
        fn load(&mut self, rates: &[usize], seconds: u32) -> (usize, Duration) {
            let (mut saved, mut longest) = (0, Duration::ZERO);
            for _ in 0..100 * seconds {
                for _ in 0..self.window.room(self.now) {
                    let write = self.window.note_sent(self.now);
                    self.shards[write.0 as usize % rates.len()].push_back((write, self.now));
                }
                self.now += STEP;
                for (queue, rate) in self.shards.iter_mut().zip(rates) {
                    let done = queue.partition_point(|&(_, at)| self.now - at >= ROUND_TRIP).min(rate / 100);
                    for (write, sent_at) in queue.drain(..done) {
                        longest = longest.max(self.now - sent_at);
                        self.window.note_answered(write, true, self.now);
                    }
                    saved += done;
                }
            }
            for (write, _) in self.shards.iter_mut().flat_map(|queue| queue.drain(..)) {
                self.window.note_answered(write, false, self.now);
            }
            (saved, longest)
        }
    }

    #[test]
    fn it_keeps_a_slow_cluster_or_a_fast_one_busy_and_no_write_waits_long() {
        for rate in [200, 5000, 200_000] {
            let mut cluster = Cluster::new(1);
            cluster.load(&[rate], 10);
            let (saved, longest) = cluster.load(&[rate], 20);
            assert!(saved > 19 * rate, "{saved} at {rate} a second");
            assert!(longest < Duration::from_millis(3200), "{longest:?} at {rate} a second");
        }
    }

    #[test]
    fn it_opens_in_a_few_round_trips_and_does_not_overshoot() {
        let (saved, longest) = Cluster::new(1).load(&[50_000], 10);
        assert!(saved > 8 * 50_000 && longest < Duration::from_millis(2800), "{saved}, {longest:?}");
    }

    #[test]
    fn writes_do_not_gather_on_the_slowest_shard() {
        let (saved, longest) = Cluster::new(5).load(&[50_000, 50_000, 50_000, 50_000, 5000], 30);
        assert!(saved > 28 * 5 * 5000 && longest < Duration::from_millis(3200), "{saved}, {longest:?}");
    }

    #[test]
    fn it_closes_while_nothing_is_saved() {
        let now = Instant::now();
        assert_eq!(Window::new(now).room(now + Duration::from_secs(20)), MIN_WINDOW);
    }
}
