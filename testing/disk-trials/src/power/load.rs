//! Concurrent writers, which run until the power is cut.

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
    /// The size of the large writes, which keep RocksDB flushing. A size of 0 means no large writes.
    pub large_bytes: usize,
    /// Set just before the power is cut. A reply that arrives later may have been sent after the cut, so it
    /// does not count as an acknowledgment.
    pub is_cut: AtomicBool,
}

impl Load<'_> {
    pub fn write(&self, writer: &mut Writer, mut client: Client) {
        while !self.is_cut.load(SeqCst) {
            let count = writer.rng.random_range(1..20);
            let writes = if self.large_bytes > 0 && writer.rng.random_bool(0.7) {
                vec![writer.large(self.large_bytes)]
            } else {
                writer.batch(count)
            };
            let replies = client.pipeline(writes.iter().map(|write| &write.command));
            let was_in_time = !self.is_cut.load(SeqCst);
            let mut ledger = self.ledger.lock().expect("a writer does not panic");
            for (write, reply) in writes.iter().zip(&replies) {
                for &register in &write.registers {
                    if was_in_time && reply.is_ok() {
                        ledger.record_acknowledged(register, 0, write.state);
                    } else {
                        ledger.record_unacknowledged(register, write.state);
                    }
                }
            }
            // Stop after an error. A write with an unknown outcome could take effect after the next write to
            // its register.
            if replies.iter().any(Result::is_err) {
                return;
            }
        }
    }

    /// Forces repeated commits of ext4's journal, as other programs on a machine would. A commit saves the
    /// lengths of files whose data has not been written yet, so the cut leaves logs that end in zeros.
    pub fn commit_the_journal(&self, path: &Path) {
        while !self.is_cut.load(SeqCst) {
            _ = File::create(path).and_then(|file| file.sync_all());
        }
    }
}
