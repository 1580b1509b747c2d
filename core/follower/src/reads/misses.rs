//! Gets what the cache lacks.
//!
//! Reads of one item share one fetch. That is safe for any of them that has passed its gate, because a
//! fill is true at the point of the stream where it arrives, however long ago it was asked for. Links
//! that lie too deep to cache are *asked* for instead, and those answers are neither shared nor kept.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use liana_model::list::List;
use liana_model::query::LONG_WALK;
use liana_model::{Key, Map, Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::Message;
use liana_protocol::resp::{Code, Error};
use smallvec::SmallVec;

use super::hedges::Hedges;
use super::pages::{Pages, Paging};
use super::replies::{Origin, State, too_large};
use crate::job::Read;
use crate::partitions::usage::Use;
use crate::uplink::Uplink;
use crate::view::View;

/// Reads that wait for a current stream must leave room for the other shards' misses.
const MAX_HELD: usize = 32_768;
/// With this much in other unfinished answers and in the pages that they have asked for, an answer waits before it asks for its next page.
const MAX_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Sent,
    /// The source is silent, so only the [second copy](super::hedges) has been asked.
    Diverted,
    /// There was no stream to send it on.
    Unsent,
    Shed,
}

pub(super) struct Fetch {
    shard: ShardId,
    depth: u64,
    pub progress: Progress,
    pub asked_at: Millis,
    pub readers: SmallVec<[Read; 1]>,
}

pub(super) struct Ask {
    pub progress: Progress,
    pub asked_at: Millis,
    pub read: Read,
    pages: Pages,
}

#[derive(Default)]
pub struct Misses {
    pub(super) hedges: Hedges,
    pub(super) fetches: Map<Key, Fetch>,
    pub(super) asks: BTreeMap<u64, Ask>,
    /// Put off to the next tick, because too much was answered in one turn, or to wait for a current stream.
    deferred: Vec<Read>,
    waiting: usize,
}

impl Misses {
    pub fn len(&self) -> usize {
        self.waiting + self.asks.len() + self.deferred.len()
    }

    pub fn deferred(&self) -> usize {
        self.deferred.len()
    }

    #[inline]
    pub fn note_heard(&mut self, leader: NodeId, now: Now) {
        self.hedges.leaders.note_heard(leader, now);
    }

    /// The read must have passed its gate.
    pub fn read(&mut self, read: Read, view: &View, uplink: &mut Uplink) {
        let shard = view.shard(read.shard);
        if shard.reads_held.contains(&uplink.now.steady) {
            return match self.deferred.len() + uplink.usage.others(Use::Deferred) < MAX_HELD {
                true => self.deferred.push(read),
                false => read.fail(&catching_up(read.shard), uplink),
            };
        }
        if shard.has_fallen_back && read.least_version(uplink) > shard.watermark.version {
            return self.answer_newer_or_refuse(read, view, uplink);
        }
        match view.cache.get(read.shard, read.key) {
            Some(bytes) => {
                self.answer_or_dig(read, State { bytes, true_at: shard.watermark.version }, None, uplink)
            }
            None => self.fetch(depth(&read, None).unwrap_or(0), read, uplink),
        }
    }

    /// Returns the time at which the fill was asked for, if any read still waits for it.
    pub fn filled(&mut self, key: Key, depth: u64, state: State, uplink: &mut Uplink) -> Option<Millis> {
        let fetch = self.fetches.remove(&key)?;
        self.waiting -= fetch.readers.len();
        fetch.readers.into_iter().for_each(|read| self.answer_or_dig(read, state, Some(depth), uplink));
        Some(fetch.asked_at)
    }

