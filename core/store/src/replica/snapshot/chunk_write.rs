//! Turns the chunks of an arriving snapshot into tables, away from the store's own thread.
//!
//! The work changes nothing in the engine. It hands finished tables back, and the replica has them ingested only if it
//! still wants the snapshot. So work that outlives its transfer, or its replica, can do no harm.

use std::sync::Arc;

use bytes::Bytes;
use liana_engine::{CopyPrefix, DiskError, Engine, RawKey, Read, Result, Space, Table, TableWriter, keys};
use liana_model::ShardId;
use liana_protocol::peer::raft::PackedRows;

/// The table that is being filled. It passes from one [`ChunkWrite`] to the next.
#[derive(Default)]
pub(super) struct OpenTable {
    writer: Option<Box<dyn TableWriter>>,
    bytes: usize,
    /// The last key of the snapshot that has been written, to this table or an earlier one.
    last_key: RawKey,
}

/// A write of some of a snapshot's chunks into tables, which may run on any thread.
pub struct ChunkWrite {
    pub(super) snapshot_id: u64,
    pub(super) engine: Arc<dyn Engine>,
    /// The prefix of the spare copy.
    pub(super) prefix: CopyPrefix,
    pub(super) table: OpenTable,
    pub(super) table_bytes: usize,
    pub(super) chunks: Vec<PackedRows>,
    pub(super) ends_snapshot: bool,
    /// If this is set, the work first looks for rows of the spare copy in this view. Reading a view waits for the
    /// engine to finish the writes that came before the view.
    pub(super) view: Option<Arc<dyn Read>>,
}

/// The tables that a [`ChunkWrite`] has made, for [`Store::finish_chunk_write`](crate::Store::finish_chunk_write) to
/// ingest.
pub struct ChunkWriteResult {
    pub(crate) shard: ShardId,
    pub(super) snapshot_id: u64,
    /// It is `None` if the chunks were malformed, or their rows were out of order.
    pub(super) table: Option<OpenTable>,
    pub(super) finished_tables: Vec<Table>,
    pub(super) chunks: u64,
    pub(super) spare_had_rows: bool,
}

impl ChunkWrite {
    /// Writes the tables, and may block. A malformed chunk is no error here: it only ends the transfer.
    pub fn run(mut self) -> Result<ChunkWriteResult> {
        let spare_had_rows = self.spare_has_rows()?;
        let chunks = std::mem::take(&mut self.chunks);
        let mut finished_tables = Vec::new();
        let is_valid = self.write_rows(&chunks, &mut finished_tables)?;
        if self.ends_snapshot {
            finished_tables.extend(self.finish_table()?);
        }
        Ok(ChunkWriteResult {
            shard: self.prefix.shard,
            snapshot_id: self.snapshot_id,
            table: if is_valid { Some(self.table) } else { None },
            finished_tables,
            chunks: chunks.len() as u64,
            spare_had_rows,
        })
    }

    /// Returns false at the first row that is malformed, out of order, or outside the copy.
    fn write_rows(&mut self, chunks: &[PackedRows], finished_tables: &mut Vec<Table>) -> Result<bool> {
        let end = self.prefix.all().end;
        for row in chunks.iter().flat_map(PackedRows::iter) {
            let Some((key, value)) = row else { return Ok(false) };
            let key = self.prefix.key(&key);
            if key <= self.table.last_key || key >= end || key.len() > keys::MAX_KEY_BYTES {
                return Ok(false);
            }
            if Space::of_state_key(&key) != Space::of_state_key(&self.table.last_key) {
                finished_tables.extend(self.finish_table()?);
            }
            self.put(key, value)?;
            if self.table.bytes >= self.table_bytes {
                finished_tables.extend(self.finish_table()?);
            }
        }
        Ok(true)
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

    fn spare_has_rows(&mut self) -> Result<bool> {
        self.view.take().map_or(Ok(false), |view| has_rows(&*view, self.prefix))
    }
}

/// Unreadable rows count as rows, so that they are cleared too.
pub(super) fn has_rows(view: &dyn Read, prefix: CopyPrefix) -> Result<bool> {
    let mut has_rows = false;
    let scanned = Space::STATE.into_iter().try_for_each(|space| {
        view.scan(space, keys::borrow(&prefix.all()), &mut |_, _| {
            has_rows = true;
            false
        })
    });
    match scanned {
        Ok(()) => Ok(has_rows),
        Err(DiskError::Damaged(_)) => Ok(true),
        Err(error) => Err(error),
    }
}
