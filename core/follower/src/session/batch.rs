//! Batches reads, so that their cache lookups overlap.
//!
//! A hit spends most of its time waiting for memory, so each step of a [`Lookup`] is taken for all of a batch's items
//! in turn. The last step, which loads the rest of an entry, is taken while the few items before it are being answered.

use std::ops::Range;

use liana_cache::Lookup;
use liana_model::query::Query;
use liana_model::slot::slot_of;
use liana_model::{Key, Now, ShardId};
use liana_protocol::resp::{CommandId, Freshness, ReadRequest};
use smallvec::SmallVec;

use crate::fallback::SeenVersion;
use crate::gate::{ShardFreshness, Visible, Witnesses};
use crate::shared::NodeView;

/// A session's limits do not count the reads of its batch, so a batch must not hold many large queries.
const MAX_INPUT_BYTES: usize = 16 << 10;
/// How many items ahead the rest of an entry is prefetched.
const PREFETCH_DISTANCE: usize = 6;
/// How much of an entry is prefetched. The processor's own prefetcher takes over from there.
const PREFETCH_BYTES: u16 = 1536;

/// Reads that have been parsed and not yet answered.
#[derive(Default)]
pub(super) struct Batch {
    /// The first `len` are in use. The rest are kept so that their allocations can be reused. Each comes with its place
    /// in the input.
    reads: Vec<(ReadRequest, Range<usize>)>,
    len: usize,
    items: usize,
    input_bytes: usize,
}

/// An item is `None` if it is certainly not cached, or if its partition's view is withdrawn or unattended.
pub(super) type PrefetchedItems<'a> = SmallVec<[Option<PrefetchedItem<'a>>; 96]>;

/// An item that is probably cached.
pub(super) struct PrefetchedItem<'a> {
    pub lookup: Lookup<'a>,
    pub shard: ShardId,
    pub freshness: &'a ShardFreshness,
    /// How much of the entry to prefetch.
    bytes: u16,
}

/// A read of the batch.
pub(super) struct BatchedRead<'a> {
    pub request: &'a ReadRequest,
    /// The command's place in the input.
    pub span: &'a Range<usize>,
    pub options: ReadOptions<'a>,
    /// The items of this read, followed by those of the later reads.
    prefetched: &'a [Option<PrefetchedItem<'a>>],
}

/// A read's options, with what can be known of them before any item is looked at.
pub(super) struct ReadOptions<'a> {
    pub freshness: &'a Freshness,
    pub witnesses: Witnesses,
    shard_filter: u64,
}

impl Batch {
    /// The buffer into which the next command should be parsed.
    #[inline]
    pub fn next_request_buffer(&mut self) -> &mut ReadRequest {
        if self.len == self.reads.len() {
            self.reads.push(Default::default());
        }
        &mut self.reads[self.len].0
    }

    /// Adds the read that was parsed into [`Batch::next_request_buffer`] to the batch.
    #[inline]
    pub fn keep(&mut self, span: Range<usize>) {
        self.input_bytes += span.len();
        self.reads[self.len].1 = span;
        self.items += self.reads[self.len].0.items.len();
        self.len += 1;
    }

    /// Adds a read that has been shed, as a read of no items, so that its error keeps its place among the
    /// replies.
    pub fn keep_shed(&mut self) {
        self.reads[self.len].0.items.clear();
        self.len += 1;
        self.items += 1;
    }

    /// The number of reads, and the last of them with its place in the input.
    #[inline]
    pub fn last(&self) -> Option<(usize, CommandId, Range<usize>)> {
        let (request, span) = self.reads[..self.len].last()?;
        Some((self.len, request.command, span.clone()))
    }

    #[inline]
    pub fn is_full(&self, max_items: usize) -> bool {
        self.items >= max_items || self.input_bytes >= MAX_INPUT_BYTES
    }

    pub fn items(&self) -> usize {
        self.items
    }

