//! Objects and lists, the queries that read them, and the results of those queries.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The link types that the workload defines.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkType {
    /// A type without an inverse.
    Likes,
    /// A second type without an inverse, so that links can be retyped.
    Saved,
    /// The inverse of `FollowedBy`.
    Follows,
    /// The inverse of `Follows`.
    FollowedBy,
    /// A symmetric type, which is its own inverse.
    Friend,
}

impl LinkType {
    /// Every type.
    pub const ALL: [Self; 5] = [Self::Likes, Self::Saved, Self::Follows, Self::FollowedBy, Self::Friend];

    /// The type's name in the cluster. The prefix keeps it apart from an application's types.
    pub fn name(self) -> &'static str {
        match self {
            Self::Likes => "verify-likes",
            Self::Saved => "verify-saved",
            Self::Follows => "verify-follows",
            Self::FollowedBy => "verify-followed-by",
            Self::Friend => "verify-friend",
        }
    }

    /// The type of the links that Liana maintains in the opposite direction, if there is such a type.
    pub fn inverse(self) -> Option<Self> {
        match self {
            Self::Likes | Self::Saved => None,
            Self::Follows => Some(Self::FollowedBy),
            Self::FollowedBy => Some(Self::Follows),
            Self::Friend => Some(Self::Friend),
        }
    }
}

/// An object or a list. Each item has its own version and its own write order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Item {
    /// The object with this id.
    Object(u64),
    /// All links with this id1 and type.
    List(u64, LinkType),
}

impl Item {
    /// Whether this is a list whose link type has an inverse.
    pub fn has_inverse(self) -> bool {
        matches!(self, Self::List(_, kind) if kind.inverse().is_some())
    }
}

impl fmt::Display for Item {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Object(id) => write!(f, "object {id}"),
            Self::List(id1, kind) => write!(f, "list ({id1}, {})", kind.name()),
        }
    }
}

/// The key that identifies a link, without the link's time and data.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Edge {
    /// The id at which the link starts.
    pub id1: u64,
    /// The link's type.
    pub kind: LinkType,
    /// The id to which the link points.
    pub id2: u64,
}

impl Edge {
    /// The list that holds this link.
    pub fn list(self) -> Item {
        Item::List(self.id1, self.kind)
    }

    /// The inverse link. Returns `None` if the type has no inverse, or if the link is its own inverse.
    pub fn inverse(self) -> Option<Self> {
        let inverse = Self { id1: self.id2, kind: self.kind.inverse()?, id2: self.id1 };
        if inverse == self { None } else { Some(inverse) }
    }
}

/// The id2 of the pseudo-link that holds the id of the last write to replace an object's data.
///
/// An object is recorded as a list of up to two pseudo-links, so that one model checks objects and lists.
pub const BODY: u64 = 1;
/// The id2 of the pseudo-link that holds the id of the last `OBJ.MERGE` since the object's data was replaced.
pub const MERGED: u64 = 0;

/// A link as a read returned it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct Link {
    /// The id to which the link points.
    pub id2: u64,
    /// The link's time, which decides its position in the list.
    pub time: u64,
    /// The id of the write that sent the link's data. It stands in for the data itself.
    pub write_id: u64,
}

impl Link {
    /// The link's sort key. A list is ordered from the highest position to the lowest.
    pub fn position(self) -> (u64, u64) {
        (self.time, self.id2)
    }
}

impl From<[u64; 3]> for Link {
    fn from([id2, time, write_id]: [u64; 3]) -> Self {
        Self { id2, time, write_id }
    }
}

impl From<Link> for [u64; 3] {
    fn from(link: Link) -> Self {
        [link.id2, link.time, link.write_id]
    }
}

/// The part of an item that a query selects.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    /// An object, or a list from its first link with the highest limit.
    Whole,
    /// `LINK.COUNT`: only the list's length.
    Count,
    /// `LINK.RANGE`: links by their index in the list.
    Range {
        /// How many links to skip.
        offset: u64,
        /// The most links to return.
        limit: u64,
    },
    /// `LINK.TIMERANGE`: links by their time.
    TimeRange {
        /// The highest time to include.
        high: u64,
        /// The lowest time to include.
        low: u64,
        /// The most links to return.
        limit: u64,
    },
    /// `LINK.PAGE`: the links that follow a position.
    Page {
        /// The time of the last link on the previous page.
        time: u64,
        /// The id2 of the last link on the previous page.
        id2: u64,
        /// The most links to return.
        limit: u64,
    },
    /// `LINK.REVRANGE`: links by their index from the list's end.
    RevRange {
        /// How many of the oldest links to skip.
        offset: u64,
        /// The most links to return.
        limit: u64,
    },
    /// `LINK.REVPAGE`: the links that precede a position, nearest first.
    RevPage {
        /// The time of the last link on the previous page.
        time: u64,
        /// The id2 of the last link on the previous page.
        id2: u64,
        /// The most links to return.
        limit: u64,
    },
    /// `LINK.SINCE`: how many links are newer than a time.
    Since {
        /// The latest time that does not count.
        time: u64,
        /// The most links to count.
        max: u64,
    },
    /// `LINK.GET`: the links with these id2s.
    Get(Vec<u64>),
}

impl Selection {
    /// The highest limit that the protocol accepts.
    pub const HIGHEST_LIMIT: u64 = 10_000;
}

/// A request for one part of one item.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The object or list to read.
    pub item: Item,
    /// The part of the item to return.
    pub selection: Selection,
}

impl Query {
    /// The query that returns all of an item.
    pub fn whole(item: Item) -> Self {
        Self { item, selection: Selection::Whole }
    }
}

/// What a successful query returned.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ReadResult {
    /// The version of the item that the reply claims to show.
    pub version: u64,
    /// The length of the whole list, which may be more than the number of links returned.
    pub count: u64,
    /// The selected links, in the order of the reply.
    pub links: Vec<Link>,
    /// The answer to [`Selection::Since`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newer: Option<u64>,
}
