//! A connection's commands whose replies have not been sent, in their order.

use std::collections::VecDeque;

use liana_model::Millis;
use liana_protocol::resp::InvalidBlock;

use super::login::PendingLogin;
use super::ordered::Ordered;
use super::read::Read;
use super::reads::MAX_WINDOW;
use super::{KEPT_ENTRIES, encoded, shrink};
use crate::upstream::code_of;

/// A command that has no answer after this long gets an error. That is after a follower would have given it up.
pub const DEADLINE: Millis = 4800;

#[allow(
    clippy::large_enum_variant,
    reason = "most entries are reads, and a box would cost each an allocation"
)]
pub enum State {
    /// The reply, which waits for those before it.
    Ready(Vec<u8>),
    /// A read with data keeps this state until its reply leaves, since a [bulk load](super::bulk_loads) may start it again.
    Read(Read),
    Ordered(Box<Ordered>),
    Login(Box<PendingLogin>),
    /// The `EXEC` of a block of reads, which are the next `commands` entries. The first `ready` of those have their replies.
    BlockOfReads {
        commands: usize,
        ready: usize,
    },
}

struct Entry {
    state: State,
    arrived_at: Millis,
    /// The memory that the state points to.
    bytes: usize,
    /// The [bulk load](super::bulk_loads) that a read's answers come from.
    load: Option<u64>,
}

impl Entry {
    #[inline]
    fn is_answered(&self) -> bool {
        match &self.state {
            State::Read(read) => read.is_answered(),
            state => matches!(state, State::Ready(_)),
        }
    }

    /// Whether this is an answered read whose answers come from before that load.
    #[inline]
    fn is_outdated_by(&self, load: u64) -> bool {
        self.load.is_some_and(|own| own < load) && self.is_answered()
    }
}

