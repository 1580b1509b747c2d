//! Reads items from a view of the engine, on any thread.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use liana_engine::{CopyPrefix, Engine, RawKey, Read, Result, Space, Visit, decode, keys};
use liana_model::command::LinkAssignment;
use liana_model::list::{Capacity, Link, LinkPosition, Links, List};
use liana_model::object::Object;
use liana_model::query::Query;
use liana_model::{Id, Key, Millis, expiry};

use super::known_rows::{KnownRows, LinkLookup, read_links};
use crate::AppliedState;
use crate::list_rows::{LinkTime, cached_state, state_range};

/// A view of the store as it was after one flush. It is cheap to clone, and may be used on any thread.
#[derive(Clone)]
pub struct Reader {
    pub view: Arc<dyn Read>,
}

/// An item whose first row has been read: an object, or a list's head. Reading further into a long list may block.
pub struct StoredItem<'a> {
    reader: &'a Reader,
    prefix: CopyPrefix,
    key: Key,
    head: Bytes,
    known_rows: KnownRows,
    /// Set in [`StoredItem::within`], with whether a scan has given up.
    patience: Option<(Patience<'a>, &'a Cell<bool>)>,
}

/// When a read of an item gives up.
#[derive(Clone, Copy)]
pub enum Patience<'a> {
    /// At many deleted links in a row. Those can take seconds, however few links are wanted.
    Brief,
    /// Once this returns true. It is asked at the first link of each walk, and then now and again.
    Until(&'a dyn Fn() -> bool),
}

/// Walking over this many links takes far longer than looking at the time.
const LINKS_BETWEEN_LOOKS: u64 = 256;

/// For some offsets in a list, counted from one end, the position of the link before each.
type OffsetPositions = BTreeMap<u64, LinkPosition>;

/// Links that are being collected for an answer, already encoded.
#[derive(Default)]
struct LinkBuffer {
    count: u64,
    bytes: Vec<u8>,
}

impl LinkBuffer {
    fn push(&mut self, link: Link) {
        self.count += 1;
        link.encode(&mut self.bytes);
    }

    fn encode_as_part_of(&self, list: &List) -> Bytes {
        List { held: self.count, links: Links(&self.bytes), ..*list }.encode().into()
    }
}

impl Reader {
    pub fn new(view: Arc<dyn Read>) -> Reader {
        Reader { view }
    }

