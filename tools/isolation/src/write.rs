//! The workload's writes, what they name, and their words in RESP.

use serde::{Deserialize, Serialize};

use crate::history::Ack;

/// An id's place among the contest's ids, which are in rising order.
pub type Id = usize;
/// A command's name and arguments.
pub type Words = Vec<String>;

/// The most ids of one contest.
pub const MAX_IDS: usize = 8;
/// Every link of a [`Kind::Member`] list is added with this `LIMIT`.
pub const GROUP_LIMIT: usize = 2;

/// A link type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Kind::inverse` says all there is")]
pub enum Kind {
    Likes,
    LikedBy,
    Friend,
    Member,
    MemberOf,
    Tag,
    Pin,
}

/// One side of a link: its `id1`, type and `id2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link(pub Id, pub Kind, pub Id);

/// What one change sets or deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are the contract's")]
pub enum Key {
    Object(Id),
    Link(Link),
}

/// What has a version, and can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are the contract's")]
pub enum Item {
    Object(Id),
    List(Id, Kind),
}

/// A write or a check. No two have the same `data`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are the contract's")]
pub enum Write {
    Put { id: Id, data: String, if_version: Option<u64>, ttl: Option<u64> },
    Update { id: Id, data: String, if_version: Option<u64> },
    Merge { id: Id, data: String },
    Delete { id: Id },
    Purge { id: Id },
    CheckObject { id: Id, exists: bool },
    CheckVersion { id: Id, version: u64 },
    Add { link: Link, time: u64, data: String, if_absent: bool, limit: Option<usize>, keep: Option<usize> },
    Increment { link: Link, delta: i64 },
    Unlink { link: Link },
    Retype { link: Link, to: Kind },
    CheckLink { link: Link, exists: bool },
    Clear { id: Id, kind: Kind },
}

macro_rules! words {
    ($($word:expr),*) => { vec![$($word.to_string()),*] };
}
pub(crate) use words;

/// The commands that define the link types.
pub fn definitions() -> Vec<Words> {
    let define = |kind: Kind| {
        let inverse = kind.inverse().map(|inverse| words!["INVERSE", inverse.name()]);
        [words!["LINK.DEFINE", kind.name()], inverse.unwrap_or_default()].concat()
    };
    [Kind::Likes, Kind::Friend, Kind::Member, Kind::Tag, Kind::Pin].map(define).into()
}

impl Kind {
    /// Every type.
    pub const ALL: [Kind; 7] =
        [Kind::Likes, Kind::LikedBy, Kind::Friend, Kind::Member, Kind::MemberOf, Kind::Tag, Kind::Pin];

    /// The type's name in the cluster, which no application is likely to have.
    pub fn name(self) -> &'static str {
        match self {
            Kind::Likes => "contest_likes",
            Kind::LikedBy => "contest_liked_by",
            Kind::Friend => "contest_friend",
            Kind::Member => "contest_member",
            Kind::MemberOf => "contest_member_of",
            Kind::Tag => "contest_tag",
            Kind::Pin => "contest_pin",
        }
    }

    /// The type's inverse.
    pub fn inverse(self) -> Option<Kind> {
        match self {
            Kind::Likes => Some(Kind::LikedBy),
            Kind::LikedBy => Some(Kind::Likes),
            Kind::Friend => Some(Kind::Friend),
            Kind::Member => Some(Kind::MemberOf),
            Kind::MemberOf => Some(Kind::Member),
            Kind::Tag | Kind::Pin => None,
        }
    }
}

impl Link {
    /// This side, and then the other if there is one. No link leads from an id to itself.
    pub fn sides(self) -> impl Iterator<Item = Link> {
        let Link(id1, kind, id2) = self;
        [self].into_iter().chain(kind.inverse().map(|inverse| Link(id2, inverse, id1)))
    }

    /// Every link that the list can have.
    pub(crate) fn all_in(id: Id, kind: Kind) -> impl Iterator<Item = Link> {
        (0..MAX_IDS).map(move |id2| Link(id, kind, id2))
    }

    /// Every link that the id's lists can have.
    pub(crate) fn all_of(id: Id) -> impl Iterator<Item = Link> {
        Kind::ALL.into_iter().flat_map(move |kind| Link::all_in(id, kind))
    }
}

impl Key {
    /// How many keys there can be.
    pub(crate) const COUNT: usize = MAX_IDS + MAX_IDS * Kind::ALL.len() * MAX_IDS;

