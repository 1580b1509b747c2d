//! The rule by which a follower chooses a shard's source. It is a pure function of what the heartbeats have
//! said.
//!
//! A replica is considered only if it belongs to the latest history, and its heartbeat says that it may
//! answer reads. Among those:
//!
//! 1. Take the nearest current replica. Within the region, take the paired replica unless it has stayed slow.
//! 2. If no replica is current, take one that has reached the follower's watermark, a local one first. But
//!    take the furthest one if the local replica has had time to become current and every replica that
//!    answers does so promptly.
//! 3. If no replica has been current for [`FALL_BACK_AFTER`](crate::timeouts::FALL_BACK_AFTER), and no
//!    replica of step 2 answers promptly, take a local replica even if it is behind the follower. Only this
//!    step lowers a watermark.
//!
//! Steps 2 and 3 have one exception. If reads are held because a restarted replica in another region is ahead of all
//! those replicas, take that one, provided that this follower [knows it to be intact](crate::replica::Heartbeat).
//!
//! A replica answers *promptly* if its last heartbeat is so recent that cache misses would probably get through too.

use std::cmp::Reverse;

use liana_model::Now;

use crate::replica::{Replica, reaches};
use crate::source::Source;
use crate::stream::Choice;
use crate::timeouts::{HOLD_READS_AFTER, MOVE_REMOTE_AFTER};
use crate::timers::Timer;

/// A remote replica displaces a local one only after this many consecutive heartbeats in which it is current.
/// After an election the replicas become current in any order, and packet loss makes them come and go.
const CONSECUTIVE_HEARTBEATS: u32 = 4;

/// Returns the replica that the stream should come from, or `None` if nothing should change.
pub fn choose(source: &Source, now: Now) -> Option<Choice> {
    if source.is_lost() {
        return None;
    }
    if usable_replicas(source, now).any(|replica| replica.is_current(now)) {
        choose_among_current(source, now)
    } else {
        choose_without_current(source, now)
    }
}

/// The replicas that may answer, and that belong to the latest history which this follower has heard of.
fn usable_replicas(source: &Source, now: Now) -> impl Iterator<Item = &Replica> {
    let latest = source.latest_history();
    source
        .replicas
        .iter()
        .filter(move |replica| replica.may_answer(now) && replica.reported.history == latest)
}

/// Step 1 of the rule.
fn choose_among_current(source: &Source, now: Now) -> Option<Choice> {
    let usable = || usable_replicas(source, now);
    let present = usable().find(|replica| Some(replica.node) == source.node());
    let best = usable()
        .filter(|replica| replica.is_current(now))
        .filter(|replica| present.is_none_or(|present| is_worth_a_move(source, present, replica, now)))
        .min_by_key(|replica| (source.preference_key(replica, now), requires_move(source, replica)))?;
    Some(continue_from(best, source))
}

/// Steps 2 and 3 of the rule.
fn choose_without_current(source: &Source, now: Now) -> Option<Choice> {
    let usable = || usable_replicas(source, now);
    let own = source.position();
    let has_waited = now.steady >= source.timers.at(Timer::FallBack);
    if must_wait_for_current(source, has_waited) {
        return None;
    }
    if let Some(replica) = restarted_replica_ahead(source, now) {
        return Some(Choice { node: replica.node, at_least: own.version + 1 });
    }
    let is_caught_up = |replica: &Replica| reaches(&replica.reported, &own);
    // A remote stream that is badly delayed is worse than an older local replica, because misses time out on
    // it.
    let falls_back =
        may_fall_back(has_waited) && !usable().any(|replica| is_caught_up(replica) && replica.is_prompt(now));
    // Connections record only the versions above `stable`, so a fallback below it could show a connection an
    // older version than it has seen, without that being detected.
    let is_fallback =
        |replica: &Replica| falls_back && replica.is_local() && replica.reported.version >= source.stable();
    let wants_furthest = wants_furthest(source, now);
    // Lower is better, and the earlier fields matter more.
    let preference = |replica: &&Replica| {
        let progress = Reverse(replica.reported.version);
        let progress_first = if wants_furthest { Some(progress) } else { None };
        (
            progress_first,
            !replica.is_local(),
            progress,
            requires_move(source, replica),
            source.preference_key(replica, now),
        )
    };
    let best =
        usable().filter(|replica| is_caught_up(replica) || is_fallback(replica)).min_by_key(preference)?;
    Some(Choice { node: best.node, at_least: if is_caught_up(best) { own.version } else { source.stable() } })
}

