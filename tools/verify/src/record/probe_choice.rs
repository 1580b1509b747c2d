//! Chooses the shards that the [probes](super::probe) write to, and the followers through which they write.
//!
//! A few shards are probed from every region. A fault in a large cluster would miss the primaries of all of those, so
//! each leader that holds primaries also has one of its shards probed. The faults need not be known beforehand.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{anyhow, bail};
use tokio::time::{Instant, sleep};

use super::Options;
use super::commands::args;
use super::keys::Keys;
use super::replies::fields;
use super::request::shard_count;
use super::resp::Value::{Number, Text};
use super::socket::Socket;
use crate::history::{Node, Probe, Setup};

/// How many ids are located in one pipeline.
const LOCATE_BATCH: usize = 1000;
/// How long a follower may take to learn the primaries of all shards.
const PRIMARIES_KNOWN_WITHIN: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// With probes from two regions, one of them is outside any lost region.
const REGIONS_FOR_A_LEADER: usize = 2;

/// What `LOCATE` has shown of a shard.
struct Shard {
    number: u64,
    home: String,
    primary: Option<String>,
    /// Ids on the shard that no other client writes.
    objects: Vec<u64>,
}

pub async fn choose_probes(
    socket: &mut Socket,
    setup: &Setup,
    keys: Keys,
    options: &Options,
) -> anyhow::Result<Vec<Probe>> {
    let mut shards = find_objects(socket, keys, setup.regions().len()).await?;
    find_primaries(socket, &mut shards).await?;
    let probes = choose(&shards, setup, options.probed_shards, options.shards_per_leader);

    let probed: BTreeSet<_> = probes.iter().map(|probe| probe.shard).collect();
    let covered: BTreeSet<_> = probes.iter().filter_map(|probe| probe.primary.as_ref()).collect();
    let leaders: BTreeSet<_> = shards.iter().filter_map(|shard| shard.primary.as_ref()).collect();
    let (probed, covered, leaders) = (probed.len(), covered.len(), leaders.len());
    eprintln!("probing {probed} shards, on {covered} of the {leaders} leaders that hold primaries");
    let unknown = shards.iter().filter(|shard| shard.primary.is_none()).count();
    if unknown > 0 {
        eprintln!(
            "warning: the follower knows no primary for {unknown} shards, so some leaders may not be covered"
        );
    }
    Ok(probes)
}

/// Returns the shard of each id.
async fn locate(socket: &mut Socket, ids: &[u64]) -> anyhow::Result<Vec<Shard>> {
    socket.send(&ids.iter().map(|id| args!["LOCATE", id]).collect::<Vec<_>>()).await;
    let mut shards = Vec::new();
    for &id in ids {
        let reply = socket.receive().await.map_err(|failure| anyhow!(failure.text))?;
        let [Number(number), Text(home), primary] = fields(&reply) else {
            bail!("LOCATE answered {reply:?}")
        };
        let primary = if let Text(name) = primary { Some(name.clone()) } else { None };
        shards.push(Shard { number: *number, home: home.clone(), primary, objects: vec![id] });
    }
    Ok(shards)
}

/// Locates ids until every shard has `wanted` of them. If the ids run out first, the shards with fewer are left out.
async fn find_objects(socket: &mut Socket, keys: Keys, wanted: usize) -> anyhow::Result<Vec<Shard>> {
    let count = shard_count(socket).await?;
    let mut shards: BTreeMap<u64, Shard> = BTreeMap::new();
    let ids: Vec<u64> = (0..Keys::PROBE_IDS).map(|index| keys.probe(index)).collect();
    for ids in ids.chunks(LOCATE_BATCH) {
        for found in locate(socket, ids).await? {
            let id = found.objects[0];
            shards.entry(found.number).and_modify(|shard| shard.objects.push(id)).or_insert(found);
        }
        if shards.values().filter(|shard| shard.objects.len() >= wanted).count() >= count {
            break;
        }
    }
    Ok(shards.into_values().filter(|shard| shard.objects.len() >= wanted).collect())
}

/// In a cluster with many shards, a follower learns of a shard's primary only once a command has needed that shard. So
/// this reads an object of each such shard before it asks again.
async fn find_primaries(socket: &mut Socket, shards: &mut [Shard]) -> anyhow::Result<()> {
    let deadline = Instant::now() + PRIMARIES_KNOWN_WITHIN;
    while shards.iter().any(|shard| shard.primary.is_none()) && Instant::now() < deadline {
        let mut unknown: Vec<&mut Shard> =
            shards.iter_mut().filter(|shard| shard.primary.is_none()).collect();
        for batch in unknown.chunks_mut(LOCATE_BATCH) {
            let ids: Vec<u64> = batch.iter().map(|shard| shard.objects[0]).collect();
            socket.send(&ids.iter().map(|id| args!["OBJ.GET", id]).collect::<Vec<_>>()).await;
            for _ in &ids {
                socket.receive().await.map_err(|failure| anyhow!(failure.text))?;
            }
            for (shard, found) in batch.iter_mut().zip(locate(socket, &ids).await?) {
                shard.primary = found.primary;
            }
        }
        sleep(RETRY_PAUSE).await;
    }
    Ok(())
}

