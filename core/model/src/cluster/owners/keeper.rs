//! Gives slots to the followers that have come, and takes them from those that have gone. It runs beside the catalog's primary.
//!
//! It acts only on what leaders report, so a follower can do no more than claim its own share. A wrong guess costs misses and
//! nothing else: a follower without slots still answers whatever it is asked, and gains slots again once it is heard.

use std::collections::{BTreeMap, BTreeSet};

use super::pools::Holders;
use super::table_of;
use crate::cluster::{Role, Topology};
use crate::{Millis, NodeId, RegionId};

/// About as often as Liana's own clients fetch the slots.
pub const STEP_EVERY: Millis = 4000;
/// A follower that is only being restarted keeps its slots, since they would be as cold anywhere else.
const FOLLOWER_GONE_AFTER: Millis = 60_000;
/// A seat whose follower has stopped is not expected back.
const SEAT_GONE_AFTER: Millis = 6000;

/// The followers that attend one leader, each with whether it can take more slots.
pub type Attendees = Vec<(NodeId, bool)>;

type Reports<'a> = BTreeMap<NodeId, &'a Attendees>;

/// All that it remembers is how long followers have been missed, so a new one merely waits longer.
#[derive(Default)]
pub struct SlotKeeper {
    missed_since: BTreeMap<NodeId, Millis>,
    next_step_at: Millis,
}

impl SlotKeeper {
    /// Returns the next config, if slots should move. `reports` must have only the leaders that have reported lately.
    pub fn next_step(&mut self, config: &Topology, reports: &Reports, now: Millis) -> Option<Topology> {
        if now < self.next_step_at {
            return None;
        }
        self.next_step_at = now + STEP_EVERY;
        let attending = BTreeMap::from_iter(reports.values().copied().flatten().copied());
        let mut missed_since = BTreeMap::new();
        let mut tables = BTreeMap::new();
        for (region, _) in
            config.present_regions().filter(|(region, _)| !config.changes().joining.contains(region))
        {
            for follower in config.present_in(region, Role::Follower).filter(|it| !attending.contains_key(it))
            {
                if is_watched(follower, config, reports) {
                    missed_since.insert(follower, self.missed_since.get(&follower).copied().unwrap_or(now));
                }
            }
            let is_gone = |follower| {
                let patience = if config.node(follower).seat { SEAT_GONE_AFTER } else { FOLLOWER_GONE_AFTER };
                missed_since.get(&follower).is_some_and(|&since| now - since >= patience)
            };
            tables.extend(step(config, region, &attending, is_gone).map(|runs| (region, runs)));
        }
        self.missed_since = missed_since;
        config.with_slots(tables)
    }
}

/// Whether most of the follower's leaders are reporting. The silence of a region that is cut off says nothing of its followers.
fn is_watched(follower: NodeId, config: &Topology, reports: &Reports) -> bool {
    fail::fail_point!("unwatched-seat-given-up", |_| true);
    let leaders = config.leaders_of_follower(follower);
    2 * leaders.iter().filter(|leader| reports.contains_key(leader)).count() > leaders.len()
}

/// Returns the region's next table, if that differs.
fn step(
    config: &Topology,
    region: RegionId,
    attending: &BTreeMap<NodeId, bool>,
    is_gone: impl Fn(NodeId) -> bool,
) -> Option<Vec<super::SlotRun>> {
    let holders = Holders::new(config, region);
    let mut table = table_of(config, region, &holders);
    let (before, planned) = (table.runs(), table.planned());
    let is_heir = |follower: &NodeId| {
        config.changes().is_staying(*follower)
            && (attending.contains_key(follower) || (planned.contains_key(follower) && !is_gone(*follower)))
    };
    let heirs = BTreeSet::from_iter(config.present_in(region, Role::Follower).filter(is_heir));
    if heirs.is_empty() {
        return None;
    }
    table.plan(&holders, &heirs, is_gone);
    table.hand_over(|follower| attending.get(&follower) == Some(&true));
    Some(table.runs()).filter(|runs| *runs != before)
}
