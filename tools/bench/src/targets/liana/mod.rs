//! A Liana cluster, whose nodes are discovered through `TOPOLOGY` and measured through `/metrics`.

mod client;
mod fleet;
mod hedger;
mod independent;
mod library;
pub mod protocol;
mod reply_parser;
mod rounds;
mod stock;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, TcpStream};
use std::ops::RangeInclusive;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use liana_client::routing::Routes;
use liana_protocol::resp::{Parsed, ReplyReader};
use liana_security::Credentials;

use super::{ProcessMetrics, Target};
use crate::check::CONVERGENCE;
use crate::graph::{LinkType, Payloads};
use crate::net::call;
use crate::net::resolve;
use client::{ClientOptions, LianaClient};
pub use fleet::{Fleet, Shape};
pub use stock::{Requests, StockCluster};

struct Node {
    name: String,
    region: String,
    client: Option<String>,
    http: String,
}

type Slots = Vec<(String, RangeInclusive<u16>)>;

pub struct Liana {
    seed: SocketAddr,
    nodes: Vec<Node>,
    regions: Vec<String>,
    /// The slots of each region's followers.
    slots: BTreeMap<String, Slots>,
    /// The followers in each region's cells.
    cells: BTreeMap<String, Vec<Vec<String>>>,
    read_connections: usize,
    /// Whether each read and write goes to the follower that owns its id.
    pub routed: bool,
    /// Whether a routing client does without tickets.
    pub in_order: bool,
    /// Whether a client with tickets hedges its reads.
    pub hedges: bool,
    /// Whether the clients load the graph, and so need several connections for writes.
    pub is_loading: bool,
    /// Whether the servers' metrics are read.
    pub reads_metrics: bool,
}

impl Liana {
    /// Asks the follower at `seed` for the cluster's nodes. If `regions` is empty, every region with a follower is
    /// used.
    pub fn discover(seed: SocketAddr, regions: &[String], read_connections: usize) -> anyhow::Result<Liana> {
        let nodes = call(seed, &["TOPOLOGY"], parse_topology)?;
        let served: BTreeSet<_> = nodes.iter().filter(|n| n.client.is_some()).map(|n| &n.region).collect();
        for region in regions {
            ensure!(served.contains(region), "the cluster has no follower in {region}, only in {served:?}");
        }
        let wanted = |region: &&String| regions.is_empty() || regions.contains(region);
        let regions: Vec<_> = served.into_iter().filter(wanted).cloned().collect();
        ensure!(!regions.is_empty(), "the cluster has no followers");
        let slots =
            |region: &String| Ok((region.clone(), call(seed, &["CLUSTER", "SLOTS", region], parse_slots)?));
        let slots = regions.iter().map(slots).collect::<anyhow::Result<_>>()?;
        let has_cells = call(seed, &["INFO"], text)?.contains("\ncells:");
        let cells = |region: &String| {
            let cells = has_cells.then(|| call(seed, &["CLUSTER", "CELLS", region], parse_cells));
            Ok((region.clone(), cells.transpose()?.unwrap_or_default()))
        };
        let cells = regions.iter().map(cells).collect::<anyhow::Result<_>>()?;
        Ok(Liana {
            seed,
            cells,
            nodes,
            regions,
            slots,
            read_connections,
            routed: false,
            in_order: false,
            hedges: true,
            is_loading: false,
            reads_metrics: true,
        })
    }

    pub fn followers(&self, region: &str) -> anyhow::Result<Vec<SocketAddr>> {
        let here = self.nodes.iter().filter(|node| node.region == region);
        here.filter_map(|node| node.client.as_deref()).map(resolve).collect::<Result<_, _>>()
    }

    /// The routes to the region's [followers](Liana::followers).
    fn routes(&self, region: &str) -> Routes {
        let here = self.nodes.iter().filter(|node| node.region == region && node.client.is_some());
        let names: Vec<_> = here.map(|node| node.name.as_str()).collect();
        Routes::new(&names, &self.slots[region]).in_cells(&self.cells[region])
    }

    /// The metrics of those nodes.
    fn sample_of(&self, is_wanted: impl Fn(&Node) -> bool) -> BTreeMap<String, Option<ProcessMetrics>> {
        let nodes = self.nodes.iter().filter(|node| self.reads_metrics && is_wanted(node));
        // Nodes that share an HTTP address are one process.
        let processes: BTreeMap<_, _> = nodes.map(|node| (&node.http, node)).collect();
        thread::scope(|scope| {
            let scrapes: Vec<_> =
                processes.values().map(|node| (node, scope.spawn(|| scrape(node)))).collect();
            scrapes
                .into_iter()
                .map(|(node, scrape)| (node.name.clone(), scrape.join().ok().flatten()))
                .collect()
        })
    }
}

