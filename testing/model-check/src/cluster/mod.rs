//! The world around the replicas: a state of the whole cluster, and every step that leads out of it.

mod faults;
mod network;
mod operator;
mod record;
mod symmetry;

pub use network::Fate;
pub use record::{Milestone, Record};
use tinyvec::ArrayVec;

use crate::bounds::{Bounds, Fault, Start};
use crate::node_set::{MAX_NODES, Node, NodeSet};
use crate::replica::{Config, Disk, History, Message, Replica, Request, Role};
use crate::{Rule, Rules};

pub const MAX_DELAYED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    TimeOut(Node),
    /// A whole round of pre-votes, with no message lost or delayed.
    AskAllForPreVotes(Node),
    Propose(Node),
    RestoreVoters(Node),
    Send {
        from: Node,
        to: Node,
        request: Request,
        fate: Fate,
    },
    Deliver {
        from: Node,
        to: Node,
        fate: Fate,
    },
    Lose {
        from: Node,
        to: Node,
    },
    /// A node learns of a later history from a peer's status report, or from a follower.
    HearOf(Node, History),
    Restart(Node),
    /// A primary restarts without its last entry, which it had sent but not yet synced.
    PowerCut(Node),
    /// Saves the disk that a later fault will bring back.
    CopyDisk(Node),
    Fail(Node, Fault),
    OrderBootstrap,
    Bootstrap(Node),
    Recover(Node),
}

/// [`symmetry`] implements `Hash`, by which the checker tells states apart.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cluster {
    pub replicas: ArrayVec<[Replica; MAX_NODES]>,
    pub delayed: ArrayVec<[Message; MAX_DELAYED]>,
    /// For each node, the peers that have restarted without its noticing yet.
    broken_links: [NodeSet; MAX_NODES],
    old_disk: Option<(Node, Disk)>,
    /// The nodes that have lost data and have not caught up since.
    faulty: NodeSet,
    faults_so_far: u8,
    restarts_so_far: u8,
    /// The nodes to which an order to bootstrap is on its way.
    bootstrap_orders: NodeSet,
    pub record: Record,
}

/// One model: the protocol, and the bounds within which it is explored.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub rules: Rules,
    pub bounds: Bounds,
    /// Milestones multiply the states, so only the search for examples of progress keeps them.
    pub keeps_milestones: bool,
}

impl Shard {
    pub fn nodes(&self) -> NodeSet {
        NodeSet::first(self.bounds.voters)
    }

    pub fn config(&self, me: Node) -> Config {
        Config { me, nodes: self.nodes(), rules: self.rules }
    }

    pub fn initial_state(&self) -> Cluster {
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

    pub fn possible_actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        for node in self.nodes().iter() {
            self.replica_actions(cluster, node, actions);
            self.fault_actions(cluster, node, actions);
        }
        self.network_actions(cluster, actions);
        self.operator_actions(cluster, actions);
    }

    fn replica_actions(&self, cluster: &Cluster, node: Node, actions: &mut Vec<Action>) {
        let (replica, config) = (cluster.replica(node), self.config(node));
        if replica.may_stand(config) && replica.disk.term < self.bounds.terms {
            actions.push(Action::TimeOut(node));
            if replica.possible_requests(config) == [Request::PreVote] {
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

    pub fn apply(&self, cluster: &mut Cluster, action: Action) {
        let were_recovering = self.nodes().filter(|node| cluster.replica(node).recovering);
        match action {
            Action::TimeOut(node) => self.step(cluster, node, Replica::time_out),
            Action::AskAllForPreVotes(node) => self.ask_all_for_pre_votes(cluster, node),
            Action::Propose(node) => {
                self.step(cluster, node, |replica, config| replica.propose(config, false))
            }
            Action::RestoreVoters(node) => {
                self.step(cluster, node, |replica, config| replica.propose(config, true))
            }
            Action::Send { from, to, request, fate } => self.send(cluster, from, to, request, fate),
            Action::Deliver { from, to, fate } => self.deliver_delayed(cluster, from, to, fate),
            Action::Lose { from, to } => cluster.lose_delayed(from, to),
            Action::HearOf(node, history) => self.follow_history(cluster, node, history),
            Action::Restart(node) => self.restart_without_fault(cluster, node, 0),
            Action::PowerCut(node) => self.restart_without_fault(cluster, node, 1),
            Action::CopyDisk(node) => cluster.old_disk = Some((node, cluster.replica(node).disk)),
            Action::Fail(node, fault) => self.fail(cluster, node, fault),
            Action::OrderBootstrap => cluster.bootstrap_orders = self.nodes(),
            Action::Bootstrap(node) => self.bootstrap(cluster, node),
            Action::Recover(node) => self.recover(cluster, node),
        }
        if self.bounds.delayed == 0 {
            self.end_all_delays(cluster);
        }
        self.forget_what_cannot_matter(cluster, were_recovering);
    }

    /// Merges states that no later step could tell apart.
    fn forget_what_cannot_matter(&self, cluster: &mut Cluster, were_recovering: NodeSet) {
        if !self.keeps_milestones {
            cluster.record.forget_milestones();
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
        cluster.record.observe(&before, replica, self.nodes());
        if !replica.recovering {
            cluster.faulty.set(node, false);
        }
        result
    }
}

impl Cluster {
    pub fn replica(&self, node: Node) -> &Replica {
        &self.replicas[node.index()]
    }
}
