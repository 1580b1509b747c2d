//! A connection's commands whose replies have not been sent, in their order.

use std::collections::VecDeque;

use liana_model::Millis;
use liana_protocol::resp::{Error, InvalidBlock};

use super::encoded;
use super::login::PendingLogin;
use super::ordered::Ordered;
use super::read::Read;
use crate::upstream::code_of;

/// A command that has no answer after this long gets an error. That is after a follower would have given it up.
pub const DEADLINE: Millis = 4800;
const KEPT_ENTRIES: usize = 8;

pub enum State {
    /// The reply, which waits for those before it.
    Ready(Vec<u8>),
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
    fn load_before(&self, other: u64) -> Option<u64> {
        self.load.filter(|&load| load < other)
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

    pub fn shrink(&mut self) {
        self.entries.shrink_to(KEPT_ENTRIES.max(2 * self.len()));
    }

    pub fn front(&self) -> Option<&State> {
        self.entries.front().map(|entry| &entry.state)
    }

    /// Returns the command's number.
    #[inline]
    pub fn push(&mut self, state: State, bytes: usize, arrived_at: Millis) -> u64 {
        self.bytes += bytes;
        self.entries.push_back(Entry { state, arrived_at, bytes, load: None });
        self.first + self.len() as u64 - 1
    }

    #[inline]
    pub fn get(&mut self, number: u64) -> Option<&mut State> {
        Some(&mut self.entries.get_mut(number.checked_sub(self.first)? as usize)?.state)
    }

    pub fn arrived_at(&self, number: u64) -> Millis {
        self.entries[(number - self.first) as usize].arrived_at
    }

    #[inline]
    pub fn set_load(&mut self, number: u64, load: u64) {
        self.entries[(number - self.first) as usize].load = Some(load);
    }

    /// Notes that a command's state has grown.
    pub fn charge(&mut self, number: u64, bytes: usize) {
        self.entries[(number - self.first) as usize].bytes += bytes;
        self.bytes += bytes;
    }

    /// The numbers and ages of the commands that arrived at least that long ago.
    pub fn older_than(&self, least: Millis, now: Millis) -> Vec<(u64, Millis)> {
        let ages = (self.first..).zip(self.entries.iter().map(|entry| now - entry.arrived_at));
        ages.filter(|&(_, age)| age >= least).collect()
    }

    /// Gives a command its reply, and moves to `output` all the replies that no longer wait for an earlier one.
    #[inline]
    pub fn finish(&mut self, number: u64, output: &mut Vec<u8>, write: impl FnOnce(&State, &mut Vec<u8>)) {
        let entry = &mut self.entries[(number - self.first) as usize];
        let mut reply = Vec::new();
        let leaves_now = number == self.first && entry.load_before(self.sent_load).is_none();
        write(&entry.state, if leaves_now { output } else { &mut reply });
        self.bytes = self.bytes - entry.bytes + reply.capacity();
        entry.bytes = reply.capacity();
        entry.state = State::Ready(reply);
        loop {
            match self.front() {
                Some(State::Ready(reply)) => match self.entries[0].load_before(self.sent_load) {
                    Some(load) => output.extend(encoded(&Error::other_load(load))),
                    None => output.extend_from_slice(reply),
                },
                Some(&State::BlockOfReads { commands, ready }) => {
                    if !self.end_block(commands, ready, output) {
                        return;
                    }
                }
                _ => return,
            }
            self.pop();
        }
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
        let replies = |from: usize| {
            let states = self.entries.iter().skip(1 + from).take(commands - from).map(|entry| &entry.state);
            states.map_while(|state| if let State::Ready(reply) = state { Some(reply) } else { None })
        };
        let ready = ready + replies(ready).count();
        if ready < commands {
            self.entries[0].state = State::BlockOfReads { commands, ready };
            return false;
        }
        let Some(cause) = replies(0).find(|reply| matches!(code_of(reply), Some("ERR" | "NOPERM"))) else {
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
