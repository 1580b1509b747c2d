//! Lets another follower take over a blocking `XREAD`.
//!
//! A further attempt blocks only for the time that is left. But its `$` would mean a later moment, and so skip changes. So the
//! proxy asks where each of those streams ends, and a further attempt starts there. A write behind the read waits for that.

use liana_model::Millis;
use liana_model::feed::{FeedId, StampedId};
use liana_protocol::resp::{CommandWriter, MAX_BLOCK, Value};

use super::Connection;
use super::queue::State;
use crate::upstream::{Answer, Lane, Tried, Upstream, Waiter};

/// Positions that take longer than this are given up. The read then cannot be sent again.
const WAIT_FOR_POSITIONS: Millis = 500;
/// A read that fails this soon may keep its `$`, as if the network had delayed it.
pub const KEEP_NOW_FOR: Millis = 100;

pub struct BlockingRead {
    words: Vec<Vec<u8>>,
    /// Which word is the time to block, and that time.
    block_at: usize,
    block: Millis,
    positions_asked_at: Option<Millis>,
}

impl BlockingRead {
    /// Returns `None` for any other command. It is for a follower to check the rest.
    pub fn parse(words: &[&[u8]]) -> Option<BlockingRead> {
        if !words[0].eq_ignore_ascii_case(b"XREAD") || words.len() > u16::MAX.into() {
            return None;
        }
        let block_at = 1 + words.iter().position(|word| word.eq_ignore_ascii_case(b"BLOCK"))?;
        let block = match str::from_utf8(words.get(block_at)?).ok()?.parse().ok()? {
            0 => MAX_BLOCK,
            block => MAX_BLOCK.min(block),
        };
        let words = words.iter().map(|word| word.to_vec()).collect();
        Some(BlockingRead { words, block_at, block, positions_asked_at: None })
    }

    pub fn is_from_now(&self) -> bool {
        self.words.iter().any(|word| word == b"$")
    }

    /// The command for a first attempt that begins this late. It blocks for its whole time, as far as its deadline allows.
    pub fn delayed(&mut self, age: Millis) -> Vec<u8> {
        self.block = MAX_BLOCK.min(self.block + age);
        self.resumed(age)
    }

    /// The command for an attempt that begins this long after the read arrived.
    pub fn resumed(&mut self, age: Millis) -> Vec<u8> {
        self.words[self.block_at] = self.block.saturating_sub(age).max(1).to_string().into();
        let mut text = Vec::new();
        CommandWriter::new(&mut text, self.words.len()).words(&self.words);
        text
    }
}

impl Connection {
    /// Whether a write must wait for the positions of earlier reads, which this asks for. If not, it is too late for them.
    pub(super) fn awaits_positions(&mut self, upstream: &mut Upstream) -> bool {
        if upstream.now >= self.intake.arrived_at + WAIT_FOR_POSITIONS {
            self.order.reads_from_now.clear();
        }
        self.ask_for_positions(upstream);
        !self.order.reads_from_now.is_empty()
    }

    pub(super) fn ask_for_positions(&mut self, upstream: &mut Upstream) {
        for number in self.order.reads_from_now.clone() {
            if self.blocking_read(number).positions_asked_at.is_some() {
                continue;
            }
            let Some(follower) = self.follower_for_positions(upstream) else { return };
            let link = upstream.shared_link(follower, self.account(), Lane::Positions);
            let waiter = Waiter { connection: self.id, number, part: None, round: 0 };
            let read = self.blocking_read(number);
            read.positions_asked_at = Some(upstream.now);
            let streams =
                read.words.iter().rev().take_while(|word| !word.eq_ignore_ascii_case(b"STREAMS")).count() / 2;
            for at in (streams..read.words.len()).filter(|&at| read.words[at] == b"$") {
                let out = upstream.links[link].ask(Waiter { part: Some(at as u16), ..waiter });
                CommandWriter::new(out, 4)
                    .words(&["XINFO", "POSITION"])
                    .word(&read.words[at - streams])
                    .word("$");
            }
        }
    }

    /// The read's own follower may have hung already. But `$` comes after the connection's earlier writes, and only that
    /// follower is sure to have the recent ones.
    fn follower_for_positions(&self, upstream: &Upstream) -> Option<usize> {
        let link = &upstream.links[self.private_link.filter(|_| self.own_writes.unanswered.is_empty())?];
        if !self.own_writes.recent().is_empty() {
            return (!link.is_gated()).then_some(link.follower);
        }
        upstream.followers.choose_for_ordered(
            rand::random(),
            None,
            &Tried::from_slice(&[link.follower as u16]),
        )
    }

    /// Takes an answer to `XINFO POSITION`, unless a write has been sent that it might include.
    pub(super) fn take_position(&mut self, answer: &Answer, now: Millis) {
        let Waiter { number, part: Some(at), .. } = answer.waiter else { return };
        if !self.order.reads_from_now.contains(&number) {
            return;
        }
        let read = self.blocking_read(number);
        let end = end_of_stream(&answer.values[0])
            .filter(|_| read.positions_asked_at.is_some_and(|at| now <= at + WAIT_FOR_POSITIONS))
            .inspect(|end| read.words[usize::from(at)] = end.to_string().into());
        if end.is_none() || !read.is_from_now() {
            self.order.reads_from_now.remove(&number);
            self.port.wake();
        }
    }

    fn blocking_read(&mut self, number: u64) -> &mut BlockingRead {
        match self.queue.get(number) {
            Some(State::Ordered(command)) => command.blocking_read.as_mut(),
            _ => None,
        }
        .expect("a read leaves `reads_from_now` when it is answered")
    }
}

fn end_of_stream(mut reply: &[u8]) -> Option<FeedId> {
    let Value::Bulk(position) = Value::take(&mut reply)? else { return None };
    Some(StampedId::parse(&position)?.id)
}