    /// Returns the time at which the question was asked, if its read still waits and is of a kind that leaders answer quickly.
    pub fn answered(
        &mut self,
        request: u64,
        (states, is_cut): (&[Bytes], bool),
        true_at: Version,
        uplink: &mut Uplink,
    ) -> Option<Millis> {
        let Ask { read, asked_at, mut pages, .. } = self.asks.remove(&request)?;
        let is_quick = read.links_walked() <= LONG_WALK && !is_cut;
        let was_unfinished = pages.bytes() > 0;
        match pages.add(&read, states, is_cut, uplink.now.since(asked_at)) {
            Paging::Done(replies) => read.answer_each(replies, State { bytes: &states[0], true_at }, uplink),
            Paging::More => {
                uplink.admission.note_cost(&read, pages.bytes());
                self.ask(read, pages, uplink)
            }
            Paging::TooLarge => read.fail(&too_large(), uplink),
        }
        if was_unfinished {
            self.ask_for_waiting_pages(uplink);
        }
        is_quick.then_some(asked_at)
    }

    /// Gives back all of the shard's reads. Whatever was asked for them will be ignored if it comes.
    pub fn take(&mut self, shard: ShardId) -> Vec<Read> {
        self.hedges.forget_shard(shard);
        let fetches = self.fetches.extract_if(|_, fetch| fetch.shard == shard);
        let mut reads: Vec<Read> = fetches.flat_map(|(_, fetch)| fetch.readers).collect();
        self.waiting -= reads.len();
        let (taken, kept): (BTreeMap<_, _>, _) =
            std::mem::take(&mut self.asks).into_iter().partition(|(_, ask)| ask.read.shard == shard);
        self.asks = kept;
        reads.extend(taken.into_values().map(|ask| ask.read));
        reads.extend(self.deferred.extract_if(.., |read| read.shard == shard));
        reads
    }

    pub fn shed(&mut self, key: Key, request: Option<u64>) {
        self.hedges.leaders.note_overload();
        let progress = match request {
            Some(request) => self.asks.get_mut(&request).map(|ask| &mut ask.progress),
            None => self.fetches.get_mut(&key).map(|fetch| &mut fetch.progress),
        };
        progress.into_iter().for_each(|progress| *progress = Progress::Shed);
    }

    /// Whatever was sent on the shard's earlier stream will not be answered on the new one. Nor does the time that
    /// it has waited say how busy the new one's leader is.
    pub fn resume(&mut self, shard: ShardId, uplink: &mut Uplink) {
        let fetches = self.fetches.values_mut().filter(|fetch| fetch.shard == shard);
        fetches.for_each(|fetch| fetch.asked_at = uplink.now.steady);
        self.resend(uplink, |of, _| of == shard);
    }

    pub fn tick(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        self.hedges.tick(uplink);
        self.end_overdue_diversions(uplink);
        self.fetches.retain(|_, fetch| {
            let before = fetch.readers.len();
            fetch.readers.retain(|read| !expire(read, fetch.progress, uplink, now));
            self.waiting -= before - fetch.readers.len();
            !fetch.readers.is_empty()
        });
        self.fetches.shrink_to(1024);
        self.asks.retain(|_, ask| !expire(&ask.read, ask.progress, uplink, now));
        self.resend_shed(uplink);
        for read in std::mem::take(&mut self.deferred) {
            let is_held = view.shard(read.shard).reads_held.contains(&now.steady);
            let progress = if is_held { Progress::Unsent } else { Progress::Shed };
            if !expire(&read, progress, uplink, now) {
                self.read(read, view, uplink);
            }
        }
    }

    /// The source is behind what the reader has seen of the item, so only an entry from before the fallback can answer.
    #[cold]
    fn answer_newer_or_refuse(&mut self, read: Read, view: &View, uplink: &mut Uplink) {
        let least = read.least_version(uplink);
        let Some(state) = entry_from_before_fallback(&read, least, view) else {
            return read.refuse_older(uplink);
        };
        if uplink.has_answered_enough() {
            self.deferred.push(read);
        } else if !read.answer_from(state, Origin::Cache, uplink) {
            read.refuse_older(uplink);
        }
    }

