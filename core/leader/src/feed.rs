//! Serves pages of the [change feed](liana_model::feed) to followers.
//!
//! A leader never waits for a change on behalf of a consumer: it answers each request with what it has. A consumer that
//! has caught up is answered from memory. Other requests join a bounded queue, from which only a few pages are read
//! at a time, and at a limited rate. So consumers with a backlog leave the disk and the connections to the cache misses.
//! The requests for recent changes have a queue and a rate of their own, so they do not wait behind a backlog either. So do
//! a backup's, and those for a feed's ends, with which a new consumer starts.
//!
//! A follower withdraws the requests of a command that has ended, or a queue could fill with pages that nobody awaits. But a command
//! may be shorter than the queue. So the next request for the same position takes the place of the one that was withdrawn.

use std::collections::{BTreeMap, VecDeque};

use liana_model::feed::{EarlierEnd, FeedEntry, FeedId, FeedPage, FeedQuery, PageStamps};
use liana_model::feed_row::RowPage;
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Message};
use liana_store::engine::Result;
use liana_store::{FeedView, Reader, Store};

use crate::damage::unless_damaged;
use crate::timeouts::{FEED_PLACE_EXPIRY, FEED_REQUEST_EXPIRY};

/// Further requests are dropped, and their followers ask again. A follower would take a refusal for an outage.
const MAX_QUEUED: usize = 4096;
/// With this many places kept in a queue, further requests that leave it lose theirs.
const MAX_KEPT_PLACES: usize = 65_536;
/// No read is started once the pages of this tick have this size. That is 20 MiB a second for each queue.
const BYTES_PER_TICK: usize = 2 << 20;
/// Nor is one started while a queue has this many running, or while those have asked for this many bytes.
const MAX_RUNNING_PAGES: usize = 16;
const MAX_RUNNING_BYTES: u32 = 2 << 20;
/// A consumer has a backlog if it lacks a change that is older than this. It must outlast a few round trips between regions.
const RECENT: Millis = 2000;
/// A follower never asks for more than this. The limit protects the leader from a peer that does.
const MAX_PAGE_BYTES: u32 = 2 << 20;
/// The size of a backup's pages.
const ROW_PAGE_BYTES: u32 = 256 << 10;

/// One follower's request for one page.
pub struct PageRequest {
    pub follower: NodeId,
    pub request: u64,
    pub shard: ShardId,
    pub query: FeedQuery,
}

/// A worker's requests for pages that must come from the disk.
#[derive(Default)]
pub struct FeedReads {
    /// Indexed by [`Class`].
    queues: [Queue; 4],
}

#[derive(Clone, Copy)]
enum Class {
    Recent,
    Backlog,
    Backup,
    Ends,
}

#[derive(Default)]
struct Queue {
    /// In the order of their places.
    queued: VecDeque<Queued>,
    /// How many have been given out.
    places: Place,
    /// The places of the requests that have left without their pages, by the position that each asked for, and when it left.
    kept_places: BTreeMap<(ShardId, FeedId, Place), Millis>,
    running_pages: usize,
    running_bytes: u32,
    /// The size of the pages that have been sent, less the allowance of the ticks since then.
    sent_bytes: usize,
}

type Place = u64;

struct Queued {
    request: PageRequest,
    place: Place,
    /// When its follower last sent it.
    asked_at: Millis,
}

/// A page to be read from a snapshot of the engine, on any thread.
pub struct FeedRead {
    class: Class,
    reader: Reader,
    request: PageRequest,
    feed: FeedView,
}

/// The result of a [`FeedRead`]. The page is `None` if the read met damage.
pub struct FeedResult {
    class: Class,
    request: PageRequest,
    page: Option<ReadPage>,
}

enum ReadPage {
    Entries(StampedPage),
    Rows(RowPage),
}

type StampedPage = (FeedPage, PageStamps);

