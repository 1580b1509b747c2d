//! Lets another follower take over a blocking `XREAD`.
//!
//! A further attempt blocks only for the time that is left. But its `$` would mean a later moment, and so skip the writes that the
//! connection has pipelined behind the read. So the first such write waits while the proxy asks where each of those streams ends,
//! and a further attempt starts there.

use liana_model::Millis;
use liana_model::feed::FeedId;
use liana_protocol::resp::{CommandWriter, MAX_BLOCK, Value};

use super::Connection;
use super::queue::State;
use crate::upstream::{Answer, Lane, Upstream, Waiter};

/// A write waits no longer than this for the positions. The read before it then cannot be sent again.
const WAIT_FOR_POSITIONS: Millis = 500;

pub struct BlockingRead {
    words: Vec<Vec<u8>>,
    /// Which word is the time to block, and that time.
    block_at: usize,
    block: Millis,
    has_asked_for_positions: bool,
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
        Some(BlockingRead { words, block_at, block, has_asked_for_positions: false })
    }

    pub fn is_from_now(&self) -> bool {
        self.words.iter().any(|word| word == b"$")
    }

    /// The command for a further attempt, which begins this long after the read arrived.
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
        if self.order.reads_from_now.is_empty() {
            return false;
        }
        // `$` also comes after the connection's earlier writes.
        if self.own_writes.unanswered.is_empty()
            && let Some(link) =
                self.private_link.map(|link| &upstream.links[link]).filter(|link| !link.is_gated())
        {
            let link = upstream.shared_link(link.follower, self.account(), Lane::Positions);
            for number in self.order.reads_from_now.clone() {
                let waiter = Waiter { connection: self.id, number, part: None, round: 0 };
                let read = self.blocking_read(number);
                if std::mem::replace(&mut read.has_asked_for_positions, true) {
                    continue;
                }
                let streams =
                    read.words.iter().rev().take_while(|word| !word.eq_ignore_ascii_case(b"STREAMS")).count()
                        / 2;
                for at in (streams..read.words.len()).filter(|&at| read.words[at] == b"$") {
                    let out = upstream.links[link].ask(Waiter { part: Some(at as u16), ..waiter });
                    CommandWriter::new(out, 3).words(&["XINFO", "STREAM"]).word(&read.words[at - streams]);
                }
            }
        }
        true
    }

    /// Takes an answer to `XINFO STREAM`, unless a write has been sent that it might include.
    pub(super) fn take_position(&mut self, answer: &Answer) {
        let Waiter { number, part: Some(at), .. } = answer.waiter else { return };
        if !self.order.reads_from_now.contains(&number) {
            return;
        }
        let read = self.blocking_read(number);
        let end = end_of_stream(&answer.values[0])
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

/// After a recovery or a bulk load, the oldest position that works can be later than the last entry.
fn end_of_stream(mut info: &[u8]) -> Option<FeedId> {
    let info = Value::take(&mut info)?;
    let ends = info.parts().chunks(2).filter_map(|field| match field {
        [Value::Bulk(name), Value::Bulk(id)]
            if matches!(&name[..], b"last-generated-id" | b"max-deleted-entry-id") =>
        {
            FeedId::parse(id, 0)
        }
        _ => None,
    });
    ends.max()
}
