//! A leader's process: the production dispatcher and workers, with simulated threads and disk.
//!
//! Real workers run on separate threads, and so get out of step. To imitate that, a worker here may miss an
//! iteration of the machine, and its output may wait for a later iteration.

use std::collections::VecDeque;
use std::sync::Arc;

use liana_leader::{Dispatcher, Fence, Input, Leader, Output, ProofUpdate, ReadResults, Settings};
use liana_model::cluster::Topology;
use liana_model::seal::SealKey;
use liana_model::token_keys::TokenKey;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{ConnectionEvent, FollowerAnswer, LostHistories, Message};
use liana_store::engine::{MemoryEngine, Result};
use liana_store::{NodeReadWaits, Replica, Store, WorkerAssignment};

use super::environment::{DiskWork, Environment};

use super::transport::Transport;
use crate::random::Random;

/// In one iteration in this many, a worker does not run. Its output is held back equally often.
const LATE_ONE_IN: u64 = 4;
/// In one iteration in this many, a worker is told that the storage engine is behind with its writes.
const STALLED_ONE_IN: u64 = 8;
/// Half of the processes with several workers hold their proposals, and release them once in this many milliseconds.
const ENTRY_GAP: u64 = 20;

/// A disk operation whose result a worker has yet to be given.
enum Finished {
    Logged(u64),
    Sync(u64),
    Read(ReadResults),
}

pub struct LeaderProcess {
    pub dispatcher: Dispatcher,
    /// Whether the process has proved that its disk is current.
    pub has_resumed: bool,
    workers: Vec<Worker>,
    /// Whether a sync of the disk is in progress.
    syncing: bool,
    /// The same, for the second step of a sync.
    confirming: bool,
    /// The workers' numbers for the syncs whose second step has yet to begin.
    unconfirmed: Vec<(usize, u64)>,
    /// Decides which workers and outputs are late.
    random: Random,
}

struct Worker {
    leader: Leader,
    inputs: Vec<Input>,
    finished: Vec<Finished>,
    tick_due: bool,
    /// Whether the worker missed the last iteration.
    is_late: bool,
    outputs: VecDeque<Output>,
    /// The number of the last sync that was begun for this worker.
    last_sync: u64,
    /// The number of the [`ENTRY_GAP`] in which proposals were last released.
    last_beat: u64,
}

/// The stores of all of a leader's workers.
#[derive(Clone, Copy)]
pub struct Stores<'a>(&'a [Worker]);

impl LeaderProcess {
    /// Opens the stores. Each start assigns the shards at random to at most `workers` workers.
    pub fn open(
        disk: &Arc<MemoryEngine>,
        topology: Arc<Topology>,
        (me, workers): (NodeId, u64),
        nonce: u64,
        mut settings: Settings,
        (above_incarnation, now): (u64, Now),
        proof: &[u8],
    ) -> Result<LeaderProcess> {
        settings.store.seal_key = SealKey(u128::from(nonce).to_le_bytes());
        let mut random = Random::new(nonce);
        let table: Vec<_> = topology.shards().map(|_| random.in_range(..workers) as u16).collect();
        let assignment = WorkerAssignment::from_table(&table);
        let mut workers = Vec::new();
        for shards in assignment.sets() {
            let nonce = if workers.is_empty() { nonce } else { random.in_range(..) };
            workers.push(Worker::new(Leader::open(
                disk.clone(),
                topology.clone(),
                (me, shards),
                nonce,
                settings,
            )?));
        }
        // The server keeps the keys in files of its own, outside the store.
        let token_keys = Arc::new([TokenKey::FOR_TESTS].into_iter().collect());
        let read_waits = NodeReadWaits::default();
        let holds_proposals = workers.len() > 1 && nonce.is_multiple_of(2);
        for (number, worker) in workers.iter_mut().enumerate() {
            worker.leader.set_holds_proposals(holds_proposals);
            worker.leader.share_read_waits(read_waits.clone(), number);
        }
        let mut fence =
            Fence::new(me, workers[0].leader.saved_incarnations()?, nonce, above_incarnation, now);
        let has_resumed =
            fence.resume(proof, &mut Vec::from_iter(workers.iter_mut().map(|it| &mut it.leader)));
        let dispatcher =
            Dispatcher::new(me, workers[0].leader.topology().clone(), assignment, token_keys, fence);
        Ok(LeaderProcess {
            dispatcher,
            has_resumed,
            workers,
            syncing: false,
            confirming: false,
            unconfirmed: Vec::new(),
            random,
        })
    }

    pub fn leaders(&self) -> impl Iterator<Item = &Leader> {
        self.workers.iter().map(|worker| &worker.leader)
    }

    pub fn leaders_mut(&mut self) -> Vec<&mut Leader> {
        self.workers.iter_mut().map(|worker| &mut worker.leader).collect()
    }

