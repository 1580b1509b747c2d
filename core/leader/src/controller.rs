//! Runs the cluster's [`Controller`] in the worker that has the catalog's primary.
//!
//! A round may plan the placement of every shard, so the whole controller is handed to another thread for it, as a read is.

use std::collections::BTreeMap;

use liana_controller::{Controller, Inputs, Orders};
use liana_health::ControllerReport;
use liana_model::command::{Command, Operation};
use liana_model::once::Write;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{AbsenceTimers, Message, SurveyAnswer};

use crate::forwarding::Router;
use crate::survey::has_majority;

/// A primary that is elected again within this time, as for a new era, keeps what its controller has observed.
const KEPT_WITHOUT_MAJORITY: Millis = 5000;
/// After a longer time without a controller, its timers say nothing of the leaders.
const TIMERS_LAST: Millis = 30_000;
/// A config can arrive from a secondary just before the primary has applied it, but not this long before.
const CONFIG_LOST_AFTER: Millis = 5000;

pub struct ControllerHost {
    is_enabled: bool,
    /// `None` during a round, and while the catalog's primary is elsewhere.
    controller: Option<Controller>,
    is_in_round: bool,
    /// When the worker last had the catalog's primary, with a working majority.
    led_at: Option<Millis>,
    next_round_at: Millis,
    /// The epoch of the config that the last round was given.
    epoch: u64,
    /// Since when that config has been later than the catalog's own.
    uncommitted_since: Option<Millis>,
    answers: BTreeMap<NodeId, SurveyAnswer>,
    report: Option<ControllerReport>,
    /// The timers that another leader's controller has last sent, and when.
    inherited: Option<(Vec<AbsenceTimers>, Millis)>,
    inherited_unheard: Option<(Vec<(NodeId, Millis)>, Millis)>,
    /// The round that the next flush must hand out.
    pub due: Option<Box<Round>>,
}

/// One round of the controller, ready to run on any thread.
pub struct Round {
    controller: Controller,
    inputs: Inputs,
}

/// The result of a [`Round`].
pub struct FinishedRound {
    controller: Controller,
    orders: Orders,
}

impl Round {
    pub(crate) fn run(self) -> FinishedRound {
        let Round { mut controller, inputs } = self;
        let orders = controller.round(inputs);
        FinishedRound { controller, orders }
    }
}

impl ControllerHost {
    pub fn new(is_enabled: bool) -> ControllerHost {
        ControllerHost {
            is_enabled,
            controller: None,
            is_in_round: false,
            led_at: None,
            next_round_at: 0,
            epoch: 0,
            uncommitted_since: None,
            answers: BTreeMap::new(),
            report: None,
            inherited: None,
            inherited_unheard: None,
            due: None,
        }
    }

    pub fn tick(&mut self, router: &Router, now: Now) {
        let config = &router.topology;
        let catalog = router.store.replica(config.catalog_shard());
        if !self.is_enabled || !catalog.is_some_and(|it| has_majority(it, now)) {
            (self.report, self.uncommitted_since) = (None, None);
            if self.led_at.take_if(|&mut at| now.since(at) > KEPT_WITHOUT_MAJORITY).is_some() {
                (self.controller, self.answers) = Default::default();
            }
            return;
        }
        self.led_at = Some(now.steady);
        if self.is_in_round || (now.steady < self.next_round_at && config.epoch() == self.epoch) {
            return;
        }
        let mut controller =
            self.controller.take().unwrap_or_else(|| Controller::new(router.me, config.clone(), now));
        if let Some((timers, _)) = self.inherited.take().filter(|&(_, at)| now.since(at) < TIMERS_LAST) {
            controller.inherit(&timers);
        }
        if let Some((timers, _)) =
            self.inherited_unheard.take().filter(|&(_, at)| now.since(at) < TIMERS_LAST)
        {
            controller.inherit_unheard(timers);
        }
        let is_uncommitted = catalog.is_some_and(|it| it.config_epoch() < config.epoch());
        let since = self.uncommitted_since.filter(|_| config.epoch() == self.epoch).unwrap_or(now.steady);
        self.uncommitted_since = is_uncommitted.then_some(since);
        let inputs = Inputs {
            config: config.clone(),
            answers: std::mem::take(&mut self.answers).into_values().collect(),
            excused: router.store.excused().collect(),
            is_config_lost: is_uncommitted && now.since(since) > CONFIG_LOST_AFTER,
            has_heard_leaders: router.store.has_heard_leaders(),
            now,
        };
        (self.is_in_round, self.epoch) = (true, config.epoch());
        self.due = Some(Box::new(Round { controller, inputs }));
    }

    pub fn receive(&mut self, mut answer: SurveyAnswer) {
        if self.led_at.is_none() {
            return;
        }
        if let Some(earlier) = self.answers.remove(&answer.leader).filter(|_| answer.loads.is_empty()) {
            answer.loads = earlier.loads;
        }
        self.answers.insert(answer.leader, answer);
    }

    pub fn receive_timers(&mut self, timers: Vec<AbsenceTimers>, now: Now) {
        self.inherited = Some((timers, now.steady));
    }

    pub fn receive_unheard_timers(&mut self, timers: Vec<(NodeId, Millis)>, now: Now) {
        self.inherited_unheard = Some((timers, now.steady));
    }

    pub fn finish(&mut self, FinishedRound { controller, orders }: FinishedRound, router: &mut Router) {
        self.is_in_round = false;
        if self.led_at.is_none() {
            return;
        }
        send_to_possible_successors(&controller, router);
        (self.controller, self.report, self.next_round_at) =
            (Some(controller), Some(orders.report), orders.next_round_at);
        for (leader, survey) in orders.surveys {
            match leader == router.me {
                true => router.local.push(Message::Survey(survey)),
                false => _ = router.connections.send(leader, &Message::Survey(survey)),
            }
        }
        if let Some(config) = orders.config {
            // The config's epoch makes this a compare-and-set, so it need never expire, and the next config shows its outcome.
            let operation = Operation::Reconfigure { config: config.into() };
            let command = Command::Write(Write { operation, once: None, expires: Millis::MAX });
            _ = router.store.propose(router.topology.catalog_shard(), None, None, command);
        }
    }

    pub fn report(&self) -> Option<ControllerReport> {
        self.report.clone()
    }
}

fn send_to_possible_successors(controller: &Controller, router: &mut Router) {
    let Router { me, topology, connections, .. } = router;
    let absences = Some(controller.timers()).filter(|it| !it.is_empty()).map(Message::AbsenceTimers);
    // An empty list is sent too, since it ends the timers of the nodes that have returned.
    let unheard = topology.spec().controller.forget_after().map(|_| controller.unheard_timers());
    let holders = topology.placement(topology.catalog_shard()).holders();
    let others = Vec::from_iter(holders.filter(|&it| it != *me && connections.is_up(it)));
    for message in absences.into_iter().chain(unheard.map(Message::UnheardTimers)) {
        connections.broadcast(others.iter().copied(), &message);
    }
}
