//! A follower's process: the production dispatcher, cache partitions and client sessions, with simulated
//! threads.
//!
//! Real threads get out of step. To imitate that, a partition here may miss an iteration of the machine, its
//! output and its answers may wait for a later iteration, and sessions may run while the partition is changing its
//! cache, which they then cannot read. Sessions with odd ids act as if they ran on a second thread that owns no
//! partition, so each of their jobs and answers takes an iteration to cross between the threads.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_follower::{
    Answer, ClientId, Dispatcher, Input, NodeView, Output, Partition, PartitionJob, PartitionLayout, Session,
    SessionConfig, Settings, Shared, Status, ThreadState,
};
use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId, Now};

use super::environment::{Environment, SavedShards};
use super::setup::Setup;
use super::transport::Transport;
use crate::random::Random;
use crate::shrinking;

/// In one iteration in this many, a partition does not run. Its output and answers are held back equally
/// often.
const LATE_ONE_IN: u64 = 4;
/// In one iteration in this many, the sessions run before a partition has published its view.
const UNPUBLISHED_ONE_IN: u64 = 2;

pub struct FollowerProcess {
    pub shared: Arc<Shared>,
    pub dispatcher: Dispatcher,
    threads: Vec<PartitionThread>,
    sessions: BTreeMap<ClientId, Session>,
    /// The state that the sessions of one thread share: first for the main thread, and then for the second
    /// thread.
    thread_states: [ThreadState; 2],
    /// The jobs and answers that are crossing between threads, and arrive in the next iteration.
    jobs_in_transit: Vec<PartitionJob>,
    answers_in_transit: Vec<Answer>,
    /// Decides which partitions, outputs and answers are late.
    random: Random,
    /// The thread that owns the connections to the leaders gets no CPU, while the others run.
    pub is_network_starved: bool,
    /// The bytes that clients have sent, and that their sessions have not yet read.
    pub input: Vec<(ClientId, Vec<u8>, Option<Millis>)>,
    /// The bytes that the sessions have written to their clients.
    pub output: Vec<(ClientId, Vec<u8>)>,
}

/// A cache partition, with the queues into it and out of it.
struct PartitionThread {
    partition: Partition,
    inputs: Vec<Input>,
    jobs: Vec<PartitionJob>,
    tick_due: bool,
    /// Whether the partition misses this iteration.
    is_late: bool,
    outputs: Vec<Output>,
    answers: Vec<Answer>,
}

impl FollowerProcess {
    /// Each start assigns the shards at random to at most `setup.workers` partitions.
    pub fn new(topology: Arc<Topology>, me: NodeId, setup: &Setup, nonce: u64, now: Now) -> FollowerProcess {
        let mut random = Random::new(nonce);
        let table: Vec<_> = topology.shards().map(|_| random.in_range(..setup.workers) as u16).collect();
        let settings = Settings {
            stream_policy: setup.stream_policy,
            unsubscribe_policy: setup.unsubscribe_policy,
            window_bytes: setup.follower_window_bytes,
            page_bytes: setup.follower_page_bytes,
            ..Settings::for_one_thread(setup.follower_cache_bytes)
        };
        let shared = Shared::new(topology, me, PartitionLayout::from_table(&table), settings);
        let nonces = std::iter::once(nonce).chain(std::iter::repeat_with(|| random.in_range(..)));
        let start = |(number, nonce)| PartitionThread::new(Partition::new(&shared, number, nonce, now));
        let threads = (0..shared.partitions()).zip(nonces).map(start).collect();
        let mut thread_states = <[ThreadState; 2]>::default();
        thread_states.iter_mut().for_each(|thread_state| thread_state.placement_counter = nonce);
        let dispatcher = Dispatcher::new(&shared);
        FollowerProcess {
            shared,
            dispatcher,
            threads,
            sessions: BTreeMap::new(),
            thread_states,
            jobs_in_transit: Vec::new(),
            answers_in_transit: Vec::new(),
            random,
            is_network_starved: false,
            input: Vec::new(),
            output: Vec::new(),
        }
    }

    /// Returns each partition's file.
    pub fn save_cache(&mut self, now: Now) -> Vec<Vec<u8>> {
        let save = |thread: &mut PartitionThread| {
            let mut file = Vec::new();
            thread.partition.save(&mut file, now).expect("a vector has room");
            file
        };
        self.threads.iter_mut().map(save).collect()
    }

