//! Reads, writes and answers, in a form that belongs to no server.

use std::ops::Range;

use crate::graph::{Id, LinkType, List, Position};

/// In one round.
pub const MOST_READS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Read {
    Object(Id),
    List(List, Query),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    Count,
    Range { offset: u64, limit: u64 },
    Since { low: u64, limit: u64 },
    Page { after: Position, limit: u64 },
    Link(Id),
}

impl Read {
    pub fn subject(&self) -> Id {
        match self {
            Read::Object(id) => *id,
            Read::List(list, _) => list.id1,
        }
    }

    /// Names the object or list that is read.
    pub fn key(&self) -> u64 {
        match self {
            Read::Object(id) => id.0,
            Read::List(list, _) => list.key(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    PutObject { id: Id, stamp: u64 },
    UpdateObject { id: Id, stamp: u64 },
    DeleteObject(Id),
    AddLink(List, Position),
    DeleteLink(List, Id),
    RetypeLink(List, Id, LinkType),
}

impl Write {
    /// The read that shows whether this write took effect.
    pub fn witness(&self) -> Read {
        match *self {
            Write::PutObject { id, .. } | Write::UpdateObject { id, .. } | Write::DeleteObject(id) => {
                Read::Object(id)
            }
            Write::AddLink(list, Position { id2, .. })
            | Write::DeleteLink(list, id2)
            | Write::RetypeLink(list, id2, _) => Read::List(list, Query::Link(id2)),
        }
    }
}

/// A stretch of the bytes that a reply arrived in.
pub type Span = Range<usize>;

#[derive(Clone, Debug)]
pub enum Answer {
    Absent,
    Object {
        version: u64,
        kind: Span,
        data: Span,
    },
    /// `links` is a stretch of [`Answers::links`].
    List {
        version: u64,
        count: u64,
        links: Range<usize>,
    },
}

#[derive(Clone, Debug)]
pub struct Link {
    pub position: Position,
    pub data: Span,
}

/// The answers to one round of reads. They point into the reply, and the vectors are reused.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    pub items: Vec<Answer>,
    pub links: Vec<Link>,
    /// The items that are still to come: each one's place, and its ticket.
    pub tickets: Vec<(usize, u64)>,
}

impl Answers {
    pub fn clear(&mut self) {
        self.items.clear();
        self.links.clear();
        self.tickets.clear();
    }

    pub fn links_of(&self, answer: &Answer) -> &[Link] {
        match answer {
            Answer::List { links, .. } => &self.links[links.clone()],
            _ => &[],
        }
    }
}