    /// `fetched` is the depth of the fill that brought the state, if one just did.
    fn answer_or_dig(&mut self, mut read: Read, state: State, fetched: Option<u64>, uplink: &mut Uplink) {
        if uplink.has_no_room_for(state.bytes.len() * read.parts.len()) {
            return self.deferred.push(read);
        }
        if !read.answer_from(state, fetched.map_or(Origin::Cache, |_| Origin::Stream), uplink) {
            read.is_hedged = false;
            match depth(&read, Some(&List::decode(state.bytes))) {
                Some(depth) if Some(depth) > fetched => self.fetch(depth, read, uplink),
                _ => self.ask_or_divert(read, uplink),
            }
        }
    }

    fn fetch(&mut self, depth: u64, read: Read, uplink: &mut Uplink) {
        self.waiting += 1;
        let waiting = self.len();
        match self.fetches.entry(read.key) {
            Entry::Occupied(fetch) => fetch.into_mut().readers.push(read),
            Entry::Vacant(place) => {
                let progress = match self.hedges.diverts(&read, waiting, uplink) {
                    true => Progress::Diverted,
                    false => send(read.shard, &Message::Fetch { key: read.key, depth }, uplink),
                };
                place.insert(Fetch {
                    shard: read.shard,
                    depth,
                    progress,
                    asked_at: uplink.now.steady,
                    readers: smallvec::smallvec![read],
                });
            }
        }
    }

    fn ask_or_divert(&mut self, read: Read, uplink: &mut Uplink) {
        if self.hedges.diverts(&read, self.len(), uplink) {
            let ask = Ask {
                progress: Progress::Diverted,
                asked_at: uplink.now.steady,
                read,
                pages: Pages::default(),
            };
            self.asks.insert(uplink.next_request(), ask);
        } else {
            self.ask(read, Pages::default(), uplink);
        }
    }

    fn ask(&mut self, read: Read, pages: Pages, uplink: &mut Uplink) {
        let request = uplink.next_request();
        let progress = match self.has_room_for_page(&pages, uplink) {
            true => send_ask(request, &read, &pages, uplink),
            false => Progress::Shed,
        };
        self.asks.insert(request, Ask { progress, asked_at: uplink.now.steady, read, pages });
    }

    /// Past the limit, answers go on one at a time. An answer asks for its next page as soon as it has the last, so it
    /// keeps its turn until it ends, and so makes room for the others.
    fn has_room_for_page(&self, pages: &Pages, uplink: &Uplink) -> bool {
        let others = || self.asks.values().filter(|ask| ask.pages.bytes() > 0);
        let bytes = |ask: &Ask| match ask.progress {
            Progress::Sent => ask.pages.bytes() + page_room(&ask.read, &ask.pages, uplink),
            _ => ask.pages.bytes(),
        };
        pages.bytes() == 0
            || others().map(bytes).sum::<usize>() < MAX_PAGE_BYTES
            || others().all(|ask| ask.progress != Progress::Sent)
    }

    /// Lets the unfinished answers go on as far as there is room now, so that they need not wait for the next tick.
    fn ask_for_waiting_pages(&mut self, uplink: &mut Uplink) {
        let is_waiting = |ask: &Ask| ask.progress == Progress::Shed && ask.pages.bytes() > 0;
        while let Some((&request, ask)) = self.asks.iter().find(|(_, ask)| is_waiting(ask))
            && self.has_room_for_page(&ask.pages, uplink)
        {
            let Ask { read, pages, .. } = self.asks.remove(&request).expect("it was just found");
            self.ask(read, pages, uplink);
        }
    }

    pub(super) fn send_diverted_fetch(&mut self, key: Key, uplink: &mut Uplink) {
        if let Some(fetch) = self.fetches.get_mut(&key).filter(|fetch| fetch.progress == Progress::Diverted) {
            fetch.progress = send(fetch.shard, &Message::Fetch { key, depth: fetch.depth }, uplink);
        }
    }

