//! Leaders, a follower and one client in memory, on perfect links and disks. Only the input is bad.

use std::sync::Arc;

use liana_follower::{ClientId, Desk, Layout, NodeView, Partition, Session, Shared, Terms};
use liana_leader::{Dispatcher, Leader, Settings, operator};
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::history::HistoryId;
use liana_model::{NodeId, Now};
use liana_protocol::peer::{self, ConnectionEvent, Connections, Message};
use liana_store::WorkerAssignment;
use liana_store::engine::{self, MemoryEngine};

use crate::commands::TYPES;

/// Nodes that are still talking after this many turns, with no time passing, will never stop.
const MAX_TURNS: usize = 5000;
/// Small, so that evictions, truncations and snapshots all happen within a round.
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

pub struct Rig {
    pub topology: Arc<Topology>,
    leaders: Vec<LeaderNode>,
    follower: FollowerNode,
    desk: Desk,
    client: ClientId,
    pub session: Session,
    /// What the client has been sent.
    pub replies: Vec<u8>,
    /// If set, gathers each message with its sender and receiver.
    pub tap: Option<Vec<(NodeId, NodeId, Message)>>,
    /// Names sessions and starts of leaders.
    serial: u64,
}

impl Rig {
    /// Returns once the link types are defined. The follower's id comes after the leaders'.
    pub fn new(survive: Survive, tap: bool) -> Rig {
        let spec =
            ClusterSpec { shards: 2, ..ClusterSpec::uniform(1, survive.leaders_needed(1), 1, survive) };
        let (topology, now) = (Arc::new(Topology::new(spec).unwrap()), Now { steady: 0, wall_us: 1 << 50 });
        let last = topology.nodes().len() as NodeId - 1;
        let mut rig = Rig {
            leaders: (0..last).map(|me| open(&topology, me, me.into())).collect(),
            follower: start_follower(&topology, last, now),
            topology,
            desk: Desk::default(),
            client: 0,
            session: Session::new(0),
            replies: Vec::new(),
            tap: tap.then(Vec::new),
            serial: last.into(),
        };
        rig.desk.now = now;
        for leader in &mut rig.leaders {
            operator::bootstrap(&mut Vec::from_iter(&mut leader.workers), HistoryId(2)).unwrap().unwrap();
        }
        (0..last).for_each(|leader| rig.relink(leader));
        while !rig.follower.shared.is_ready() {
            rig.tick();
        }
        rig.send(TYPES);
        assert_eq!(std::mem::take(&mut rig.replies), b"+OK\r\n".repeat(4));
        rig
    }

    pub fn nodes(&self) -> NodeId {
        self.leaders.len() as NodeId + 1
    }

    pub fn reconnect(&mut self, terms: Terms) {
        self.serial += 1;
        (self.client, self.session, self.replies) =
            (self.serial, Session::on_terms(self.serial, terms.into()), Vec::new());
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.session.receive(bytes, &mut NodeView::open(&self.follower.shared, 0), &mut self.desk);
        self.settle();
    }

    /// Lets [`liana_store::TICK`] pass.
    pub fn tick(&mut self) {
        self.desk.now.steady += liana_store::TICK;
        self.desk.now.wall_us += liana_store::TICK * 1000;
        self.leaders
            .iter_mut()
            .flat_map(|leader| &mut leader.workers)
            .for_each(|worker| worker.tick(self.desk.now));
        self.follower.partitions.iter_mut().for_each(|partition| partition.tick(self.desk.now));
        self.settle();
    }

    pub fn deliver(&mut self, from: NodeId, to: NodeId, event: ConnectionEvent) {
        match self.leaders.get_mut(usize::from(to)) {
            Some(leader) => leader.dispatcher.handle(from, event),
            None => self.follower.dispatcher.handle(from, event),
        }
    }

    /// Starts a leader again with an empty disk, as an operator would after a lie has stopped it.
    pub fn wipe(&mut self, leader: NodeId) {
        self.serial += 1;
        self.leaders[usize::from(leader)] = open(&self.topology, leader, self.serial);
        self.relink(leader);
    }

    /// Takes turns until there is nothing left to do.
    pub fn settle(&mut self) {
        assert!((0..MAX_TURNS).any(|_| !self.take_turn()), "the nodes never fall silent");
    }

