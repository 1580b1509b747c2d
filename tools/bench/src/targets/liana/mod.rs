//! A Liana cluster, found through `TOPOLOGY` and watched through `/metrics`.

mod client;
mod hedger;
mod inbox;
pub mod protocol;
mod rounds;
mod stock;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, TcpStream};
use std::ops::RangeInclusive;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use liana_client::routing::Routes;
use liana_security::Credentials;

use super::{Process, Target};
use crate::check::CONVERGENCE;
use crate::graph::{LinkType, Payloads};
use crate::net::resolve;
use crate::net::resp::{self, Parsed, Reader};
use client::{LianaClient, Manner};
pub use stock::{Requests, StockCluster};

struct Node {
    name: String,
    region: String,
    client: Option<String>,
    http: String,
}

type Slots = Vec<(String, RangeInclusive<u16>)>;

pub struct Liana {
    entry: SocketAddr,
    nodes: Vec<Node>,
    regions: Vec<String>,
    /// For each of those, its followers' slots.
    slots: BTreeMap<String, Slots>,
    read_connections: usize,
    /// Whether each read and write goes to the follower that owns its id.
    pub routed: bool,
    /// Whether it takes no tickets, even so.
    pub in_order: bool,
    /// Whether it hedges its reads, if it takes tickets.
    pub hedges: bool,
    /// Whether it loads the graph, and so needs more room for writes than one connection has.
    pub is_loading: bool,
    /// Whether the servers' metrics are read.
    pub watched: bool,
}

impl Liana {
    /// Asks the follower at `entry` for the others. No `regions` means all that have a follower.
    pub fn discover(entry: SocketAddr, regions: &[String], read_connections: usize) -> anyhow::Result<Liana> {
        let nodes = resp::call(entry, &["TOPOLOGY"], parse_topology)?;
        let served: BTreeSet<_> = nodes.iter().filter(|n| n.client.is_some()).map(|n| &n.region).collect();
        for region in regions {
            ensure!(served.contains(region), "the cluster has no follower in {region}, only in {served:?}");
        }
        let wanted = |region: &&String| regions.is_empty() || regions.contains(region);
        let regions: Vec<_> = served.into_iter().filter(wanted).cloned().collect();
        ensure!(!regions.is_empty(), "the cluster has no followers");
        let slots = |region: &String| {
            Ok((region.clone(), resp::call(entry, &["CLUSTER", "SLOTS", region], parse_slots)?))
        };
        let slots = regions.iter().map(slots).collect::<anyhow::Result<_>>()?;
        Ok(Liana {
            entry,
            nodes,
            regions,
            slots,
            read_connections,
            routed: false,
            in_order: false,
            hedges: true,
            is_loading: false,
            watched: true,
        })
    }

    pub fn followers(&self, region: &str) -> anyhow::Result<Vec<SocketAddr>> {
        let here = self.nodes.iter().filter(|node| node.region == region);
        here.filter_map(|node| node.client.as_deref()).map(resolve).collect::<Result<_, _>>()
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
            resp::call(self.entry, &words, |reply| reply.line().map(drop))
        })
    }

    fn settle(&self) -> anyhow::Result<()> {
        thread::sleep(CONVERGENCE);
        Ok(())
    }

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<LianaClient<'a>> {
        let here = self.nodes.iter().filter(|node| node.region == region && node.client.is_some());
        let names: Vec<_> = here.map(|node| node.name.as_str()).collect();
        let routes = self.routed.then(|| Routes::new(&names, &self.slots[region]));
        // A load takes them as `liana import` does. In order, every write would take as long as the slowest.
        let takes_tickets = (self.routed || self.is_loading) && !self.in_order;
        let manner = Manner {
            read_connections: self.read_connections,
            takes_tickets,
            hedges: takes_tickets && self.hedges && !self.is_loading,
            is_loading: self.is_loading,
        };
        LianaClient::connect(&self.followers(region)?, routes, manner, payloads)
    }

    fn sample(&self) -> BTreeMap<String, Option<Process>> {
        // Nodes that share an HTTP address are one process.
        let watched = self.nodes.iter().filter(|_| self.watched);
        let processes: BTreeMap<_, _> = watched.map(|node| (&node.http, node)).collect();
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

fn text(reply: &mut Reader) -> Parsed<String> {
    reply.bulk().map(|bytes| String::from_utf8_lossy(bytes).into_owned())
}

fn parse_slots(reply: &mut Reader) -> Parsed<Slots> {
    let rows = (0..reply.array()?).map(|_| {
        reply.array_of(3)?;
        let slots = reply.integer()? as u16..=reply.integer()? as u16;
        reply.array_of(3)?;
        let (_host, _port) = (reply.bulk()?, reply.integer()?);
        Ok((text(reply)?, slots))
    });
    rows.collect()
}

fn parse_topology(reply: &mut Reader) -> Parsed<Vec<Node>> {
    let nodes = (0..reply.array()?).map(|_| {
        reply.array_of(5)?;
        let (name, _role, region) = (text(reply)?, text(reply)?, text(reply)?);
        let client = if reply.nil()? { None } else { Some(text(reply)?) };
        Ok(Node { name, region, client, http: text(reply)? })
    });
    nodes.collect()
}

fn scrape(node: &Node) -> Option<Process> {
    const PATIENCE: Duration = Duration::from_secs(2);
    let socket = TcpStream::connect_timeout(&resolve(&node.http).ok()?, PATIENCE).ok()?;
    socket.set_read_timeout(Some(PATIENCE)).ok()?;
    let text = Credentials::from_environment().ok()?.get(socket, "/metrics").ok()?;
    let at_home = format!("\"{}\"", node.region);
    let counter = |name, label| total(&text, name, label).unwrap_or(0.0);
    let sent = |to| counter("liana_peer_sent_bytes_total", to);
    Some(Process {
        region: node.region.clone(),
        cpu_seconds: total(&text, "process_cpu_seconds_total", "")?,
        hits: counter("liana_reads_total", "\"hit\""),
        misses: counter("liana_reads_total", "\"miss\""),
        fills: counter("liana_fills_total", ""),
        store_reads: counter("liana_store_reads_total", ""),
        changes: counter("liana_changes_total", ""),
        watermarks: counter("liana_watermarks_total", ""),
        streamed_bytes: if node.client.is_none() { sent(&at_home) } else { 0.0 },
        exported_bytes: sent("") - sent(&at_home),
        links: counter("liana_peer_connections", ""),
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