    /// Empties the batch, and prefetches the start of every entry. `prefetched` must be empty.
    #[inline]
    pub fn take<'a, 'v: 'a, 'n>(
        &'a mut self,
        view: &'v NodeView<'n>,
        now: Now,
        prefetched: &'a mut PrefetchedItems<'v>,
    ) -> impl Iterator<Item = BatchedRead<'a>> + use<'a, 'v, 'n> {
        let reads = &self.reads[..self.len];
        self.len = 0;
        self.items = 0;
        self.input_bytes = 0;
        for (read, _) in reads {
            for (key, query) in &read.items {
                prefetched.push(PrefetchedItem::new(*key, query, view, now));
            }
        }
        prefetch(prefetched);
        let mut prefetched: &'a [_] = &prefetched[..];
        reads.iter().map(move |(request, span)| {
            let options = ReadOptions::new(&request.freshness, view);
            let read = BatchedRead { request, span, options, prefetched };
            prefetched = &prefetched[request.items.len()..];
            read
        })
    }
}

/// Takes all but the last step of each lookup.
#[inline(never)]
pub(super) fn prefetch(items: &mut [Option<PrefetchedItem>]) {
    items.iter().flatten().for_each(|item| item.lookup.prefetch_bucket());
    for item in items.iter_mut() {
        item.take_if(|item| !item.lookup.probe());
    }
    items.iter().flatten().for_each(|item| item.lookup.prefetch_start());
    items.iter().take(PREFETCH_DISTANCE).flatten().for_each(PrefetchedItem::prefetch_rest);
}

/// The item at that position, unless it cannot be a hit. Also prefetches a later item.
#[inline]
pub(super) fn item_at<'a, 'v>(
    items: &'a [Option<PrefetchedItem<'v>>],
    position: usize,
) -> Option<&'a PrefetchedItem<'v>> {
    if let Some(Some(later)) = items.get(position + PREFETCH_DISTANCE) {
        later.prefetch_rest();
    }
    items[position].as_ref()
}

impl<'a> PrefetchedItem<'a> {
    #[inline]
    pub fn new(key: Key, query: &Query, view: &'a NodeView, now: Now) -> Option<Self> {
        let slot = slot_of(key.id);
        let shard = view.topology().shard_of_slot(slot);
        let view = view.of(shard).filter(|view| !view.is_unattended(now))?;
        Some(PrefetchedItem {
            lookup: Lookup::new(&view.cache, shard, slot, key),
            shard,
            freshness: view.shard(shard),
            bytes: if matches!(query, Query::Count) { 0 } else { PREFETCH_BYTES },
        })
    }

    /// What a reader of this item's hit will have seen, unless that version is stable.
    #[inline]
    pub fn unstable(&self, key: Key, visible: &Visible) -> Option<SeenVersion> {
        let stable = self.freshness.stable;
        if visible.state().as_of <= stable {
            return None;
        }
        Some(visible.seen(self.shard, key)).filter(|seen| seen.version > stable)
    }

    #[inline]
    fn prefetch_rest(&self) {
        self.lookup.prefetch_rest(self.bytes.into());
    }
}

impl<'a> BatchedRead<'a> {
    #[inline]
    pub fn is_shed(&self) -> bool {
        self.request.items.is_empty()
    }

    #[inline]
    pub fn item(&self, position: usize) -> Option<&'a PrefetchedItem<'a>> {
        item_at(self.prefetched, position)
    }
}

impl<'a> ReadOptions<'a> {
    #[inline]
    pub fn new(freshness: &'a Freshness, view: &NodeView) -> Self {
        let entries = freshness.session.as_ref().map_or(&[][..], |token| token.witnesses());
        ReadOptions {
            freshness,
            witnesses: Witnesses::judge(entries, |entry| view.fate_of(entry)),
            shard_filter: if view.is_removed { u64::MAX } else { freshness.shard_filter() },
        }
    }

    /// Whether any watermark of the shard is fresh enough for this read.
    #[inline]
    pub fn accepts_any_watermark(&self, shard: ShardId) -> bool {
        self.shard_filter >> (shard % 64) & 1 == 0
    }
}