#[derive(Default)]
pub struct Queue {
    entries: VecDeque<Entry>,
    /// The number of the command at the front.
    first: u64,
    /// The latest bulk load among the replies that have left.
    sent_load: u64,
    bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.entries.len() * size_of::<Entry>()
    }

    /// Like [`Queue::bytes`], with the room for further entries.
    pub fn allocated_bytes(&self) -> usize {
        self.bytes + self.entries.capacity() * size_of::<Entry>()
    }

    pub fn shrink(&mut self) {
        shrink(&mut self.entries);
    }

    /// Like [`release_if_empty`](crate::port::release_if_empty) for a buffer.
    pub fn release_if_empty(&mut self) {
        if self.is_empty() && self.entries.capacity() <= KEPT_ENTRIES {
            self.entries = VecDeque::new();
        }
    }

    pub fn front(&self) -> Option<&State> {
        self.entries.front().map(|entry| &entry.state)
    }

    /// The commands that lack an answer, each with the time at which it arrived.
    pub fn unanswered(&self) -> impl Iterator<Item = (&State, Millis)> {
        self.entries.iter().filter(|entry| !entry.is_answered()).map(|entry| (&entry.state, entry.arrived_at))
    }

    /// Returns the command's number.
    #[inline]
    pub fn push(&mut self, state: State, bytes: usize, arrived_at: Millis) -> u64 {
        self.bytes += bytes;
        if self.entries.capacity() == 0 {
            self.entries.reserve_exact(1);
        }
        self.entries.push_back(Entry { state, arrived_at, bytes, load: None });
        self.first + self.len() as u64 - 1
    }

    #[inline]
    pub fn get(&mut self, number: u64) -> Option<&mut State> {
        Some(&mut self.entries.get_mut(number.checked_sub(self.first)? as usize)?.state)
    }

    #[inline]
    pub fn peek(&self, number: u64) -> Option<&State> {
        Some(&self.entries.get(number.checked_sub(self.first)? as usize)?.state)
    }

    pub fn arrived_at(&self, number: u64) -> Millis {
        self.entries[(number - self.first) as usize].arrived_at
    }

    #[inline]
    pub fn set_load(&mut self, number: u64, load: u64) {
        self.entries[(number - self.first) as usize].load = Some(load);
    }

    #[inline]
    pub fn has_load(&self, number: u64) -> bool {
        self.entries[(number - self.first) as usize].load.is_some()
    }

    /// Notes what a command's state now takes, and returns by how much that has grown.
    #[inline]
    pub fn charge(&mut self, number: u64, bytes: usize) -> usize {
        let before = std::mem::replace(&mut self.entries[(number - self.first) as usize].bytes, bytes);
        self.bytes = self.bytes + bytes - before;
        bytes.saturating_sub(before)
    }

    /// Frees the spare room of a read that has been answered, if it waits behind more replies than can be on their way.
    #[inline]
    pub fn trim_if_far_back(&mut self, number: u64) {
        if number - self.first > MAX_WINDOW as u64
            && let Some(State::Read(read)) = self.get(number)
        {
            read.trim();
            let bytes = read.bytes();
            self.charge(number, bytes);
        }
    }

    /// Lets a command's time begin again, unless it has been answered.
    pub fn renew_deadline(&mut self, number: u64, now: Millis) {
        if self.peek(number).is_some() {
            self.entries[(number - self.first) as usize].arrived_at = now;
        }
    }

    /// Whether the command is at the front, or belongs to the block that is.
    pub fn is_in_next_reply(&self, number: u64) -> bool {
        match self.front() {
            Some(&State::BlockOfReads { commands, .. }) => number <= self.first + commands as u64,
            _ => number == self.first,
        }
    }

    /// The size of the answers of the read at the front. For a block it is all that the queue holds.
    pub fn bytes_of_next_reply(&self) -> usize {
        if let Some(State::Read(read)) = self.front() { read.answer_bytes() } else { self.bytes() }
    }

    /// The numbers and ages of the commands that arrived at least that long ago.
    pub fn older_than(&self, least: Millis, now: Millis) -> Vec<(u64, Millis)> {
        let ages = (self.first..).zip(self.entries.iter().map(|entry| now - entry.arrived_at));
        ages.filter(|&(_, age)| age >= least).collect()
    }

    /// Gives a command its reply. The caller must then [release](Queue::release) the replies.
    #[inline]
    pub fn finish(&mut self, number: u64, output: &mut Vec<u8>, write: impl FnOnce(&State, &mut Vec<u8>)) {
        let entry = &mut self.entries[(number - self.first) as usize];
        let mut reply = Vec::new();
        write(&entry.state, if number == self.first { output } else { &mut reply });
        self.bytes = self.bytes - entry.bytes + reply.capacity();
        entry.bytes = reply.capacity();
        (entry.state, entry.load) = (State::Ready(reply), None);
    }

    /// Moves to `output` all the replies that no longer wait for an earlier one. If it comes to a read whose answers are from
    /// an earlier bulk load than a reply that has left, it returns the numbers of all such reads, which must start again.
    #[inline]
    pub fn release(&mut self, output: &mut Vec<u8>) -> Vec<u64> {
        loop {
            match self.front() {
                Some(_) if self.entries[0].is_outdated_by(self.sent_load) => return self.take_outdated(),
                Some(State::Ready(reply)) => output.extend_from_slice(reply),
                Some(State::Read(read)) if read.is_answered() => read.render(output),
                Some(&State::BlockOfReads { commands, ready }) => {
                    if !self.end_block(commands, ready, output) {
                        return Vec::new();
                    }
                }
                _ => return Vec::new(),
            }
            self.pop();
        }
    }

    #[cold]
    fn take_outdated(&mut self) -> Vec<u64> {
        let mut numbers = Vec::new();
        for (number, entry) in (self.first..).zip(&mut self.entries) {
            if entry.is_outdated_by(self.sent_load) {
                entry.load = None;
                numbers.push(number);
            }
        }
        numbers
    }

    fn pop(&mut self) {
        let Entry { bytes, load, .. } = self.entries.pop_front().expect("the caller has seen an entry");
        self.bytes -= bytes;
        self.sent_load = self.sent_load.max(load.unwrap_or(0));
        self.first += 1;
    }

    /// Begins the reply of the block at the front, if all of its commands have their replies. One entry is then left to pop.
    ///
    /// Only a follower can tell that a command is bad, for which it would have refused the block. Reads change nothing, so
    /// it is not too late for that.
    #[cold]
    fn end_block(&mut self, commands: usize, ready: usize, output: &mut Vec<u8>) -> bool {
        let entries = |from: usize| self.entries.iter().skip(1 + from).take(commands - from);
        let ready = ready + entries(ready).take_while(|entry| entry.is_answered()).count();
        if ready < commands {
            self.entries[0].state = State::BlockOfReads { commands, ready };
            return false;
        }
        let mut replies =
            entries(0).filter_map(|it| if let State::Ready(reply) = &it.state { Some(reply) } else { None });
        let Some(cause) = replies.find(|reply| matches!(code_of(reply), Some("ERR" | "NOPERM"))) else {
            output.extend(format!("*{commands}\r\n").bytes());
            return true;
        };
        output.extend(
            [encoded(&InvalidBlock::BadCommand.error(None)).trim_ascii_end(), b": ", &cause[1..]].concat(),
        );
        (0..commands).for_each(|_| self.pop());
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_accounts_for_all_that_it_has_allocated() {
        let mut queue = Queue::default();
        (0..1000).for_each(|_| _ = queue.push(State::Ready(Vec::new()), 0, 0));
        queue.release(&mut Vec::new());
        assert!(queue.allocated_bytes() >= 1000 * size_of::<Entry>());
        queue.shrink();
        assert_eq!(queue.allocated_bytes(), KEPT_ENTRIES * size_of::<Entry>());
    }
}
