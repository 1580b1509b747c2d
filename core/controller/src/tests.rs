//! The controller's decisions, in a fleet whose shards arrive as soon as they can. The simulator tests it on real replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use liana_health::{ControllerReport, Outlook};
use liana_model::cluster::{Arrival, ClusterSpec, Edit, LogPosition, NodeSpec, Role, Survive, Topology};
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{PrimaryState, ReplicaLoad, Survey, SurveyAnswer};

use crate::{Controller, Inputs, Reconciler};

struct Fleet {
    config: Arc<Topology>,
    controller: Controller,
    time: Millis,
    answers: Vec<SurveyAnswer>,
    report: ControllerReport,
    dead: BTreeSet<NodeId>,
    /// The leaders that have only so many bytes of room.
    room: BTreeMap<NodeId, u64>,
    bytes: Vec<u64>,
    /// The leaders whose replicas take so many times as much space as others.
    bloat: BTreeMap<NodeId, u64>,
    misses_per_second: Vec<u64>,
    misses: BTreeMap<(NodeId, ShardId), u64>,
    /// Every copy that was begun, with its receiver.
    copies: Vec<(ShardId, NodeId)>,
    /// How many leaders the controller has last asked directly.
    asked: usize,
    slowest_round: Duration,
}

fn spec(regions: usize, leaders: usize, copies: usize, shards: u16) -> ClusterSpec {
    let survive = if regions < 3 { Survive::Node } else { Survive::Region };
    ClusterSpec { shards, copies, ..ClusterSpec::uniform(regions, leaders, 1, survive) }
}

impl Fleet {
    fn new(spec: ClusterSpec) -> Fleet {
        let config = Arc::new(Topology::new(spec).unwrap());
        let mut fleet = Fleet {
            controller: Controller::new(0, config.clone(), Now::default()),
            time: 0,
            answers: Vec::new(),
            report: ControllerReport::default(),
            dead: BTreeSet::new(),
            room: BTreeMap::new(),
            bloat: BTreeMap::new(),
            bytes: vec![1 << 30; config.shards().len()],
            misses_per_second: vec![100; config.shards().len()],
            misses: BTreeMap::new(),
            copies: Vec::new(),
            asked: 0,
            slowest_round: Duration::ZERO,
            config,
        };
        fleet.run(2);
        fleet
    }

