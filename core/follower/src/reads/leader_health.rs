//! Detects slow local leaders from a partition's misses, and keeps the budget for [hedges](super::hedges).

use liana_model::{Millis, NodeId, Now};

/// The budget is a token bucket in which this many misses earn one hedge. So hedges add at most 5% to the
/// leaders' reads.
const MISSES_PER_HEDGE: u32 = 20;
/// The most hedges that can be saved up. They must last from when a leader becomes slow until the follower
/// has left it.
const BURST: u32 = 4096;

/// A leader is slow in a period if more than a tenth of its misses were overdue, and the second copy answered
/// most of the hedged ones first.
const PERIOD: Millis = 250;
/// A leader *stays slow* after this many slow periods in a row. A single stall of one period cannot cause
/// that.
const SLOW_PERIODS: u32 = 3;

/// How each leader has lately answered this partition's misses.
#[derive(Default)]
pub struct LeaderHealth {
    /// Indexed by node id.
    leaders: Vec<Leader>,
    /// How many misses it will take to pay for the hedges that have been sent.
    debt: u32,
    period_ends_at: Millis,
}

#[derive(Clone, Default)]
struct Leader {
    heard_at: Millis,
    /// A miss is overdue, and nothing at all has arrived from the leader since that miss was sent.
    is_silent: bool,
    /// This and the next three counts are for the present period.
    misses: u32,
    overdue: u32,
    /// The overdue misses that the second copy was asked for too. The budget may allow only a sample of them.
    races: u32,
    lost_races: u32,
    slow_periods: u32,
}

impl LeaderHealth {
    #[inline]
    pub fn note_heard(&mut self, leader: NodeId, now: Now) {
        if let Some(leader) = self.leaders.get_mut(usize::from(leader)) {
            leader.heard_at = now.steady;
            leader.is_silent = false;
        }
    }

    pub fn note_miss(&mut self, leader: NodeId) {
        self.debt = self.debt.saturating_sub(1);
        self.of(leader).misses += 1;
    }

    pub fn note_overdue(&mut self, leader: NodeId, asked_at: Millis) {
        let leader = self.of(leader);
        leader.overdue += 1;
        leader.is_silent |= leader.heard_at <= asked_at;
    }

    pub fn note_race(&mut self, leader: NodeId) {
        self.of(leader).races += 1;
    }

    /// The second copy has answered before this leader did.
    pub fn note_lost_race(&mut self, leader: NodeId) {
        self.of(leader).lost_races += 1;
    }

    /// A leader has shed a miss, so the hedges that were saved up are cancelled.
    pub fn note_overload(&mut self) {
        self.debt = BURST * MISSES_PER_HEDGE;
    }

    pub fn is_silent(&self, leader: NodeId) -> bool {
        self.leaders.get(usize::from(leader)).is_some_and(|leader| leader.is_silent)
    }

    pub fn has_budget(&self) -> bool {
        self.debt + MISSES_PER_HEDGE <= BURST * MISSES_PER_HEDGE
    }

    /// Returns false if the budget has no hedge left.
    pub fn spend_budget(&mut self) -> bool {
        let is_affordable = self.has_budget();
        if is_affordable {
            self.debt += MISSES_PER_HEDGE;
        }
        is_affordable
    }

    /// Returns the leaders that have just proved to stay slow. Call this on each tick.
    pub fn take_slow(&mut self, now: Now) -> Vec<NodeId> {
        let mut slow = Vec::new();
        if now.steady < self.period_ends_at {
            return slow;
        }
        self.period_ends_at = now.steady + PERIOD;
        for (node, leader) in (0..).zip(&mut self.leaders).filter(|(_, leader)| leader.misses > 0) {
            let is_slow = 10 * leader.overdue > leader.misses && 2 * leader.lost_races > leader.races;
            leader.slow_periods = if is_slow { leader.slow_periods + 1 } else { 0 };
            leader.misses = 0;
            leader.overdue = 0;
            leader.races = 0;
            leader.lost_races = 0;
            if leader.slow_periods == SLOW_PERIODS {
                // When the follower tries this leader again, one slow period is enough to show that nothing has changed.
                leader.slow_periods -= 1;
                slow.push(node);
            }
        }
        slow
    }

    fn of(&mut self, leader: NodeId) -> &mut Leader {
        let index = usize::from(leader);
        if index >= self.leaders.len() {
            self.leaders.resize(index + 1, Leader::default());
        }
        &mut self.leaders[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every miss is overdue for three periods, but only five in each period are hedged.
    fn slow_leaders_after_sampling(lost_races: u32) -> Vec<NodeId> {
        let mut health = LeaderHealth::default();
        let mut slow = Vec::new();
        for period in 1..=SLOW_PERIODS {
            for _ in 0..1000 {
                health.note_miss(0);
                health.note_overdue(0, 0);
            }
            (0..5).for_each(|_| health.note_race(0));
            (0..lost_races).for_each(|_| health.note_lost_race(0));
            slow.extend(health.take_slow(Now { steady: Millis::from(period) * PERIOD, wall_us: 0 }));
        }
        slow
    }

    #[test]
    fn a_few_hedges_tell_a_slow_leader_from_an_overloaded_region() {
        assert_eq!(slow_leaders_after_sampling(4), [0]);
        assert!(slow_leaders_after_sampling(2).is_empty());
    }

    #[test]
    fn hedges_stay_within_a_twentieth_of_the_misses_and_overload_cancels_what_was_saved_up() {
        let mut health = LeaderHealth::default();
        let hedges_in = |health: &mut LeaderHealth, misses: u32| {
            (0..misses)
                .filter(|_| {
                    health.note_miss(0);
                    health.spend_budget()
                })
                .count() as u32
        };
        assert!(hedges_in(&mut health, 1_000_000) <= 50_000 + BURST);
        for _ in 0..1_000_000 {
            health.note_miss(0);
        }
        health.note_overload();
        assert_eq!(hedges_in(&mut health, 1000), 50);
    }
}