/// Takes the shards round-robin over their home regions. The first `from_every_region` of them are probed from every
/// region, and a later one only if its leader has fewer than `per_leader` probed shards.
fn choose(shards: &[Shard], setup: &Setup, from_every_region: usize, per_leader: usize) -> Vec<Probe> {
    let mut seen_in_home: BTreeMap<&str, usize> = BTreeMap::new();
    let mut round_robin = BTreeMap::new();
    for shard in shards {
        let rank = seen_in_home.entry(&shard.home).or_default();
        round_robin.insert((*rank, &shard.home), shard);
        *rank += 1;
    }

    let regions = setup.regions();
    let mut followers = FollowerRotation::new(setup);
    let mut probed_on_leader: BTreeMap<&Option<String>, usize> = BTreeMap::new();
    let mut probes = Vec::new();
    for (index, shard) in round_robin.into_values().enumerate() {
        let is_for_leader = index >= from_every_region;
        let probed = probed_on_leader.entry(&shard.primary).or_default();
        if is_for_leader && (shard.primary.is_none() || *probed >= per_leader) {
            continue;
        }
        *probed += 1;
        let wanted = if is_for_leader { REGIONS_FOR_A_LEADER } else { regions.len() };
        let first_region = probes.len() / REGIONS_FOR_A_LEADER;
        let in_turn = regions.iter().cycle().skip(first_region).take(regions.len());
        let chosen = in_turn.filter_map(|region| followers.next_in(region)).take(wanted);
        probes.extend(chosen.zip(&shard.objects).map(|(follower, &object)| Probe {
            object,
            shard: shard.number,
            home: shard.home.clone(),
            primary: shard.primary.clone(),
            follower: follower.name.clone(),
            is_for_leader,
        }));
    }
    probes
}

/// Hands out each region's followers in turn.
struct FollowerRotation<'s>(BTreeMap<&'s str, Vec<&'s Node>>);

impl<'s> FollowerRotation<'s> {
    fn new(setup: &'s Setup) -> Self {
        let mut by_region: BTreeMap<&str, Vec<&Node>> = BTreeMap::new();
        for node in setup.followers() {
            by_region.entry(&node.region).or_default().push(node);
        }
        Self(by_region)
    }

    fn next_in(&mut self, region: &str) -> Option<&'s Node> {
        let followers = self.0.get_mut(region)?;
        followers.rotate_left(1);
        followers.last().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Survive;

    const REGIONS: [&str; 5] = ["a", "b", "c", "d", "e"];

    /// Each region has four followers, and forty leaders with five primaries each.
    fn large_cluster() -> (Vec<Shard>, Setup) {
        let shard = |number: u64| {
            let home = REGIONS[number as usize % 5];
            let primary = Some(format!("{home}-leader-{}", number / 25));
            Shard { number, home: home.into(), primary, objects: (number * 5..).take(5).collect() }
        };
        let follower = |index: usize| Node {
            name: format!("{}-follower-{}", REGIONS[index % 5], index / 5),
            region: REGIONS[index % 5].into(),
            client_address: Some(String::new()),
            http_address: String::new(),
        };
        let setup = Setup {
            started_at: 0,
            seed: 0,
            survive: Survive::Region,
            uses_tickets: false,
            nodes: (0..20).map(follower).collect(),
            unwatched_followers: Vec::new(),
            probes: Vec::new(),
        };
        ((0..1000).map(shard).collect(), setup)
    }

    #[test]
    fn every_leader_with_primaries_is_probed_from_two_regions_or_more() {
        let (shards, setup) = large_cluster();
        let probes = choose(&shards, &setup, 10, 1);
        for leader in shards.iter().map(|shard| &shard.primary) {
            let of_leader = probes.iter().filter(|probe| probe.primary == *leader);
            let regions: BTreeSet<_> = of_leader.map(|probe| &probe.follower[..1]).collect();
            assert!(regions.len() >= 2, "{leader:?} is probed from {regions:?}");
        }
        // The ten shards that are probed from every region lie on five of the 200 leaders.
        assert_eq!(probes.len(), 10 * 5 + 195 * 2);
        for follower in setup.followers() {
            let share = probes.iter().filter(|probe| probe.follower == follower.name).count();
            assert_eq!(share, probes.len() / 20);
        }
    }
}
