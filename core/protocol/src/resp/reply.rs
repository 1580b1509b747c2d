//! Writes replies in RESP2 or RESP3.

use liana_model::list::{Link, List};
use liana_model::object::Object;
use liana_model::query::{Query, Selection};

use super::decimal::Line;
use super::error::Error;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

pub struct Reply<'a> {
    out: &'a mut Vec<u8>,
    protocol: Protocol,
}

impl<'a> Reply<'a> {
    pub fn new(out: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Reply { out, protocol }
    }

    /// Answers a query from an item's state. Returns false, having written nothing, if the state does
    /// not hold enough of its list.
    #[inline]
    pub fn answer(&mut self, query: &Query, state: &[u8]) -> bool {
        if matches!(query, Query::Object) {
            self.object(state);
            return true;
        }
        let list = List::decode(state);
        query.select(&list).map(|selection| self.list(query, &list, &selection)).is_some()
    }

    /// Writes every link that the list holds, for an answer that is made in pieces. [`Reply::list_head`] must go before them.
    pub fn links(&mut self, list: &List) {
        self.selection(&Selection::all(list));
    }

    #[inline]
    fn object(&mut self, state: &[u8]) {
        match Object::decode(state) {
            Some(object) => self.raw(b"*3\r\n").integer(object.version).bulk(object.kind).bulk(object.data),
            None => self.nil(),
        };
    }

    #[inline]
    fn list(&mut self, query: &Query, list: &List, selection: &Selection) {
        self.list_head(query, list, selection.len);
        self.selection(selection);
    }

    /// The start of an answer that has this many links.
    #[inline(always)]
    pub fn list_head(&mut self, query: &Query, list: &List, links: u64) {
        Line::append(self.out, |line| {
            let counting = matches!(query, Query::Count);
            line.text(if counting { b"*2\r\n:" } else { b"*3\r\n:" }).number(list.version);
            line.text(b"\r\n:").number(list.count).text(b"\r\n");
            if !counting {
                line.text(b"*").number(links).text(b"\r\n");
            }
        });
    }

    #[inline(always)]
    fn selection(&mut self, selection: &Selection) {
        for Link { position, data } in selection.links() {
            Line::append(self.out, |line| {
                line.text(b"*3\r\n:").number(position.id2).text(b"\r\n:").number(position.time);
                match data.len() as u64 {
                    0 => line.text(b"\r\n$0\r\n\r\n"),
                    length => line.text(b"\r\n$").number(length).text(b"\r\n"),
                };
            });
            if !data.is_empty() {
                self.raw(data).raw(b"\r\n");
            }
        }
    }

    pub fn error(&mut self, error: &Error) -> &mut Self {
        self.raw(b"-").raw(error.code.as_str().as_bytes()).raw(b" ");
        self.out.extend(error.message.bytes().map(|byte| if byte < b' ' { b' ' } else { byte }));
        self.raw(b"\r\n")
    }

    /// Pushes the reply that a ticket stood for.
    pub fn push_ticket_reply(&mut self, ticket: u64, reply: &[u8]) {
        self.raw(b">3\r\n+ticket\r\n").integer(ticket).raw(reply);
    }

    pub fn status(&mut self, status: &str) -> &mut Self {
        self.raw(b"+").raw(status.as_bytes()).raw(b"\r\n")
    }

    #[inline(always)]
    pub fn integer(&mut self, number: u64) -> &mut Self {
        self.line(b':', number)
    }

    pub fn negative(&mut self, magnitude: u64) -> &mut Self {
        self.raw(b":").line(b'-', magnitude)
    }

    #[inline]
    pub fn array(&mut self, length: usize) -> &mut Self {
        self.line(b'*', length as u64)
    }

    pub fn map(&mut self, pairs: usize) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.array(2 * pairs),
            Protocol::Resp3 => self.line(b'%', pairs as u64),
        }
    }

    #[inline(always)]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.line(b'$', bytes.as_ref().len() as u64).raw(bytes.as_ref()).raw(b"\r\n")
    }

    pub fn bulk_or_nil(&mut self, text: Option<&str>) -> &mut Self {
        match text {
            Some(text) => self.bulk(text),
            None => self.nil(),
        }
    }

    pub fn nil(&mut self) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.raw(b"$-1\r\n"),
            Protocol::Resp3 => self.raw(b"_\r\n"),
        }
    }

    #[inline(always)]
    fn line(&mut self, marker: u8, number: u64) -> &mut Self {
        Line::append(
            self.out,
            #[inline(always)]
            |line| _ = line.text(&[marker]).number(number).text(b"\r\n"),
        );
        self
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.out.extend_from_slice(bytes);
        self
    }
}