    /// Reads the first row of each item, which costs less than reading them one at a time. An item that does not exist
    /// is returned as an empty one.
    pub fn items(
        &self,
        wanted: impl Iterator<Item = (CopyPrefix, Key)> + Clone,
    ) -> Result<Vec<StoredItem<'_>>> {
        self.items_within(wanted, &[], usize::MAX)
    }

    /// Like [`Reader::items`], but returns only the first items if their rows take more than `max_bytes`. It also reads
    /// the rows that the lookups will need.
    pub fn items_within(
        &self,
        wanted: impl Iterator<Item = (CopyPrefix, Key)> + Clone,
        lookups: &[LinkLookup],
        max_bytes: usize,
    ) -> Result<Vec<StoredItem<'_>>> {
        let heads = wanted.clone().map(|(prefix, key)| prefix.item(key));
        let keys: Vec<_> = heads.chain(lookups.iter().map(LinkLookup::time_key)).collect();
        let mut heads = self.read_heads(&keys, max_bytes)?;
        let times = heads.split_off(heads.len().min(keys.len() - lookups.len()));
        let item = |((prefix, key), row): (_, Bytes)| -> Result<_> {
            let head = match lacking_deadline(key, &row) {
                Some((object, deadline)) => {
                    let format = AppliedState::load(&*self.view, prefix)?.format;
                    object.encode_with_deadline(Some(deadline), format).into()
                }
                None => cached_state(key, row),
            };
            Ok(StoredItem {
                reader: self,
                prefix,
                key,
                head,
                known_rows: KnownRows::default(),
                patience: None,
            })
        };
        let mut items = Vec::with_capacity(heads.len());
        for head in wanted.zip(heads.into_iter().map(Option::unwrap_or_default)) {
            items.push(item(head)?);
        }
        read_links(&*self.view, lookups, times, |at, key, row| items[at].known_rows.insert(key, row))?;
        Ok(items)
    }

    /// The time and data of the link whose inverse the assignment sets, if the link exists.
    pub fn other_side(&self, prefix: CopyPrefix, side: &LinkAssignment) -> Result<Option<(u64, Bytes)>> {
        let Some(kind @ 1..) = side.inverse else { return Ok(None) };
        let item = self.items(std::iter::once((prefix, Key::list(side.id2, kind))))?.remove(0);
        let state = item.answer(&[Query::ByIds([side.list.id].into_iter().collect())], usize::MAX)?.remove(0);
        Ok(List::decode(&state).links.next().map(|link| (link.position.time, state.slice_ref(link.data))))
    }

    fn read_heads(&self, keys: &[RawKey], max_bytes: usize) -> Result<Vec<Option<Bytes>>> {
        let heads = self.view.get_many_within(Space::Graph, keys, max_bytes);
        fail::fail_point!("damage-read-as-absence", heads.is_err(), |_| Ok(vec![None; keys.len()]));
        heads
    }

    /// Visits a long list's link rows in list order, until `visit` returns false.
    pub fn scan_links(
        &self,
        prefix: CopyPrefix,
        key: Key,
        after: LinkPosition,
        mut visit: impl FnMut(Link) -> bool,
    ) -> Result<()> {
        let range = prefix.link_rows_after(key, after);
        self.view.scan(Space::Graph, keys::borrow(&range), &mut |row, data| {
            visit(Link { position: keys::position_of_link_row(row), data })
        })
    }
}

/// Visits the index and the state of those items whose first row the engine has in memory, as
/// [`Engine::get_from_memory`] does. It leaves out the objects whose states depend on the shard's format.
pub fn states_from_memory(
    engine: &dyn Engine,
    wanted: &[(CopyPrefix, Key)],
    mut visit: impl FnMut(usize, &[u8]) -> bool,
) {
    let keys: Vec<_> = wanted.iter().map(|&(prefix, key)| prefix.item(key)).collect();
    engine.get_from_memory(&keys, &mut |at, row| {
        let row = row.unwrap_or_default();
        lacking_deadline(wanted[at].1, row).is_some() || visit(at, &row[state_range(wanted[at].1, row)])
    });
}

/// The object and its deadline, if the row is from format 11, and so has the deadline only outside the state.
#[inline]
fn lacking_deadline(key: Key, row: &[u8]) -> Option<(Object<'_>, Millis)> {
    let (Some(deadline), state) = key.is_object().then(|| expiry::split(row))? else { return None };
    Object::decode(state).filter(|_| Object::deadline_in(state).is_none()).map(|object| (object, deadline))
}