    pub(super) fn send_diverted_ask(&mut self, request: u64, uplink: &mut Uplink) {
        if let Some(ask) = self.asks.get_mut(&request).filter(|ask| ask.progress == Progress::Diverted) {
            ask.progress = send_ask(request, &ask.read, &ask.pages, uplink);
        }
    }

    /// Takes one reader from the item's fetch. A fill that comes when no reader is left is still cached.
    pub(super) fn take_reader(&mut self, key: Key, is_wanted: impl Fn(&Read) -> bool) -> Option<Read> {
        let readers = &mut self.fetches.get_mut(&key)?.readers;
        let read = readers.remove(readers.iter().position(is_wanted)?);
        if readers.is_empty() {
            self.fetches.remove(&key);
        }
        self.waiting -= 1;
        Some(read)
    }

    fn resend_shed(&mut self, uplink: &mut Uplink) {
        fail::fail_point!("shed-miss-not-resent", |_| ());
        self.resend(uplink, |_, progress| progress == Progress::Shed);
    }

    fn resend(&mut self, uplink: &mut Uplink, wanted: impl Fn(ShardId, Progress) -> bool) {
        for (&key, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| wanted(fetch.shard, fetch.progress))
        {
            fetch.progress = send(fetch.shard, &Message::Fetch { key, depth: fetch.depth }, uplink);
        }
        // Under new numbers, so that a late answer to the old question is not taken for the new.
        let asks = self.asks.iter().filter(|(_, ask)| wanted(ask.read.shard, ask.progress));
        for request in asks.map(|(&request, _)| request).collect::<Vec<_>>() {
            let Ask { read, pages, .. } = self.asks.remove(&request).expect("it was just listed");
            self.ask(read, pages, uplink);
        }
    }
}

/// How deep a fill would serve every part of the read, if any would.
fn depth(read: &Read, known: Option<&List>) -> Option<u64> {
    let mut unanswered =
        read.parts.iter().filter(|(_, query)| known.is_none_or(|list| query.select(list).is_none()));
    unanswered.try_fold(0, |depth, (_, query)| Some(query.depth(known)?.max(depth)))
}

fn send(shard: ShardId, message: &Message, uplink: &mut Uplink) -> Progress {
    if uplink.send(shard, message) { Progress::Sent } else { Progress::Unsent }
}

fn page_room(read: &Read, pages: &Pages, uplink: &Uplink) -> usize {
    pages.room(uplink.shared.settings.page_bytes, uplink.source(read.shard).round_trip())
}

fn send_ask(request: u64, read: &Read, pages: &Pages, uplink: &mut Uplink) -> Progress {
    let room = page_room(read, pages, uplink) as u32;
    send(
        read.shard,
        &Message::Query { request, key: read.key, queries: pages.queries(read), max_bytes: room },
        uplink,
    )
}

fn catching_up(shard: ShardId) -> Error {
    Code::Overloaded.because(format!("this follower is catching up with shard {shard}; try again later"))
}

/// Fails the read if its time is up.
fn expire(read: &Read, progress: Progress, uplink: &mut Uplink, now: Now) -> bool {
    if now.steady < read.deadline {
        return false;
    }
    let error = if progress != Progress::Unsent && uplink.source(read.shard).peer().is_some() {
        Code::Overloaded.because(format!("the leader of shard {} is too busy; try again later", read.shard))
    } else if uplink.source(read.shard).knows_current_replica(now) {
        catching_up(read.shard)
    } else {
        let shard = read.shard;
        Code::Unavailable
            .because(format!("no copy of shard {shard} that has caught up can be reached; try again"))
    };
    read.fail(&error, uplink);
    true
}

/// The item's entry from before the shard fell back, if it is still in memory and has at least version `least`.
fn entry_from_before_fallback<'a>(read: &Read, least: Version, view: &'a View) -> Option<State<'a>> {
    let state = view.newer_state(read.shard, read.key)?;
    fail::fail_point!("old-entry-after-fallback", |_| Some(State { true_at: least, ..state }));
    if state.true_at >= least { Some(state) } else { None }
}
