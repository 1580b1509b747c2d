//! Carries work to the partitions, and runs their turns.
//!
//! Each partition has an owner, which runs it in every turn of its own. Other threads only add to the partition's queues. There
//! is one exception, for a light load: to wake a sleeping owner costs more than a few jobs do, and delays them, so their sender
//! runs that turn itself. Work is taken from the queues and passed on under the partition's mutex, so its order is the same
//! whichever thread runs the turn.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use liana_follower::{Answer, Input, Partition, PartitionJob, Shared, input_size};
use liana_model::Now;

use super::client_id::worker_of;
use super::coalescer::JobCounts;
use super::mail::{Queue, TurnOutput};
use super::{HUB, Node};
use crate::clock;

/// This many jobs or inputs take about as long as it takes to wake a thread.
const FEW: usize = 8;
/// With this much input waiting for any partition, the hub reads no more, and TCP holds the leaders back.
const MAX_INPUT_BYTES: usize = 8 << 20;

/// A partition, and the work that waits for it.
pub struct Runnable {
    owner: usize,
    inputs: Queue<Input>,
    input_bytes: AtomicUsize,
    jobs: Queue<PartitionJob>,
    partition: Mutex<Partition>,
}

impl Runnable {
    pub fn new(shared: &Arc<Shared>, number: usize, owner: usize) -> Runnable {
        let partition = Mutex::new(Partition::new(shared, number, rand::random(), clock::now()));
        let (inputs, input_bytes, jobs) = Default::default();
        Runnable { owner, inputs, input_bytes, jobs, partition }
    }

    pub fn is_full(&self) -> bool {
        self.input_bytes.load(Relaxed) > MAX_INPUT_BYTES
    }

    fn lock(&self) -> MutexGuard<'_, Partition> {
        self.partition.lock().expect("a panic ends the process")
    }
}

/// One thread's access to the partitions. The thread must not have a `NodeView` open while it calls this.
pub struct Runner<'a> {
    node: &'a Node<'a>,
    thread: usize,
    own: Option<&'a Runnable>,
    /// This turn's jobs for each partition, and answers for each thread.
    outgoing_jobs: Vec<Vec<PartitionJob>>,
    outgoing_answers: Vec<Vec<Answer>>,
    /// Empty buffers.
    inputs: Vec<Input>,
    jobs: Vec<PartitionJob>,
    /// What the partitions that it ran have left for other partitions.
    left_over: Vec<PartitionJob>,
    /// Whether this thread may [take a turn](super::scheduler) for a worker that sleeps, and for which one it will.
    pub may_take_a_turn: bool,
    sleeper: Option<usize>,
}

impl<'a> Runner<'a> {
    pub fn new(node: &'a Node<'a>, thread: usize) -> Runner<'a> {
        Runner {
            node,
            thread,
            own: node.partitions.iter().find(|runnable| runnable.owner == thread),
            outgoing_jobs: node.partitions.iter().map(|_| Vec::new()).collect(),
            outgoing_answers: node.mailboxes.iter().map(|_| Vec::new()).collect(),
            inputs: Vec::new(),
            jobs: Vec::new(),
            left_over: Vec::new(),
            may_take_a_turn: false,
            sleeper: None,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.left_over.is_empty()
    }

    /// Ends the thread's own turn. Returns a worker that has been left mail, and has not been notified.
    pub fn take_sleeper(&mut self) -> Option<usize> {
        self.may_take_a_turn = false;
        self.sleeper.take()
    }

    /// Leaves `inputs` empty.
    pub fn send_inputs(&mut self, partition: usize, inputs: &mut Vec<Input>) {
        let (runnable, count) = (&self.node.partitions[partition], inputs.len());
        if count > 0 {
            runnable.input_bytes.fetch_add(inputs.iter().map(input_size).sum(), Relaxed);
            runnable.inputs.push_all(inputs);
            self.have_run(runnable, count);
        }
    }

