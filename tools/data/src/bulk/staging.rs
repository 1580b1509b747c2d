//! Merges the sorted runs into each shard's chunks on a few threads, and sends those to the shards.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use liana_admin::Nodes;
use liana_model::load::Phase;
use liana_model::load::chunk::ChunkWriter;
use tokio::sync::mpsc;

use super::room;
use super::runs::{Run, merge};
use super::status::Load;
use crate::cluster::Shard;
use crate::progress::Progress;

/// A chunk of this size is one log entry, and one message between replicas.
const CHUNK_BYTES: usize = 256 << 10;
/// Each thread works on one shard, so this many shards take chunks at once.
const MERGING_THREADS: usize = 16;
/// The most bytes that may be unanswered.
const MAX_WINDOW: usize = 32 << 20;
/// A chunk that takes longer than this has waited in a queue, and may soon time out there.
const SLOW_ANSWER: Duration = Duration::from_secs(2);

/// Each check of the leaders' room waits until all chunks are answered, so they must not come too often.
const MIN_ROOM_BETWEEN_CHECKS: u64 = 8 << 20;

/// What one shard has been sent.
#[derive(Clone, Copy, Default)]
pub struct Staged {
    pub chunks: u64,
    pub bytes: u64,
    pub records: u64,
    /// See [`room::table_bytes`].
    pub table_bytes: u64,
}

struct Chunk {
    shard: Shard,
    bytes: Vec<u8>,
    records: usize,
    table_bytes: u64,
}

/// Returns what each shard has been sent. At most `max_in_flight` chunks are unanswered.
///
/// It fails as soon as the tables of what has been sent would not fit. A leader whose disk the chunks had filled could not even
/// abandon the load.
pub async fn stage(
    load: Load<'_>,
    runs: Arc<[Run]>,
    max_in_flight: usize,
    nodes: Option<&Nodes>,
) -> Result<Vec<Staged>> {
    let total_bytes: u64 = runs.iter().map(Run::bytes).sum();
    let progress = Progress::new(total_bytes);
    let mut chunks = start_merging(runs, load.cluster.shards.end);
    let mut staged = vec![Staged::default(); load.cluster.shards.len()];
    let mut in_flight = FuturesUnordered::new();
    // The window grows and shrinks as TCP's does in its slow start, since a command must be answered within seconds.
    let (mut window, mut bytes_in_flight, mut shrunk_at) = (8 * CHUNK_BYTES, 0, Instant::now());
    let mut room_until_check = if nodes.is_some() { 0 } else { u64::MAX };
    loop {
        if let Some(nodes) = nodes.filter(|_| room_until_check == 0 && in_flight.is_empty()) {
            let percent = 100 * progress.bar.position() / total_bytes.max(1);
            let room = room::check(&staged, nodes)
                .await
                .with_context(|| format!("after about {percent}% of the rows"))?;
            room_until_check = MIN_ROOM_BETWEEN_CHECKS.max(room / 2);
        }
        let may_send = room_until_check > 0 && bytes_in_flight < window && in_flight.len() < max_in_flight;
        tokio::select! {
            Some(chunk) = chunks.recv(), if may_send => {
                let chunk: Chunk = chunk?;
                // A chunk is kept in the log and staged, beside its tables.
                room_until_check = room_until_check.saturating_sub(2 * chunk.bytes.len() as u64 + chunk.table_bytes);
                let of_shard = &mut staged[usize::from(chunk.shard)];
                bytes_in_flight += chunk.bytes.len();
                of_shard.bytes += chunk.bytes.len() as u64;
                of_shard.records += chunk.records as u64;
                of_shard.table_bytes += chunk.table_bytes;
                in_flight.push(send(load, of_shard.chunks, chunk));
                of_shard.chunks += 1;
            }
            Some(answer) = in_flight.next() => {
                let (Chunk { bytes, records, .. }, sent_at) = answer?;
                bytes_in_flight -= bytes.len();
                if sent_at.elapsed() < SLOW_ANSWER {
                    window = MAX_WINDOW.min(window + bytes.len());
                } else if sent_at > shrunk_at {
                    (window, shrunk_at) = (CHUNK_BYTES.max(window / 2), Instant::now());
                }
                progress.bar.inc(bytes.len() as u64);
                progress.add_rows(records);
            }
            else => return Ok(staged),
        }
    }
}

async fn send(load: Load<'_>, index: u64, chunk: Chunk) -> Result<(Chunk, Instant)> {
    let (shard, sent_at) = (chunk.shard, Instant::now());
    let phase = load
        .order(shard, ("STAGE", index, &chunk.bytes[..]))
        .await
        .with_context(|| format!("shard {shard}"))?;
    ensure!(phase == Phase::Staging, "shard {shard} takes no more chunks");
    Ok((chunk, sent_at))
}

/// Each shard's chunks come in order. The threads end when the receiver is dropped.
fn start_merging(runs: Arc<[Run]>, shards: Shard) -> mpsc::Receiver<Result<Chunk>> {
    let (sender, receiver) = mpsc::channel(MERGING_THREADS);
    let work = Arc::new((runs, AtomicUsize::new(0)));
    for _ in 0..MERGING_THREADS {
        let (work, sender) = (work.clone(), sender.clone());
        std::thread::spawn(move || {
            let (runs, next) = &*work;
            let own = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            let mut own = own.take_while(|&shard| shard < shards.into());
            // A thread that ended in silence would leave a shard without the rest of its rows.
            let merge_all = || own.try_for_each(|shard| merge_shard(runs, shard as Shard, &sender));
            let merged = std::panic::catch_unwind(std::panic::AssertUnwindSafe(merge_all));
            if let Err(error) = merged.ok().context("a merge has panicked").flatten() {
                _ = sender.blocking_send(Err(error));
            }
        });
    }
    receiver
}

fn merge_shard(runs: &[Run], shard: Shard, sender: &mpsc::Sender<Result<Chunk>>) -> Result<()> {
    let (mut chunk, mut records) = (ChunkWriter::default(), 0);
    let send = |chunk: &mut ChunkWriter, records| match chunk.take() {
        Some(bytes) => {
            let table_bytes = room::table_bytes(&bytes)?;
            sender
                .blocking_send(Ok(Chunk { shard, bytes, records, table_bytes }))
                .ok()
                .context("the load has stopped")
        }
        None => Ok(()),
    };
    merge(runs, shard, |record| {
        records += 1;
        if chunk.push(record) >= CHUNK_BYTES {
            send(&mut chunk, std::mem::take(&mut records))?;
        }
        Ok(())
    })?;
    send(&mut chunk, records)
}
