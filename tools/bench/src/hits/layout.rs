//! Test data of fixed sizes (objects of 250 bytes, and lists of 16 links), and how each kind of server stores it.

use clap::ValueEnum;
use liana_protocol::resp::{CommandWriter, Parsed, ReplyReader, Unreadable};

use crate::graph::{Id, Kind, LinkPosition, LinkType, List, mix};
use crate::op::{Answer, Answers, Query, Read};
use crate::targets::liana::protocol;

pub const LINKS: u64 = 16;
/// The links that a render asks for, and that a blob holds.
pub const SHOWN: u64 = 10;
pub const FULL: LinkType = LinkType::Mentions;
pub const EMPTY: LinkType = LinkType::Comments;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Layout {
    /// One READ
    Liana,
    /// Redis: MGET for the objects, ZREVRANGE WITHSCORES and ZCARD for the lists, pipelined
    SortedSets,
    /// Redis: one MGET of ten values that were serialised beforehand
    Blobs,
}

impl Layout {
    /// Appends the commands that store the item that `read` asks for, and returns their number.
    pub fn store(self, out: &mut Vec<u8>, read: Read) -> u64 {
        let links = |list: List| (0..LINKS).map(move |rank| link(list.id1, rank));
        match (self, read) {
            (Layout::Liana, Read::Object(id)) => {
                CommandWriter::new(out, 4).word("OBJ.PUT").number(id.0).word("post").word(data(id));
            }
            (Layout::Liana, Read::List(list, _)) => {
                for LinkPosition { time, id2 } in links(list) {
                    let command = &mut CommandWriter::new(out, 6);
                    command.word("LINK.ADD").number(list.id1.0).word(FULL.name()).number(id2.0);
                    command.word("TIME").number(time);
                }
                return LINKS;
            }
            (_, Read::Object(id)) => {
                CommandWriter::new(out, 3).word("SET").word(key(b'o', id)).word(data(id));
            }
            (Layout::SortedSets, Read::List(list, _)) => {
                let command = &mut CommandWriter::new(out, 2 + 2 * LINKS as usize);
                command.word("ZADD").word(key(b'l', list.id1));
                links(list)
                    .fold(command, |command, link| command.number(link.time).word(link.id2.0.to_be_bytes()));
            }
            (Layout::Blobs, Read::List(List { id1, .. }, _)) => {
                let command = &mut CommandWriter::new(out, 5);
                command.word("MSET").word(key(b'r', id1)).word(blob(id1)).word(key(b'c', id1)).number(LINKS);
            }
        }
        1
    }

    /// Reads the reply to one command of `store`, and returns whether the command succeeded.
    pub fn stored(self, reply: &mut ReplyReader) -> Parsed<bool> {
        match self {
            Layout::Liana => Ok(protocol::parse_write(reply)?.is_ok()),
            _ => Ok(reply.error()?.is_none() && reply.line().map(|_| true)?),
        }
    }

    /// Appends the commands for `reads`, in which objects must come first.
    pub fn ask(self, out: &mut Vec<u8>, reads: &[Read]) {
        if self == Layout::Liana {
            return protocol::encode_reads(out, reads, b"", None);
        }
        let (values, sets) = reads.split_at(self.values_in(reads));
        if !values.is_empty() {
            let keys = values.iter().map(|read| match read {
                Read::Object(id) => key(b'o', *id),
                Read::List(list, Query::Count) => key(b'c', list.id1),
                Read::List(list, _) => key(b'r', list.id1),
            });
            keys.fold(CommandWriter::new(out, 1 + values.len()).word("MGET"), CommandWriter::word);
        }
        for read in sets {
            let key = key(b'l', read.subject());
            match wanted(read) {
                0 => CommandWriter::new(out, 2).word("ZCARD").word(key),
                links => CommandWriter::new(out, 5)
                    .word("ZREVRANGE")
                    .word(key)
                    .word("0")
                    .number(links - 1)
                    .word("WITHSCORES"),
            };
        }
    }

