//! The generated graph. It is a function of its [`GraphSpec`], so any process can compute any part of it, and knows what
//! an answer should hold without having loaded the graph.
//!
//! A user's feed links to posts. A post's lists link to comments and to the users who like it, and a comment's list
//! links to users. A generated link's **rank** is its index in its list (not in the inverse list).
//!
//! Runs write to the graph while they read it. To keep answers checkable, a run deletes only one generated link in
//! eight ([`is_deletable_rank`]), and every link that it adds is newer than all generated links.

mod payload;
mod schema;

use serde::{Deserialize, Serialize};

pub use payload::Payloads;
pub use schema::{Id, Kind, LinkPosition, LinkType, List};

/// Generated links are no newer than this time, and links made during a run are newer.
pub const EPOCH_MS: u64 = 1_700_000_000_000;
/// The time between neighbours in a generated list.
pub const STEP_MS: u64 = 60_000;
/// The number of celebrity posts. They appear in many feeds, and are liked by a half, a quarter, ... of all users.
pub const CELEBRITY_POSTS: u64 = 4;

const FEEDS_WITH_A_CELEBRITY_PERCENT: u64 = 8;
/// A post's number is its author's number followed by this many bits of rank. Comments are numbered likewise.
const POST_BITS: u32 = 3;
const COMMENT_BITS: u32 = 12;
/// The share of non-empty lists that hold exactly one link.
const ONE_LINK_SHARE: f64 = 0.64;
const TAIL_EXPONENT: f64 = 1.6;

/// The parameters that determine the graph.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphSpec {
    pub users: u64,
    pub seed: u64,
    /// The share of lists, other than feeds, that are empty.
    pub empty_share: f64,
    /// Payload sizes, as a multiple of TAO's.
    pub payload_scale: f64,
}

/// How many generated links a list has, and how many of those no run ever deletes.
#[derive(Clone, Copy, Default)]
pub struct Length {
    pub all: u32,
    pub permanent: u32,
}

/// Whether a run may delete and restore the generated link of this rank.
pub fn is_deletable_rank(rank: u64) -> bool {
    rank % 8 == 5
}

/// One thing to load.
#[derive(Clone, Copy)]
pub enum Element {
    Object(Id),
    Link(List, LinkPosition),
}

/// The size of a graph. Links are counted as written, so once for a pair of inverses.
#[derive(Clone, Copy, Default)]
pub struct GraphSize {
    pub objects: u64,
    pub links: u64,
    /// Data, plus 8 bytes for each id and time, with both sides of a link that has an inverse.
    pub logical_bytes: u64,
}

pub struct Graph {
    pub spec: GraphSpec,
    pub payloads: Payloads,
    /// The lengths of each user's `followed_by` and `likes`, which are the only lengths that cannot be computed from
    /// a hash.
    inverse_lengths: Vec<[Length; 2]>,
}

impl Graph {
    pub fn new(spec: GraphSpec) -> Graph {
        let payloads = Payloads::new(spec.seed, spec.payload_scale);
        let mut graph = Graph { spec, payloads, inverse_lengths: Vec::new() };
        let mut inverse_lengths = vec![[Length::default(); 2]; spec.users as usize];
        for element in graph.elements(0, 1) {
            if let Element::Link(list, link) = element
                && let Some(inverse) = list.inverse(link.id2)
            {
                let length = &mut inverse_lengths[inverse.id1.number() as usize][inverse_index(inverse)];
                length.all += 1;
                if !is_deletable_rank(rank_at(link.time)) {
                    length.permanent += 1;
                }
            }
        }
        graph.inverse_lengths = inverse_lengths;
        graph
    }

    pub fn user(&self, number: u64) -> Id {
        Id::new(Kind::User, number % self.spec.users)
    }

    pub fn celebrity_post(&self, number: u64) -> Id {
        Id::new(Kind::Post, self.spec.users << POST_BITS | (number % CELEBRITY_POSTS))
    }

    pub fn length(&self, list: List) -> Length {
        if list.link_type.is_inverse() {
            let lengths = self.inverse_lengths.get(list.id1.number() as usize);
            return lengths.map_or_else(Length::default, |lengths| lengths[inverse_index(list)]);
        }
        let all = self.forward_length(list) as u32;
        Length { all, permanent: all - (all + 2) / 8 }
    }

    /// The link of this rank in a forward list, which must be long enough.
    pub fn link(&self, list: List, rank: u64) -> LinkPosition {
        let hash = self.hash(list);
        let id2 = match list.link_type {
            LinkType::Feed if rank == own_posts(hash) => self.celebrity_post(hash >> 32),
            LinkType::Feed => Id::new(Kind::Post, list.id1.number() << POST_BITS | rank),
            LinkType::Comments => Id::new(Kind::Comment, list.id1.number() << COMMENT_BITS | rank),
            _ => self.user((hash >> 32) + rank),
        };
        LinkPosition { time: EPOCH_MS - rank * STEP_MS - hash % STEP_MS, id2 }
    }

