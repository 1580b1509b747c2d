//! The admin commands that work on one shard, and the scan that is built on them.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Context, Result};
use futures_util::future::{select_ok, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::ConnectArgs;
use liana_client::{Client, Id, Link, LinkType, Object, Version};
use liana_model::cluster::Topology;
use redis::{FromRedisValue, Value, cmd};
use serde::{Deserialize, Serialize};

/// A shard's number.
pub type Shard = u16;

/// How many shards are processed at once. Each of them has one page in flight at a time.
const CONCURRENT_SHARDS: usize = 8;
/// A fence takes no memory, only round trips.
const CONCURRENT_FENCES: usize = 128;
/// A follower takes 8 MiB of writes from a connection before it has answered them, which is 20 MB a second to distant shards.
const LOAD_CLIENTS: usize = 8;

/// A client, with the facts that the commands need about its cluster.
#[derive(Clone)]
pub struct Cluster {
    /// The connection to the followers of one region.
    pub client: Client,
    /// The id that the cluster got when it was bootstrapped.
    pub id: String,
    /// The data shards. The catalog's number is the end of this range.
    pub shards: Range<Shard>,
    /// Further connections, over which a bulk load spreads its shards.
    load_clients: Vec<Client>,
}

/// A snapshot of a shard at one log index, which includes every write acknowledged before the view was opened.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadView {
    /// The shard that the view shows.
    pub shard: Shard,
    /// The log index at which every replica took the snapshot.
    pub index: u64,
    /// The view has every change up to this version.
    pub version: Version,
}

/// A scan of one read view. Its pages come from the nearest healthy replica. A replica that has restarted or is new
/// lacks the view, and the scan then continues on any other replica.
pub struct Scan<'c> {
    cluster: &'c Cluster,
    /// The view whose pages are read.
    pub read_view: ReadView,
    /// The cursor of the next page, or `None` at the end of the shard.
    pub cursor: Option<String>,
    /// An option of `SHARD.SCAN` that selects what the pages hold.
    selection: Option<&'static str>,
    fallback_replica: Option<String>,
}

/// One page of a scan.
pub struct Page {
    /// The cursor of the next page, or `None` at the end of the shard.
    pub next: Option<String>,
    /// Is the same at every replica that holds the same data.
    pub checksum: String,
    /// The page's objects, of all types.
    pub objects: Vec<(Id, Object)>,
    /// The milliseconds that are left to those of the objects that expire.
    pub ttls: HashMap<Id, u64>,
    /// The page's lists, of all types.
    pub lists: Vec<ScannedList>,
}

/// The part of a list that is on one page. A long list continues as the first list of the next page.
#[derive(PartialEq)]
pub struct ScannedList {
    /// The id1 of the list's links.
    pub id: Id,
    /// The type of the list's links.
    pub kind: LinkType,
    /// The version of the whole list.
    pub version: Version,
    /// The stored count of the whole list.
    pub count: u64,
    /// The links that are on this page.
    pub links: Vec<Link>,
}

/// A write that belongs to a [cut](liana_model::cut), and has reached its shard after that shard's view.
#[derive(Serialize, Deserialize)]
pub struct LateWrite {
    /// One of the operations that `SHARD.READCUT` names.
    pub operation: String,
    /// The object's id, or the link's id1.
    pub id: Id,
    /// The type of the object or of the link.
    pub kind: String,
    /// For an object only the data counts. The data of a retype is the new type.
    #[serde(with = "StoredLink")]
    pub link: Link,
    /// The argument of `KEEP` or `TTL`.
    pub limit: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Link")]
struct StoredLink {
    id2: Id,
    time: u64,
    data: Vec<u8>,
}

impl LateWrite {
    /// Precedes each write of an isolated block that has held locks.
    pub fn isolated() -> LateWrite {
        let link = Link { id2: 0, time: 0, data: Vec::new() };
        LateWrite { operation: "isolated".into(), id: 0, kind: String::new(), link, limit: None }
    }
}

impl Cluster {
    /// Asks the follower for the cluster's id and its number of shards.
    pub async fn new(client: Client) -> Result<Cluster> {
        let info: redis::InfoDict = client.call(&cmd("INFO")).await?;
        let known = info.get("cluster_id").zip(info.get("shards"));
        let (id, shards) = known.context("the server's INFO does not identify its cluster")?;
        Ok(Cluster { client, id, shards: 0..shards, load_clients: Vec::new() })
    }

