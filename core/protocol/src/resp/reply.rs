//! Writes replies in RESP2 or RESP3.

use liana_model::Version;
use liana_model::list::{Link, List};
use liana_model::object::Object;
use liana_model::query::{Query, Selection};

use super::decimal::LineWriter;
use super::error::Error;

/// The version of RESP that a connection speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// What a connection speaks until it sends `HELLO 3`.
    #[default]
    Resp2,
    /// Adds maps, a type for nil, and push messages.
    Resp3,
}

/// Appends replies to a connection's output. Its methods can be chained.
pub struct Reply<'a> {
    out: &'a mut Vec<u8>,
    protocol: Protocol,
}

impl<'a> Reply<'a> {
    /// Writes to the end of `out`.
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Reply { out, protocol }
    }

    /// Answers a query from an item's state. Returns false, and writes nothing, if the state holds too little of its
    /// list. An absent object is nil, unless `absent_at` gives a version of its shard to report with it.
    #[inline(always)]
    pub fn answer(&mut self, query: &Query, state: &[u8], absent_at: Option<Version>) -> bool {
        if matches!(query, Query::Object) {
            self.object(state, absent_at);
            return true;
        }
        let list = List::decode(state);
        let Some(selection) = query.select(&list) else { return false };
        self.list(query, &list, &selection);
        true
    }

    /// Writes every link that the state holds, for an answer that is built from pages. [`Reply::list_head`] must come
    /// first.
    pub fn links(&mut self, list: &List) {
        self.selection(&Selection::all(list));
    }

    /// Answers a read of an object from its state, as [`Reply::answer`] does.
    #[inline]
    pub fn object(&mut self, state: &[u8], absent_at: Option<Version>) {
        match (Object::decode(state), absent_at) {
            (Some(object), _) => {
                let Object { version, kind, data } = object;
                LineWriter::append(self.out, |line| {
                    line.text(b"*3\r\n:")
                        .number(version)
                        .text(b"\r\n$")
                        .count(kind.len() as u64)
                        .text(b"\r\n");
                });
                self.raw(kind).raw(b"\r\n").bulk(data)
            }
            (None, Some(version)) => self.raw(b"*3\r\n").integer(version).nil().nil(),
            (None, None) => self.nil(),
        };
    }

    /// Answers a query of a list with the links that it has selected.
    #[inline]
    pub fn list(&mut self, query: &Query, list: &List, selection: &Selection) {
        self.list_head(query, list, selection.len);
        self.selection(selection);
    }

    /// Writes the start of a list's answer, which must be followed by this many links, unless the query only counts them.
    #[inline(always)]
    pub fn list_head(&mut self, query: &Query, list: &List, links: u64) {
        LineWriter::append(self.out, |line| {
            let counting = matches!(query, Query::Count);
            line.text(if counting { b"*2\r\n:" } else { b"*3\r\n:" }).number(list.version);
            line.text(b"\r\n:").count(list.count).text(b"\r\n");
            if !counting {
                let kind = if matches!(query, Query::Since { .. }) { b":" } else { b"*" };
                line.text(kind).count(links).text(b"\r\n");
            }
        });
    }

    #[inline(always)]
    fn selection(&mut self, selection: &Selection) {
        for Link { position, data } in selection.links() {
            LineWriter::append(self.out, |line| {
                line.text(b"*3\r\n:").number(position.id2).text(b"\r\n:").number(position.time);
                match data.len() as u64 {
                    0 => line.text(b"\r\n$0\r\n\r\n"),
                    length => line.text(b"\r\n$").count(length).text(b"\r\n"),
                };
            });
            if !data.is_empty() {
                self.raw(data).raw(b"\r\n");
            }
        }
    }

    /// Writes an error. Control characters become spaces, so that a message cannot break the framing.
    pub fn error(&mut self, error: &Error) -> &mut Self {
        self.raw(b"-").raw(error.code.as_str().as_bytes()).raw(b" ");
        self.out.extend(error.message.bytes().map(|byte| if byte < b' ' { b' ' } else { byte }));
        self.raw(b"\r\n")
    }

    /// Writes the push message that delivers the reply for which a ticket was sent.
    pub fn push_ticket_reply(&mut self, ticket: u64, reply: &[u8]) {
        self.raw(b">3\r\n+ticket\r\n").integer(ticket).raw(reply);
    }

    /// Writes the reply to `HELLO`, for the client with this id.
    pub fn hello(&mut self, client: u64, mode: &str) {
        let protocol = if self.protocol == Protocol::Resp3 { 3 } else { 2 };
        self.map(7).bulk("server").bulk("liana").bulk("version").bulk(env!("CARGO_PKG_VERSION"));
        self.bulk("proto").integer(protocol).bulk("id").integer(client);
        self.bulk("mode").bulk(mode).bulk("role").bulk("master").bulk("modules").array(0);
    }

    /// Writes a simple string, such as `OK`.
    pub fn status(&mut self, status: &str) -> &mut Self {
        self.raw(b"+").raw(status.as_bytes()).raw(b"\r\n")
    }

    /// Writes an integer that is not negative.
    #[inline(always)]
    pub fn integer(&mut self, number: u64) -> &mut Self {
        self.line(b':', number)
    }

    /// Writes the negative integer with this magnitude.
    pub fn negative(&mut self, magnitude: u64) -> &mut Self {
        self.raw(b":").line(b'-', magnitude)
    }

    /// Starts an array, which must be followed by `length` values.
    #[inline]
    pub fn array(&mut self, length: usize) -> &mut Self {
        self.length(b'*', length)
    }

    /// Starts a map, which must be followed by `pairs` keys and values. In RESP2, it is a flat array.
    pub fn map(&mut self, pairs: usize) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.array(2 * pairs),
            Protocol::Resp3 => self.line(b'%', pairs as u64),
        }
    }

    /// Writes a string that may hold any bytes.
    #[inline(always)]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.length(b'$', bytes.as_ref().len()).raw(bytes.as_ref()).raw(b"\r\n")
    }

    /// Writes the string, or nil if there is none.
    pub fn bulk_or_nil(&mut self, text: Option<&str>) -> &mut Self {
        match text {
            Some(text) => self.bulk(text),
            None => self.nil(),
        }
    }

    /// Writes the connection's form of nil.
    pub fn nil(&mut self) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.raw(b"$-1\r\n"),
            Protocol::Resp3 => self.raw(b"_\r\n"),
        }
    }

    /// Writes the nil that Redis gives in place of an array.
    pub fn nil_array(&mut self) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.raw(b"*-1\r\n"),
            Protocol::Resp3 => self.nil(),
        }
    }

    #[inline(always)]
    fn line(&mut self, marker: u8, number: u64) -> &mut Self {
        LineWriter::append(
            self.out,
            #[inline(always)]
            |line| _ = line.text(&[marker]).number(number).text(b"\r\n"),
        );
        self
    }

    #[inline(always)]
    fn length(&mut self, marker: u8, length: usize) -> &mut Self {
        LineWriter::append(
            self.out,
            #[inline(always)]
            |line| _ = line.text(&[marker]).count(length as u64).text(b"\r\n"),
        );
        self
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.out.extend_from_slice(bytes);
        self
    }
}
