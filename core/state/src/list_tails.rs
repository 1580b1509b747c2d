//! Finds a long list's last links, which `KEEP` deletes.
//!
//! The link rows are in list order, but reading their end for each add would be slow. A scan cannot be prefetched, and the
//! end of a capped list is where all its deleted rows lie until they are compacted. So `KEEP` gives the list's head a
//! *tail*: the positions of its last few links. Every write to the list keeps the tail true, at no further read. Only when
//! it runs out are the rows before it scanned, and never those behind it.

use std::collections::VecDeque;

use liana_engine::{Result, Space, keys};
use liana_model::Key;
use liana_model::list::LinkPosition;

use super::applier::Applier;
use super::list_rows::Head;

/// A scan fills a tail to this many links, and a head stores no more.
const TAIL_LINKS: usize = 48;
/// A shorter list is scanned whole, which costs less than the seeks of a search.
const SHORT_LIST: usize = 1024;
const POSITION_BYTES: usize = size_of::<u128>();

/// The end of a list.
pub struct Tail {
    /// The tail has every link from this position on. `None` is the position after all.
    start: Option<LinkPosition>,
    /// In list order.
    pub positions: VecDeque<LinkPosition>,
}

/// Positions are in the order of their ranks.
fn rank_of(position: LinkPosition) -> u128 {
    !(u128::from(position.time) << 64 | u128::from(position.id2))
}

fn position_at(rank: u128) -> LinkPosition {
    LinkPosition { time: !(rank >> 64) as u64, id2: !rank as u64 }
}

impl Tail {
    /// The encoding is the ranks of the start and of each link. The empty string is a tail that knows nothing.
    pub fn decode(bytes: &[u8]) -> Tail {
        let mut positions =
            bytes.as_chunks::<POSITION_BYTES>().0.iter().map(|rank| position_at(u128::from_le_bytes(*rank)));
        Tail { start: positions.next(), positions: positions.collect() }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let dropped = self.positions.len().saturating_sub(TAIL_LINKS);
        let start = if dropped > 0 { Some(self.positions[dropped]) } else { self.start };
        for &position in start.iter().chain(self.positions.range(dropped..)) {
            out.extend(rank_of(position).to_le_bytes());
        }
    }

    /// The length of the encoding.
    pub fn bytes(&self) -> usize {
        (usize::from(self.start.is_some()) + self.positions.len().min(TAIL_LINKS)) * POSITION_BYTES
    }

    /// Whether a link at this position belongs in the tail.
    pub fn covers(&self, position: LinkPosition) -> bool {
        self.start.is_some_and(|start| start <= position)
    }

    /// Follows a write that removes the link at `removed`, and then adds one at `added`.
    pub fn patch(&mut self, removed: Option<LinkPosition>, added: Option<LinkPosition>) {
        if let Some(Ok(index)) = removed.map(|position| self.positions.binary_search(&position)) {
            self.positions.remove(index);
        }
        fail::fail_point!("tail-misses-old-link", |_| ());
        if let Some(position) = added.filter(|&position| self.covers(position)) {
            self.positions.insert(self.positions.partition_point(|&other| other < position), position);
        }
    }
}

impl Applier<'_> {
    /// Returns a tail with at least this many links, or else with all of them.
    pub fn tail_of(&self, list: Key, head: &Head, links: usize) -> Result<Tail> {
        if head.list.is_whole() {
            let positions = head.list.links.map(|link| link.position).collect();
            return Ok(Tail { start: Some(LinkPosition::TOP), positions });
        }
        let mut tail = Tail::decode(head.tail);
        if tail.positions.len() < links.min(head.list.count as usize) {
            let wanted = links.max(TAIL_LINKS) - tail.positions.len();
            let limit = (2 * wanted).max(if head.list.count < SHORT_LIST as u64 { SHORT_LIST } else { 0 });
            let found = self.positions_before(list, tail.start, wanted, limit)?;
            tail.start = Some(if found.len() < wanted { LinkPosition::TOP } else { found[0] });
            found.into_iter().rev().for_each(|position| tail.positions.push_front(position));
        }
        Ok(tail)
    }

    /// The last links before `end`, in list order: `wanted` of them, or else all. An engine scans only forwards, and the list
    /// may have millions of links, so this is a binary search for a start from which fewer than `limit` are left.
    fn positions_before(
        &self,
        list: Key,
        end: Option<LinkPosition>,
        wanted: usize,
        limit: usize,
    ) -> Result<Vec<LinkPosition>> {
        let rows = self.prefix.link_rows_after(list, LinkPosition::TOP);
        let key_at = |position| self.prefix.link_row(list, position);
        let batch = self.rows.batch();
        // Every write to a link row rewrites the head too, so most lists need no look through the batch.
        let is_pending = batch.is_pending(&self.prefix.item(list));
        let pending = if is_pending { batch.pending_puts(&rows) } else { Vec::new() };
        // A recovery clears a damaged copy in the batch that replays its log, and the engine could not read those rows.
        let is_cleared = is_pending && batch.clears(&rows);

        let mut found = Vec::new();
        // `found` has every link from `end` on. Either `low` is the top, or the remaining wanted links lie at or after it.
        let (mut low, mut end) = (LinkPosition::TOP, end);
        let mut start = low;
        while found.len() < wanted && end != Some(low) {
            let range = key_at(start)..end.map_or(rows.end.clone(), key_at);
            let mut page = Vec::new();
            if !is_cleared {
                batch.engine().scan(Space::Graph, keys::borrow(&range), &mut |key, _| {
                    if !(is_pending && batch.is_pending(key)) {
                        page.push(keys::position_of_link_row(key));
                    }
                    page.len() < limit
                })?;
            }
            let unwritten = pending[pending.partition_point(|key| *key < range.start)..].iter().take(limit);
            page.extend(
                unwritten.take_while(|key| **key < range.end).map(|key| keys::position_of_link_row(key)),
            );
            page.sort_unstable();
            if page.len() < limit {
                found.splice(..0, page);
                end = Some(start);
            } else {
                low = page[limit - wanted];
            }
            start = position_at(rank_of(low).midpoint(end.map_or(u128::MAX, rank_of)));
        }
        found.drain(..found.len().saturating_sub(wanted));
        Ok(found)
    }
}
