//! Tells which links of a cut are *doomed*: an unfinished purge has yet to delete them, so a backup leaves them out.

use std::collections::HashMap;

use anyhow::Result;
use liana_client::Id;

use super::cut::Cut;
use crate::cluster::{Cluster, ScannedList};

#[derive(Default)]
pub struct PurgedLinks {
    /// For each list that is being purged, by its type and its id1, the sorted id2 of its doomed links.
    lists: HashMap<String, HashMap<Id, Vec<Id>>>,
    /// The name of each type's inverse.
    inverses: HashMap<String, String>,
}

impl PurgedLinks {
    pub async fn read(cluster: &Cluster, cut: &Cut) -> Result<PurgedLinks> {
        let inverses =
            cut.link_types.iter().filter_map(|kind| Some((kind.name.clone(), kind.inverse.clone()?)));
        let mut purged = PurgedLinks { inverses: inverses.collect(), ..PurgedLinks::default() };
        let read_shard = async |shard| {
            let mut lists = Vec::new();
            let mut scan = cluster.scan_purged_links(cut.views[usize::from(shard)]);
            while let Some(page) = scan.next_page().await? {
                lists.extend(page.lists.into_iter().map(|list| {
                    let ids: Vec<_> = list.links.iter().rev().map(|link| link.id2).collect();
                    (list.kind.name, list.id, ids)
                }));
            }
            Ok(lists)
        };
        for (kind, id1, ids) in
            cluster.for_each_shard(cluster.shards.clone(), read_shard).await?.into_iter().flatten()
        {
            purged.lists.entry(kind).or_default().entry(id1).or_default().extend(ids);
        }
        for write in cut.late_writes.iter().flatten().filter(|write| write.operation == "inverse") {
            purged.remove(&write.kind, write.id, write.link.id2);
        }
        Ok(purged)
    }

    /// Whether a purge of either of the link's two lists will delete it.
    pub fn is_doomed(&self, list: &ScannedList, id2: Id) -> bool {
        self.contains(&list.kind.name, list.id, id2)
            || list.kind.inverse.as_ref().is_some_and(|inverse| self.contains(inverse, id2, list.id))
    }

    /// Whether a purge of the link's other list will delete it.
    pub fn is_inverse_doomed(&self, id1: Id, kind: &str, id2: Id) -> bool {
        self.inverses.get(kind).is_some_and(|inverse| self.contains(inverse, id2, id1))
    }

    fn contains(&self, kind: &str, id1: Id, id2: Id) -> bool {
        self.lists
            .get(kind)
            .and_then(|lists| lists.get(&id1))
            .is_some_and(|ids| ids.binary_search(&id2).is_ok())
    }

    fn remove(&mut self, kind: &str, id1: Id, id2: Id) {
        if let Some(ids) = self.lists.get_mut(kind).and_then(|lists| lists.get_mut(&id1))
            && let Ok(place) = ids.binary_search(&id2)
        {
            ids.remove(place);
        }
    }
}
