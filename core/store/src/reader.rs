//! Reads items from a snapshot of the engine, on any thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::list::{Capacity, Link, LinkPosition, Links, List};
use liana_model::query::Query;
use liana_model::{Id, Key};

use crate::engine::{CopyPrefix, Read, Result, Space, decode, keys};

/// The store as it was at the end of one turn.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<dyn Read>);

/// An item whose head has been read: an object's state, or the start of a list.
pub struct StoredItem<'a> {
    reader: &'a Reader,
    area: CopyPrefix,
    key: Key,
    head: Bytes,
}

/// For some offsets in a list, the position that each comes after.
type Starts = BTreeMap<u64, LinkPosition>;

/// Links on their way into a state.
#[derive(Default)]
struct Found {
    count: u64,
    bytes: Vec<u8>,
}

impl Found {
    fn push(&mut self, link: Link) {
        self.count += 1;
        link.encode(&mut self.bytes);
    }

    fn as_part_of(&self, list: &List) -> Bytes {
        List { held: self.count, links: Links(&self.bytes), ..*list }.encode().into()
    }
}

impl Reader {
    /// They are cheaper to read together.
    pub fn items(
        &self,
        wanted: impl Iterator<Item = (CopyPrefix, Key)> + Clone,
    ) -> Result<Vec<StoredItem<'_>>> {
        let keys: Vec<_> = wanted.clone().map(|(area, key)| area.item(key)).collect();
        let heads = self.0.get_many(Space::Graph, &keys)?.into_iter().map(Option::unwrap_or_default);
        Ok(wanted
            .zip(heads)
            .map(|((area, key), head)| StoredItem { reader: self, area, key, head })
            .collect())
    }

    pub(crate) fn rows(
        &self,
        area: CopyPrefix,
        key: Key,
        after: LinkPosition,
        mut visit: impl FnMut(Link) -> bool,
    ) -> Result<()> {
        let range = area.rows_after(key, after);
        self.0.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |row, data| {
            visit(Link { position: keys::position_of_row(row), data })
        })
    }
}

impl StoredItem<'_> {
    /// The item's state. A list's holds `depth` links or more, if it has them and a cache can.
    pub fn fill(self, depth: u64) -> Result<Bytes> {
        let list = List::decode(&self.head);
        let depth = depth.min(list.count).min(Capacity::CACHE.links);
        if self.key.is_object() || list.held >= depth {
            return Ok(self.head);
        }
        let mut found = Found::default();
        self.rows(LinkPosition::TOP, |link| {
            let fits = found.bytes.len() + link.data.len() < Capacity::CACHE.bytes;
            fits.then(|| found.push(link)).is_some() && found.count < depth
        })?;
        Ok(found.as_part_of(&list))
    }

    /// For each query, a state that holds exactly its answer. Once the links take more than `room`, it stops, perhaps in the
    /// middle of an answer.
    pub fn answer(&self, queries: &[Query], mut room: usize) -> Result<Vec<Bytes>> {
        let (list, mut states) = (List::decode(&self.head), Vec::new());
        let starts = self.starts(&list, queries)?;
        for query in queries {
            let mut found = Found::default();
            match query.select(&list) {
                Some(selection) => selection.links().for_each(|link| found.push(link)),
                None => self.search(query, &starts, &mut found, room)?,
            }
            states.push(found.as_part_of(&list));
            let Some(left) = room.checked_sub(found.bytes.len()) else { break };
            room = left;
        }
        Ok(states)
    }

    /// The lowest ids that the list links to, from that one on and in order. `limit` must not be 0.
    pub fn ids(&self, from: Id, limit: usize) -> Result<Vec<Id>> {
        let (list, mut ids) = (List::decode(&self.head), Vec::new());
        if list.is_whole() {
            ids.extend(list.links.map(|link| link.position.id2).filter(|&id| id >= from));
            ids.sort_unstable();
            ids.truncate(limit);
            return Ok(ids);
        }
        let range = self.area.times_from(self.key, from);
        self.reader.0.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |key, _| {
            ids.push(keys::id_of_time(key));
            ids.len() < limit
        })?;
        Ok(ids)
    }

    /// An offset is found only by counting links, so one walk finds all that the queries name.
    fn starts(&self, list: &List, queries: &[Query]) -> Result<Starts> {
        let offsets = queries.iter().filter_map(|query| match *query {
            Query::Range { offset, .. } if offset > 0 && query.select(list).is_none() => Some(offset),
            _ => None,
        });
        let mut starts: Starts = offsets.map(|offset| (offset, LinkPosition::TOP)).collect();
        let (mut sought, mut passed) = (starts.iter_mut().peekable(), 0);
        if sought.peek().is_some() {
            self.rows(LinkPosition::TOP, |link| {
                passed += 1;
                if let Some((_, start)) = sought.next_if(|(offset, _)| **offset == passed) {
                    *start = link.position;
                }
                sought.peek().is_some()
            })?;
        }
        Ok(starts)
    }

    /// Stops early once `found` is larger than `room`.
    fn search(&self, query: &Query, starts: &Starts, found: &mut Found, room: usize) -> Result<()> {
        let (position, low, limit) = match *query {
            Query::Range { offset: 0, limit } => (LinkPosition::TOP, 0, limit),
            Query::Range { offset, limit } => (starts[&offset], 0, limit),
            Query::After { position, low, limit } => (position, low, limit),
            Query::ByIds(ref ids) => return self.pick(ids, found, room),
            Query::Object | Query::Count => return Ok(()),
        };
        self.rows(position, |link| {
            if link.position.time < low {
                return false;
            }
            found.push(link);
            found.count < limit && found.bytes.len() <= room
        })
    }

    fn pick(&self, ids: &[Id], found: &mut Found, room: usize) -> Result<()> {
        let mut positions = Vec::new();
        for &id2 in ids {
            if let Some(time) = self.reader.0.get(Space::Graph, &self.area.time(self.key, id2))? {
                positions.push(LinkPosition { time: decode(&time)?, id2 });
            }
        }
        positions.sort_unstable();
        for position in positions {
            let data =
                self.reader.0.get(Space::Graph, &self.area.row(self.key, position))?.unwrap_or_default();
            found.push(Link { position, data: &data });
            if found.bytes.len() > room {
                break;
            }
        }
        Ok(())
    }

    fn rows(&self, after: LinkPosition, visit: impl FnMut(Link) -> bool) -> Result<()> {
        self.reader.rows(self.area, self.key, after, visit)
    }
}
