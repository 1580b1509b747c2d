//! Turns a load's sorted records into the rows that ordinary writes would have left.
//!
//! A list's records come in the order of id2, and may be spread over many steps. After each step the list is whole as far as
//! it goes, with the right count, so a shard is sound wherever its load stops.

use bytes::Bytes;
use liana_engine::{CopyPrefix, RawKey, Result};
use liana_model::catalog::LinkType;
use liana_model::expiry::{self, Expiry};
use liana_model::format::{Format, Formats};
use liana_model::list::{Link, LinkPosition, Links, List};
use liana_model::load::chunk::Record;
use liana_model::object::Object;
use liana_model::{Key, TypeId};

use super::LoadState;
use crate::list_rows::{Head, LinkTime};
use crate::lists::HEAD_CAPACITY;

/// The rows of each group come in the order of their keys. They go into a table of their own.
#[derive(Clone, Copy)]
pub enum RowGroup {
    Deadlines,
    Items,
    LinkRows,
    LinkTimes,
}

impl RowGroup {
    pub const ALL: [RowGroup; 4] =
        [RowGroup::Deadlines, RowGroup::Items, RowGroup::LinkRows, RowGroup::LinkTimes];
}

struct RowWriter<'l, P> {
    prefix: CopyPrefix,
    format: Format,
    load: &'l LoadState,
    put: P,
    /// Each with the size of its object's row.
    expiries: Vec<(Expiry, usize)>,
}

impl LoadState {
    /// The item of a valid record.
    pub(super) fn key_of(&self, record: &Record) -> Key {
        Key::list(record.id, record.kind.checked_sub(1).map_or(0, |at| self.types[usize::from(at)].id))
    }
}

/// Writes the rows of valid records, and moves the load's cursor past them.
pub(super) fn write_rows(
    prefix: CopyPrefix,
    format: Format,
    load: &mut LoadState,
    records: &mut [Record],
    put: impl FnMut(RowGroup, RawKey, Bytes) -> Result<()>,
) -> Result<()> {
    let Some(last) = records.last().map(Record::key) else { return Ok(()) };
    let continued = load.cursor.last_record.map(|(id, kind, _)| (id, kind));
    // The types' numbers may be in another order than their positions in the load.
    for of_id in records.chunk_by_mut(|a, b| a.id == b.id) {
        of_id.sort_by_key(|record| load.key_of(record));
    }
    let mut writer = RowWriter { prefix, format, load, put, expiries: Vec::new() };
    let mut last_list = Vec::new();
    for of_item in records.chunk_by(|a, b| (a.id, a.kind) == (b.id, b.kind)) {
        let Record { id, kind, .. } = of_item[0];
        if kind == 0 {
            writer.write_object(&of_item[0])?;
            continue;
        }
        let old = if continued == Some((id, kind)) { &load.cursor.last_list[..] } else { &[] };
        let state = writer.write_links(List::decode(old), of_item)?;
        if (id, kind) == (last.0, last.1) {
            last_list = state;
        }
    }
    let latest_deadline = writer.write_deadlines()?;
    let cursor = &mut load.cursor;
    (cursor.last_record, cursor.last_list) = (Some(last), last_list);
    cursor.latest_deadline = cursor.latest_deadline.max(latest_deadline);
    Ok(())
}

/// Returns the rows of each table that valid, sorted records would make, so that a tool can estimate their size.
pub fn preview_tables(records: &mut [Record]) -> Result<Vec<Vec<(RawKey, Bytes)>>> {
    let kinds = records.iter().map(|record| record.kind).max().unwrap_or(0);
    let types = (1..=kinds).map(|id| LinkType { id, inverse: Some(id) }).collect();
    // A real version is about the time in microseconds, and takes as many bytes as this one.
    let mut load = LoadState { types, version: 0x7_1234_5678_9abc, ..LoadState::default() };
    let mut tables = vec![Vec::new(); RowGroup::ALL.len()];
    write_rows(
        CopyPrefix { shard: 0, copy: 0 },
        Formats::KNOWN.newest,
        &mut load,
        records,
        |group, key, row| {
            tables[group as usize].push((key, row));
            Ok(())
        },
    )?;
    Ok(tables)
}