    /// Leaves `jobs` empty.
    pub fn send_jobs(&mut self, jobs: &mut Vec<PartitionJob>) {
        jobs.append(&mut self.left_over);
        match &mut self.outgoing_jobs[..] {
            [only] => std::mem::swap(only, jobs),
            outgoing => {
                jobs.drain(..).for_each(|job| outgoing[self.node.shared.partition_for(&job)].push(job))
            }
        }
        for (partition, runnable) in self.node.partitions.iter().enumerate() {
            let count = self.outgoing_jobs[partition].len();
            if count > 0 {
                runnable.jobs.push_all(&mut self.outgoing_jobs[partition]);
                self.have_run(runnable, count);
            }
        }
    }

    /// Brings the view of the thread's own partition up to date. [`Runner::run_own`] must follow in the same turn.
    pub fn update_own(&mut self, now: Now) {
        if let Some(own) = self.own.filter(|own| own.input_bytes.load(Relaxed) > 0) {
            self.update(own, &mut own.lock(), now);
        }
    }

    pub fn run_own(&mut self, ticking: bool) {
        if let Some(own) = self.own {
            self.run(own, own.lock(), ticking);
        }
    }

    /// Ensures that the partition takes a turn, now that `count` items have been queued for it.
    fn have_run(&mut self, runnable: &Runnable, count: usize) {
        if runnable.owner == self.thread {
            return;
        }
        let owner = &self.node.mailboxes[runnable.owner];
        if count <= FEW
            && owner.is_asleep()
            && let Ok(partition) = runnable.partition.try_lock()
        {
            self.run(runnable, partition, false);
        } else {
            owner.notify();
        }
    }

    fn update(&mut self, runnable: &Runnable, partition: &mut Partition, now: Now) {
        let inputs = runnable.inputs.take_all(&mut self.inputs);
        if inputs.len() > 0 {
            runnable.input_bytes.fetch_sub(inputs.as_slice().iter().map(input_size).sum(), Relaxed);
            partition.handle(inputs, now);
            partition.publish();
        }
    }

    fn run(&mut self, runnable: &Runnable, mut partition: MutexGuard<Partition>, ticking: bool) {
        let (now, metrics) = (clock::now(), &self.node.context.metrics);
        self.update(runnable, &mut partition, now);
        let jobs = runnable.jobs.take_all(&mut self.jobs);
        let (counts, job_count) = (JobCounts::of(jobs.as_slice()), jobs.len());
        jobs.for_each(|job| partition.submit(job, now));
        if ticking {
            partition.tick(now);
            metrics.requests.add(&partition.take_activity());
        }
        if !partition.needs_flush() {
            return;
        }
        for answer in partition.flush(now) {
            self.outgoing_answers[worker_of(answer.client)].push(answer);
        }
        // Counted first, so that a client that has its reply finds the read in the metrics.
        self.node.count(partition.take_hit_counts());
        self.left_over.extend(partition.take_jobs());
        if partition.is_busy() {
            self.node.mailboxes[runnable.owner].notify();
        }
        let output = partition.take_output();
        if !output.is_empty() || counts.has_blocking() {
            self.node.mailboxes[HUB].outputs.push(TurnOutput { output, jobs: counts });
            self.notify(HUB, job_count);
        }
        for thread in 0..self.outgoing_answers.len() {
            let count = self.outgoing_answers[thread].len();
            if count > 0 {
                self.node.mailboxes[thread].answers.push_all(&mut self.outgoing_answers[thread]);
                self.notify(thread, count);
            }
        }
    }

    /// Ensures that the worker takes a turn, now that it has been sent `count` items.
    fn notify(&mut self, worker: usize, count: usize) {
        // A thread looks at its own mailbox after the last partition that it runs in a turn.
        if worker == self.thread {
            return;
        }
        let (mailbox, is_free) = (&self.node.mailboxes[worker], self.sleeper.is_none_or(|it| it == worker));
        if self.may_take_a_turn && is_free && count <= FEW && mailbox.is_asleep() {
            self.sleeper = Some(worker);
        } else {
            mailbox.notify();
        }
    }
}
