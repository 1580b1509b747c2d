//! The objects and links, and what a write does to them. The shards and the serial specification share this.

use super::program::{IDS, Id, Pair, ShardId, Write, WriteId, shard_of};

/// Which write last set each object, and each side of each link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Graph {
    /// By id.
    pub objects: [Option<WriteId>; IDS],
    /// By the list's id, and then by the link's other end.
    pub lists: [[Option<WriteId>; IDS]; IDS],
}

impl Graph {
    /// A graph in which these exist.
    pub fn with(objects: &[Id], links: &[Pair]) -> Graph {
        let mut graph = Graph::default();
        for &id in objects {
            graph.objects[id] = Some(WriteId::INITIAL);
        }
        for &pair in links {
            graph.set_link(pair, Some(WriteId::INITIAL), None);
        }
        graph
    }

    /// How many links a list has.
    pub fn count(&self, list: Id) -> u8 {
        self.lists[list].iter().flatten().count() as u8
    }

    /// What the shard that orders a write finds.
    pub fn found_by(&self, write: Write) -> Option<WriteId> {
        write.pair().map_or(self.objects[write.ordering_id()], |pair| self.lists[pair.0][pair.1])
    }

    /// Whether the write is a check that fails.
    pub fn fails_check(&self, write: Write) -> bool {
        match write {
            Write::CheckObject { exists, .. } | Write::CheckLink { exists, .. } => {
                self.found_by(write).is_some() != exists
            }
            _ => false,
        }
    }

    /// Whether the write would pass its limit, if the list had `extra` more links.
    pub fn passes_limit(&self, write: Write, extra: u8) -> bool {
        let Write::AddWithLimit { pair, list, limit } = write else { return false };
        let other = if list == pair.0 { pair.1 } else { pair.0 };
        self.lists[list][other].is_none() && self.count(list) + extra >= limit
    }

    /// Makes the write's changes on one shard, or on all. A purge deletes only its object.
    pub fn make(&mut self, name: WriteId, write: Write, on: Option<ShardId>) {
        let is_here = on.is_none_or(|shard| shard == write.shards().0);
        match write {
            Write::Put(id) if is_here => self.objects[id] = Some(name),
            Write::Delete(id) | Write::Purge(id) if is_here => self.objects[id] = None,
            Write::Add(pair) | Write::AddWithLimit { pair, .. } => self.set_link(pair, Some(name), on),
            Write::Remove(pair) => self.set_link(pair, None, on),
            _ => {}
        }
    }

    /// Sets the sides of a link that lie on one shard, or both.
    pub fn set_link(&mut self, Pair(first, second): Pair, value: Option<WriteId>, on: Option<ShardId>) {
        for (list, other) in [(first, second), (second, first)] {
            if on.is_none_or(|shard| shard == shard_of(list)) {
                self.lists[list][other] = value;
            }
        }
    }
}
