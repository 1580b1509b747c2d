//! A cache partition as all threads see it. [`partitions`](super::partitions) says which thread runs it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use liana_follower::{Input, Partition, PartitionJob, Shared};

use super::mailbox::Queue;
use crate::clock;

/// While any partition has more input queued than this, the network worker stops reading, and TCP's flow control
/// slows the leaders down.
const MAX_INPUT_BYTES: usize = 8 << 20;

/// A partition, and the work that waits for it.
pub struct SharedPartition {
    pub owner: usize,
    pub inputs: Queue<Input>,
    pub input_bytes: AtomicUsize,
    pub jobs: Queue<PartitionJob>,
    pub partition: Mutex<Partition>,
}

impl SharedPartition {
    pub fn new(shared: &Arc<Shared>, number: usize, owner: usize) -> SharedPartition {
        let partition = Mutex::new(Partition::new(shared, number, rand::random(), clock::now()));
        SharedPartition {
            owner,
            inputs: Queue::default(),
            input_bytes: AtomicUsize::new(0),
            jobs: Queue::default(),
            partition,
        }
    }

    pub fn is_full(&self) -> bool {
        self.input_bytes.load(Relaxed) > MAX_INPUT_BYTES
    }

    pub fn lock(&self) -> MutexGuard<'_, Partition> {
        self.partition.lock().expect("a panic ends the process")
    }
}