    /// The same, with enough connections for a bulk load.
    pub async fn for_load(client: Client, connect: &ConnectArgs) -> Result<Cluster> {
        let load_clients = try_join_all((0..LOAD_CLIENTS).map(|_| connect.connect_from(0))).await?;
        Ok(Cluster { load_clients, ..Cluster::new(client).await? })
    }

    /// The connection for the shard's part of a bulk load.
    pub fn load_client(&self, shard: Shard) -> &Client {
        self.load_clients.get(usize::from(shard) % LOAD_CLIENTS).unwrap_or(&self.client)
    }

    /// Runs `job` for each of these shards, a few at once. The results are in no particular order.
    pub async fn for_each_shard<T>(
        &self,
        shards: Range<Shard>,
        job: impl AsyncFn(Shard) -> Result<T>,
    ) -> Result<Vec<T>> {
        let job = async |shard| job(shard).await.with_context(|| format!("shard {shard}"));
        stream::iter(shards).map(&job).buffer_unordered(CONCURRENT_SHARDS).try_collect().await
    }

    /// Runs `job` on all shards at once. The results are in the order of the shards.
    pub async fn on_every_shard<T>(&self, job: impl AsyncFn(Shard) -> Result<T>) -> Result<Vec<T>> {
        let job = async |shard| job(shard).await.with_context(|| format!("shard {shard}"));
        try_join_all(self.shards.clone().map(&job)).await
    }

    /// Returns every link type, including one that was defined a moment ago in another region.
    pub async fn link_types(&self) -> Result<Vec<LinkType>> {
        rows(self.ask_catalog("LINK.TYPES").await?, |(name, inverse)| Ok(LinkType { name, inverse }))
    }

    /// Like [`Cluster::link_types`], for one type and for any role.
    pub async fn link_type(&self, name: &str) -> Result<Option<LinkType>> {
        // A follower refuses a type as undefined only once it has caught up with the catalog.
        let catch_up = cmd("LINK.COUNT").arg(0).arg(name).take();
        let types = match self.client.call_after(&catch_up, &cmd("LINK.TYPES")).await {
            Err(liana_client::Error::Invalid(_)) => return Ok(None),
            types => rows(types?, |(name, inverse)| Ok(LinkType { name, inverse }))?,
        };
        Ok(types.into_iter().find(|kind| kind.name == name))
    }

    /// Returns the latest cluster config.
    pub async fn config(&self) -> Result<Topology> {
        Ok(Topology::decode(&self.ask_catalog::<Vec<u8>>("CONFIG.GET").await?)?)
    }

    async fn ask_catalog<T: redis::FromRedisValue>(&self, command: &str) -> Result<T> {
        // A follower answers this empty write only once it has caught up with the catalog.
        let catch_up = cmd("SHARD.RESERVE").arg(self.shards.end).arg(0).take();
        Ok(self.client.call_after(&catch_up, &cmd(command)).await?)
    }

    /// Makes every replica of the shard take a snapshot at the same log index.
    pub async fn open_read_view(&self, shard: Shard) -> Result<ReadView> {
        let (index, version, _token): (_, _, Value) =
            self.client.call(cmd("SHARD.READVIEW").arg(shard)).await?;
        Ok(ReadView { shard, index, version })
    }

    /// Returns once shard `to` has committed every inverse write that the outbox of `from` holds for it.
    pub async fn drain_outbox(&self, from: Shard, to: Shard) -> Result<()> {
        self.admin_command(cmd("OUTBOX.DRAIN").arg(from).arg(to)).await.map(drop)
    }

    /// Stops the shard from allocating any id up to `id`. Returns the highest id that is now allocated or reserved.
    pub async fn reserve_ids(&self, shard: Shard, id: Id) -> Result<Id> {
        self.admin_command(cmd("SHARD.RESERVE").arg(shard).arg(id)).await
    }

