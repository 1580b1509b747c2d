//! The reads of the store that a leader has taken on: how many it takes, and when each is begun.

use std::collections::VecDeque;

use liana_model::{Millis, Now};
use liana_store::Store;

use crate::reads::{ItemReads, Job, Task};

/// With this many reads of the store unfinished, further misses are shed.
const MAX_READS: usize = 16_384;
const MAX_SLOW_READS: usize = 256;
/// Slow answers are begun this many at a time, and dropped once their follower must have given up on them.
const SLOW_AT_ONCE: usize = 4;
const STILL_WANTED: Millis = 4600;
/// A batch's reads of the disk go out together. Past about this many, a larger batch saves no more CPU.
const BATCH: usize = 32;
/// A batch that has been at the disk for this long is stuck, and other misses stop waiting for it.
const STUCK: Millis = 2;

#[derive(Default)]
pub struct ReadQueue {
    queued: Vec<Job>,
    /// Slow answers that wait their turn, and since when.
    held_back: VecDeque<(Millis, Job)>,
    /// How many quick and slow reads are unfinished.
    reading: [usize; 2],
    /// When the last batch began.
    began_at: Millis,
    /// How many it has ever taken.
    pub taken: u64,
}

impl ReadQueue {
    /// Returns false if the job is shed.
    pub fn push(&mut self, job: Job) -> bool {
        let reading = &mut self.reading[usize::from(job.is_slow())];
        if *reading >= if job.is_slow() { MAX_SLOW_READS } else { MAX_READS } {
            return false;
        }
        *reading += 1;
        self.taken += 1;
        self.queued.push(job);
        true
    }

    /// Must come straight after the store's flush: the reads see the store as it is then.
    pub fn start(&mut self, store: &Store, now: Now) -> Vec<ItemReads> {
        self.ration_slow_answers(now);
        self.queued.sort_by_key(|job| !job.is_slow());
        let ready = self.queued.len() - self.quick_reads_to_hold(now);
        let mut batches: Vec<ItemReads> = Vec::new();
        let Some(reader) = (ready > 0).then(|| store.reader()) else { return batches };
        self.began_at = now.steady;
        for job in self.queued.drain(..ready) {
            let Some(replica) = store.replica(job.shard) else {
                // It has moved away since, and its stream has closed.
                self.reading[usize::from(job.is_slow())] -= 1;
                continue;
            };
            let area = replica.prefix();
            let has_room = |batch: &&mut ItemReads| batch.jobs.len() < BATCH && !batch.jobs[0].1.is_slow();
            match batches.last_mut().filter(has_room).filter(|_| !job.is_slow()) {
                Some(batch) => batch.jobs.push((area, job)),
                None => batches.push(ItemReads { reader: reader.clone(), jobs: vec![(area, job)] }),
            }
        }
        batches
    }

    pub fn unfinished(&self) -> usize {
        self.reading.iter().sum()
    }

    /// Whether some misses wait for a later flush, which should come within milliseconds.
    pub fn is_holding(&self) -> bool {
        !self.queued.is_empty()
    }

    /// To be called once for each job that was begun.
    pub fn finish(&mut self, job: &Job) {
        self.reading[usize::from(job.is_slow())] -= 1;
    }

    /// The misses that arrive while a batch is being read form the next batch, which starts when that one ends or
    /// when it is full. So batches grow with the load, and a miss on an idle leader waits for nothing.
    fn quick_reads_to_hold(&self, now: Now) -> usize {
        let waiting = self.queued.iter().filter(|job| !job.is_slow()).count();
        let [unfinished, _] = self.reading;
        if unfinished > waiting && now.since(self.began_at) < STUCK { waiting % BATCH } else { 0 }
    }

    fn ration_slow_answers(&mut self, now: Now) {
        let slow =
            self.queued.extract_if(.., |job| job.is_slow() && !matches!(job.task, Task::ListFilter(_)));
        self.held_back.extend(slow.map(|job| (now.steady, job)));
        let [_, unfinished] = &mut self.reading;
        while *unfinished - self.held_back.len() < SLOW_AT_ONCE {
            match self.held_back.pop_front() {
                Some((since, job)) if now.since(since) < STILL_WANTED => self.queued.push(job),
                Some(_) => *unfinished -= 1,
                None => break,
            }
        }
    }
}
