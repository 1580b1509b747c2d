//! Asks the region's second copy for a miss that the shard's source is slow to answer.
//!
//! Machines stall independently, so the second copy nearly always answers. A read is *hedged* once it has waited
//! [`HEDGE_AFTER`]: it stays where it is, and whichever replica answers first ends it. If the source has sent nothing at all
//! in that time, later misses are *diverted*: they go to the second copy at once, and to the source only if that fails. A
//! diverted miss is no extra work for the leaders, so only hedges are charged to the [budget](super::leader_health).
//!
//! The second copy's answer does not come on the stream, so it is never cached, and it is used only if the stream could have
//! given it. The question names the follower's position, and the copy answers only if it has passed through that. So the
//! state is true from the item's own version until some version at or above that position. If the item's version is not above
//! the follower's watermark, the state was true at a watermark that the follower had while the read waited. An absent
//! object has no version and may have just been deleted, so it counts as the second copy's watermark. Any other answer is
//! dropped, since a later read from the stream could go back from it.

use std::collections::BTreeMap;

use liana_model::{Key, Millis, NodeId, ShardId, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, Message};

use super::leader_health::LeaderHealth;
use super::misses::{Misses, Progress};
use super::replies::State;
use crate::job::{ClientId, Hole, Read};
use crate::record::Seen;
use crate::uplink::Uplink;
use crate::view::View;

/// A render of three rounds is still on time if each of them waits this long.
const HEDGE_AFTER: Millis = 20;
/// The misses are searched for overdue ones at most this often.
const SEARCH_EVERY: Millis = 2;
/// With this many misses waiting the leaders are overloaded, and a hedge would add to that.
const OVERLOADED: usize = 2048;
/// A hedge that has had no answer for this long is forgotten.
const FORGET_AFTER: Millis = 1000;

#[derive(Default)]
pub struct Hedges {
    pub leaders: LeaderHealth,
    sent: BTreeMap<u64, SentHedge>,
    search_at: Millis,
}

struct SentHedge {
    shard: ShardId,
    key: Key,
    place: Place,
    source: Option<NodeId>,
    /// The follower's watermark when it asked.
    from: Version,
    sent_at: Millis,
}

/// Where the read waits for its source.
#[derive(Clone, Copy)]
enum Place {
    Fetch { client: ClientId, hole: Hole },
    Ask { request: u64 },
}

impl SentHedge {
    /// An absent object counts as the second copy's watermark.
    fn version_of(&self, state: &[u8], answer: &HedgeAnswer) -> Version {
        Seen::in_state(self.shard, self.key, state, answer.watermark).version
    }

    /// Whether the stream, which has reached `watermark`, could have given the same state.
    fn is_usable(&self, state: &[u8], answer: &HedgeAnswer, watermark: Version) -> bool {
        let version = self.version_of(state, answer);
        fail::fail_point!("hedge-ahead-of-stream", |_| version <= watermark.max(answer.watermark));
        version <= watermark
    }
}

impl Hedges {
    /// To be called with each new miss, and the number of reads `waiting`. Returns whether to keep it from the source.
    pub fn diverts(&mut self, read: &Read, waiting: usize, uplink: &Uplink) -> bool {
        let source = uplink.source(read.shard);
        let Some(leader) = source.peer().filter(|_| source.has_second_copy()) else { return false };
        self.leaders.note_miss(leader);
        let diverts = self.leaders.is_silent(leader)
            && waiting < OVERLOADED
            && self.second_copy(read, uplink).is_some();
        if diverts {
            self.search_at = 0;
        }
        diverts
    }

    pub fn forget_shard(&mut self, shard: ShardId) {
        self.sent.retain(|_, hedge| hedge.shard != shard);
    }

    pub fn tick(&mut self, uplink: &mut Uplink) {
        let now = uplink.now;
        self.sent.retain(|_, hedge| now.since(hedge.sent_at) < FORGET_AFTER);
        for leader in self.leaders.take_slow(now) {
            tracing::debug!(leader, "a leader stays slow; moving to the second copy");
            uplink.activity.slow_leaders += 1;
            uplink.sources.iter_mut().for_each(|source| source.avoid(leader, now));
        }
    }

    fn second_copy(&self, read: &Read, uplink: &Uplink) -> Option<NodeId> {
        let mut copies = uplink.source(read.shard).second_copies(uplink.now);
        copies.find(|&copy| !read.parts.is_empty() && !self.leaders.is_silent(copy))
    }

