//! Bounds what the clients of all workers hold between them. Each session limits itself, but a thousand at their limits would
//! still exhaust the machine.
//!
//! The first defence is back-pressure. The connections that hold much divide part of the worker's share equally. One that has
//! its part is no longer read from, and takes no more commands until some are answered.
//!
//! That cannot shrink replies which a client does not read, or a command which it does not finish. So there is a hard limit
//! too. One worker may use all of it. Once the node is past it, each worker that holds more than an equal share gives memory
//! back. There is always such a worker, and it notices by its next tick.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use slab::Slab;

use super::client::{Charge, Client};

/// A worker adds to the node's total when the total is wrong by this fraction of its share, so that threads seldom touch the total.
const ERROR_ONE_IN: usize = 64;
/// A connection that holds less than this is never held back.
const LITTLE: usize = 256 << 10;

pub struct Budget<'a> {
    limit: usize,
    share: usize,
    total: &'a AtomicUsize,
    /// The bytes that this worker's clients hold, and how many of them the total counts.
    held: usize,
    reported: usize,
    /// How much of it is only spare room in buffers.
    spare: usize,
    /// How many of this worker's clients hold more than a little, their unanswered writes included.
    large_clients: usize,
}

impl<'a> Budget<'a> {
    pub fn new(limit: usize, workers: usize, total: &'a AtomicUsize) -> Budget<'a> {
        Budget { limit, share: limit / workers, total, held: 0, reported: 0, spare: 0, large_clients: 0 }
    }

    /// How much a connection may hold in commands that are not yet answered. It may hold half as much again in input.
    #[inline]
    pub fn allowance(&self) -> usize {
        if self.held - self.spare > self.share / 4 * 3 && self.large_clients > 1 {
            return LITTLE;
        }
        (self.share / 4 / self.large_clients.max(1)).max(LITTLE)
    }

    /// Near the hard limit, a connection that holds much is refused further large replies, which is better than to be closed.
    pub fn has_room_for_reply(&self, client: &Client, bytes: usize) -> bool {
        let total = self.total.load(Relaxed) - self.reported + self.held - self.spare;
        total + bytes <= self.limit / 8 * 7 || client.charge.bytes + bytes <= self.limit / 64
    }

    /// To be called after anything that can make that client grow.
    #[inline]
    pub fn weigh(&mut self, clients: &mut Slab<Client>, place: usize) {
        self.count(&mut clients[place]);
        if self.spare > self.share / 4 {
            self.free_spare_bytes(clients);
        }
        self.enforce(clients);
    }

    /// Past the limit, the clients give up their spare room. Then the largest give up their records, and are closed if that
    /// is not enough.
    #[inline]
    pub fn enforce(&mut self, clients: &mut Slab<Client>) {
        while self.is_exceeded() {
            self.shrink(clients);
        }
    }

    pub fn release(&mut self, client: &mut Client) {
        let Charge { bytes, spare, is_large } = std::mem::take(&mut client.charge);
        self.held -= bytes;
        self.spare -= spare;
        self.large_clients -= usize::from(is_large);
    }

    #[cold]
    fn shrink(&mut self, clients: &mut Slab<Client>) {
        if self.spare > self.share / ERROR_ONE_IN {
            return self.free_spare_bytes(clients);
        }
        let (_, largest) =
            clients.iter_mut().max_by_key(|(_, client)| client.charge.bytes).expect("one is held");
        if largest.session.collapse_seen_versions() {
            return self.count(largest);
        }
        tracing::warn!(
            bytes = largest.charge.bytes,
            "clients hold more than --client-memory; closed the largest"
        );
        self.release(largest);
        largest.expel();
    }

    #[cold]
    fn free_spare_bytes(&mut self, clients: &mut Slab<Client>) {
        for (_, client) in clients.iter_mut().filter(|(_, client)| client.charge.spare > 0) {
            client.session.free_spare_bytes();
            self.count(client);
        }
    }

    #[inline]
    fn count(&mut self, client: &mut Client) {
        self.release(client);
        let (used, spare) = (client.session.bytes() + client.intake.bytes(), client.session.spare_bytes());
        let is_large = used + client.session.write_bytes() > LITTLE / 2;
        client.charge = Charge { bytes: used + spare, spare, is_large };
        self.held += used + spare;
        self.spare += spare;
        self.large_clients += usize::from(is_large);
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
