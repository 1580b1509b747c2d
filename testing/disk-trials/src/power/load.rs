//! Concurrent writers, which go on until the power is cut.

use std::fs::File;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rand::Rng;

use crate::client::Client;
use crate::ledger::Ledger;
use crate::workload::Writer;

pub struct Load<'a> {
    pub ledger: Mutex<&'a mut Ledger>,
    /// The size of the large writes, which keep RocksDB flushing. With 0 there are none.
    pub large_bytes: usize,
    /// Set just before the cut. A reply that is seen later may have been sent later, and so promises nothing.
    pub is_cut: AtomicBool,
}

impl Load<'_> {
    pub fn write(&self, writer: &mut Writer, mut client: Client) {
        while !self.is_cut.load(SeqCst) {
            let count = writer.rng.random_range(1..20);
            let writes = match self.large_bytes > 0 && writer.rng.random_bool(0.7) {
                true => vec![writer.large(self.large_bytes)],
                false => writer.batch(count),
            };
            let replies = client.pipeline(writes.iter().map(|write| &write.command));
            let was_in_time = !self.is_cut.load(SeqCst);
            let mut ledger = self.ledger.lock().expect("a writer does not panic");
            for (write, reply) in writes.iter().zip(&replies) {
                for &cell in &write.cells {
                    match was_in_time && reply.is_ok() {
                        true => ledger.record_acknowledged(cell, 0, write.state),
                        false => ledger.record_unacknowledged(cell, write.state),
                    }
                }
            }
            // A write whose outcome is unknown could be overtaken by the next one to the same cell.
            if replies.iter().any(Result::is_err) {
                return;
            }
        }
    }

    /// Commits ext4's journal again and again, as other programs on a machine do. That saves the lengths of files
    /// whose data has not been written, and so leaves logs that end in zeros.
    pub fn commit_the_journal(&self, path: &Path) {
        while !self.is_cut.load(SeqCst) {
            _ = File::create(path).and_then(|file| file.sync_all());
        }
    }
}
