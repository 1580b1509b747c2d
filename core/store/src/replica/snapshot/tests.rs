//! Moves a copy of 100 rows from one engine to another, through the sender's window and the receiver's tables.

use std::sync::Arc;

use bytes::Bytes;
use liana_consensus::timeouts::{SNAPSHOT_ORDER_LEASE, SNAPSHOT_RESUME_WITHIN};
use liana_engine::{CopyPrefix, Engine, MemoryEngine, Read, Space, WriteBatch};
use liana_model::history::HistoryId;
use liana_model::{Key, Millis, Now};
use liana_protocol::peer::raft::{SnapshotChunk, SnapshotOrder};

use super::chunk_write::{ChunkWrite, ChunkWriteResult, OpenTable};
use super::transfer::OutgoingSnapshot;

const LIVE: CopyPrefix = CopyPrefix { shard: 3, copy: 0 };
const SPARE: CopyPrefix = CopyPrefix { shard: 3, copy: 5 };
const APPLIED_INDEX: u64 = 40;
const ORDER: SnapshotOrder =
    SnapshotOrder { history: HistoryId(7), term: 1, nonce: 1, number: 1, to: 2, least_index: 0 };

fn at(steady: Millis) -> Now {
    Now { steady, wall_us: 0 }
}

struct Sender {
    batch: WriteBatch,
    transfer: OutgoingSnapshot,
}

impl Sender {
    fn new() -> Sender {
        let batch = WriteBatch::new(Arc::new(MemoryEngine::default()));
        let mut sender = Sender { batch, transfer: OutgoingSnapshot::new(1, 0, ORDER, at(0)) };
        sender.set_every_row("before");
        sender
    }

    fn set_every_row(&mut self, value: &'static str) {
        for id in 0..100 {
            self.batch.put(Space::Graph, LIVE.item(Key::object(id)), value);
        }
        self.batch.write().unwrap();
    }

    /// Sends up to `count` chunks of about ten rows each.
    fn send(&mut self, count: usize) -> Vec<SnapshotChunk> {
        let read = self.transfer.next_read(&**self.batch.engine(), LIVE, APPLIED_INDEX, count, 200);
        let chunks = read.run().unwrap().chunks.unwrap();
        chunks.into_iter().map(|rows| self.transfer.next_chunk(rows, Default::default(), at(0))).collect()
    }
}

fn write_tables(chunks: &[SnapshotChunk], engine: Arc<MemoryEngine>) -> ChunkWriteResult {
    let write = ChunkWrite {
        snapshot_id: 1,
        engine,
        prefix: SPARE,
        table: OpenTable::default(),
        table_bytes: 500,
        chunks: chunks.iter().map(|chunk| chunk.rows.clone()).collect(),
        ends_snapshot: true,
        view: None,
    };
    write.run().unwrap()
}

#[test]
fn the_receiver_gets_every_row_as_it_was_when_the_transfer_began() {
    let mut sender = Sender::new();
    let mut chunks = sender.send(2);
    sender.set_every_row("after");
    chunks.extend(sender.send(100));
    assert!(chunks.last().unwrap().last);

    let receiver = Arc::new(MemoryEngine::default());
    let written = write_tables(&chunks, receiver.clone());
    assert!(receiver.keys(Space::Graph).is_empty(), "nothing changes until the tables are ingested");
    for table in written.finished_tables {
        receiver.ingest(table).unwrap();
    }
    for id in 0..100 {
        assert_eq!(
            receiver.get(Space::Graph, &SPARE.item(Key::object(id))).unwrap(),
            Some(Bytes::from("before"))
        );
    }
}

#[test]
fn after_a_broken_connection_the_sender_repeats_only_the_unacknowledged_chunks() {
    let mut sender = Sender::new();
    let sent = sender.send(4);
    sender.transfer.acknowledge(2, at(0));

    sender.transfer.rewind();
    assert_eq!(sender.send(2), sent[2..]);
}

#[test]
fn a_transfer_pauses_without_orders_and_a_new_primary_resumes_it_if_its_log_reaches_back() {
    let mut sender = Sender::new();
    sender.send(4);
    sender.transfer.acknowledge(4, at(0));
    let later = at(SNAPSHOT_ORDER_LEASE + 1);
    assert!(sender.transfer.tick(true, later));
    assert!(!sender.transfer.is_active());

    assert!(!sender.transfer.renew(
        1,
        SnapshotOrder { term: 2, least_index: APPLIED_INDEX + 1, ..ORDER },
        later
    ));
    assert!(sender.transfer.renew(1, SnapshotOrder { term: 2, least_index: APPLIED_INDEX, ..ORDER }, later));
    assert_eq!(sender.send(1)[0].number, 4);

    assert!(!sender.transfer.tick(true, at(later.steady + SNAPSHOT_RESUME_WITHIN)));
}

#[test]
fn the_receiver_rejects_chunks_whose_rows_are_out_of_order() {
    let mut chunks = Sender::new().send(2);
    chunks.reverse();
    assert!(write_tables(&chunks, Arc::default()).table.is_none());
}
