//! Prepares a run: finds the cluster's nodes through one follower, defines the link types, and chooses the objects
//! for the [probes](super::probe), which time failovers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail, ensure};
use clap::ValueEnum;

use super::Options;
use super::commands::args;
use super::keys::Keys;
use super::replies::fields;
use super::resp::Value::{self, Number, Text};
use super::socket::Socket;
use crate::history::{Clock, LinkType, Node, Probe, Setup, Survive};

/// How many ids are located in one pipeline, while searching for objects in different shards.
const LOCATE_BATCH: usize = 200;
/// The search gives up after locating this many ids.
const MAX_LOCATED_IDS: u64 = 10_000;

/// A shard's home region and its number.
type ShardKey = (String, u64);

pub async fn discover(options: &Options, clock: Clock, keys: Keys) -> anyhow::Result<Setup> {
    let address = &options.connect;
    let mut socket =
        Socket::open(address).await.with_context(|| format!("no follower answers at {address}"))?;
    let mut nodes = nodes(&mut socket).await?;
    if let Some(limit) = options.followers {
        limit_followers_per_region(&mut nodes, limit);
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
    for definition in super::purger::definitions() {
        request(&mut socket, definition).await?;
    }
    let mut setup = Setup {
        started_at: clock.unix,
        seed: options.seed,
        survive,
        uses_tickets: options.tickets,
        nodes,
        probes: Vec::new(),
    };
    ensure!(setup.followers().next().is_some(), "TOPOLOGY names no follower");
    setup.probes = choose_probes(&mut socket, &setup, keys, options.probed_shards).await?;
    Ok(setup)
}

/// Keeps every leader, and the first `limit` followers of each region.
fn limit_followers_per_region(nodes: &mut Vec<Node>, limit: u64) {
    let mut followers_seen = BTreeMap::new();
    nodes.retain(|node| {
        if node.client_address.is_none() {
            return true;
        }
        let count = followers_seen.entry(node.region.clone()).or_insert(0);
        *count += 1;
        *count <= limit
    });
}

/// The nodes that the `TOPOLOGY` command lists.
pub async fn nodes(socket: &mut Socket) -> anyhow::Result<Vec<Node>> {
    fields(&request(socket, args!["TOPOLOGY"]).await?).iter().map(node).collect()
}

/// Sends a command that must succeed.
pub async fn request(socket: &mut Socket, args: Vec<String>) -> anyhow::Result<Value> {
    socket.send(std::slice::from_ref(&args)).await;
    match socket.receive().await.map_err(|failure| failure.text) {
        Err(text) | Ok(Value::Error(text)) => bail!("`{}` failed: {text}", args.join(" ")),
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

/// Finds ids in different shards, until twice `shards` shards have `ids_per_shard` ids each.
async fn locate_objects(
    socket: &mut Socket,
    keys: Keys,
    shards: usize,
    ids_per_shard: usize,
) -> anyhow::Result<BTreeMap<ShardKey, Vec<u64>>> {
    let mut objects: BTreeMap<ShardKey, Vec<u64>> = BTreeMap::new();
    let ids: Vec<u64> = (0..MAX_LOCATED_IDS).map(|index| keys.probe(index)).collect();
    for ids in ids.chunks(LOCATE_BATCH) {
        socket.send(&ids.iter().map(|id| args!["LOCATE", id]).collect::<Vec<_>>()).await;
        for &id in ids {
            let reply = socket.receive().await.map_err(|failure| anyhow!(failure.text))?;
            let &[Number(shard), Text(ref home), _] = fields(&reply) else {
                bail!("LOCATE answered {reply:?}")
            };
            objects.entry((home.clone(), shard)).or_default().push(id);
        }
        if objects.values().filter(|ids| ids.len() >= ids_per_shard).count() >= shards * 2 {
            break;
        }
    }
    objects.retain(|_, ids| ids.len() >= ids_per_shard);
    Ok(objects)
}

/// Chooses `shards` shards, round-robin over their home regions, and gives each a probe from every region.
async fn choose_probes(
    socket: &mut Socket,
    setup: &Setup,
    keys: Keys,
    shards: usize,
) -> anyhow::Result<Vec<Probe>> {
    let regions = setup.regions();
    let objects = locate_objects(socket, keys, shards, regions.len()).await?;
    let rank_in_home =
        |(home, shard): &ShardKey| objects.keys().filter(|key| key.0 == *home && key.1 < *shard).count();
    let round_robin: BTreeSet<_> = objects.keys().map(|key| (rank_in_home(key), key)).collect();

    let mut probes = Vec::new();
    for (index, (_, key)) in round_robin.into_iter().take(shards).enumerate() {
        let (home, shard) = key;
        for (region, &object) in regions.iter().zip(&objects[key]) {
            let followers: Vec<&Node> = setup.followers().filter(|node| node.region == *region).collect();
            if followers.is_empty() {
                continue;
            }
            let follower = followers[index % followers.len()].name.clone();
            probes.push(Probe { object, shard: *shard, home: home.clone(), follower });
        }
    }
    Ok(probes)
}