impl FeedReads {
    /// Answers the request at once if that needs no disk, and otherwise queues it.
    pub fn request(&mut self, request: PageRequest, store: &Store, connections: &mut Connections, now: Now) {
        if request.query == FeedQuery::NOTHING {
            self.queues.iter_mut().for_each(|queue| queue.withdraw(&request, now));
        }
        let feed = readable_feed(store, request.shard, now);
        let page = feed.and_then(|feed| feed.answer_from_memory(request.query));
        if let FeedQuery::Range { after: FeedId::END, .. } = request.query
            && let Some(((page, _), earlier)) = page.clone().zip(earlier_ends(store, request.shard, now))
        {
            let reply = Message::FeedEnd { request: request.request, page: page.into(), earlier };
            request.send(&reply, connections);
        } else if page.is_some() || request.max_bytes() > MAX_PAGE_BYTES {
            request.answer(page, connections);
        } else {
            self.queue(request.class(store, now)).push(request, now);
        }
    }

    pub fn tick(&mut self, now: Now) {
        for queue in &mut self.queues {
            queue.sent_bytes = queue.sent_bytes.saturating_sub(BYTES_PER_TICK);
            queue.kept_places.retain(|_, left_at| now.since(*left_at) <= FEED_PLACE_EXPIRY);
        }
    }

    /// Must be called straight after the store's flush, when its replicas and its engine agree.
    pub fn start_reads(&mut self, store: &Store, connections: &mut Connections, now: Now) -> Vec<FeedRead> {
        let mut reads = Vec::new();
        let mut reader = None;
        for class in [Class::Recent, Class::Ends, Class::Backup, Class::Backlog] {
            while let Some((request, feed)) = self.queue(class).start_next(store, connections, now) {
                let reader = reader.get_or_insert_with(|| store.reader()).clone();
                reads.push(FeedRead { class, reader, request, feed });
            }
        }
        reads
    }

    pub fn finish(&mut self, result: FeedResult, connections: &mut Connections) {
        let FeedResult { class, request, page } = result;
        let queue = self.queue(class);
        assert!(queue.running_pages > 0, "a page of the feed was finished that was never started");
        queue.running_pages -= 1;
        queue.running_bytes -= request.max_bytes();
        match page {
            Some(ReadPage::Entries(page)) => {
                queue.sent_bytes += page.0.entries.iter().map(FeedEntry::size).sum::<usize>();
                request.answer(Some(page), connections);
            }
            Some(ReadPage::Rows(page)) => {
                queue.sent_bytes += page.size();
                let page = Some(page.encode().into());
                request.send(&Message::FeedRows { request: request.request, page }, connections);
            }
            None => request.answer(None, connections),
        }
    }

    fn queue(&mut self, class: Class) -> &mut Queue {
        &mut self.queues[class as usize]
    }
}

impl Queue {
    /// A repeated request keeps its place, and is read once.
    fn push(&mut self, request: PageRequest, now: Now) {
        if let Some(earlier) = self.queued.iter_mut().find(|it| it.request.id() == request.id()) {
            (earlier.request, earlier.asked_at) = (request, now.steady);
            return;
        }
        let place = self.take_kept_place(&request).unwrap_or_else(|| self.new_place());
        let index = self.queued.partition_point(|it| it.place < place);
        self.queued.insert(index, Queued { request, place, asked_at: now.steady });
        if self.queued.len() > MAX_QUEUED {
            self.take_out(MAX_QUEUED, now);
        }
    }

    fn take_kept_place(&mut self, request: &PageRequest) -> Option<Place> {
        let (shard, after) = request.position();
        let (&key, _) = self.kept_places.range((shard, after, 0)..=(shard, after, Place::MAX)).next()?;
        self.kept_places.remove(&key);
        Some(key.2)
    }

    fn new_place(&mut self) -> Place {
        self.places += 1;
        self.places
    }

    fn withdraw(&mut self, request: &PageRequest, now: Now) {
        if let Some(index) = self.queued.iter().position(|it| it.request.id() == request.id()) {
            self.take_out(index, now);
        }
    }

    fn take_out(&mut self, index: usize, now: Now) {
        let Queued { request, place, .. } = self.queued.remove(index).expect("the request is queued");
        if self.kept_places.len() < MAX_KEPT_PLACES {
            let (shard, after) = request.position();
            self.kept_places.insert((shard, after, place), now.steady);
        }
    }

