//! Everything that talks to Liana.

mod checkpoint;
mod writer;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::recover::LinkRepair;
use liana_client::{Batch, Client, Id, item};
use liana_data::sql::IdSpace;
use liana_data::{Cluster, KeyRegistry, Page};

pub use checkpoint::{Checkpoint, CheckpointStore, Progress, Step};
pub use writer::Writer;

use crate::projection::{Key, KnownKeys, Projection, Schema, Value};
use crate::retry::Temporary;

/// Items may be as large as 1 MiB, so a read asks for few enough to keep its reply within a follower's limits.
const ITEMS_PER_READ: usize = 16;
const CONCURRENT_READS: usize = 64;
const RECENT: Duration = Duration::from_secs(5);

/// Which writes a read must see.
#[derive(Clone, Copy)]
pub enum Freshness {
    /// Every acknowledged write, which costs a round trip to each shard's home region.
    Latest,
    /// Every write but those of the last few seconds, which the local region can answer.
    Recent,
}

/// Liana, as the holder of the mapped objects and links.
pub struct Target<'s> {
    pub cluster: Cluster,
    pub schema: &'s Schema,
    /// The limit on unanswered writes.
    max_in_flight: usize,
}

impl<'s> Target<'s> {
    pub async fn new(client: &Client, schema: &'s Schema, max_in_flight: usize) -> Result<Self> {
        Ok(Target { cluster: Cluster::new(client.clone()).await?, schema, max_in_flight })
    }

    pub async fn define_link_types(&self) -> Result<()> {
        for rule in self.schema.projections.iter().map(|projection| &projection.rule) {
            if rule.has_hashed_keys() {
                KeyRegistry::prepare(&self.cluster.client).await?;
            }
            if rule.is_link() {
                let defined = self.cluster.client.define(&rule.kind, rule.inverse.as_deref()).await;
                defined.with_context(|| format!("cannot define the link type '{}'", rule.kind))?;
            }
        }
        Ok(())
    }

    /// Returns the value of each key, in the keys' order. An object of another type counts as absent.
    pub async fn read(&self, keys: &[Key], freshness: Freshness) -> Result<Vec<Option<Value>>> {
        stream::iter(reads_of(keys))
            .map(|keys| self.read_one_type(keys, freshness))
            .buffered(CONCURRENT_READS)
            .try_concat()
            .await
    }

    /// Returns the keys that have an item, without holding all of their values.
    pub async fn existing(&self, keys: &[Key]) -> Result<Vec<Key>> {
        let read = async |keys: &[Key]| {
            let values = self.read_one_type(keys, Freshness::Latest).await?;
            Ok(keys.iter().zip(values).filter_map(|(&key, value)| value.and(Some(key))).collect::<Vec<_>>())
        };
        stream::iter(reads_of(keys)).map(&read).buffered(CONCURRENT_READS).try_concat().await
    }

    async fn read_one_type(&self, keys: &[Key], freshness: Freshness) -> Result<Vec<Option<Value>>> {
        let rule = &self.schema.projections[keys[0].projection].rule;
        if rule.is_link() {
            let items = keys.iter().filter_map(|key| Some(item::link(key.id1, &rule.kind, key.id2?)));
            let links = self.read_items(items.collect::<Vec<_>>(), freshness).await?;
            let value = |link: liana_client::Link| Value { time: link.time, data: link.data };
            return Ok(links.into_iter().map(|link| link.map(value)).collect());
        }
        let objects = self
            .read_items(keys.iter().map(|key| item::object(key.id1)).collect::<Vec<_>>(), freshness)
            .await?;
        let value = |object: Option<liana_client::Object>| match object {
            Some(object) if object.kind == rule.kind => Some(Value { time: 0, data: object.data }),
            _ => None,
        };
        Ok(objects.into_iter().map(value).collect())
    }

    async fn read_items<B: Batch>(&self, items: B, freshness: Freshness) -> Result<B::Answer> {
        let read = self.cluster.client.read(items);
        let read = match freshness {
            Freshness::Latest => read.fresh(),
            Freshness::Recent => read.max_age(RECENT),
        };
        read.await.context("Liana")
    }

