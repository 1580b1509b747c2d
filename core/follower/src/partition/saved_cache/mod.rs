//! Lets a cache outlive its process.
//!
//! A partition saves its valid entries, and for each shard what a failover needs: the position and the subscriptions. The next
//! process loads the entries *hidden*, and is otherwise a new follower that knows nothing. It chooses each source as such a
//! follower would, and only then names the saved position in its request for the stream. A replica that has passed through that
//! very position, and still has every change since, replays them, and the entries are revealed. After any other answer they are
//! dropped. So **the proof is that of a failover**, and a recovery, a restore or a bulk load needs no rule of its own here.
//!
//! The file also has the furthest position of every shard, whether or not any of its entries are saved. The next process is a
//! witness of those, as this one was.
//!
//! ```text
//!  [ Header, positions ] [ a SavedShard for each shard ] [ entries that were read ] ... [ other entries ] ...
//! ```

mod blocks;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Read, Write};

use liana_cache::SavedEntry;
use liana_model::gaps::VersionGaps;
use liana_model::history::ShardPosition;
use liana_model::subscriptions::Subscriptions;
use liana_model::{Key, Millis, Now, ShardId};
use serde::{Deserialize, Serialize};

use self::blocks::{BlockReader, BlockWriter};
use crate::context::PartitionContext;
use crate::shared::PartitionView;

/// An older cache is not loaded. Few replay buffers reach back further, and it may hold data that has been deleted since.
pub const SAVED_CACHE_LIFETIME: Millis = 600_000;
/// Raise this whenever an older program's file, or the states in it, could be misread.
const LAYOUT: u32 = 1;
const BLOCK_BYTES: usize = 256 << 10;

/// Why a saved cache was dropped before any stream was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnusableCache {
    /// A checksum has failed.
    Damaged,
    /// Another program has saved it in another way.
    OtherLayout,
    /// It belongs to another node or another cluster.
    Foreign,
    /// It is past [`SAVED_CACHE_LIFETIME`], or the clock has moved by as much.
    Old,
}

impl fmt::Display for UnusableCache {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            UnusableCache::Damaged => "it is damaged",
            UnusableCache::OtherLayout => "another release has saved it",
            UnusableCache::Foreign => "it belongs to another node or cluster",
            UnusableCache::Old => "it is too old",
        })
    }
}

/// It follows [`LAYOUT`], in the first block.
#[derive(Serialize, Deserialize)]
struct Header {
    cluster: String,
    node: String,
    wall_us: u64,
    shards: Vec<ShardId>,
}

#[derive(Serialize, Deserialize)]
struct SavedShard {
    position: ShardPosition,
    subscriptions: Subscriptions,
    gaps: VersionGaps,
}

pub(super) fn save(
    context: &PartitionContext,
    view: &PartitionView,
    out: impl Write,
    now: Now,
) -> io::Result<()> {
    // The catalog is fetched anew. A shard whose saved entries are still hidden has no position, so they are used only once.
    let has_entries = |&shard: &ShardId| {
        shard != context.catalog_shard()
            && context.source(shard).position().version > 0
            && view.subscriptions(shard).slots().next().is_some()
    };
    let shards = Vec::from_iter(context.active_shards.shards().filter(has_entries));
    let mut out = BlockWriter::new(out);
    let (cluster, node) = identity(view);
    let header = Header { cluster, node, wall_us: now.wall_us, shards: shards.clone() };
    let seen = view.topology.shards().map(|shard| (shard, context.source(shard).furthest_ever()));
    out.write(&encode(&(LAYOUT, header, Vec::from_iter(seen.filter(|(_, position)| position.version > 0)))))?;
    for &shard in &shards {
        out.write(&encode(&SavedShard {
            position: context.source(shard).position(),
            subscriptions: view.subscriptions(shard).clone(),
            gaps: VersionGaps::clone(&view.shard(shard).versions.gaps),
        }))?;
    }
    let shard_of =
        |key: Key| Some(view.topology.shard_of(key.id)).filter(|it| shards.binary_search(it).is_ok());
    let mut block = Vec::new();
    view.cache.try_for_each(shard_of, |SavedEntry { key, reads, state }| {
        postcard::to_io(&(key, reads, state.len()), &mut block).expect("a vector has room");
        block.extend_from_slice(state);
        if block.len() >= BLOCK_BYTES {
            out.write(&block)?;
            block.clear();
        }
        io::Result::Ok(())
    })?;
    out.write(&block)
}

