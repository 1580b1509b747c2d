//! Finds the links that only one side has because it has lost their deletes, although both shards were recovered.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::recover::Recoveries;
use liana_client::Version;
use liana_model::survivor::Survivor;
use redis::cmd;

use super::matcher::LinkPair;
use crate::cluster::{Cluster, Shard};

const CONCURRENT_QUESTIONS: usize = 64;

/// A link that one side lacks.
pub struct OneSided<'p> {
    pub pair: &'p LinkPair,
    /// The side that has it.
    pub side: usize,
    /// The version of that side's list at the scan, since the repair of its other links raises that.
    pub version: Version,
}

/// `recoveries` are those from before the scan, and those of now.
pub async fn find(
    cluster: &Cluster,
    links: Vec<OneSided<'_>>,
    [earlier, now]: [&Recoveries; 2],
) -> Result<HashSet<LinkPair>> {
    let mut candidates = Vec::new();
    for link in links {
        let (LinkPair(lists), side) = (link.pair, link.pair.ordering_side());
        let shards = [cluster.shard_of(lists[side].0).await?, cluster.shard_of(lists[1 - side].0).await?];
        if shards[0] != shards[1] && now.may_have_survivors(earlier, shards) {
            candidates.push((shards, link));
        }
    }
    let compare = async |shards @ [ordering, other]: [Shard; 2]| {
        let (own, others) =
            try_join(survivor(cluster, ordering, other), survivor(cluster, other, ordering)).await?;
        anyhow::Ok((shards, own.zip(others).and_then(|(own, others)| own.compare(ordering, &others))))
    };
    let pairs_of_shards = BTreeSet::from_iter(candidates.iter().map(|&(shards, _)| shards));
    let outdated: HashMap<_, _> = stream::iter(pairs_of_shards)
        .map(&compare)
        .buffer_unordered(CONCURRENT_QUESTIONS)
        .try_collect()
        .await?;
    candidates.retain(|(shards, link)| {
        let is_ordering = link.side == link.pair.ordering_side();
        outdated[shards].is_some_and(|copy| copy.is_ordering == is_ordering && link.version <= copy.end)
    });
    Ok(candidates.into_iter().map(|(_, link)| link.pair.clone()).collect())
}

async fn survivor(cluster: &Cluster, shard: Shard, other: Shard) -> Result<Option<Survivor>> {
    let reply: Vec<u8> =
        cluster.client.call(cmd("SHARD.HISTORY").arg(shard).arg("BESIDE").arg(other)).await?;
    Ok(postcard::from_bytes(&reply)?)
}