    /// The key's own number below [`Key::COUNT`].
    pub(crate) fn index(self) -> usize {
        match self {
            Key::Object(id) => id,
            Key::Link(Link(id1, kind, id2)) => MAX_IDS * (1 + id1 * Kind::ALL.len() + kind as usize) + id2,
        }
    }

    /// The key with that number.
    pub(crate) fn at(index: usize) -> Key {
        let Some(list) = (index / MAX_IDS).checked_sub(1) else { return Key::Object(index) };
        Key::Link(Link(list / Kind::ALL.len(), Kind::ALL[list % Kind::ALL.len()], index % MAX_IDS))
    }

    /// The object or list that holds it.
    pub fn item(self) -> Item {
        match self {
            Key::Object(id) => Item::Object(id),
            Key::Link(Link(id, kind, _)) => Item::List(id, kind),
        }
    }
}

impl Write {
    /// The object or link that it names. A clear names none.
    pub fn key(&self) -> Option<Key> {
        match *self {
            Write::Put { id, .. }
            | Write::Update { id, .. }
            | Write::Merge { id, .. }
            | Write::Delete { id }
            | Write::Purge { id }
            | Write::CheckObject { id, .. }
            | Write::CheckVersion { id, .. } => Some(Key::Object(id)),
            Write::Add { link, .. }
            | Write::Increment { link, .. }
            | Write::Unlink { link }
            | Write::Retype { link, .. }
            | Write::CheckLink { link, .. } => Some(Key::Link(link)),
            Write::Clear { .. } => None,
        }
    }

    pub(crate) fn is_purge(&self) -> bool {
        matches!(self, Write::Purge { .. } | Write::Clear { .. })
    }

    /// Whether it is sure to change what it names, if it is made, and gets that reply.
    pub(crate) fn changes_its_key(&self, ack: Option<&Ack>) -> bool {
        match self {
            Write::CheckObject { .. } | Write::CheckVersion { .. } | Write::CheckLink { .. } => false,
            Write::Put { .. } | Write::Add { if_absent: false, .. } | Write::Increment { .. } => true,
            _ => ack.is_some_and(|ack| ack.result == 1),
        }
    }

    /// Whether it isolates its block without `ISOLATED`.
    pub(crate) fn isolates(&self) -> bool {
        matches!(
            self,
            Write::CheckObject { .. } | Write::CheckVersion { .. } | Write::Add { limit: Some(_), .. }
        )
    }

    /// The command, for a contest with these ids.
    pub(crate) fn words(&self, ids: &[u64]) -> Words {
        let of_link =
            |name: &str, &Link(id1, kind, id2): &Link| words![name, ids[id1], kind.name(), ids[id2]];
        let state = |&exists: &bool| if exists { "EXISTS" } else { "ABSENT" };
        match self {
            Write::Put { id, data, if_version, ttl } => [
                words!["OBJ.PUT", ids[*id], "contest", data],
                option("IFVERSION", if_version),
                option("TTL", ttl),
            ]
            .concat(),
            Write::Update { id, data, if_version } => {
                [words!["OBJ.UPDATE", ids[*id], data], option("IFVERSION", if_version)].concat()
            }
            Write::Merge { id, data } => words!["OBJ.MERGE", ids[*id], data],
            Write::Delete { id } => words!["OBJ.DEL", ids[*id]],
            Write::Purge { id } => words!["OBJ.PURGE", ids[*id]],
            Write::CheckObject { id, exists } => words!["OBJ.CHECK", ids[*id], state(exists)],
            Write::CheckVersion { id, version } => words!["OBJ.CHECK", ids[*id], "VERSION", version],
            Write::Add { link, time, data, if_absent, limit, keep } => [
                of_link("LINK.ADD", link),
                words!["TIME", time, "DATA", data],
                if *if_absent { words!["NX"] } else { Vec::new() },
                option("LIMIT", limit),
                option("KEEP", keep),
            ]
            .concat(),
            Write::Increment { link, delta } => [of_link("LINK.INCR", link), words![delta]].concat(),
            Write::Unlink { link } => of_link("LINK.DEL", link),
            Write::Retype { link, to } => [of_link("LINK.RETYPE", link), words![to.name()]].concat(),
            Write::CheckLink { link, exists } => {
                [of_link("LINK.CHECK", link), words![state(exists)]].concat()
            }
            Write::Clear { id, kind } => words!["LINK.CLEAR", ids[*id], kind.name()],
        }
    }
}

fn option(keyword: &str, value: &Option<impl ToString>) -> Words {
    value.as_ref().map_or_else(Vec::new, |value| words![keyword, value])
}
