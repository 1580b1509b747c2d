//! Decides which of a link's two sides is right, by what its shards have kept of their recoveries.
//!
//! A side is deleted or overwritten only on proof that the other has a later write of the link. A missing side also needs that proof,
//! unless its shard alone has been recovered, and nothing shows a loss of the other. Any other link stays undecided.
//!
//! The recovered copies show only which side was the later at the first recovery. If the shard of that side has been recovered after
//! the other, it may have lost a later write. It then prevails only where the outdated side shows that there was none.
//!
//! A purge finds links through its own lists, so it misses one whose add its shard has lost. The repair leaves that link undecided.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::recover::Recoveries;
use liana_client::Version;
use liana_model::Key;
use liana_model::catalog::Catalog;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::survivor::{Outdated, Survivor};
use redis::{Value, cmd};

use super::feed_changes::{Purges, Side, changed_since_recovery, delivered_since};
use super::matcher::LinkPair;
use crate::cluster::{Cluster, Shard};

const CONCURRENT_QUESTIONS: usize = 64;

/// A link whose sides differ.
pub struct Difference<'p> {
    pub pair: &'p LinkPair,
    pub has_link: [bool; 2],
    pub list_versions: [Version; 2],
}

/// What a repair has learnt of the recovered copies. It has many rounds, and a feed takes long to read.
pub struct Survivors {
    before_scan: Recoveries,
    catalog: Catalog,
    /// By the shard that orders a link, and the other.
    evidence: RefCell<HashMap<[Shard; 2], Evidence>>,
    /// What each shard has changed since its recovery, if its feed shows that.
    changed: RefCell<HashMap<Shard, Option<HashSet<Side>>>>,
    purges: RefCell<HashMap<(Shard, HistoryId), Purges>>,
}

enum Evidence {
    None,
    /// Only the receiving shard has been recovered, from an intact copy. Its cursor refuses a write of an ordering shard that is behind.
    ReceiverIsIntact,
    /// Only the ordering shard has been recovered, and it has kept all that it had delivered.
    NothingLost,
    /// Only the ordering shard has been recovered, from a copy that ended here. The deliveries that it has lost changed at most these sides.
    Lost(ShardPosition, HashMap<Side, Version>),
    /// Both shards have been recovered. This copy, which ended here, lacked some of the other's writes.
    Outdated(Outdated, ShardPosition),
}

impl Survivors {
    /// Must be called before any link is read.
    pub async fn new(cluster: &Cluster, catalog: Catalog) -> Result<Survivors> {
        Ok(Survivors {
            before_scan: Recoveries::fetch(&cluster.client).await?,
            catalog,
            evidence: RefCell::default(),
            changed: RefCell::default(),
            purges: RefCell::default(),
        })
    }

    /// Returns the side to keep, for each link that can be decided.
    pub async fn right_sides<'p>(
        &self,
        cluster: &Cluster,
        links: &[Difference<'p>],
        now: &Recoveries,
    ) -> Result<HashMap<&'p LinkPair, usize>> {
        let mut unknown = BTreeSet::from_iter(links.iter().map(|link| shards_of(link.pair, now)));
        unknown
            .retain(|shards| self.can_compare(*shards, now) && !self.evidence.borrow().contains_key(shards));
        let gather = async |shards| anyhow::Ok((shards, gather_evidence(cluster, shards, now).await?));
        let found: Vec<_> =
            stream::iter(unknown).map(gather).buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
        self.evidence.borrow_mut().extend(found);

        let mut unread = BTreeSet::from_iter(links.iter().filter_map(|link| self.feed_to_read(link, now)));
        unread.retain(|shard| !self.changed.borrow().contains_key(shard));
        let read = async |shard| anyhow::Ok((shard, changed_since_recovery(cluster, shard, now).await?));
        let found: Vec<_> =
            stream::iter(unread).map(read).buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
        self.changed.borrow_mut().extend(found);

        // Clients go on purging, so each round reads the rest of these feeds.
        let lacking = links.iter().filter_map(|link| Some(link.pair.0[self.lacking_side(link, now)?].0));
        let read = async |shard| {
            let key = (shard, now.history(shard));
            let known = self.purges.borrow_mut().remove(&key).unwrap_or_default();
            anyhow::Ok((key, known.catch_up(cluster, shard, now).await?))
        };
        let shards = BTreeSet::from_iter(lacking.map(|id| now.shard_of(id)));
        let found: Vec<_> =
            stream::iter(shards).map(read).buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
        self.purges.borrow_mut().extend(found);

