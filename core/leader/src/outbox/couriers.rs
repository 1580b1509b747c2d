//! Lets the source's replica in the destination's home region deliver the outbox, since it learns of a commit long before the
//! primary's delivery could get there.
//!
//! That replica is the *courier*. Every replica works out who it is from the cluster config, so no message appoints it. It delivers
//! as a primary would, and sends the primary a [`Report`] of each outcome. The primary takes over if the courier declines, is
//! not healthy, or gets nowhere. If they disagree, a row is delivered twice or late, and the sequence numbers make that harmless.
//!
//! A report names the position of the source from which the rows came. It counts only once the receiver's own history has passed
//! through that position, so that the numbers mean the same rows to both.

use liana_model::command::{Outcome, Report, ReportedOutcome};
use liana_model::history::Relation;
use liana_model::{Map, Millis, NodeId, Now, ShardId};
use liana_store::Replica;

use super::channel::ShardPair;
use crate::forwarding::{OutboxRequest, Router};
use crate::timeouts::OUTBOX_REPLY_EXPIRY;

/// A replica that is behind keeps no more reports than this.
const MAX_EARLY_REPORTS: usize = 4096;

/// The reports that one worker sends and receives.
#[derive(Default)]
pub struct Reports {
    /// Those that have come from a later position than the replica's, each with its time of arrival.
    early: Vec<(ShardPair, Report, Millis)>,
    /// When each shard's primary last changed, while an earlier one may still have clients to answer.
    primary_changed_at: Map<ShardId, Millis>,
}

impl Reports {
    pub fn note_new_primary(&mut self, shard: ShardId, now: Now) {
        self.primary_changed_at.insert(shard, now.steady);
    }

    pub fn forget_old(&mut self, now: Now) {
        self.primary_changed_at.retain(|_, &mut at| now.since(at) < OUTBOX_REPLY_EXPIRY);
        self.early.retain(|&(.., at)| now.since(at) < OUTBOX_REPLY_EXPIRY);
    }

    /// Whether another replica may wait for the outcomes of this one's deliveries. A courier's may come after the cluster has
    /// stopped using couriers. An outcome that the successor has passed on would only be passed on again.
    pub fn may_be_wanted(&self, source: ShardId, attempt: u16, router: &Router) -> bool {
        let is_own = attempt != OutboxRequest::PASSED_ON;
        fail::fail_point!("passed-outcome-reported-back", !is_own, |_| true);
        is_own
            && (self.primary_changed_at.contains_key(&source)
                || router.store.replica(source).is_some_and(|replica| !replica.is_primary()))
    }

    /// Tells the primary what has come of this replica's own delivery, because a row's result goes only to the delivery that
    /// applies it. Just after an election it tells every member, since it cannot know which of them has proposed the write.
    pub fn send(
        &self,
        (source, destination): ShardPair,
        outcome: ReportedOutcome,
        router: &mut Router,
        now: Now,
    ) {
        let Some(replica) = router.store.replica(source).filter(|replica| replica.loss(now).is_none()) else {
            return;
        };
        if matches!(&outcome, ReportedOutcome::Delivered(it) if it.through > replica.outbox_backlog(destination).issued)
        {
            return;
        }
        let (primary, tells_all) =
            (replica.primary().map(|it| it.node), self.primary_changed_at.contains_key(&source));
        let is_told = |&node: &NodeId| node != router.me && (tells_all || Some(node) == primary);
        let report = Report { position: replica.position(), is_from_sender: true, outcome };
        for node in Vec::from_iter(replica.members().all().filter(is_told)) {
            router.report(node, (source, destination), report.clone());
        }
    }

    pub fn receive(&mut self, pair: ShardPair, report: Report, now: Now) {
        if self.early.len() < MAX_EARLY_REPORTS {
            self.early.push((pair, report, now.steady));
        }
    }

    /// The reports that now count.
    pub fn take_due(&mut self, router: &Router) -> Vec<(ShardPair, Report)> {
        let relation =
            |source, report: &Report| Some(router.store.replica(source)?.relation(&report.position));
        self.early
            .extract_if(.., |((source, _), report, _)| {
                relation(*source, report) != Some(Relation::NotReached)
            })
            .filter(|((source, _), report, _)| relation(*source, report) == Some(Relation::Reached))
            .map(|(pair, report, _)| (pair, report))
            .collect()
    }
}

impl Router {
    /// The replica of the same shard that delivers to `destination`. That is the primary, if it is in the right region or no
    /// member is.
    pub fn courier(&self, replica: &Replica, destination: ShardId) -> Option<NodeId> {
        let primary = replica.primary().map(|primary| primary.node);
        let region = self.topology.primary_region(destination);
        let is_there = |&node: &NodeId| {
            usize::from(node) < self.topology.nodes().len() && self.topology.region_of(node) == region
        };
        let members = replica.members().all().filter(|_| self.topology.regions_commit_locally());
        primary.into_iter().chain(members).find(is_there).or(primary)
    }

    /// Whether the replica is the primary, and can expect another one to deliver to `destination`.
    pub fn has_healthy_courier(&self, replica: &Replica, destination: ShardId) -> bool {
        let courier = self.courier(replica, destination).filter(|&courier| courier != self.me);
        courier.is_some_and(|courier| self.connections.is_up(courier) && replica.is_healthy_member(courier))
    }

    /// Sends a report to the source's replica on `node`, which may be this one.
    pub fn report(&mut self, node: NodeId, (source, destination): ShardPair, report: Report) {
        let request = OutboxRequest { source, attempt: 0, probe_round: None }.encode();
        self.reply_to_origin(destination, node, request, Outcome::Reported(Box::new(report)));
    }
}
