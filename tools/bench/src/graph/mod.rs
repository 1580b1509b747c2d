//! The generated graph. It is a function of its [`Shape`], so any process can work out any part
//! of it, and knows what an answer should hold without having loaded it.
//!
//! A user's feed names posts, a post's lists name comments and the users who like it, and a
//! comment's list names users. A generated link's **rank** is its place in its forward list.

mod payload;
mod schema;

use serde::{Deserialize, Serialize};

pub use payload::Payloads;
pub use schema::{Id, Kind, LinkType, List, Position};

/// Generated links are no newer than this time, and links made during a run are newer.
pub const EPOCH_MS: u64 = 1_700_000_000_000;
/// The time between neighbours in a generated list.
pub const STEP_MS: u64 = 60_000;
/// Posts that appear in many feeds, liked by a half, a quarter, ... of all users.
pub const STARS: u64 = 4;

const FEEDS_WITH_A_STAR_PERCENT: u64 = 8;
const POST_BITS: u32 = 3;
const COMMENT_BITS: u32 = 12;
const ONE_LINK_SHARE: f64 = 0.64;
const TAIL_EXPONENT: f64 = 1.6;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub users: u64,
    pub seed: u64,
    /// The share of lists, feeds aside, that hold nothing.
    pub empty_share: f64,
    /// Payload sizes, as a multiple of TAO's.
    pub payload_scale: f64,
}

/// How many generated links a list has, and how many of those no run ever deletes.
#[derive(Clone, Copy, Default)]
pub struct Length {
    pub all: u32,
    pub firm: u32,
}

/// Runs may delete and restore the links of these ranks, and leave all others alone.
pub fn is_fragile(rank: u64) -> bool {
    rank % 8 == 5
}

/// One thing to load.
#[derive(Clone, Copy)]
pub enum Piece {
    Object(Id),
    Link(List, Position),
}

/// The size of a graph. Links are counted as written, so once for a pair of inverses.
#[derive(Clone, Copy, Default)]
pub struct Census {
    pub objects: u64,
    pub links: u64,
    /// Data, plus 8 bytes for each id and time, with both sides of a link that has an inverse.
    pub logical_bytes: u64,
}

pub struct Graph {
    pub shape: Shape,
    pub payloads: Payloads,
    /// For each user, `followed_by` and `likes`: the only lengths that a hash cannot give.
    mirrors: Vec<[Length; 2]>,
}

impl Graph {
    pub fn new(shape: Shape) -> Graph {
        let payloads = Payloads::new(shape.seed, shape.payload_scale);
        let mut graph = Graph { shape, payloads, mirrors: Vec::new() };
        let mut mirrors = vec![[Length::default(); 2]; shape.users as usize];
        for piece in graph.pieces(0, 1) {
            if let Piece::Link(list, link) = piece
                && let Some(mirror) = list.inverse(link.id2)
            {
                let length = &mut mirrors[mirror.id1.number() as usize][mirror_slot(mirror)];
                length.all += 1;
                length.firm += u32::from(!is_fragile(rank_at(link.time)));
            }
        }
        graph.mirrors = mirrors;
        graph
    }

    pub fn user(&self, number: u64) -> Id {
        Id::new(Kind::User, number % self.shape.users)
    }

    pub fn star(&self, number: u64) -> Id {
        Id::new(Kind::Post, self.shape.users << POST_BITS | (number % STARS))
    }

    pub fn length(&self, list: List) -> Length {
        if list.link_type.is_mirror() {
            let lengths = self.mirrors.get(list.id1.number() as usize);
            return lengths.map_or_else(Length::default, |lengths| lengths[mirror_slot(list)]);
        }
        let all = self.forward_length(list) as u32;
        Length { all, firm: all - (all + 2) / 8 }
    }

    /// The link of this rank in a forward list that is long enough to have one.
    pub fn link(&self, list: List, rank: u64) -> Position {
        let hash = self.hash(list);
        let id2 = match list.link_type {
            LinkType::Feed if rank == own_posts(hash) => self.star(hash >> 32),
            LinkType::Feed => Id::new(Kind::Post, list.id1.number() << POST_BITS | rank),
            LinkType::Comments => Id::new(Kind::Comment, list.id1.number() << COMMENT_BITS | rank),
            _ => self.user((hash >> 32) + rank),
        };
        Position { time: EPOCH_MS - rank * STEP_MS - hash % STEP_MS, id2 }
    }

