//! Counts the unanswered writes on a shared link, as its follower does.
//!
//! At its limit, a follower stops reading a link. Writes to a shard that is down would then hold up every other connection's.

use liana_model::Map;

use super::Waiter;
use crate::connection::ConnectionId;

/// That limit while the follower has memory to spare, and when it has many large clients.
const HIGHEST_LIMIT: usize = 8 << 20;
const LOWEST_LIMIT: usize = 128 << 10;
/// Smaller writes always go on a shared link. A burst of them would otherwise open a link for each of thousands of clients.
const LARGE_WRITE: usize = 64 << 10;
/// What a command counts for, beside its text. This also keeps a link below the follower's limit on their number.
const COMMAND_BYTES: usize = 512;

#[derive(Default)]
pub struct WriteLoad {
    /// A write counts until the follower answers it, even if its client has gone.
    writes: Map<(ConnectionId, u64), usize>,
    total: usize,
}

impl WriteLoad {
    pub fn weight(commands: usize, text_bytes: usize) -> usize {
        commands * COMMAND_BYTES + text_bytes
    }

    /// A connection that `is_tied` to the link by earlier writes must wait for those before it can leave, so it may stay longer.
    pub fn admits(&self, weight: usize, is_tied: bool) -> bool {
        weight < LARGE_WRITE || self.total + weight <= if is_tied { HIGHEST_LIMIT } else { LOWEST_LIMIT }
    }

    pub fn has_room_for(&self, weight: usize) -> bool {
        self.total == 0 || self.total + weight <= LOWEST_LIMIT
    }

    pub fn bytes(&self) -> usize {
        self.writes.capacity() * size_of::<((ConnectionId, u64), usize)>()
    }

    pub fn shrink(&mut self) {
        self.writes.shrink_to(2 * self.writes.len());
    }

    pub fn add(&mut self, waiter: Waiter, weight: usize) {
        self.remove(waiter);
        self.writes.insert((waiter.connection, waiter.number), weight);
        self.total += weight;
    }

    pub fn remove(&mut self, waiter: Waiter) {
        self.total -= self.writes.remove(&(waiter.connection, waiter.number)).unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_write_leaves_a_full_link() {
        let load = WriteLoad { total: HIGHEST_LIMIT, ..WriteLoad::default() };
        assert!(load.admits(WriteLoad::weight(1, 1000), false));
        assert!(!load.admits(WriteLoad::weight(1, 500_000), false));
    }
}
