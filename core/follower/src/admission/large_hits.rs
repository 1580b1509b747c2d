//! Queues the large hits that an iteration has no time to copy. Their connections are served round-robin.

use std::collections::VecDeque;

use liana_model::Map;

use crate::job::{ClientId, ReadJob};

/// An answer of this size takes longer to copy than to look up.
pub const LARGE_ANSWER: usize = 16 << 10;

/// A connection is in `round_robin` exactly if it has a queue, and no queue is empty.
#[derive(Default)]
pub struct LargeHits {
    queues: Map<ClientId, VecDeque<Box<ReadJob>>>,
    round_robin: VecDeque<ClientId>,
    len: usize,
}

impl LargeHits {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, read: Box<ReadJob>) {
        let queue = self.queues.entry(read.client).or_default();
        if queue.is_empty() {
            self.round_robin.push_back(read.client);
        }
        queue.push_back(read);
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<Box<ReadJob>> {
        let client = self.round_robin.pop_front()?;
        let queue = self.queues.get_mut(&client).expect("a scheduled client has a queue");
        let read = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&client);
        } else {
            self.round_robin.push_back(client);
        }
        self.len -= 1;
        read
    }

    pub fn take_if(&mut self, is_taken: impl Fn(&ReadJob) -> bool) -> Vec<Box<ReadJob>> {
        let mut taken = Vec::new();
        for client in std::mem::take(&mut self.round_robin) {
            for read in self.queues.remove(&client).expect("a scheduled client has a queue") {
                self.len -= 1;
                if is_taken(&read) { taken.push(read) } else { self.push(read) }
            }
        }
        taken
    }
}