    /// The generated link from any list to `id2`, if there is one.
    pub fn find(&self, list: List, id2: Id) -> Option<Position> {
        if list.link_type.is_mirror() {
            return self.find(list.inverse(id2)?, list.id1).map(|link| Position { id2, ..link });
        }
        let users = self.shape.users;
        let rank = match list.link_type {
            LinkType::Feed if id2 >= self.star(0) => own_posts(self.hash(list)),
            LinkType::Feed => id2.number() % (1 << POST_BITS),
            LinkType::Comments => id2.number() % (1 << COMMENT_BITS),
            _ => (id2.number() + users - (self.hash(list) >> 32) % users) % users,
        };
        (rank < self.forward_length(list)).then(|| self.link(list, rank)).filter(|link| link.id2 == id2)
    }

    /// One of `parts` disjoint parts of the graph.
    pub fn pieces(&self, part: u64, parts: u64) -> impl Iterator<Item = Piece> {
        let users = (0..self.shape.users).map(|number| self.user(number));
        let roots = (0..STARS).map(|number| self.star(number)).chain(users);
        roots.skip(part as usize).step_by(parts as usize).flat_map(|root| {
            let mut pieces = Vec::new();
            self.collect(root, &mut pieces);
            pieces
        })
    }

    pub fn census(&self, part: u64, parts: u64) -> Census {
        let mut census = Census::default();
        for piece in self.pieces(part, parts) {
            match piece {
                Piece::Object(_) => census.objects += 1,
                Piece::Link(..) => census.links += 1,
            }
            census.logical_bytes += self.logical_bytes(piece);
        }
        census
    }

    pub fn logical_bytes(&self, piece: Piece) -> u64 {
        match piece {
            Piece::Object(id) => {
                let (stamp, body) = self.payloads.object(id, 0);
                (8 + stamp.len() + body.len()) as u64
            }
            Piece::Link(list, link) => {
                let sides = if list.link_type.inverse().is_some() { 2 } else { 1 };
                sides * (24 + self.payloads.link(list.id1, link).len() as u64)
            }
        }
    }

    /// An object, its forward lists, and the posts or comments that belong to it.
    fn collect(&self, id: Id, pieces: &mut Vec<Piece>) {
        pieces.push(Piece::Object(id));
        let feed = id.is(Kind::User).then_some(&LinkType::Feed);
        for link_type in id.kind().lists().iter().chain(feed).filter(|link_type| !link_type.is_mirror()) {
            let list = link_type.of(id);
            for link in (0..self.forward_length(list)).map(|rank| self.link(list, rank)) {
                pieces.push(Piece::Link(list, link));
                if !link.id2.is(Kind::User) && self.star_number(link.id2).is_none() {
                    self.collect(link.id2, pieces);
                }
            }
        }
    }

    fn forward_length(&self, list: List) -> u64 {
        let hash = self.hash(list);
        match (list.link_type, self.star_number(list.id1)) {
            _ if list.id1.is_fresh() => 0,
            (LinkType::HiddenComments, _) => 0,
            (LinkType::Feed, _) => {
                own_posts(hash) + u64::from((hash >> 16) % 100 < FEEDS_WITH_A_STAR_PERCENT)
            }
            (LinkType::LikedBy, Some(star)) => self.shape.users >> (star + 1),
            _ => self.ordinary_length((hash >> 11) as f64 / (1u64 << 53) as f64),
        }
    }

    /// Many lists are empty, most others hold one link, and the rest have a Pareto tail.
    fn ordinary_length(&self, uniform: f64) -> u64 {
        let filled = 1.0 - self.shape.empty_share;
        let several = filled * (1.0 - ONE_LINK_SHARE);
        if uniform >= several {
            return u64::from(uniform < filled);
        }
        let length = 2.0 * (uniform / several).powf(-1.0 / TAIL_EXPONENT);
        (length as u64).min(1 << COMMENT_BITS).min(self.shape.users / 2)
    }

    fn star_number(&self, id: Id) -> Option<u64> {
        id.0.checked_sub(self.star(0).0).filter(|&number| number < STARS)
    }

    fn hash(&self, list: List) -> u64 {
        mix(list.key(), self.shape.seed)
    }
}

/// The rank of a generated link, from its time.
pub fn rank_at(time: u64) -> u64 {
    (EPOCH_MS - time) / STEP_MS
}

fn own_posts(feed_hash: u64) -> u64 {
    1 + feed_hash % ((1 << POST_BITS) - 1)
}

fn mirror_slot(list: List) -> usize {
    usize::from(list.link_type == LinkType::Likes)
}

/// SplitMix64's finaliser over two numbers: a hash that is the same on every machine.
pub fn mix(a: u64, b: u64) -> u64 {
    let mut x = a ^ b.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
