//! The environment of the replicas: the state of the whole cluster, and every step that can change that
//! state.

mod faults;
mod ghost;
mod network;
mod operator;
mod replacement;
mod symmetry;

pub use ghost::{GhostState, Milestone};
pub use network::Delivery;
use tinyvec::ArrayVec;

use self::replacement::Replacement;
use crate::bounds::{Bounds, Fault, Start};
use crate::node_set::{MAX_NODES, Node, NodeSet};
use crate::replica::{Config, Disk, History, Message, Replica, Request, Role};
use crate::{Rule, Rules};

/// The capacity for delayed messages. No scenario may allow more.
pub const MAX_DELAYED: usize = 2;

/// One atomic step of the model. A trace is a list of these steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The node's election timeout fires.
    TimeOut(Node),
    /// A whole round of pre-votes, with no message lost or delayed.
    AskAllForPreVotes(Node),
    /// A primary appends an entry to its log.
    Propose(Node),
    /// The sole voter of a recovered shard appends the entry that makes every node a voter again.
    RestoreVoters(Node),
    /// A replica sends a request.
    Send {
        /// The sender.
        from: Node,
        /// The receiver.
        to: Node,
        /// What the sender asks.
        request: Request,
        /// What the network does with the request and its reply.
        delivery: Delivery,
    },
    /// The network delivers a delayed message.
    Deliver {
        /// The sender of the delayed message.
        from: Node,
        /// The receiver.
        to: Node,
        /// What the network does with the reply.
        delivery: Delivery,
    },
    /// The network drops a delayed message.
    Lose {
        /// The sender of the delayed message.
        from: Node,
        /// The node that never receives it.
        to: Node,
    },
    /// A node learns of a later history from a peer's status report.
    LearnHistory(Node, History),
    /// The node restarts with its disk intact.
    Restart(Node),
    /// The same, and it finds its predecessor's proof.
    Resume(Node),
    /// A primary restarts without its last entry, which it had sent but not yet synced.
    PowerCut(Node),
    /// The node's disk is copied, so that a later fault can restore the copy.
    CopyDisk(Node),
    /// The node suffers a fault.
    Fail(Node, Fault),
    /// The node's two processes change places, as if each had taken the other's connections.
    ChangePlaces(Node),
    /// `liana bootstrap` finds the cluster new, and sends a bootstrap request to every node.
    RequestBootstrap,
    /// The node receives its bootstrap request.
    Bootstrap(Node),
    /// The operator runs `liana recover`, and chooses this node's copy.
    Recover(Node),
}

/// One state of the model. The `symmetry` module implements `Hash`, by which the checker tells states apart.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cluster {
    /// The replica of each node.
    pub replicas: ArrayVec<[Replica; MAX_NODES]>,
    /// The messages that the network is holding back, at most one for each sender and receiver.
    pub delayed: ArrayVec<[Message; MAX_DELAYED]>,
    /// For each node, the peers whose restart the node has not noticed yet.
    broken_connections: [NodeSet; MAX_NODES],
    /// The copy that [`Action::CopyDisk`] made, and the node that it belongs to.
    old_disk: Option<(Node, Disk)>,
    replacement: Option<Replacement>,
    /// The nodes that have lost data and have not caught up since.
    faulty: NodeSet,
    faults_so_far: u8,
    restarts_so_far: u8,
    /// The nodes to which a bootstrap request is in flight.
    bootstrap_requests: NodeSet,
    /// The facts about the past that the invariants need.
    pub ghost: GhostState,
}

/// One model: the protocol, and the bounds within which it is explored.
#[derive(Clone, Copy, Debug)]
pub struct ShardModel {
    /// The protocol rules that are switched on.
    pub rules: Rules,
    /// The scenario.
    pub bounds: Bounds,
    /// Whether states remember their milestones. Milestones multiply the states, so only a search for a
    /// milestone keeps them.
    pub keeps_milestones: bool,
}

impl ShardModel {
    /// All nodes of the scenario.
    pub fn nodes(&self) -> NodeSet {
        NodeSet::first(self.bounds.voters)
    }

    /// The configuration of the replica on node `me`.
    pub fn config(&self, me: Node) -> Config {
        Config { me, nodes: self.nodes(), rules: self.rules, announcements: self.bounds.announcements }
    }

