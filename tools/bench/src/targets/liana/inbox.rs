//! Parses the replies and pushes that followers send.

use arrayvec::ArrayVec;

use super::protocol;
use super::rounds::{Part, Places};
use crate::net::Pipe;
use crate::net::resp::{Parsed, Reader, Unreadable};
use crate::op::{Answers, MOST_READS};
use crate::targets::{Failure, ReadReply, Replies};

pub struct Inbox {
    takes_tickets: bool,
    answers: Answers,
}

impl Inbox {
    pub fn new(takes_tickets: bool) -> Inbox {
        Inbox { takes_tickets, answers: Answers::default() }
    }

    /// Takes one reply or push from a connection for reads, and gives it to `deliver`.
    pub fn take_read(
        &mut self,
        pipe: &mut Pipe<Part>,
        connection: u64,
        deliver: impl FnOnce(Part, Result<ReadReply, Failure>),
    ) -> Parsed<()> {
        let (mut reader, connections) = (Reader::new(pipe.unread()), [connection; MOST_READS]);
        if self.takes_tickets && reader.is_next(b'>')? {
            let (ticket, outcome) = protocol::parse_push(&mut reader, &mut self.answers)?;
            let (bytes, length) = (&reader.bytes[..reader.at], reader.at);
            // Nobody holds the tickets of a reply in which another item failed.
            if let Some(&part) = pipe.tickets.get(&ticket) {
                deliver(part, outcome.map(|()| ReadReply { answers: &self.answers, bytes, connections }));
            }
            pipe.tickets.remove(&ticket);
            pipe.skip(length);
            return Ok(());
        }
        if self.takes_tickets && reader.is_next(b'+')? {
            let _pong = reader.line()?;
            pipe.consume(reader.at);
            return Ok(());
        }
        let outcome = match self.takes_tickets {
            true => protocol::parse_reads_or_tickets(&mut reader, &mut self.answers)?,
            false => protocol::parse_reads(&mut reader, &mut self.answers)?,
        };
        let (bytes, length) = (&reader.bytes[..reader.at], reader.at);
        let part = *pipe.reply().ok_or(Unreadable::Malformed)?.0;
        let has_tickets = outcome.is_ok() && !self.answers.tickets.is_empty();
        deliver(part, outcome.map(|()| ReadReply { answers: &self.answers, bytes, connections }));
        if has_tickets {
            let places: ArrayVec<_, MOST_READS> = part.places.iter().collect();
            for &(at, ticket) in &self.answers.tickets {
                let place = *places.get(at).ok_or(Unreadable::Malformed)?;
                pipe.tickets.insert(ticket, Part { places: Places::only(place), ..part });
            }
        }
        pipe.consume(length);
        Ok(())
    }
}

/// Takes one reply, ticket or push from a connection for writes.
pub fn take_written(pipe: &mut Pipe<Part>, replies: &mut impl Replies) -> Parsed<()> {
    let mut reader = Reader::new(pipe.unread());
    if reader.is_next(b'>')? {
        let (_length, _kind, ticket) = (reader.line()?, reader.line()?, reader.integer()?);
        let outcome = protocol::parse_write(&mut reader)?;
        replies.written(pipe.tickets.get(&ticket).ok_or(Unreadable::Malformed)?.flight, outcome);
        let length = reader.at;
        pipe.tickets.remove(&ticket);
        pipe.skip(length);
        return Ok(());
    }
    let write = *pipe.reply().ok_or(Unreadable::Malformed)?.0;
    let ticket = if reader.is_next(b':')? { Some(reader.integer()?) } else { None };
    if ticket.is_none() {
        replies.written(write.flight, protocol::parse_write(&mut reader)?);
    }
    pipe.consume(reader.at);
    if let Some(ticket) = ticket {
        pipe.tickets.insert(ticket, write);
    }
    Ok(())
}
