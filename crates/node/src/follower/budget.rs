//! Bounds what the clients of all workers hold between them. Each session limits itself, but a thousand at their limits would
//! still exhaust the machine.
//!
//! One worker may use the whole limit. Once the node is past it, each worker that holds more than an equal share gives memory
//! back. There is always such a worker, and it notices by its next tick.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use slab::Slab;

use super::client::Client;

/// A worker adds to the node's total when it is out by this fraction of its share, so that threads seldom touch the total.
const ERROR_ONE_IN: usize = 64;

pub struct Budget<'a> {
    limit: usize,
    share: usize,
    total: &'a AtomicUsize,
    /// By this worker's clients, and how much of that the total counts.
    held: usize,
    reported: usize,
}

impl<'a> Budget<'a> {
    pub fn new(limit: usize, workers: usize, total: &'a AtomicUsize) -> Budget<'a> {
        Budget { limit, share: limit / workers, total, held: 0, reported: 0 }
    }

    /// To be called after anything that can make that client grow.
    #[inline]
    pub fn weigh(&mut self, clients: &mut Slab<Client>, place: usize) {
        self.count(&mut clients[place]);
        self.enforce(clients);
    }

    /// Past the limit, the largest clients give up their records, and are closed if that is not enough.
    #[inline]
    pub fn enforce(&mut self, clients: &mut Slab<Client>) {
        while self.is_exceeded() {
            let (_, largest) = clients.iter_mut().max_by_key(|(_, client)| client.held).expect("one is held");
            if largest.session.collapse_record() {
                self.count(largest);
                continue;
            }
            tracing::warn!(
                bytes = largest.held,
                "clients hold more than --client-memory; closed the largest"
            );
            self.release(largest);
            largest.expel();
        }
    }

    pub fn release(&mut self, client: &mut Client) {
        self.held -= std::mem::take(&mut client.held);
    }

    #[inline]
    fn count(&mut self, client: &mut Client) {
        self.release(client);
        client.held = client.session.bytes() + client.intake.bytes();
        self.held += client.held;
    }

    #[inline]
    fn is_exceeded(&mut self) -> bool {
        if self.held.abs_diff(self.reported) > self.share / ERROR_ONE_IN {
            self.total.fetch_add(self.held.wrapping_sub(self.reported), Relaxed);
            self.reported = self.held;
        }
        self.held > self.share && self.total.load(Relaxed) - self.reported + self.held > self.limit
    }
}
