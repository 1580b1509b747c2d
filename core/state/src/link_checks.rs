//! Decides a block's `LINK.CHECK`s, and its `LIMIT`s on lists without an inverse, before any of its writes is made.
//!
//! A check sees the block's earlier writes, so those are tried on scratch copies of their lists. A copy has only the links
//! that the writes name or that a cap may delete, and of those only the times.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use std::collections::{BTreeSet, VecDeque};

use liana_engine::Result;
use liana_model::block::{BlockWrite, WriteIndex};
use liana_model::command::LinkEdit;
use liana_model::list::{LinkPosition, MAX_EXCESS, excess, incremented};
use liana_model::{Id, Key, Map};

use super::applier::Applier;
use super::assignments::{LinkId, both_directions};
use super::list_caps::MAX_SEARCHED;
use super::list_rows::Head;

/// The lists as the block's writes so far would leave them.
struct ScratchLists<'a> {
    stored: &'a Applier<'a>,
    lists: Map<Key, ScratchList>,
}

#[derive(Default)]
struct ScratchList {
    /// The time of each link that has been written, or `None` if it has been deleted.
    written: Map<Id, Option<u64>>,
    /// How many links the list has gained.
    growth: i64,
    /// The written links, and the last `reach` stored ones unless they have been written.
    positions: BTreeSet<LinkPosition>,
    reach: usize,
    /// The first `doomed_reach` stored links that a purge has yet to delete, less some that have been written.
    doomed: VecDeque<LinkPosition>,
    doomed_reach: usize,
}

impl Applier<'_> {
    /// `writes` are those of the block that this shard orders.
    pub fn first_failed_check(&self, writes: &[(WriteIndex, BlockWrite)]) -> Result<Option<WriteIndex>> {
        let is_check =
            |write: &BlockWrite| matches!(write, BlockWrite::Link { .. }) && write.is_conditional();
        let Some(last_check) = writes.iter().rposition(|(_, write)| is_check(write)) else { return Ok(None) };
        let mut lists = ScratchLists { stored: self, lists: Map::default() };
        for (index, write) in &writes[..=last_check] {
            if let BlockWrite::Link { id1, kind, id2, ref edit } = *write
                && !lists.try_edit((id1, kind, id2), edit)?
            {
                return Ok(Some(*index));
            }
        }
        Ok(None)
    }
}

