//! Liana's commands and replies.

use liana_protocol::resp::{CommandWriter, Parsed, ReplyReader, Unreadable};

use crate::graph::{Id, LinkPosition, List, Payloads};
use crate::op::{Answer, Answers, Link, Query, Read, Write};
use crate::targets::{Failure, WriteReply, WriteSession};

/// Sent first on a connection, so that its hits do not wait behind its misses.
pub const TAKE_TICKETS: &[u8] = b"*2\r\n$5\r\nHELLO\r\n$1\r\n3\r\n*2\r\n$6\r\nCLIENT\r\n$7\r\nTICKETS\r\n";

pub const PING: &[u8] = b"*1\r\n$4\r\nPING\r\n";

#[derive(Clone, Copy, Default)]
pub struct ReadOptions<'a> {
    pub token: &'a [u8],
    pub priority: Option<u64>,
    pub is_fresh: bool,
    /// The number of the last bulk load.
    pub load: Option<u64>,
}

pub fn encode_reads(out: &mut Vec<u8>, reads: &[Read], token: &[u8], priority: Option<u64>) {
    encode_reads_with(out, reads.iter(), ReadOptions { token, priority, ..ReadOptions::default() });
}

pub fn encode_reads_with<'r>(
    out: &mut Vec<u8>,
    reads: impl Iterator<Item = &'r Read> + Clone,
    ReadOptions { token, priority, is_fresh, load }: ReadOptions,
) {
    let words = |read: &Read| match read {
        Read::Object(_) => 2,
        Read::List(_, Query::Count) => 3,
        Read::List(_, Query::Link(_)) => 4,
        Read::List(_, Query::Range { .. }) => 5,
        Read::List(_, Query::Since { .. } | Query::Page { .. }) => 6,
    };
    let pairs =
        usize::from(!token.is_empty()) + usize::from(priority.is_some()) + usize::from(load.is_some());
    let options = 2 * pairs + usize::from(is_fresh);
    let command = &mut CommandWriter::new(out, 1 + reads.clone().map(words).sum::<usize>() + options);
    command.word("READ");
    for read in reads {
        match *read {
            Read::Object(id) => command.word("OBJ").number(id.0),
            Read::List(list, Query::Count) => on_list(command, "COUNT", list),
            Read::List(list, Query::Link(id2)) => on_list(command, "LINK", list).number(id2.0),
            Read::List(list, Query::Range { offset, limit }) => {
                on_list(command, "RANGE", list).number(offset).number(limit)
            }
            Read::List(list, Query::Since { low, limit }) => {
                on_list(command, "TIMERANGE", list).number(i64::MAX as u64).number(low).number(limit)
            }
            Read::List(list, Query::Page { after, limit }) => {
                on_list(command, "PAGE", list).number(after.time).number(after.id2.0).number(limit)
            }
        };
    }
    if !token.is_empty() {
        command.word("SESSION").word(token);
    }
    if is_fresh {
        command.word("FRESH");
    }
    if let Some(load) = load {
        command.word("LOAD").number(load);
    }
    if let Some(priority) = priority {
        command.word("PRIORITY").number(priority);
    }
}

pub fn encode_write(out: &mut Vec<u8>, write: Write, session: Option<WriteSession>, payloads: &Payloads) {
    let words = match write {
        Write::DeleteObject(_) => 2,
        Write::UpdateObject { .. } => 3,
        Write::PutObject { .. } | Write::DeleteLink(..) => 4,
        Write::RetypeLink(..) => 5,
        Write::AddLink(..) => 8,
    };
    let command = &mut CommandWriter::new(out, words + session.map_or(0, |_| 4));
    match write {
        Write::PutObject { id, stamp } => {
            let (stamp, body) = payloads.object(id, stamp);
            command.word("OBJ.PUT").number(id.0).word(id.kind().name()).joined(&[&stamp, body])
        }
        Write::UpdateObject { id, stamp } => {
            let (stamp, body) = payloads.object(id, stamp);
            command.word("OBJ.UPDATE").number(id.0).joined(&[&stamp, body])
        }
        Write::DeleteObject(id) => command.word("OBJ.DEL").number(id.0),
        Write::AddLink(list, link) => {
            on_list(command, "LINK.ADD", list).number(link.id2.0).word("TIME").number(link.time);
            command.word("DATA").word(payloads.link(list.id1, link))
        }
        Write::DeleteLink(list, id2) => on_list(command, "LINK.DEL", list).number(id2.0),
        Write::RetypeLink(list, id2, to) => {
            on_list(command, "LINK.RETYPE", list).number(id2.0).word(to.name())
        }
    };
    if let Some(session) = session {
        command.word("SESSION").word(session.token).word("ONCE").number(session.once);
    }
}