    fn now(&self) -> Now {
        Now { steady: self.time, wall_us: self.time * 1000 }
    }

    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.time += 1000;
            let (config, answers) = (self.config.clone(), std::mem::take(&mut self.answers));
            let began = Instant::now();
            let orders = self.controller.round(Inputs {
                config,
                answers,
                excused: [].into(),
                is_config_lost: false,
                has_heard_leaders: false,
                now: self.now(),
            });
            self.slowest_round = self.slowest_round.max(began.elapsed());
            (self.report, self.asked) = (orders.report, orders.surveys.len());
            orders.config.into_iter().for_each(|config| self.adopt(Topology::decode(&config).unwrap()));
            self.answer(&orders.surveys);
        }
    }

    fn adopt(&mut self, next: Topology) {
        assert_eq!(next.epoch(), self.config.epoch() + 1);
        for shard in next.moving() {
            let is_new = |&node: &NodeId| self.config.placement(shard).holders().all(|holder| holder != node);
            self.copies.extend(next.group(shard).replicas().filter(is_new).map(|node| (shard, node)));
        }
        self.config = Arc::new(next);
    }

    fn edit(&mut self, edits: &[Edit]) {
        self.adopt(self.config.edited(edits).unwrap().unwrap());
    }

    fn answer(&mut self, surveys: &[(NodeId, Survey)]) {
        let (config, dead) = (&self.config, &self.dead);
        let asked = surveys.iter().filter(|(deputy, _)| !dead.contains(deputy));
        let asked = asked.flat_map(|(deputy, survey)| survey.pass_to.iter().chain([deputy]));
        let Survey { stamp, wants_loads, .. } = surveys[0].1;
        let blank = |&leader: &NodeId| {
            (
                leader,
                SurveyAnswer {
                    leader,
                    stamp,
                    room: self.room.get(&leader).copied(),
                    ..SurveyAnswer::default()
                },
            )
        };
        let mut answers: BTreeMap<_, _> = asked.filter(|leader| !dead.contains(leader)).map(blank).collect();
        for shard in config.shards() {
            let (group, placement) = (config.group(shard), config.placement(shard));
            let live: Vec<_> = group.voters.iter().filter(|voter| !dead.contains(voter)).collect();
            if 2 * live.len() > group.voters.len()
                && let Some(primary) = answers.get_mut(live[0])
            {
                let has_arrived =
                    placement.is_moving() && placement.awaited_copies().all(|it| !dead.contains(&it));
                let arrival =
                    Arrival { entry: LogPosition { term: 1, index: self.time }, version: self.time };
                primary
                    .primaries
                    .push(PrimaryState { shard, arrival: has_arrived.then_some((config.epoch(), arrival)) });
            }
            for leader in placement.holders() {
                let first =
                    group.replicas().find(|it| config.distance(leader, *it) == 0 && !dead.contains(it));
                let misses = self.misses.entry((leader, shard)).or_default();
                *misses += if first == Some(leader) { self.misses_per_second[usize::from(shard)] } else { 0 };
                let Some(answer) = answers.get_mut(&leader) else { continue };
                let bytes = self.bytes[usize::from(shard)] * self.bloat.get(&leader).unwrap_or(&1);
                let load = ReplicaLoad { shard, bytes, misses: *misses };
                answer.loads.extend(wants_loads.then_some(load));
                let others = placement.holders().filter(|&other| other != leader);
                for neighbour in others.map(|other| (other, !dead.contains(&other))) {
                    if !answer.neighbours.contains(&neighbour) {
                        answer.neighbours.push(neighbour);
                    }
                }
            }
        }
        self.answers = answers.into_values().collect();
    }

    fn held_by(&self, leader: NodeId) -> Vec<ShardId> {
        self.config
            .shards()
            .filter(|&it| self.config.placement(it).holders().any(|node| node == leader))
            .collect()
    }

    fn outlooks(&self) -> Vec<Outlook> {
        self.report.away.iter().map(|leader| leader.outlook).collect()
    }

    /// How far any live leader of the first region is from its share of bytes, of misses and of primaries.
    fn skews(&self) -> [f64; 3] {
        let config = &self.config;
        let leaders: Vec<_> =
            config.present_in(0, Role::Leader).filter(|it| !self.dead.contains(it)).collect();
        let skew = |work: &dyn Fn(NodeId, ShardId) -> u64| {
            let work = |leader| config.shards().map(|shard| work(leader, shard)).sum::<u64>() as f64;
            let weight = |leader| f64::from(config.node(leader).weight());
            let mean = leaders.iter().map(|&it| work(it)).sum::<f64>()
                / leaders.iter().map(|&it| weight(it)).sum::<f64>();
            leaders.iter().map(|&it| (work(it) / weight(it) / mean - 1.0).abs()).fold(0.0, f64::max)
        };
        let first = |shard| config.group(shard).replicas().find(|it| leaders.contains(it));
        [
            skew(&|leader, shard| {
                u64::from(config.group(shard).has(leader)) * self.bytes[usize::from(shard)]
            }),
            skew(&|leader, shard| {
                u64::from(first(shard) == Some(leader)) * self.misses_per_second[usize::from(shard)]
            }),
            skew(&|leader, shard| u64::from(config.group(shard).voters[0] == leader)),
        ]
    }

    #[track_caller]
    fn assert_even(&self) {
        assert!(self.skews().iter().all(|&skew| skew <= 0.2), "{:?}", self.skews());
        assert!(!self.config.is_changing());
    }
}

