//! The rows that a batch's lookups of links by id will need.
//!
//! Such a lookup reads the list's head, the link's time and the link. By itself it would wait for the disk three times. So the
//! times are read with the batch's heads, and then all the links together.

use bytes::Bytes;
use liana_engine::{CopyPrefix, RawKey, Read, Result, Space, decode};
use liana_model::list::LinkPosition;
use liana_model::{Id, Key};

use crate::list_rows::LinkTime;

/// A batch reads about this much of its links together. Each lookup reads any others itself, within its own limit.
const MAX_LINK_BYTES: usize = 256 << 10;

/// A link that will be looked up in a long list.
#[derive(Clone, Copy)]
pub struct LinkLookup {
    /// The place of the list among the batch's items.
    pub item: usize,
    /// The copy that has the list.
    pub prefix: CopyPrefix,
    /// The list.
    pub list: Key,
    /// The id that the link leads to.
    pub id2: Id,
}

impl LinkLookup {
    pub(super) fn time_key(&self) -> RawKey {
        self.prefix.link_time(self.list, self.id2)
    }
}

/// Some rows of one item, or their absence.
#[derive(Default)]
pub(super) struct KnownRows(Vec<(RawKey, Option<Bytes>)>);

impl KnownRows {
    pub fn insert(&mut self, key: RawKey, row: Option<Bytes>) {
        self.0.push((key, row));
    }

    /// Like [`Read::get_many_within`] on the view that the rows came from, but may return more.
    pub fn get_many(&self, view: &dyn Read, keys: &[RawKey], max_bytes: usize) -> Result<Vec<Option<Bytes>>> {
        let known = |key| Some(self.0.iter().find(|(other, _)| other == key)?.1.clone());
        let rows: Option<_> = keys.iter().map(known).collect();
        rows.map_or_else(|| view.get_many_within(Space::Graph, keys, max_bytes), Ok)
    }
}

/// Takes the rows of the first lookups' times, and reads their links. `keep` is given each row with its item's place.
pub(super) fn read_links(
    view: &dyn Read,
    lookups: &[LinkLookup],
    times: Vec<Option<Bytes>>,
    mut keep: impl FnMut(usize, RawKey, Option<Bytes>),
) -> Result<()> {
    let (mut items, mut keys) = (Vec::new(), Vec::new());
    for (lookup @ &LinkLookup { item, prefix, list, id2 }, time) in lookups.iter().zip(times) {
        if let Some(time) = &time {
            items.push(item);
            keys.push(prefix.link_row(list, LinkPosition { time: decode::<LinkTime>(time)?.time, id2 }));
        }
        keep(item, lookup.time_key(), time);
    }
    if !keys.is_empty() {
        let links = view.get_many_within(Space::Graph, &keys, MAX_LINK_BYTES)?;
        items.into_iter().zip(keys).zip(links).for_each(|((item, key), link)| keep(item, key, link));
    }
    Ok(())
}
