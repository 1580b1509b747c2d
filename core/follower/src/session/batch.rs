//! Batches reads, so that their cache lookups overlap.
//!
//! A hit spends most of its time waiting for memory, so the entries are prefetched in three stages: each hash
//! bucket as its item is parsed, then the start of every entry, and then the rest of each entry while the few
//! before it are being answered.

use std::ops::Range;

use liana_cache::Hint;
use liana_model::query::Query;
use liana_model::slot::{Slot as HashSlot, slot_of};
use liana_model::{Now, ShardId};
use liana_protocol::resp::{CommandId, ReadRequest};
use smallvec::SmallVec;

use crate::reads::lost_floors::Witnesses;
use crate::shared::{NodeView, PartitionView, ShardFreshness};

/// How many items ahead the rest of an entry is prefetched.
const PREFETCH_DISTANCE: usize = 3;
/// How much of an entry is prefetched. The processor's own prefetcher takes over from there.
const PREFETCH_BYTES: u16 = 1024;

/// Reads that have been parsed and not yet answered.
#[derive(Default)]
pub(super) struct Batch {
    /// The first `len` are in use. The rest are kept so that their allocations can be reused. Each comes with its place
    /// in the input.
    reads: Vec<(ReadRequest, Range<usize>)>,
    len: usize,
    items: usize,
    /// The shard and hash slot of each item.
    shards: Vec<(ShardId, HashSlot)>,
}

pub(super) type PrefetchedItems<'a> = SmallVec<[PrefetchedItem<'a>; 64]>;

/// Where an item's entry probably is, and how much of it to prefetch.
pub(super) struct PrefetchedItem<'a> {
    /// `None` if the item is certainly not cached, or if its partition's view is withdrawn.
    found: Option<(&'a PartitionView, Hint)>,
    shard: ShardId,
    hash_slot: HashSlot,
    bytes: u16,
}

/// A read of the batch.
#[derive(Clone, Copy)]
pub(super) struct BatchedRead<'a> {
    pub request: &'a ReadRequest,
    /// The command's place in the input.
    pub span: &'a Range<usize>,
    pub witnesses: Witnesses,
    /// The items of this read, followed by those of the later reads.
    prefetched: &'a [PrefetchedItem<'a>],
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
    pub fn keep(&mut self, span: Range<usize>, view: &NodeView) {
        self.reads[self.len].1 = span;
        let items = &self.reads[self.len].0.items;
        for &(key, _) in items {
            let hash_slot = slot_of(key.id);
            let shard = view.topology().shard_of_slot(hash_slot);
            self.shards.push((shard, hash_slot));
            if let Some(view) = view.of(shard) {
                view.cache.prefetch_bucket(key);
            }
        }
        self.len += 1;
        self.items += items.len();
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

    pub fn items(&self) -> usize {
        self.items
    }

    /// Empties the batch, and prefetches the start of every entry. `prefetched` must be empty.
    #[inline]
    pub fn take<'a, 'v: 'a, 'n>(
        &'a mut self,
        view: &'v NodeView<'n>,
        prefetched: &'a mut PrefetchedItems<'v>,
    ) -> impl Iterator<Item = BatchedRead<'a>> + use<'a, 'v, 'n> {
        let reads = &self.reads[..self.len];
        let mut shards = self.shards.drain(..);
        self.len = 0;
        self.items = 0;
        for (read, _) in reads {
            prefetched.extend(read.items.iter().zip(&mut shards).map(
                |((key, query), (shard, hash_slot))| PrefetchedItem {
                    found: view.of(shard).and_then(|view| Some((view, view.cache.prefetch_start(*key)?))),
                    shard,
                    hash_slot,
                    bytes: if matches!(query, Query::Count) { 0 } else { PREFETCH_BYTES },
                },
            ));
        }
        let mut prefetched: &'a [PrefetchedItem<'a>] = &prefetched[..];
        prefetched.iter().take(PREFETCH_DISTANCE).for_each(PrefetchedItem::fetch);
        reads.iter().map(move |(request, span)| {
            let entries = request.freshness.session.as_ref().map_or(&[][..], |token| token.witnesses());
            let witnesses = Witnesses::judge(entries, |entry| view.fate_of(entry));
            let read = BatchedRead { request, span, witnesses, prefetched };
            prefetched = &prefetched[request.items.len()..];
            read
        })
    }
}

impl PrefetchedItem<'_> {
    #[inline]
    fn fetch(&self) {
        if let Some((view, hint)) = self.found
            && self.bytes > 0
        {
            view.cache.prefetch_rest(hint, self.bytes.into());
        }
    }
}

impl<'a> BatchedRead<'a> {
    #[inline]
    pub fn is_shed(&self) -> bool {
        self.request.items.is_empty()
    }

    /// The shard of the item at that position, or `None` if the item cannot be a hit. Also prefetches a later
    /// item.
    #[inline]
    pub fn shard(&self, position: usize, now: Now) -> Option<(ShardId, &'a ShardFreshness)> {
        if let Some(later) = self.prefetched.get(position + PREFETCH_DISTANCE) {
            later.fetch();
        }
        let PrefetchedItem { found, shard, .. } = self.prefetched[position];
        let (view, _) = found.filter(|(view, _)| !view.is_unattended(now))?;
        Some((shard, view.shard(shard)))
    }

    /// The cached state of the item at that position.
    #[inline]
    pub fn state(&self, position: usize) -> Option<&'a [u8]> {
        let PrefetchedItem { found, shard, hash_slot, .. } = self.prefetched[position];
        let (view, hint) = found?;
        view.cache.get_with_hint(hint, shard, hash_slot, self.request.items[position].0)
    }
}
