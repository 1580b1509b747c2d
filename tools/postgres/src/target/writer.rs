//! Sends many writes at once. They may take effect in any order, so each must name a different item.

use anyhow::{Context, Result, bail};
use liana_client::{Client, Error};
use liana_data::sql::HashedKey;
use liana_data::{Collisions, Fence, KeyRegistry};
use tokio::task::JoinSet;

use super::Target;
use crate::projection::{Key, Value};
use crate::retry::Temporary;

const MAX_BYTES: usize = 32 << 20;

/// The limit on unanswered writes is fixed. The client's adaptive window expects a steady flow, and would shrink in
/// the pause after each batch.
pub struct Writer<'t> {
    target: &'t Target<'t>,
    /// The `ONCE` key of every write. Different commands may share a key.
    once: String,
    fence: Option<(u64, u64)>,
    registry: KeyRegistry,
    in_flight: JoinSet<Answer>,
    bytes_in_flight: usize,
}

struct Answer {
    key: Key,
    bytes: usize,
    result: liana_client::Result<()>,
}

impl<'t> Writer<'t> {
    pub fn new(target: &'t Target<'t>, once: String, fence: Option<(u64, u64)>) -> Self {
        let registry = KeyRegistry::new(&target.cluster.client, target.max_in_flight);
        Writer { target, once, fence, registry, in_flight: JoinSet::new(), bytes_in_flight: 0 }
    }

    /// Gives the keys their ids, which must precede every write to those. A claim needs no fence, since it replaces nothing.
    /// Returns the keys that cannot have theirs.
    pub async fn claim(&mut self, keys: impl IntoIterator<Item = &HashedKey>) -> Result<Collisions> {
        self.registry.claim(keys).await
    }

    /// Sends a write as soon as there is room for it. A value of `None` deletes the item.
    pub async fn send(&mut self, key: Key, value: Option<Value>) -> Result<()> {
        while self.in_flight.len() >= self.target.max_in_flight || self.bytes_in_flight >= MAX_BYTES {
            self.await_one().await?;
        }
        let client = self.target.cluster.client.clone();
        let kind = self.target.schema.projections[key.projection].rule.kind.clone();
        let (once, fence) = (self.once.clone(), self.fence);
        let bytes = value.as_ref().map_or(0, |value| value.data.len());
        self.bytes_in_flight += bytes;
        self.in_flight.spawn(async move {
            Answer { key, bytes, result: write(&client, &kind, key, value, once, fence).await }
        });
        Ok(())
    }

    /// Returns once Liana has saved every write that was sent.
    pub async fn flush(&mut self) -> Result<()> {
        while !self.in_flight.is_empty() {
            self.await_one().await?;
        }
        Ok(())
    }

    async fn await_one(&mut self) -> Result<()> {
        let answer = self.in_flight.join_next().await.expect("a write is in flight")?;
        self.bytes_in_flight -= answer.bytes;
        let item = || self.target.schema.describe(answer.key);
        match answer.result {
            Err(Error::Conflict(reason)) => bail!(
                "the id of {} is taken, and {reason}. Give each table an id_space of its own, and run again with \
                 --copy-again",
                item()
            ),
            Err(Error::Invalid(reason)) if reason.contains(Fence::REFUSAL) => {
                bail!(Temporary(format!("another process has taken over: {reason}")))
            }
            Err(Error::Invalid(reason)) => bail!(
                "Liana refuses {}: {reason}. Fix the row or the mapping, and run again with --copy-again",
                item()
            ),
            result => result.with_context(|| format!("Liana did not save {}", item())),
        }
    }
}

async fn write(
    client: &Client,
    kind: &str,
    key: Key,
    value: Option<Value>,
    once: String,
    fence: Option<(u64, u64)>,
) -> liana_client::Result<()> {
    let written = match (key.id2, value) {
        (None, Some(value)) => {
            client.put_object_keeping_type(key.id1, kind, value.data).once(once).fence(fence).await
        }
        (None, None) => client.delete_object(key.id1).once(once).fence(fence).await,
        (Some(id2), Some(value)) => {
            client
                .add_link(key.id1, kind, id2)
                .time(value.time)
                .data(value.data)
                .once(once)
                .fence(fence)
                .await
        }
        (Some(id2), None) => client.delete_link(key.id1, kind, id2).once(once).fence(fence).await,
    };
    written.map(drop)
}
