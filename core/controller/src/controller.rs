//! One round of the controller.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use liana_health::{ControllerReport, Decision};
use liana_model::cluster::{Edit, Topology};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{AbsenceTimers, Survey, SurveyAnswer};

use crate::absences::Absences;
use crate::balance::Balance;
use crate::broken_links::BrokenLinks;
use crate::forgetting::Forgetting;
use crate::lending::Lending;
use crate::moves::{self, Evidence};
use crate::observations::Observations;
use crate::reconciler::Reconciler;
use crate::recoveries;
use crate::report::Reporter;
use crate::slots::Slots;
use crate::slow_nodes::SlowNodes;

const ROUND_INTERVAL: Millis = 1000;
/// While shards move, each round's delay is added to every step.
const BUSY_ROUND_INTERVAL: Millis = 250;
/// A config that has not been committed within this time is taken to be lost.
const PROPOSAL_TIMEOUT: Millis = 3000;
const DECISIONS_KEPT: usize = 8;

/// Decides how the cluster config should change. The [crate's documentation](crate) says how.
pub struct Controller {
    me: NodeId,
    seen: Observations,
    absences: Absences,
    balance: Balance,
    broken_links: BrokenLinks,
    forgetting: Forgetting,
    slots: Slots,
    slow_nodes: SlowNodes,
    lending: Lending,
    reconciler: Reconciler,
    reporter: Reporter,
    /// The last change that was proposed, and when, until the config has changed.
    proposal: Option<(Change, Millis)>,
    decisions: VecDeque<Decision>,
}

/// What a round is given.
pub struct Inputs {
    /// The latest cluster config.
    pub config: Arc<Topology>,
    /// The answers that have come since the last round.
    pub answers: Vec<SurveyAnswer>,
    /// The leaders that an operator has excused.
    pub excused: BTreeSet<NodeId>,
    /// The catalog lacks the config, since a leader that was silent in its recovery has spread it.
    pub is_config_lost: bool,
    /// Every other leader is excused, or is known to have no later config.
    pub has_heard_leaders: bool,
    /// The time at which the round begins.
    pub now: Now,
}

/// What the caller must do after a round.
pub struct Orders {
    /// The questions to send, each to a leader that may be the controller's own.
    pub surveys: Vec<(NodeId, Survey)>,
    /// An encoded config to propose to the catalog.
    pub config: Option<Vec<u8>>,
    /// When the next round is due by the steady clock, unless the config changes before that.
    pub next_round_at: Millis,
    /// What to show the operator.
    pub report: ControllerReport,
}

/// The config that a rule wants next.
pub struct Change {
    pub config: Topology,
    /// What an operator is told. A step that merely follows from the config has no reason of its own.
    pub reason: Option<String>,
}

impl Change {
    pub fn step(config: Topology) -> Change {
        Change { config, reason: None }
    }

    /// The change that makes these edits, each of which is about one node, unless there are none.
    pub fn about(edits: Vec<(NodeId, Edit)>, what: &str, config: &Topology) -> Option<Change> {
        if edits.is_empty() {
            return None;
        }
        let (names, edits): (Vec<_>, Vec<_>) =
            edits.into_iter().map(|(leader, edit)| (config.node(leader).name.clone(), edit)).unzip();
        Some(Change {
            config: config.edited(&edits).ok()??,
            reason: liana_health::problem_line(what, "node", &names),
        })
    }
}

impl Controller {
    /// Creates the controller of the leader `me`, which has observed nothing yet.
    pub fn new(me: NodeId, config: Arc<Topology>, now: Now) -> Controller {
        Controller {
            me,
            seen: Observations::new(now),
            absences: Absences::default(),
            balance: Balance::default(),
            broken_links: BrokenLinks::default(),
            forgetting: Forgetting::default(),
            slots: Slots::default(),
            slow_nodes: SlowNodes::default(),
            lending: Lending::default(),
            reconciler: Reconciler::new(config),
            reporter: Reporter::default(),
            proposal: None,
            decisions: VecDeque::new(),
        }
    }

    /// Goes on from an earlier controller's timers.
    pub fn inherit(&mut self, timers: &[AbsenceTimers]) {
        self.absences.inherit(timers);
    }

    /// What a successor should inherit.
    pub fn timers(&self) -> Vec<AbsenceTimers> {
        self.absences.timers()
    }

    /// Goes on from an earlier controller's [`Controller::unheard_timers`].
    pub fn inherit_unheard(&mut self, timers: Vec<(NodeId, Millis)>) {
        self.forgetting.inherit(timers);
    }

    /// For how long each node that may yet be forgotten has gone unheard.
    pub fn unheard_timers(&self) -> Vec<(NodeId, Millis)> {
        self.forgetting.timers(self.reconciler.config())
    }

