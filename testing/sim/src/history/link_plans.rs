//! What a write to a link means, given the lists that it finds.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, Operation};
use liana_model::format::Format;
use liana_model::{Id, Key, ShardId};

use super::items::{Link, WriteId, with_link};
use super::links::list_edits;
use super::model::Model;
use super::outbox::ListEdit;

impl Model {
    /// Returns the write's result, its edits on the near shard, and those on the far one. See [`Model::is_reset`].
    pub(super) fn plan_link_write<'a>(
        &self,
        write: WriteId,
        shard: ShardId,
        link @ (id1, kind, id2): (Id, LinkType, Id),
        edit: &LinkEdit,
        links_of: impl Fn(Key) -> &'a [Link],
        is_reset: impl Fn(Id) -> bool,
    ) -> (u64, Vec<ListEdit>, Vec<ListEdit>) {
        // The near shard decides by its own lists, but a delete may still find the link on the far one. A list and its
        // inverse disagree only after data was lost.
        let is_near = |edit: &ListEdit| self.topology.shard_of(edit.list.id) == shard;
        let find = |edit: ListEdit| links_of(edit.list).iter().find(|link| link.id2 == edit.id2).copied();
        let present: Vec<_> = list_edits(link, None).filter(is_near).map(find).collect();
        let (old, found) = (present[0], present.iter().any(Option::is_some));
        let added = |time: Option<u64>| {
            Some(Link {
                time: time.unwrap_or(self.shards[usize::from(shard)].wall_us / 1000),
                id2,
                data: write,
            })
        };
        let set = |value| Vec::from_iter(list_edits(link, value));
        let only_look = || list_edits(link, None).map(|edit| ListEdit { applies: false, ..edit }).collect();
        let (result, edits): (u64, Vec<_>) = match *edit {
            LinkEdit::AddIf { .. } => unreachable!("only the tools add links conditionally"),
            LinkEdit::AddLimited { .. } => unreachable!("the model has no isolated blocks"),
            LinkEdit::Add { time, .. } => ((!found).into(), set(added(time))),
            LinkEdit::AddWith { if_absent: true, .. } if found => (0, only_look()),
            LinkEdit::AddWith { time, keep, .. } => {
                let links = with_link(links_of(Key::list(id1, kind.id)), id2, added(time));
                let excess =
                    links.len().saturating_sub(keep.map_or(usize::MAX, |keep| keep as usize)).min(16);
                let is_new_format = self.shards[usize::from(shard)].format >= Some(Format::BOUNDED);
                let is_doomed = |other: Id| is_new_format && other != id2 && is_reset(other);
                // No list of the model is too long to be searched.
                let mut order =
                    Vec::from_iter(links.iter().rev().map(|link| link.id2).filter(|_| excess > 0));
                order.sort_by_cached_key(|&other| if is_doomed(other) { (0, other) } else { (1, 0) });
                let deletes =
                    order.into_iter().take(excess).flat_map(|last| list_edits((id1, kind, last), None));
                ((!found).into(), list_edits(link, added(time)).chain(deletes).collect())
            }
            LinkEdit::Increment(delta) => {
                let old = old
                    .filter(|_| !is_reset(id2))
                    .unwrap_or_else(|| self.registry.link(0, id2, b"").expect("this write has that data"));
                let time = (i128::from(old.time) + i128::from(delta)).clamp(0, i64::MAX.into()) as u64;
                (time, set(Some(Link { time, ..old })))
            }
            LinkEdit::Check { .. } => (found.into(), only_look()),
            LinkEdit::Retype(new) if old.is_some() => {
                (1, list_edits(link, None).chain(list_edits((id1, new, id2), old)).collect())
            }
            LinkEdit::Retype(_) if !found => (0, only_look()),
            LinkEdit::Delete | LinkEdit::Retype(_) => (found.into(), set(None)),
        };
        let (near, far) = edits.into_iter().partition(is_near);
        (result, near, far)
    }

    /// Runs the writes that the coordinator orders on copies of its lists.
    pub(super) fn link_checks_hold(&self, shard: ShardId, writes: &[WriteId]) -> bool {
        let mut lists = BTreeMap::<Key, Vec<Link>>::new();
        let mut written = BTreeSet::new();
        for &write in writes {
            let Operation::Link { id1, kind, id2, ref edit } = self.registry.writes[write].operation else {
                continue;
            };
            if self.topology.shards_for_link(id1, kind, id2).0 != shard {
                continue;
            }
            let stored = |list| self.items.latest(list).links();
            let links_of = |list| lists.get(&list).map_or(stored(list), Vec::as_slice);
            let named = Key::list(id1, kind.id);
            let is_reset = |id2| !written.contains(&(named, id2)) && self.is_reset(shard, (named, id2));
            let (result, edits, _) =
                self.plan_link_write(write, shard, (id1, kind, id2), edit, links_of, is_reset);
            if *edit == (LinkEdit::Check { exists: result == 0 }) {
                return false;
            }
            for ListEdit { list, id2, link, .. } in edits.into_iter().filter(|edit| edit.applies) {
                let links = lists.entry(list).or_insert_with(|| stored(list).to_vec());
                *links = with_link(links, id2, link);
                written.insert((list, id2));
            }
        }
        true
    }
}