    /// Reads the replies to `ask`. A wrong answer is reported as malformed.
    pub fn check(self, reply: &mut ReplyReader, reads: &[Read], answers: &mut Answers) -> Parsed<()> {
        if self == Layout::Liana {
            let answered =
                protocol::parse_reads(reply, answers)?.is_ok() && answers.items.len() == reads.len();
            let mut pairs = reads.iter().zip(&answers.items);
            return require(
                answered && pairs.all(|(read, answer)| is_right(read, answer, answers, reply.bytes())),
            );
        }
        let (values, sets) = reads.split_at(self.values_in(reads));
        if !values.is_empty() {
            reply.array_of(values.len() as u64)?;
        }
        for read in values {
            let value = reply.bulk()?;
            require(match read {
                Read::Object(id) => value == data(*id),
                Read::List(_, Query::Count) => is_number(value, LINKS),
                Read::List(list, _) => value == blob(list.id1),
            })?;
        }
        sets.iter().try_for_each(|read| check_sorted_set(reply, read))
    }

    /// How many of the reads Redis answers through `MGET`.
    fn values_in(self, reads: &[Read]) -> usize {
        reads.partition_point(|read| self == Layout::Blobs || matches!(read, Read::Object(_)))
    }
}

fn check_sorted_set(reply: &mut ReplyReader, read: &Read) -> Parsed<()> {
    if wanted(read) == 0 {
        return require(reply.integer()? == LINKS);
    }
    reply.array_of(2 * wanted(read))?;
    (0..wanted(read)).map(|rank| link(read.subject(), rank)).try_for_each(|link| {
        require(reply.bulk()? == link.id2.0.to_be_bytes() && is_number(reply.bulk()?, link.time))
    })
}

fn is_right(read: &Read, answer: &Answer, answers: &Answers, bytes: &[u8]) -> bool {
    let links = answers.links_of(answer).iter().map(|link| link.position);
    match (read, answer) {
        (Read::Object(id), Answer::Object { data: span, .. }) => bytes[span.clone()] == data(*id),
        (Read::List(List { link_type: EMPTY, .. }, _), Answer::List { count, .. }) => *count == 0,
        (Read::List(list, _), Answer::List { count: LINKS, .. }) => {
            links.eq((0..wanted(read)).map(|rank| link(list.id1, rank)))
        }
        _ => false,
    }
}

fn wanted(read: &Read) -> u64 {
    if let Read::List(_, Query::Range { limit, .. }) = read { *limit } else { 0 }
}

pub fn require(right: bool) -> Parsed<()> {
    if right { Ok(()) } else { Err(Unreadable::Malformed) }
}

fn is_number(text: &[u8], number: u64) -> bool {
    text == itoa::Buffer::new().format(number).as_bytes()
}

fn key(kind: u8, id: Id) -> [u8; 5] {
    let [a, b, c, d] = (id.number() as u32).to_be_bytes();
    [kind, a, b, c, d]
}

fn data(id: Id) -> [u8; 250] {
    let words: [[u8; 8]; 32] = std::array::from_fn(|index| mix(id.0, index as u64).to_le_bytes());
    *words.as_flattened().first_chunk().expect("256 bytes hold 250")
}

/// A link, which a blob holds in twelve bytes: an id, and a time in seconds.
fn link(id1: Id, rank: u64) -> LinkPosition {
    let hash = mix(id1.0, rank);
    LinkPosition {
        time: 1_700_000_000 - 1000 * rank - hash % 1000,
        id2: Id::new(Kind::User, hash >> 24 << 4 | rank),
    }
}

fn blob(id1: Id) -> [u8; 12 * SHOWN as usize] {
    let mut blob = [0; 12 * SHOWN as usize];
    for (rank, bytes) in (0..).zip(blob.chunks_mut(12)) {
        let LinkPosition { time, id2 } = link(id1, rank);
        bytes[..8].copy_from_slice(&id2.0.to_be_bytes());
        bytes[8..].copy_from_slice(&(time as u32).to_be_bytes());
    }
    blob
}
