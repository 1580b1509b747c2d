//! Refuses a load whose tables would not fit on some leader's disk. A committed load can only be finished, so it would keep the
//! cluster closed until that disk had grown.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanBytes;
use liana_admin::Nodes;
use liana_model::load::chunk;

use super::staging::Staged;

/// These describe the tables of the store's graph space, as `server/node/src/disk/rocks/database/tuning.rs` sets them up.
const BLOCK_BYTES: usize = 2 << 10;
const FILTER_BITS_PER_KEY: usize = 10;
/// RocksDB writes every sixteenth key whole, and the others without what they share with the one before.
const RESTART_INTERVAL: usize = 16;
/// A block's checksum, and its entry in the index.
const BYTES_PER_BLOCK: usize = 24;

/// Estimates the size of a chunk's rows in tables. It measures them all, since a few records may take most of the room.
pub fn table_bytes(chunk: &[u8]) -> Result<u64> {
    let mut records: Vec<_> = chunk::records(chunk).collect::<Option<_>>().context("a chunk is malformed")?;
    let tables = liana_state::preview_tables(&mut records)?;
    Ok(tables.iter().map(|rows| compressed_size(rows) as u64).sum())
}

/// Lays the rows out in blocks as RocksDB does, and compresses each block by itself.
fn compressed_size(rows: &[(impl AsRef<[u8]>, Bytes)]) -> usize {
    let mut total = (rows.len() * FILTER_BITS_PER_KEY).div_ceil(8);
    let (mut block, mut in_block, mut previous) = (Vec::new(), 0, &[][..]);
    for (index, (key, value)) in rows.iter().enumerate() {
        let key = key.as_ref();
        if in_block % RESTART_INTERVAL == 0 {
            block.extend((block.len() as u32).to_le_bytes());
            previous = &[];
        }
        let shared = key.iter().zip(previous).take_while(|(a, b)| a == b).count();
        // Three lengths, the key, its type and sequence number, and the value.
        block.extend([shared as u8, (key.len() + 8 - shared) as u8, value.len() as u8]);
        for part in [&key[shared..], &1u64.to_le_bytes(), value] {
            block.extend_from_slice(part);
        }
        (in_block, previous) = (in_block + 1, key);
        // A block that is nine tenths full ends before a row that would overfill it.
        let is_last = rows.get(index + 1).is_none_or(|(key, value)| {
            let with_next = block.len() + key.as_ref().len() + value.len();
            block.len() > BLOCK_BYTES * 9 / 10 && with_next > BLOCK_BYTES
        });
        if is_last {
            let compressed = lz4::block::compress(&block, None, false).map_or(block.len(), |it| it.len());
            // A block is stored as it is unless it shrinks by an eighth.
            total +=
                BYTES_PER_BLOCK + if compressed <= block.len() * 7 / 8 { compressed } else { block.len() };
            block.clear();
            in_block = 0;
        }
    }
    total
}

/// Returns the least room that a leader would have left.
///
/// A leader that gives no figure is of an earlier release, or fails the load's own check of the nodes.
pub async fn check(staged: &[Staged], nodes: &Nodes) -> Result<u64> {
    let mut least_left = u64::MAX;
    for report in nodes.leaders_reports().await {
        let shards = report.replicas.iter().filter_map(|replica| staged.get(usize::from(replica.shard)));
        let tables: u64 = shards.map(|it| it.table_bytes).sum();
        // A tenth more allows for the error of the estimate.
        let (needed, free) = (tables + tables / 10, report.disk_free_bytes.unwrap_or(u64::MAX));
        ensure!(
            needed <= free,
            "the load's tables need at least {} on the disk of {}, which has {} free",
            HumanBytes(needed),
            report.node,
            HumanBytes(free)
        );
        least_left = least_left.min(free - needed);
    }
    Ok(least_left)
}

#[cfg(test)]
mod tests {
    use liana_model::load::chunk::{ChunkWriter, Record};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn size_of(objects: &[(u64, Vec<u8>)]) -> u64 {
        let mut chunk = ChunkWriter::default();
        for (id, data) in objects {
            let data = [b"\x03doc", &data[..]].concat();
            chunk.push(&Record { id: *id, kind: 0, id2: 0, time: 0, data: &data });
        }
        table_bytes(&chunk.take().unwrap()).unwrap()
    }

    #[test]
    fn a_chunk_of_mixed_sizes_takes_what_its_parts_take() {
        let noise = |bytes: u64| Vec::from_iter((0..bytes).map(|n| xxh3_64(&n.to_le_bytes()) as u8));
        for (small, large) in [(vec![0; 900], noise(400_000)), (noise(8), vec![0; 400_000])] {
            let mut objects = Vec::from_iter((1..200).map(|id| (id, small.clone())));
            objects.push((200, large));
            let (whole, parts) = (size_of(&objects), size_of(&objects[..199]) + size_of(&objects[199..]));
            assert!(whole.abs_diff(parts) < parts / 10, "{whole} bytes together, and {parts} apart");
        }
    }
}
