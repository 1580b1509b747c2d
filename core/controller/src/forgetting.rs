//! Takes the [absentees](liana_model::cluster::Absentees) through their steps.
//!
//! A node is *heard* while any leader that answers is connected to it. A wrong guess at that costs the node a pause, and nothing
//! else. What must be right is the order: each step waits until the leaders have the config of the one before.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::{AbsenteeStep, Edit, Role, Topology};
use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId};
use liana_protocol::peer::SurveyDetails;

use crate::controller::Change;
use crate::observations::{Observations, leaders};

/// A seat is not expected back. It is forgotten before it has lost its slots, and so before the status stops listing it.
const SEAT_MUTED_AFTER: Millis = 4000;
/// A step that has waited for longer is waiting for a leader that is down.
const HURRIED_FOR: Millis = 3000;

#[derive(Default)]
pub struct Forgetting {
    /// For how long each node has gone unheard. The others are heard.
    unheard_for: BTreeMap<NodeId, Millis>,
    in_transit: BTreeMap<NodeId, Transit>,
    /// The epoch of the last round's config.
    epoch: u64,
    /// The leaders that may be running and serving, and do not answer.
    silent_leaders: BTreeSet<NodeId>,
}

/// A node that is muted, and still awaited.
struct Transit {
    /// The first config that this controller has seen so, and when.
    epoch: u64,
    began_at: Millis,
    /// Every leader that answers has that config.
    has_spread: bool,
    /// Since when they have told it nothing, and whether every leader has been answering.
    silenced: Option<(Millis, bool)>,
}

impl Forgetting {
    pub fn inherit(&mut self, timers: Vec<(NodeId, Millis)>) {
        self.unheard_for = timers.into_iter().collect();
    }

    pub fn timers(&self, config: &Topology) -> Vec<(NodeId, Millis)> {
        self.unheard_for.clone().into_iter().filter(|&(node, _)| !config.is_forgotten(node)).collect()
    }

    /// Must be called in each round.
    pub fn observe(&mut self, config: &Topology, seen: &Observations, excused: &BTreeSet<NodeId>) {
        let connected = seen.answers().flat_map(|it| &it.details).flat_map(|it| &it.connected).copied();
        let heard = BTreeSet::from_iter(connected.chain(seen.answers().map(|it| it.leader)));
        let unheard =
            (0..config.nodes().len() as NodeId).filter(|it| !heard.contains(it) && !config.is_removed(*it));
        self.unheard_for = unheard
            .map(|node| (node, self.unheard_for.get(&node).map_or(0, |time| time + seen.step)))
            .collect();
        self.silent_leaders = leaders(config)
            .filter(|it| seen.answer(*it).is_none() && !excused.contains(it) && !config.is_muted(*it))
            .collect();

        let is_complete = self.silent_leaders.is_empty();
        let mut earlier = std::mem::take(&mut self.in_transit);
        // A config that this controller has not seen may have ended a transit.
        if std::mem::replace(&mut self.epoch, config.epoch()) + 1 < config.epoch() {
            earlier.clear();
        }
        for node in config.absentees_in_transit() {
            let new =
                Transit { epoch: config.epoch(), began_at: seen.clock, has_spread: false, silenced: None };
            let mut transit = earlier.remove(&node).unwrap_or(new);
            let has_config = |it: &SurveyDetails| it.epoch >= transit.epoch;
            let has_spread = seen.answers().all(|it| it.details.as_ref().is_some_and(has_config));
            let is_voting =
                seen.answers().flat_map(|it| &it.details).any(|it| it.muted_voters.contains(&node))
                    || config.shards().any(|shard| config.group(shard).rank(node).is_some());
            transit.has_spread = has_spread;
            let unchanged = transit.silenced.filter(|&(_, was_complete)| was_complete == is_complete);
            transit.silenced =
                (has_spread && !is_voting).then(|| unchanged.unwrap_or((seen.clock, is_complete)));
            self.in_transit.insert(node, transit);
        }
    }

    /// Whether a node is waiting for the next round.
    pub fn is_busy(&self, clock: Millis) -> bool {
        self.in_transit.values().any(|transit| clock - transit.began_at < HURRIED_FOR)
    }