#[inline]
fn on_list<'c, 'o>(command: &'c mut CommandWriter<'o>, word: &str, list: List) -> &'c mut CommandWriter<'o> {
    command.word(word).number(list.id1.0).word(list.link_type.name())
}

/// Reads the reply to `READ` into `answers`. An error in any item fails the round.
pub fn parse_reads<'a>(
    reply: &mut ReplyReader<'a>,
    answers: &mut Answers,
) -> Parsed<Result<(), Failure<'a>>> {
    answers.clear();
    let outcome = parse_reads_or_tickets(reply, answers)?;
    if answers.tickets.is_empty() { Ok(outcome) } else { Err(Unreadable::Malformed) }
}

/// Like [`parse_reads`], on a connection with tickets. A ticket leaves a placeholder in `answers`.
pub fn parse_reads_or_tickets<'a>(
    reply: &mut ReplyReader<'a>,
    answers: &mut Answers,
) -> Parsed<Result<(), Failure<'a>>> {
    if let Some(message) = reply.error()? {
        return Ok(Err(Failure::Refused(message)));
    }
    answers.clear();
    (0..reply.array()?).try_fold(Ok(()), |outcome, _| Ok(parse_item(reply, answers)?.and(outcome)))
}

/// Reads the push that answers a ticket into `answers`. Returns the ticket too.
pub fn parse_push<'a>(
    push: &mut ReplyReader<'a>,
    answers: &mut Answers,
) -> Parsed<(u64, Result<(), Failure<'a>>)> {
    answers.clear();
    let (_length, _kind, ticket) = (push.line()?, push.line()?, push.integer()?);
    if push.is_next(b':')? { Err(Unreadable::Malformed) } else { Ok((ticket, parse_item(push, answers)?)) }
}

#[inline]
fn parse_item<'a>(reply: &mut ReplyReader<'a>, answers: &mut Answers) -> Parsed<Result<(), Failure<'a>>> {
    if let Some(message) = reply.error()? {
        return Ok(Err(Failure::Refused(message)));
    }
    let answer = if reply.is_next(b':')? {
        answers.tickets.push((answers.items.len(), reply.integer()?));
        Answer::Absent
    } else {
        parse_answer(reply, &mut answers.links)?
    };
    answers.items.push(answer);
    Ok(Ok(()))
}

fn parse_answer(reply: &mut ReplyReader, links: &mut Vec<Link>) -> Parsed<Answer> {
    if reply.nil()? {
        return Ok(Answer::Absent);
    }
    let fields = reply.array()?;
    let version = reply.integer()?;
    if fields == 3 && reply.bytes().get(reply.consumed()) == Some(&b'$') {
        return Ok(Answer::Object { version, kind: reply.span()?, data: reply.span()? });
    }
    let count = reply.integer()?;
    let first = links.len();
    let returned = match fields {
        2 => 0,
        3 => reply.array()?,
        _ => return Err(Unreadable::Malformed),
    };
    for _ in 0..returned {
        reply.array_of(3)?;
        let position = LinkPosition { id2: Id(reply.integer()?), time: reply.integer()? };
        links.push(Link { position, data: reply.span()? });
    }
    Ok(Answer::List { version, count, links: first..links.len() })
}

pub fn parse_write<'a>(reply: &mut ReplyReader<'a>) -> Parsed<Result<WriteReply<'a>, Failure<'a>>> {
    if let Some(message) = reply.error()? {
        return Ok(Err(Failure::Refused(message)));
    }
    reply.array_of(3)?;
    reply.integer()?;
    Ok(Ok(WriteReply { version: reply.integer()?, token: reply.bulk()? }))
}