    pub fn stores(&self) -> Stores<'_> {
        Stores(&self.workers)
    }

    /// Whether another iteration would find work even if no further event came.
    pub fn is_busy(&self) -> bool {
        let is_busy =
            |worker: &Worker| worker.is_late || !worker.outputs.is_empty() || worker.leader.store().is_busy();
        self.dispatcher.mux.has_inputs() || self.workers.iter().any(is_busy)
    }

    /// Whether another iteration must come soon, even if no event does.
    pub fn has_deferred_work(&self) -> bool {
        self.workers.iter().any(Worker::has_deferred_work)
    }

    /// Runs one iteration, and returns the disk operations that it has begun.
    pub fn iterate(
        &mut self,
        is_tick: bool,
        (now, uncorrected): (Now, Now),
        transport: &mut Transport,
        (disk, proof): (&MemoryEngine, Option<&mut Vec<u8>>),
        environment: &mut Environment,
    ) -> Result<Vec<DiskWork>> {
        let lost = || {
            let lost = |it: &Replica| {
                LostHistories::of(it.shard(), it.loss(now).is_some(), it.is_recovered().then(|| it.history()))
            };
            self.stores().replicas().filter_map(lost).collect()
        };
        transport.receive(self.dispatcher.mux.topology(), &lost, environment);
        self.dispatcher.note_time(uncorrected);
        if is_tick {
            transport.tick(self.dispatcher.mux.connections(), environment);
            let are_opening = !environment.opening.is_empty()
                && self
                    .workers
                    .iter()
                    .flat_map(|it| it.leader.store().awaited_nodes())
                    .all(|it| environment.opening.contains(&it));
            self.dispatcher.note_awaited_are_opening(are_opening);
            self.dispatcher.tick();
        }
        if let Some(config) = transport.later_config.take() {
            self.dispatcher.mux.offer(config);
        }
        for (peer, event) in transport.events.drain(..) {
            self.dispatcher.handle(peer, event).expect("a follower sends only what followers may send");
        }
        if self.dispatcher.fenced().is_some() {
            return Ok(Vec::new());
        }
        if is_tick && environment.waives_outsiders {
            self.presume_absent_leaders_heard();
            self.answer_for_absent_followers();
        }
        self.dispatcher.mux.exchange(now.steady, || uncorrected);
        let mut work = self.run_workers(is_tick, now)?;
        work.extend(self.begin_sync(disk));
        work.extend(self.begin_confirmation());
        if let Some(proof) = proof {
            self.dispatcher.update_proof(|update| match update {
                ProofUpdate::Append(bytes) => proof.extend(bytes),
                ProofUpdate::Replace(bytes) => *proof = bytes.to_vec(),
            });
        }
        transport.send(
            self.dispatcher.mux.topology().format(),
            self.dispatcher.mux.connections(),
            environment,
        );
        self.dispatcher.mux.note_sent();
        Ok(work)
    }

    fn presume_absent_leaders_heard(&mut self) {
        let mux = &mut self.dispatcher.mux;
        let topology = mux.topology().clone();
        for leader in topology
            .possible_witnesses()
            .filter(|&it| topology.node(it).role == liana_model::cluster::Role::Leader)
        {
            if !mux.connections().is_up(leader) {
                (0..mux.workers()).for_each(|worker| mux.inputs(worker).push(Input::NotAhead(leader)));
            }
        }
    }

    fn answer_for_absent_followers(&mut self) {
        for asked in Vec::from_iter(self.stores().iter().flat_map(Store::open_follower_questions)) {
            let mux = &mut self.dispatcher.mux;
            if !mux.connections().is_up(asked.follower) {
                let answer = Box::new(FollowerAnswer { asked, epoch: 0, positions: Vec::new() });
                let event = ConnectionEvent::Message(Message::FollowerAnswer(answer));
                self.dispatcher.handle(asked.follower, event).expect("a follower may answer");
            }
        }
    }

    fn run_workers(&mut self, is_tick: bool, now: Now) -> Result<Vec<DiskWork>> {
        let mut work = Vec::new();
        // A single worker shares the dispatcher's thread, so it cannot be late.
        let has_threads = self.workers.len() > 1;
        for (number, worker) in self.workers.iter_mut().enumerate() {
            worker.inputs.extend(self.dispatcher.mux.take_inputs(number));
            worker.tick_due |= is_tick;
            if !worker.has_work() && worker.outputs.is_empty() && has_threads {
                continue;
            }
            worker.is_late = has_threads && self.random.one_in(LATE_ONE_IN);
            if !worker.is_late {
                worker.leader.set_engine_is_behind(has_threads && self.random.one_in(STALLED_ONE_IN));
                worker.iterate(number, now, &mut work)?;
            }
            if !(has_threads && self.random.one_in(LATE_ONE_IN)) {
                worker.outputs.drain(..).for_each(|output| self.dispatcher.collect(output));
            }
        }
        Ok(work)
    }

    /// Begins a sync if any worker wants one and none is in progress. One sync serves all of the workers.
    fn begin_sync(&mut self, disk: &MemoryEngine) -> Option<DiskWork> {
        if self.syncing {
            return None;
        }
        let mut numbers = Vec::new();
        for (number, worker) in self.workers.iter_mut().enumerate() {
            if worker.leader.store().sync_wanted() > worker.last_sync {
                worker.last_sync = worker.leader.store().sync_wanted();
                numbers.push((number, worker.last_sync));
            }
        }
        if numbers.is_empty() {
            return None;
        }
        self.syncing = true;
        Some(DiskWork::Sync { numbers, batches: disk.unsynced() })
    }

    fn begin_confirmation(&mut self) -> Option<DiskWork> {
        if self.confirming || self.unconfirmed.is_empty() {
            return None;
        }
        self.confirming = true;
        Some(DiskWork::Confirm { numbers: std::mem::take(&mut self.unconfirmed) })
    }

    pub fn finish(&mut self, work: DiskWork, disk: &MemoryEngine, has_second_step: bool) -> Result<()> {
        match work {
            DiskWork::Read { worker, batch } => {
                self.workers[worker].finished.push(Finished::Read(batch.run()?))
            }
            DiskWork::Sync { numbers, batches } => {
                disk.sync(batches);
                self.syncing = false;
                if has_second_step || self.confirming || !self.unconfirmed.is_empty() {
                    self.report(&numbers, Finished::Logged);
                    self.unconfirmed.extend(numbers);
                } else {
                    self.report(&numbers, Finished::Sync);
                }
            }
            DiskWork::Confirm { numbers } => {
                self.confirming = false;
                self.report(&numbers, Finished::Sync);
            }
        }
        Ok(())
    }

    fn report(&mut self, numbers: &[(usize, u64)], step: fn(u64) -> Finished) {
        for &(worker, number) in numbers {
            self.workers[worker].finished.push(step(number));
        }
    }
}