impl StoredItem<'_> {
    /// Runs `read`, and returns `None` if that has given up.
    pub fn within<T>(
        self,
        patience: Patience,
        read: impl FnOnce(StoredItem) -> Result<T>,
    ) -> Result<Option<T>> {
        let has_given_up = Cell::new(false);
        let result = read(StoredItem { patience: Some((patience, &has_given_up)), ..self })?;
        Ok((!has_given_up.get()).then_some(result))
    }

    /// Whether a bulk load has closed the item's copy, and does not bring this item. It reads several of the load's chunks.
    pub fn is_left_alone_by_load(&self) -> Result<bool> {
        fail::fail_point!("closed-shard-shows-loaded-item", |_| Ok(true));
        crate::load::leaves_alone(&*self.reader.view, self.prefix, self.key)
    }

    /// The item's encoded state, for a cache. A list's state holds at least `depth` links, if the list has that many
    /// and a cache can hold them.
    pub fn fill(self, depth: u64) -> Result<Bytes> {
        let list = List::decode(&self.head);
        let depth = depth.min(list.count).min(Capacity::CACHE.links);
        if self.key.is_object() || list.held >= depth {
            return Ok(self.head);
        }
        let mut found = LinkBuffer::default();
        self.scan_links(LinkPosition::TOP, |link| {
            if found.bytes.len() + link.data.len() >= Capacity::CACHE.bytes {
                return false;
            }
            found.push(link);
            found.count < depth
        })?;
        Ok(found.encode_as_part_of(&list))
    }

    /// For each query, an encoded list that holds exactly the query's answer. Once the links take more than
    /// `max_bytes`, it stops, perhaps in the middle of an answer.
    pub fn answer(&self, queries: &[Query], mut max_bytes: usize) -> Result<Vec<Bytes>> {
        let list = List::decode(&self.head);
        let mut states = Vec::new();
        let offset_positions =
            [self.offset_positions(&list, queries, false)?, self.offset_positions(&list, queries, true)?];
        for query in queries {
            let mut found = LinkBuffer::default();
            match query.select(&list) {
                Some(selection) => found = LinkBuffer { count: selection.len, bytes: selection.encode() },
                None => self.search(query, &offset_positions, &mut found, max_bytes)?,
            }
            states.push(found.encode_as_part_of(&list));
            let Some(left) = max_bytes.checked_sub(found.bytes.len()) else { break };
            max_bytes = left;
        }
        Ok(states)
    }

    /// The lowest ids that the list links to, starting at `from`, in ascending order. `limit` must not be 0.
    pub fn ids(&self, from: Id, limit: usize) -> Result<Vec<Id>> {
        let list = List::decode(&self.head);
        let mut ids = Vec::new();
        if list.is_whole() {
            ids.extend(list.links.map(|link| link.position.id2).filter(|&id| id >= from));
            ids.sort_unstable();
            ids.truncate(limit);
            return Ok(ids);
        }
        let range = self.prefix.link_times_from(self.key, from);
        self.reader.view.scan(Space::Graph, keys::borrow(&range), &mut |key, _| {
            ids.push(keys::id2_of_link_time(key));
            ids.len() < limit
        })?;
        Ok(ids)
    }

    /// An offset can be found only by counting links, so one scan finds all that the queries name from one end.
    fn offset_positions(&self, list: &List, queries: &[Query], is_reversed: bool) -> Result<OffsetPositions> {
        let offsets = queries.iter().filter_map(|query| match *query {
            Query::Range { offset: offset @ 1.., .. } | Query::FromEnd { offset: offset @ 1.., .. } => {
                (query.is_reversed() == is_reversed && query.select(list).is_none()).then_some(offset)
            }
            _ => None,
        });
        let mut offset_positions: OffsetPositions =
            offsets.map(|offset| (offset, LinkPosition::TOP)).collect();
        let mut sought = offset_positions.iter_mut().peekable();
        let mut passed = 0;
        if sought.peek().is_some() {
            self.scan_rows(self.prefix.link_rows_before(self.key, None), is_reversed, |link| {
                passed += 1;
                if let Some((_, start)) = sought.next_if(|(offset, _)| **offset == passed) {
                    *start = link.position;
                }
                sought.peek().is_some()
            })?;
        }
        Ok(offset_positions)
    }

    /// Answers a query from the link rows. It stops early once `found` is larger than `max_bytes`.
    fn search(
        &self,
        query: &Query,
        [from_top, from_end]: &[OffsetPositions; 2],
        found: &mut LinkBuffer,
        max_bytes: usize,
    ) -> Result<()> {
        let (position, low, limit) = match *query {
            Query::Range { offset: 0, limit } => (LinkPosition::TOP, 0, limit),
            Query::Range { offset, limit } => (from_top[&offset], 0, limit),
            Query::After { position, low, limit } => (position, low, limit),
            Query::ByIds(ref ids) => return self.find_by_ids(ids, found, max_bytes),
            Query::FromEnd { offset, limit } => {
                fail::fail_point!("reverse-scan-ignores-offset", |_| self
                    .search_back(None, limit, found, max_bytes));
                return self.search_back(from_end.get(&offset).copied(), limit, found, max_bytes);
            }
            Query::Before { position, limit } => {
                return self.search_back(Some(position), limit, found, max_bytes);
            }
            Query::Since { time, max } => {
                return self.scan_links(LinkPosition::TOP, |link| {
                    found.count += u64::from(link.position.time > time);
                    link.position.time > time && found.count < max
                });
            }
            Query::Object | Query::Count => return Ok(()),
        };
        self.scan_links(position, |link| {
            if link.position.time < low {
                return false;
            }
            found.push(link);
            found.count < limit && found.bytes.len() <= max_bytes
        })
    }

    /// Takes links from just before the position, or from the list's end.
    fn search_back(
        &self,
        before: Option<LinkPosition>,
        limit: u64,
        found: &mut LinkBuffer,
        max_bytes: usize,
    ) -> Result<()> {
        self.scan_rows(self.prefix.link_rows_before(self.key, before), true, |link| {
            found.push(link);
            found.count < limit && found.bytes.len() <= max_bytes
        })
    }

    fn find_by_ids(&self, ids: &[Id], found: &mut LinkBuffer, max_bytes: usize) -> Result<()> {
        let keys: Vec<_> = ids.iter().map(|&id2| self.prefix.link_time(self.key, id2)).collect();
        let (view, mut positions) = (&*self.reader.view, Vec::new());
        for (&id2, time) in ids.iter().zip(self.known_rows.get_many(view, &keys, usize::MAX)?) {
            if let Some(time) = time {
                positions.push(LinkPosition { time: decode::<LinkTime>(&time)?.time, id2 });
            }
        }
        positions.sort_unstable();
        let keys: Vec<_> =
            positions.iter().map(|&position| self.prefix.link_row(self.key, position)).collect();
        // Only its size says that an answer is cut short, so this reads on until that says so, whatever one batch returns.
        let mut taken = 0;
        while taken < keys.len() && found.bytes.len() <= max_bytes {
            let room = max_bytes - found.bytes.len();
            for data in self.known_rows.get_many(view, &keys[taken..], room)? {
                found.push(Link { position: positions[taken], data: &data.unwrap_or_default() });
                taken += 1;
                if found.bytes.len() > max_bytes {
                    break;
                }
            }
        }
        Ok(())
    }

    fn scan_links(&self, after: LinkPosition, visit: impl FnMut(Link) -> bool) -> Result<()> {
        self.scan_rows(self.prefix.link_rows_after(self.key, after), false, visit)
    }

    fn scan_rows(
        &self,
        range: Range<RawKey>,
        is_reversed: bool,
        mut visit: impl FnMut(Link) -> bool,
    ) -> Result<()> {
        let (view, range) = (&self.reader.view, keys::borrow(&range));
        let mut visit =
            |row: &[u8], data: &[u8]| visit(Link { position: keys::position_of_link_row(row), data });
        let scan = |visit: Visit| match is_reversed {
            true => view.scan_back(Space::Graph, range.clone(), visit),
            false => view.scan(Space::Graph, range.clone(), visit),
        };
        match self.patience {
            None => scan(&mut visit)?,
            Some((_, has_given_up)) if has_given_up.get() => {}
            Some((Patience::Brief, has_given_up)) => {
                has_given_up.set(!view.scan_briefly(Space::Graph, range.clone(), is_reversed, &mut visit)?)
            }
            Some((Patience::Until(is_late), has_given_up)) => {
                let mut passed = 0;
                scan(&mut |row, data| {
                    has_given_up.set(passed % LINKS_BETWEEN_LOOKS == 0 && is_late());
                    passed += 1;
                    !has_given_up.get() && visit(row, data)
                })?
            }
        }
        Ok(())
    }
}