    /// The state from which every trace starts.
    pub fn initial_state(&self) -> Cluster {
        assert!(self.bounds.voters <= MAX_NODES, "the scenario has too many voters");
        assert!(self.bounds.delayed <= MAX_DELAYED, "the scenario delays too many messages");
        let replica = match self.bounds.start {
            Start::Empty => Replica::start(Disk::empty(History::None)),
            Start::Running | Start::Recovered => {
                Replica { recovering: false, ..Replica::start(Disk::bootstrapped()) }
            }
        };
        let mut cluster =
            Cluster { replicas: self.nodes().iter().map(|_| replica).collect(), ..Cluster::default() };
        if self.bounds.start == Start::Recovered {
            self.apply(&mut cluster, Action::Recover(Node(0)));
        }
        cluster
    }

    /// Appends every step that the protocol and the bounds allow in this state.
    pub fn possible_actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        for node in self.nodes().iter() {
            self.replica_actions(cluster, node, actions);
            self.fault_actions(cluster, node, actions);
        }
        cluster.replacement_actions(actions);
        self.network_actions(cluster, actions);
        self.operator_actions(cluster, actions);
    }

    fn replica_actions(&self, cluster: &Cluster, node: Node, actions: &mut Vec<Action>) {
        let replica = cluster.replica(node);
        let config = self.config(node);
        if replica.may_campaign(config) && replica.disk.term < self.bounds.terms {
            actions.push(Action::TimeOut(node));
            if replica.possible_requests(config).contains(&Request::PreVote) {
                actions.push(Action::AskAllForPreVotes(node));
            }
        }
        if replica.role == Role::Primary && replica.disk.last_index() < self.bounds.entries {
            actions.push(Action::Propose(node));
            if replica.may_restore_voters(config) {
                actions.push(Action::RestoreVoters(node));
            }
        }
    }

    /// Takes one step, which must be among the [`ShardModel::possible_actions`].
    pub fn apply(&self, cluster: &mut Cluster, action: Action) {
        let mut were_recovering = self.nodes().filter(|node| cluster.replica(node).recovering);
        match action {
            Action::TimeOut(node) => self.step(cluster, node, Replica::time_out),
            Action::AskAllForPreVotes(node) => self.ask_all_for_pre_votes(cluster, node),
            Action::Propose(node) => {
                self.step(cluster, node, |replica, config| replica.propose(config, false))
            }
            Action::RestoreVoters(node) => {
                self.step(cluster, node, |replica, config| replica.propose(config, true))
            }
            Action::Send { from, to, request, delivery } => self.send(cluster, from, to, request, delivery),
            Action::Deliver { from, to, delivery } => self.deliver_delayed(cluster, from, to, delivery),
            Action::Lose { from, to } => cluster.lose_delayed(from, to),
            Action::LearnHistory(node, history) => self.follow_history(cluster, node, history),
            Action::Restart(node) => self.restart_without_fault(cluster, node, 0),
            Action::Resume(node) => self.restart_with_proof(cluster, node, cluster.replica(node).disk),
            Action::PowerCut(node) => self.restart_without_fault(cluster, node, 1),
            Action::CopyDisk(node) => cluster.old_disk = Some((node, cluster.replica(node).disk)),
            Action::Fail(node, fault) => self.fail(cluster, node, fault),
            Action::ChangePlaces(node) => {
                cluster.change_places();
                were_recovering.set(node, false);
            }
            Action::RequestBootstrap => cluster.bootstrap_requests = self.nodes(),
            Action::Bootstrap(node) => self.bootstrap(cluster, node),
            Action::Recover(node) => self.recover(cluster, node),
        }
        if self.bounds.delayed == 0 {
            self.end_all_delays(cluster);
        }
        self.normalize(cluster, were_recovering);
    }

    /// Erases details that no later step depends on, so that equivalent states are explored only once.
    fn normalize(&self, cluster: &mut Cluster, were_recovering: NodeSet) {
        if !self.keeps_milestones {
            cluster.ghost.forget_milestones();
        }
        if self.rules.has(Rule::NewNonceAfterReset) {
            let has_used_nonce = |node| !cluster.replica(node).recovering;
            for node in were_recovering.filter(has_used_nonce).iter() {
                cluster.outdate_nonce(node);
            }
        }
    }

    /// Lets one replica act, and records what it did.
    fn step<T>(&self, cluster: &mut Cluster, node: Node, act: impl FnOnce(&mut Replica, Config) -> T) -> T {
        let replica = &mut cluster.replicas[node.index()];
        let before = *replica;
        let result = act(replica, self.config(node));
        cluster.ghost.observe(&before, replica, self.nodes());
        if !replica.recovering {
            cluster.faulty.set(node, false);
        }
        result
    }
}

impl Cluster {
    /// The replica on this node.
    pub fn replica(&self, node: Node) -> &Replica {
        &self.replicas[node.index()]
    }
}
