//! Draws a cluster. Limits are tiny, so that a few seconds reach what takes a real node hours.

use liana_follower::{Interest, UnsubscribePolicy};
use liana_model::cluster::{ClusterSpec, Survive};

use crate::dice::Dice;
use crate::time::MS;
use crate::world::{Pace, Plan};

pub fn draw(dice: &mut Dice) -> Plan {
    let mut plan = Plan { spec: spec(dice), ..Plan::roomy(1, Survive::Nothing) };
    let mut size = |sizes: &[usize]| dice.pick(sizes);
    plan.follower_cache_bytes = size(&[1 << 10, 4 << 10, 32 << 10, 4 << 20]);
    plan.leader.cache_bytes = size(&[1 << 10, 4 << 10, 32 << 10, 4 << 20]);
    plan.leader.replay_bytes = size(&[0, 2 << 10, 32 << 10, 1 << 20]);
    plan.leader.store.log_entries = size(&[2, 8, 32, 20_000]);
    plan.leader.store.snapshot_chunk_bytes = size(&[1 << 10, 4 << 10, 256 << 10]);
    plan.leader.store.snapshot_table_bytes = plan.leader.store.snapshot_chunk_bytes * 3 / 2;
    plan.leader.store.append_bytes = plan.leader.store.snapshot_chunk_bytes;
    plan.leader.store.snapshot_bytes_per_second = size(&[1 << 20, 32 << 20]);
    plan.pace = Pace {
        turn: dice.pick(&[0, 0, 300, 3 * MS]),
        sync: dice.pick(&[200, 5 * MS, 30 * MS]),
        read: dice.pick(&[100, 5 * MS, 60 * MS]),
    };
    plan.leader.hot_threshold = dice.pick(&[1, 1, 2, 64]);
    plan.workers = dice.clone().fork().fork().pick(&[1, 2, 2, 3, 4]);
    let log_dice = &mut dice.clone().fork().fork().fork();
    plan.leader.store.log_tail_bytes = log_dice.pick(&[0, 256, 4 << 10, 128 << 10]);
    plan.leader.store.log_summary_entries = log_dice.pick(&[1, 4, 1024]);
    plan.leader.store.log_age = log_dice.pick(&[3000, 3_600_000, 3_600_000]);
    if dice.one_in(3) {
        plan.interest = Interest::OnDemand { linger: 5000 };
    }
    // With dice of their own, so that the rest of each seed's run is drawn as it was without them.
    let dice = &mut dice.clone().fork();
    if plan.interest == Interest::Everything && dice.one_in(4) {
        plan.interest = Interest::Sparing;
    }
    plan.unsubscribe_policy = unsubscribe_policy(dice);
    plan.leader.store.prefetch_bytes = dice.pick(&[0, 8 << 10, 32 << 20, 32 << 20]);
    plan.follower_page_bytes = dice.pick(&[400, 4000, 1 << 20]);
    plan
}

fn unsubscribe_policy(dice: &mut Dice) -> UnsubscribePolicy {
    let (items_per_slot, grace) = (dice.pick(&[0, 1, 2, 32]), dice.pick(&[0, 0, 300]));
    UnsubscribePolicy { items_per_slot, grace, few_followers: dice.pick(&[0, 4]) }
}

fn spec(dice: &mut Dice) -> ClusterSpec {
    let (survive, regions) = match dice.roll(..16) {
        0 => (Survive::Nothing, dice.pick(&[1, 2])),
        1..=5 => (Survive::Node, dice.pick(&[1, 1, 1, 2, 2, 3])),
        _ => (Survive::Region, dice.pick(&[3, 3, 3, 3, 4, 5, 5])),
    };
    let copies = if dice.one_in(if regions > 3 { 12 } else { 5 }) { 2 } else { 1 };
    let leaders = survive.leaders_needed(copies) + usize::from(dice.one_in(6));
    let followers = if regions == 1 || dice.one_in(5) { 2 } else { 1 };
    let mut spec = ClusterSpec::uniform(regions, leaders, followers, survive);
    let longest = dice.pick(&[20, 100, 280]);
    for (one, other) in (0..regions).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let trip = dice.roll(longest / 5..=longest) as f64;
        (spec.rtt_ms[one][other], spec.rtt_ms[other][one]) = (trip, trip);
    }
    ClusterSpec { copies, shards: regions.max(2) as u16 + u16::from(dice.one_in(4)), ..spec }
}
