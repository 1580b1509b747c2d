//! Reads that are parsed and not yet answered. A hit is mostly waiting for memory, so their entries are
//! fetched together: each slot as its item is parsed, then the start of every entry, and then the rest of
//! each entry while the few before it are being answered.

use liana_cache::{Cache, Hint};
use liana_graph::ShardId;
use liana_graph::query::Query;
use liana_wire::client::ReadRequest;

/// How many items ahead the rest of an entry is fetched.
const AHEAD: usize = 3;
/// How much of it. The processor notices any more for itself.
const AHEAD_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Batch {
    /// The first `len` are in use. The rest are kept for their memory.
    reads: Vec<ReadRequest>,
    len: usize,
    items: usize,
    sightings: Vec<Sighting>,
}

/// Where an item's entry probably is, and how much of it to fetch.
struct Sighting {
    hint: Option<Hint>,
    bytes: usize,
}

/// A read of the batch. The cache must not change while there is one.
#[derive(Clone, Copy)]
pub(super) struct Sighted<'a> {
    pub request: &'a ReadRequest,
    cache: &'a Cache,
    /// Of its items, and of those that come after.
    sightings: &'a [Sighting],
}

impl Batch {
    #[inline]
    pub fn vacancy(&mut self) -> &mut ReadRequest {
        if self.len == self.reads.len() {
            self.reads.push(ReadRequest::default());
        }
        &mut self.reads[self.len]
    }

    /// Keeps what was parsed into the vacancy.
    #[inline]
    pub fn keep(&mut self, cache: &Cache) {
        let items = &self.reads[self.len].items;
        items.iter().for_each(|item| cache.prefetch_slot(item.0));
        (self.len, self.items) = (self.len + 1, self.items + items.len());
    }

    /// Keeps its place, as a read of no items.
    pub fn keep_shed(&mut self) {
        self.reads[self.len].items.clear();
        (self.len, self.items) = (self.len + 1, self.items + 1);
    }

    pub fn items(&self) -> usize {
        self.items
    }

    /// Empties the batch.
    #[inline]
    pub fn take<'a>(&'a mut self, cache: &'a Cache) -> impl Iterator<Item = Sighted<'a>> {
        let reads = &self.reads[..self.len];
        (self.len, self.items) = (0, 0);
        self.sightings.clear();
        for read in reads {
            self.sightings.extend(read.items.iter().map(|(key, query)| Sighting {
                hint: cache.prefetch_start(*key),
                bytes: if matches!(query, Query::Count) { 0 } else { AHEAD_BYTES },
            }));
        }
        let mut sightings = &self.sightings[..];
        sightings.iter().take(AHEAD).for_each(|sighting| sighting.fetch(cache));
        reads.iter().map(move |request| {
            let read = Sighted { request, cache, sightings };
            sightings = &sightings[request.items.len()..];
            read
        })
    }
}

impl Sighting {
    #[inline]
    fn fetch(&self, cache: &Cache) {
        if let Some(hint) = self.hint.filter(|_| self.bytes > 0) {
            cache.prefetch_rest(hint, self.bytes);
        }
    }
}

impl<'a> Sighted<'a> {
    #[inline]
    pub fn is_shed(&self) -> bool {
        self.request.items.is_empty()
    }

    /// The cached state of the item at that position.
    #[inline]
    pub fn state(&self, position: usize, shard: ShardId) -> Option<&'a [u8]> {
        self.sightings.get(position + AHEAD).inspect(|next| next.fetch(self.cache));
        self.cache.get_by(self.sightings[position].hint?, shard, self.request.items[position].0)
    }
}
