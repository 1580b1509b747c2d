//! Leaders, a follower and one client, in memory. The network and the disks are perfect, and only the input
//! is bad.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_follower::{
    ClientId, NodeView, Partition, PartitionLayout, Session, SessionConfig, Shared, ThreadState,
};
use liana_leader::{Dispatcher, Leader, Settings, operator};
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::feed::FeedRetention;
use liana_model::history::HistoryId;
use liana_model::recovery::{CopyReport, Recovery, Unreadable};
use liana_model::token_keys::TokenKey;
use liana_model::{NodeId, Now};
use liana_protocol::peer::{self, ConnectionEvent, Connections, Forbidden, Message};
use liana_store::WorkerAssignment;
use liana_store::engine::{self, MemoryEngine};

use crate::commands::DEFINE_TYPES;

/// Nodes that still have work after this many iterations, with no time passing, are taken to be in an endless
/// loop.
const MAX_ITERATIONS: usize = 5000;
/// The caches and the logs are small, so that evictions, truncations and snapshots all happen in one short run.
const CACHE_BYTES: usize = 256 << 10;

struct LeaderNode {
    dispatcher: Dispatcher,
    workers: Vec<Leader>,
    disk: Arc<MemoryEngine>,
}

struct FollowerNode {
    shared: Arc<Shared>,
    dispatcher: liana_follower::Dispatcher,
    partitions: Vec<Partition>,
}

/// A cluster of one region, in which time passes only when [`Harness::tick`] is called.
pub struct Harness {
    pub topology: Arc<Topology>,
    leaders: Vec<LeaderNode>,
    follower: FollowerNode,
    thread_state: ThreadState,
    client: ClientId,
    pub session: Session,
    /// The bytes that the client has been sent.
    pub replies: Vec<u8>,
    /// Further connections, each with the bytes that it has been sent.
    pub others: BTreeMap<ClientId, (Session, Vec<u8>)>,
    /// If this is set, it collects each message between nodes, as `(sender, receiver, message)`.
    pub captured: Option<Vec<(NodeId, NodeId, Message)>>,
    /// The last number that was used as a client's id or as a restarted leader's nonce.
    serial: u64,
}

