//! Keeps the reads in flight within the disk's queue.
//!
//! A read that finds the queue full is [refused](super::refusals) and offered again, which costs CPU, and a sync would wait
//! behind it. A batch therefore waits here for room. But a slow disk, such as one across a network, needs more reads in flight
//! than a fast one. So a read stops counting once it is [`SLOW_READ`] old, and a read that hangs holds up nothing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, FairMutex, Mutex};

/// Linux queues 256 requests for a disk by default. The rest are left for syncs, compactions and small batches.
const MAX_READS: usize = 224;
/// A batch this small never waits. It is usually the last few reads of a larger one, which has waited already.
const SMALL_BATCH: usize = 8;
const SLOW_READ: Duration = Duration::from_millis(4);

pub static QUEUE_DEPTH: QueueDepth = QueueDepth::new(SLOW_READ);

pub struct QueueDepth {
    slow_read: Duration,
    /// Only the holder waits for room, so that batches start in order and each wakes once.
    turn: FairMutex<()>,
    /// When each batch started, and its number of reads. The oldest is first.
    in_flight: Mutex<VecDeque<(Instant, usize)>>,
    finished: Condvar,
}

impl QueueDepth {
    const fn new(slow_read: Duration) -> QueueDepth {
        let in_flight = Mutex::new(VecDeque::new());
        QueueDepth { slow_read, turn: FairMutex::new(()), in_flight, finished: Condvar::new() }
    }

    /// Runs a batch of this many reads as soon as there is room for it.
    pub fn run(&self, reads: usize, batch: impl FnOnce()) {
        if reads <= SMALL_BATCH {
            return batch();
        }
        let entry = self.wait_for_room(reads.min(MAX_READS));
        batch();
        let mut in_flight = self.in_flight.lock();
        if let Some(at) = in_flight.iter().position(|other| *other == entry) {
            in_flight.remove(at);
            self.finished.notify_one();
        }
    }

    fn wait_for_room(&self, reads: usize) -> (Instant, usize) {
        let _turn = self.turn.lock();
        let mut in_flight = self.in_flight.lock();
        while in_flight.iter().map(|(_, reads)| reads).sum::<usize>() + reads > MAX_READS {
            let expiry = in_flight[0].0 + self.slow_read;
            if Instant::now() < expiry {
                self.finished.wait_until(&mut in_flight, expiry);
            } else {
                in_flight.pop_front();
            }
        }
        let entry = (Instant::now(), reads);
        in_flight.push_back(entry);
        entry
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::thread;

    use super::*;

    fn on_eight_threads(work: impl Fn() + Sync) {
        thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(&work)));
    }

    #[test]
    fn quick_batches_stay_within_the_limit() {
        let depth = QueueDepth::new(Duration::from_secs(3600));
        let (now, most) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let batch = || {
            most.fetch_max(now.fetch_add(100, SeqCst) + 100, SeqCst);
            thread::sleep(Duration::from_millis(1));
            now.fetch_sub(100, SeqCst);
        };
        on_eight_threads(|| (0..20).for_each(|_| depth.run(100, batch)));
        assert!((100..=MAX_READS).contains(&most.into_inner()));
    }

    #[test]
    fn batches_that_hang_hold_up_no_other() {
        let all_in_flight = Barrier::new(8);
        let depth = QueueDepth::new(SLOW_READ);
        on_eight_threads(|| depth.run(2 * MAX_READS, || _ = all_in_flight.wait()));
    }
}