    fn start_next(
        &mut self,
        store: &Store,
        connections: &mut Connections,
        now: Now,
    ) -> Option<(PageRequest, FeedView)> {
        if self.running_pages >= MAX_RUNNING_PAGES
            || self.running_bytes >= MAX_RUNNING_BYTES
            || self.sent_bytes >= BYTES_PER_TICK
        {
            return None;
        }
        for _ in 0..self.queued.len() {
            let Queued { request, asked_at, .. } = self.queued.pop_front()?;
            // A slow disk would otherwise spend all its time on pages that nobody awaits.
            if now.since(asked_at) > FEED_REQUEST_EXPIRY {
                continue;
            }
            match readable_feed(store, request.shard, now) {
                Some(feed) if !connections.is_congested(request.follower) => {
                    self.running_pages += 1;
                    self.running_bytes += request.max_bytes();
                    return Some((request, feed));
                }
                // A follower would take a refusal for an outage. Its requests wait, but leave room for those of others.
                Some(_) if self.queued.len() < MAX_QUEUED / 2 => {
                    let place = self.new_place();
                    self.queued.push_back(Queued { request, place, asked_at })
                }
                Some(_) => {}
                None => request.answer(None, connections),
            }
        }
        None
    }
}

impl PageRequest {
    fn id(&self) -> (u64, NodeId) {
        (self.request, self.follower)
    }

    /// Where its page starts.
    fn position(&self) -> (ShardId, FeedId) {
        match self.query {
            FeedQuery::Range { after, .. } | FeedQuery::Rows { after } => (self.shard, after),
            FeedQuery::Ends => (self.shard, FeedId::START),
        }
    }

    fn class(&self, store: &Store, now: Now) -> Class {
        let recent_from = || store.replica(self.shard).map(|replica| replica.feed_end_before(RECENT, now));
        match self.query {
            FeedQuery::Rows { .. } => Class::Backup,
            FeedQuery::Range { after, .. } if recent_from().is_some_and(|from| after >= from) => {
                Class::Recent
            }
            FeedQuery::Range { .. } => Class::Backlog,
            FeedQuery::Ends => Class::Ends,
        }
    }

    fn max_bytes(&self) -> u32 {
        match self.query {
            FeedQuery::Range { max_bytes, .. } => max_bytes,
            FeedQuery::Ends => 0,
            FeedQuery::Rows { .. } => ROW_PAGE_BYTES,
        }
    }

    fn answer(&self, page: Option<StampedPage>, connections: &mut Connections) {
        let request = self.request;
        let reply = match page {
            _ if matches!(self.query, FeedQuery::Rows { .. }) => Message::FeedRows { request, page: None },
            Some((page, stamps)) if !stamps.is_empty() => {
                Message::StampedFeedPage { request, page: page.into(), stamps }
            }
            _ => Message::FeedPage { request, page: page.map(|(page, _)| page) },
        };
        self.send(&reply, connections);
    }

    fn send(&self, reply: &Message, connections: &mut Connections) {
        if connections.is_up(self.follower) {
            connections.send(self.follower, reply);
        }
    }
}

impl FeedRead {
    pub fn run(self) -> Result<FeedResult> {
        let FeedRead { class, reader, request, feed } = self;
        let page = unless_damaged(match request.query {
            FeedQuery::Rows { after } => {
                feed.rows(&reader, after, ROW_PAGE_BYTES as usize).map(ReadPage::Rows)
            }
            query => feed.answer(&reader, query).map(ReadPage::Entries),
        })?;
        Ok(FeedResult { class, request, page })
    }
}

/// The feed is withheld whenever other reads are: the replica's disk may be old, or its history may be lost.
fn readable_feed(store: &Store, shard: ShardId, now: Now) -> Option<FeedView> {
    store.replica(shard).filter(|replica| replica.may_answer(now)).map(|replica| replica.feed(now))
}

fn earlier_ends(store: &Store, shard: ShardId, now: Now) -> Option<Vec<EarlierEnd>> {
    Some(store.replica(shard)?.earlier_feed_ends(now))
}