impl Harness {
    /// Starts a cluster, and defines the link types. The follower's node id comes after those of the leaders.
    pub fn new(survive: Survive, captures_messages: bool) -> Harness {
        let spec =
            ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, survive.leaders_needed(1), 1, survive) };
        let topology = Arc::new(Topology::new(spec).unwrap());
        let now = Now { steady: 0, wall_us: 1 << 50 };
        let last = topology.nodes().len() as NodeId - 1;
        let mut harness = Harness {
            leaders: (0..last).map(|me| open(&topology, me, me.into())).collect(),
            follower: start_follower(&topology, last, now),
            topology,
            thread_state: ThreadState::default(),
            client: 0,
            session: Session::new(0),
            replies: Vec::new(),
            others: BTreeMap::new(),
            captured: if captures_messages { Some(Vec::new()) } else { None },
            serial: last.into(),
        };
        harness.thread_state.now = now;
        for leader in &mut harness.leaders {
            operator::bootstrap(&mut Vec::from_iter(&mut leader.workers), HistoryId(2)).unwrap().unwrap();
        }
        (0..last).for_each(|leader| harness.reconnect_peers(leader));
        while !harness.follower.shared.is_ready() {
            harness.tick();
        }
        harness.send(DEFINE_TYPES);
        assert_eq!(std::mem::take(&mut harness.replies), b"+OK\r\n".repeat(4));
        harness
    }

    pub fn nodes(&self) -> NodeId {
        self.leaders.len() as NodeId + 1
    }

    /// Replaces the client's connection with a new one.
    pub fn reconnect(&mut self, session_config: SessionConfig) {
        self.serial += 1;
        self.client = self.serial;
        self.session = Session::with_config(self.serial, session_config.into());
        self.replies = Vec::new();
    }

    /// Sends the client's bytes, and runs the nodes until they are idle.
    pub fn send(&mut self, bytes: &[u8]) {
        self.session.receive(bytes, &mut NodeView::open(&self.follower.shared, 0), &mut self.thread_state);
        self.run_until_idle();
    }

    /// Adds one of the [other connections](Harness::others).
    pub fn connect_another(&mut self, session_config: SessionConfig) -> ClientId {
        self.serial += 1;
        self.others
            .insert(self.serial, (Session::with_config(self.serial, session_config.into()), Vec::new()));
        self.serial
    }

    /// Like [`Harness::send`], on one of those.
    pub fn send_as(&mut self, client: ClientId, bytes: &[u8]) {
        let (session, _) = self.others.get_mut(&client).expect("the connection is open");
        session.receive(bytes, &mut NodeView::open(&self.follower.shared, 0), &mut self.thread_state);
        self.run_until_idle();
    }

    pub fn now(&self) -> Now {
        self.thread_state.now
    }

    /// Lets [`liana_store::TICK`] pass.
    pub fn tick(&mut self) {
        self.thread_state.now.steady += liana_store::TICK;
        self.thread_state.now.wall_us += liana_store::TICK * 1000;
        self.leaders
            .iter_mut()
            .flat_map(|leader| &mut leader.workers)
            .for_each(|worker| worker.tick(self.thread_state.now));
        self.follower.dispatcher.mark_read_through(self.thread_state.now.steady);
        self.follower.partitions.iter_mut().for_each(|partition| partition.tick(self.thread_state.now));
        self.run_until_idle();
    }

    /// Delivers a message that no node has sent. Returns false if a leader refuses it as forbidden.
    pub fn inject(&mut self, from: NodeId, to: NodeId, message: Message) -> bool {
        self.try_deliver(from, to, ConnectionEvent::Message(message)).is_ok()
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, event: ConnectionEvent) {
        self.try_deliver(from, to, event).expect("no input makes a follower send a forbidden message");
    }

    fn try_deliver(&mut self, from: NodeId, to: NodeId, event: ConnectionEvent) -> Result<(), Forbidden> {
        if let Some(leader) = self.leaders.get_mut(usize::from(to)) {
            return leader.dispatcher.handle(from, event);
        }
        self.follower.dispatcher.handle(from, event);
        Ok(())
    }

    /// Restarts a leader with an empty disk, as an operator would after a forged message has stopped it.
    pub fn wipe(&mut self, leader: NodeId) {
        self.serial += 1;
        self.leaders[usize::from(leader)] = open(&self.topology, leader, self.serial);
        self.reconnect_peers(leader);
    }

    /// Gives the first leader a later cluster config, which it passes on.
    pub fn adopt(&mut self, topology: Topology) {
        self.topology = Arc::new(topology);
        self.leaders[0].dispatcher.mux.adopt(self.topology.clone());
        self.tick();
    }

    /// The first leader's copies, in the order of their shards.
    pub fn copies(&mut self) -> Vec<CopyReport> {
        operator::copies(&Vec::from_iter(&mut self.leaders[0].workers)).unwrap()
    }

    /// Recovers each shard that is lost from the first leader's copy, as `liana recover` would.
    pub fn recover(&mut self) {
        let copies = self.copies();
        for copy in &copies {
            let order = Recovery {
                shard: copy.shard,
                copy: copy.number,
                above_history: copy.position.history,
                above_term: copy.term,
                above_version: copy.position.version,
                above_cursor: copies.iter().map(|copy| copy.highest_cursor).max().unwrap(),
                above_type: copies.iter().map(|copy| copy.highest_type).max().unwrap(),
                accepted_damage: Unreadable::digest(&[]),
                remedies: liana_model::recovery::Remedies { allows_duplicates: true, ..Default::default() },
            };
            // The leader declines if the shard is not lost.
            let workers = &mut Vec::from_iter(&mut self.leaders[0].workers);
            _ = operator::recover(workers, order, self.thread_state.now, &mut drop).unwrap();
        }
    }

    /// Starts the follower again, with a new connection of the client's.
    pub fn restart_follower(&mut self) {
        let me = self.nodes() - 1;
        self.follower = start_follower(&self.topology, me, self.thread_state.now);
        self.reconnect(SessionConfig::default());
        for leader in 0..me {
            self.deliver(me, leader, ConnectionEvent::Down);
            self.deliver(me, leader, ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
            self.deliver(leader, me, ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
        }
    }

    /// Runs iterations until no node has anything left to do.
    pub fn run_until_idle(&mut self) {
        assert!((0..MAX_ITERATIONS).any(|_| !self.iterate()), "the nodes never become idle");
    }

    /// Runs one iteration of every node. Returns whether any node has more to do.
    fn iterate(&mut self) -> bool {
        let mut busy = self.serve_client();
        for from in 0..self.nodes() {
            if let Some(leader) = self.leaders.get_mut(usize::from(from)) {
                match iterate_leader(leader, self.thread_state.now) {
                    Ok(has_more) => busy |= has_more,
                    Err(_) => {
                        self.wipe(from);
                        busy = true;
                    }
                }
            }
            for to in self.connections(from).take_unsent() {
                busy = true;
                self.transfer(from, to);
            }
        }
        busy
    }

    fn serve_client(&mut self) -> bool {
        let Harness {
            follower: FollowerNode { shared, dispatcher, partitions },
            thread_state,
            session,
            client,
            replies,
            others,
            ..
        } = self;
        let others = others.iter_mut().map(|(&id, (session, replies))| (id, (session, replies)));
        let mut sessions = BTreeMap::from_iter(others.chain([(*client, (session, replies))]));
        let now = thread_state.now;
        dispatcher.mux.exchange(now.steady, || now);
        for (number, partition) in partitions.iter_mut().enumerate() {
            partition.handle(dispatcher.mux.inputs(number).drain(..), now);
            partition.publish();
        }
        thread_state.jobs.drain(..).for_each(|job| partitions[shared.partition_for(&job)].submit(job, now));
        for partition in partitions.iter_mut() {
            for answer in partition.flush(now) {
                if let Some((session, _)) = sessions.get_mut(&answer.client) {
                    session.deliver(answer, shared, thread_state);
                }
            }
            thread_state.jobs.extend(partition.take_jobs());
            dispatcher.collect(partition.take_output());
        }
        let mut has_more = false;
        for (session, replies) in sessions.into_values() {
            session.continue_plans(&mut NodeView::open(shared, 0), thread_state);
            let before = replies.len();
            session.sendable().for_each(|piece| replies.extend_from_slice(piece));
            session.consume(replies.len() - before);
            if session.is_paused() {
                session.resume(&mut NodeView::open(shared, 0), thread_state);
            }
            has_more |= session.sendable().next().is_some() || session.can_continue_plans(thread_state);
        }
        has_more || !thread_state.jobs.is_empty() || partitions.iter().any(Partition::is_busy)
    }

    /// Delivers the messages that one node has queued for another.
    fn transfer(&mut self, from: NodeId, to: NodeId) {
        let bytes = self.connections(from).pending(to).to_vec();
        self.connections(from).consume(to, bytes.len());
        let mut rest = &bytes[..];
        let decode =
            if usize::from(from) < self.leaders.len() { peer::decode } else { peer::decode_from_follower };
        while let Some(message) = decode(&mut rest).expect("a node's own messages decode") {
            if let Some(captured) = &mut self.captured {
                captured.push((from, to, message.clone()));
            }
            self.deliver(from, to, ConnectionEvent::Message(message));
        }
    }

    fn reconnect_peers(&mut self, node: NodeId) {
        for peer in (0..self.nodes()).filter(|&peer| peer != node) {
            self.deliver(node, peer, ConnectionEvent::Down);
            self.deliver(node, peer, ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
            self.deliver(peer, node, ConnectionEvent::Up(liana_model::format::Formats::KNOWN.newest));
        }
    }

    fn connections(&mut self, node: NodeId) -> &mut Connections {
        self.leaders
            .get_mut(usize::from(node))
            .map_or(self.follower.dispatcher.mux.connections(), |leader| leader.dispatcher.mux.connections())
    }
}

fn start_follower(topology: &Arc<Topology>, me: NodeId, now: Now) -> FollowerNode {
    let settings = liana_follower::Settings::for_one_thread(CACHE_BYTES);
    let shared = Shared::new(topology.clone(), me, PartitionLayout::from_table(&[0, 1, 0]), settings);
    let partitions = (0..shared.partitions()).map(|number| Partition::new(&shared, number, 0, now)).collect();
    FollowerNode { dispatcher: liana_follower::Dispatcher::new(&shared), shared, partitions }
}

fn open(topology: &Arc<Topology>, me: NodeId, nonce: u64) -> LeaderNode {
    let feed = FeedRetention { age: 10_000, bytes: 32 << 10 };
    let store =
        liana_store::Settings { log_entries: 4, snapshot_chunk_bytes: 4 << 10, feed, ..Default::default() };
    let settings = Settings {
        cache_bytes: CACHE_BYTES,
        replay_bytes: 16 << 10,
        runs_controller: false,
        largest_replay_bytes: 8 << 10,
        hot_threshold: 2,
        purge_links_per_tick: 8,
        store,
    };
    let disk = Arc::new(MemoryEngine::default());
    let assignment = WorkerAssignment::from_table(&[0, 1, 0]);
    let mut workers = Vec::new();
    for shards in assignment.sets() {
        let nonce = nonce.wrapping_add((shards.worker() as u64) << 32);
        workers.push(Leader::open(disk.clone(), topology.clone(), (me, shards), nonce, settings).unwrap());
    }
    let dispatcher = Dispatcher::new(
        me,
        topology.clone(),
        assignment,
        Arc::new([TokenKey::FOR_TESTS].into_iter().collect()),
        liana_leader::Fence::new(me, Default::default(), nonce, 0, Default::default()),
    );
    LeaderNode { dispatcher, workers, disk }
}

/// Returns whether the leader has more to do.
fn iterate_leader(
    LeaderNode { dispatcher, workers, disk }: &mut LeaderNode,
    now: Now,
) -> engine::Result<bool> {
    dispatcher.mux.exchange(now.steady, || now);
    for (number, worker) in workers.iter_mut().enumerate() {
        dispatcher.mux.take_inputs(number).into_iter().try_for_each(|input| worker.handle(input, now))?;
        for batch in worker.flush(now)? {
            worker.read_done(batch.run()?);
        }
        disk.sync(disk.unsynced());
        worker.synced(worker.store().sync_wanted());
        dispatcher.collect(worker.take_output());
    }
    Ok(dispatcher.mux.has_inputs() || workers.iter().any(|worker| worker.store().is_busy()))
}
