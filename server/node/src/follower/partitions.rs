//! Carries work to the cache partitions, and runs them.
//!
//! Each partition has an owning thread, which runs it in every iteration. Other threads only add to the partition's
//! queues. There is one exception, for light loads. Waking a sleeping owner costs more than a few jobs do, and delays
//! them, so the sender of those jobs runs the partition itself. Work is taken from the queues and passed on under the
//! partition's mutex, so its order is the same whichever thread runs the partition.

use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;

use liana_follower::{Answer, Input, Partition, PartitionJob, input_size};
use liana_model::Millis;

use super::client_id::worker_of;
use super::coalescer::JobCounts;
use super::mailbox::PartitionOutput;
use super::shared_partition::SharedPartition;
use super::{FollowerNode, NETWORK_WORKER};
use crate::clock;

/// Handling this many jobs or inputs takes about as long as waking a thread.
const MAX_INLINE_ITEMS: usize = 8;

/// A partition applies a backlog of inputs in slices of this length. Between them it asks for heartbeats, ends the
/// commands that are overdue, and lets the sessions see whether it has fallen behind.
const INPUT_SLICE: Millis = 50;

/// One thread's access to the partitions. The thread must not have a `NodeView` open while it calls these methods.
pub struct PartitionRunner<'a> {
    node: &'a FollowerNode<'a>,
    thread: usize,
    own: Option<&'a SharedPartition>,
    /// This iteration's jobs for each partition, and its answers for each thread.
    outgoing_jobs: Vec<Vec<PartitionJob>>,
    outgoing_answers: Vec<Vec<Answer>>,
    /// Empty buffers, kept for their allocations.
    inputs: Vec<Input>,
    jobs: Vec<PartitionJob>,
    /// Jobs for other partitions, produced by the partitions that this thread ran.
    follow_up_jobs: Vec<PartitionJob>,
    /// Whether this thread may [run an iteration](super::scheduler) for a sleeping worker.
    pub may_run_idle_worker: bool,
    /// The sleeping worker for which this thread has decided to run an iteration.
    idle_worker: Option<usize>,
}

impl<'a> PartitionRunner<'a> {
    pub fn new(node: &'a FollowerNode<'a>, thread: usize) -> PartitionRunner<'a> {
        PartitionRunner {
            node,
            thread,
            own: node.partitions.iter().find(|shared_partition| shared_partition.owner == thread),
            outgoing_jobs: node.partitions.iter().map(|_| Vec::new()).collect(),
            outgoing_answers: node.mailboxes.iter().map(|_| Vec::new()).collect(),
            inputs: Vec::new(),
            jobs: Vec::new(),
            follow_up_jobs: Vec::new(),
            may_run_idle_worker: false,
            idle_worker: None,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.follow_up_jobs.is_empty()
    }

    /// Ends the thread's own iteration. Returns the worker, if any, that was sent items without being notified.
    pub fn take_idle_worker(&mut self) -> Option<usize> {
        self.may_run_idle_worker = false;
        self.idle_worker.take()
    }

    /// Moves all of `inputs` to that partition's queue.
    pub fn send_inputs(&mut self, partition: usize, inputs: &mut Vec<Input>) {
        let shared_partition = &self.node.partitions[partition];
        let count = inputs.len();
        if count > 0 {
            shared_partition.input_bytes.fetch_add(inputs.iter().map(input_size).sum(), Relaxed);
            shared_partition.inputs.push_all(inputs);
            self.run_or_wake_owner(shared_partition, count);
        }
    }

    /// Moves each of `jobs` to the queue of its partition.
    pub fn send_jobs(&mut self, jobs: &mut Vec<PartitionJob>) {
        jobs.append(&mut self.follow_up_jobs);
        match &mut self.outgoing_jobs[..] {
            [only] => std::mem::swap(only, jobs),
            outgoing => {
                jobs.drain(..).for_each(|job| outgoing[self.node.shared.partition_for(&job)].push(job))
            }
        }
        for (partition, shared_partition) in self.node.partitions.iter().enumerate() {
            let count = self.outgoing_jobs[partition].len();
            if count > 0 {
                shared_partition.jobs.push_all(&mut self.outgoing_jobs[partition]);
                self.run_or_wake_owner(shared_partition, count);
            }
        }
    }

    /// Applies the inputs of the thread's own partition, so that hits see them. [`PartitionRunner::run_own`] must follow in
    /// the same iteration.
    pub fn update_own(&mut self) {
        if let Some(own) = self.own
            && own.input_bytes.load(Relaxed) > 0
        {
            self.update(own, &mut own.lock());
        }
    }