fn leader(name: &str, region: &str) -> Edit {
    Edit::Add(NodeSpec::new(name.into(), Role::Leader, region, format!("{name}:1"), format!("{name}:2")))
}

#[test]
fn a_dead_leader_loses_its_votes_within_a_minute_and_its_replicas_after_five() {
    let mut fleet = Fleet::new(spec(3, 8, 2, 240));
    let held = fleet.held_by(2);
    fleet.dead.insert(2);
    fleet.run(25);
    assert_eq!(fleet.config.epoch(), 0);
    fleet.run(35);
    assert!(fleet.config.shards().all(|shard| fleet.config.group(shard).rank(2).is_none()));
    assert!(fleet.skews()[1..].iter().all(|&skew| skew <= 0.2), "{:?}", fleet.skews());
    fleet.run(235);
    assert_eq!((fleet.copies.len(), fleet.outlooks()), (0, vec![Outlook::Waiting]));
    fleet.run(40);
    assert_eq!((fleet.copies.len(), fleet.outlooks()), (held.len(), vec![Outlook::Rebuilt]));
    fleet.assert_even();

    fleet.dead.clear();
    fleet.run(60);
    assert!(fleet.report.away.is_empty());
    fleet.assert_even();
}

#[test]
fn a_leader_that_stays_connected_and_never_answers_is_away() {
    let mut fleet = Fleet::new(spec(1, 8, 1, 64));
    for _ in 0..45 {
        fleet.run(1);
        fleet.answers.retain(|answer| answer.leader != 2);
    }
    assert!(fleet.config.upkeep().is_away(2));
}

#[test]
fn a_new_controller_goes_on_counting_from_the_config() {
    let mut fleet = Fleet::new(spec(1, 8, 1, 64));
    fleet.dead.insert(2);
    fleet.run(250);
    fleet.controller = Controller::new(5, fleet.config.clone(), fleet.now());
    fleet.run(70);
    assert!(fleet.held_by(2).is_empty());
}

#[test]
fn a_leader_that_returns_in_time_gets_its_work_back_and_nothing_is_copied() {
    for (regions, copies) in [(2, 1), (3, 2), (4, 1), (5, 1)] {
        let mut fleet = Fleet::new(spec(regions, 4, copies, 120));
        fleet.dead.insert(1);
        fleet.run(200);
        assert!(fleet.config.shards().all(|shard| fleet.config.group(shard).voters[0] != 1));
        assert!(fleet.config.shards().all(|it| fleet.config.home(it) == fleet.config.placement(it).home));
        fleet.dead.clear();
        fleet.run(60);
        fleet.assert_even();
        assert_eq!(fleet.copies, []);
    }
}

#[test]
fn a_leader_that_is_down_for_most_of_the_time_is_replaced_and_one_that_restarts_often_is_left_alone() {
    for (down, up, is_replaced) in [(20, 5, true), (10, 20, false)] {
        let mut fleet = Fleet::new(spec(1, 8, 1, 64));
        for _ in 0..16 {
            fleet.dead.insert(2);
            fleet.run(down);
            fleet.dead.clear();
            fleet.run(up);
        }
        assert_eq!((fleet.held_by(2).is_empty(), fleet.config.epoch() > 0), (is_replaced, is_replaced));
    }
}

#[test]
fn nothing_is_copied_in_a_region_of_which_over_a_tenth_is_away_until_an_operator_removes_one() {
    let mut fleet = Fleet::new(spec(3, 8, 2, 96));
    fleet.dead.extend([2, 5, 12]);
    fleet.run(700);
    assert_eq!(fleet.outlooks(), [Outlook::MassAbsence, Outlook::MassAbsence, Outlook::Rebuilt]);
    assert!(fleet.copies.iter().all(|&(_, receiver)| fleet.config.region_of(receiver) == 1));
    fleet.edit(&[Edit::Remove(2)]);
    fleet.run(60);
    assert_eq!((fleet.held_by(2), fleet.held_by(5)), (vec![], vec![]));
    assert!(!fleet.config.is_removed(2));
}

