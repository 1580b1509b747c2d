//! Joins the outlines from a primary with the entries from a [relay](super::relay). Either may come first.

use std::collections::VecDeque;

use bytes::Bytes;
use liana_model::{Millis, Now};
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::timeouts::RELAY_EXPIRY;

/// Neither queue holds more than this, beyond its first item. Raft sends again what is dropped.
const MAX_BYTES: usize = 4 << 20;

type Entries = Vec<(u64, Bytes)>;

pub fn digest(entries: &Entries) -> [u8; 8] {
    let add = |earlier: u64, (term, data): &(u64, Bytes)| xxh3_64_with_seed(data, earlier ^ term);
    entries.iter().fold(0, add).to_le_bytes()
}

#[derive(Default)]
pub struct Outlines {
    /// The first outline that lacks its entries, and all that the primary has sent since. An outline has a digest.
    messages: Queue<(RaftMessage, Option<[u8; 8]>)>,
    /// The relayed entries whose outlines have not had their turn, with their digests.
    supplies: Queue<(Entries, [u8; 8])>,
    /// The primary has been told that these messages are waiting.
    is_reported: bool,
}

impl Outlines {
    /// The term of the messages that are waiting, if any are.
    pub fn term(&self) -> Option<u64> {
        self.first().map(|message| message.term)
    }

    fn first(&self) -> Option<&RaftMessage> {
        self.messages.items.front().map(|first| &first.value.0)
    }

    pub fn push(&mut self, message: RaftMessage, digest: Option<[u8; 8]>, now: Now) {
        self.is_reported &= self.first().is_some();
        self.messages.push(size_of_entries(&message.entries), (message, digest), now);
    }

    pub fn supply(&mut self, entries: Entries, now: Now) {
        let digest = digest(&entries);
        self.supplies.push(size_of_entries(&entries), (entries, digest), now);
    }

    /// Raft would reject an append that overtook another, and a successor must have the log before it campaigns. But once the
    /// primary has gone back in its log, it sends all that is waiting again.
    pub fn pass_or_queue(&mut self, message: RaftMessage, now: Now) -> Option<RaftMessage> {
        match (message.kind, self.first()) {
            (RaftMessageKind::Append, Some(first)) if message.index <= first.index => self.discard_messages(),
            (RaftMessageKind::Append | RaftMessageKind::TimeoutNow, Some(_)) => {
                self.push(message, None, now);
                return None;
            }
            _ => {}
        }
        Some(message)
    }

    pub fn take_completed(&mut self) -> Option<RaftMessage> {
        let Some(wanted) = self.messages.items.front()?.value.1 else { return Some(self.messages.pop()?.0) };
        let place = self.supplies.items.iter().position(|supply| fits(supply.value.1, wanted))?;
        // Entries come in the order of their outlines, so the earlier ones have been sent directly instead.
        let (entries, _) = (0..=place).filter_map(|_| self.supplies.pop()).last()?;
        Some(RaftMessage { entries, ..self.messages.pop()?.0 })
    }

    /// The index after which entries are missing, the first time that they have been awaited for this long.
    pub fn newly_late(&mut self, patience: Millis, now: Now) -> Option<u64> {
        let first = self.messages.items.front().filter(|first| now.since(first.came_at) >= patience)?;
        (!std::mem::replace(&mut self.is_reported, true)).then_some(first.value.0.index)
    }

    pub fn expire(&mut self, now: Now) {
        if self.messages.has_expired(now) {
            self.discard_messages();
        }
        while self.supplies.has_expired(now) {
            self.supplies.pop();
        }
    }

    pub fn discard_messages(&mut self) {
        self.messages = Queue::default();
    }
}

fn fits(supplied: [u8; 8], wanted: [u8; 8]) -> bool {
    fail::fail_point!("outline-takes-any-entries", |_| true);
    supplied == wanted
}

fn size_of_entries(entries: &Entries) -> usize {
    size_of::<RaftMessage>() + entries.iter().map(|(_, data)| data.len()).sum::<usize>()
}

/// A queue that drops what would take it beyond [`MAX_BYTES`].
struct Queue<T> {
    items: VecDeque<Item<T>>,
    bytes: usize,
}

struct Item<T> {
    value: T,
    bytes: usize,
    came_at: Millis,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Queue<T> {
    fn push(&mut self, bytes: usize, value: T, now: Now) {
        if self.items.is_empty() || self.bytes + bytes <= MAX_BYTES {
            self.bytes += bytes;
            self.items.push_back(Item { value, bytes, came_at: now.steady });
        }
    }

    fn pop(&mut self) -> Option<T> {
        let item = self.items.pop_front()?;
        self.bytes -= item.bytes;
        Some(item.value)
    }

    fn has_expired(&self, now: Now) -> bool {
        self.items.front().is_some_and(|first| now.since(first.came_at) >= RELAY_EXPIRY)
    }
}
