//! Serves [scans](liana_model::scan) of whole shards, and keeps each read view open while it is being scanned.
//!
//! An open read view stops the engine from dropping the rows that have been overwritten since. So each shard has
//! only a few read views, and an unused one expires.

use std::collections::BTreeMap;

use liana_model::scan::{Page, ReadViewId, Scan, ScanError};
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Message};
use liana_store::engine::Result;
use liana_store::{ShardView, Store};

use crate::damage::unless_damaged;
use crate::timeouts::{READ_VIEW_EXPIRY, READ_VIEW_EXPIRY_ON_FULL_DISK};

const MAX_READ_VIEWS_PER_SHARD: usize = 8;
/// Further pages are shed, so that scans leave the disk threads free for followers' queries that read very many links.
const MAX_UNFINISHED_PAGES: usize = 16;

/// A worker's open read views, and the pages that are being read from them.
#[derive(Default)]
pub struct Scans {
    read_views: BTreeMap<(ShardId, ReadViewId), ReadView>,
    /// The next flush hands these to the disk threads.
    pub queued: Vec<PageRead>,
    unfinished_pages: usize,
}

struct ReadView {
    contents: ShardView,
    used_at: Millis,
}

/// A page to be read, on any thread.
pub struct PageRead {
    follower: NodeId,
    request: u64,
    scan: Scan,
    contents: ShardView,
}

/// The result of a [`PageRead`].
pub struct PageResult {
    follower: NodeId,
    request: u64,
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
    }

    pub fn tick(&mut self, disk_is_nearly_full: bool, now: Now) {
        let expiry = if disk_is_nearly_full { READ_VIEW_EXPIRY_ON_FULL_DISK } else { READ_VIEW_EXPIRY };
        self.read_views.retain(|_, view| now.since(view.used_at) < expiry);
    }

    pub fn read_views(&self) -> usize {
        self.read_views.len()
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
        let is_busy = self.unfinished_pages >= MAX_UNFINISHED_PAGES || connections.is_congested(follower);
        let error = match self.read_views.get_mut(&(scan.shard, scan.read_view)) {
            Some(view) if is_busy => {
                view.used_at = now.steady;
                ScanError::Busy
            }
            Some(view) => {
                view.used_at = now.steady;
                self.unfinished_pages += 1;
                self.queued.push(PageRead { follower, request, scan, contents: view.contents.clone() });
                return;
            }
            None => match store.replica(scan.shard) {
                Some(replica) if replica.applied().index < scan.read_view => ScanError::Behind,
                _ => ScanError::Gone,
            },
        };
        connections.send(follower, &Message::Scanned { request, page: Err(error) });
    }

    pub fn finish(
        &mut self,
        PageResult { follower, request, page }: PageResult,
        connections: &mut Connections,
    ) {
        assert!(self.unfinished_pages > 0, "a page was finished that was never requested");
        self.unfinished_pages -= 1;
        if connections.is_up(follower) {
            connections.send(follower, &Message::Scanned { request, page: page.ok_or(ScanError::Gone) });
        }
    }
}

impl PageRead {
    pub fn run(self) -> Result<PageResult> {
        let read = if self.scan.purged { ShardView::purged_links } else { ShardView::page };
        let mut page = unless_damaged(read(&self.contents, self.scan.cursor))?;
        if self.scan.digest
            && let Some(page) = &mut page
        {
            page.items.clear();
        }
        Ok(PageResult { follower: self.follower, request: self.request, page })
    }
}