#[test]
fn leaders_that_die_one_after_another_are_all_rebuilt() {
    let mut fleet = Fleet::new(spec(1, 12, 1, 48));
    for leader in 3..10 {
        fleet.dead.insert(leader);
        fleet.run(400);
        assert!(fleet.held_by(leader).is_empty());
    }
    assert_eq!(fleet.outlooks(), [Outlook::Rebuilt; 7]);
}

#[test]
fn no_copy_is_sent_to_a_leader_that_has_just_died() {
    let mut fleet = Fleet::new(spec(1, 8, 1, 256));
    fleet.dead.extend([2, 5]);
    fleet.run(3);
    fleet.edit(&[Edit::Remove(2)]);
    fleet.run(25);
    assert!(fleet.held_by(2).is_empty());
    assert!(fleet.copies.iter().all(|(_, receiver)| !fleet.dead.contains(receiver)));
}

#[test]
fn the_scarcest_shards_are_copied_first_and_one_without_a_majority_holds_up_no_other() {
    let mut fleet = Fleet::new(spec(5, 4, 1, 400));
    // These share a quarter of the shards, and the last has another quarter.
    fleet.dead.extend([1, 6, 12]);
    let scarce = fleet.held_by(1);
    fleet.run(400);
    assert!(fleet.copies[..2 * scarce.len()].iter().all(|(shard, _)| scarce.contains(shard)));
    assert_eq!(fleet.outlooks(), [Outlook::Rebuilt; 3]);

    let mut fleet = Fleet::new(spec(1, 20, 1, 800));
    fleet.dead.extend([2, 3]);
    let stalled: Vec<_> =
        fleet.held_by(2).into_iter().filter(|shard| fleet.held_by(3).contains(shard)).collect();
    fleet.run(400);
    assert_eq!((fleet.held_by(2), fleet.held_by(3)), (stalled.clone(), stalled));
    assert_eq!(fleet.outlooks(), [Outlook::NoMajority; 2]);
}

#[test]
fn replicas_are_rebuilt_only_where_there_is_room() {
    let mut fleet = Fleet::new(spec(3, 3, 1, 30));
    fleet.room.extend([(0, 0), (2, 1 << 29)]);
    fleet.dead.insert(1);
    fleet.run(400);
    assert_eq!((fleet.copies.len(), fleet.outlooks()), (0, vec![Outlook::NoRoom]));
    fleet.room.insert(2, 3 << 30);
    fleet.run(4);
    assert!((1..=3).contains(&fleet.config.moving().count()));
    fleet.run(60);
    assert!(fleet.held_by(1).is_empty() && fleet.copies.iter().all(|&(_, receiver)| receiver == 2));
}

#[test]
fn a_held_change_waits_while_a_dead_leader_is_repaired() {
    let mut fleet = Fleet::new(spec(3, 3, 1, 30));
    fleet.edit(&[Edit::Remove(4), Edit::Hold]);
    fleet.dead.insert(1);
    let waiting = fleet.held_by(4);
    fleet.run(400);
    assert_eq!((fleet.held_by(1), fleet.held_by(4)), (vec![], waiting));
    fleet.edit(&[Edit::Resume(32)]);
    fleet.run(20);
    assert!(fleet.held_by(4).is_empty());
}

#[test]
fn added_leaders_get_their_shares_of_everything_by_weight() {
    for (regions, copies) in [(1, 1), (3, 1), (3, 2), (5, 2)] {
        let mut fleet = Fleet::new(spec(regions, 6, copies, 360));
        fleet.edit(&[leader("seventh", "r0"), leader("eighth", "r0")]);
        fleet.run(100);
        fleet.assert_even();
        fleet.edit(&[Edit::Add(NodeSpec { weight: Some(250), ..fleet.config.node(0).clone() })]);
        fleet.run(100);
        fleet.assert_even();
    }
}

