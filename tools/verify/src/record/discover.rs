//! Learns the cluster's shape through one follower, and defines the link types.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;

use super::Options;
use super::commands::words;
use super::keys::Keys;
use super::replies::fields;
use super::resp::Value::{self, Number, Text};
use super::socket::Socket;
use crate::history::{Clock, Lane, LinkType, Node, Setup, Survive};

/// The ids that are located in search of different shards.
const SAMPLE: u64 = 200;

pub async fn discover(options: &Options, clock: Clock, keys: Keys) -> anyhow::Result<Setup> {
    let address = &options.connect;
    let mut socket =
        Socket::open(address).await.with_context(|| format!("no follower answers at {address}"))?;
    let mut nodes = nodes(&mut socket).await?;
    let mut taken = BTreeMap::new();
    nodes.retain(|node| {
        let count = taken.entry(node.region.clone()).or_insert(0);
        *count += u64::from(node.client_address.is_some());
        node.client_address.is_none() || options.followers.is_none_or(|most| *count <= most)
    });
    let survive = match options.survive {
        Some(survive) => survive,
        None => survive(&ask(&mut socket, words!["INFO"]).await?)?,
    };
    for kind in [LinkType::Likes, LinkType::Saved, LinkType::Follows, LinkType::Friend] {
        let inverse = kind.inverse().map(|inverse| words!["INVERSE", inverse.name()]);
        ask(&mut socket, [words!["LINK.DEFINE", kind.name()], inverse.unwrap_or_default()].concat()).await?;
    }
    let (seed, takes_tickets) = (options.seed, options.tickets);
    let mut setup = Setup { began: clock.unix, seed, survive, takes_tickets, nodes, lanes: Vec::new() };
    ensure!(setup.followers().next().is_some(), "TOPOLOGY names no follower");
    setup.lanes = lanes(&mut socket, &setup, keys, options.probed_shards).await?;
    Ok(setup)
}

pub async fn nodes(socket: &mut Socket) -> anyhow::Result<Vec<Node>> {
    fields(&ask(socket, words!["TOPOLOGY"]).await?).iter().map(node).collect()
}

async fn ask(socket: &mut Socket, words: Vec<String>) -> anyhow::Result<Value> {
    socket.send(std::slice::from_ref(&words)).await;
    match socket.receive().await.map_err(|failure| failure.text) {
        Err(text) | Ok(Value::Error(text)) => bail!("`{}` failed: {text}", words.join(" ")),
        Ok(value) => Ok(value),
    }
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

/// One lane from every region to each of some shards, which are taken from all homes in turn.
async fn lanes(socket: &mut Socket, setup: &Setup, keys: Keys, shards: usize) -> anyhow::Result<Vec<Lane>> {
    let regions = setup.regions();
    let mut objects: BTreeMap<(String, u64), Vec<u64>> = BTreeMap::new();
    let ids: Vec<u64> = (0..SAMPLE * 50).map(|index| keys.probe(index)).collect();
    for ids in ids.chunks(SAMPLE as usize) {
        socket.send(&ids.iter().map(|id| words!["LOCATE", id]).collect::<Vec<_>>()).await;
        for &id in ids {
            let reply = socket.receive().await.map_err(|failure| anyhow!(failure.text))?;
            let &[Number(shard), Text(ref home), _] = fields(&reply) else {
                bail!("LOCATE answered {reply:?}")
            };
            objects.entry((home.clone(), shard)).or_default().push(id);
        }
        if objects.values().filter(|ids| ids.len() >= regions.len()).count() >= shards * 2 {
            break;
        }
    }
    objects.retain(|_, ids| ids.len() >= regions.len());
    let rank =
        |(home, shard): &(String, u64)| objects.keys().filter(|key| key.0 == *home && key.1 < *shard).count();
    let in_turn: BTreeSet<_> = objects.keys().map(|key| (rank(key), key)).collect();

    let mut lanes = Vec::new();
    for (turn, (_, key)) in in_turn.into_iter().take(shards).enumerate() {
        for (region, &object) in regions.iter().zip(&objects[key]) {
            let followers: Vec<&Node> = setup.followers().filter(|node| node.region == *region).collect();
            let follower = followers.get(turn % followers.len().max(1)).map(|node| node.name.clone());
            lanes.extend(follower.map(|follower| Lane {
                object,
                shard: key.1,
                home: key.0.clone(),
                follower,
            }));
        }
    }
    Ok(lanes)
}
