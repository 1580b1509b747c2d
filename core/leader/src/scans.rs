//! Keeps the pins of this node's replicas for as long as someone scans them.
//!
//! A pin keeps the engine from dropping what has been overwritten since, so pins are few, and lapse.

use std::collections::BTreeMap;

use liana_model::scan::{Page, ReadViewId, Scan, ScanError};
use liana_model::{Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Message};
use liana_store::engine::Result;
use liana_store::{PinnedShard, Store};

use crate::damage::unless_damaged;

const LAPSE_AFTER: Millis = 60_000;
const PINS_PER_SHARD: usize = 8;
/// With this many pages unfinished, more are shed. So scans leave room for followers' own slow reads.
const MAX_READING: usize = 16;

#[derive(Default)]
pub struct Scans {
    /// With when each was last used.
    pins: BTreeMap<(ShardId, ReadViewId), (PinnedShard, Millis)>,
    pub queued: Vec<PageRead>,
    reading: usize,
}

/// A page to be read, on any thread.
pub struct PageRead {
    follower: NodeId,
    request: u64,
    scan: Scan,
    pinned: PinnedShard,
}

pub struct PageFound {
    follower: NodeId,
    request: u64,
    /// `None` if the read met damage.
    page: Option<Page>,
}

impl Scans {
    pub fn keep(&mut self, shard: ShardId, pin: ReadViewId, pinned: PinnedShard, now: Now) {
        let others = self.pins.range((shard, 0)..=(shard, ReadViewId::MAX));
        if others.clone().count() >= PINS_PER_SHARD {
            let idlest = others.min_by_key(|(_, (_, used_at))| used_at).map(|(&key, _)| key);
            idlest.map(|key| self.pins.remove(&key));
        }
        self.pins.insert((shard, pin), (pinned, now.steady));
    }

    pub fn release(&mut self, shard: ShardId) {
        self.pins.retain(|&(pinned_shard, _), _| pinned_shard != shard);
    }

    pub fn tick(&mut self, now: Now) {
        self.pins.retain(|_, (_, used_at)| now.since(*used_at) < LAPSE_AFTER);
    }

    pub fn ask(
        &mut self,
        (follower, request): (NodeId, u64),
        scan: Scan,
        store: &Store,
        links: &mut Connections,
        now: Now,
    ) {
        let refusal = match self.pins.get_mut(&(scan.shard, scan.read_view)) {
            Some(_) if self.reading >= MAX_READING || links.is_congested(follower) => ScanError::Busy,
            Some((pinned, used_at)) => {
                (*used_at, self.reading) = (now.steady, self.reading + 1);
                return self.queued.push(PageRead { follower, request, scan, pinned: pinned.clone() });
            }
            None if store
                .replica(scan.shard)
                .is_some_and(|replica| replica.applied().index < scan.read_view) =>
            {
                ScanError::Behind
            }
            None => ScanError::Gone,
        };
        links.send(follower, &Message::Scanned { request, page: Err(refusal) });
    }

    pub fn finish(&mut self, PageFound { follower, request, page }: PageFound, links: &mut Connections) {
        self.reading -= 1;
        if links.is_up(follower) {
            links.send(follower, &Message::Scanned { request, page: page.ok_or(ScanError::Gone) });
        }
    }
}

impl PageRead {
    pub fn run(self) -> Result<PageFound> {
        let mut page = unless_damaged(self.pinned.page(self.scan.cursor))?;
        if let Some(page) = page.as_mut().filter(|_| self.scan.digest) {
            page.items.clear();
        }
        Ok(PageFound { follower: self.follower, request: self.request, page })
    }
}