#[test]
fn uneven_loads_are_balanced_once_and_noise_then_moves_nothing() {
    for copies in [1, 2] {
        let mut fleet = Fleet::new(spec(3, 6, copies, 120));
        let rate = |shard: u64, noise: u64| 40_000 / (shard + 8) * (90 + (shard * 7 + noise * 13) % 21) / 100;
        fleet.misses_per_second = (0..121).map(|shard| rate(shard, 0)).collect();
        fleet.bytes = (0..121).map(|shard| (20 + shard) << 26).collect();
        fleet.run(590);
        assert_eq!(fleet.config.epoch(), 0);
        fleet.run(300);
        fleet.assert_even();
        let epoch = fleet.config.epoch();
        for noise in 1..30 {
            fleet.misses_per_second = (0..121).map(|shard| rate(shard, noise)).collect();
            fleet.run(70);
        }
        assert_eq!(fleet.config.epoch(), epoch);
    }
}

#[test]
fn a_shard_that_is_too_hot_for_any_leader_is_left_alone_on_one_and_does_not_wander() {
    let mut fleet = Fleet::new(spec(3, 4, 2, 48));
    fleet.misses_per_second[7] = 5000;
    fleet.run(900);
    let first = |shard| fleet.config.group(shard).replicas().find(|&it| fleet.config.region_of(it) == 0);
    assert!(fleet.config.shards().filter(|&shard| first(shard) == first(7)).count() <= 4);
    let epoch = fleet.config.epoch();
    fleet.run(2000);
    assert_eq!(fleet.config.epoch(), epoch);
}

#[test]
fn a_burst_moves_nothing_and_neither_does_paused_balancing() {
    let mut fleet = Fleet::new(spec(1, 4, 1, 32));
    fleet.misses_per_second[..8].fill(100_000);
    fleet.run(400);
    fleet.misses_per_second.fill(100);
    fleet.run(800);
    assert_eq!(fleet.config.epoch(), 0);
    let mut policy = fleet.config.spec().controller;
    policy.balancing_paused = true;
    fleet.edit(&[Edit::Policy(policy)]);
    fleet.misses_per_second[..8].fill(1000);
    fleet.run(800);
    assert_eq!(fleet.config.epoch(), 1);
    fleet.edit(&[Edit::Policy(Default::default())]);
    fleet.run(30);
    fleet.assert_even();
}

#[test]
fn a_replica_that_an_operator_has_placed_stays_unless_its_leader_is_lost() {
    let mut fleet = Fleet::new(spec(3, 3, 1, 30));
    let shards = fleet.held_by(1);
    let moves: Vec<_> = shards.iter().map(|&shard| Edit::Move { shard, from: 1, to: 2 }).collect();
    fleet.edit(&moves);
    assert!(fleet.config.edited(&moves).unwrap().is_none());
    fleet.run(800);
    assert!(shards.iter().all(|shard| fleet.held_by(2).contains(shard)));
    fleet.assert_even();
    fleet.dead.insert(2);
    fleet.run(400);
    assert!(fleet.held_by(2).is_empty() && fleet.report.pinned.is_empty());
}

#[test]
fn a_large_cluster_is_asked_through_deputies_and_a_dead_deputy_accuses_nobody_else() {
    let mut fleet = Fleet::new(spec(3, 40, 2, 240));
    assert!(fleet.asked <= 20, "{}", fleet.asked);
    fleet.dead.insert(8);
    fleet.run(60);
    assert_eq!(Vec::from_iter(fleet.config.upkeep().away.iter().map(|it| it.node)), [8]);
}

