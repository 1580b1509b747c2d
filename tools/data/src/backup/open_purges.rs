//! Tells which links of a [moment](super::moment) are *doomed*: a purge that had begun, and not ended, will delete them.
//!
//! A [purge](liana_model::purge) spares each link that its own shard sets after it has begun. If another shard orders the link, that
//! happens when the inverse arrives, which may be after the moment. An isolated block holds both lists from before its decision,
//! so it counts as having set both sides by then.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use liana_client::{Id, Version};
use liana_model::TypeId;
use liana_model::catalog::LinkType;
use liana_model::feed_row::Mark;
use liana_model::origin::Origin;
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
    /// By sender, a time before which every write's inverse had arrived by the moment.
    delivered: Vec<Time>,
}

#[derive(Default)]
struct OpenPurge {
    shard: Shard,
    kind: Option<TypeId>,
    /// The full backup's view has the purge, and has left out the links that it found. So this is only for the link of an isolated
    /// block whose inverse is in that view, and whose ordering side came after the view of its own shard.
    is_in_base: bool,
    /// The type and the id2 of each link that the purge's shard had set since.
    spared: HashSet<(TypeId, Id)>,
    /// The isolated blocks that had been decided by the moment, and reached this shard later. The purge may have ended by then, and
    /// their links then have no mark.
    spared_blocks: Vec<Origin>,
    /// Whether the shard marks the inverses that arrive. Format 11 does not, and only that needs the other fields.
    has_versions: bool,
    began: Time,
    /// The links that have been spared after the moment, and how often that is known to follow an add that the history has.
    spared_later: HashMap<(TypeId, Id), u64>,
    has_ended_later: bool,
    /// It may have ended although the history lacks the deletes before that.
    ended: Option<Time>,
}

/// Whether a purge will delete a link.
#[derive(Clone, Copy, Default)]
pub struct Doom {
    pub is_doomed: bool,
    /// If that is a guess: when the doubt arose, and when the purge ended, if it is known to have.
    pub doubt: Option<(Time, Option<Time>)>,
}

/// What the shard that orders a link has done to it.
#[derive(Clone, Copy, Default)]
pub struct LinkWrites {
    /// The time and the version of the last write by the moment, if the changes have it.
    pub last: Option<(Time, Option<Version>)>,
    /// The origin of that write, if it was of an isolated block.
    pub isolated: Option<Origin>,
    pub later_adds: u64,
    pub has_later_delete: bool,
    /// Its next change is a delete that had been decided by the moment, as a purge's is.
    pub is_deleted_anyway: bool,
}

impl OpenPurges {
    pub fn read(history: &History, boundary: &Boundary) -> Result<OpenPurges> {
        let delivered =
            (0..history.manifest.shards).map(|shard| history.pace(shard).delivered_by(boundary.time));
        let mut all = OpenPurges { delivered: delivered.collect(), ..OpenPurges::default() };
        for part in history.for_each_shard(|shard| OpenPurges::of_shard(history, shard, boundary))? {
            all.by_id.extend(part.by_id);
            all.on_their_way.extend(part.on_their_way);
        }
        Ok(all)
    }

