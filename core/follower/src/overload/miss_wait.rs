//! How long misses have lately queued at each leader.
//!
//! - It is measured from the answers, and not from the misses that are still waiting, so a leader that has died causes no
//!   shedding.
//! - It leaves out the round trip, and what the leader takes when it is asked for little, as it may with a slow disk. Shedding
//!   cannot shorten either.
//! - Only fills count. A leader has separate queues for the queries that are costly, whose waits say nothing about other misses.

use std::sync::Mutex;

use liana_model::{Map, Millis, NodeId, Now};

use super::room::Room;
use super::{SATURATED_WAIT, STEP_EVERY};
use crate::mutex::lock;

/// With fewer misses than this at one leader, a slow answer is not due to a queue of this follower's making.
const FEW_AT_LEADER: u64 = 4;
/// Nor is it with fewer than this at all leaders together.
const FEW: u64 = 64;
/// The same limit for an answer from another region. A busy follower has that many misses in transit, and
/// with fewer, a slow answer is more likely due to the WAN, which shedding would not fix.
const FEW_REMOTE: u64 = 4096;
/// In one step, a leader's base wait rises by at most this many milliseconds, so that a single stall hardly moves it.
const MAX_BASE_RISE: f32 = 4.0;
/// In one step, it falls by this fraction of its distance from a shorter wait. That is slow, since the first answers after a lull
/// come from the leader's cache.
const BASE_FALL: f32 = 1.0 / 32.0;
/// Shedding stops the misses that would show that a wait has ended, so a wait counts only for this long.
pub(super) const VALID_FOR: Millis = 100;

/// What one leader has answered in a short time.
#[derive(Clone, Copy, Default)]
pub struct Answers {
    pub fills: u64,
    /// The sum of those fills' waits, beyond the round trip.
    pub waited: Millis,
    pub is_remote: bool,
    /// Other reads were still waiting for admission to the leader afterwards.
    pub has_queue: bool,
}

impl Answers {
    #[inline]
    pub fn add_fill(&mut self, wait: Millis) {
        self.fills += 1;
        self.waited += wait;
    }
}

/// A leader that has answered lately.
#[derive(Clone, Copy)]
pub struct MissWait {
    pub leader: NodeId,
    pub wait: Millis,
    pub has_room: bool,
}

/// The waits of the whole follower, to which all partitions add.
#[derive(Default)]
pub struct MissWaits(Mutex<Map<NodeId, Leader>>);

#[derive(Default)]
struct Leader {
    /// Those of the present step.
    answers: Answers,
    stepped_at: Millis,
    /// What a miss takes if it does not queue.
    base: f32,
    wait: Millis,
    room: Room,
}

impl MissWaits {
    /// `waiting` is the number of the follower's unanswered misses.
    pub fn add(&self, answers: impl Iterator<Item = (NodeId, Answers)>, waiting: usize, now: Now) {
        let (mut leaders, waiting) = (lock(&self.0), waiting as u64);
        for (node, more) in answers {
            let leader = leaders.entry(node).or_default();
            let Answers { fills, waited, has_queue, .. } = leader.answers;
            leader.answers = Answers {
                fills: fills + more.fills,
                waited: waited + more.waited,
                is_remote: more.is_remote,
                has_queue: has_queue || more.has_queue,
            };
            let few = if more.is_remote { FEW_REMOTE } else { FEW };
            if now.since(leader.stepped_at) >= STEP_EVERY {
                leader.step(if waiting < few { few } else { FEW_AT_LEADER }, now);
            }
            // The queue is gone, so the next miss will not wait. At `few` itself, this would keep the base from being measured.
            if waiting < few / 2 {
                leader.wait = 0;
            }
        }
    }

    pub fn recent(&self, now: Now) -> Vec<MissWait> {
        let leaders = lock(&self.0);
        let recent = leaders.iter().filter(|(_, it)| now.since(it.stepped_at) < VALID_FOR);
        recent.map(|(&leader, it)| MissWait { leader, wait: it.wait, has_room: it.room.is_left() }).collect()
    }

    /// The mean wait of the leaders that have answered lately.
    pub fn mean(&self, now: Now) -> Millis {
        let recent = self.recent(now);
        recent.iter().map(|it| it.wait).sum::<Millis>() / recent.len().max(1) as Millis
    }
}

impl Leader {
    /// With fewer misses than `few` at the leader, their wait is its base.
    fn step(&mut self, few: u64, now: Now) {
        let Answers { fills, waited, has_queue, .. } = std::mem::take(&mut self.answers);
        // By Little's law, this many misses were at the leader together with those that it has answered.
        let at_once = waited / now.since(std::mem::replace(&mut self.stepped_at, now.steady));
        let has_few = at_once < few;
        let excess = if fills == 0 { 0.0 } else { waited as f32 / fills as f32 - self.base };
        if excess < 0.0 {
            self.base += excess * BASE_FALL;
        } else if has_few {
            self.base += excess.min(MAX_BASE_RISE);
        }
        self.wait = if has_few { 0 } else { excess as Millis };
        self.room.note_step(has_queue || self.wait >= SATURATED_WAIT);
    }
}