        let decide = async |link: &Difference<'p>| {
            let version = match self.outdated_side(link, now).filter(|&side| link.has_link[side]) {
                Some(side) => link_version(cluster, link.pair, side).await?,
                None => 0,
            };
            let side = self.after_purges(link, self.right_side(link, version, now), now);
            anyhow::Ok(side.map(|side| (link.pair, side)))
        };
        let answers = stream::iter(links).map(decide).buffer_unordered(CONCURRENT_QUESTIONS);
        answers.try_filter_map(async |answer| Ok(answer)).try_collect().await
    }

    /// The side whose shard has admitted no loss, if the other's has.
    pub fn unrecovered_side(&self, LinkPair(lists): &LinkPair, now: &Recoveries) -> Option<usize> {
        match lists.each_ref().map(|(id, kind)| now.may_have_lost(*id, kind, &self.catalog)) {
            [false, true] => Some(0),
            [true, false] => Some(1),
            _ => None,
        }
    }

    /// The side that is missing, if a recovery may have lost it.
    fn lacking_side(&self, link: &Difference, now: &Recoveries) -> Option<usize> {
        let side = link.has_link.iter().position(|has_link| !has_link)?;
        let (id, kind) = &link.pair.0[side];
        now.may_have_lost(*id, kind, &self.catalog).then_some(side)
    }

    /// Corrects the `choice` of a side. A purge that has followed a shard's last recovery may be later than the add that the shard has lost.
    /// It may also be earlier, as when a recovered shard repeats an expiry, so it only keeps the link from being restored.
    fn after_purges(&self, link: &Difference, choice: Option<usize>, now: &Recoveries) -> Option<usize> {
        let Some(lacking) = self.lacking_side(link, now) else { return choice };
        let (id, all) = (link.pair.0[lacking].0, self.purges.borrow());
        let shard = now.shard_of(id);
        let purges = &all[&(shard, now.history(shard))];
        let list = self.side(link.pair, lacking).map(|(list, _)| list);
        let is_purged = list.into_iter().chain([Key::object(id)]).any(|key| purges.targets.contains(&key));
        choice.filter(|&side| side == lacking || !(is_purged || purges.has_gap))
    }

    /// `version` is that of the link on its [outdated side](Self::outdated_side), or 0.
    fn right_side(&self, link: &Difference, version: Version, now: &Recoveries) -> Option<usize> {
        let Difference { pair, has_link, .. } = *link;
        let (ordering, receiving) = (pair.ordering_side(), 1 - pair.ordering_side());
        let unrecovered = self.unrecovered_side(pair, now);
        let if_unrecovered = |side| unrecovered.filter(|&it| it == side);
        let shard = |side: usize| now.shard_of(pair.0[side].0);
        // A link that only the unrecovered shard has, although the other has lost no write of it, may be a delete that was lost unnoticed.
        // Evidence of such a loss saves links, but deletes none.
        let despite_receiver = Some(ordering).filter(|_| has_link[ordering]);
        self.with_evidence(pair, now, |evidence| match evidence {
            Evidence::None => unrecovered.filter(|&side| !has_link[1 - side]),
            Evidence::ReceiverIsIntact => if_unrecovered(ordering),
            Evidence::NothingLost => despite_receiver,
            Evidence::Lost(end, _) if version > end.version => {
                Some(ordering).filter(|_| has_all_since(shard(ordering), end, now))
            }
            Evidence::Lost(_, changed) => match changed.get(&self.side(pair, receiving)?) {
                None => despite_receiver,
                // The feed was read from a little before the loss, so an older change may be one that both shards have had.
                Some(&changed_at) => if_unrecovered(receiving).filter(|_| changed_at >= version),
            },
            Evidence::Outdated(copy, end) => {
                let side = if copy.is_ordering { ordering } else { receiving };
                let has_all = has_all_since(shard(side), end, now);
                if version > copy.end {
                    return Some(side).filter(|_| version > end.version && has_all);
                }
                if let Some(shard) = self.feed_to_read(link, now) {
                    if self.changed.borrow()[&shard].as_ref()?.contains(&self.side(pair, side)?) {
                        return Some(side);
                    } else if !has_all {
                        return None;
                    }
                }
                // A delete leaves no trace on a side that is missing already.
                Some(1 - side).filter(|_| has_link[side] || other_has_all_since(pair, side, end, now))
            }
        })
    }

    /// The side whose recovered copy is known to have lacked some of the other's writes.
    fn outdated_side(&self, Difference { pair, .. }: &Difference, now: &Recoveries) -> Option<usize> {
        self.with_evidence(pair, now, |evidence| match evidence {
            Evidence::Lost(..) | Evidence::Outdated(Outdated { is_ordering: true, .. }, _) => {
                Some(pair.ordering_side())
            }
            Evidence::Outdated(..) => Some(1 - pair.ordering_side()),
            Evidence::None | Evidence::ReceiverIsIntact | Evidence::NothingLost => None,
        })
    }

    /// The shard of an outdated copy, if it has written the list since, and only its feed shows whether that has changed the link.
    /// A delete leaves no version, and a repair's add keeps the old one.
    fn feed_to_read(&self, link: &Difference, now: &Recoveries) -> Option<Shard> {
        let side = self.outdated_side(link, now)?;
        let is_needed = |evidence: &Evidence| {
            let Evidence::Outdated(copy, end) = evidence else { return false };
            link.list_versions[side] > copy.end
                && !(link.has_link[side] && other_has_all_since(link.pair, side, end, now))
        };
        self.with_evidence(link.pair, now, is_needed).then(|| now.shard_of(link.pair.0[side].0))
    }

    fn with_evidence<T>(&self, pair: &LinkPair, now: &Recoveries, look: impl FnOnce(&Evidence) -> T) -> T {
        let (shards, all) = (shards_of(pair, now), self.evidence.borrow());
        look(all.get(&shards).filter(|_| self.can_compare(shards, now)).unwrap_or(&Evidence::None))
    }

    fn can_compare(&self, shards @ [ordering, receiving]: [Shard; 2], now: &Recoveries) -> bool {
        ordering != receiving
            && shards.iter().any(|&shard| now.awaits_repair(shard))
            && now.can_compare(&self.before_scan, shards)
    }

    fn side(&self, LinkPair(lists): &LinkPair, side: usize) -> Option<Side> {
        let kind = self.catalog.find(lists[side].1.as_bytes())?;
        Some((Key::list(lists[side].0, kind.id), lists[1 - side].0))
    }
}