    fn of_shard(history: &History, shard: Shard, boundary: &Boundary) -> Result<OpenPurges> {
        let (mut open, mut ids, mut purges) = (BTreeMap::new(), HashMap::new(), OpenPurges::default());
        let complete_until = history.complete_until();
        history.events(shard, |event| {
            let is_later = !boundary.has_made(shard, &event);
            // The history may lack what other shards did before a later event than this.
            let has_causes = event.made <= complete_until;
            match event.what {
                _ if is_later && open.is_empty() => {}
                What::Mark(Mark::Inverse(from, version)) if is_later => {
                    purges.on_their_way.entry((from, shard)).or_insert(version);
                }
                What::Mark(Mark::PurgeBegun(version, PurgeTarget { id, kind })) if !is_later => {
                    let (has_versions, began) = (event.age.is_some(), event.made);
                    let is_in_base = history.is_in_base(shard, &event);
                    ids.insert(version, id);
                    open.insert(
                        (id, version),
                        OpenPurge { shard, kind, is_in_base, has_versions, began, ..OpenPurge::default() },
                    );
                }
                What::Mark(Mark::PurgeEnded(version)) => match ids.remove(&version) {
                    Some(id) if is_later => {
                        let end = |it: &mut OpenPurge| {
                            (it.has_ended_later, it.ended) = (has_causes, Some(event.made))
                        };
                        open.entry((id, version)).and_modify(end);
                    }
                    Some(id) => _ = open.remove(&(id, version)),
                    None => {}
                },
                What::Mark(Mark::Isolated) if is_later && boundary.has_decided(&event) => {
                    open.values_mut().for_each(|purge| purge.spared_blocks.push(event.origin));
                }
                What::Spared(list, id2) => {
                    for (_, purge) in open.range_mut((list.id, 0)..=(list.id, Version::MAX)) {
                        if is_later && !(event.is_isolated && boundary.has_decided(&event)) {
                            *purge.spared_later.entry((list.kind, id2)).or_default() += u64::from(has_causes);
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
    pub fn doom(&self, shard: Shard, (id1, kind, id2): (Id, LinkType, Id), writes: LinkWrites) -> Doom {
        let sides = [(id1, kind.id, id2)].into_iter().chain(kind.inverse.map(|inverse| (id2, inverse, id1)));
        let mut all = Doom::default();
        for (id, kind, other) in sides {
            for purge in self.by_id.get(&id).into_iter().flatten() {
                let is_spared = (purge.is_in_base && writes.isolated.is_none())
                    || purge.spared.contains(&(kind, other))
                    || writes.isolated.is_some_and(|block| purge.spared_blocks.contains(&block));
                if purge.kind.is_none_or(|it| it == kind) && !is_spared {
                    let doom = self.doom_by(purge, shard, (kind, other), writes);
                    if doom.is_doomed && doom.doubt.is_none() {
                        return doom;
                    }
                    all =
                        Doom { is_doomed: all.is_doomed || doom.is_doomed, doubt: all.doubt.or(doom.doubt) };
                }
            }
        }
        all
    }

    /// Whether a purge will delete a link that an isolated block had decided to set.
    pub fn dooms_isolated(&self, shard: Shard, link: (Id, LinkType, Id), block: Origin) -> bool {
        self.doom(shard, link, LinkWrites { isolated: Some(block), ..LinkWrites::default() }).is_doomed
    }

    /// The purge deletes the link, unless the inverse of the link's last write had yet to reach the purge's shard.
    fn doom_by(&self, purge: &OpenPurge, from: Shard, side: (TypeId, Id), writes: LinkWrites) -> Doom {
        let certain = |is_doomed| Doom { is_doomed, doubt: None };
        // The full backup has waited for the inverses of its own links.
        let Some((time, version)) = writes.last.filter(|_| purge.shard != from && writes.isolated.is_none())
        else {
            return certain(true);
        };
        if let Some(version) = version.filter(|_| purge.has_versions) {
            return certain(self.on_their_way.get(&(from, purge.shard)).is_none_or(|&first| first > version));
        }
        // In format 11, only what became of the link can show it. Inverses arrive in order, and all from before the moment have
        // arrived by the history's end. A purge cannot end while it has an old link.
        let spared = purge.spared_later.get(&side).copied();
        let was_not_found = purge.has_ended_later && spared.unwrap_or(0) == 0 && !writes.has_later_delete;
        if spared.unwrap_or(0) > writes.later_adds || was_not_found {
            certain(false)
        } else if time < self.delivered[usize::from(from)]
            || writes.is_deleted_anyway
            || (spared.is_none() && purge.ended.is_none())
        {
            certain(true)
        } else {
            Doom { is_doomed: time <= purge.began, doubt: Some((time.max(purge.began), purge.ended)) }
        }
    }
}
