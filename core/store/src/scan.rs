//! Reads all of a shard, in pages of bounded size.

use std::fmt;

use bytes::Bytes;
use liana_model::Key;
use liana_model::list::{Link, LinkPosition, Links, List};
use liana_model::scan::{Cursor, Page};

use crate::engine::{CopyPrefix, Result, Space, keys};
use crate::reader::Reader;

/// A page ends once it has this many items and links, or this many bytes.
const ENTRIES: usize = 4096;
const BYTES: usize = 512 << 10;

/// A shard as it was just after one entry of its log.
#[derive(Clone)]
pub struct PinnedShard {
    pub(crate) reader: Reader,
    pub(crate) area: CopyPrefix,
}

#[derive(Default)]
struct Room {
    entries: usize,
    bytes: usize,
}

impl Room {
    /// Returns whether there is room for more.
    fn spend(&mut self, bytes: usize) -> bool {
        (self.entries, self.bytes) = (self.entries + 1, self.bytes + bytes);
        self.is_left()
    }

    fn is_left(&self) -> bool {
        self.entries < ENTRIES && self.bytes < BYTES
    }
}

impl PinnedShard {
    pub fn page(&self, from: Cursor) -> Result<Page> {
        let (heads, mut next) = self.heads(from.key)?;
        let (mut items, mut room) = (Vec::new(), Room::default());
        for (key, head) in heads {
            if !room.is_left() {
                next = Some(Cursor::at(key));
                break;
            }
            if key.is_object() {
                room.spend(head.len());
                items.push((key, head));
                continue;
            }
            let after = if key == from.key { from.after } else { LinkPosition::TOP };
            let (state, stopped_at) = self.links(key, List::decode(&head), after, &mut room)?;
            items.push((key, state));
            if let Some(after) = stopped_at {
                next = Some(Cursor { key, after });
                break;
            }
        }
        Ok(Page::new(items, next))
    }

    /// At most a page's worth, and where the rest start.
    #[allow(clippy::type_complexity)]
    fn heads(&self, from: Key) -> Result<(Vec<(Key, Bytes)>, Option<Cursor>)> {
        let (range, mut room, mut heads, mut next) =
            (self.area.items_from(from), Room::default(), Vec::new(), None);
        self.reader.0.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |key, head| {
            if room.is_left() {
                room.spend(head.len());
                heads.push((keys::key_of_row(key), Bytes::copy_from_slice(head)));
            } else {
                next = Some(Cursor::at(keys::key_of_row(key)));
            }
            next.is_none()
        })?;
        Ok((heads, next))
    }

    /// Walks the links that there are, whatever the count says, so that the two can be compared.
    fn links(
        &self,
        key: Key,
        list: List,
        after: LinkPosition,
        room: &mut Room,
    ) -> Result<(Bytes, Option<LinkPosition>)> {
        let (mut bytes, mut held, mut stopped_at) = (Vec::new(), 0, None);
        room.spend(0);
        let mut take = |link: Link| {
            link.encode(&mut bytes);
            held += 1;
            stopped_at = (!room.spend(link.data.len())).then_some(link.position);
            stopped_at.is_none()
        };
        if list.links.filter(|link| link.position > after).all(&mut take) && !list.is_whole() {
            let after = list.links.last().map_or(after, |link| link.position.max(after));
            self.reader.rows(self.area, key, after, take)?;
        }
        Ok((List { held, links: Links(&bytes), ..list }.encode().into(), stopped_at))
    }
}

impl fmt::Debug for PinnedShard {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.area.fmt(formatter)
    }
}
