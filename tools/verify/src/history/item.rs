//! Objects and lists, the ways to ask for them, and what comes back.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The link types that the recorder defines: two plain, a pair of inverses, and a symmetric one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkType {
    Likes,
    Saved,
    Follows,
    FollowedBy,
    Friend,
}

impl LinkType {
    pub fn name(self) -> &'static str {
        match self {
            Self::Likes => "verify-likes",
            Self::Saved => "verify-saved",
            Self::Follows => "verify-follows",
            Self::FollowedBy => "verify-followed-by",
            Self::Friend => "verify-friend",
        }
    }

    pub fn inverse(self) -> Option<Self> {
        match self {
            Self::Likes | Self::Saved => None,
            Self::Follows => Some(Self::FollowedBy),
            Self::FollowedBy => Some(Self::Follows),
            Self::Friend => Some(Self::Friend),
        }
    }
}

/// A thing with a version and a write order of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Item {
    Object(u64),
    List(u64, LinkType),
}

impl Item {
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

/// The name of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Edge {
    pub id1: u64,
    pub kind: LinkType,
    pub id2: u64,
}

impl Edge {
    pub fn list(self) -> Item {
        Item::List(self.id1, self.kind)
    }

    /// The other side, unless there is none or the link is its own.
    pub fn mirror(self) -> Option<Self> {
        let mirror = Self { id1: self.id2, kind: self.kind.inverse()?, id2: self.id1 };
        (mirror != self).then_some(mirror)
    }
}

/// An object is recorded as a list of up to two links, so that one model serves both. This one
/// holds the mark of the write that last replaced its data.
pub const BODY: u64 = 1;
/// And this one the mark of the last `OBJ.MERGE` since.
pub const MERGED: u64 = 0;

/// A link, whose data is reduced to the mark of the one write that sent those bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct Link {
    pub id2: u64,
    pub time: u64,
    pub mark: u64,
}

impl Link {
    /// Lists run from the highest position to the lowest.
    pub fn position(self) -> (u64, u64) {
        (self.time, self.id2)
    }
}

impl From<[u64; 3]> for Link {
    fn from([id2, time, mark]: [u64; 3]) -> Self {
        Self { id2, time, mark }
    }
}

impl From<Link> for [u64; 3] {
    fn from(link: Link) -> Self {
        [link.id2, link.time, link.mark]
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// An object, or a list from its top with the highest limit.
    Whole,
    Count,
    Range {
        offset: u64,
        limit: u64,
    },
    TimeRange {
        high: u64,
        low: u64,
        limit: u64,
    },
    Page {
        time: u64,
        id2: u64,
        limit: u64,
    },
    Get(Vec<u64>),
}

impl Part {
    pub const HIGHEST_LIMIT: u64 = 10_000;
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub item: Item,
    pub part: Part,
}

impl Ask {
    pub fn whole(item: Item) -> Self {
        Self { item, part: Part::Whole }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub version: u64,
    pub count: u64,
    pub links: Vec<Link>,
}
