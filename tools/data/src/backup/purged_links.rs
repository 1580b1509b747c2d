//! Tells which links of a cut are *doomed*: an unfinished purge has yet to delete them, so a backup leaves them out.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt;

use anyhow::{Result, ensure};
use liana_client::Id;

use super::cut::Cut;
use super::late_writes::is_saved_side;
use crate::cluster::{Cluster, ReadView, ScannedList, Shard};

pub struct PurgedLinks {
    /// In the views that are copied.
    present: PurgedLists,
    /// In the earlier views of a [pause](super::pause).
    earlier: PurgedLists,
    /// By id1 and id2 of the saved side, the pairs of ids that had both doomed links and others in the earlier views.
    mixed_pairs: RefCell<HashMap<(Id, Id), MixedPair>>,
}

/// For each list that is being purged, by its type and its id1, its shard and the sorted id2 of its doomed links.
#[derive(Default)]
struct PurgedLists(HashMap<String, HashMap<Id, (Shard, Vec<Id>)>>);

#[derive(Default)]
struct MixedPair {
    /// The types of the links that were not doomed, and that the copy has not come across.
    missing: Vec<String>,
    /// The copy has left out a link on the word of another shard's views.
    has_left_out: bool,
}

/// A pause does not hold retypes. If one has replaced a doomed link since the earlier views, the copy has the link under
/// neither type. The views cannot tell that from a delete of the link with the old type.
#[derive(Debug)]
pub struct UnclearRetype;

impl fmt::Display for UnclearRetype {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter
            .write_str("links may have been retyped over ones that an unfinished purge has yet to delete")
    }
}

impl PurgedLinks {
    pub async fn read(cluster: &Cluster, cut: &Cut) -> Result<PurgedLinks> {
        let mut present = PurgedLists::default();
        let is_rough = cut.late_writes.is_empty() && cut.earlier_views.is_empty();
        if !is_rough {
            present = PurgedLists::read(cluster, &cut.views).await?;
        }
        for write in cut.late_writes.iter().flatten().filter(|write| write.operation == "inverse") {
            present.remove(&write.kind, write.id, write.link.id2);
        }
        let earlier = PurgedLists::read(cluster, &cut.earlier_views).await?;
        let mixed_pairs = earlier.mixed_pairs(cluster, &cut.earlier_views).await?.into();
        Ok(PurgedLinks { present, earlier, mixed_pairs })
    }

    /// Whether a purge of either of the link's two lists will delete it. The list lies on `shard`. The copy must ask this
    /// of every link that it comes across.
    pub fn is_doomed(&self, shard: Shard, list: &ScannedList, id2: Id) -> bool {
        let find_inverse = |lists: &PurgedLists| lists.find(list.kind.inverse.as_ref()?, id2, list.id);
        // A block that stays on one shard is not paused, and may have added the link again between the two views.
        let was_doomed_elsewhere = find_inverse(&self.earlier).is_some_and(|other| other != shard);
        if let Some(pair) = self.mixed_pairs.borrow_mut().get_mut(&(list.id, id2)) {
            pair.missing.retain(|kind| *kind != list.kind.name);
            pair.has_left_out |= was_doomed_elsewhere;
        }
        was_doomed_elsewhere
            || self.present.find(&list.kind.name, list.id, id2).is_some()
            || find_inverse(&self.present).is_some()
    }

    /// Must follow the copy.
    pub fn check_retypes(self) -> Result<()> {
        let is_unclear = |pair: &MixedPair| pair.has_left_out && !pair.missing.is_empty();
        ensure!(!self.mixed_pairs.into_inner().values().any(is_unclear), UnclearRetype);
        Ok(())
    }
}

impl PurgedLists {
    async fn read(cluster: &Cluster, views: &[ReadView]) -> Result<PurgedLists> {
        let read_shard = async |shard| {
            let mut lists = Vec::new();
            let mut scan = cluster.scan_purged_links(views[usize::from(shard)]);
            while let Some(page) = scan.next_page().await? {
                lists.extend(page.lists.into_iter().map(|list| {
                    let ids: Vec<_> = list.links.iter().rev().map(|link| link.id2).collect();
                    (shard, list.kind.name, list.id, ids)
                }));
            }
            Ok(lists)
        };
        let mut purged = PurgedLists::default();
        for (shard, kind, id1, ids) in
            cluster.for_each_shard(0..views.len() as Shard, read_shard).await?.into_iter().flatten()
        {
            purged.0.entry(kind).or_default().entry(id1).or_insert((shard, Vec::new())).1.extend(ids);
        }
        Ok(purged)
    }

    /// Returns the list's shard if the link is doomed.
    fn find(&self, kind: &str, id1: Id, id2: Id) -> Option<Shard> {
        let (shard, ids) = self.0.get(kind)?.get(&id1)?;
        ids.binary_search(&id2).is_ok().then_some(*shard)
    }

    fn remove(&mut self, kind: &str, id1: Id, id2: Id) {
        if let Some((_, ids)) = self.0.get_mut(kind).and_then(|lists| lists.get_mut(&id1))
            && let Ok(place) = ids.binary_search(&id2)
        {
            ids.remove(place);
        }
    }

    /// Reads the shards that have these lists, in the views from which the lists were read.
    async fn mixed_pairs(
        &self,
        cluster: &Cluster,
        views: &[ReadView],
    ) -> Result<HashMap<(Id, Id), MixedPair>> {
        let mut pairs = HashMap::<_, MixedPair>::new();
        let has_purge =
            |view: &&ReadView| self.0.values().flat_map(HashMap::values).any(|it| it.0 == view.shard);
        for &view in views.iter().filter(has_purge) {
            let mut scan = cluster.scan_view(view);
            while let Some(page) = scan.next_page().await? {
                for ScannedList { id, kind, links, .. } in page.lists {
                    let Some(inverse) = &kind.inverse else { continue };
                    for id2 in links.iter().map(|link| link.id2).filter(|&id2| !is_saved_side(id, &kind, id2))
                    {
                        let is_doomed = |kind: &String| self.find(kind, id, id2).is_some();
                        if !is_doomed(&kind.name) && self.0.keys().any(is_doomed) {
                            pairs.entry((id2, id)).or_default().missing.push(inverse.clone());
                        }
                    }
                }
            }
        }
        Ok(pairs)
    }
}