    pub fn next(&self, config: &Topology, seen: &Observations) -> Option<Change> {
        let is_heard = |node: &NodeId| !self.unheard_for.contains_key(node);
        let change = |step, nodes: BTreeSet<NodeId>, what| {
            let names = Vec::from_iter(nodes.iter().map(|&it| config.node(it).name.clone()));
            let reason = liana_health::problem_line(what, "node", &names)?;
            let config = config.edited(&[Edit::Absentees(step, nodes)]).ok()??;
            Some(Change { config, reason: Some(reason) })
        };
        let back = config
            .absentees_in_transit()
            .filter(is_heard)
            .filter(|&it| self.may_unmute(it, config))
            .collect();
        let connected = config.absentees().forgotten.iter().copied().filter(is_heard).collect();
        change(AbsenteeStep::Unmute, back, "being served")
            .or_else(|| change(AbsenteeStep::Recall, connected, "connected, and awaited after a restart"))
            .or_else(|| {
                let due = self.due(config, seen);
                // An earlier answer may lack what another leader has passed on since.
                let asked_at = seen.answers().map(|it| it.stamp).min()?;
                let is_covered = |node: &NodeId| {
                    self.in_transit.get(node).and_then(|it| it.silenced).is_some_and(|(at, _)| at <= asked_at)
                };
                let covered = BTreeSet::from_iter(due.iter().copied().filter(is_covered));
                let floors = (!covered.is_empty()).then(|| floors(config, seen)).flatten();
                let forget = |it| change(AbsenteeStep::Forget(it), covered, "gone, and no longer awaited");
                let unmuted = due.into_iter().filter(|&it| !config.is_muted(it)).collect();
                floors
                    .and_then(forget)
                    .or_else(|| change(AbsenteeStep::Mute, unmuted, "gone, and told nothing more"))
            })
    }

    /// Every voter must have saved the node's return. Seats must be able to start while a leader is down, so for them the
    /// leaders that answer are enough.
    fn may_unmute(&self, node: NodeId, config: &Topology) -> bool {
        let votes = |leader: &NodeId| {
            fail::fail_point!("return-unknown-to-a-voter", |_| false);
            config.shards().any(|shard| config.group(shard).rank(*leader).is_some())
        };
        self.in_transit[&node].has_spread
            && (config.node(node).seat || !self.silent_leaders.iter().any(votes))
    }

    /// The nodes that should be forgotten, and can be. A silent leader might still serve a seat, which is a risk that only an
    /// operator may accept.
    fn due(&self, config: &Topology, seen: &Observations) -> BTreeSet<NodeId> {
        let is_due = |&(&node, &unheard_for): &(&NodeId, &Millis)| {
            let is_watched = || {
                fail::fail_point!("seat-forgotten-beside-silent-leader", |_| true);
                self.silent_leaders.is_empty()
            };
            let is_vacated = config.node(node).seat && unheard_for >= SEAT_MUTED_AFTER && is_watched();
            let is_overdue = config.spec().controller.forget_after().is_some_and(|time| unheard_for >= time)
                && (config.node(node).role == Role::Follower || config.upkeep().is_away(node));
            !config.is_forgotten(node) && (is_vacated || is_overdue)
        };
        let due = BTreeSet::from_iter(self.unheard_for.iter().filter(is_due).map(|(&node, _)| node));
        if due.is_empty() || seen.stalled(config).is_empty() { due } else { BTreeSet::new() }
    }
}

/// The furthest position of each shard. A secondary may have applied an entry before its primary has.
fn floors(config: &Topology, seen: &Observations) -> Option<Vec<ShardPosition>> {
    let mut furthest = BTreeMap::new();
    for &(shard, position) in seen.answers().flat_map(|it| &it.details).flat_map(|it| &it.positions) {
        let known = furthest.entry(shard).or_insert(position);
        *known = std::cmp::max_by_key(*known, position, |it| (it.history, it.entry.index));
    }
    config.shards().map(|shard| furthest.get(&shard).copied()).collect()
}
