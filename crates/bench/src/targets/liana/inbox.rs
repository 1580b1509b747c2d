//! Makes whole rounds of the replies and pushes that followers send.

use arrayvec::ArrayVec;

use super::gathering::{Gatherings, Part};
use super::protocol;
use crate::net::Pipe;
use crate::net::resp::{Parsed, Reader, Unreadable};
use crate::op::{Answers, MOST_READS};
use crate::targets::{ReadReply, Replies};

pub struct Inbox {
    takes_tickets: bool,
    pub gatherings: Gatherings,
    answers: Answers,
}

impl Inbox {
    pub fn new(takes_tickets: bool) -> Inbox {
        Inbox { takes_tickets, gatherings: Gatherings::default(), answers: Answers::default() }
    }

    /// Takes one reply or push.
    pub fn take(&mut self, pipe: &mut Pipe<Part>, connection: u64, replies: &mut impl Replies) -> Parsed<()> {
        let (mut reader, connections) = (Reader::new(pipe.unread()), [connection; MOST_READS]);
        if self.takes_tickets && reader.is_next(b'>')? {
            let (ticket, outcome) = protocol::parse_push(&mut reader, &mut self.answers)?;
            let (bytes, length) = (&reader.bytes[..reader.at], reader.at);
            // Nobody holds the tickets of a reply in which another item failed.
            if let Some(part) = pipe.tickets.get(&ticket) {
                let reply = outcome.map(|()| ReadReply { answers: &self.answers, bytes, connections });
                self.gatherings.add(part, reply, replies);
            }
            pipe.tickets.remove(&ticket);
            pipe.skip(length);
            return Ok(());
        }
        let outcome = match self.takes_tickets {
            true => protocol::parse_reads_or_tickets(&mut reader, &mut self.answers)?,
            false => protocol::parse_reads(&mut reader, &mut self.answers)?,
        };
        let (bytes, length) = (&reader.bytes[..reader.at], reader.at);
        let reply = outcome.map(|()| ReadReply { answers: &self.answers, bytes, connections });
        match (pipe.reply().ok_or(Unreadable::Malformed)?.0, reply) {
            (part, Ok(reply)) if !self.answers.tickets.is_empty() => {
                let later: ArrayVec<_, MOST_READS> = self.gatherings.add_early(part.clone(), reply).collect();
                pipe.tickets.extend(later);
            }
            (part, reply) => self.gatherings.add(part, reply, replies),
        }
        pipe.consume(length);
        Ok(())
    }
}
