//! Finds the unanswered writes that a write must follow.
//!
//! Each object and link has a queue, in which every write follows the one before it. The queue of a list is like a
//! readers-writer lock: its links need no order among themselves, but a purge is ordered with all of them. So a purge deletes
//! the links that were sent before it, and spares those that are sent after it.

use std::collections::BTreeSet;

use liana_model::access::{Subject, Target};
use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Id, Key, TypeId};
use smallvec::SmallVec;

use super::WriteKind;
use crate::job::{OrderGroup, ReplyId};

/// What a queue is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Subject(Subject),
    List(Key, Side),
}

/// How a write reaches a list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    /// The list's own shard orders it.
    Own,
    /// It comes from the outbox of the shard that orders the link.
    Inverse,
}

impl Item {
    fn is_list(self) -> bool {
        matches!(self, Item::List(..) | Item::Subject(Subject::Lists(_)))
    }

    fn both_sides(list: Key) -> [Item; 2] {
        [Item::List(list, Side::Own), Item::List(list, Side::Inverse)]
    }
}

type Place = (OrderGroup, Item, ReplyId);

/// A write's places in the queues.
pub struct Places {
    pub group: OrderGroup,
    pub reply_id: ReplyId,
    pub kind: WriteKind,
    items: SmallVec<[Item; 3]>,
}

/// A write that another must follow.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Predecessor {
    pub reply_id: ReplyId,
    /// It reaches a purged list as an inverse write, which no chain keeps ahead of the purge.
    pub must_be_answered: bool,
}

#[derive(Default)]
pub struct Queues {
    all: BTreeSet<Place>,
    /// The purges, and in the queues of objects and links also the blocks.
    exclusive: BTreeSet<Place>,
}

impl Places {
    fn iter(&self) -> impl Iterator<Item = Place> {
        self.items.iter().map(|&item| (self.group, item, self.reply_id))
    }
}

impl Queues {
    /// About how much memory the queues take.
    pub fn bytes(&self) -> usize {
        (2 * self.all.len() + self.exclusive.len()) * size_of::<Place>()
    }

    #[cfg(test)]
    pub fn places(&self) -> usize {
        self.all.len()
    }

    pub fn insert(
        &mut self,
        group: OrderGroup,
        reply_id: ReplyId,
        operation: &Operation,
        topology: &Topology,
    ) -> Places {
        let kind = WriteKind::of(operation);
        let places = Places { group, reply_id, kind, items: self.items_of(group, operation, topology) };
        for place in places.iter() {
            self.all.insert(place);
            if kind == WriteKind::Purge || (kind == WriteKind::Block && !place.1.is_list()) {
                self.exclusive.insert(place);
            }
        }
        places
    }

    pub fn remove(&mut self, places: &Places) {
        for place in places.iter() {
            self.all.remove(&place);
            self.exclusive.remove(&place);
        }
    }

    /// The writes that this one must follow directly, oldest first. They in turn follow all the others that it depends on.
    pub fn predecessors(&self, places: &Places) -> SmallVec<[Predecessor; 2]> {
        let mut found = SmallVec::new();
        for place @ (_, item, _) in places.iter() {
            let is_shared = item.is_list() && places.kind != WriteKind::Purge;
            for earlier in before(if is_shared { &self.exclusive } else { &self.all }, place) {
                let is_link_of_list = item.is_list() && !self.exclusive.contains(earlier);
                let must_be_answered = is_link_of_list && matches!(item, Item::List(_, Side::Inverse));
                found.push(Predecessor { reply_id: earlier.2, must_be_answered });
                if !is_link_of_list {
                    break;
                }
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// Whether at least that many writes of the object or link come before this one.
    pub fn has_before(&self, group: OrderGroup, target: Target, reply_id: ReplyId, count: usize) -> bool {
        target.subjects().any(|subject| {
            before(&self.all, (group, Item::Subject(subject), reply_id)).take(count).count() == count
        })
    }

    pub fn follows_block_or_purge(&self, places: &Places) -> bool {
        places.iter().any(|place| before(&self.exclusive, place).next().is_some())
    }

    fn items_of(&self, group: OrderGroup, operation: &Operation, topology: &Topology) -> SmallVec<[Item; 3]> {
        fail::fail_point!("write-overtakes-block", |_| SmallVec::new());
        let mut items = SmallVec::<[Item; 3]>::new();
        for target in operation.access().writes().map(|write| write.target) {
            match target {
                Target::Purge(purge) if purge.kind.is_some() => {
                    items.extend(Item::both_sides(purge.key()));
                    items.extend(self.purge_of_object(group, purge.id));
                    continue;
                }
                Target::Purge(purge) => {
                    items.extend(self.lists_of(group, purge.id).flat_map(Item::both_sides))
                }
                Target::Link { id1, kind, id2, .. } => {
                    let (ordering_shard, _) = topology.shards_for_link(id1, kind, id2);
                    for list in target.items() {
                        let is_own = topology.shard_of(list.id) == ordering_shard;
                        items.push(Item::List(list, if is_own { Side::Own } else { Side::Inverse }));
                        items.extend(self.purge_of_object(group, list.id));
                    }
                }
                _ => {}
            }
            items.extend(target.subjects().map(Item::Subject));
        }
        items.sort_unstable();
        items.dedup();
        items.shrink_to_fit();
        items
    }

    /// The queue of the id's `OBJ.PURGE`s, if one is unanswered. Such a purge cannot name the lists that are written after it.
    fn purge_of_object(&self, group: OrderGroup, id: Id) -> Option<Item> {
        let item = Item::Subject(Subject::Lists(id));
        before(&self.exclusive, (group, item, ReplyId::MAX)).next().map(|_| item)
    }

    /// The id's lists that have unanswered writes.
    fn lists_of(&self, group: OrderGroup, id: Id) -> impl Iterator<Item = Key> {
        let first_from = move |kind: TypeId| {
            let last = (group, Item::List(Key::list(id, TypeId::MAX), Side::Inverse), ReplyId::MAX);
            match self.all.range((group, Item::List(Key { id, kind }, Side::Own), 0)..=last).next()? {
                &(_, Item::List(list, _), _) => Some(list),
                (_, Item::Subject(_), _) => None,
            }
        };
        std::iter::successors(first_from(0), move |list| first_from(list.kind.checked_add(1)?))
    }
}

/// The places ahead of this one in its queue, nearest first.
fn before(places: &BTreeSet<Place>, place @ (group, item, _): Place) -> impl Iterator<Item = &Place> {
    places.range((group, item, 0)..place).rev()
}