    /// Makes every shard refuse the writes that have a lower number of this fence, and waits until those that they have
    /// taken are complete. Returns the lowest of the shards' versions.
    pub async fn raise_fence(&self, name: u64, number: u64) -> Result<Version> {
        let raise = async |shard| {
            let command = cmd("SHARD.FENCE").arg(shard).arg(name).arg(number).take();
            self.client
                .call::<(Value, Version, Value)>(&command)
                .await
                .with_context(|| format!("shard {shard}"))
        };
        let mut answers = stream::iter(self.shards.clone()).map(&raise).buffer_unordered(CONCURRENT_FENCES);
        let mut lowest = Version::MAX;
        while let Some((_, version, _)) = answers.try_next().await? {
            lowest = lowest.min(version);
        }
        Ok(lowest)
    }

    /// Starts to watch one side of a link. The result goes with `IFLINK`, which then fails if that side has been written.
    pub async fn watch_link(&self, id1: Id, kind: &str, id2: Id) -> Result<u64> {
        let shard = self.shard_of(id1).await?;
        self.admin_command(cmd("SHARD.WATCH").arg(shard).arg(id1).arg(kind).arg(id2)).await
    }

    /// The shard's version, which follows the cluster's clock in microseconds.
    pub async fn present_version(&self, shard: Shard) -> Result<Version> {
        Ok(self.client.call::<(Value, Version, Value)>(cmd("SHARD.RESERVE").arg(shard).arg(0)).await?.1)
    }

    /// The default time of a link, by the cluster's clocks. This machine's may be wrong.
    pub async fn link_time(&self) -> Result<u64> {
        let info: redis::InfoDict = self.client.call(&cmd("INFO")).await?;
        // During an upgrade, the follower may be of the release before that field.
        let micros =
            info.get("cluster_time_usec").unwrap_or(std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        Ok(micros / 1000)
    }

    /// Asks the follower which shard holds the id.
    pub async fn shard_of(&self, id: Id) -> Result<Shard> {
        Ok(self.client.call::<(Shard, Value, Value)>(cmd("LOCATE").arg(id)).await?.0)
    }

    /// The nodes that hold the shard, nearest first.
    pub async fn replicas(&self, shard: Shard) -> Result<Vec<String>> {
        Ok(self.client.call(cmd("SHARD.REPLICAS").arg(shard)).await?)
    }

    /// Opens a read view of the shard, and visits all its pages.
    pub async fn scan(&self, shard: Shard, mut visit: impl FnMut(Page) -> Result<()>) -> Result<()> {
        let mut scan = self.start_scan(shard).await?;
        while let Some(page) = scan.next_page().await? {
            visit(page)?;
        }
        Ok(())
    }

    /// Opens a read view of the shard, for a caller that fetches the pages itself.
    pub async fn start_scan(&self, shard: Shard) -> Result<Scan<'_>> {
        Ok(self.scan_view(self.open_read_view(shard).await?))
    }

    /// Scans the objects and lists of a read view that is already open.
    pub fn scan_view(&self, read_view: ReadView) -> Scan<'_> {
        let cursor = Some(Page::FIRST.to_owned());
        Scan { cluster: self, read_view, cursor, selection: None, fallback_replica: None }
    }

