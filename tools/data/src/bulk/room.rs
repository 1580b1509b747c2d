//! Refuses a load whose tables would not fit on some leader's disk. A committed load can only be finished, so it would keep the
//! cluster closed until that disk had grown.

use std::io::Write;

use anyhow::{Result, ensure};
use flate2::Compression;
use flate2::write::DeflateEncoder;
use indicatif::HumanBytes;
use liana_admin::ConnectArgs;

use super::staging::Staged;

/// What a record's keys, version and filter take in compressed tables, if it is a link of a long list. Others take less.
const BYTES_PER_RECORD: u64 = 32;
/// This much of each chunk shows how well its data compresses.
const SAMPLE_BYTES: usize = 16 << 10;

/// Estimates the size of a chunk's rows in tables.
pub fn table_bytes(chunk: &[u8], records: usize) -> u64 {
    let sample = &chunk[..chunk.len().min(SAMPLE_BYTES)];
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::fast());
    let compressed =
        encoder.write_all(sample).and_then(|()| encoder.finish()).map_or(sample.len(), |it| it.len());
    // The store's compression is faster and weaker, and its blocks are smaller.
    let data = chunk.len().min(2 * compressed * chunk.len() / sample.len().max(1));
    data as u64 + records as u64 * BYTES_PER_RECORD
}

/// A leader that gives no figure is of an earlier release, or fails the load's own check of the nodes.
pub async fn check(staged: &[Staged], connect: &ConnectArgs) -> Result<()> {
    for report in connect.discover_nodes().await?.leaders_reports().await {
        let shards = report.replicas.iter().filter_map(|replica| staged.get(usize::from(replica.shard)));
        let (needed, free) =
            (shards.map(|it| it.table_bytes).sum(), report.disk_free_bytes.unwrap_or(u64::MAX));
        ensure!(
            needed <= free,
            "the load's tables need about {} on the disk of {}, which has {} free",
            HumanBytes(needed),
            report.node,
            HumanBytes(free)
        );
    }
    Ok(())
}
