//! Parses the replies and pushes that followers send.

use arrayvec::ArrayVec;
use liana_protocol::resp::{Parsed, ReplyReader, Unreadable};

use super::protocol;
use super::rounds::{Part, ReadIndexes};
use crate::net::Connection;
use crate::op::{Answers, MAX_READS};
use crate::targets::{Failure, ReadReply, Replies};

pub struct ReplyParser {
    takes_tickets: bool,
    answers: Answers,
}

impl ReplyParser {
    pub fn new(takes_tickets: bool) -> ReplyParser {
        ReplyParser { takes_tickets, answers: Answers::default() }
    }

    /// Takes one reply or push from a connection for reads, and gives it to `deliver`.
    pub fn take_read(
        &mut self,
        connection: &mut Connection<Part>,
        connection_id: u64,
        deliver: impl FnOnce(Part, Result<ReadReply, Failure>),
    ) -> Parsed<()> {
        let mut reader = ReplyReader::new(connection.unread());
        let connection_ids = [connection_id; MAX_READS];
        if self.takes_tickets && reader.is_next(b'>')? {
            let (ticket, outcome) = protocol::parse_push(&mut reader, &mut self.answers)?;
            let length = reader.consumed();
            let bytes = &reader.bytes()[..length];
            // The ticket is unknown if another item of its reply failed.
            if let Some(&part) = connection.tickets.get(&ticket) {
                deliver(part, outcome.map(|()| ReadReply { answers: &self.answers, bytes, connection_ids }));
            }
            connection.tickets.remove(&ticket);
            connection.skip(length);
            return Ok(());
        }
        if self.takes_tickets && reader.is_next(b'+')? {
            let _pong = reader.line()?;
            connection.consume(reader.consumed());
            return Ok(());
        }
        let outcome = if self.takes_tickets {
            protocol::parse_reads_or_tickets(&mut reader, &mut self.answers)?
        } else {
            protocol::parse_reads(&mut reader, &mut self.answers)?
        };
        let length = reader.consumed();
        let bytes = &reader.bytes()[..length];
        let part = *connection.reply().ok_or(Unreadable::Malformed)?.0;
        let has_tickets = outcome.is_ok() && !self.answers.tickets.is_empty();
        deliver(part, outcome.map(|()| ReadReply { answers: &self.answers, bytes, connection_ids }));
        if has_tickets {
            let indexes: ArrayVec<_, MAX_READS> = part.indexes.iter().collect();
            for &(at, ticket) in &self.answers.tickets {
                let index = *indexes.get(at).ok_or(Unreadable::Malformed)?;
                connection.tickets.insert(ticket, Part { indexes: ReadIndexes::only(index), ..part });
            }
        }
        connection.consume(length);
        Ok(())
    }
}

/// Takes one reply, ticket or push from a connection for writes.
pub fn take_written(connection: &mut Connection<Part>, replies: &mut impl Replies) -> Parsed<()> {
    take_whole(connection, |write, reader, _| {
        replies.written(write.request_id, protocol::parse_write(reader)?);
        Ok(())
    })
}

/// The same for any command that has at most one ticket. `take` must parse its reply, and is also given the reader's bytes.
pub fn take_whole(
    connection: &mut Connection<Part>,
    take: impl FnOnce(Part, &mut ReplyReader, &[u8]) -> Parsed<()>,
) -> Parsed<()> {
    let bytes = connection.unread();
    let mut reader = ReplyReader::new(bytes);
    if reader.is_next(b'>')? {
        let (_length, _kind, ticket) = (reader.line()?, reader.line()?, reader.integer()?);
        take(*connection.tickets.get(&ticket).ok_or(Unreadable::Malformed)?, &mut reader, bytes)?;
        let length = reader.consumed();
        connection.tickets.remove(&ticket);
        connection.skip(length);
        return Ok(());
    }
    let part = *connection.reply().ok_or(Unreadable::Malformed)?.0;
    let ticket = if reader.is_next(b':')? { Some(reader.integer()?) } else { None };
    if ticket.is_none() {
        take(part, &mut reader, bytes)?;
    }
    connection.consume(reader.consumed());
    if let Some(ticket) = ticket {
        connection.tickets.insert(ticket, part);
    }
    Ok(())
}
