//! Refuses a load whose tables would not fit on some leader's disk. A committed load can only be finished, so it would keep the
//! cluster closed until that disk had grown.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanBytes;
use liana_admin::ConnectArgs;
use liana_model::load::chunk::{self, Record};
use xxhash_rust::xxh3::xxh3_64;

use super::staging::Staged;

/// The rows of about this much of each chunk are made and compressed.
const SAMPLE_BYTES: usize = 32 << 10;
/// These describe the tables of the store's graph space, as `server/node/src/disk/rocks/database/tuning.rs` sets them up.
const BLOCK_BYTES: usize = 2 << 10;
const FILTER_BITS_PER_KEY: usize = 10;
/// RocksDB writes every sixteenth key whole, and the others without what they share with the one before.
const RESTART_INTERVAL: usize = 16;
/// A block's checksum, and its entry in the index.
const BYTES_PER_BLOCK: usize = 24;

/// Estimates the size of a chunk's rows in tables.
pub fn table_bytes(chunk: &[u8]) -> Result<u64> {
    let mut records: Vec<_> = chunk::records(chunk).collect::<Option<_>>().context("a chunk is malformed")?;
    let weight = |records: &[Record]| records.iter().map(|it| it.data.len() as u64 + 8).sum::<u64>();
    let (whole, length) = (weight(&records), records.len().div_ceil(chunk.len().div_ceil(SAMPLE_BYTES)));
    // The shards' chunks resemble each other, so a sample from the same place in each could miss a kind of record.
    let start = xxh3_64(chunk) as usize % records.len() / length * length;
    let sample = records[start..].chunks_mut(length).next().context("a chunk is empty")?;
    let tables = liana_state::sample_tables(sample)?;
    let bytes: usize = tables.iter().map(|rows| compressed_size(rows)).sum();
    Ok(bytes as u64 * whole / weight(sample))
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
pub async fn check(staged: &[Staged], connect: &ConnectArgs) -> Result<u64> {
    let mut least_left = u64::MAX;
    for report in connect.discover_nodes().await?.leaders_reports().await {
        let shards = report.replicas.iter().filter_map(|replica| staged.get(usize::from(replica.shard)));
        let tables: u64 = shards.map(|it| it.table_bytes).sum();
        // A tenth more allows for the error of the samples.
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
