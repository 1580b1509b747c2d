//! The probe and the counters that show [how long reads wait](super::read_waits).

use std::sync::{Arc, Mutex};

use liana_consensus::election::disk_waits::Wait;
use liana_engine::Engine;

/// For each worker of a node, how many ticks it has waited for its prefetches or its probe.
#[derive(Clone, Default)]
pub struct NodeReadWaits(pub(super) Arc<Mutex<Vec<u64>>>);

/// One worker's wait, and its place among the node's.
#[derive(Default)]
pub(super) struct ReadWait {
    pub(super) own: Wait,
    pub(super) probe: Probe,
    pub(super) node: NodeReadWaits,
    pub(super) worker: usize,
}

#[derive(Default)]
pub(super) enum Probe {
    #[default]
    Finished,
    Due,
    Running {
        ticks: u64,
    },
}

/// A read that only tests the disk, to be run on any thread.
pub struct ReadProbe(pub(super) Arc<dyn Engine>);

impl ReadProbe {
    /// Blocks until the disk has answered.
    pub fn run(self) {
        self.0.probe_read();
    }
}
