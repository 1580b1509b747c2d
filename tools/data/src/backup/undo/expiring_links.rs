//! Follows the links that would be purged if an undo gave their objects their earlier deadlines.
//!
//! An add with `NX` that has found such a link counts on it. But it leaves the same mark as a delete that has found nothing, which
//! is no reason to leave the object alone. Only the link's own history tells the two apart.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use liana_client::Id;
use liana_model::catalog::Catalog;
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;

use crate::backup::history::History;
use crate::backup::moment::Moment;
use crate::backup::records::{Event, Item, What};

pub struct ExpiringLinks {
    /// The objects that had a deadline at the window's start, each with its links that a later write has found.
    found: HashMap<Id, HashSet<Item>>,
    /// Their links that exist.
    present: HashSet<Item>,
    catalog: Catalog,
}

impl ExpiringLinks {
    /// Begins with the full backup's links of these objects. All events since must follow.
    pub fn read(
        history: &History,
        moment: &Moment,
        objects: impl Iterator<Item = Id>,
    ) -> Result<ExpiringLinks> {
        let found = objects.map(|id| (id, HashSet::new())).collect();
        let links = ExpiringLinks { found, present: HashSet::new(), catalog: history.catalog.clone() };
        if links.found.is_empty() {
            return Ok(links);
        }
        let of_shard = |shard| {
            let mut present = Vec::new();
            history.rows(shard, |kind, row| {
                present.extend(moment.item_of_row(&kind, &row).filter(|&item| links.may_expire(item)));
                Ok(())
            })?;
            Ok(present)
        };
        let present = history.for_each_shard(of_shard)?.into_iter().flatten().collect();
        Ok(ExpiringLinks { present, ..links })
    }

    /// `is_later` says whether the event was decided after the window.
    pub fn note(&mut self, event: &Event, is_later: bool) {
        match event.what {
            What::Change { change: FeedChange::Link { list, id2, .. }, .. }
                if self.may_expire((list, id2)) =>
            {
                self.present.insert((list, id2));
            }
            // A purge of the window deletes a link whether or not it has been found meanwhile. A later delete takes nothing back,
            // so that no verdict changes while the undo runs.
            What::Change { change: FeedChange::Unlink { list, id2 }, .. } => {
                let was_present = self.present.remove(&(list, id2));
                if was_present && !is_later {
                    for id in owners((list, id2), &self.catalog) {
                        self.found.entry(id).and_modify(|found| _ = found.remove(&(list, id2)));
                    }
                }
            }
            What::Mark(Mark::Unchanged(list, id2)) if is_later && self.present.contains(&(list, id2)) => {
                for id in owners((list, id2), &self.catalog) {
                    self.found.entry(id).and_modify(|found| _ = found.insert((list, id2)));
                }
            }
            _ => {}
        }
    }

    /// Whether a write after the window has found a link that the object's expiry would delete.
    pub fn has_been_found(&self, object: Id) -> bool {
        self.found.get(&object).is_some_and(|found| !found.is_empty())
    }

    fn may_expire(&self, item: Item) -> bool {
        !item.0.is_object() && owners(item, &self.catalog).any(|id| self.found.contains_key(&id))
    }
}

/// The ids whose purges delete the link. A type that is newer than the catalog may have an inverse.
fn owners((list, id2): Item, catalog: &Catalog) -> impl Iterator<Item = Id> + use<> {
    let has_inverse = catalog.name(list.kind).is_none() || catalog.inverse_name(list.kind).is_some();
    std::iter::once(list.id).chain(has_inverse.then_some(id2))
}