    /// Scans the links of a read view that unfinished purges have yet to delete.
    pub fn scan_purged_links(&self, read_view: ReadView) -> Scan<'_> {
        Scan { selection: Some("PURGED"), ..self.scan_view(read_view) }
    }

    /// The id of the shard's history, which a recovery changes.
    pub async fn history(&self, shard: Shard) -> Result<u64> {
        self.admin_command(cmd("SHARD.HISTORY").arg(shard)).await
    }

    /// The number of the shard's latest cut.
    pub async fn latest_cut(&self, shard: Shard) -> Result<u64> {
        Ok(self.client.call::<(Value, u64, Value)>(cmd("SHARD.OPENCUT").arg(shard).arg(0)).await?.1)
    }

    /// Returns the shard's view of the cut with this number, once the rows of that view's outbox have all been delivered.
    /// Returns `None` if the shard has given the cut up.
    pub async fn open_cut(&self, shard: Shard, number: u64) -> Result<Option<ReadView>> {
        let index = self.admin_command(cmd("SHARD.OPENCUT").arg(shard).arg(number)).await?;
        Ok((index > 0).then_some(ReadView { shard, index, version: 0 }))
    }

    /// Returns the late writes of a cut's view, or `None` if the shard has given the cut up.
    pub async fn read_cut(&self, view: ReadView) -> Result<Option<Vec<LateWrite>>> {
        let mut writes = Vec::new();
        for page in 0u64.. {
            let more = match self
                .client
                .call(cmd("SHARD.READCUT").arg(view.shard).arg(view.index).arg(page))
                .await
            {
                Err(liana_client::Error::Invalid(_)) => return Ok(None),
                reply => rows(reply?, |fields| {
                    let ((operation, id, kind, id2, time, data), limit) = with_optional_number(fields, 6)?;
                    Ok(LateWrite { operation, id, kind, link: Link { id2, time, data }, limit })
                })?,
            };
            if more.is_empty() {
                break;
            }
            writes.extend(more);
        }
        Ok(Some(writes))
    }

    /// Reads the page at `cursor`. The options are those of `SHARD.SCAN`.
    pub async fn page(&self, read_view: ReadView, cursor: &str, options: &[&str]) -> Result<Page> {
        let mut command = cmd("SHARD.SCAN");
        command.arg(read_view.shard).arg(read_view.index).arg(cursor).arg(options);
        let (next, checksum, objects, lists) = self.client.call(&command).await?;
        let objects = rows(objects, |fields| {
            let ((id, version, kind, data), ttl) = with_optional_number(fields, 4)?;
            Ok((id, Object { version, kind, data }, ttl))
        })?;
        let ttls = objects.iter().filter_map(|&(id, _, ttl)| Some((id, ttl?))).collect();
        let objects = objects.into_iter().map(|(id, object, _)| (id, object)).collect();
        let lists = rows(lists, |(id, name, inverse, version, count, links)| {
            let links = rows(links, |(id2, time, data)| Ok(Link { id2, time, data }))?;
            Ok(ScannedList { id, kind: LinkType { name, inverse }, version, count, links })
        })?;
        Ok(Page { next, checksum, objects, ttls, lists })
    }

    async fn page_from_any(
        &self,
        read_view: ReadView,
        cursor: &str,
        selection: Option<&str>,
    ) -> Option<(String, Page)> {
        let ask = async |node: String| {
            let options: Vec<_> = ["REPLICA", &node].into_iter().chain(selection).collect();
            let page = self.page(read_view, cursor, &options).await;
            page.map(|page| (node, page))
        };
        let replicas = self.replicas(read_view.shard).await.ok().filter(|replicas| !replicas.is_empty())?;
        select_ok(replicas.into_iter().map(|node| Box::pin(ask(node)))).await.ok().map(|(first, _)| first)
    }

    async fn admin_command(&self, command: &mut redis::Cmd) -> Result<u64> {
        Ok(self.client.call::<(u64, Value, Value)>(command).await?.0)
    }
}

impl Scan<'_> {
    /// Returns `None` at the end of the shard.
    pub async fn next_page(&mut self) -> Result<Option<Page>> {
        let Some(cursor) = &self.cursor else { return Ok(None) };
        let options: Vec<_> =
            self.fallback_replica.iter().flat_map(|node| ["REPLICA", node]).chain(self.selection).collect();
        let mut page = match self.cluster.page(self.read_view, cursor, &options).await {
            Ok(page) => page,
            Err(error) => {
                let (node, page) =
                    self.cluster.page_from_any(self.read_view, cursor, self.selection).await.ok_or(error)?;
                self.fallback_replica = Some(node);
                page
            }
        };
        self.cursor = page.next.take();
        Ok(Some(page))
    }
}

impl Page {
    /// The cursor of the first page.
    pub const FIRST: &str = "0";

    /// The number of objects and links on the page.
    pub fn rows(&self) -> usize {
        self.objects.len() + self.lists.iter().map(|list| list.links.len()).sum::<usize>()
    }
}

fn rows<F: FromRedisValue, T>(rows: Vec<Value>, build: impl Fn(F) -> Result<T>) -> Result<Vec<T>> {
    rows.into_iter().map(|row| build(F::from_redis_value(row)?)).collect()
}

/// Parses a row that has `length` fields, and perhaps one more.
fn with_optional_number<F: FromRedisValue>(
    mut fields: Vec<Value>,
    length: usize,
) -> Result<(F, Option<u64>)> {
    let number = if fields.len() > length { fields.pop() } else { None };
    Ok((F::from_redis_value(Value::Array(fields))?, number.map(u64::from_redis_value).transpose()?))
}
