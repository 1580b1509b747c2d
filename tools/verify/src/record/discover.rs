//! Prepares a run: finds the cluster's nodes through one follower, defines the link types, and chooses the objects
//! for the [probes](super::probe), which time failovers.

use std::collections::BTreeMap;

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;

use super::Options;
use super::commands::args;
use super::keys::Keys;
use super::probe_choice::choose_probes;
use super::replies::fields;
use super::request::request;
use super::resp::Value::{self, Text};
use super::socket::Socket;
use crate::history::{Clock, LinkType, Node, Setup, Survive};

pub async fn discover(options: &Options, clock: Clock, keys: &mut Keys) -> anyhow::Result<Setup> {
    let address = &options.connect;
    let mut socket =
        Socket::open(address).await.with_context(|| format!("no follower answers at {address}"))?;
    let mut nodes = nodes(&mut socket).await?;
    for region in &options.regions {
        ensure!(nodes.iter().any(|node| node.region == *region), "there is no region '{region}'");
    }
    let is_elsewhere = |node: &mut Node| {
        node.client_address.is_some()
            && !options.regions.is_empty()
            && !options.regions.contains(&node.region)
    };
    let mut unwatched_followers: Vec<_> = nodes.extract_if(.., is_elsewhere).collect();
    if let Some(limit) = options.followers {
        unwatched_followers.extend(split_off_unwatched(&mut nodes, limit as usize));
    }
    let survive = match options.survive {
        Some(survive) => survive,
        None => survive(&request(&mut socket, args!["INFO"]).await?)?,
    };
    for kind in [LinkType::Likes, LinkType::Saved, LinkType::Follows, LinkType::Friend] {
        let inverse = kind.inverse().map(|inverse| args!["INVERSE", inverse.name()]);
        request(&mut socket, [args!["LINK.DEFINE", kind.name()], inverse.unwrap_or_default()].concat())
            .await?;
    }
    for definition in super::purger::definitions()
        .into_iter()
        .chain(liana_isolation::definitions())
        .chain(liana_isolation::Audience::definitions())
    {
        request(&mut socket, definition).await?;
    }
    let count = args!["LINK.SINCE", keys.probe(0), LinkType::Likes.name(), 0, 0];
    keys.has_reverse_reads = request(&mut socket, count).await.is_ok();
    let mut setup = Setup {
        started_at: clock.unix,
        seed: options.seed,
        survive,
        uses_tickets: options.tickets,
        nodes,
        unwatched_followers,
        probes: Vec::new(),
    };
    ensure!(setup.followers().next().is_some(), "TOPOLOGY names no follower");
    setup.probes = choose_probes(&mut socket, &setup, *keys, options).await?;
    Ok(setup)
}

/// Keeps every leader, and `limit` followers of each region. Returns the other followers. Those that are kept are
/// evenly spaced, because neighbours often share a machine or a leader.
fn split_off_unwatched(nodes: &mut Vec<Node>, limit: usize) -> Vec<Node> {
    let mut by_region: BTreeMap<String, Vec<Node>> = BTreeMap::new();
    for node in nodes.extract_if(.., |node| node.client_address.is_some()) {
        by_region.entry(node.region.clone()).or_default().push(node);
    }
    let mut unwatched = Vec::new();
    for followers in by_region.into_values() {
        let count = followers.len();
        for (index, node) in followers.into_iter().enumerate() {
            if index * limit.min(count) % count < limit {
                nodes.push(node);
            } else {
                unwatched.push(node);
            }
        }
    }
    unwatched
}

/// The nodes that the `TOPOLOGY` command lists.
pub async fn nodes(socket: &mut Socket) -> anyhow::Result<Vec<Node>> {
    fields(&request(socket, args!["TOPOLOGY"]).await?).iter().map(node).collect()
}

fn node(row: &Value) -> anyhow::Result<Node> {
    let [Text(name), Text(_), Text(region), client, Text(http)] = fields(row) else {
        bail!("TOPOLOGY has a row of the wrong form: {row:?}");
    };
    let client_address = if let Text(address) = client { Some(address.clone()) } else { None };
    Ok(Node { name: name.clone(), region: region.clone(), client_address, http_address: http.clone() })
}

fn survive(info: &Value) -> anyhow::Result<Survive> {
    let text = if let Text(text) = info { text.as_str() } else { "" };
    let mode = text.lines().find_map(|line| line.strip_prefix("survive:"));
    let mode = mode.context("INFO does not say what the cluster survives; pass --survive")?;
    Survive::from_str(mode.trim(), true).map_err(|error| anyhow!(error))
}
