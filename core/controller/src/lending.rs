//! Decides how many of its slots each follower lends to its substitutes.
//!
//! A slow follower lends one more part in each step, while the others have room. A follower that is down has lent everything,
//! since clients have left it anyway. It has an empty cache when it returns, so it takes one part back in each step, and only
//! while its misses are answered promptly. One that has kept its cache takes all at once, since its substitutes are colder.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::{Edit, LENT_PARTS, Role, Topology, Vitals};
use liana_model::owners::STEP_EVERY;
use liana_model::{Millis, NodeId, RegionId};

use crate::controller::Change;
use crate::observations::Observations;

/// A slow follower's substitutes are warm already, since the clients that track its health have left it.
const LEND_EVERY: Millis = 1000;
/// More is lent only while the followers that are well and lend nothing are less busy than the first of these, and slots go back even to a slow
/// follower once they are busier than the second. One step adds less than the difference.
const ROOM_BELOW_PERCENT: usize = 70;
const FULL_ABOVE_PERCENT: usize = 90;
/// One step moves a part for one follower in this many, which is at most an eighth of the region's slots.
const FOLLOWERS_PER_PART: usize = 2;

#[derive(Default)]
pub struct Lending {
    /// The followers that this controller has seen attending. One that has yet to start has no reads that could be moved.
    known: BTreeSet<NodeId>,
    /// When each follower's share has last changed.
    changed_at: BTreeMap<NodeId, Millis>,
}

struct Reports {
    /// Each follower that attends some leader, with whether it can take more slots.
    attending: BTreeMap<NodeId, bool>,
    vitals: BTreeMap<NodeId, Vitals>,
}

impl Lending {
    pub fn next(&mut self, config: &Topology, seen: &Observations) -> Option<Change> {
        let attending = seen.answers().flat_map(|answer| &answer.followers).copied().collect();
        let reports = Reports { attending, vitals: seen.vitals() };
        self.known.extend(reports.attending.keys());
        let mut edits = Vec::new();
        for (region, _) in config.present_regions() {
            edits.extend(self.step(config, region, &reports, seen));
        }
        self.changed_at.extend(edits.iter().map(|&(follower, _)| (follower, seen.clock)));
        let edits = Vec::from_iter(edits.into_iter().map(|(follower, parts)| Edit::Lend(follower, parts)));
        (!edits.is_empty()).then(|| config.edited(&edits).ok()?).flatten().map(Change::step)
    }

    /// Returns the followers whose shares change, each with the parts that it will lend.
    fn step(
        &mut self,
        config: &Topology,
        region: RegionId,
        reports: &Reports,
        seen: &Observations,
    ) -> Vec<(NodeId, u8)> {
        let (upkeep, owners) = (config.upkeep(), config.slot_owners(region));
        let (followers, slotless): (Vec<_>, Vec<_>) =
            config.present_in(region, Role::Follower).partition(|&it| owners.cell_of(it).is_some());
        let mut changes =
            Vec::from_iter(slotless.into_iter().filter(|&it| upkeep.lent_by(it) > 0).map(|it| (it, 0)));
        let takers = Vec::from_iter(
            followers
                .iter()
                .filter(|&&it| upkeep.lent_by(it) == 0 && !upkeep.is_slow(it))
                .filter_map(|it| reports.vitals.get(it)),
        );
        let busy =
            takers.iter().map(|it| usize::from(it.busy_percent)).sum::<usize>().checked_div(takers.len());
        let (has_room, is_full) =
            busy.map_or((false, true), |it| (it < ROOM_BELOW_PERCENT, it > FULL_ABOVE_PERCENT));

        let is_watched = |follower| {
            let leaders = config.leaders_of_follower(follower);
            2 * leaders.iter().filter(|&&leader| seen.answer(leader).is_some()).count() > leaders.len()
        };
        // If most followers are down or lending, the rest could not carry their slots, so no other begins to lend.
        let is_out = |&&it: &&NodeId| upkeep.lent_by(it) > 0 || !reports.attending.contains_key(&it);
        let spare = (followers.len() / 2).checked_sub(followers.iter().filter(is_out).count());
        let mut new_lenders = spare.unwrap_or(0);
        let mut steps = followers.len().div_ceil(FOLLOWERS_PER_PART);
        for follower in followers.into_iter().filter(|&it| is_watched(it)) {
            let (lent, is_slow) = (upkeep.lent_by(follower), upkeep.is_slow(follower));
            let waited = self.changed_at.get(&follower).map_or(Millis::MAX, |at| seen.clock - at);
            let parts = match reports.attending.get(&follower) {
                // A seat is not expected back, and soon loses its slots.
                None if config.node(follower).seat => lent,
                None if self.known.contains(&follower) || lent > 0 => LENT_PARTS,
                None => lent,
                Some(_)
                    if !is_slow && reports.vitals.get(&follower).is_some_and(|it| it.has_started_warm) =>
                {
                    changes.extend((lent > 0).then_some((follower, 0)));
                    continue;
                }
                Some(_) if steps == 0 => lent,
                Some(_) if is_slow && has_room && waited >= LEND_EVERY => LENT_PARTS.min(lent + 1),
                Some(&keeps_up) if (!is_slow || is_full) && keeps_up && waited >= STEP_EVERY => {
                    taken_back(lent)
                }
                Some(_) => lent,
            };
            let is_up = reports.attending.contains_key(&follower);
            if parts != lent && (lent > 0 || if is_up { new_lenders > 0 } else { spare.is_some() }) {
                new_lenders -= usize::from(is_up && lent == 0);
                steps -= usize::from(is_up);
                changes.push((follower, parts));
            }
        }
        changes
    }
}

fn taken_back(lent: u8) -> u8 {
    fail::fail_point!("cold-follower-takes-all-slots", |_| 0);
    fail::fail_point!("lent-slots-stay-lent", |_| lent);
    lent.saturating_sub(1)
}
