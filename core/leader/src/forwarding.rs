//! Carries a proposal to its shard's primary, and the outcome back along the same path.
//!
//! ```text
//!  origin ---- Propose ----> leader ---- Propose ----> leader with the primary
//!         <--- Outcome -----        <--- Outcome -----
//! ```
//!
//! The *origin* of a client's write is a follower. The origin of a batch of inverse writes is the leader whose
//! [outbox](crate::outbox) holds them. The leader in the middle keeps no state for a proposal, because the outcome
//! names the origin and its request number.
//!
//! If the leader in the middle applies a follower's write before the outcome comes, it [answers the follower itself](crate::recipient).
//!
//! A batch may reach the leader in the middle through [relays](crate::relay), which do not count as forwarding it.
//!
//! A proposal is forwarded at most once and is never sent twice. So it cannot loop between two leaders that
//! disagree about the primary, and a refusal proves that it did not take effect, which lets the origin retry.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;

use liana_model::cluster::{Role, Topology};
use liana_model::command::{Command, Outcome, Refusal};
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::{Map, Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{AssumedHomes, Connections, Health, Message, Primary, Proposal};
use liana_store::{Replica, ReplyAddress, Store};

use crate::block_progress::BlockProgress;
use crate::overlay::Overlay;
use crate::timeouts::SHUTDOWN_PART_WAIT;

/// A shard refuses a write if its outbox already has more inverse writes than this for the same destination.
const MAX_OUTBOX_BACKLOG: u64 = 50_000;

/// What the request number of a batch of inverse writes encodes, so that the outcome can find its sender.
#[derive(Clone, Copy)]
pub struct OutboxRequest {
    /// The shard whose outbox holds the writes.
    pub source: ShardId,
    /// How many times the sender has started again.
    pub attempt: u16,
    /// If the batch is empty, and only asks about the destination's cursor, its [round](liana_store::Replica::probe_round).
    pub probe_round: Option<NonZeroU32>,
}

impl OutboxRequest {
    /// Stands for the attempt in an outcome that a successor has [passed on](Router::pass_to_predecessor).
    pub const PASSED_ON: u16 = u16::MAX;

    /// Stands for the round in a question about [overdue](crate::outbox::overdue) results. It is no probe's, and no load's.
    const ABOUT_RESULTS: Option<NonZeroU32> = NonZeroU32::new(4);

    pub fn about_results(source: ShardId, attempt: u16) -> OutboxRequest {
        OutboxRequest { source, attempt, probe_round: OutboxRequest::ABOUT_RESULTS }
    }

    pub fn is_about_results(self) -> bool {
        self.probe_round == OutboxRequest::ABOUT_RESULTS
    }

    /// A command of a [bulk load](crate::loads). A probe's round is odd, so this has an even number in its place.
    pub fn of_load(source: ShardId, attempt: u16, id: u32) -> OutboxRequest {
        OutboxRequest { source, attempt, probe_round: NonZeroU32::new(id << 2 | 2) }
    }

    /// What identifies the request, if it is a load's.
    pub fn load_request(self) -> Option<u32> {
        self.probe_round.map(NonZeroU32::get).filter(|id| id % 4 == 2)
    }

    pub fn encode(self) -> u64 {
        u64::from(self.probe_round.map_or(0, NonZeroU32::get)) << u32::BITS
            | u64::from(self.attempt) << ShardId::BITS
            | u64::from(self.source)
    }

    pub fn decode(request: u64) -> OutboxRequest {
        let (source, attempt) = (request as ShardId, (request >> ShardId::BITS) as u16);
        OutboxRequest { source, attempt, probe_round: NonZeroU32::new((request >> u32::BITS) as u32) }
    }
}

/// Owns the three places to which a proposal or an outcome can go: the store, other nodes and other workers.
pub struct Router {
    pub me: NodeId,
    pub topology: Arc<Topology>,
    pub store: Store,
    pub connections: Connections,
    pub overlay: Overlay,
    /// For an origin whose last delivery to one of this worker's shards was relayed, the route of the outcomes.
    pub routes_back: Map<(NodeId, ShardId), Vec<NodeId>>,
    /// Messages for this node's other workers.
    pub local: Vec<Message>,
    /// The outcomes of this worker's own inverse writes, each with its destination shard and request number.
    pub outbox_outcomes: Vec<(ShardId, u64, Outcome)>,
    /// The same for its commands of bulk loads.
    pub load_outcomes: Vec<(ShardId, OutboxRequest, Outcome)>,
    /// The receipts for which this worker's blocks have been waiting.
    pub block_progress: Vec<BlockProgress>,
    /// The leaders to which a proposal has been forwarded on the present connection, and how many outcomes each still owes.
    forwarded_to: BTreeMap<NodeId, u64>,
    /// How many proposals from other nodes await an outcome that can still come. Only a shutdown uses this count.
    pub unanswered: u64,
    /// The followers' requests that a replica here has answered before the primary, each with about the time of that answer.
    pub answered_early: Map<(NodeId, u64), Millis>,
    pub ticked_at: Millis,
    /// The node is about to stop, so it forwards no more writes or deliveries. Their origins will retry through another leader.
    pub draining: bool,
    /// About when this node last passed another leader's delivery on. The receipts of its parts come back the same way.
    passed_delivery_at: Option<Millis>,
}

impl Router {
    pub fn new(me: NodeId, topology: Arc<Topology>, store: Store) -> Router {
        Router {
            me,
            connections: Connections::new(topology.nodes().len()),
            overlay: Overlay::new(me, &topology),
            routes_back: Map::default(),
            topology,
            store,
            local: Vec::new(),
            outbox_outcomes: Vec::new(),
            load_outcomes: Vec::new(),
            block_progress: Vec::new(),
            forwarded_to: BTreeMap::new(),
            unanswered: 0,
            answered_early: Map::default(),
            ticked_at: 0,
            draining: false,
            passed_delivery_at: None,
        }
    }

    pub fn adopt_config(&mut self, topology: Arc<Topology>) {
        self.overlay = Overlay::new(self.me, &topology);
        self.topology = topology;
    }

    /// The workers share their connections, so the first keeps them for all.
    pub fn keep_standing_connections(&mut self) {
        if self.store.shards().worker() == 0 {
            self.overlay.standing().iter().for_each(|&leader| _ = self.connections.keep(leader));
        }
    }

    /// Returns the shard's primary, or its successor during a handover, if it is on this node or on a node that this one is connected to.
    pub fn reachable_primary(&self, shard: ShardId) -> Option<Primary> {
        let primary = self.store.replica(shard)?.primary_or_successor();
        primary.filter(|primary| primary.node == self.me || self.connections.is_up(primary.node))
    }

    /// Gives the proposal to the primary, or refuses it. `via` is the node that delivered it, and may be this one.
    pub fn propose(&mut self, via: NodeId, proposal: Proposal, homes: Option<Box<AssumedHomes>>) {
        let shard = proposal.shard;
        let reply_to = ReplyAddress { via, origin: proposal.origin, request: proposal.request };
        if via != self.me {
            self.unanswered += 1;
        }
        if let Err(refusal) = self.try_propose(reply_to, proposal, homes) {
            self.reply(shard, reply_to, Outcome::Refused(refusal));
        }
    }

    fn try_propose(
        &mut self,
        reply_to: ReplyAddress,
        proposal: Proposal,
        homes: Option<Box<AssumedHomes>>,
    ) -> Result<(), Refusal> {
        // A recovered catalog defines no new type until every shard has said which numbers it has stored.
        let write = proposal.command.as_write();
        if write.is_some_and(|write| self.store.may_reuse_type_number(proposal.shard, &write.operation)) {
            return Err(Refusal::TypesUnknown);
        }
        let primary = self.reachable_primary(proposal.shard).ok_or(Refusal::NoPrimary)?;
        // The follower sends the write again, by when it should have the later config.
        if proposal.term.is_some_and(|term| term != primary.term)
            || homes.as_ref().is_some_and(|it| it.are_outdated(&self.topology))
        {
            return Err(Refusal::NoPrimary);
        }
        if primary.node == self.me {
            if self.is_outbox_full(&proposal) {
                return Err(Refusal::Overloaded);
            }
            return self.store.propose(proposal.shard, proposal.term, Some(reply_to), proposal.command);
        }

        let was_forwarded = reply_to.via != proposal.origin;
        let is_others_delivery =
            matches!(proposal.command, Command::Delivery { .. }) && proposal.origin != self.me;
        if was_forwarded
            || (is_others_delivery && self.would_be_overtaken(&proposal))
            || (self.draining && (is_others_delivery || proposal.command.as_write().is_some()))
        {
            return Err(Refusal::NoPrimary);
        }
        if self.connections.is_congested(primary.node) {
            return Err(Refusal::Overloaded);
        }
        if is_others_delivery {
            self.passed_delivery_at = Some(self.ticked_at);
        }
        *self.forwarded_to.entry(primary.node).or_default() += u64::from(reply_to.via != self.me);
        let message = Message::proposing(proposal, homes, primary.node, &self.connections);
        self.connections.send(primary.node, &message);
        Ok(())
    }

    /// During a handover, a member sends its later batches straight to the successor. If this one were forwarded, those would
    /// come before it and be ignored. A refusal makes the member send them all again.
    fn would_be_overtaken(&self, proposal: &Proposal) -> bool {
        let knows_successor = |replica: &Replica| {
            replica.primary_or_successor() != replica.primary() && replica.members().has(proposal.origin)
        };
        self.store.replica(proposal.shard).is_some_and(knows_successor)
    }

    /// Sends a command to another shard, for one of this worker's outboxes.
    pub fn send_from_outbox(&mut self, shard: ShardId, request: OutboxRequest, command: Command, now: Now) {
        let proposal = Proposal { shard, origin: self.me, request: request.encode(), term: None, command };
        self.propose_outbox_writes(proposal, now);
    }

    /// Sends a batch of inverse writes towards its destination shard.
    ///
    /// If this node has a current replica of that shard, the replica knows the primary. Otherwise each attempt
    /// goes through the next of the other replicas, nearest first.
    pub fn propose_outbox_writes(&mut self, proposal: Proposal, now: Now) {
        let Proposal { shard, request, .. } = proposal;
        if !self.store.shards().contains(shard) {
            self.local.push(Message::Propose(proposal));
            return;
        }
        let is_current =
            self.store.replica(shard).is_some_and(|replica| replica.health(now) == Health::Current);
        if is_current && self.reachable_primary(shard).is_some() {
            self.propose(self.me, proposal, None);
            return;
        }
        let replica = self.other_replica(shard, OutboxRequest::decode(request).attempt);
        if !replica.is_some_and(|node| self.send_by_route(node, proposal)) {
            self.reply_to_origin(shard, self.me, request, Outcome::Refused(Refusal::NoPrimary));
        }
    }

    fn other_replica(&self, shard: ShardId, attempt: u16) -> Option<NodeId> {
        let mut others = self.topology.replicas_near(shard, self.me);
        others.retain(|&node| node != self.me);
        others.sort_by_key(|&node| {
            (self.topology.distance(self.me, node), !self.overlay.standing().contains(&node))
        });
        if others.is_empty() {
            return None;
        }
        Some(others[usize::from(attempt) % others.len()])
    }

    /// Handles a batch of inverse writes from another worker of this node, or the outcome of one.
    pub fn receive_local(&mut self, message: Message, now: Now) {
        match message {
            Message::Propose(proposal) => self.propose_outbox_writes(proposal, now),
            Message::Outcome { shard, request, outcome, .. } => {
                self.keep_own_outcome(shard, request, outcome)
            }
            other => unreachable!("workers do not send each other {other:?}"),
        }
    }

    /// Sends an outcome to the node that delivered the proposal.
    pub fn reply(&mut self, shard: ShardId, reply_to: ReplyAddress, outcome: Outcome) {
        let ReplyAddress { via, origin, request } = reply_to;
        if via != self.me {
            if ends_proposal(&outcome) {
                self.unanswered = self.unanswered.saturating_sub(1);
            }
            if self.answered_early.remove(&(origin, request)).is_none() {
                self.send_outcome(via, shard, (origin, request), outcome);
            }
        } else if self.store.shards().contains(OutboxRequest::decode(request).source) {
            self.keep_own_outcome(shard, request, outcome);
        } else {
            self.local.push(Message::Outcome { shard, origin: via, request, outcome });
        }
    }

    fn keep_own_outcome(&mut self, shard: ShardId, request: u64, outcome: Outcome) {
        match OutboxRequest::decode(request) {
            request if request.load_request().is_some() => self.load_outcomes.push((shard, request, outcome)),
            _ => self.outbox_outcomes.push((shard, request, outcome)),
        }
    }

    /// Takes an outcome that `leader` has sent, for this node or for one whose proposal it has forwarded.
    pub fn receive_outcome(
        &mut self,
        leader: NodeId,
        shard: ShardId,
        (origin, request): (NodeId, u64),
        outcome: Outcome,
    ) {
        let was_owed = origin != self.me && ends_proposal(&outcome);
        if let Some(owed) = self.forwarded_to.get_mut(&leader).filter(|_| was_owed) {
            *owed = owed.saturating_sub(1);
        }
        self.reply_to_origin(shard, origin, request, outcome);
    }

    /// Counts a delivery that this leader has relayed, so that a shutdown waits for its outcome.
    pub(crate) fn note_relayed(&mut self, to: NodeId) {
        self.unanswered += 1;
        *self.forwarded_to.entry(to).or_default() += 1;
        self.passed_delivery_at = Some(self.ticked_at);
    }

    /// Whether the receipt of a part may yet come through this node. It follows its delivery's outcome, and only if that delivery
    /// was the one to apply the part, so it cannot be counted.
    pub fn may_carry_receipts(&self, now: Now) -> bool {
        self.passed_delivery_at.is_some_and(|at| now.since(at) < SHUTDOWN_PART_WAIT)
    }

    /// An outcome may take another route than its delivery did, and is then owed by nobody.
    pub(crate) fn note_relayed_back(&mut self, from: NodeId, outcome: &Outcome) {
        if let Some(owed) =
            self.forwarded_to.get_mut(&from).filter(|owed| **owed > 0 && ends_proposal(outcome))
        {
            *owed -= 1;
            self.unanswered = self.unanswered.saturating_sub(1);
        }
    }

    /// Sends an outcome on the last hop of its way back.
    pub fn reply_to_origin(&mut self, shard: ShardId, origin: NodeId, request: u64, outcome: Outcome) {
        self.reply(shard, ReplyAddress { via: origin, origin, request }, outcome);
    }

    /// Passes an outcome of an outbox's delivery to the node that has just handed `source` over, as if that node had made
    /// the delivery. A destination gives a row's result only to the delivery that applies it, and both nodes deliver.
    pub fn pass_to_predecessor(&mut self, (source, shard): (ShardId, ShardId), outcome: Outcome, now: Now) {
        if let Some(origin) = self.store.replica(source).and_then(|replica| replica.predecessor(now)) {
            let request =
                OutboxRequest { source, attempt: OutboxRequest::PASSED_ON, probe_round: None }.encode();
            self.connections.send(origin, &Message::Outcome { shard, origin, request, outcome });
        }
    }

    /// Tells the followers that the proposals forwarded to `leader` will get no outcome.
    ///
    /// The router does not remember who sent those proposals, so it tells every connected follower.
    pub fn connection_changed(&mut self, leader: NodeId) {
        let Some(lost) = self.forwarded_to.remove(&leader) else { return };
        self.unanswered = self.unanswered.saturating_sub(lost);
        let followers: Vec<_> = (0..self.topology.nodes().len() as NodeId)
            .filter(|&node| self.connections.is_up(node) && self.topology.node(node).role == Role::Follower)
            .collect();
        self.connections.broadcast(followers.into_iter(), &Message::ForwardingFailed { leader });
    }

    /// Whether the proposal is a write whose inverse, or a block whose part, would join too long a backlog.
    fn is_outbox_full(&self, proposal: &Proposal) -> bool {
        let Some(write) = proposal.command.as_write() else { return false };
        let Some(replica) = self.store.replica(proposal.shard) else { return false };
        let is_full = |destination| replica.outbox_backlog(destination).count() > MAX_OUTBOX_BACKLOG;
        if let Some(Pipelining { handling: Handling::Relayed { to, .. }, .. }) = proposal.command.pipelining()
        {
            return is_full(to);
        }
        let shards = write.operation.access().shards(&self.topology);
        shards.into_iter().any(|shard| shard != proposal.shard && is_full(shard))
    }
}

/// A part's outcome is an extra one, which follows the outcome of its proposal. A report has no proposal.
fn ends_proposal(outcome: &Outcome) -> bool {
    !matches!(outcome, Outcome::PartApplied { .. } | Outcome::PartRejected { .. } | Outcome::Reported(_))
}
