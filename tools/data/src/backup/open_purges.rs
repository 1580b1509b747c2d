//! Tells which links of a [moment](super::moment) are *doomed*: a purge that had begun, and not ended, will delete them.
//!
//! A [purge](liana_model::purge) spares each link that its own shard sets after it has begun. If another shard orders the link, that
//! happens when the inverse arrives, which may be after the moment.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use liana_client::{Id, Version};
use liana_model::TypeId;
use liana_model::catalog::LinkType;
use liana_model::feed_row::Mark;
use liana_model::purge::PurgeTarget;

use super::boundary::Boundary;
use super::history::History;
use super::records::What;
use super::time::Time;
use crate::cluster::Shard;

#[derive(Default)]
pub struct OpenPurges {
    by_id: HashMap<Id, Vec<OpenPurge>>,
    /// By sender and destination, the first version whose inverse arrived after the moment.
    on_their_way: HashMap<(Shard, Shard), Version>,
}

#[derive(Default)]
struct OpenPurge {
    shard: Shard,
    kind: Option<TypeId>,
    /// The type and the id2 of each link that the purge's shard had set since.
    spared: HashSet<(TypeId, Id)>,
    /// Whether the shard marks the inverses that arrive. Format 11 does not, and only that needs the other fields.
    has_versions: bool,
    began: Time,
    /// How often each link has been spared after the moment.
    spared_later: HashMap<(TypeId, Id), u64>,
    has_ended_later: bool,
}

/// What the shard that orders a link has done to it.
#[derive(Clone, Copy, Default)]
pub struct LinkWrites {
    /// The time and the version of the last write by the moment, if the changes have it.
    pub last: Option<(Time, Option<Version>)>,
    pub later_adds: u64,
    pub has_later_delete: bool,
}

impl OpenPurges {
    pub fn read(history: &History, boundary: &Boundary) -> Result<OpenPurges> {
        let mut all = OpenPurges::default();
        for part in history.for_each_shard(|shard| OpenPurges::of_shard(history, shard, boundary))? {
            all.by_id.extend(part.by_id);
            all.on_their_way.extend(part.on_their_way);
        }
        Ok(all)
    }

    /// The full backup has finished the purges that began before it.
    fn of_shard(history: &History, shard: Shard, boundary: &Boundary) -> Result<OpenPurges> {
        let (mut open, mut ids, mut purges) = (BTreeMap::new(), HashMap::new(), OpenPurges::default());
        let complete_until = history.complete_until();
        history.events(shard, |event| {
            let is_later = !boundary.has_made(shard, &event);
            match event.what {
                _ if history.is_in_base(shard, &event) || (is_later && open.is_empty()) => {}
                What::Mark(Mark::Inverse(from, version)) if is_later => {
                    purges.on_their_way.entry((from, shard)).or_insert(version);
                }
                // The history may lack what other shards did before this.
                _ if is_later && event.made > complete_until => {}
                What::Mark(Mark::PurgeBegun(version, PurgeTarget { id, kind })) if !is_later => {
                    let (has_versions, began) = (event.age.is_some(), event.made);
                    ids.insert(version, id);
                    open.insert(
                        (id, version),
                        OpenPurge { shard, kind, has_versions, began, ..OpenPurge::default() },
                    );
                }
                What::Mark(Mark::PurgeEnded(version)) => match ids.remove(&version) {
                    Some(id) if is_later => {
                        _ = open.entry((id, version)).and_modify(|it| it.has_ended_later = true)
                    }
                    Some(id) => _ = open.remove(&(id, version)),
                    None => {}
                },
                What::Spared(list, id2) => {
                    for (_, purge) in open.range_mut((list.id, 0)..=(list.id, Version::MAX)) {
                        if is_later {
                            *purge.spared_later.entry((list.kind, id2)).or_default() += 1;
                        } else {
                            purge.spared.insert((list.kind, id2));
                        }
                    }
                }
                _ => {}
            }
            Ok(())
        })?;
        open.into_iter().for_each(|((id, _), purge)| purges.by_id.entry(id).or_default().push(purge));
        Ok(purges)
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Whether a purge of either of the link's lists will delete it. `shard` orders the link.
    pub fn is_doomed(&self, shard: Shard, (id1, kind, id2): (Id, LinkType, Id), writes: LinkWrites) -> bool {
        let dooms = |id, kind, other| {
            self.by_id.get(&id).into_iter().flatten().any(|purge| {
                purge.kind.is_none_or(|it| it == kind)
                    && !purge.spared.contains(&(kind, other))
                    && (purge.shard == shard || !self.is_on_its_way(shard, purge, (kind, other), writes))
            })
        };
        dooms(id1, kind.id, id2) || kind.inverse.is_some_and(|inverse| dooms(id2, inverse, id1))
    }

    /// Whether the inverse of the link's last write had yet to reach the purge's shard.
    fn is_on_its_way(&self, from: Shard, purge: &OpenPurge, side: (TypeId, Id), writes: LinkWrites) -> bool {
        match writes.last {
            // The full backup has waited for the inverses of its own links.
            None => false,
            Some((_, Some(version))) if purge.has_versions => {
                self.on_their_way.get(&(from, purge.shard)).is_some_and(|&first| first <= version)
            }
            // In format 11, only what became of the link can show it. Inverses arrive in order, and a purge cannot end while it
            // has an old link.
            Some((time, _)) => {
                let spared = purge.spared_later.get(&side).copied().unwrap_or(0);
                let was_not_found = purge.has_ended_later && spared == 0 && !writes.has_later_delete;
                spared > writes.later_adds || was_not_found || time > purge.began
            }
        }
    }
}