impl Worker {
    fn new(leader: Leader) -> Worker {
        Worker {
            leader,
            inputs: Vec::new(),
            finished: Vec::new(),
            tick_due: false,
            is_late: false,
            outputs: VecDeque::new(),
            last_sync: 0,
            last_beat: 0,
        }
    }

    fn has_work(&self) -> bool {
        let has_input = self.tick_due || !self.inputs.is_empty() || !self.finished.is_empty();
        has_input || self.is_late || self.leader.store().is_busy() || self.has_deferred_work()
    }

    fn has_deferred_work(&self) -> bool {
        self.leader.has_deferred_work() || self.leader.store().has_held_proposals()
    }

    fn iterate(&mut self, worker: usize, now: Now, work: &mut Vec<DiskWork>) -> Result<()> {
        let leader = &mut self.leader;
        self.inputs.drain(..).try_for_each(|input| leader.handle(input, now))?;
        for finished in self.finished.drain(..) {
            match finished {
                Finished::Logged(number) => leader.logged(number),
                Finished::Sync(number) => leader.synced(number),
                Finished::Read(results) => leader.read_done(results),
            }
        }
        if std::mem::take(&mut self.tick_due) {
            leader.tick(now);
        }
        if leader.store().has_held_proposals() && self.last_beat != now.steady / ENTRY_GAP {
            self.last_beat = now.steady / ENTRY_GAP;
            leader.release_proposals();
        }
        work.extend(leader.flush(now)?.into_iter().map(|batch| DiskWork::Read { worker, batch }));
        let output = leader.take_output();
        if !output.is_empty() {
            self.outputs.push_back(output);
        }
        Ok(())
    }
}

impl<'a> Stores<'a> {
    /// Each worker's store.
    pub fn iter(self) -> impl Iterator<Item = &'a Store> {
        self.0.iter().map(|worker| worker.leader.store())
    }

    /// The store that has a replica of the shard.
    pub fn of(self, shard: ShardId) -> Option<&'a Store> {
        self.iter().find(|store| store.replica(shard).is_some())
    }

    /// The node's replica of the shard, whichever worker has it.
    pub fn replica(self, shard: ShardId) -> Option<&'a Replica> {
        self.iter().find_map(|store| store.replica(shard))
    }

    /// All of the node's replicas.
    pub fn replicas(self) -> impl Iterator<Item = &'a Replica> {
        self.iter().flat_map(Store::replicas)
    }

    /// How many replicas have been found damaged, and how many of them have been repaired.
    pub fn damage(self) -> (u64, u64) {
        let counts = self.iter().map(Store::damage);
        counts.fold((0, 0), |(found, repaired), count| (found + count.found, repaired + count.repaired))
    }

    /// Whether the node is still the primary of a shard that another voter could take over.
    pub fn has_primary_to_hand_over(self) -> bool {
        self.iter().any(Store::has_primary_to_hand_over)
    }
}