    /// This may plan every shard's placement, so an event loop must not call it.
    pub fn round(
        &mut self,
        Inputs { config, answers, excused, is_config_lost, has_heard_leaders, now }: Inputs,
    ) -> Orders {
        // A config that names its history and is ahead of the catalog's has been carried over, and needs no skip.
        let is_config_lost = is_config_lost && config.version().history == HistoryId::NONE;
        let has_lost_configs = config.aftermath().has_lost_configs || is_config_lost;
        self.seen.advance(&config, now);
        let clock = self.seen.clock;
        self.conclude_proposal(&config, now);
        self.reconciler.adopt(config.clone());
        answers.iter().filter(|answer| self.seen.note(answer)).for_each(|answer| self.balance.note(answer));
        self.absences.observe(&config, &self.seen, &excused);
        self.forgetting.observe(&config, &self.seen, &excused);
        self.broken_links.observe(&config, &self.seen);
        self.slow_nodes.observe(&config, &self.seen);
        self.reconciler.set_stalled(self.seen.stalled(&config));
        for (shard, (epoch, arrival)) in self.seen.primaries().filter_map(|it| Some((it.shard, it.arrival?)))
        {
            self.reconciler.note_arrival(shard, epoch, arrival, clock);
        }
        // The first questions are lost where there was no connection yet.
        let wants_loads = self.balance.sample(&config, clock) || !self.seen.is_complete();

        let may_propose = self.proposal.is_none() && self.seen.is_complete();
        let change =
            may_propose.then(|| self.decide(&config, has_lost_configs && has_heard_leaders, now)).flatten();
        let encoded = change.as_ref().map(|change| change.config.encode());
        self.proposal = change.map(|change| (change, clock)).or(self.proposal.take());

        let is_busy = self.reconciler.awaits_working_shard()
            || self.forgetting.is_busy(clock)
            || !self.seen.is_complete();
        let evidence = Evidence { seen: &self.seen, absences: &self.absences, balance: &self.balance, now };
        let report = self.reporter.report(&self.reconciler, &evidence, wants_loads);
        Orders {
            surveys: self.seen.surveys(self.me, &config, wants_loads),
            config: encoded,
            next_round_at: now.steady + if is_busy { BUSY_ROUND_INTERVAL } else { ROUND_INTERVAL },
            report: ControllerReport { decisions: self.decisions.iter().cloned().collect(), ..report },
        }
    }

    /// The rules, the most urgent first.
    fn decide(&mut self, config: &Topology, must_supersede: bool, now: Now) -> Option<Change> {
        // The previous release knows the migrated format, but would go on in the retired one until the config names it.
        if config.spec().format.is_retired() {
            return config.finalized(config.format()).ok().map(Change::step);
        }
        if must_supersede {
            return config.above_lost_configs().map(Change::step);
        }
        // The catalog may have acknowledged a change that this config lacks, and adds that as it commits the next.
        if config.format() >= Format::BOUNDED && config.is_carried_over() {
            return config.finalized(config.format()).ok().map(Change::step);
        }
        recoveries::next(config, &self.seen)
            .or_else(|| self.absences.next(config, now))
            .or_else(|| self.forgetting.next(config, &self.seen))
            .or_else(|| self.slots.next(config, &self.seen))
            .or_else(|| self.slow_nodes.next(config, self.balance.largest_size(), now))
            .or_else(|| {
                let evidence =
                    Evidence { seen: &self.seen, absences: &self.absences, balance: &self.balance, now };
                self.broken_links
                    .next(config, &evidence)
                    .or_else(|| moves::next(&mut self.reconciler, &evidence))
            })
            .or_else(|| self.lending.next(config, &self.seen))
            .or_else(|| self.balance.next(config, self.seen.clock))
    }

    fn conclude_proposal(&mut self, config: &Topology, now: Now) {
        let is_over = |(change, at): &mut (Change, Millis)| {
            config.epoch() >= change.config.epoch() || self.seen.clock - *at >= PROPOSAL_TIMEOUT
        };
        let Some((Change { config: proposed, reason: Some(reason) }, _)) = self.proposal.take_if(is_over)
        else {
            return;
        };
        let committed = config.catalog_position().and_then(|position| proposed.committed_at(position));
        if committed.as_ref().unwrap_or(&proposed).spec() == config.spec() {
            tracing::info!(epoch = config.epoch(), "the controller has decided: {reason}");
            self.decisions.push_back(Decision { epoch: config.epoch(), at: now.wall_us / 1_000_000, reason });
            self.decisions.drain(..self.decisions.len().saturating_sub(DECISIONS_KEPT));
        }
    }
}
