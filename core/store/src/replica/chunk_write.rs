//! Turns the chunks of an arriving snapshot into tables, away from the store's own thread.
//!
//! The work changes nothing in the engine. It hands finished tables back, and the replica has them ingested only if it
//! still wants the snapshot. So work that outlives its transfer, or its replica, can do no harm.

use std::sync::Arc;

use bytes::Bytes;
use liana_model::ShardId;
use liana_protocol::peer::raft::PackedRows;

use crate::engine::keys::RawKey;
use crate::engine::{CopyPrefix, DiskError, Engine, Read, Result, Space, Table, TableWriter};

/// The state that is kept from one write of chunks to the next.
#[derive(Default)]
pub(super) struct OpenTable {
    writer: Option<Box<dyn TableWriter>>,
    bytes: usize,
    /// The last key that has been written of the whole snapshot.
    last_key: RawKey,
}

pub struct ChunkWrite {
    /// Tells this snapshot from every other that the node has received.
    pub(super) receipt: u64,
    pub(super) engine: Arc<dyn Engine>,
    pub(super) area: CopyPrefix,
    pub(super) table: OpenTable,
    pub(super) table_bytes: usize,
    pub(super) chunks: Vec<PackedRows>,
    /// The last of the chunks ends the snapshot.
    pub(super) is_last: bool,
    /// If set, the work first finds out whether the area has rows in this view. That waits for the engine to finish the
    /// writes before the view.
    pub(super) view: Option<Arc<dyn Read>>,
}

pub struct ChunkWriteResult {
    pub(crate) shard: ShardId,
    pub(super) receipt: u64,
    /// `None` if the chunks were malformed, or their rows were out of order.
    pub(super) table: Option<OpenTable>,
    pub(super) finished: Vec<Table>,
    pub(super) chunks: u64,
    pub(super) area_had_rows: bool,
}

impl ChunkWrite {
    pub fn run(mut self) -> Result<ChunkWriteResult> {
        let (area_had_rows, mut finished) = (self.area_has_rows()?, Vec::new());
        let chunks = std::mem::take(&mut self.chunks);
        let (mut is_valid, end) = (true, self.area.all().end);
        for row in chunks.iter().flat_map(PackedRows::iter) {
            let row = row.map(|(key, value)| (self.area.key(&key), value));
            let Some((key, value)) = row.filter(|(key, _)| self.is_next(key) && *key < end) else {
                is_valid = false;
                break;
            };
            self.put(key, value)?;
            if self.table.bytes >= self.table_bytes {
                finished.extend(self.finish_table()?);
            }
        }
        if self.is_last {
            finished.extend(self.finish_table()?);
        }
        let (shard, receipt, chunks) = (self.area.shard, self.receipt, chunks.len() as u64);
        let table = is_valid.then_some(self.table);
        Ok(ChunkWriteResult { shard, receipt, table, finished, chunks, area_had_rows })
    }

    fn is_next(&self, key: &RawKey) -> bool {
        *key > self.table.last_key && key.len() <= CopyPrefix::LONGEST_KEY
    }

    fn put(&mut self, key: RawKey, value: Bytes) -> Result<()> {
        self.table.bytes += key.len() + value.len();
        self.table.last_key = key.clone();
        self.table.writer.get_or_insert_with(|| self.engine.table_writer()).put(key, value)
    }

    fn finish_table(&mut self) -> Result<Option<Table>> {
        self.table.bytes = 0;
        self.table.writer.take().map(TableWriter::finish).transpose()
    }

    fn area_has_rows(&mut self) -> Result<bool> {
        let (Some(view), keys) = (self.view.take(), self.area.all()) else { return Ok(false) };
        let mut has_rows = false;
        let scanned = view.scan(Space::Graph, &keys.start[..]..&keys.end[..], &mut |_, _| {
            has_rows = true;
            false
        });
        match scanned {
            Err(DiskError::Damaged(_)) => Ok(true),
            scanned => scanned.map(|()| has_rows),
        }
    }
}
