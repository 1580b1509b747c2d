//! A render: ten reads in three rounds, where each round reads ids that the previous round returned.

use arrayvec::ArrayVec;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use super::{Mix, Popularity, Workload, pick};
use crate::graph::{EPOCH_MS, Graph, Id, Kind, LinkType, List, STEP_MS};
use crate::op::{Answers, MAX_READS, Query, Read};

pub const READS_PER_RENDER: u32 = 10;

/// The share of ranges that ask for a single link.
const LIMIT_ONE_SHARE: f64 = 0.12;
/// The share of link reads that find their link.
const LINK_FOUND_SHARE: f64 = 0.2;

type Ids = ArrayVec<Id, 16>;

pub struct Render {
    /// The reads of the present round.
    pub reads: ArrayVec<Read, MAX_READS>,
    pub rounds_done: u8,
    pub(super) viewer: Id,
    posts: Ids,
}

#[derive(Clone, Copy)]
enum Operation {
    Range,
    Object,
    Link,
    Count,
    Since,
}

/// In the order of [`Mix`].
const OPERATIONS: [Operation; 5] =
    [Operation::Range, Operation::Object, Operation::Link, Operation::Count, Operation::Since];

/// Draws the reads of renders.
pub struct Planner<'a> {
    pub(super) graph: &'a Graph,
    workload: &'a Workload,
    popularity: Popularity,
    operations: WeightedIndex<f64>,
    crawler_at: u64,
    rng: SmallRng,
}

impl<'a> Planner<'a> {
    pub fn new(graph: &'a Graph, workload: &'a Workload, mut rng: SmallRng) -> Planner<'a> {
        let Mix(mut shares) = workload.mix;
        shares[0] -= Mix::LEADING_RANGES;
        let operations = WeightedIndex::new(shares).expect("a mix has positive shares");
        let crawler_at = rng.random_range(0..graph.spec.users);
        Planner { graph, workload, popularity: Popularity::new(workload), operations, crawler_at, rng }
    }

    /// Plans round one: a page's feed, one read about the page's owner, and one read about the viewer. If the viewer
    /// has just written, that last read is `verifying_read`. `remote_post` is the post that another region wrote last.
    pub fn begin(
        &mut self,
        viewer: Id,
        verifying_read: Option<Read>,
        remote_post: Option<Id>,
        unix_ms: u64,
    ) -> Render {
        let page = if self.chance(self.workload.crawler_share) {
            self.crawler_at += 1;
            self.graph.user(self.crawler_at)
        } else {
            self.graph.user(self.popularity.draw(&mut self.rng, unix_ms))
        };
        let mut render = Render { reads: ArrayVec::new(), rounds_done: 0, viewer, posts: Ids::new() };
        if self.chance(self.workload.celebrity_share) {
            render.posts.push(self.graph.celebrity_post(self.rng.random()));
        } else if self.chance(self.workload.just_written_share) {
            render.posts.extend(remote_post);
        }
        let newest = Query::Range { offset: 0, limit: self.workload.limit };
        render.reads.push(Read::List(LinkType::Feed.of(page), newest));
        self.add_read(&mut render, &[page]);
        match verifying_read {
            Some(read) => render.reads.push(read),
            None => self.add_read(&mut render, &[viewer]),
        }
        render
    }

    /// Plans the next round from the checked answers to this one. Returns false after the last.
    pub fn advance(&mut self, render: &mut Render, answers: &Answers) -> bool {
        render.rounds_done += 1;
        render.reads.clear();
        match render.rounds_done {
            1 => self.read_posts(render, answers),
            2 => self.read_comments_and_people(render, answers),
            _ => return false,
        }
        true
    }

    /// Plans round two: one post's comments, another read about that post, and two reads about any of the posts.
    fn read_posts(&mut self, render: &mut Render, answers: &Answers) {
        let featured = render.posts.first().copied();
        let feed = answers.links_of(&answers.items[0]).iter().map(|link| link.position.id2);
        render.posts.extend(feed.take(render.posts.remaining_capacity()));
        let posts = render.posts.clone();
        let post = featured.unwrap_or_else(|| pick(&mut self.rng, &posts));
        let comments = LinkType::Comments.of(post);
        render.reads.push(Read::List(comments, self.range(comments)));
        self.add_read(render, &[post]);
        self.add_read(render, &posts);
        self.add_read(render, &posts);
    }

    /// Plans round three: three reads about the ids that round two returned, or about the posts if it returned too
    /// few.
    fn read_comments_and_people(&mut self, render: &mut Render, answers: &Answers) {
        let named: Ids = answers.links.iter().map(|link| link.position.id2).take(16).collect();
        let posts = render.posts.clone();
        for slot in 0..3 {
            self.add_read(render, if slot < 2 * named.len() { &named } else { &posts });
        }
    }

    /// Adds a read from the mix. It avoids repeating a read of this round, which would be a free hit.
    fn add_read(&mut self, render: &mut Render, subjects: &[Id]) {
        let operation = OPERATIONS[self.rng.sample(&self.operations)];
        let mut read = self.read(operation, subjects, render.viewer);
        for _ in 0..3 {
            if render.reads.contains(&read) {
                read = self.read(operation, subjects, render.viewer);
            }
        }
        render.reads.push(read);
    }

    fn read(&mut self, operation: Operation, subjects: &[Id], viewer: Id) -> Read {
        let subject = pick(&mut self.rng, subjects);
        let list = pick(&mut self.rng, subject.kind().lists()).of(subject);
        match operation {
            Operation::Object => Read::Object(subject),
            Operation::Range => Read::List(list, self.range(list)),
            Operation::Count => Read::List(list, Query::Count),
            Operation::Link => self.link(subject, viewer),
            Operation::Since => {
                let low = EPOCH_MS - self.rng.random_range(0..8) * STEP_MS;
                Read::List(list, Query::Since { low, limit: self.workload.limit })
            }
        }
    }

    fn range(&mut self, list: List) -> Query {
        let limit = if self.chance(LIMIT_ONE_SHARE) { 1 } else { self.workload.limit };
        let length = u64::from(self.graph.length(list).all);
        if length <= self.workload.limit || !self.chance(self.workload.scroll_share) {
            return Query::Range { offset: 0, limit };
        }
        // Offsets serve the first pages, and cursors any depth.
        let depth = self.rng.random_range(0..length);
        if list.link_type.is_inverse() || depth < 10 * self.workload.limit {
            Query::Range { offset: depth, limit }
        } else {
            Query::Page { after: self.graph.link(list, depth), limit }
        }
    }

    /// Asks whether the viewer likes a post or follows a user, using the list at either end of the link.
    fn link(&mut self, subject: Id, viewer: Id) -> Read {
        let list = match subject.kind() {
            Kind::User => LinkType::Follows.of(subject),
            Kind::Post => LinkType::LikedBy.of(subject),
            Kind::Comment => LinkType::Mentions.of(subject),
        };
        let length = u64::from(self.graph.length(list).all);
        if length > 0 && self.chance(LINK_FOUND_SHARE / (1.0 - self.graph.spec.empty_share)) {
            return Read::List(
                list,
                Query::Link(self.graph.link(list, self.rng.random_range(0..length)).id2),
            );
        }
        match list.inverse(viewer) {
            Some(own) if self.rng.random() => Read::List(own, Query::Link(subject)),
            _ => Read::List(list, Query::Link(viewer)),
        }
    }

    fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random::<f64>() < share
    }
}