    /// Scans the whole cluster, and visits the keys of the mapped items, some of one projection at a time, with
    /// what their hashed ids stand for. That is `None` for items with an id whose record a purge has taken.
    pub async fn scan_keys(
        &self,
        mut visit: impl AsyncFnMut(&Projection, Vec<Key>, Option<KnownKeys>) -> Result<()>,
    ) -> Result<()> {
        // The scan sees one side of each link, and a recovered shard may have lost just that side.
        let has_inverses = self.schema.projections.iter().any(|it| it.rule.inverse.is_some());
        ensure!(
            !has_inverses || LinkRepair::begin_if_due(&self.cluster.client).await?.is_none(),
            "a shard of Liana has been recovered, so links may lack one side; run `liana check --repair`, and then this again"
        );
        let mut held_back = Vec::from_iter(self.schema.projections.iter().map(|it| (it, Vec::new())));
        for shard in self.cluster.shards.clone() {
            let mut scan = self.cluster.start_scan(shard).await?;
            while let Some(page) = scan.next_page().await.map_err(lost_scan)? {
                for (projection, unrecorded) in &mut held_back {
                    let mut keys = keys_on_page(projection, &page);
                    let known = self.known_keys(&keys).await?;
                    unrecorded.extend(self.identify(&mut keys, &known).await?);
                    visit(projection, keys, Some(known)).await?;
                }
            }
        }
        // These come together, since it takes a pass over their table to find their keys.
        for (projection, unrecorded) in held_back.into_iter().filter(|(_, keys)| !keys.is_empty()) {
            visit(projection, unrecorded, None).await?;
        }
        Ok(())
    }

    /// Reads the records of the items' hashed ids.
    pub async fn known_keys(&self, keys: &[Key]) -> Result<KnownKeys> {
        KeyRegistry::look_up(&self.cluster.client, &self.unknown_ids(keys, &KnownKeys::new())).await
    }

    /// Drops the items that are of another id space. Takes out and returns those with an id that has only a guard.
    async fn identify(&self, keys: &mut Vec<Key>, known: &KnownKeys) -> Result<Vec<Key>> {
        let guarded =
            KeyRegistry::look_up_spaces(&self.cluster.client, &self.unknown_ids(keys, known)).await?;
        let is_in_space = |(space, id): (&IdSpace, Id)| match known.get(&id) {
            None => guarded.get(&id).is_none_or(|own| own == space),
            record => space.key(id, record).is_some(),
        };
        keys.retain(|&key| self.hashed_ids(key).all(is_in_space));
        Ok(keys
            .extract_if(.., |key| self.hashed_ids(*key).any(|(_, id)| guarded.contains_key(&id)))
            .collect())
    }

    fn unknown_ids(&self, keys: &[Key], known: &KnownKeys) -> Vec<Id> {
        let ids = keys.iter().flat_map(|&key| self.hashed_ids(key)).map(|(_, id)| id);
        Vec::from_iter(BTreeSet::from_iter(ids.filter(|id| !known.contains_key(id))))
    }

    fn hashed_ids(&self, key: Key) -> impl Iterator<Item = (&IdSpace, Id)> {
        let spaces = self.schema.projections[key.projection].rule.ids.iter().map(|column| &column.space);
        spaces.zip([key.id1].into_iter().chain(key.id2)).filter(|(space, _)| space.is_named())
    }
}

/// A read view ends when its replicas restart. The error then calls the command invalid, but a new scan will work.
fn lost_scan(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(liana_client::Error::Invalid(reason)) => {
            Temporary(format!("the scan of Liana broke off: {reason}")).into()
        }
        _ => error,
    }
}

/// Cuts the keys into those of one read each.
fn reads_of(keys: &[Key]) -> impl Iterator<Item = &[Key]> {
    keys.chunk_by(|a, b| a.projection == b.projection).flat_map(|run| run.chunks(ITEMS_PER_READ))
}

/// An item belongs to a projection if it has the projection's type, and its ids are in the projection's id spaces.
fn keys_on_page(projection: &Projection, page: &Page) -> Vec<Key> {
    let rule = &projection.rule;
    let is_in_space = |end: usize, id| rule.ids[end].space.may_have(id);
    if !rule.is_link() {
        let objects =
            page.objects.iter().filter(|(id, object)| object.kind == rule.kind && is_in_space(0, *id));
        return objects.map(|(id, _)| projection.key(*id, None)).collect();
    }
    let mut keys = Vec::new();
    for list in page.lists.iter().filter(|list| list.kind.name == rule.kind && is_in_space(0, list.id)) {
        let links = list.links.iter().filter(|link| is_in_space(1, link.id2));
        keys.extend(links.map(|link| projection.key(list.id, Some(link.id2))));
    }
    keys
}
