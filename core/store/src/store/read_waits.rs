//! How long a node has been waiting for its reads. Its workers use one disk, so a read that hangs concerns them all.
//!
//! Caches may answer every read for a long time, and an idle node makes none. So the first worker also *probes* the disk.

use super::Store;
use super::read_probe::{NodeReadWaits, Probe, ReadProbe, ReadWait};

impl Store {
    /// Each worker of a node must be given a clone of the same `waits`, and its own number.
    pub fn share_read_waits(&mut self, waits: NodeReadWaits, worker: usize) {
        self.read_wait = ReadWait { node: waits, worker, ..ReadWait::default() };
    }

    /// Must be called after each flush. Call [`Store::finish_read_probe`] when the probe has run.
    pub fn start_read_probe(&mut self) -> Option<ReadProbe> {
        let Probe::Due = self.read_wait.probe else { return None };
        self.read_wait.probe = Probe::Running { ticks: 0 };
        Some(ReadProbe(self.batch.engine().clone()))
    }

    /// Tells the store that the disk has answered its probe.
    pub fn finish_read_probe(&mut self) {
        self.read_wait.probe = Probe::Finished;
    }

    /// Must be called on each tick. Returns the longest wait of any worker.
    pub(super) fn count_read_wait(&mut self, is_heartbeat: bool) -> u64 {
        let ReadWait { own, probe, node, worker } = &mut self.read_wait;
        let reads = self.prefetches.unfinished_reads();
        let mut wait = own.tick(reads.start, reads.end);
        match probe {
            Probe::Finished if is_heartbeat && *worker == 0 => *probe = Probe::Due,
            Probe::Running { ticks } => {
                *ticks += 1;
                wait = wait.max(*ticks);
            }
            Probe::Finished | Probe::Due => {}
        }
        let mut waits = node.0.lock().expect("nothing panics while it holds the lock");
        if waits.len() <= *worker {
            waits.resize(*worker + 1, 0);
        }
        waits[*worker] = wait;
        waits.iter().copied().max().unwrap_or(0)
    }
}
