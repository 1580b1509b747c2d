//! Reads a backup's pages from the leaders themselves, at a limited rate.
//!
//! Every replica gives the same pages. So a page that no leader of the follower's region gives is read through the follower, which
//! knows how to wait for a failover. That also serves a machine that cannot reach the leaders, and leaders of an earlier release.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, Once};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use liana_admin::ConnectArgs;
use liana_client::{Error, Link, LinkType, Object};
use liana_health::Member;
use liana_health::admin::{PAGE_PATH, PageRequest};
use liana_http::survey::NodeClient;
use liana_model::catalog::Catalog;
use liana_model::list::List;
use liana_model::scan::{self, Cursor, ScanError};
use liana_model::{Key, expiry, object};
use liana_security::Credentials;
use tokio::time::{Instant, sleep, sleep_until};

use super::histories::Histories;
use crate::cluster::{Cluster, Page, ReadView, Scan, ScannedList};
use crate::parallel::lock;

const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A leader that has not answered is left alone for this long.
const REST: Duration = Duration::from_secs(30);
/// A shard may be without a replica that answers for this long, as while its only leader restarts.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// This much of an unused allowance is kept, which makes up for the timer's coarseness.
const BURST: Duration = Duration::from_millis(20);
/// What a row counts for besides its data.
const ROW_BYTES: usize = 24;

pub struct Leaders<'c> {
    cluster: &'c Cluster,
    histories: &'c Histories,
    credentials: Credentials,
    /// By name.
    nodes: HashMap<String, Leader>,
    /// A leader's page names types by number. Without the catalog, every page comes through the follower.
    catalog: Option<Catalog>,
    bytes_per_second: u64,
    warning: Once,
}

struct Leader {
    member: Member,
    rests_until: Mutex<Instant>,
    /// When the pages that it has given are paid for.
    paid_at: Mutex<Instant>,
}

/// A scan of one read view.
pub struct LeaderScan<'l> {
    leaders: &'l Leaders<'l>,
    client: NodeClient,
    /// The replicas in the nearest region that may have the view.
    replicas: Vec<&'l Leader>,
    nearest: Option<&'l Leader>,
    through_follower: Scan<'l>,
}

impl<'c> Leaders<'c> {
    /// The views that will be scanned must be open already, so that the catalog has all their types.
    pub async fn find(
        cluster: &'c Cluster,
        connect: &ConnectArgs,
        histories: &'c Histories,
        bytes_per_second: u64,
    ) -> Result<Leaders<'c>> {
        let leader = |member: &Member| {
            let [rests_until, paid_at] = [Instant::now(); 2].map(Mutex::new);
            (member.name.clone(), Leader { member: member.clone(), rests_until, paid_at })
        };
        let nodes = connect.nodes_of(cluster.config().await?.spec())?.members().iter().map(leader).collect();
        let (credentials, warning) = (connect.settings()?.1, Once::new());
        let mut leaders =
            Leaders { cluster, histories, credentials, nodes, catalog: None, bytes_per_second, warning };
        leaders.catalog = leaders.read_catalog().await?;
        Ok(leaders)
    }

    async fn read_catalog(&self) -> Result<Option<Catalog>> {
        let view = self.cluster.open_read_view(self.cluster.shards.end).await?;
        let client = NodeClient::new(self.credentials.clone());
        let mut problem = anyhow!("no leader has the catalog");
        for leader in self.replicas(view).await? {
            match self.ask(&client, leader, view, Cursor::at(Key::CATALOG)).await {
                Ok(page) => {
                    let row = page.items.iter().find(|(key, _)| *key == Key::CATALOG);
                    return Ok(Some(
                        row.map_or_else(Catalog::default, |(_, row)| Catalog::decode(expiry::split(row).1)),
                    ));
                }
                Err(error) => problem = error,
            }
        }
        self.warn(&problem);
        Ok(None)
    }

    pub async fn scan(&self, view: ReadView, from: Cursor) -> Result<LeaderScan<'_>> {
        let mut replicas = self.replicas(view).await?;
        let nearest = replicas.first().copied();
        replicas.retain(|it| nearest.is_some_and(|nearest| it.member.region == nearest.member.region));
        let mut through_follower = self.cluster.scan_view(view);
        through_follower.cursor = Some(from.to_string());
        Ok(LeaderScan {
            leaders: self,
            client: NodeClient::new(self.credentials.clone()),
            replicas,
            nearest,
            through_follower,
        })
    }

    /// The views in an order that keeps every leader busy. A leader's shards tend to have consecutive numbers.
    pub async fn in_turns(&self, views: &[ReadView]) -> Result<Vec<ReadView>> {
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for (&view, replicas) in
            views.iter().zip(try_join_all(views.iter().map(|&it| self.replicas(it))).await?)
        {
            by_leader.entry(replicas.first().map(|it| &it.member.name)).or_default().push(view);
        }
        // Each leader's views are spread evenly, so that one with more of them is not left alone at the end.
        let mut spread = Vec::new();
        for own in by_leader.into_values() {
            spread
                .extend(own.iter().enumerate().map(|(place, &view)| (place * views.len() / own.len(), view)));
        }
        spread.sort_by_key(|&(place, _)| place);
        Ok(spread.into_iter().map(|(_, view)| view).collect())
    }

    async fn replicas(&self, view: ReadView) -> Result<Vec<&Leader>> {
        Ok(self.cluster.replicas(view.shard).await?.iter().filter_map(|name| self.nodes.get(name)).collect())
    }

    async fn ask(
        &self,
        client: &NodeClient,
        leader: &Leader,
        view: ReadView,
        cursor: Cursor,
    ) -> Result<scan::Page> {
        let ReadView { shard, index: read_view, .. } = view;
        let scan = scan::Scan { shard, read_view, cursor, digest: false, purged: false };
        let request =
            PageRequest { cluster: self.cluster.id.clone(), history: self.histories.of(shard), scan };
        let (name, began) = (&leader.member.name, Instant::now());
        loop {
            let reply = client.post_for_bytes(PAGE_TIMEOUT, &leader.member, PAGE_PATH, &request).await;
            let reply = reply.inspect_err(|_| *lock(&leader.rests_until) = Instant::now() + REST);
            match postcard::from_bytes(&reply.map_err(|why| anyhow!("{name}: {why}"))?)? {
                Ok(scan::Page { items, checksum, next }) => {
                    let page = scan::Page::new(items, next);
                    ensure!(page.checksum == checksum, "{name}: a page has been garbled on its way");
                    return Ok(page);
                }
                Err(ScanError::Behind | ScanError::Busy) if began.elapsed() < PAGE_TIMEOUT => {
                    sleep(BURST).await
                }
                Err(_) => bail!("{name} lacks the view of shard {shard}"),
            }
        }
    }

    fn warn(&self, problem: &anyhow::Error) {
        self.warning
            .call_once(|| eprintln!("Reading some rows through the follower, which is slower ({problem:#})"));
    }

    async fn pay(&self, leader: &Leader, page: &Page) {
        let objects = page.objects.iter().map(|(_, object)| object.data.len());
        let links = page.lists.iter().flat_map(|list| &list.links).map(|link| link.data.len());
        let bytes: usize = objects.chain(links).map(|data| ROW_BYTES + data).sum();
        let due = {
            let mut paid_at = lock(&leader.paid_at);
            *paid_at = (*paid_at).max(Instant::now() - BURST)
                + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
            *paid_at
        };
        if due > Instant::now() {
            sleep_until(due).await;
        }
    }
}

