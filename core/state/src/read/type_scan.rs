//! Reads one page of a [scan of a type](liana_model::type_scan).
//!
//! All types share one table, so a page is bounded by the rows that it passes and by its time, and not only by the rows that it finds.

use bytes::Bytes;
use liana_engine::{CopyPrefix, Result, Space, decode, keys};
use liana_model::list::{LinkPosition, List};
use liana_model::object::Object;
use liana_model::type_scan::{ScanPosition, ScannedItem, ScannedType, TypePage, TypeScan};
use liana_model::{Id, Key, Millis, expiry};

use super::items::Reader;
use crate::AppliedState;
use crate::list_rows::{Head, LinkTime};

/// Each link of a long list may take a read of the disk, so this keeps a page within a command's time.
const MAX_ITEMS: usize = 1024;
const MAX_ITEM_BYTES: usize = 512 << 10;
const MAX_ROWS_PASSED: usize = 16_384;
const MAX_BYTES_PASSED: usize = 4 << 20;
/// The time is looked at after this many gets, which wait for the disk together.
const LINKS_PER_BATCH: usize = 64;

struct PageBuilder<'s> {
    scan: &'s TypeScan,
    is_late: &'s dyn Fn() -> bool,
    page: TypePage,
    item_bytes: usize,
    rows_passed: usize,
    bytes_passed: usize,
}

impl Reader {
    /// The page ends early once `is_late`, but never where it began.
    pub fn type_page(
        &self,
        prefix: CopyPrefix,
        scan: &TypeScan,
        is_late: &dyn Fn() -> bool,
    ) -> Result<TypePage> {
        let age = AppliedState::load(&*self.view, prefix)?.watermark.age;
        let mut builder = PageBuilder {
            scan,
            is_late,
            page: TypePage::default(),
            item_bytes: 0,
            rows_passed: 0,
            bytes_passed: 0,
        };
        let mut id = scan.from.id;
        while let Some(list) = self.pass_heads(prefix, id, age, &mut builder)? {
            self.read_long_list(prefix, list, &mut builder)?;
            if builder.page.next.is_some() {
                break;
            }
            id = list.id + 1;
        }
        Ok(builder.page)
    }

    /// Takes objects and short lists from this id on. Stops at a long list, and returns it.
    fn pass_heads(
        &self,
        prefix: CopyPrefix,
        id: Id,
        age: Millis,
        builder: &mut PageBuilder,
    ) -> Result<Option<Key>> {
        let (kind, mut long_list) = (&builder.scan.kind, None);
        let range = prefix.items_from(kind.key_of(id));
        self.view.scan(Space::Graph, keys::borrow(&range), &mut |row_key, row| {
            let key = keys::item_of_row(row_key);
            let wanted = kind.key_of(key.id);
            if builder.is_full() {
                builder.page.next =
                    Some(ScanPosition { id: key.id + Id::from(is_past(key, wanted)), id2: 0 });
                return false;
            }
            builder.rows_passed += 1;
            builder.bytes_passed += row.len();
            match kind {
                _ if key != wanted => {}
                ScannedType::Object(name) => builder.take_object(key.id, name, row, age),
                ScannedType::Link(_) => match Head::decode(row).list {
                    list if list.is_whole() => builder.take_short_list(key.id, list),
                    _ => long_list = Some(key),
                },
            }
            long_list.is_none() && builder.page.next.is_none()
        })?;
        Ok(long_list)
    }

    fn read_long_list(&self, prefix: CopyPrefix, list: Key, builder: &mut PageBuilder) -> Result<()> {
        let (range, room) = (prefix.link_times_from(list, builder.first_id2(list.id)), builder.room());
        let mut positions = Vec::new();
        self.view.scan(Space::Graph, keys::borrow(&range), &mut |key, row| {
            let id2 = keys::id2_of_link_time(key);
            positions.push(decode(row).map(|row: LinkTime| LinkPosition { time: row.time, id2 }));
            positions.len() <= room
        })?;
        let positions: Vec<_> = positions.into_iter().collect::<Result<_>>()?;
        let mut rest = &positions[..];
        while !rest.is_empty() {
            let batch = rest.iter().take(builder.room().min(LINKS_PER_BATCH));
            let keys: Vec<_> = batch.map(|&position| prefix.link_row(list, position)).collect();
            for data in self.view.get_many_within(Space::Graph, &keys, MAX_ITEM_BYTES - builder.item_bytes)? {
                let LinkPosition { time, id2 } = *rest.split_off_first().expect("each key has a position");
                builder.push(ScannedItem::Link { id1: list.id, id2, time, data: data.unwrap_or_default() });
            }
            if builder.is_full() {
                break;
            }
        }
        builder.page.next = rest.first().map(|next| ScanPosition { id: list.id, id2: next.id2 });
        Ok(())
    }
}

impl PageBuilder<'_> {
    fn room(&self) -> usize {
        self.scan.limit.min(MAX_ITEMS).saturating_sub(self.page.items.len())
    }

    fn is_full(&self) -> bool {
        self.room() == 0
            || self.item_bytes >= MAX_ITEM_BYTES
            || self.rows_passed >= MAX_ROWS_PASSED
            || self.bytes_passed >= MAX_BYTES_PASSED
            || (self.rows_passed > 0 && (self.is_late)())
    }

    fn push(&mut self, item: ScannedItem) {
        self.item_bytes += item.data().len();
        self.page.items.push(item);
    }

    fn first_id2(&self, id1: Id) -> Id {
        if id1 == self.scan.from.id { self.scan.from.id2 } else { 0 }
    }

    fn take_object(&mut self, id: Id, kind: &[u8], row: &[u8], age: Millis) {
        let (deadline, state) = expiry::split(row);
        if let Some(object) = Object::decode(state).filter(|object| object.kind == kind)
            && !deadline.is_some_and(|deadline| expiry::is_overdue(deadline, age))
        {
            self.push(ScannedItem::Object {
                id,
                version: object.version,
                data: Bytes::copy_from_slice(object.data),
            });
        }
    }

    fn take_short_list(&mut self, id1: Id, list: List) {
        let first = self.first_id2(id1);
        let mut links: Vec<_> = list.links.filter(|link| link.position.id2 >= first).collect();
        sort_by_id2(&mut links);
        self.page.next = links.get(self.room()).map(|next| ScanPosition { id: id1, id2: next.position.id2 });
        for link in links.into_iter().take(self.room()) {
            let LinkPosition { time, id2 } = link.position;
            self.push(ScannedItem::Link { id1, id2, time, data: Bytes::copy_from_slice(link.data) });
        }
    }
}

/// Whether the scan has already taken what it wants of the key's id.
fn is_past(key: Key, wanted: Key) -> bool {
    fail::fail_point!("scan-repeats-id", |_| false);
    key > wanted
}

fn sort_by_id2(links: &mut [liana_model::list::Link]) {
    fail::fail_point!("scan-in-list-order", |_| ());
    links.sort_unstable_by_key(|link| link.position.id2);
}