pub(super) fn restore(
    context: &mut PartitionContext,
    view: &mut PartitionView,
    saved: impl Read,
    now: Now,
) -> Result<usize, UnusableCache> {
    let (mut blocks, mut shards) = (BlockReader::new(saved), BTreeSet::new());
    let restored = restore_shards(context, view, &mut blocks, &mut shards, now)
        .and_then(|()| restore_entries(view, &mut blocks, &shards));
    for shard in shards {
        if restored.is_ok() {
            // The stream must open while the replay buffer still reaches back, and may not close as an unused one does.
            context.need_stream(shard);
            context.active_shards.filled(shard);
        } else {
            view.invalidate_shard(shard);
        }
    }
    restored
}

/// Adds to `shards` those that this partition takes from the file.
fn restore_shards(
    context: &mut PartitionContext,
    view: &mut PartitionView,
    blocks: &mut BlockReader<impl Read>,
    shards: &mut BTreeSet<ShardId>,
    now: Now,
) -> Result<(), UnusableCache> {
    let Some(first) = blocks.next()? else { return Ok(()) };
    let (layout, header) = take::<u32>(first)?;
    if layout != LAYOUT {
        return Err(UnusableCache::OtherLayout);
    }
    let (header, seen) = take::<Header>(header)?;
    if (header.cluster, header.node) != identity(view) {
        return Err(UnusableCache::Foreign);
    }
    // The release of format 13 saves only the positions of its entries.
    if !seen.is_empty() {
        take::<Vec<_>>(seen)?.0.into_iter().for_each(|(shard, position)| inherit(context, shard, position));
    }
    if now.wall_us.abs_diff(header.wall_us) / 1000 > SAVED_CACHE_LIFETIME {
        return Err(UnusableCache::Old);
    }
    let is_own = |context: &PartitionContext, shard| shard < context.catalog_shard() && context.owns(shard);
    if !header.shards.iter().any(|&shard| is_own(context, shard)) {
        return Ok(());
    }
    for shard in header.shards {
        let Some(block) = blocks.next()? else { break };
        let (SavedShard { position, subscriptions, gaps }, _) = take(block)?;
        inherit(context, shard, position);
        if is_own(context, shard) && view.begin_restore(shard, position, subscriptions, gaps) {
            shards.insert(shard);
        }
    }
    Ok(())
}

fn inherit(context: &mut PartitionContext, shard: ShardId, position: ShardPosition) {
    if shard <= context.catalog_shard() && context.owns(shard) {
        context.sources[usize::from(shard)].inherit(position);
    }
}

fn restore_entries(
    view: &mut PartitionView,
    blocks: &mut BlockReader<impl Read>,
    shards: &BTreeSet<ShardId>,
) -> Result<usize, UnusableCache> {
    let mut restored = 0;
    while !shards.is_empty()
        && let Some(block) = blocks.next()?
    {
        let entries = entries_in(block)?;
        entries.iter().for_each(|entry| view.cache.prefetch_bucket(entry.key));
        for entry in entries.into_iter().filter(|it| shards.contains(&view.topology.shard_of(it.key.id))) {
            if !view.cache.restore(entry) {
                return Ok(restored);
            }
            restored += 1;
        }
    }
    Ok(restored)
}

fn entries_in(mut block: &[u8]) -> Result<Vec<SavedEntry<'_>>, UnusableCache> {
    let mut entries = Vec::new();
    while !block.is_empty() {
        let ((key, reads, state), rest) = take(block)?;
        entries.push(SavedEntry { key, reads, state });
        block = rest;
    }
    Ok(entries)
}

fn identity(view: &PartitionView) -> (String, String) {
    (view.topology.spec().id.clone(), view.topology.node(view.me).name.clone())
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room")
}

fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), UnusableCache> {
    postcard::take_from_bytes(bytes).map_err(|_| UnusableCache::Damaged)
}