/// After its only recovery, from a copy that ended at `end`, a shard has had every write of its links.
fn has_all_since(shard: Shard, end: &ShardPosition, now: &Recoveries) -> bool {
    now.history(shard).recoveries_since(end.history) <= 1
}

/// Whether the link's other shard has had every write since this side's was first recovered, from a copy that ended at `end`.
fn other_has_all_since(
    LinkPair(lists): &LinkPair,
    side: usize,
    end: &ShardPosition,
    now: &Recoveries,
) -> bool {
    let [own, other] = [side, 1 - side].map(|side| now.shard_of(lists[side].0));
    has_all_since(own, end, now) && !now.is_recovered_after(other, own)
}

/// The shard that orders the link, and the one that receives its writes.
fn shards_of(pair @ LinkPair(lists): &LinkPair, now: &Recoveries) -> [Shard; 2] {
    [pair.ordering_side(), 1 - pair.ordering_side()].map(|side| now.shard_of(lists[side].0))
}

async fn gather_evidence(
    cluster: &Cluster,
    shards @ [ordering, receiving]: [Shard; 2],
    now: &Recoveries,
) -> Result<Evidence> {
    let present = |shard, history| (!now.awaits_repair(shard)).then_some(history);
    let own = survivor(cluster, ordering, receiving, present(ordering, now.history(receiving))).await?;
    let Some(own) = own else { return Ok(Evidence::None) };
    let others = survivor(cluster, receiving, ordering, present(receiving, own.end.history)).await?;
    let Some(others) = others.filter(|others| own.has_load_of(others)) else { return Ok(Evidence::None) };
    if !now.awaits_repair(ordering) {
        return Ok(Evidence::ReceiverIsIntact);
    }
    let kept = match own.compare(ordering, &others) {
        None => return Ok(Evidence::None),
        Some(copy) if now.awaits_repair(receiving) => {
            return Ok(Evidence::Outdated(copy, if copy.is_ordering { own.end } else { others.end }));
        }
        Some(Outdated { is_ordering: true, end }) => end,
        // The cursor shows only what the first of several recoveries has lost.
        Some(_) if now.history(ordering).recoveries_since(own.end.history) > 1 => own.end.version,
        Some(_) => return Ok(Evidence::NothingLost),
    };
    let changed = delivered_since(cluster, shards, kept, now).await?;
    Ok(changed.map_or(Evidence::None, |changed| Evidence::Lost(own.end, changed)))
}

/// With a history of the other shard, it describes the present copy.
async fn survivor(
    cluster: &Cluster,
    shard: Shard,
    other: Shard,
    history: Option<HistoryId>,
) -> Result<Option<Survivor>> {
    let question =
        cmd("SHARD.HISTORY").arg(shard).arg("BESIDE").arg(other).arg(history.map(|it| it.0)).take();
    let reply: Vec<u8> = cluster.client.call(&question).await?;
    Ok(postcard::from_bytes(&reply)?)
}

async fn link_version(cluster: &Cluster, LinkPair(lists): &LinkPair, side: usize) -> Result<Version> {
    let ((id1, kind), id2) = (&lists[side], lists[1 - side].0);
    let shard = cluster.shard_of(*id1).await?;
    let question = cmd("SHARD.HISTORY").arg(shard).arg("LINK").arg(id1).arg(&**kind).arg(id2).take();
    Ok(cluster.client.call::<(Version, Value, Value)>(&question).await?.0)
}
