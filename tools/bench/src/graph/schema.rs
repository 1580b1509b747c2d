//! The kinds of object and link in the generated graph, and how an id encodes its kind.

/// An object's id: its kind, whether a run made it, and its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

const KIND_SHIFT: u32 = 48;
const CREATED_BY_RUN: u64 = 1 << 47;

impl Id {
    pub fn new(kind: Kind, number: u64) -> Id {
        Id((kind as u64) << KIND_SHIFT | number)
    }

    /// An id that no generated object has, for an object made during a run.
    pub fn created_by_run(kind: Kind, random: u64) -> Id {
        Id::new(kind, CREATED_BY_RUN | (random % CREATED_BY_RUN))
    }

    pub fn is(self, kind: Kind) -> bool {
        self.0 >> KIND_SHIFT == kind as u64
    }

    pub fn kind(self) -> Kind {
        [Kind::User, Kind::Post].into_iter().find(|&kind| self.is(kind)).unwrap_or(Kind::Comment)
    }

    pub fn number(self) -> u64 {
        self.0 % (1 << KIND_SHIFT)
    }

    pub fn is_created_by_run(self) -> bool {
        self.0 & CREATED_BY_RUN != 0
    }

    /// Whether a run may delete this object. The loss of any other object is a wrong answer.
    pub fn is_deletable(self) -> bool {
        self.is_created_by_run() && self.0.is_multiple_of(4)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    User = 1,
    Post,
    Comment,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Kind::User => "user",
            Kind::Post => "post",
            Kind::Comment => "comment",
        }
    }

    /// The lists of such an object that a render may read, apart from a user's feed.
    pub fn lists(self) -> &'static [LinkType] {
        match self {
            Kind::User => &[LinkType::Follows, LinkType::FollowedBy, LinkType::Likes],
            Kind::Post => &[LinkType::Comments, LinkType::LikedBy],
            Kind::Comment => &[LinkType::Mentions],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LinkType {
    Feed,
    Follows,
    FollowedBy,
    Comments,
    HiddenComments,
    LikedBy,
    Likes,
    Mentions,
}

impl LinkType {
    /// The types to define; their inverses come with them.
    pub const FORWARD: [LinkType; 6] =
        [Self::Feed, Self::Follows, Self::Comments, Self::HiddenComments, Self::LikedBy, Self::Mentions];

    pub fn name(self) -> &'static str {
        match self {
            Self::Feed => "feed",
            Self::Follows => "follows",
            Self::FollowedBy => "followed_by",
            Self::Comments => "comments",
            Self::HiddenComments => "hidden_comments",
            Self::LikedBy => "liked_by",
            Self::Likes => "likes",
            Self::Mentions => "mentions",
        }
    }

    pub fn inverse(self) -> Option<LinkType> {
        match self {
            Self::Follows => Some(Self::FollowedBy),
            Self::FollowedBy => Some(Self::Follows),
            Self::LikedBy => Some(Self::Likes),
            Self::Likes => Some(Self::LikedBy),
            _ => None,
        }
    }

    /// Whether only the server writes such lists, as the inverses of other lists.
    pub fn is_inverse(self) -> bool {
        matches!(self, Self::FollowedBy | Self::Likes)
    }

    pub fn points_at(self) -> Kind {
        match self {
            Self::Feed | Self::Likes => Kind::Post,
            Self::Comments | Self::HiddenComments => Kind::Comment,
            Self::Follows | Self::FollowedBy | Self::LikedBy | Self::Mentions => Kind::User,
        }
    }

    pub fn of(self, id1: Id) -> List {
        List { id1, link_type: self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct List {
    pub id1: Id,
    pub link_type: LinkType,
}

impl List {
    /// A number that no other list and no object has.
    pub fn key(self) -> u64 {
        self.id1.0 | (self.link_type as u64 + 1) << 56
    }

    /// The list that holds the other side of this list's link to `id2`.
    pub fn inverse(self, id2: Id) -> Option<List> {
        self.link_type.inverse().map(|inverse| inverse.of(id2))
    }
}

/// A link's sort key. Lists run from the greatest position to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkPosition {
    pub time: u64,
    pub id2: Id,
}
