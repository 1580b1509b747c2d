//! Decides when a leader is away, when it is overdue, and when it is back.
//!
//! A leader's *witnesses* are the controller, and the leaders that share a shard with it and that answer. It is *missed*
//! while most of them cannot hear it, so one broken link accuses nobody. It is also missed while it can store nothing, or is stuck.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::{Absence, Edit, Topology};
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::AbsenceTimers;

use crate::controller::Change;
use crate::observations::{Observations, leaders};

/// A restart takes less time than this.
const AWAY_AFTER: Millis = 30_000;
/// How long a leader must have been missed before the controller believes the config's time of departure. The whole
/// cluster may have been down since.
const CONFIRMED_AFTER: Millis = 10_000;
/// A leader that holds replicas, or has been replaced, must answer for this long without a break to be back.
const BACK_AFTER: Millis = 10_000;

#[derive(Default)]
pub struct Absences {
    watches: BTreeMap<NodeId, Watch>,
}

#[derive(Default)]
struct Watch {
    is_missed: bool,
    /// The time for which it was missed, less the time for which it was heard since. So a leader that is down for most of
    /// the time becomes away, however often it returns.
    missed_for: Millis,
    /// For how long it has answered without a break.
    heard_for: Millis,
    /// For how long this controller has seen it marked as away.
    away_for: Millis,
}

impl Absences {
    pub fn inherit(&mut self, timers: &[AbsenceTimers]) {
        for &AbsenceTimers { leader, missed_for, heard_for, away_for } in timers {
            let [missed_for, heard_for, away_for] = [missed_for, heard_for, away_for].map(Millis::from);
            self.watches.insert(leader, Watch { is_missed: false, missed_for, heard_for, away_for });
        }
    }

    /// Leaves out the leaders that have long been well.
    pub fn timers(&self) -> Vec<AbsenceTimers> {
        let timers = |(&leader, watch): (_, &Watch)| {
            let [missed_for, heard_for, away_for] = [watch.missed_for, watch.heard_for, watch.away_for]
                .map(|it| it.try_into().unwrap_or(u32::MAX));
            AbsenceTimers { leader, missed_for, heard_for, away_for }
        };
        self.watches.iter().map(timers).filter(|it| it.missed_for > 0 || it.away_for > 0).collect()
    }

    /// Must be called in each round.
    pub fn observe(&mut self, config: &Topology, seen: &Observations, excused: &BTreeSet<NodeId>) {
        let mut votes_for_missed = BTreeMap::<NodeId, i32>::new();
        for &(leader, is_heard) in seen.answers().flat_map(|answer| &answer.neighbours) {
            *votes_for_missed.entry(leader).or_default() += if is_heard { -1 } else { 1 };
        }
        self.watches
            .retain(|&leader, _| usize::from(leader) < config.nodes().len() && !config.is_removed(leader));
        for leader in leaders(config) {
            let (watch, answer) = (self.watches.entry(leader).or_default(), seen.answer(leader));
            // A new controller's first questions are still on their way.
            if answer.is_none()
                && !seen.is_complete()
                && votes_for_missed.get(&leader).is_none_or(|&it| it <= 0)
            {
                continue;
            }
            let own_vote = if answer.is_some() { -1 } else { 1 };
            watch.is_missed = votes_for_missed.get(&leader).unwrap_or(&0) + own_vote > 0
                || answer.is_some_and(|answer| answer.is_read_only)
                || seen.is_stuck(leader)
                || excused.contains(&leader);
            watch.missed_for = match watch.is_missed {
                true => (watch.missed_for + seen.step).min(AWAY_AFTER),
                false => watch.missed_for.saturating_sub(seen.step),
            };
            watch.heard_for =
                if answer.is_some() && !watch.is_missed { watch.heard_for + seen.step } else { 0 };
            watch.away_for = if config.upkeep().is_away(leader) { watch.away_for + seen.step } else { 0 };
        }
    }

    pub fn is_missed(&self, leader: NodeId) -> bool {
        self.watches.get(&leader).is_some_and(|watch| watch.is_missed)
    }

    /// For how long the leader has been missed, if it is now.
    pub fn missed_for(&self, leader: NodeId) -> Millis {
        self.watches.get(&leader).filter(|watch| watch.is_missed).map_or(0, |watch| watch.missed_for)
    }

    /// How long the leader has been away. The wall clock of an earlier controller may have been ahead.
    pub fn duration(&self, absence: &Absence, now: Now) -> Millis {
        let watched = self.watches.get(&absence.node).map_or(0, |watch| watch.away_for);
        (now.wall_us / 1000).saturating_sub(absence.since).max(watched)
    }

    pub fn has_mass_absence(&self, leader: NodeId, config: &Topology) -> bool {
        let is_absent = |other| config.upkeep().is_away(other) || self.is_missed(other);
        config.has_mass_absence(config.region_of(leader), is_absent)
    }

    pub fn next(&mut self, config: &Topology, now: Now) -> Option<Change> {
        let repair_after = config.spec().controller.repair_after();
        let away_after = config.spec().controller.forget_after().unwrap_or(AWAY_AFTER).min(AWAY_AFTER);
        let (mut away, mut overdue, mut back) = (Vec::new(), Vec::new(), Vec::new());
        for (&leader, watch) in &self.watches {
            match config.upkeep().absence(leader) {
                None if watch.is_missed && watch.missed_for >= away_after.min(repair_after) => {
                    away.push((
                        leader,
                        Edit::Away(leader, (now.wall_us / 1000).saturating_sub(watch.missed_for)),
                    ));
                }
                None => {}
                Some(absence)
                    if !config.is_muted(leader) && watch.heard_for > time_to_return(absence, config) =>
                {
                    back.push((leader, Edit::Back(leader)));
                }
                Some(absence) => {
                    let is_sure = watch.is_missed && watch.missed_for >= CONFIRMED_AFTER.min(repair_after);
                    let is_due = !absence.is_overdue && self.duration(absence, now) >= repair_after;
                    if is_sure && is_due && !self.has_mass_absence(leader, config) {
                        overdue.push((leader, Edit::Overdue(leader)));
                    }
                }
            }
        }
        for (leader, _) in &back {
            self.watches.entry(*leader).or_default().missed_for = 0;
        }
        let seconds = repair_after / 1000;
        Change::about(away, "away, having been missed by most witnesses", config)
            .or_else(|| Change::about(back, "back", config))
            .or_else(|| {
                Change::about(
                    overdue,
                    &format!("away for {seconds} s, so replicas are rebuilt elsewhere"),
                    config,
                )
            })
    }
}

/// A new leader is away until it is first started, and should not have to wait for its shards.
fn time_to_return(absence: &Absence, config: &Topology) -> Millis {
    let holds = |shard| {
        config.group(shard).has(absence.node)
            && !config.placement(shard).awaited_copies().any(|it| it == absence.node)
    };
    if absence.is_overdue || config.shards().any(holds) { BACK_AFTER } else { 0 }
}