#[test]
fn a_shard_s_copies_stay_in_one_cell_through_growth_and_repair() {
    let mut fleet = Fleet::new(spec(3, 16, 2, 960));
    let check = |fleet: &Fleet| {
        fleet.assert_even();
        let config = &fleet.config;
        for shard in config.shards() {
            let local = config.group(shard).replicas().filter(|&it| config.region_of(it) == 0);
            assert_eq!(BTreeSet::from_iter(local.map(|it| config.cell_of(it))).len(), 1, "shard {shard}");
        }
    };
    check(&fleet);
    fleet.edit(&[leader("first", "r0")]);
    fleet.run(60);
    check(&fleet);
    fleet.dead.insert(3);
    fleet.run(400);
    check(&fleet);
    fleet.edit(&Vec::from_iter((0..9).map(|number| leader(&format!("new-{number}"), "r0"))));
    fleet.run(200);
    fleet.assert_even();
}

#[test]
fn nothing_is_copied_because_one_leader_after_another_is_behind_with_its_compactions() {
    let mut fleet = Fleet::new(spec(3, 4, 1, 96));
    for leader in Vec::from_iter(fleet.config.present_in(0, Role::Leader)) {
        fleet.bloat = [(leader, 2)].into();
        fleet.run(1500);
    }
    assert_eq!(fleet.copies.len(), 0);
}

#[test]
fn a_shard_does_not_swing_when_its_move_gains_as_much_in_bytes_as_it_costs_in_misses() {
    let mut fleet = Fleet::new(spec(3, 2, 1, 5));
    fleet.bytes = [33, 372, 59, 48, 79, 6].map(|it| it << 30).into();
    let copies_after = |misses| {
        fleet.misses_per_second[0] = misses;
        fleet.run(1300);
        fleet.copies.len()
    };
    let copies = [90, 110, 90, 110].map(copies_after);
    assert_eq!(copies[1], copies[3], "{copies:?}");
}

/// Six shards cannot be even on four leaders, so every period ends with a search for better places.
#[test]
fn chance_differences_between_a_few_misses_rarely_move_a_shard_and_a_real_one_does() {
    let mut spec = spec(1, 4, 1, 5);
    spec.controller.balance_after_seconds = Some(5);
    let mut fleet = Fleet::new(spec);
    let balancings = |fleet: &mut Fleet, seconds, hot: &[ShardId]| {
        let is_balanced = |_: &u64| {
            let chance = |shard| liana_model::mix64(fleet.time + u64::from(shard)) % 13;
            let rate = |shard| chance(shard) + if hot.contains(&shard) { 30 } else { 0 };
            fleet.misses_per_second = fleet.config.shards().map(rate).collect();
            let before = fleet.config.clone();
            fleet.run(1);
            fleet.config.upkeep().loads != before.upkeep().loads
        };
        (0..seconds).filter(is_balanced).count()
    };
    balancings(&mut fleet, 30, &[]);
    let by_chance = balancings(&mut fleet, 6000, &[]);
    assert!(by_chance < 20, "shards moved in {by_chance} of 1,000 periods");

    let primary = |fleet: &Fleet, shard| fleet.config.group(shard).voters[0];
    let mut pairs = (0..6).flat_map(|one| (0..one).map(move |other| [one, other]));
    let hot = pairs.find(|&[one, other]| primary(&fleet, one) == primary(&fleet, other)).unwrap();
    balancings(&mut fleet, 20, &hot);
    assert_ne!(primary(&fleet, hot[0]), primary(&fleet, hot[1]));
}

#[test]
fn bytes_are_balanced_however_unsteady_the_misses_are() {
    let mut fleet = Fleet::new(spec(3, 4, 1, 96));
    fleet.held_by(0).into_iter().for_each(|shard| fleet.bytes[usize::from(shard)] *= 2);
    for _ in 0..25 {
        let rate = |shard| 1 << (liana_model::mix64(fleet.time + u64::from(shard)) % 12);
        fleet.misses_per_second = fleet.config.shards().map(rate).collect();
        fleet.run(60);
    }
    assert!(fleet.skews()[0] <= 0.2, "{:?}", fleet.skews());
}

