//! Applies `LINK.ADD ... KEEP`, which deletes the links that exceed the list's cap.
//!
//! Those are the list's [last](super::list_tails). But a purge may have yet to delete some of the list's links, which are *doomed*.
//! If they counted, the cap would delete new links for the sake of ones that are about to go. So from [`Format::BOUNDED`] on the
//! doomed links go first, by id2 as the purge would take them, and the feed gives those deletes the purge's origin.
//!
//! Any number of new links may lie before the next doomed one, so only a list of up to [`MAX_SEARCHED`] links is searched. Each
//! search goes on where the last one ended. A longer list loses only those of its last links that are doomed.

use std::borrow::Cow;

use bytes::Bytes;
use liana_engine::{Result, Space, decode, keys};
use liana_model::feed_row::Cause;
use liana_model::format::Format;
use liana_model::list::{LinkPosition, excess};
use liana_model::{Id, Key, Version};

use super::applier::Applier;
use super::list_rows::{Head, LinkTime, with_tail};
use super::list_tails::Tail;
use super::lists::{COST_PER_DELETED_LINK, feed_change};
use super::purges::is_newer_than_purge;

/// It is well above the highest cap.
pub(crate) const MAX_SEARCHED: u64 = 16_384;

impl Applier<'_> {
    /// Sets a link that has no inverse, and deletes the links that then [exceed](excess) the cap. Returns whether the link
    /// existed before.
    pub fn set_link_and_cap(
        &mut self,
        key: Key,
        (position, data): (LinkPosition, Bytes),
        keep: u64,
        version: Version,
    ) -> Result<bool> {
        let row = self.head(key)?;
        let old = Head::decode(&row);
        let replaced = self.locate(key, &old, position.id2)?.map(|(position, _)| position);
        let count = old.list.count + u64::from(replaced.is_none());
        let mut excess = excess(count, keep);
        // One link more, since the replaced link may leave the tail.
        let mut tail = if excess > 0 { self.tail_of(key, &old, excess + 1)? } else { Tail::decode(old.tail) };
        tail.patch(replaced, Some(position));
        self.note_type_used(key.kind)?;
        self.end_watch(key, position.id2);
        let mut added = Some((position, data));
        self.mark_if_spared(key.id);
        self.record_in_feed(version, feed_change(key, position.id2, &added));

        // The deletes are stored first. Otherwise a list that just fills its head would outgrow it at every add.
        let mut head = Cow::Borrowed(&row[..]);
        let mut delete = |applier: &mut Self, link: LinkPosition| {
            *applier.cost += COST_PER_DELETED_LINK;
            applier.end_watch(key, link.id2);
            applier.record_in_feed(version, feed_change(key, link.id2, &None));
            if added.take_if(|_| link == position).is_none() {
                let versions = (version, version);
                head = applier.change_list(key, &Head::decode(&head), Some(link), None, versions).into();
            }
        };
        if let Some(purge) = self.purge_before_cap(key).filter(|_| excess > 0) {
            let mut doomed = Vec::new();
            if count > MAX_SEARCHED {
                for &last in tail.positions.iter().rev().take(std::mem::take(&mut excess)) {
                    doomed.extend((last != position && self.is_reset(key, last.id2)?).then_some(last));
                }
            } else {
                let found = self.first_doomed(key, &old, purge, excess + 1)?;
                doomed.extend(found.into_iter().filter(|link| link.id2 != position.id2).take(excess));
                excess -= doomed.len();
                if !old.list.is_whole() {
                    let resume_at = doomed.last().filter(|_| excess == 0).map(|link| link.id2);
                    self.purges.note_search(purge, key, resume_at);
                }
            }
            let of_purge = Cause { origin: self.purges.origins.get(&purge).copied(), is_redone: false };
            let own = std::mem::replace(&mut self.feed.cause, of_purge);
            for link in doomed {
                tail.patch(Some(link), None);
                delete(self, link);
            }
            self.feed.cause = own;
        }
        std::iter::from_fn(|| tail.positions.pop_back()).take(excess).for_each(|last| delete(self, last));
        let head = self.change_list(key, &Head::decode(&head), replaced, added, (version, version));
        self.rows.put(self.prefix.item(key), with_tail(head, &tail));
        Ok(replaced.is_some())
    }

    /// The version of the purge whose links a cap on this list deletes first.
    pub(crate) fn purge_before_cap(&self, list: Key) -> Option<Version> {
        fail::fail_point!("cap-ranks-doomed-links", |_| None);
        self.purges.newest_of(list).filter(|_| self.applied.format >= Format::BOUNDED)
    }

    /// The doomed links with the lowest id2s, in that order: `wanted` of them, or else all.
    pub(crate) fn first_doomed(
        &self,
        list: Key,
        head: &Head,
        purge: Version,
        wanted: usize,
    ) -> Result<Vec<LinkPosition>> {
        let mut doomed = Vec::new();
        let mut note = |position, version| {
            doomed.extend((!is_newer_than_purge(version, purge)).then_some(position));
            doomed.len() < wanted
        };
        if head.list.is_whole() {
            head.links().for_each(|(link, version)| _ = note(link.position, version));
        } else if let Some(from) = self.purges.first_unsearched(purge, list) {
            self.visit_link_times(list, from, note)?;
        }
        doomed.sort_unstable_by_key(|link| link.id2);
        doomed.truncate(wanted);
        Ok(doomed)
    }

    /// Visits a long list's stored links by id2 until `visit` returns false, and then all that the batch has yet to write.
    fn visit_link_times(
        &self,
        list: Key,
        from: Id,
        mut visit: impl FnMut(LinkPosition, Version) -> bool,
    ) -> Result<()> {
        let (range, batch) = (self.prefix.link_times_from(list, from), self.rows.batch());
        let mut visit_row = |key: &[u8], row: &[u8]| {
            let LinkTime { time, version, .. } = decode(row)?;
            Ok(visit(LinkPosition { time, id2: keys::id2_of_link_time(key) }, version))
        };
        // Every write to one of these rows rewrites the head too, so most lists need no look through the batch.
        let is_pending = batch.is_pending(&self.prefix.item(list));
        let mut goes_on: Result<bool> = Ok(true);
        if !(is_pending && batch.clears(&range)) {
            batch.engine().scan(Space::Graph, keys::borrow(&range), &mut |key, row| {
                if !(is_pending && batch.is_pending(key)) {
                    goes_on = visit_row(key, row);
                }
                matches!(goes_on, Ok(true))
            })?;
        }
        goes_on?;
        for key in if is_pending { batch.pending_puts(&range) } else { Vec::new() } {
            visit_row(&key, &batch.get(key.clone())?.unwrap_or_default())?;
        }
        Ok(())
    }
}