    fn take_turn(&mut self) -> bool {
        let mut busy = self.serve_client();
        for from in 0..self.nodes() {
            if let Some(leader) = self.leaders.get_mut(usize::from(from)) {
                busy |= take_turn(leader, self.desk.now).map_err(|_| self.wipe(from)).unwrap_or(true);
            }
            for to in self.links(from).take_unsent() {
                busy = true;
                self.carry(from, to);
            }
        }
        busy
    }

    fn serve_client(&mut self) -> bool {
        let Rig { follower: FollowerNode { shared, dispatcher, partitions }, desk, session, client, .. } =
            self;
        let now = desk.now;
        for (number, partition) in partitions.iter_mut().enumerate() {
            partition.handle(dispatcher.mux.inputs(number).drain(..), now);
            partition.publish();
        }
        desk.jobs.drain(..).for_each(|job| partitions[shared.partition_for(&job)].submit(job, now));
        for partition in partitions.iter_mut() {
            for answer in partition.flush(now).filter(|answer| answer.client == *client) {
                session.deliver(answer, desk);
            }
            desk.jobs.extend(partition.take_jobs());
            dispatcher.collect(partition.take_output());
        }
        let before = self.replies.len();
        session.sendable().for_each(|piece| self.replies.extend_from_slice(piece));
        session.consume(self.replies.len() - before);
        if session.is_paused() {
            session.resume(&mut NodeView::open(shared, 0), desk);
        }
        !desk.jobs.is_empty()
            || partitions.iter().any(Partition::is_busy)
            || session.sendable().next().is_some()
    }

    fn carry(&mut self, from: NodeId, to: NodeId) {
        let bytes = self.links(from).pending(to).to_vec();
        self.links(from).consume(to, bytes.len());
        let mut rest = &bytes[..];
        while let Some(message) = peer::decode(&mut rest).expect("a node's own messages decode") {
            self.tap.iter_mut().for_each(|tap| tap.push((from, to, message.clone())));
            self.deliver(from, to, ConnectionEvent::Message(message));
        }
    }

    fn relink(&mut self, node: NodeId) {
        for peer in (0..self.nodes()).filter(|&peer| peer != node) {
            self.deliver(node, peer, ConnectionEvent::Down);
            self.deliver(node, peer, ConnectionEvent::Up);
            self.deliver(peer, node, ConnectionEvent::Up);
        }
    }

    fn links(&mut self, node: NodeId) -> &mut Connections {
        self.leaders
            .get_mut(usize::from(node))
            .map_or(self.follower.dispatcher.mux.connections(), |leader| leader.dispatcher.mux.connections())
    }
}

fn start_follower(topology: &Arc<Topology>, me: NodeId, now: Now) -> FollowerNode {
    let settings = liana_follower::Settings::for_one_thread(CACHE_BYTES);
    let shared = Shared::new(topology.clone(), me, Layout::from_table(&[0, 1, 0]), settings);
    let partitions = (0..shared.partitions()).map(|number| Partition::new(&shared, number, 0, now)).collect();
    FollowerNode { dispatcher: liana_follower::Dispatcher::new(&shared), shared, partitions }
}

fn open(topology: &Arc<Topology>, me: NodeId, nonce: u64) -> LeaderNode {
    let store = liana_store::Settings { log_entries: 4, snapshot_chunk_bytes: 4 << 10, ..Default::default() };
    let settings = Settings {
        cache_bytes: CACHE_BYTES,
        replay_bytes: 16 << 10,
        largest_replay_bytes: 8 << 10,
        hot_threshold: 2,
        store,
    };
    let disk = Arc::new(MemoryEngine::default());
    let (assignment, mut workers) = (WorkerAssignment::from_table(&[0, 1, 0]), Vec::new());
    for shards in assignment.sets() {
        let nonce = nonce.wrapping_add((shards.worker() as u64) << 32);
        workers.push(Leader::open(disk.clone(), topology.clone(), (me, shards), nonce, settings).unwrap());
    }
    LeaderNode { dispatcher: Dispatcher::new(me, topology.clone(), assignment), workers, disk }
}

/// Returns whether the leader has more to do.
fn take_turn(LeaderNode { dispatcher, workers, disk }: &mut LeaderNode, now: Now) -> engine::Result<bool> {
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
