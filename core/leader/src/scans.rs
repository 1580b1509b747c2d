//! Serves [scans](liana_model::scan) of whole shards, and keeps each read view open while it is being scanned.
//!
//! An open read view stops the engine from dropping the rows that have been overwritten since. So an unused one
//! expires, and each shard has a limit.
//!
//! All replicas must give the same pages, so a page cannot be cut short for the time that it takes. On a slow disk it may
//! outlast its command. The command's retry therefore takes over the read that is under way, or gets its result.

use std::collections::{BTreeMap, VecDeque};

use liana_model::scan::{Page, ReadViewId, Scan, ScanError};
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Message};
use liana_store::engine::Result;
use liana_store::{ShardView, Store};

use crate::damage::unless_damaged;
use crate::timeouts::{READ_VIEW_EXPIRY, READ_VIEW_EXPIRY_ON_FULL_DISK, SLOW_PAGE_KEPT, SLOW_PAGE_WAIT};

/// Nothing closes the view of a finished scan, so this must hold all that tools open until one expires.
const MAX_READ_VIEWS_PER_SHARD: usize = 256;
/// Further pages are shed, so that scans leave the disk threads free for followers' queries that read very many links.
const MAX_UNFINISHED_PAGES: usize = 16;

/// A worker's open read views, and the pages that are being read from them.
#[derive(Default)]
pub struct Scans {
    read_views: BTreeMap<(ShardId, ReadViewId), ReadView>,
    /// The next flush hands these to the disk threads.
    pub queued: Vec<PageRead>,
    /// By the number of the read.
    unfinished: BTreeMap<u64, PageRequest>,
    reads_begun: u64,
    /// The pages that may have come too late for their commands, oldest first, each with the time that it was ready.
    late_pages: VecDeque<(Scan, Page, Millis)>,
    /// The time of the last tick.
    now: Now,
}

#[derive(Clone, Copy)]
struct PageRequest {
    follower: NodeId,
    request: u64,
    scan: Scan,
    asked_at: Millis,
}

impl PageRequest {
    fn may_have_expired(&self, now: Now) -> bool {
        now.since(self.asked_at) >= SLOW_PAGE_WAIT
    }
}

struct ReadView {
    contents: ShardView,
    used_at: Millis,
}

/// A page to be read, on any thread.
pub struct UnreadPage {
    scan: Scan,
    contents: ShardView,
}

/// The same, for a follower.
pub struct PageRead {
    number: u64,
    view: UnreadPage,
}

/// The result of a [`PageRead`].
pub struct PageResult {
    number: u64,
    /// `None` if the read met damage.
    page: Option<Page>,
}

impl Scans {
    /// Keeps a new read view. If the shard has too many, the least recently used one is closed.
    pub fn open(&mut self, shard: ShardId, id: ReadViewId, contents: ShardView, now: Now) {
        let of_shard = self.read_views.range((shard, 0)..=(shard, ReadViewId::MAX));
        if of_shard.clone().count() >= MAX_READ_VIEWS_PER_SHARD
            && let Some((&least_recent, _)) = of_shard.min_by_key(|(_, view)| view.used_at)
        {
            self.read_views.remove(&least_recent);
        }
        self.read_views.insert((shard, id), ReadView { contents, used_at: now.steady });
    }

    pub fn close_shard(&mut self, shard: ShardId) {
        self.read_views.retain(|&(view_shard, _), _| view_shard != shard);
        self.late_pages.retain(|(scan, ..)| scan.shard != shard);
    }

    pub fn tick(&mut self, disk_is_nearly_full: bool, now: Now) {
        let expiry = if disk_is_nearly_full { READ_VIEW_EXPIRY_ON_FULL_DISK } else { READ_VIEW_EXPIRY };
        self.read_views.retain(|_, view| now.since(view.used_at) < expiry);
        self.late_pages.retain(|&(.., ready_at)| now.since(ready_at) < SLOW_PAGE_KEPT);
        self.now = now;
    }

    pub fn read_views(&self) -> usize {
        self.read_views.len()
    }

    /// Finds the page's view, and keeps that open for longer.
    pub fn use_view(
        &mut self,
        scan: Scan,
        store: &Store,
        now: Now,
    ) -> std::result::Result<UnreadPage, ScanError> {
        let Some(view) = self.read_views.get_mut(&(scan.shard, scan.read_view)) else {
            let is_behind = store.replica(scan.shard).is_some_and(|it| it.applied().index < scan.read_view);
            return Err(if is_behind { ScanError::Behind } else { ScanError::Gone });
        };
        view.used_at = now.steady;
        Ok(UnreadPage { scan, contents: view.contents.clone() })
    }

    /// Queues the read of a page, or tells the follower why there can be none.
    pub fn request_page(
        &mut self,
        follower: NodeId,
        request: u64,
        scan: Scan,
        store: &Store,
        connections: &mut Connections,
        now: Now,
    ) {
        let reply = |page| Message::Scanned { request, page };
        let view = match self.use_view(scan, store, now) {
            Ok(view) => view,
            Err(error) => {
                connections.send(follower, &reply(Err(error)));
                return;
            }
        };
        let asked = PageRequest { follower, request, scan, asked_at: now.steady };
        let is_congested = connections.is_congested(follower);
        let late = self.late_pages.iter().position(|late| late.0 == scan && !is_congested);
        if let Some((_, page, _)) = late.and_then(|at| self.late_pages.remove(at)) {
            connections.send(follower, &reply(Ok(page)));
        } else if let Some(earlier) =
            self.unfinished.values_mut().find(|earlier| earlier.scan == scan && earlier.may_have_expired(now))
        {
            *earlier = asked;
        } else if is_congested || self.unfinished.len() >= MAX_UNFINISHED_PAGES {
            connections.send(follower, &reply(Err(ScanError::Busy)));
        } else {
            self.reads_begun += 1;
            self.unfinished.insert(self.reads_begun, asked);
            self.queued.push(PageRead { number: self.reads_begun, view });
        }
    }

    pub fn finish(&mut self, PageResult { number, page }: PageResult, connections: &mut Connections) {
        let asked = self.unfinished.remove(&number).expect("a page was finished that was never requested");
        let PageRequest { follower, request, scan, .. } = asked;
        let has_view = self.read_views.contains_key(&(scan.shard, scan.read_view));
        if let Some(page) = page.as_ref().filter(|_| has_view && asked.may_have_expired(self.now)) {
            if self.late_pages.len() == MAX_UNFINISHED_PAGES {
                self.late_pages.pop_front();
            }
            self.late_pages.push_back((scan, page.clone(), self.now.steady));
        }
        if connections.is_up(follower) {
            connections.send(follower, &Message::Scanned { request, page: page.ok_or(ScanError::Gone) });
        }
    }
}

impl PageRead {
    pub fn run(self) -> Result<PageResult> {
        Ok(PageResult { number: self.number, page: self.view.read()? })
    }
}

impl UnreadPage {
    /// May block. Returns `None` if the read has met damage.
    pub fn read(self) -> Result<Option<Page>> {
        let read = if self.scan.purged { ShardView::purged_links } else { ShardView::page };
        let mut page = unless_damaged(read(&self.contents, self.scan.cursor))?;
        if self.scan.digest
            && let Some(page) = &mut page
        {
            page.items.clear();
        }
        Ok(page)
    }
}