/// See `journal/fleet-trial.md`.
#[test]
#[ignore = "a measurement"]
fn copies_while_sizes_depend_on_leaders() {
    for (regions, copies) in [(1, 1), (3, 1), (3, 2)] {
        let mut fleet = Fleet::new(spec(regions, 6, copies, 96));
        let bloat = |&leader: &NodeId| (leader, 1 + liana_model::mix64(leader.into()) % 4);
        fleet.bloat = fleet.config.staying_leaders().iter().map(bloat).collect();
        let copies_after_a_period = |_| {
            fleet.run(700);
            fleet.copies.len()
        };
        let copies = Vec::from_iter((0..20).map(copies_after_a_period));
        println!("{regions} regions: {copies:?}");
    }
}

/// See `journal/controller.md`.
#[test]
#[ignore = "a measurement"]
fn cost_of_planning() {
    for (leaders, shards) in [(8, 256), (80, 4096)] {
        let mut fleet = Fleet::new(spec(5, leaders, 2, shards));
        let mut measure = |what: &str, seconds, event: &dyn Fn(&mut Fleet)| {
            (fleet.slowest_round, fleet.copies) = Default::default();
            let (epoch, began) = (fleet.config.epoch(), Instant::now());
            event(&mut fleet);
            let edit = began.elapsed();
            fleet.run(seconds);
            let (configs, copies, round) =
                (fleet.config.epoch() - epoch, fleet.copies.len(), fleet.slowest_round);
            let (skews, is_done) = (fleet.skews(), !fleet.config.is_changing());
            println!(
                "{leaders} leaders, {what}: {edit:.0?} to edit, {round:.0?} a round, {configs} configs, {copies} copies, {skews:.2?}, {is_done}"
            );
        };
        measure("idle", 5, &|_| ());
        measure("one is away", 100, &|fleet| _ = fleet.dead.insert(3));
        measure("it is repaired", 250, &|_| ());
        measure("one is added", 60, &|fleet| fleet.edit(&[leader("new", "r0")]));
        let many = Vec::from_iter((0..leaders / 4).map(|number| leader(&format!("new-{number}"), "r0")));
        measure("a quarter is added", 200, &|fleet| fleet.edit(&many));
        measure("loads are uneven", 950, &|fleet| {
            let skewed =
                |shard: u64| 100 * u64::from(shards) / (liana_model::mix64(shard) % u64::from(shards) + 40);
            fleet.misses_per_second = (0..=shards.into()).map(skewed).collect();
        });
        measure("a region is away", 120, &|fleet| {
            fleet.dead.extend(fleet.config.clone().present_in(1, Role::Leader))
        });
    }
}

#[test]
fn an_arrival_counts_only_if_the_shard_has_had_its_target_ever_since() {
    let first = Topology::new(spec(3, 3, 1, 3)).unwrap();
    let from = first.group(0).voters[0];
    let edited = |config: &Topology, edit| Arc::new(config.edited(&[edit]).unwrap().unwrap());
    let moving = edited(&first, Edit::Move { shard: 0, from, to: 1 });
    let unrelated = edited(&moving, Edit::Unpin(0));
    let elsewhere = edited(&moving, Edit::Move { shard: 0, from: 1, to: 2 });
    let back = edited(&elsewhere, Edit::Move { shard: 0, from: 2, to: 1 });
    for (later, counts) in [(unrelated, true), (elsewhere, false), (back, false)] {
        let mut reconciler = Reconciler::new(moving.clone());
        reconciler.adopt(later);
        reconciler.note_arrival(0, moving.epoch(), Arrival::default(), 0);
        assert!(reconciler.next_step(1, 0).is_none());
        assert_eq!(reconciler.next_step(1, 5000).is_some(), counts);
    }
}