/// A follower that hears of a newer replica cannot tell a partition of two regions from a heal after which a voter is
/// slow to start. Promise 7 demands an answer in the first case, and promise 4 forbids the older one in the second, so
/// only that replica's data satisfies both.
fn restarted_replica_ahead(source: &Source, now: Now) -> Option<&Replica> {
    let own = source.position();
    let is_held = !source.awaits_first_stream() && source.reads_held().contains(&now.steady);
    let candidates = source.replicas.iter().filter_map(|replica| {
        let position = replica.heartbeat.filter(|heartbeat| heartbeat.is_known_intact)?.status.position;
        let is_needed = Some(replica.node) == source.node() || (is_held && position.version > own.version);
        let is_alone_ahead = !usable_replicas(source, now).any(|other| reaches(&other.reported, &position));
        let is_candidate = is_needed && is_alone_ahead && position.history == own.history;
        (is_candidate && replica.is_prompt(now)).then_some((position.version, replica))
    });
    let best = candidates.max_by_key(|&(version, replica)| (version, !requires_move(source, replica)));
    best.map(|(_, replica)| replica)
}

/// The five seconds for convergence (promise 4) count from the moment that the network heals, however long the election
/// takes, and a remote replica may have writes that the local one lacks. A silent replica suggests an ordinary failover,
/// which a move would only delay, so the follower then stays until its reads would be held.
fn wants_furthest(source: &Source, now: Now) -> bool {
    let behind_for = source.timers.since(Timer::Behind, now);
    let is_left_out =
        |replica: &Replica| behind_for >= HOLD_READS_AFTER && replica.recent_heartbeat(now).is_none();
    behind_for >= MOVE_REMOTE_AFTER
        && source.replicas.iter().all(|replica| replica.is_prompt(now) || is_left_out(replica))
}

/// Of two equally good replicas, the rule keeps the one that the follower has already subscribed to.
fn requires_move(source: &Source, replica: &Replica) -> bool {
    Some(replica.node) != source.stream.subscribed_to()
}

/// A current replica may still be a moment behind the follower. Its stream must not open until it has caught
/// up.
fn continue_from(replica: &Replica, source: &Source) -> Choice {
    fail::fail_point!("watermark-falls-on-move", |_| Choice { node: replica.node, at_least: 0 });
    Choice { node: replica.node, at_least: source.position().version }
}

/// A shard that has had no stream yet has no recent watermark against which to judge how stale a replica is.
fn must_wait_for_current(source: &Source, has_waited: bool) -> bool {
    fail::fail_point!("first-stream-from-stale-replica", |_| false);
    source.awaits_first_stream() && !has_waited
}

/// A fallback lowers the watermark, so it must wait until an election would have ended.
fn may_fall_back(has_waited: bool) -> bool {
    fail::fail_point!("no-fallback", |_| false);
    has_waited
}

/// Whether to leave a working stream for `other`, which is current. The shard has no stream until `other` has
/// reached the follower's watermark, so `other` must be ahead or very close behind.
fn is_worth_a_move(source: &Source, present: &Replica, other: &Replica, now: Now) -> bool {
    let Some(heartbeat) = other.heartbeat else { return false };
    if present.is_current(now) {
        return source.preference_key(other, now) < source.preference_key(present, now) && heartbeat.keeps_up;
    }
    let local_has_timed_out = heartbeat.current_streak >= CONSECUTIVE_HEARTBEATS
        && (source.timers.since(Timer::Behind, now) >= MOVE_REMOTE_AFTER
            || has_lost_primary_while_behind(source));
    // An idle shard's replicas are level, and writes still need one that reaches the primary.
    (!source.progress.reaches(&other.reported)
        && (other.is_local() || !present.is_local() || local_has_timed_out))
        || (local_has_timed_out && source.primary().is_none())
}

/// That is how a link fails in one direction: the replica hears its primary, and cannot answer, until the connection times out.
/// It has then had its time to catch up. After an election or a heal, the primary was lost first.
fn has_lost_primary_while_behind(source: &Source) -> bool {
    source.primary().is_none() && source.timers.at(Timer::Routed) > source.timers.at(Timer::Behind)
}

#[cfg(test)]
mod tests;
