//! The `SHARD` commands.

use std::ops::Range;

use anyhow::{Context, Result};
use futures_util::future::select_ok;
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_client::{Client, Id, Link, LinkType, Object, Version};
use redis::{FromRedisValue, Value, cmd};

pub type Shard = u16;

/// How many shards are worked on at once. Each has one page on its way from a replica at a time.
const AT_ONCE: usize = 8;

pub struct Cluster {
    pub client: Client,
    pub id: String,
    /// The catalog's comes after them.
    pub shards: Range<Shard>,
}

/// A shard as it was at one place in its log, after every write that had been acknowledged.
#[derive(Clone, Copy)]
pub struct Pin {
    pub shard: Shard,
    pub index: u64,
}

pub struct Page {
    pub next: Option<String>,
    pub checksum: String,
    pub objects: Vec<(Id, Object)>,
    pub lists: Vec<List>,
}

/// A long list goes on in the first of the next page's.
#[derive(PartialEq)]
pub struct List {
    pub id: Id,
    pub kind: LinkType,
    pub version: Version,
    /// As it is stored, for the whole list.
    pub count: u64,
    pub links: Vec<Link>,
}

impl Cluster {
    pub async fn new(client: Client) -> Result<Cluster> {
        let info: redis::InfoDict = client.call(&cmd("INFO")).await?;
        let known = info.get("cluster_id").zip(info.get("shards"));
        let (id, shards) = known.context("the server does not say which cluster it is")?;
        Ok(Cluster { client, id, shards: 0..shards })
    }

    /// Does a job for each of these shards, a few at once.
    pub async fn each<T>(
        &self,
        shards: Range<Shard>,
        job: impl AsyncFn(Shard) -> Result<T>,
    ) -> Result<Vec<T>> {
        let job = async |shard| job(shard).await.with_context(|| format!("shard {shard}"));
        stream::iter(shards).map(&job).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// Every type that has been defined, even a moment ago in another region.
    pub async fn link_types(&self) -> Result<Vec<LinkType>> {
        // It is answered only once the follower has caught up with the catalog.
        self.reserve(self.shards.end, 0).await?;
        Ok(self.client.link_types().await?)
    }

    pub async fn pin(&self, shard: Shard) -> Result<Pin> {
        Ok(Pin { shard, index: self.admin_command(cmd("SHARD.READVIEW").arg(shard)).await? })
    }

    /// Returns once `to` has the other half of every link that `from` has written.
    pub async fn drain(&self, from: Shard, to: Shard) -> Result<()> {
        self.admin_command(cmd("OUTBOX.DRAIN").arg(from).arg(to)).await.map(drop)
    }

    /// The shard will hand out no id up to this one. Returns the highest that is now spoken for.
    pub async fn reserve(&self, shard: Shard, id: Id) -> Result<Id> {
        self.admin_command(cmd("SHARD.RESERVE").arg(shard).arg(id)).await
    }

    pub async fn shard_of(&self, id: Id) -> Result<Shard> {
        Ok(self.client.call::<(Shard, Value, Value)>(cmd("LOCATE").arg(id)).await?.0)
    }

    /// Nearest first.
    pub async fn replicas(&self, shard: Shard) -> Result<Vec<String>> {
        Ok(self.client.call(cmd("SHARD.REPLICAS").arg(shard)).await?)
    }

    /// Pins the shard, and reads all of it from the nearest replica that is well. One that restarts or is new has no
    /// pin, and then any other takes over, since all have the same pages.
    pub async fn scan(&self, shard: Shard, mut visit: impl FnMut(Page) -> Result<()>) -> Result<()> {
        let (pin, mut next) = (self.pin(shard).await?, Some(Page::FIRST.to_owned()));
        let mut stand_in: Option<String> = None;
        while let Some(cursor) = next {
            let options: Vec<_> = stand_in.iter().flat_map(|node| ["REPLICA", node]).collect();
            let mut page = match self.page(pin, &cursor, &options).await {
                Ok(page) => page,
                Err(error) => {
                    let (node, page) = self.page_from_any(pin, &cursor).await.ok_or(error)?;
                    stand_in = Some(node);
                    page
                }
            };
            next = page.next.take();
            visit(page)?;
        }
        Ok(())
    }

    pub async fn page(&self, pin: Pin, cursor: &str, options: &[&str]) -> Result<Page> {
        let mut command = cmd("SHARD.SCAN");
        command.arg(pin.shard).arg(pin.index).arg(cursor).arg(options);
        let (next, checksum, objects, lists) = self.client.call(&command).await?;
        let objects = rows(objects, |(id, version, kind, data)| Ok((id, Object { version, kind, data })))?;
        let lists = rows(lists, |(id, name, inverse, version, count, links)| {
            let links = rows(links, |(id2, time, data)| Ok(Link { id2, time, data }))?;
            Ok(List { id, kind: LinkType { name, inverse }, version, count, links })
        })?;
        Ok(Page { next, checksum, objects, lists })
    }

    async fn page_from_any(&self, pin: Pin, cursor: &str) -> Option<(String, Page)> {
        let ask = async |node: String| {
            let page = self.page(pin, cursor, &["REPLICA", &node]).await;
            page.map(|page| (node, page))
        };
        let replicas = self.replicas(pin.shard).await.ok().filter(|replicas| !replicas.is_empty())?;
        select_ok(replicas.into_iter().map(|node| Box::pin(ask(node)))).await.ok().map(|(first, _)| first)
    }

    async fn admin_command(&self, command: &mut redis::Cmd) -> Result<u64> {
        Ok(self.client.call::<(u64, Value, Value)>(command).await?.0)
    }
}

impl Page {
    /// The cursor of the first page.
    pub const FIRST: &str = "0";

    /// How many objects and links it has.
    pub fn rows(&self) -> usize {
        self.objects.len() + self.lists.iter().map(|list| list.links.len()).sum::<usize>()
    }
}

fn rows<F: FromRedisValue, T>(rows: Vec<Value>, build: impl Fn(F) -> Result<T>) -> Result<Vec<T>> {
    rows.into_iter().map(|row| build(F::from_redis_value(row)?)).collect()
}
