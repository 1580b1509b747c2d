//! Asks a link's two shards whose copy had more of its writes, after a recovery of the shard that orders them.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::recover::Recoveries;
use liana_client::Version;
use liana_model::Key;
use liana_model::catalog::Catalog;
use liana_model::history::HistoryId;
use liana_model::survivor::{Outdated, Survivor};
use redis::{Value, cmd};

use super::lost_deliveries::{ChangedLinks, changed_links};
use super::matcher::LinkPair;
use crate::cluster::{Cluster, Shard};

const CONCURRENT_QUESTIONS: usize = 64;

/// A link whose sides differ.
pub struct Difference<'p> {
    pub pair: &'p LinkPair,
    pub has_link: [bool; 2],
}

/// What a repair has learnt of the recovered copies.
pub struct Survivors {
    before_scan: Recoveries,
    pub catalog: Catalog,
    /// By the shard that orders a link, and the other. A repair has many rounds, and a feed takes long to read.
    evidence: RefCell<HashMap<[Shard; 2], Evidence>>,
}

enum Evidence {
    None,
    /// Both shards have been recovered, and this copy lacked some of the other's writes.
    Outdated(Outdated),
    /// Only the ordering shard has been recovered, and it has kept all that it had delivered.
    NothingLost,
    /// Only the ordering shard has been recovered, and it has lost deliveries, which changed at most these links.
    Lost(ChangedLinks),
}

impl Survivors {
    /// Must be called before any link is read.
    pub async fn new(cluster: &Cluster, catalog: Catalog) -> Result<Survivors> {
        Ok(Survivors {
            before_scan: Recoveries::fetch(&cluster.client).await?,
            catalog,
            evidence: RefCell::default(),
        })
    }

    /// Returns the side to keep, for each link of which the copies show it.
    pub async fn later_sides<'p>(
        &self,
        cluster: &Cluster,
        links: impl Iterator<Item = Difference<'p>>,
        now: &Recoveries,
    ) -> Result<HashMap<LinkPair, usize>> {
        let shards_of = |pair @ LinkPair(lists): &LinkPair| {
            [pair.ordering_side(), 1 - pair.ordering_side()].map(|side| now.shard_of(lists[side].0))
        };
        let links = Vec::from_iter(links.filter(|link| {
            let shards @ [ordering, other] = shards_of(link.pair);
            ordering != other && now.awaits_repair(ordering) && now.can_compare(&self.before_scan, shards)
        }));
        let mut unknown = BTreeSet::from_iter(links.iter().map(|link| shards_of(link.pair)));
        unknown.retain(|shards| !self.evidence.borrow().contains_key(shards));
        let gather = async |shards| anyhow::Ok((shards, gather_evidence(cluster, shards, now).await?));
        let found: Vec<_> =
            stream::iter(unknown).map(gather).buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
        self.evidence.borrow_mut().extend(found);

        let (mut later_sides, mut outdated_sides) = (HashMap::new(), Vec::new());
        for Difference { pair: pair @ LinkPair(lists), has_link } in links {
            let (ordering, other) = (pair.ordering_side(), 1 - pair.ordering_side());
            // A shard that has not been recovered otherwise prevails. Evidence that it has lost writes saves links, but deletes none.
            let has_other_lost = match &self.evidence.borrow()[&shards_of(pair)] {
                Evidence::None => false,
                Evidence::NothingLost => true,
                Evidence::Lost(changed) => self.catalog.find(lists[other].1.as_bytes()).is_some_and(|kind| {
                    !changed.contains(&(Key::list(lists[other].0, kind.id), lists[ordering].0))
                }),
                Evidence::Outdated(copy) => {
                    let side = if copy.is_ordering { ordering } else { other };
                    outdated_sides.extend(has_link[side].then_some((pair, side, copy.end)));
                    false
                }
            };
            if has_other_lost && has_link[ordering] {
                later_sides.insert(pair.clone(), ordering);
            }
        }
        let ask = async |(pair, side, end)| {
            anyhow::Ok((pair, side, (1..=end).contains(&link_version(cluster, pair, side).await?)))
        };
        let mut answers = stream::iter(outdated_sides).map(ask).buffer_unordered(CONCURRENT_QUESTIONS);
        while let Some((pair, side, is_from_the_copy)) = answers.try_next().await? {
            later_sides.extend(is_from_the_copy.then(|| (pair.clone(), 1 - side)));
        }
        Ok(later_sides)
    }
}

async fn gather_evidence(
    cluster: &Cluster,
    shards @ [ordering, other]: [Shard; 2],
    now: &Recoveries,
) -> Result<Evidence> {
    let Some(own) = survivor(cluster, ordering, other, None).await? else { return Ok(Evidence::None) };
    let history = (!now.awaits_repair(other)).then_some(own.end.history);
    let Some(others) = survivor(cluster, other, ordering, history).await? else { return Ok(Evidence::None) };
    Ok(match own.compare(ordering, &others) {
        None => Evidence::None,
        Some(copy) if now.awaits_repair(other) => Evidence::Outdated(copy),
        Some(Outdated { is_ordering: false, .. }) => Evidence::NothingLost,
        Some(Outdated { is_ordering: true, end }) => {
            let changed = changed_links(cluster, shards, end, now).await?;
            changed.map_or(Evidence::None, Evidence::Lost)
        }
    })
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