impl ScratchLists<'_> {
    /// Returns false if the edit is a check that fails, or would pass its limit.
    fn try_edit(&mut self, link @ (id1, kind, id2): LinkId, edit: &LinkEdit) -> Result<bool> {
        let sides =
            self.local_sides(link).map(|(list, id2)| self.time_of(list, id2)).collect::<Result<Vec<_>>>()?;
        let is_found = sides.iter().any(Option::is_some);
        let old_time = sides.first().copied().flatten();
        let now = self.stored.default_link_time();
        match *edit {
            LinkEdit::Check { exists } => return Ok(exists == is_found),
            LinkEdit::AddWith { if_absent: true, .. } | LinkEdit::AddLimited { if_absent: true, .. }
                if is_found => {}
            // Other shards add to a list with an inverse, so its limit is [judged last](crate::isolation).
            LinkEdit::AddLimited { limit, .. }
                if kind.inverse.is_none()
                    && !is_found
                    && self.length_of(Key::list(id1, kind.id))? >= limit =>
            {
                return Ok(false);
            }
            LinkEdit::AddWith { time, keep: Some(keep), .. } => {
                self.set(link, time.or(Some(now)))?;
                self.cap(Key::list(id1, kind.id), keep)?;
            }
            LinkEdit::Add { time, .. }
            | LinkEdit::AddIf { time, .. }
            | LinkEdit::AddWith { time, .. }
            | LinkEdit::AddLimited { time, .. } => self.set(link, time.or(Some(now)))?,
            LinkEdit::Increment(delta) => {
                let count = if self.is_reset(Key::list(id1, kind.id), id2)? { None } else { old_time };
                self.set(link, Some(incremented(count.unwrap_or(0), delta)))?
            }
            LinkEdit::Delete => self.set(link, None)?,
            LinkEdit::Retype(new_kind) => {
                self.set(link, None)?;
                if old_time.is_some() {
                    self.set((id1, new_kind, id2), old_time)?;
                }
            }
        }
        Ok(true)
    }

    fn local_sides(&self, link: LinkId) -> impl Iterator<Item = (Key, Id)> + use<> {
        let mut sides = both_directions(link, None);
        sides.retain(|side| self.stored.is_local(side.list.id));
        sides.into_iter().map(|side| (side.list, side.id2))
    }

    /// A link that the block has written is newer than any purge.
    fn is_reset(&self, list: Key, id2: Id) -> Result<bool> {
        let is_written = self.lists.get(&list).is_some_and(|list| list.written.contains_key(&id2));
        Ok(!is_written && self.stored.is_reset(list, id2)?)
    }

    fn length_of(&self, list: Key) -> Result<u64> {
        let growth = self.lists.get(&list).map_or(0, |list| list.growth);
        Ok(self.stored.list_length(list)?.saturating_add_signed(growth))
    }

    fn time_of(&self, list: Key, id2: Id) -> Result<Option<u64>> {
        if let Some(time) = self.lists.get(&list).and_then(|list| list.written.get(&id2)) {
            return Ok(*time);
        }
        let found = self.stored.locate(list, &Head::decode(&self.stored.head(list)?), id2)?;
        Ok(found.map(|(position, _)| position.time))
    }

    fn set(&mut self, link: LinkId, time: Option<u64>) -> Result<()> {
        fail::fail_point!("check-ignores-own-block", |_| Ok(()));
        for (key, id2) in self.local_sides(link) {
            let old_time = self.time_of(key, id2)?;
            let list = self.lists.entry(key).or_default();
            list.growth += i64::from(time.is_some()) - i64::from(old_time.is_some());
            list.written.insert(id2, time);
            if let Some(time) = old_time {
                list.positions.remove(&LinkPosition { time, id2 });
            }
            list.positions.extend(time.map(|time| LinkPosition { time, id2 }));
        }
        Ok(())
    }

    fn cap(&mut self, key: Key, keep: u64) -> Result<()> {
        let row = self.stored.head(key)?;
        let (head, list) = (Head::decode(&row), self.lists.entry(key).or_default());
        // Each written link may have been one of the last stored ones.
        let needed = list.written.len() + MAX_EXCESS;
        if list.reach < needed {
            list.reach = 2 * needed;
            let stored = self.stored.tail_of(key, &head, list.reach)?.positions;
            list.positions.extend(stored.iter().filter(|position| !list.written.contains_key(&position.id2)));
        }
        let count = head.list.count.saturating_add_signed(list.growth);
        let mut excess = excess(count, keep);
        match self.stored.purge_before_cap(key).filter(|_| excess > 0) {
            Some(_) if count > MAX_SEARCHED => {
                let last = list.positions.iter().rev().take(std::mem::take(&mut excess));
                for link in Vec::from_iter(last.copied()) {
                    if !list.written.contains_key(&link.id2) && self.stored.is_reset(key, link.id2)? {
                        list.delete(link);
                    }
                }
            }
            Some(purge) => {
                if list.doomed_reach < needed {
                    list.doomed_reach = 2 * needed;
                    list.doomed = self.stored.first_doomed(key, &head, purge, list.doomed_reach)?.into();
                }
                while excess > 0
                    && let Some(link) = list.doomed.pop_front()
                {
                    if !list.written.contains_key(&link.id2) {
                        list.delete(link);
                        excess -= 1;
                    }
                }
            }
            None => {}
        }
        for last in Vec::from_iter(list.positions.iter().rev().take(excess).copied()) {
            list.delete(last);
        }
        Ok(())
    }
}

impl ScratchList {
    fn delete(&mut self, link: LinkPosition) {
        self.positions.remove(&link);
        self.written.insert(link.id2, None);
        self.growth -= 1;
    }
}
