//! Records which key each hashed id stands for, so that two keys never share an id unnoticed, and an id leads back to its key.
//!
//! A key's *record* is the link `(id, liana_key, 0)`, whose data is `SPACE:KEY`. It is written with `NX` before anything else
//! uses the id, and is never changed. So of two keys with one id, the first keeps it, whichever tools bring them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_client::{Client, Error, Id, item};

use crate::row::Row;
use crate::sql::HashedKey;

const RECORDS_PER_READ: usize = 250;
const CONCURRENT_READS: usize = 16;
/// The memory for the keys that need not be looked up again. The same users recur throughout a table of links.
const MAX_REMEMBERED_BYTES: usize = 128 << 20;
/// What a remembered key costs beside its text.
const ENTRY_BYTES: usize = 64;

/// The keys whose ids belong to other keys, each with a sentence that says so.
pub type Collisions = HashMap<HashedKey, String>;

/// Which records a read must see.
#[derive(Clone, Copy)]
enum Freshness {
    Any,
    WrittenBefore(Instant),
    Latest,
}

/// The cluster's records of keys.
pub struct KeyRegistry {
    client: Client,
    max_in_flight: usize,
    owners: HashMap<Id, HashedKey>,
    remembered_bytes: usize,
}

impl KeyRegistry {
    /// The type of the records.
    pub const LINK_TYPE: &str = "liana_key";

    /// `max_in_flight` limits the unanswered writes. After an error, make a new registry.
    pub fn new(client: &Client, max_in_flight: usize) -> Self {
        KeyRegistry { client: client.clone(), max_in_flight, owners: HashMap::new(), remembered_bytes: 0 }
    }

    /// Defines the type of the records, unless it exists.
    pub async fn prepare(client: &Client) -> Result<()> {
        let defined = match client.read(item::count(0, Self::LINK_TYPE)).await {
            Err(Error::Invalid(_)) => client.define(Self::LINK_TYPE, None).await,
            other => other.map(drop),
        };
        defined.with_context(|| format!("cannot define the link type '{}'", Self::LINK_TYPE))
    }

    /// A claim waits for a commit, so callers hold back rows, with this much data, until they are enough for one.
    pub fn is_full_round(rows: usize, bytes: usize) -> bool {
        rows >= 20_000 || bytes >= 32 << 20
    }

    /// Gives each key its id, except those that it returns.
    pub async fn claim(&mut self, keys: impl IntoIterator<Item = &HashedKey>) -> Result<Collisions> {
        let keys = Vec::from_iter(keys);
        // A stale read is enough, since `NX` decides for every id that seems free.
        let new = self.assign(&keys, Freshness::Any).await?;
        let client = &self.client;
        let write = async |key: HashedKey| {
            let add = client.add_link(key.id, Self::LINK_TYPE, 0).time(0).data(&*key.text).if_absent();
            add.await.map(|written| Vec::from_iter((!written.result).then_some(key.id)))
        };
        let lost = stream::iter(new).map(&write).buffer_unordered(self.max_in_flight).try_concat().await;
        let lost: Vec<Id> = lost.context("Liana did not record the keys")?;
        self.owners.extend(read_records(client, &lost, Freshness::Latest).await?);
        Ok(self.collisions(&keys))
    }

    /// Returns the records that a bulk load must add, and the keys that cannot have one. The load fails if one of those
    /// records has been written since `start`. Keys with the same id must come in the same call.
    pub(crate) async fn missing_records(
        &mut self,
        keys: &[HashedKey],
        start: Instant,
    ) -> Result<(Vec<Row>, Collisions)> {
        let keys = Vec::from_iter(keys);
        let record = |key: HashedKey| Row::Link {
            id1: key.id,
            id2: 0,
            time: Some(0),
            data: key.text.as_bytes().into(),
        };
        let records =
            self.assign(&keys, Freshness::WrittenBefore(start)).await?.into_iter().map(record).collect();
        Ok((records, self.collisions(&keys)))
    }

    /// Returns the key of each id that has one.
    pub async fn look_up(client: &Client, ids: &[Id]) -> Result<HashMap<Id, HashedKey>> {
        let mut keys = read_records(client, ids, Freshness::Any).await?;
        let absent = Vec::from_iter(ids.iter().copied().filter(|id| !keys.contains_key(id)));
        keys.extend(read_records(client, &absent, Freshness::Latest).await?);
        Ok(keys)
    }

    /// Finds the owner of each key's id. An id without a record goes to its first key, and those keys are returned.
    async fn assign(&mut self, keys: &[&HashedKey], freshness: Freshness) -> Result<Vec<HashedKey>> {
        if self.remembered_bytes > MAX_REMEMBERED_BYTES {
            self.owners.clear();
            self.remembered_bytes = 0;
        }
        let mut unknown = Vec::new();
        for &key in keys {
            if let Entry::Vacant(owner) = self.owners.entry(key.id) {
                owner.insert(key.clone());
                self.remembered_bytes += ENTRY_BYTES + key.text.len();
                unknown.push(key.id);
            }
        }
        let recorded = read_records(&self.client, &unknown, freshness).await?;
        unknown.retain(|id| !recorded.contains_key(id));
        self.owners.extend(recorded);
        Ok(unknown.iter().map(|id| self.owners[id].clone()).collect())
    }

    fn collisions(&self, keys: &[&HashedKey]) -> Collisions {
        let collision = |&key: &&HashedKey| {
            let owner = &self.owners[&key.id];
            let describe =
                || format!("the keys '{}' and '{}' both hash to the id {}", owner.text, key.text, key.id);
            (owner != key).then(|| (key.clone(), describe() + ", which the first one has"))
        };
        keys.iter().filter_map(collision).collect()
    }
}

async fn read_records(client: &Client, ids: &[Id], freshness: Freshness) -> Result<HashMap<Id, HashedKey>> {
    let read = async |ids: &[Id]| {
        let read =
            client.read(Vec::from_iter(ids.iter().map(|&id| item::link(id, KeyRegistry::LINK_TYPE, 0))));
        let records = match freshness {
            Freshness::Any => read.await?,
            Freshness::WrittenBefore(instant) => read.max_age(instant.elapsed()).await?,
            Freshness::Latest => read.fresh().await?,
        };
        let keys = ids.iter().zip(records).filter_map(|(&id, record)| {
            Some((id, HashedKey { id, text: String::from_utf8_lossy(&record?.data).into() }))
        });
        liana_client::Result::Ok(Vec::from_iter(keys))
    };
    let reads = stream::iter(ids.chunks(RECORDS_PER_READ)).map(&read).buffer_unordered(CONCURRENT_READS);
    Ok(HashMap::from_iter(reads.try_concat().await.context("cannot read the keys that Liana has")?))
}