    pub fn restore_cache(&mut self, files: &[Vec<u8>], now: Now) {
        for thread in self.threads.iter_mut().filter(|_| !files.is_empty()) {
            files.iter().for_each(|file| _ = thread.partition.restore(&file[..], now));
            thread.partition.end_restore(now);
        }
    }

    pub fn status(&self, now: Now) -> Status {
        Status::sum(self.threads.iter().map(|thread| thread.partition.status(now)))
    }

    pub fn disconnect(&mut self, client: ClientId) {
        self.sessions.remove(&client);
        self.input.retain(|input| input.0 != client);
    }

    /// Runs one iteration. Returns whether another iteration would find work even if no further event came.
    pub fn iterate(
        &mut self,
        is_tick: bool,
        (now, uncorrected): (Now, Now),
        transport: &mut Transport,
        environment: &mut Environment,
    ) -> bool {
        self.thread_states.iter_mut().for_each(|thread_state| thread_state.now = now);
        if !self.is_network_starved {
            self.receive(is_tick, now, transport, environment);
            self.dispatcher.mux.exchange(now.steady, || uncorrected);
        }
        self.update_views(is_tick, now);
        let jobs = std::mem::take(&mut self.jobs_in_transit);
        for answer in std::mem::take(&mut self.answers_in_transit) {
            self.deliver(answer);
        }
        self.read(environment.is_modelled);
        for job in self.thread_states[0].jobs.drain(..).chain(jobs) {
            self.threads[self.shared.partition_for(&job)].jobs.push(job);
        }
        self.run_partitions(now, environment);
        if !self.is_network_starved {
            transport.send(
                self.dispatcher.mux.topology().format(),
                self.dispatcher.mux.connections(),
                environment,
            );
            self.dispatcher.mux.note_sent();
        }
        let resumed = self.write();
        self.jobs_in_transit.append(&mut self.thread_states[1].jobs);
        resumed || self.is_busy()
    }

    fn receive(&mut self, is_tick: bool, now: Now, transport: &mut Transport, environment: &mut Environment) {
        transport.receive(self.dispatcher.mux.topology(), &Vec::new, environment);
        if is_tick {
            transport.tick(self.dispatcher.mux.connections(), environment);
        }
        transport.events.drain(..).for_each(|(peer, event)| self.dispatcher.handle(peer, event));
        for (leader, was_accepted) in std::mem::take(&mut transport.failed_dials) {
            self.dispatcher.dial_failed(leader, was_accepted, now.steady);
        }
        if is_tick {
            self.dispatcher.mark_read_through(now.steady);
        }
    }

    fn is_busy(&self) -> bool {
        let can_read = !self.input.is_empty() && !self.sessions.values().any(Session::is_paused);
        can_read
            || !self.thread_states[0].jobs.is_empty()
            || !self.jobs_in_transit.is_empty()
            || !self.answers_in_transit.is_empty()
            || self.dispatcher.mux.has_inputs()
            || self.threads.iter().any(|thread| thread.has_work() || thread.has_results())
    }

    fn update_views(&mut self, is_tick: bool, now: Now) {
        let has_threads = self.threads.len() > 1;
        for (number, thread) in self.threads.iter_mut().enumerate() {
            thread.inputs.append(self.dispatcher.mux.inputs(number));
            thread.tick_due |= is_tick;
            thread.is_late = has_threads && self.random.one_in(LATE_ONE_IN);
            if !thread.is_late {
                thread.partition.handle(thread.inputs.drain(..), now);
                if !(has_threads && self.random.one_in(UNPUBLISHED_ONE_IN)) {
                    thread.partition.publish();
                }
            }
        }
    }

    fn run_partitions(&mut self, now: Now, environment: &mut Environment) {
        let has_threads = self.threads.len() > 1;
        let mut answers = Vec::new();
        for thread in &mut self.threads {
            if !thread.is_late {
                thread.finish_iteration(now, &mut environment.saved_shards);
                self.jobs_in_transit.extend(thread.partition.take_jobs());
            }
            if !(has_threads && self.random.one_in(LATE_ONE_IN)) {
                thread.outputs.drain(..).for_each(|output| self.dispatcher.collect(output));
            }
            if !(has_threads && self.random.one_in(LATE_ONE_IN)) {
                answers.append(&mut thread.answers);
            }
        }
        for answer in answers {
            match thread_of(answer.client) {
                0 => self.deliver(answer),
                _ => self.answers_in_transit.push(answer),
            }
        }
    }

