//! What the leaders have lately told the controller, and how it asks them.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::{Role, Topology, Vitals};
use liana_model::{Millis, NodeId, Now, ShardId, mix64};
use liana_protocol::peer::{PrimaryState, Survey, SurveyAnswer};

/// An answer is out of date when its question is older than this. So one may be lost, as on a new connection.
const ANSWER_LASTS: Millis = 2500;
/// A longer gap between two rounds means that the controller was paused, and says nothing of the others.
const LONGEST_STEP: Millis = 1500;
/// A leader that is silent for longer has left a whole round unanswered.
const ANSWER_DUE_AFTER: Millis = 1500;
/// For this long afterwards it is also asked through a witness, since only its link to the controller may be broken.
const DOUBT_LASTS: Millis = 10_000;
/// A leader that is connected, and has left the questions unanswered for this long, is stuck.
const STUCK_AFTER: Millis = 5000;
/// A cluster with more leaders than this is asked through deputies.
const MAX_ASKED_DIRECTLY: usize = 32;

pub struct Observations {
    /// How long the controller has been watching. Every other time in this crate is of this clock.
    pub clock: Millis,
    /// How far the clock has advanced in this round.
    pub step: Millis,
    last_round: Millis,
    /// Each leader's last answer. Until there is one, its stamp is the time at which the leader was first asked.
    answers: BTreeMap<NodeId, (Millis, Option<SurveyAnswer>)>,
    /// The leaders whose links to the controller are in doubt, each with the last time at which its answer was late.
    late_at: BTreeMap<NodeId, Millis>,
}

/// The leaders that have not been removed.
pub fn leaders(config: &Topology) -> impl Iterator<Item = NodeId> + '_ {
    let is_leader = |&node: &NodeId| config.node(node).role == Role::Leader && !config.is_removed(node);
    (0..config.nodes().len() as NodeId).filter(is_leader)
}

impl Observations {
    pub fn new(now: Now) -> Observations {
        Observations {
            clock: 0,
            step: 0,
            last_round: now.steady,
            answers: BTreeMap::new(),
            late_at: BTreeMap::new(),
        }
    }

    /// Begins a round.
    pub fn advance(&mut self, config: &Topology, now: Now) {
        self.step = now.since(self.last_round).min(LONGEST_STEP);
        (self.clock, self.last_round) = (self.clock + self.step, now.steady);
        self.answers
            .retain(|&leader, _| usize::from(leader) < config.nodes().len() && !config.is_removed(leader));
        leaders(config).for_each(|leader| _ = self.answers.entry(leader).or_insert((self.clock, None)));
    }

    /// Returns whether the answer is news. One with a stamp from the future was meant for an earlier controller.
    pub fn note(&mut self, answer: &SurveyAnswer) -> bool {
        let is_news = |known: &&mut (Millis, _)| (known.0..=self.clock).contains(&answer.stamp);
        let Some(known) = self.answers.get_mut(&answer.leader).filter(is_news) else { return false };
        *known = (answer.stamp, Some(SurveyAnswer { loads: Vec::new(), ..answer.clone() }));
        true
    }

    /// For how long the leader has left the questions unanswered.
    pub fn silence(&self, leader: NodeId) -> Millis {
        self.answers.get(&leader).map_or(0, |(stamp, _)| self.clock - stamp)
    }

    /// The leader's answer, unless that is out of date.
    pub fn answer(&self, leader: NodeId) -> Option<&SurveyAnswer> {
        self.answers.get(&leader)?.1.as_ref().filter(|_| self.silence(leader) <= ANSWER_LASTS)
    }

    /// Every answer that is not out of date.
    pub fn answers(&self) -> impl Iterator<Item = &SurveyAnswer> {
        self.answers.keys().filter_map(|&leader| self.answer(leader))
    }

    /// Whether every leader has answered, or has had the time to.
    pub fn is_complete(&self) -> bool {
        self.clock > ANSWER_LASTS || self.answers.values().all(|(_, answer)| answer.is_some())
    }

    /// What the leaders and their followers have measured of their machines.
    pub fn vitals(&self) -> BTreeMap<NodeId, Vitals> {
        self.answers()
            .flat_map(|answer| &answer.details)
            .flat_map(|details| &details.vitals)
            .copied()
            .collect()
    }

    pub fn primaries(&self) -> impl Iterator<Item = &PrimaryState> {
        self.answers().flat_map(|answer| &answer.primaries)
    }

    /// The shards of which no leader has a primary with a working majority.
    pub fn stalled(&self, config: &Topology) -> BTreeSet<ShardId> {
        let working: BTreeSet<_> = self.primaries().map(|primary| primary.shard).collect();
        config.shards().filter(|shard| !working.contains(shard)).collect()
    }

    /// The questions of this round. In a large cluster, one leader of each cell passes the question on to those of its
    /// cell that answer. The others are asked directly, since the fault may be the deputy's.
    pub fn surveys(&mut self, me: NodeId, config: &Topology, wants_loads: bool) -> Vec<(NodeId, Survey)> {
        let late = Vec::from_iter(leaders(config).filter(|&leader| self.silence(leader) > ANSWER_DUE_AFTER));
        self.late_at.extend(late.into_iter().map(|leader| (leader, self.clock)));
        self.late_at.retain(|_, at| self.clock - *at < DOUBT_LASTS);
        let survey =
            |leader, pass_to| (leader, Survey { controller: me, stamp: self.clock, wants_loads, pass_to });
        let is_large = self.answers.len() > MAX_ASKED_DIRECTLY;
        let (mut relayed, direct): (Vec<_>, Vec<_>) =
            leaders(config).partition(|&leader| is_large && leader != me && self.is_prompt(leader));
        let mut surveys: Vec<_> = direct.into_iter().map(|leader| survey(leader, Vec::new())).collect();
        let group_of = |&leader: &NodeId| (config.region_of(leader), config.cell_of(leader));
        relayed.sort_by_key(group_of);
        let groups = relayed.chunk_by(|one, next| group_of(one) == group_of(next));
        surveys.extend(groups.map(|group| survey(group[0], group[1..].to_vec())));
        let detours =
            self.late_at.iter().filter_map(|(&leader, &at)| Some((self.witness(me, leader, at)?, leader)));
        surveys.extend(detours.map(|(witness, leader)| survey(witness, vec![leader])));
        surveys
    }

    /// Whether the questions reach the leader, and it does not answer them. One of its workers may be waiting for a disk that hangs.
    pub fn is_stuck(&self, leader: NodeId) -> bool {
        self.silence(leader) >= STUCK_AFTER && self.hearing(leader).next().is_some()
    }

    /// The leaders that answer promptly, and are connected to this one.
    fn hearing(&self, leader: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let hearing = self.answers().filter(move |answer| answer.neighbours.contains(&(leader, true)));
        hearing.map(|answer| answer.leader).filter(|&witness| self.is_prompt(witness))
    }

    fn is_prompt(&self, leader: NodeId) -> bool {
        self.answer(leader).is_some() && !self.late_at.contains_key(&leader)
    }

    /// Another leader that hears this one. It stays the same while the answers come, and changes while they do not.
    fn witness(&self, me: NodeId, leader: NodeId, late_at: Millis) -> Option<NodeId> {
        let witnesses = Vec::from_iter(self.hearing(leader).filter(|&it| it != me));
        Some(witnesses[(mix64(late_at) as usize).checked_rem(witnesses.len())?])
    }
}