impl<'l> LeaderScan<'l> {
    /// Returns `None` at the end of the shard.
    pub async fn next_page(&mut self) -> Result<Option<Page>> {
        let began = Instant::now();
        let (page, leader) = loop {
            if let Some((page, leader)) = self.page_from_leader().await? {
                break (Some(page), Some(leader));
            }
            match self.through_follower.next_page().await {
                Err(error)
                    if error.downcast_ref().is_some_and(Error::is_transient)
                        && began.elapsed() < PATIENCE =>
                {
                    sleep(RETRY_PAUSE).await
                }
                page => break (page?, self.nearest),
            }
        };
        if let Some((page, leader)) = page.as_ref().zip(leader) {
            self.leaders.pay(leader, page).await;
        }
        Ok(page)
    }

    async fn page_from_leader(&mut self) -> Result<Option<(Page, &'l Leader)>> {
        let Some((catalog, cursor)) =
            self.leaders.catalog.as_ref().zip(self.through_follower.cursor.as_ref())
        else {
            return Ok(None);
        };
        let cursor = Cursor::parse(cursor.as_bytes()).context("a cursor is garbled")?;
        let mut problem = None;
        while let Some(place) = self.replicas.iter().position(|it| *lock(&it.rests_until) <= Instant::now()) {
            let leader = self.replicas[place];
            match self.leaders.ask(&self.client, leader, self.through_follower.read_view, cursor).await {
                Ok(page) => {
                    self.through_follower.cursor = page.next.map(|next| next.to_string());
                    return Ok(Some((with_names(page, catalog), leader)));
                }
                Err(error) => problem = Some(error),
            }
            // One that has answered will not get the view later.
            if *lock(&leader.rests_until) <= Instant::now() {
                self.replicas.remove(place);
            }
        }
        problem.inspect(|problem| self.leaders.warn(problem));
        Ok(None)
    }
}

/// Gives the page as a follower would. So it leaves out the lists whose types the catalog lacks, which no client can read.
fn with_names(scan::Page { items, checksum, .. }: scan::Page, catalog: &Catalog) -> Page {
    let checksum = format!("{checksum:032x}");
    let mut page =
        Page { next: None, checksum, objects: Vec::new(), ttls: HashMap::new(), lists: Vec::new() };
    for (key, row) in items.iter().filter(|(key, _)| *key != Key::CATALOG) {
        if key.is_object() {
            let (ttl, state) = expiry::split(row);
            let Some(object::Object { version, kind, data }) = object::Object::decode(state) else {
                continue;
            };
            page.ttls.extend(ttl.map(|ttl| (key.id, ttl)));
            page.objects.push((
                key.id,
                Object { version, kind: String::from_utf8_lossy(kind).into(), data: data.into() },
            ));
        } else if let Some(name) = catalog.name(key.kind) {
            let kind =
                LinkType { name: name.into(), inverse: catalog.inverse_name(key.kind).map(Into::into) };
            let List { version, count, links, .. } = List::decode(row);
            let links =
                links.map(|it| Link { id2: it.position.id2, time: it.position.time, data: it.data.into() });
            page.lists.push(ScannedList { id: key.id, kind, version, count, links: links.collect() });
        }
    }
    page
}