    /// The generated link from `list`, which may be an inverse list, to `id2`, if there is such a link.
    pub fn find(&self, list: List, id2: Id) -> Option<LinkPosition> {
        if list.link_type.is_inverse() {
            return self.find(list.inverse(id2)?, list.id1).map(|link| LinkPosition { id2, ..link });
        }
        let users = self.spec.users;
        let rank = match list.link_type {
            LinkType::Feed if id2 >= self.celebrity_post(0) => own_posts(self.hash(list)),
            LinkType::Feed => id2.number() % (1 << POST_BITS),
            LinkType::Comments => id2.number() % (1 << COMMENT_BITS),
            _ => (id2.number() + users - (self.hash(list) >> 32) % users) % users,
        };
        if rank >= self.forward_length(list) {
            return None;
        }
        let link = self.link(list, rank);
        if link.id2 == id2 { Some(link) } else { None }
    }

    /// One of `parts` disjoint parts of the graph.
    pub fn elements(&self, part: u64, parts: u64) -> impl Iterator<Item = Element> {
        let users = (0..self.spec.users).map(|number| self.user(number));
        let roots = (0..CELEBRITY_POSTS).map(|number| self.celebrity_post(number)).chain(users);
        roots.skip(part as usize).step_by(parts as usize).flat_map(|root| {
            let mut elements = Vec::new();
            self.collect(root, &mut elements);
            elements
        })
    }

    pub fn measure(&self, part: u64, parts: u64) -> GraphSize {
        let mut size = GraphSize::default();
        for element in self.elements(part, parts) {
            match element {
                Element::Object(_) => size.objects += 1,
                Element::Link(..) => size.links += 1,
            }
            size.logical_bytes += self.logical_bytes(element);
        }
        size
    }

    pub fn logical_bytes(&self, element: Element) -> u64 {
        match element {
            Element::Object(id) => {
                let (stamp, body) = self.payloads.object(id, 0);
                (8 + stamp.len() + body.len()) as u64
            }
            Element::Link(list, link) => {
                let sides = if list.link_type.inverse().is_some() { 2 } else { 1 };
                sides * (24 + self.payloads.link(list.id1, link).len() as u64)
            }
        }
    }

    /// Appends an object, its forward lists, and the posts or comments that belong to it.
    fn collect(&self, id: Id, elements: &mut Vec<Element>) {
        elements.push(Element::Object(id));
        let feed = id.is(Kind::User).then_some(&LinkType::Feed);
        for link_type in id.kind().lists().iter().chain(feed).filter(|link_type| !link_type.is_inverse()) {
            let list = link_type.of(id);
            for link in (0..self.forward_length(list)).map(|rank| self.link(list, rank)) {
                elements.push(Element::Link(list, link));
                if !link.id2.is(Kind::User) && self.celebrity_number(link.id2).is_none() {
                    self.collect(link.id2, elements);
                }
            }
        }
    }

    fn forward_length(&self, list: List) -> u64 {
        let hash = self.hash(list);
        match (list.link_type, self.celebrity_number(list.id1)) {
            _ if list.id1.is_created_by_run() => 0,
            (LinkType::HiddenComments, _) => 0,
            (LinkType::Feed, _) => {
                own_posts(hash) + u64::from((hash >> 16) % 100 < FEEDS_WITH_A_CELEBRITY_PERCENT)
            }
            (LinkType::LikedBy, Some(celebrity_post)) => self.spec.users >> (celebrity_post + 1),
            _ => self.ordinary_length((hash >> 11) as f64 / (1u64 << 53) as f64),
        }
    }

    /// Many lists are empty, most others hold one link, and the rest have a Pareto tail.
    fn ordinary_length(&self, uniform: f64) -> u64 {
        let filled = 1.0 - self.spec.empty_share;
        let several = filled * (1.0 - ONE_LINK_SHARE);
        if uniform >= several {
            return u64::from(uniform < filled);
        }
        let length = 2.0 * (uniform / several).powf(-1.0 / TAIL_EXPONENT);
        (length as u64).min(1 << COMMENT_BITS).min(self.spec.users / 2)
    }

    fn celebrity_number(&self, id: Id) -> Option<u64> {
        id.0.checked_sub(self.celebrity_post(0).0).filter(|&number| number < CELEBRITY_POSTS)
    }

    fn hash(&self, list: List) -> u64 {
        mix(list.key(), self.spec.seed)
    }
}

/// The rank of a generated link, from its time.
pub fn rank_at(time: u64) -> u64 {
    (EPOCH_MS - time) / STEP_MS
}

fn own_posts(feed_hash: u64) -> u64 {
    1 + feed_hash % ((1 << POST_BITS) - 1)
}

fn inverse_index(list: List) -> usize {
    usize::from(list.link_type == LinkType::Likes)
}

/// SplitMix64's finaliser over two numbers: a hash that is the same on every machine.
pub fn mix(a: u64, b: u64) -> u64 {
    let mut x = a ^ b.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
