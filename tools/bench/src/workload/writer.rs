//! Draws writes in TAO's proportions. They never touch the seven generated links in eight that the checks rely on,
//! so that answers stay checkable.

use std::collections::VecDeque;

use rand::Rng;
use rand::rngs::SmallRng;

use super::{Popularity, Workload};
use crate::graph::{Graph, Id, Kind, LinkPosition, LinkType, List, is_deletable_rank};
use crate::op::Write;

/// The length of each of the writer's queues of acknowledged writes.
const REMEMBERED: usize = 1024;

pub struct Writer<'a> {
    graph: &'a Graph,
    workload: &'a Workload,
    popularity: Popularity,
    rng: SmallRng,
    /// The objects and links that acknowledged writes have created, for later writes to link to, retype or delete.
    unlinked: VecDeque<Id>,
    deletable: VecDeque<Id>,
    links: VecDeque<(List, Id)>,
}

impl<'a> Writer<'a> {
    pub fn new(graph: &'a Graph, workload: &'a Workload, rng: SmallRng) -> Writer<'a> {
        let (unlinked, deletable, links) = Default::default();
        Writer { graph, workload, popularity: Popularity::new(workload), rng, unlinked, deletable, links }
    }

    pub fn next(&mut self, viewer: Id, unix_ms: u64) -> Write {
        if self.rng.random_bool(self.workload.mid_list_share) {
            return self.change_mid_list();
        }
        let (page, post) = self.subject(unix_ms);
        // TAO's shares, in thousandths; as published, they add up to 1,009.
        let write = match self.rng.random_range(0..1009) {
            0..525 => self.add_link(viewer, page, post, unix_ms),
            525..732 => None,
            732..897 => Some(self.add_object()),
            897..980 => self.links.pop_front().map(|(list, id2)| Write::DeleteLink(list, id2)),
            980..1000 => self.deletable.pop_front().map(Write::DeleteObject),
            _ => self.hide_comment(),
        };
        write.unwrap_or_else(|| {
            let id = if self.rng.random_ratio(1, 4) { page } else { post };
            Write::UpdateObject { id, stamp: self.rng.random() }
        })
    }

    pub fn acknowledged(&mut self, write: Write) {
        match write {
            Write::PutObject { id, .. } => {
                remember(&mut self.unlinked, id);
                if id.is_deletable() {
                    remember(&mut self.deletable, id);
                }
            }
            Write::AddLink(list, link) => remember(&mut self.links, (list, link.id2)),
            _ => {}
        }
    }

    /// Draws a page and a post in its feed. Half of all writes follow the readers' popularity, and the other half
    /// have a separate hot set.
    fn subject(&mut self, unix_ms: u64) -> (Id, Id) {
        let offset = if self.rng.random() { self.graph.spec.users / 2 } else { 0 };
        let page = self.graph.user(self.popularity.draw(&mut self.rng, unix_ms) + offset);
        let feed = LinkType::Feed.of(page);
        let rank = self.rng.random_range(0..self.graph.length(feed).all);
        (page, self.graph.link(feed, rank.into()).id2)
    }

    fn add_object(&mut self) -> Write {
        let kind = if self.rng.random_ratio(1, 5) { Kind::Post } else { Kind::Comment };
        Write::PutObject { id: Id::created_by_run(kind, self.rng.random()), stamp: self.rng.random() }
    }

    /// Publishes a new post or comment if one is waiting; otherwise likes or follows.
    fn add_link(&mut self, viewer: Id, page: Id, post: Id, time: u64) -> Option<Write> {
        let (list, id2) = match self.unlinked.pop_front() {
            Some(new) if new.is(Kind::Post) => (LinkType::Feed.of(page), new),
            Some(new) => (LinkType::Comments.of(post), new),
            None if self.rng.random_ratio(1, 6) => (LinkType::Follows.of(viewer), page),
            None => (LinkType::LikedBy.of(post), viewer),
        };
        if self.graph.find(list, id2).is_some() {
            return None;
        }
        Some(Write::AddLink(list, LinkPosition { time, id2 }))
    }

    fn hide_comment(&mut self) -> Option<Write> {
        let at = self.links.iter().position(|(list, _)| list.link_type == LinkType::Comments)?;
        let (list, id2) = self.links.remove(at)?;
        Some(Write::RetypeLink(list, id2, LinkType::HiddenComments))
    }

    /// Deletes or restores a like of a celebrity post. Half of these writes are near the head of the list.
    fn change_mid_list(&mut self) -> Write {
        let list = LinkType::LikedBy.of(self.graph.celebrity_post(self.rng.random()));
        let length = u64::from(self.graph.length(list).all);
        let depth = if self.rng.random() { length.min(100) } else { length };
        let rank = self.rng.random_range(0..depth / 8) * 8 + 5;
        debug_assert!(is_deletable_rank(rank));
        let link = self.graph.link(list, rank);
        if self.rng.random() { Write::DeleteLink(list, link.id2) } else { Write::AddLink(list, link) }
    }
}

fn remember<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == REMEMBERED {
        queue.pop_front();
    }
    queue.push_back(item);
}