    /// Asks the second copy, if the read is due for that and has not been considered before.
    fn consider(
        &mut self,
        read: &mut Read,
        place: Place,
        (progress, asked_at): (Progress, Millis),
        uplink: &mut Uplink,
    ) {
        let is_due = match progress {
            Progress::Sent => uplink.now.since(asked_at) >= HEDGE_AFTER,
            Progress::Diverted | Progress::Unsent => true,
            Progress::Shed => false,
        };
        if !is_due || std::mem::replace(&mut read.is_hedged, true) {
            return;
        }
        let (source, from) = (uplink.source(read.shard).peer(), uplink.source(read.shard).position());
        let Some(copy) = self.second_copy(read, uplink) else { return };
        if let Some(source) = source {
            self.leaders.note_overdue(source, asked_at);
        }
        if progress != Progress::Sent {
            uplink.activity.hedges.diverted += 1;
        } else if self.leaders.spend_budget() {
            uplink.activity.hedges.sent += 1;
        } else {
            uplink.activity.hedges.over_budget += 1;
            return;
        }
        let (request, key) = (uplink.next_request(), read.key);
        uplink.links.send(copy, &Message::Hedge(Hedge { request, key, queries: read.queries(), from }));
        let sent_at = uplink.now.steady;
        self.sent.insert(
            request,
            SentHedge { shard: read.shard, key, place, source, from: from.version, sent_at },
        );
    }
}

impl Misses {
    /// To be called at the end of each turn.
    #[inline]
    pub fn hedge(&mut self, uplink: &mut Uplink) {
        let is_due = uplink.has_second_copies && uplink.now.steady >= self.hedges.search_at;
        if is_due && (1..OVERLOADED).contains(&(self.len() + uplink.admission.queued())) {
            self.hedges.search_at = uplink.now.steady + SEARCH_EVERY;
            self.visit_waiting(|hedges, read, place, wait| hedges.consider(read, place, wait, uplink));
        }
    }

    pub fn hedge_answered(&mut self, answer: HedgeAnswer, view: &View, uplink: &mut Uplink) {
        let Some(hedge) = self.hedges.sent.remove(&answer.request) else { return };
        let watermark = view.watermark(hedge.shard).version;

        let usable = answer.states.first().filter(|state| hedge.is_usable(state, &answer, watermark));
        let Some(bytes) = usable.filter(|_| !uplink.has_answered_enough()) else {
            uplink.activity.hedges.unusable += 1;
            return self.send_diverted(hedge.key, hedge.place, uplink);
        };
        let Some(read) = self.take_hedged(hedge.key, hedge.place) else { return };
        uplink.activity.hedges.won += 1;
        if let Some(source) = hedge.source {
            self.hedges.leaders.note_lost_race(source);
        }
        let state = State { bytes, true_at: hedge.version_of(bytes, &answer).max(hedge.from) };
        read.answer_from_second_copy(state, &answer.states, uplink);
    }

    /// To be called on each tick, even if the region no longer has a second copy: only this ends every diversion.
    pub(super) fn end_overdue_diversions(&mut self, uplink: &mut Uplink) {
        let (now, mut overdue) = (uplink.now, Vec::new());
        self.visit_waiting(|_, read, place, (progress, asked_at)| {
            if progress == Progress::Diverted && now.since(asked_at) >= HEDGE_AFTER {
                overdue.push((read.key, place));
            }
        });
        for (key, place) in overdue {
            self.send_diverted(key, place, uplink);
        }
    }

    fn visit_waiting(&mut self, mut visit: impl FnMut(&mut Hedges, &mut Read, Place, (Progress, Millis))) {
        for fetch in self.fetches.values_mut() {
            for read in &mut fetch.readers {
                let place = Place::Fetch { client: read.client, hole: first_hole(read) };
                visit(&mut self.hedges, read, place, (fetch.progress, fetch.asked_at));
            }
        }
        for (&request, ask) in &mut self.asks {
            visit(&mut self.hedges, &mut ask.read, Place::Ask { request }, (ask.progress, ask.asked_at));
        }
    }

    /// The second copy has failed the read, so the source is asked after all, if it has not been.
    fn send_diverted(&mut self, key: Key, place: Place, uplink: &mut Uplink) {
        match place {
            Place::Fetch { .. } => self.send_diverted_fetch(key, uplink),
            Place::Ask { request } => self.send_diverted_ask(request, uplink),
        }
    }

    /// Returns `None` if the source has answered first.
    fn take_hedged(&mut self, key: Key, place: Place) -> Option<Read> {
        match place {
            Place::Fetch { client, hole } => {
                self.take_reader(key, |read| (read.client, first_hole(read)) == (client, hole))
            }
            Place::Ask { request } => self.asks.remove(&request).map(|ask| ask.read),
        }
    }
}

/// With its client, this identifies a read. A check of the catalog has none, and is never hedged.
fn first_hole(read: &Read) -> Hole {
    read.parts.first().map_or(Hole::MAX, |part| part.0)
}