impl Target for Liana {
    type Client<'a> = LianaClient<'a>;
    const CONSISTENT: bool = true;

    fn regions(&self) -> Vec<String> {
        self.regions.clone()
    }

    fn prepare(&self) -> anyhow::Result<()> {
        LinkType::FORWARD.iter().try_for_each(|link_type| {
            let mut words = vec!["LINK.DEFINE", link_type.name()];
            words.extend(link_type.inverse().into_iter().flat_map(|inverse| ["INVERSE", inverse.name()]));
            call(self.seed, &words, |reply| reply.line().map(drop))
        })
    }

    fn settle(&self) -> anyhow::Result<()> {
        thread::sleep(CONVERGENCE);
        Ok(())
    }

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<LianaClient<'a>> {
        let routes = self.routed.then(|| self.routes(region));
        // Loading uses tickets, as `liana import` does. With replies in order, every write would take as long as the
        // slowest.
        let takes_tickets = (self.routed || self.is_loading) && !self.in_order;
        let options = ClientOptions {
            read_connections: self.read_connections,
            takes_tickets,
            hedges: takes_tickets && self.hedges && !self.is_loading,
            is_loading: self.is_loading,
        };
        LianaClient::connect(&self.followers(region)?, routes, options, payloads)
    }

    fn sample(&self) -> BTreeMap<String, Option<ProcessMetrics>> {
        self.sample_of(|_| true)
    }
}

fn text(reply: &mut ReplyReader) -> Parsed<String> {
    reply.bulk().map(|bytes| String::from_utf8_lossy(bytes).into_owned())
}

fn parse_slots(reply: &mut ReplyReader) -> Parsed<Slots> {
    let rows = (0..reply.array()?).map(|_| {
        reply.array_of(3)?;
        let slots = reply.integer()? as u16..=reply.integer()? as u16;
        reply.array_of(3)?;
        let (_host, _port) = (reply.bulk()?, reply.integer()?);
        Ok((text(reply)?, slots))
    });
    rows.collect()
}

fn parse_cells(reply: &mut ReplyReader) -> Parsed<Vec<Vec<String>>> {
    (0..reply.array()?).map(|_| (0..reply.array()?).map(|_| text(reply)).collect()).collect()
}

fn parse_topology(reply: &mut ReplyReader) -> Parsed<Vec<Node>> {
    let nodes = (0..reply.array()?).map(|_| {
        reply.array_of(5)?;
        let (name, _role, region) = (text(reply)?, text(reply)?, text(reply)?);
        let client = if reply.nil()? { None } else { Some(text(reply)?) };
        Ok(Node { name, region, client, http: text(reply)? })
    });
    nodes.collect()
}

fn scrape(node: &Node) -> Option<ProcessMetrics> {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let socket = TcpStream::connect_timeout(&resolve(&node.http).ok()?, TIMEOUT).ok()?;
    socket.set_read_timeout(Some(TIMEOUT)).ok()?;
    let text = Credentials::from_environment().ok()?.get(socket, "/metrics").ok()?;
    let own_region = format!("\"{}\"", node.region);
    let counter = |name, label| total(&text, name, label).unwrap_or(0.0);
    let sent = |to| counter("liana_peer_sent_bytes_total", to);
    Some(ProcessMetrics {
        region: node.region.clone(),
        cpu_seconds: total(&text, "process_cpu_seconds_total", "")?,
        hits: counter("liana_reads_total", "\"hit\""),
        misses: counter("liana_reads_total", "\"miss\""),
        fills: counter("liana_fills_total", ""),
        store_reads: counter("liana_store_reads_total", ""),
        changes: counter("liana_changes_total", ""),
        watermarks: counter("liana_watermarks_total", ""),
        streamed_bytes: if node.client.is_none() { sent(&own_region) } else { 0.0 },
        exported_bytes: sent("") - sent(&own_region),
        peer_connections: counter("liana_peer_connections", ""),
        resident_bytes: counter("process_resident_memory_bytes", ""),
        cache_bytes: counter("liana_cache_bytes", ""),
        cache_entries: counter("liana_cache_entries", ""),
    })
}

/// The sum of a metric's series whose labels contain `label`.
fn total(metrics: &str, name: &str, label: &str) -> Option<f64> {
    let series = metrics.lines().filter_map(|line| line.strip_prefix(name));
    let series = series.filter(|rest| rest.starts_with([' ', '{']) && rest.contains(label));
    series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|sum, value| sum + value)
}
