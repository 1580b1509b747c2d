//! Bounds the memory that the clients of all workers hold together (`--client-memory`). Each session limits itself,
//! but a thousand sessions at their limits would still exhaust the machine.
//!
//! The first defence is back-pressure. The large clients of a worker divide a part of the worker's share equally. A
//! client that has used its part is no longer read from until some of its commands are answered.
//!
//! Back-pressure cannot shrink replies that a client does not read, or a command that it does not finish sending, so
//! there is also a hard limit. A single worker may use all of it. Once the node is over the limit, each worker that
//! holds more than an equal share frees memory. At least one such worker always exists, and it notices by its next
//! tick.
//!
//! Clients that have not logged in are charged for their TLS buffers too. They have a small part of the share, and are
//! the first to be closed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use slab::Slab;

use super::client::{Client, MemoryUsage};

/// A worker updates the node's total only when its own usage has changed by its share divided by this number, so that
/// threads seldom write to the shared counter.
const PRECISION: usize = 64;
/// Back-pressure never limits a connection to fewer bytes than this.
const MIN_ALLOWANCE: usize = 256 << 10;
/// However small a worker's share is, clients that have not logged in may hold this much, so that they can log in.
const MIN_STRANGERS_BYTES: usize = 1 << 20;

/// A short command can make a plan far larger than this, so such plans are shed before any connection is closed.
const LARGE_PLAN: usize = 64 << 10;

/// One worker's account of its clients' memory.
pub struct MemoryBudget<'a> {
    /// The limit for the whole node, and this worker's equal share of it.
    limit: usize,
    share: usize,
    total: &'a AtomicUsize,
    /// The bytes that this worker's clients hold, and how many of those bytes `total` includes.
    held: usize,
    reported: usize,
    /// The part of `held` that is unused capacity in buffers.
    spare: usize,
    /// How many of this worker's clients hold more than half of [`MIN_ALLOWANCE`], counting their unanswered writes.
    large_clients: usize,
    /// The part of `held` that belongs to clients that have not logged in.
    held_by_strangers: usize,
}

impl<'a> MemoryBudget<'a> {
    pub fn new(limit: usize, workers: usize, total: &'a AtomicUsize) -> MemoryBudget<'a> {
        MemoryBudget {
            limit,
            share: limit / workers,
            total,
            held: 0,
            reported: 0,
            spare: 0,
            large_clients: 0,
            held_by_strangers: 0,
        }
    }

    /// The bytes of unanswered commands that one connection may hold. It may also hold half as many bytes of input.
    #[inline]
    pub fn allowance(&self) -> usize {
        if self.held - self.spare > self.share / 4 * 3 && self.large_clients > 1 {
            return MIN_ALLOWANCE;
        }
        (self.share / 4 / self.large_clients.max(1)).max(MIN_ALLOWANCE)
    }

    /// Near the hard limit, a large client is refused further large replies, so that it need not be disconnected.
    pub fn has_room_for_reply(&self, client: &Client, bytes: usize) -> bool {
        let total = self.total.load(Relaxed) - self.reported + self.held - self.spare;
        total + bytes <= self.limit / 8 * 7 || client.memory.bytes + bytes <= self.limit / 64
    }

    /// Whether some of the clients that have not logged in must be closed.
    pub fn strangers_hold_too_much(&self) -> bool {
        self.held_by_strangers > (self.share / 4).max(MIN_STRANGERS_BYTES)
    }

    /// Recounts one client's memory and enforces the limit. Call it after anything that can make the client grow.
    #[inline]
    pub fn recount_and_enforce(&mut self, clients: &mut Slab<Client>, slab_key: usize) {
        self.recount(&mut clients[slab_key]);
        if self.spare > self.share / 4 {
            self.free_spare_bytes(clients);
        }
        self.enforce(clients);
    }

    /// Frees memory while the limit is exceeded. First all clients give up their spare capacity, and large plans are shed. Then those that have
    /// not logged in are closed. Then the largest client replaces its seen versions with one floor for each shard,
    /// and is disconnected if that is not enough.
    #[inline]
    pub fn enforce(&mut self, clients: &mut Slab<Client>) {
        while self.is_exceeded() {
            self.shrink(clients);
        }
    }

    /// Removes the client's memory from the account.
    pub fn release(&mut self, client: &mut Client) {
        let MemoryUsage { bytes, spare, is_large, is_stranger } = std::mem::take(&mut client.memory);
        self.held -= bytes;
        self.spare -= spare;
        if is_stranger {
            self.held_by_strangers -= bytes;
        }
        if is_large {
            self.large_clients -= 1;
        }
    }

    #[cold]
    fn shrink(&mut self, clients: &mut Slab<Client>) {
        if self.spare > self.share / PRECISION {
            return self.free_spare_bytes(clients);
        }
        let planning = clients.iter_mut().map(|(_, client)| (client.session.largest_plan_bytes(), client));
        if let Some((LARGE_PLAN.., client)) = planning.max_by_key(|it| it.0) {
            client.session.shed_largest_plan();
            return self.recount(client);
        }
        let (_, largest) = clients
            .iter_mut()
            .max_by_key(|(_, Client { memory, .. })| (memory.is_stranger && memory.bytes > 0, memory.bytes))
            .expect("a worker that holds memory has a client");
        if largest.session.collapse_seen_versions() {
            return self.recount(largest);
        }
        if !largest.memory.is_stranger {
            tracing::warn!(
                bytes = largest.memory.bytes,
                "clients hold more than --client-memory; closed the largest"
            );
        }
        self.release(largest);
        largest.disconnect();
    }

    #[cold]
    fn free_spare_bytes(&mut self, clients: &mut Slab<Client>) {
        for (_, client) in clients.iter_mut().filter(|(_, client)| client.memory.spare > 0) {
            client.session.free_spare_bytes();
            self.recount(client);
        }
    }

    #[inline]
    fn recount(&mut self, client: &mut Client) {
        self.release(client);
        let is_stranger = client.session.is_unauthenticated();
        let in_tls = if is_stranger { client.socket.max_buffered_bytes() } else { 0 };
        let used = client.session.bytes() + client.input.bytes() + in_tls;
        let spare = client.session.spare_bytes();
        let is_large = !is_stranger && used + client.session.write_bytes() > MIN_ALLOWANCE / 2;
        client.memory = MemoryUsage { bytes: used + spare, spare, is_large, is_stranger };
        self.held += used + spare;
        self.spare += spare;
        if is_stranger {
            self.held_by_strangers += used + spare;
        }
        if is_large {
            self.large_clients += 1;
        }
    }

    #[inline]
    fn is_exceeded(&mut self) -> bool {
        if self.held.abs_diff(self.reported) > self.share / PRECISION {
            self.total.fetch_add(self.held.wrapping_sub(self.reported), Relaxed);
            self.reported = self.held;
        }
        self.held > self.share && self.total.load(Relaxed) - self.reported + self.held > self.limit
    }
}
