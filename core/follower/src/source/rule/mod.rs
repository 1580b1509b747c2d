//! The one rule by which a follower chooses a shard's source. It is a pure function of what the heartbeats have said.
//!
//! 1. Take the nearest current replica. Within the region, take the paired one unless it has stayed slow.
//! 2. If none is current, take a replica that has come as far as the follower, the region's own first. But once that one
//!    has had time to become current, and while every replica answers promptly, take the furthest.
//! 3. If none has been current for [`FALL_BACK_AFTER`](crate::timeouts::FALL_BACK_AFTER), and none of those answers promptly,
//!    take the region's own replica even if it is behind the follower. Only this step moves a watermark back.

use std::cmp::Reverse;

use liana_model::{NodeId, Now, Version};

use super::Source;
use super::replica::{Replica, reaches};
use crate::timeouts::MOVE_REMOTE_AFTER;

/// After an election the replicas become current within a moment of each other, in any order, and a lossy link makes
/// them come and go. So a far one must say that it is current this many times in a row to displace a near one.
const STEADY_HEARTBEATS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    pub node: NodeId,
    /// The stream may open at this watermark or above. Unless the follower is falling back, it is the follower's own.
    pub at_least: Version,
}

/// Returns the replica that the stream should come from, or `None` if nothing should change.
pub fn choose(source: &Source, now: Now) -> Option<Choice> {
    if source.is_lost() {
        return None;
    }
    let history =
        source.replicas.iter().map(|it| it.reported.history).fold(source.furthest.history, Ord::max);
    let usable = || source.replicas.iter().filter(|it| it.may_answer(now) && it.reported.history == history);
    let is_other = |replica: &Replica| Some(replica.node) != source.stream.node();
    let own = source.position;

    if usable().any(|replica| replica.is_current(now)) {
        let present = usable().find(|replica| Some(replica.node) == source.node());
        let best = usable()
            .filter(|replica| replica.is_current(now))
            .filter(|replica| present.is_none_or(|present| is_worth_a_move(source, present, replica, now)))
            .min_by_key(|replica| (source.rank(replica, now), is_other(replica)))?;
        return Some(continue_from(best, source));
    }

    let has_waited = now.steady >= source.fall_back_at;
    if must_wait_for_current(source, has_waited) {
        return None;
    }
    let is_caught_up = |replica: &Replica| reaches(&replica.reported, &own);
    // A far stream that only trickles is worse than an older copy, because misses time out on it.
    let falls_back =
        may_fall_back(has_waited) && !usable().any(|replica| is_caught_up(replica) && replica.is_prompt(now));
    // The connections' records go down only to `stable`, so no promise could be kept below it.
    let is_fallback =
        |replica: &Replica| falls_back && replica.is_local() && replica.reported.version >= source.stable;
    // Promise 4 runs from the heal, however long the election takes, and a far replica may have writes that ours lacks.
    let wants_furthest = now.since(source.behind_since) >= MOVE_REMOTE_AFTER
        && source.replicas.iter().all(|replica| replica.is_prompt(now));
    let best = usable().filter(|replica| is_caught_up(replica) || is_fallback(replica)).min_by_key(|it| {
        let progress = Reverse(it.reported.version);
        (wants_furthest.then_some(progress), !it.is_local(), progress, is_other(it), source.rank(it, now))
    })?;
    Some(Choice { node: best.node, at_least: if is_caught_up(best) { own.version } else { source.stable } })
}

/// A current replica may still be a moment behind the follower. Its stream must not open until it has caught up.
fn continue_from(replica: &Replica, source: &Source) -> Choice {
    fail::fail_point!("watermark-falls-on-move", |_| Choice { node: replica.node, at_least: 0 });
    Choice { node: replica.node, at_least: source.position.version }
}

/// A shard that has had no stream yet has no recent watermark against which to judge how stale a replica is.
fn must_wait_for_current(source: &Source, has_waited: bool) -> bool {
    fail::fail_point!("first-stream-from-stale-replica", |_| false);
    source.awaits_first_stream && !has_waited
}

fn may_fall_back(has_waited: bool) -> bool {
    fail::fail_point!("no-fallback", |_| false);
    has_waited
}

/// Whether to leave a stream that works for a replica that is current. The shard has no stream until the new replica has
/// reached the follower's watermark, so that must be a matter of moments.
fn is_worth_a_move(source: &Source, present: &Replica, other: &Replica, now: Now) -> bool {
    let Some(heartbeat) = other.heartbeat else { return false };
    if present.is_current(now) {
        return source.rank(other, now) < source.rank(present, now) && heartbeat.keeps_up;
    }
    let local_has_timed_out =
        heartbeat.current_streak >= STEADY_HEARTBEATS && now.since(source.behind_since) >= MOVE_REMOTE_AFTER;
    !reaches(&source.position, &other.reported)
        && (other.is_local() || !present.is_local() || local_has_timed_out)
}

#[cfg(test)]
mod tests;