    pub fn run_own(&mut self, is_tick: bool) {
        if let Some(own) = self.own {
            self.run(own, own.lock(), is_tick);
        }
    }

    /// Runs the partition or wakes its owner, now that `count` items have been queued for it.
    fn run_or_wake_owner(&mut self, shared_partition: &SharedPartition, count: usize) {
        if shared_partition.owner == self.thread {
            return;
        }
        let owner = &self.node.mailboxes[shared_partition.owner];
        if count <= MAX_INLINE_ITEMS
            && owner.is_asleep()
            && let Ok(partition) = shared_partition.partition.try_lock()
        {
            self.run(shared_partition, partition, false);
        } else {
            owner.notify();
        }
    }

    fn update(&mut self, shared_partition: &SharedPartition, partition: &mut Partition) {
        let mut inputs = shared_partition.inputs.take_all(&mut self.inputs);
        if inputs.len() == 0 {
            return;
        }
        partition.preload(inputs.as_slice());
        let mut bytes = 0;
        let slice = take_slice(&mut inputs, || clock::micros() / 1000);
        partition.handle(slice.inspect(|input| bytes += input_size(input)), clock::now());
        partition.publish();
        shared_partition.input_bytes.fetch_sub(bytes, Relaxed);
        if inputs.len() > 0 {
            shared_partition.inputs.put_back(inputs);
            self.node.mailboxes[shared_partition.owner].notify();
        }
    }

    fn run(
        &mut self,
        shared_partition: &SharedPartition,
        mut partition: MutexGuard<Partition>,
        is_tick: bool,
    ) {
        self.update(shared_partition, &mut partition);
        let jobs = shared_partition.jobs.take_all(&mut self.jobs);
        let now = clock::now();
        let counts = JobCounts::of(jobs.as_slice());
        jobs.for_each(|job| partition.submit(job, now));
        if is_tick {
            partition.tick(now);
            self.node.context.metrics.requests.add(&partition.take_activity());
        }
        if !partition.needs_flush() {
            return;
        }
        for answer in partition.flush(now) {
            self.outgoing_answers[worker_of(answer.client)].push(answer);
        }
        // Count the reads before answering them, so that a client that has its reply finds the read in the metrics.
        self.node.count_reads(partition.take_hit_counts());
        self.follow_up_jobs.extend(partition.take_jobs());
        if partition.is_busy() {
            self.node.mailboxes[shared_partition.owner].notify();
        }
        let output = partition.take_output();
        if !output.is_empty() || counts.has_blocking() {
            self.node.mailboxes[NETWORK_WORKER].outputs.push(PartitionOutput { output, jobs: counts });
            self.notify(NETWORK_WORKER, counts.all);
        }
        for thread in 0..self.outgoing_answers.len() {
            let count = self.outgoing_answers[thread].len();
            if count > 0 {
                self.node.mailboxes[thread].answers.push_all(&mut self.outgoing_answers[thread]);
                self.notify(thread, count);
            }
        }
    }

    /// Makes sure that the worker gets an iteration, now that it has been sent `count` items.
    fn notify(&mut self, worker: usize, count: usize) {
        // A thread reads its own mailbox after the last partition that it runs in an iteration.
        if worker == self.thread {
            return;
        }
        let mailbox = &self.node.mailboxes[worker];
        let is_free = self.idle_worker.is_none_or(|idle_worker| idle_worker == worker);
        if self.may_run_idle_worker && is_free && count <= MAX_INLINE_ITEMS && mailbox.is_asleep() {
            self.idle_worker = Some(worker);
        } else {
            mailbox.notify();
        }
    }
}

/// Takes items until they have been handled for an [`INPUT_SLICE`], and leaves the others in `items`.
fn take_slice<T>(items: &mut impl Iterator<Item = T>, clock: impl Fn() -> Millis) -> impl Iterator<Item = T> {
    let end = clock() + INPUT_SLICE;
    std::iter::from_fn(move || if clock() < end { items.next() } else { None })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::follower::mailbox::Queue;

    #[test]
    fn a_backlog_is_taken_in_slices_and_keeps_its_place_before_later_inputs() {
        let (queue, mut buffer, time) = (Queue::default(), Vec::new(), Cell::new(0));
        queue.push_all(&mut vec![1, 2, 3, 4]);
        let mut inputs = queue.take_all(&mut buffer);
        let slice =
            take_slice(&mut inputs, || time.get()).inspect(|_| time.set(time.get() + INPUT_SLICE / 2));
        assert_eq!(Vec::from_iter(slice), [1, 2]);
        queue.push(5);
        queue.put_back(inputs);
        assert_eq!(queue.take_all(&mut buffer).as_slice(), [3, 4, 5]);
    }
}
