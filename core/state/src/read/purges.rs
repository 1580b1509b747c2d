//! Reads the next step of a [purge](liana_model::purge).

use liana_engine::{CopyPrefix, Result, Space, decode, keys};
use liana_model::catalog::LinkType;
use liana_model::purge::{Purge, PurgeCursor, PurgeStep, PurgeTarget};
use liana_model::{Id, Key, TypeId, Version};

use super::Reader;
use crate::list_rows::{Head, LinkTime};
use crate::purges::is_newer_than_purge;

impl Reader {
    /// Reads the step that starts at the purge's cursor. It looks at no more links than `budget`, and subtracts those
    /// that it has looked at. The view must not be older than the purge.
    pub fn purge_step(
        &self,
        prefix: CopyPrefix,
        (version, purge): (Version, &Purge),
        budget: &mut usize,
    ) -> Result<PurgeStep> {
        let Purge { target, cursor: from, .. } = *purge;
        let mut step =
            PurgeStep { purge: version, id: target.id, from, next: None, links: Vec::new(), links_left: 0 };
        for (kind, length) in self.lists_of(prefix, target)? {
            step.links_left += length;
            if kind.id < from.kind || step.next.is_some() {
                continue;
            }
            let first_id = if kind.id == from.kind { from.id2 } else { 0 };
            // One link more than the budget shows where the next step starts.
            let mut links =
                self.link_versions(prefix, Key::list(target.id, kind.id), first_id, *budget + 1)?;
            if let Some(&(id2, _)) = links.get(*budget) {
                step.next = cursor_at(kind.id, id2);
                links.truncate(*budget);
            }
            *budget -= links.len();
            links.retain(|&(_, link_version)| !is_newer_than_purge(link_version, version));
            if !links.is_empty() {
                step.links.push((kind, links.into_iter().map(|(id2, _)| id2).collect()));
            }
        }
        Ok(step)
    }

    /// The type and the length of each of the target's lists that is not empty, by type.
    pub(super) fn lists_of(&self, prefix: CopyPrefix, target: PurgeTarget) -> Result<Vec<(LinkType, u64)>> {
        let first = Key::list(target.id, target.kind.unwrap_or(1));
        let last = Key::list(target.id, target.kind.unwrap_or(TypeId::MAX));
        let mut lists = Vec::new();
        self.view.scan(Space::Graph, keys::borrow(&prefix.heads_of(&(first..=last))), &mut |key, row| {
            let head = Head::decode(row);
            if head.list.count > 0 {
                lists.push((
                    LinkType { id: keys::item_of_row(key).kind, inverse: head.inverse },
                    head.list.count,
                ));
            }
            true
        })?;
        Ok(lists)
    }

    /// The id2 and the version of at most `limit` links, by id2, starting at `from`.
    pub fn link_versions(
        &self,
        prefix: CopyPrefix,
        list: Key,
        from: Id,
        limit: usize,
    ) -> Result<Vec<(Id, Version)>> {
        let row = self.view.get(Space::Graph, &prefix.item(list))?.unwrap_or_default();
        let head = Head::decode(&row);
        if head.list.is_whole() {
            let links = head.links().map(|(link, version)| (link.position.id2, version));
            let mut links: Vec<_> = links.filter(|&(id2, _)| id2 >= from).collect();
            links.sort_unstable();
            links.truncate(limit);
            return Ok(links);
        }
        let mut links = Vec::new();
        self.view.scan(
            Space::Graph,
            keys::borrow(&prefix.link_times_from(list, from)),
            &mut |key, row| {
                links.push(decode(row).map(|row: LinkTime| (keys::id2_of_link_time(key), row.version)));
                links.len() < limit
            },
        )?;
        links.into_iter().collect()
    }
}

/// Where the next step starts. `None` would end the pass.
fn cursor_at(kind: TypeId, id2: Id) -> Option<PurgeCursor> {
    fail::fail_point!("purge-stops", |_| None);
    Some(PurgeCursor { kind, id2 })
}