    /// Gives the sessions their input. A session that has paused leaves its bytes in the socket, where they are dated.
    fn read(&mut self, forms_no_lines: bool) {
        self.input.retain_mut(|(client, bytes, seen_at)| {
            let config = || Arc::new(SessionConfig { forms_no_lines, ..SessionConfig::default() });
            let session =
                self.sessions.entry(*client).or_insert_with(|| Session::with_config(*client, config()));
            let thread_state = &mut self.thread_states[thread_of(*client)];
            let sent_at = *seen_at.get_or_insert(thread_state.now.steady);
            let wanted = session.wants_input();
            if wanted {
                run_session(&self.shared, thread_state, |view, it| {
                    session.receive_sent_at(bytes, sent_at, view, it)
                });
            }
            !wanted
        });
    }

    fn deliver(&mut self, answer: Answer) {
        if let Some(session) = self.sessions.get_mut(&answer.client) {
            let thread_state = &mut self.thread_states[thread_of(answer.client)];
            session.deliver(answer, &self.shared, thread_state);
        }
    }

    /// Collects the sessions' output. Returns whether a paused session or a plan has gone on.
    fn write(&mut self) -> bool {
        let mut resumed = false;
        for (&client, session) in &mut self.sessions {
            let thread_state = &mut self.thread_states[thread_of(client)];
            if session.can_continue_plans(thread_state) {
                run_session(&self.shared, thread_state, |view, it| session.continue_plans(view, it));
                resumed = true;
            }
            if session.is_paused() {
                run_session(&self.shared, thread_state, |view, it| session.resume(view, it));
                resumed |= !session.is_paused() || session.can_continue_plans(thread_state);
                resumed |= shrinking::is_on() && session.has_yielded();
            }
            let bytes = session.sendable().collect::<Vec<_>>().concat();
            session.consume(bytes.len());
            if !bytes.is_empty() {
                self.output.push((client, bytes));
            }
        }
        resumed
    }
}

impl PartitionThread {
    fn new(partition: Partition) -> PartitionThread {
        PartitionThread {
            partition,
            inputs: Vec::new(),
            jobs: Vec::new(),
            tick_due: false,
            is_late: false,
            outputs: Vec::new(),
            answers: Vec::new(),
        }
    }

    fn has_work(&self) -> bool {
        self.tick_due || self.partition.is_busy() || !self.inputs.is_empty() || !self.jobs.is_empty()
    }

    fn has_results(&self) -> bool {
        !self.outputs.is_empty() || !self.answers.is_empty()
    }

    fn finish_iteration(&mut self, now: Now, saved_shards: &mut SavedShards) {
        self.partition.publish();
        self.jobs.drain(..).for_each(|job| self.partition.submit(job, now));
        if std::mem::take(&mut self.tick_due) {
            self.partition.tick(now);
            let activity = self.partition.take_activity();
            assert_eq!(activity.mismatches, 0, "the auditor found a wrong entry");
            saved_shards.kept += activity.saved_shards_kept;
            saved_shards.dropped += activity.saved_shards_dropped;
        }
        if !self.partition.needs_flush() {
            return;
        }
        self.answers.extend(self.partition.flush(now));
        let output = self.partition.take_output();
        if !output.is_empty() {
            self.outputs.push(output);
        }
    }
}

/// Only the seeds with shrunk limits give a session a time slice.
fn run_session(
    shared: &Shared,
    thread_state: &mut ThreadState,
    run: impl FnOnce(&mut NodeView, &mut ThreadState),
) {
    if shrinking::is_on() {
        thread_state.time_slice.start(shrinking::slice_clock);
    }
    run(&mut NodeView::open(shared, 0), thread_state);
    thread_state.time_slice.stop();
}

/// The thread that runs the client's session: 0 for the main thread, and 1 for the second thread.
fn thread_of(client: ClientId) -> usize {
    client as usize % 2
}
