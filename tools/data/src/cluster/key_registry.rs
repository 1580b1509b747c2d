//! Records which key each hashed id stands for, so that two keys never share an id unnoticed, and an id leads back to its key.
//!
//! A key has two links, which are written with `NX`, in this order, before anything else uses its id:
//!
//! 1. Its *guard*, `(id - 2^62, liana_key, 0)`, holds the space's name and a second hash of the key. It lies outside the id, so
//!    that no purge of the id takes it, and no tool deletes it. A claim therefore holds for good, however late its write comes.
//! 2. Its *record*, `(id, liana_key, 0)`, holds `SPACE:KEY`. A purge deletes it, since a key may be personal data.
//!
//! A key may use an id unless one of the two is another key's. So the first key keeps the id, whichever tools bring them.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_client::{Client, Error, Id, item, key_id};

use crate::row::Row;
use crate::sql::{FIRST_HASHED_ID, HashedKey, IdSpace};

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

/// The id and the data of a key's guard, and of its record.
type Claim = [HashedKey; 2];

/// The cluster's records of keys.
pub struct KeyRegistry {
    client: Client,
    max_in_flight: usize,
    claimed: HashSet<HashedKey>,
    remembered_bytes: usize,
}

impl KeyRegistry {
    /// The type of the guards and the records.
    pub const LINK_TYPE: &str = "liana_key";

    /// `max_in_flight` limits the unanswered writes. After an error, make a new registry.
    pub fn new(client: &Client, max_in_flight: usize) -> Self {
        KeyRegistry { client: client.clone(), max_in_flight, claimed: HashSet::new(), remembered_bytes: 0 }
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
        let (client, max_in_flight) = (&self.client.clone(), self.max_in_flight);
        let write = async |link: HashedKey| {
            let add = client.add_link(link.id, Self::LINK_TYPE, 0).time(0).data(&*link.text).if_absent();
            add.await.map(|written| Vec::from_iter((!written.result).then_some(link.id)))
        };
        let add = async |links: Vec<HashedKey>| {
            let lost = stream::iter(links).map(&write).buffer_unordered(max_in_flight).try_concat().await;
            read_records(client, &lost.context("Liana did not record the keys")?, Freshness::Latest).await
        };
        // A stale read is enough, since `NX` decides for every link that seems absent.
        self.assign(keys, Freshness::Any, add).await
    }

    /// Returns the guards and records that a bulk load must add, and the keys that cannot have them. The load fails if one
    /// of those has been written since `start`. Keys with the same id must come in the same call.
    pub(crate) async fn missing_records(
        &mut self,
        keys: &[HashedKey],
        start: Instant,
    ) -> Result<(Vec<Row>, Collisions)> {
        let row = |link: HashedKey| Row::Link {
            id1: link.id,
            id2: 0,
            time: Some(0),
            data: link.text.as_bytes().into(),
        };
        let mut rows = Vec::new();
        let add = async |links: Vec<HashedKey>| {
            rows.extend(links.into_iter().map(row));
            Ok(HashMap::new())
        };
        let collisions = self.assign(keys, Freshness::WrittenBefore(start), add).await?;
        Ok((rows, collisions))
    }

    /// Returns the key of each id that has a record.
    pub async fn look_up(client: &Client, ids: &[Id]) -> Result<HashMap<Id, HashedKey>> {
        let mut keys = read_records(client, ids, Freshness::Any).await?;
        let absent = Vec::from_iter(ids.iter().copied().filter(|id| !keys.contains_key(id)));
        keys.extend(read_records(client, &absent, Freshness::Latest).await?);
        Ok(keys)
    }

    /// Returns the id space of each id that has a guard, which is known even after a purge.
    pub async fn look_up_spaces(client: &Client, ids: &[Id]) -> Result<HashMap<Id, IdSpace>> {
        let guards = Vec::from_iter(ids.iter().filter_map(|id| id.checked_sub(FIRST_HASHED_ID)));
        let space = |guard: HashedKey| (guard.id + FIRST_HASHED_ID, IdSpace::Named(space_of(&guard).into()));
        Ok(Self::look_up(client, &guards).await?.into_values().map(space).collect())
    }

    /// Has `add` store the links that the keys lack, first the guards and then the records. It returns those that were
    /// there after all. A free id goes to the first of its keys.
    async fn assign(
        &mut self,
        keys: impl IntoIterator<Item = &HashedKey>,
        freshness: Freshness,
        mut add: impl AsyncFnMut(Vec<HashedKey>) -> Result<HashMap<Id, HashedKey>>,
    ) -> Result<Collisions> {
        if self.remembered_bytes > MAX_REMEMBERED_BYTES {
            self.claimed.clear();
            self.remembered_bytes = 0;
        }
        let mut claims: Vec<Claim> = Vec::new();
        for key in keys {
            if self.claimed.insert(key.clone()) {
                self.remembered_bytes += ENTRY_BYTES + key.text.len();
                claims.push([guard_of(key), key.clone()]);
            }
        }
        let ids = Vec::from_iter(claims.as_flattened().iter().map(|link| link.id));
        let mut stored = read_records(&self.client, &ids, freshness).await?;
        for step in 0..2 {
            let mut missing = Vec::new();
            for claim in &claims {
                if collision(claim, &stored).is_none()
                    && let Entry::Vacant(place) = stored.entry(claim[step].id)
                {
                    missing.push(place.insert(claim[step].clone()).clone());
                }
            }
            stored.extend(add(missing).await?);
        }
        let refuse = |claim @ [_, key]: &Claim| {
            let reason = collision(claim, &stored)?;
            self.claimed.remove(key);
            Some((key.clone(), reason))
        };
        Ok(claims.iter().filter_map(refuse).collect())
    }
}

fn guard_of(key: &HashedKey) -> HashedKey {
    let text = format!("{}:{}", space_of(key), key_id("guard", &key.text));
    HashedKey { id: key.id - FIRST_HASHED_ID, text: text.into() }
}

fn space_of(link: &HashedKey) -> &str {
    link.text.split_once(':').map_or("", |(space, _)| space)
}

/// Says why the key cannot have its id, if it cannot.
fn collision([guard, key]: &Claim, stored: &HashMap<Id, HashedKey>) -> Option<String> {
    let rival = |own: &HashedKey| stored.get(&own.id).filter(|&link| link != own);
    let first = match rival(key) {
        Some(record) => format!("the keys '{}'", record.text),
        None => format!("a key of '{}' that has no record, as after a purge,", space_of(rival(guard)?)),
    };
    Some(format!("{first} and '{}' both hash to the id {}, which the first one has", key.text, key.id))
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
