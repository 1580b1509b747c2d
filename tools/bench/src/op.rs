//! Reads, writes and answers, in a form that is independent of the system under test.

use std::ops::Range;

use arrayvec::ArrayVec;

use crate::graph::{Id, LinkPosition, LinkType, List};

/// The most reads in one round of a render.
pub const MAX_READS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Read {
    Object(Id),
    List(List, Query),
}

/// What a read asks of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    Count,
    Range {
        offset: u64,
        limit: u64,
    },
    /// The newest links whose time is at least `low`.
    Since {
        low: u64,
        limit: u64,
    },
    Page {
        after: LinkPosition,
        limit: u64,
    },
    Link(Id),
}

impl Read {
    /// The id whose shard holds the item.
    pub fn subject(&self) -> Id {
        match self {
            Read::Object(id) => *id,
            Read::List(list, _) => list.id1,
        }
    }

    /// A number that identifies the object or list that is read.
    pub fn key(&self) -> u64 {
        match self {
            Read::Object(id) => id.0,
            Read::List(list, _) => list.key(),
        }
    }
}

/// The most steps in a plan.
pub const MAX_STEPS: usize = 10;

/// A whole render, to be sent as one request.
pub type Plan = ArrayVec<Step, MAX_STEPS>;

#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Its id or its id2 is only a guess if there is a ref.
    pub read: Read,
    pub reference: Option<Ref>,
    /// The round of the render from which it comes, and the plan's round, which may be earlier.
    pub group: u8,
    pub round: u8,
}

/// Stands for the id2 of one link of an earlier step's answer.
#[derive(Clone, Copy, Debug)]
pub struct Ref {
    pub step: usize,
    pub offset: usize,
    /// Whether it replaces the read's id2, and not its subject.
    pub is_id2: bool,
}

impl Step {
    /// What the step must have read, given one answer for each step. It is nothing if its ref was empty.
    pub fn read_given(&self, answers: &Answers) -> Option<Read> {
        let Some(Ref { step, offset, is_id2 }) = self.reference else { return Some(self.read) };
        let id = answers.links_of(&answers.items[step]).get(offset)?.position.id2;
        Some(match self.read {
            Read::Object(_) => Read::Object(id),
            Read::List(list, _) if is_id2 => Read::List(list, Query::Link(id)),
            Read::List(list, query) => Read::List(list.link_type.of(id), query),
        })
    }

    /// Whether the reply names the id for which the step was read.
    pub fn names_id(&self) -> bool {
        self.reference.is_some_and(|it| !it.is_id2)
    }
}

/// A write. An object's `stamp` determines its data, so that a reader can tell which write it sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    PutObject { id: Id, stamp: u64 },
    UpdateObject { id: Id, stamp: u64 },
    DeleteObject(Id),
    AddLink(List, LinkPosition),
    DeleteLink(List, Id),
    RetypeLink(List, Id, LinkType),
}

impl Write {
    /// The read that shows whether this write took effect.
    pub fn verifying_read(&self) -> Read {
        match *self {
            Write::PutObject { id, .. } | Write::UpdateObject { id, .. } | Write::DeleteObject(id) => {
                Read::Object(id)
            }
            Write::AddLink(list, LinkPosition { id2, .. })
            | Write::DeleteLink(list, id2)
            | Write::RetypeLink(list, id2, _) => Read::List(list, Query::Link(id2)),
        }
    }
}

/// A range of the buffer in which a reply arrived.
pub type Span = Range<usize>;

#[derive(Clone, Debug)]
pub enum Answer {
    Absent,
    Object {
        version: u64,
        kind: Span,
        data: Span,
    },
    /// `links` is a range of [`Answers::links`].
    List {
        version: u64,
        count: u64,
        links: Range<usize>,
    },
}

#[derive(Clone, Debug)]
pub struct Link {
    pub position: LinkPosition,
    pub data: Span,
}

/// The answers to one round of reads. They point into the reply, and the vectors are reused.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    pub items: Vec<Answer>,
    pub links: Vec<Link>,
    /// The index and the ticket of each item whose answer is still to come.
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
