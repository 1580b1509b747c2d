//! Bounds the connections with which a follower of a large cluster searches other regions for current replicas.
//!
//! When a region is lost, no replica of its shards is current until their elections end. If every follower then asked
//! every replica, all followers would connect to all leaders, and that traffic can keep the elections from ending.
//!
//! A *scout* is a remote leader that is asked although nothing shows that it has a current replica. The whole follower
//! has only a few in each region, and other leaders wait their turn. The scouts are a sample. While they find nothing,
//! the shards are probably holding elections, and asking more leaders would not help. A *find* is a remote leader with a
//! current replica of a shard that has none in the follower's region. It shows that the fault is local, so each find
//! allows more scouts, as in TCP's slow start. The search thus costs a constant, plus a multiple of the remote sources
//! that the follower really needs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use liana_model::{Millis, NodeId, Now, RegionId};

use crate::replica::Replica;
use crate::timeouts::{HEARTBEAT_EVERY, SCOUT_TURN};

/// The scouts of all other regions together, while there is no find.
const SCOUTS: usize = 8;
/// One leader's shards lie on about two leaders of each other region, so one turn covers the failure of one leader.
const LEAST_SCOUTS_PER_REGION: usize = 2;
/// At this rate, three turns cover a region of 100 leaders.
const SCOUTS_PER_FIND: usize = 6;

/// The search of one follower, which all of its partitions share.
#[derive(Default)]
pub struct Scouts {
    regions: BTreeMap<RegionId, RegionSearch>,
    newest_find_at: Option<Millis>,
    /// When a shard without a current replica last heard from another region.
    pub(crate) remote_heard_at: Option<Millis>,
    /// When such a shard last concluded that the follower's region is cut off.
    pub(crate) cut_off_at: Option<Millis>,
    reviewed_at: Millis,
}

#[derive(Default)]
struct RegionSearch {
    /// When each scout, and each leader that waits for a turn, was last wanted.
    wanted_at: BTreeMap<NodeId, Millis>,
    /// The scouts, and the times of their turns, oldest first.
    turns: VecDeque<(NodeId, Range<Millis>)>,
    /// When each leader began the last turn that it has finished.
    finished_turns: BTreeMap<NodeId, Millis>,
    waiting: VecDeque<NodeId>,
    /// When each find was last needed.
    finds: BTreeMap<NodeId, Millis>,
}

pub(crate) fn lock(scouts: &Mutex<Scouts>) -> MutexGuard<'_, Scouts> {
    scouts.lock().expect("a panic ends the process")
}

impl Scouts {
    /// Returns whether the replica's leader may be asked now. Otherwise it waits for a turn, for as long as it is wanted.
    pub(crate) fn admit(&mut self, replica: &Replica, other_regions: usize, now: Now) -> bool {
        self.review(now);
        let search = self.regions.entry(replica.region).or_default();
        if search.finds.contains_key(&replica.node) {
            return true;
        }
        if search.wanted_at.insert(replica.node, now.steady).is_none() {
            search.waiting.push_back(replica.node);
        }
        let share = (SCOUTS / other_regions.max(1)).max(LEAST_SCOUTS_PER_REGION);
        while search.turns.len() < share + SCOUTS_PER_FIND * search.finds.len()
            && let Some(next) = search.waiting.pop_front()
        {
            search.turns.push_back((next, now.steady..now.steady + SCOUT_TURN + 3 * replica.round_trip));
        }
        search.turns.iter().any(|&(scout, _)| scout == replica.node)
    }

    /// Whether the replica's leader has had a whole turn, and so the chance to answer, since that time.
    pub(crate) fn has_had_turn_since(&self, replica: &Replica, since: Millis) -> bool {
        let began =
            self.regions.get(&replica.region).and_then(|search| search.finished_turns.get(&replica.node));
        began.is_some_and(|&began| began >= since)
    }

    /// Notes that a shard needs this current replica. It counts as a find for as long as these calls go on.
    pub(crate) fn note_find(&mut self, replica: &Replica, now: Now) {
        self.review(now);
        if self.regions.entry(replica.region).or_default().finds.insert(replica.node, now.steady).is_none() {
            self.newest_find_at = Some(now.steady);
        }
    }

    /// When a leader last became a find.
    pub(crate) fn newest_find_at(&self) -> Option<Millis> {
        self.newest_find_at
    }

    fn review(&mut self, now: Now) {
        if now.steady > self.reviewed_at {
            self.reviewed_at = now.steady;
            self.regions.values_mut().for_each(|search| search.review(now));
        }
    }
}

impl RegionSearch {
    /// Forgets the leaders that no shard wants any more, and ends the oldest turn if it is over and others wait.
    fn review(&mut self, now: Now) {
        let is_recent = |at: Millis| now.since(at) < HEARTBEAT_EVERY;
        self.finds.retain(|_, &mut at| is_recent(at));
        self.wanted_at.retain(|leader, &mut at| is_recent(at) && !self.finds.contains_key(leader));
        self.turns.retain(|(scout, _)| self.wanted_at.contains_key(scout));
        self.waiting.retain(|leader| self.wanted_at.contains_key(leader));
        if !self.waiting.is_empty()
            && let Some((scout, turn)) = self.turns.front().cloned()
            && now.steady >= turn.end
        {
            self.turns.pop_front();
            self.finished_turns.insert(scout, turn.start);
            self.waiting.push_back(scout);
        }
    }
}