impl<P: FnMut(RowGroup, RawKey, Bytes) -> Result<()>> RowWriter<'_, P> {
    fn write_object(&mut self, record: &Record) -> Result<()> {
        let (kind, data) = record.object().expect("the record is valid");
        let deadline = (record.time > 0).then(|| self.load.age.saturating_add(record.time));
        let mut row =
            Object { version: self.load.version, kind, data }.encode_with_deadline(deadline, self.format);
        if let Some(deadline) = deadline {
            row = expiry::join(deadline, self.load.age, &row);
            self.expiries.push((Expiry { deadline, id: record.id }, row.len()));
        }
        (self.put)(RowGroup::Items, self.prefix.item(Key::object(record.id)), row.into())
    }

    /// Adds links to a list that holds only lower id2s, and returns its new state.
    fn write_links(&mut self, old: List, records: &[Record]) -> Result<Vec<u8>> {
        let key = self.load.key_of(&records[0]);
        let inverse = self.load.types[usize::from(records[0].kind) - 1].inverse;
        let link_of = |&Record { time, id2, data, .. }| Link { position: LinkPosition { time, id2 }, data };
        // The links of a whole head have no rows yet.
        let rowless = if old.is_whole() { old.links } else { Links::default() };
        let mut links: Vec<_> = rowless.chain(records.iter().map(link_of)).collect();
        links.sort_unstable_by_key(|link| link.position);
        let state = self.state_with(old, &links, records.len());
        let list = List::decode(&state);
        (self.put)(RowGroup::Items, self.prefix.item(key), Head::encode_uniform(list, inverse).into())?;
        if !list.is_whole() {
            self.write_long_list(key, inverse, links)?;
        }
        Ok(state)
    }

    /// `links` are in list order. They include those of `old` if it is whole.
    fn state_with(&self, old: List, links: &[Link], added: usize) -> Vec<u8> {
        let mut newest = &links[..links.len().min(HEAD_CAPACITY.links as usize)];
        let mut merged: Vec<_>;
        if !old.is_whole() {
            // Links that the head does not hold may follow its last, so nothing may be added behind that.
            let last = old.links.last().map_or(LinkPosition::TOP, |link| link.position);
            merged = old.links.chain(newest.iter().copied().filter(|link| link.position < last)).collect();
            merged.sort_unstable_by_key(|link| link.position);
            newest = &merged;
        }
        let mut bytes = Vec::with_capacity(24 * newest.len());
        newest.iter().for_each(|link| link.encode(&mut bytes));
        let (version, count, held) = (self.load.version, old.count + added as u64, newest.len() as u64);
        List { version, count, held, links: Links(&bytes) }.trimmed(HEAD_CAPACITY).encode()
    }

    fn write_long_list(&mut self, key: Key, inverse: Option<TypeId>, mut links: Vec<Link>) -> Result<()> {
        for &Link { position, data } in &links {
            (self.put)(
                RowGroup::LinkRows,
                self.prefix.link_row(key, position),
                Bytes::copy_from_slice(data),
            )?;
        }
        links.sort_unstable_by_key(|link| link.position.id2);
        for Link { position: LinkPosition { time, id2 }, .. } in links {
            let row = encode(&LinkTime { time, version: self.load.version, inverse });
            (self.put)(RowGroup::LinkTimes, self.prefix.link_time(key, id2), row)?;
        }
        Ok(())
    }

    /// Returns the latest of them, or 0.
    fn write_deadlines(mut self) -> Result<u64> {
        self.expiries.sort_unstable();
        for &(expiry, bytes) in &self.expiries {
            (self.put)(RowGroup::Deadlines, self.prefix.expiry(expiry), encode(&bytes))?;
        }
        Ok(self.expiries.last().map_or(0, |(expiry, _)| expiry.deadline))
    }
}

fn encode(row: &impl serde::Serialize) -> Bytes {
    Bytes::copy_from_slice(postcard::to_slice(row, &mut [0; 32]).expect("these rows are short"))
}
