//! Carries a proposal to the replica that leads its shard, and the outcome back the same way.
//!
//! A proposal is passed on at most once, and never sent twice, so a refusal from here is final.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::cluster::{Role, Topology};
use liana_model::command::{Command, Outcome, Refusal};
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Health, Message, Primary, Proposal};
use liana_store::{ReplyAddress, Store};

/// A shard takes no more writes whose inverses would join a backlog this long.
const MAX_UNSETTLED: u64 = 50_000;

/// Numbers a proposal of inverse writes, so that its outcome finds the shard that sent it, and the attempt.
pub fn inverse_request(source: ShardId, attempt: u16) -> u64 {
    u64::from(attempt) << 16 | u64::from(source)
}

pub fn source_of_inverse(request: u64) -> ShardId {
    request as ShardId
}

pub fn attempt_of_inverse(request: u64) -> u16 {
    (request >> 16) as u16
}

pub struct Router {
    pub me: NodeId,
    pub topology: Arc<Topology>,
    pub store: Store,
    pub links: Connections,
    /// Messages for the node's other workers.
    pub local: Vec<Message>,
    /// The outcomes of this worker's own proposals, with the shard and the request.
    pub outcomes: Vec<(ShardId, u64, Outcome)>,
    /// The leaders that a proposal was passed on to, since their links came up.
    relayed_to: BTreeSet<NodeId>,
    /// How many of other nodes' proposals await their outcomes. It starts afresh when a link may have lost some.
    pub unanswered: u64,
    /// The node is about to stop, so it passes on no more writes. Their followers will send them another way.
    pub draining: bool,
}

impl Router {
    pub fn new(me: NodeId, topology: Arc<Topology>, store: Store) -> Router {
        let links = Connections::new(topology.nodes().len());
        Router {
            me,
            links,
            topology,
            store,
            local: Vec::new(),
            outcomes: Vec::new(),
            relayed_to: BTreeSet::new(),
            unanswered: 0,
            draining: false,
        }
    }

    pub fn reachable_lead(&self, shard: ShardId) -> Option<Primary> {
        self.store
            .replica(shard)?
            .primary()
            .filter(|lead| lead.node == self.me || self.links.is_up(lead.node))
    }

    /// `via` is the node that delivered it, which may be this one.
    pub fn propose(&mut self, via: NodeId, proposal: Proposal) {
        let (shard, ticket) =
            (proposal.shard, ReplyAddress { via, origin: proposal.origin, request: proposal.request });
        let lead =
            self.reachable_lead(shard).filter(|lead| proposal.term.is_none_or(|term| term == lead.term));
        self.unanswered += u64::from(via != self.me);
        let result = match lead.map(|lead| lead.node) {
            Some(node) if node == self.me && self.owes_too_much(&proposal) => Err(Refusal::Overloaded),
            Some(node) if node == self.me => {
                self.store.propose(shard, proposal.term, Some(ticket), proposal.command)
            }
            Some(_) if self.draining && matches!(proposal.command, Command::Write(_)) => {
                Err(Refusal::NoPrimary)
            }
            Some(node) if via == proposal.origin && self.links.is_congested(node) => Err(Refusal::Overloaded),
            Some(node) if via == proposal.origin => {
                self.relayed_to.insert(node);
                self.links.send(node, &Message::Propose(proposal));
                Ok(())
            }
            _ => Err(Refusal::NoPrimary),
        };
        if let Err(refusal) = result {
            self.answer(shard, ticket, Outcome::Refused(refusal));
        }
    }

    /// Inverse writes go by this node's own replica of their shard if that is healthy. Otherwise each attempt tries
    /// the next of the other replicas.
    pub fn send_inverse(&mut self, proposal: Proposal, now: Now) {
        let (me, shard, request) = (self.me, proposal.shard, proposal.request);
        if !self.store.shards().contains(shard) {
            return self.local.push(Message::Propose(proposal));
        }
        let is_healthy =
            self.store.replica(shard).is_some_and(|replica| replica.health(now) == Health::Current);
        if is_healthy && self.reachable_lead(shard).is_some() {
            return self.propose(me, proposal);
        }
        let mut others = self.topology.replicas_near(shard, me);
        others.retain(|&node| node != me);
        let via = usize::from(attempt_of_inverse(request)).checked_rem(others.len()).map(|turn| others[turn]);
        let open = via.filter(|&via| !self.links.is_congested(via));
        if !open.is_some_and(|via| self.links.send(via, &Message::Propose(proposal))) {
            self.pass_back(shard, me, request, Outcome::Refused(Refusal::NoPrimary));
        }
    }

    pub fn receive_local(&mut self, message: Message, now: Now) {
        match message {
            Message::Propose(proposal) => self.send_inverse(proposal, now),
            Message::Outcome { shard, request, outcome, .. } => self.outcomes.push((shard, request, outcome)),
            other => unreachable!("workers do not send each other {other:?}"),
        }
    }

    pub fn answer(
        &mut self,
        shard: ShardId,
        ReplyAddress { via, origin, request }: ReplyAddress,
        outcome: Outcome,
    ) {
        if via == self.me && self.store.shards().contains(source_of_inverse(request)) {
            return self.outcomes.push((shard, request, outcome));
        }
        if via == self.me {
            return self.local.push(Message::Outcome { shard, origin: via, request, outcome });
        }
        self.unanswered = self.unanswered.saturating_sub(1);
        if self.links.is_up(via) {
            self.links.send(via, &Message::Outcome { shard, origin, request, outcome });
        }
    }

    pub fn pass_back(&mut self, shard: ShardId, origin: NodeId, request: u64, outcome: Outcome) {
        self.answer(shard, ReplyAddress { via: origin, origin, request }, outcome);
    }

    /// Any follower may be waiting for an outcome from that leader, even one that streams from here no longer.
    pub fn link_changed(&mut self, leader: NodeId) {
        if self.relayed_to.remove(&leader) {
            self.unanswered = 0;
            let nodes = 0..self.topology.nodes().len() as NodeId;
            let is_client =
                |&node: &NodeId| self.links.is_up(node) && self.topology.node(node).role == Role::Follower;
            let followers: Vec<_> = nodes.filter(is_client).collect();
            self.links.broadcast(followers.into_iter(), &Message::ForwardingFailed { leader });
        }
    }

    fn owes_too_much(&self, proposal: &Proposal) -> bool {
        let Command::Write(write) = &proposal.command else { return false };
        let Some((_, Some(far))) = self.topology.shards_for(&write.operation) else { return false };
        self.store
            .replica(proposal.shard)
            .is_some_and(|replica| replica.outbox_backlog(far).count() > MAX_UNSETTLED)
    }
}
