//! Liana's commands and replies.

use arrayvec::ArrayVec;
use liana_protocol::resp::{CommandWriter, Parsed, ReplyReader, Unreadable};

use crate::graph::{Id, LinkPosition, List, Payloads};
use crate::op::{Answer, Answers, Link, MAX_STEPS, Plan, Query, Read, Ref, Write};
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
    options: ReadOptions,
) {
    let command =
        &mut CommandWriter::new(out, 1 + reads.clone().map(words_of).sum::<usize>() + options.words());
    command.word("READ");
    reads.for_each(|read| encode_item(command, read, None));
    options.encode(command);
}

pub fn encode_plan(out: &mut Vec<u8>, plan: &Plan, options: ReadOptions) {
    let words: usize = plan.iter().map(|step| words_of(&step.read)).sum();
    let command = &mut CommandWriter::new(out, 1 + words + options.words());
    command.word("PLAN");
    plan.iter().for_each(|step| encode_item(command, &step.read, step.reference));
    options.encode(command);
}

fn words_of(read: &Read) -> usize {
    match read {
        Read::Object(_) => 2,
        Read::List(_, Query::Count) => 3,
        Read::List(_, Query::Link(_)) => 4,
        Read::List(_, Query::Range { .. }) => 5,
        Read::List(_, Query::Since { .. } | Query::Page { .. }) => 6,
    }
}

#[inline]
fn encode_item(command: &mut CommandWriter, read: &Read, reference: Option<Ref>) {
    let id = |command: &mut CommandWriter, id: Id, is_id2| match reference {
        Some(Ref { step, offset, is_id2: its }) if its == is_id2 => {
            let (mut first, mut second) = (itoa::Buffer::new(), itoa::Buffer::new());
            command
                .joined(&["@", first.format(step + 1), ":", second.format(offset), ":1"].map(str::as_bytes));
        }
        _ => _ = command.number(id.0),
    };
    let Read::List(list, query) = *read else { return id(command.word("OBJ"), read.subject(), false) };
    let (keyword, numbers): (_, &[u64]) = match query {
        Query::Count => ("COUNT", &[]),
        Query::Link(_) => ("LINK", &[]),
        Query::Range { offset, limit } => ("RANGE", &[offset, limit]),
        Query::Since { low, limit } => ("TIMERANGE", &[i64::MAX as u64, low, limit]),
        Query::Page { after, limit } => ("PAGE", &[after.time, after.id2.0, limit]),
    };
    id(command.word(keyword), list.id1, false);
    command.word(list.link_type.name());
    numbers.iter().for_each(|&number| _ = command.number(number));
    if let Query::Link(id2) = query {
        id(command, id2, true);
    }
}

impl ReadOptions<'_> {
    fn words(&self) -> usize {
        let pairs = [!self.token.is_empty(), self.priority.is_some(), self.load.is_some()];
        2 * pairs.into_iter().map(usize::from).sum::<usize>() + usize::from(self.is_fresh)
    }

    #[inline]
    fn encode(self, command: &mut CommandWriter) {
        let ReadOptions { token, priority, is_fresh, load } = self;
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

/// Reads the reply to a plan into `answers`, with a placeholder for a step that read nothing. Returns the id that the reply
/// names for each step. An error in any step fails the plan.
pub fn parse_plan<'a>(
    reply: &mut ReplyReader<'a>,
    plan: &Plan,
    answers: &mut Answers,
) -> Parsed<Result<ArrayVec<Option<Id>, MAX_STEPS>, Failure<'a>>> {
    if let Some(message) = reply.error()? {
        return Ok(Err(Failure::Refused(message)));
    }
    answers.clear();
    reply.array_of(plan.len() as u64)?;
    let (mut ids, mut outcome) = (ArrayVec::new(), Ok(()));
    for step in plan {
        let mut id = None;
        if step.names_id() && !reply.is_next(b'-')? {
            match reply.array()? {
                0 => {
                    answers.items.push(Answer::Absent);
                    ids.push(None);
                    continue;
                }
                1 => id = Some(Id(reply.array_of(2).and_then(|()| reply.integer())?)),
                _ => return Err(Unreadable::Malformed),
            }
        }
        ids.push(id);
        outcome = outcome.and(parse_item(reply, answers)?);
    }
    if answers.tickets.is_empty() { Ok(outcome.map(|()| ids)) } else { Err(Unreadable::Malformed) }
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
