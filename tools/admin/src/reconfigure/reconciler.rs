//! Moves a cluster from config to config until every shard is where the desired state puts it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use liana_client::{Client, Error};
use liana_health::name_shards;
use liana_model::ShardId;
use liana_model::cluster::{Arrival, Edit, LogPosition, Topology};
use redis::{Value, cmd};
use tokio::time::sleep;

/// A probe of a shard without a majority takes as long as the client retries, so many must overlap.
const CONCURRENT_PROBES: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A committed config reaches the follower within this many polls.
const MAX_POLLS_FOR_CONFIG: usize = 100;
/// The time that followers get to switch to a new replica before the old replica is deleted.
const SWITCHOVER_DELAY: Duration = Duration::from_millis(600);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Reads and replaces the cluster config through one follower.
pub struct Reconciler<'a> {
    client: &'a Client,
    /// The cluster is known to have reached this epoch, although the follower may not have heard of it yet.
    known_epoch: u64,
    /// The shards that have been found without a working majority.
    stalled: BTreeSet<ShardId>,
}

impl<'a> Reconciler<'a> {
    pub fn new(client: &'a Client) -> Reconciler<'a> {
        Reconciler { client, known_epoch: 0, stalled: BTreeSet::new() }
    }

    /// Returns a config that is at least as new as the last one proposed.
    pub async fn fetch(&self) -> Result<Topology> {
        for _ in 0..MAX_POLLS_FOR_CONFIG {
            let config = Topology::decode(&self.client.call::<Vec<u8>>(&cmd("CONFIG.GET")).await?)?;
            if config.epoch() >= self.known_epoch {
                return Ok(config);
            }
            sleep(POLL_INTERVAL).await;
        }
        bail!("the follower has not received the cluster config of epoch {}", self.known_epoch)
    }

    /// Returns the config of a follower that is in touch with the catalog, which must have a working majority.
    pub async fn fetch_latest(&mut self) -> Result<Topology> {
        let catalog = self.fetch().await?.catalog_shard();
        let probe = cmd("SHARD.ARRIVED").arg(catalog).arg(0).take();
        let latest: Vec<u8> = match self.client.call_after(&probe, &cmd("CONFIG.GET")).await {
            Err(error) if error.is_transient() => return Err(error).context(NoMajority(vec![catalog])),
            reply => reply?,
        };
        let latest = Topology::decode(&latest)?;
        self.known_epoch = self.known_epoch.max(latest.epoch());
        Ok(latest)
    }

    /// Applies the edits, retrying if another operator changes the config meanwhile, and returns the result.
    pub async fn record(&mut self, edits: &[Edit]) -> Result<Topology> {
        loop {
            let current = self.fetch().await?;
            match current.edited(edits)? {
                Some(next) => self.propose(&next).await?,
                None => return Ok(current),
            }
        }
    }

    /// Afterwards the cluster has a config with the epoch of `next`: either `next`, or another operator's.
    pub async fn propose(&mut self, next: &Topology) -> Result<()> {
        match self.client.call::<Value>(cmd("CONFIG.SET").arg(next.encode())).await {
            Ok(_) | Err(Error::Conflict(_)) => self.known_epoch = next.epoch(),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Returns the shard's log position if its Raft group has the members that `config` gives it. The probe is a
    /// write, so success also proves that the shard has a working majority.
    async fn probe(&self, shard: ShardId, config: &Topology) -> Result<Option<LogPosition>> {
        let reply = self.client.call(cmd("SHARD.ARRIVED").arg(shard).arg(config.epoch())).await;
        let (index, term, _): (u64, u64, Value) = match reply {
            Err(error @ (Error::Invalid(_) | Error::NoPermission(_))) => return Err(error.into()),
            reply => reply.with_context(|| NoMajority(vec![shard]))?,
        };
        if index == 0 { Ok(None) } else { Ok(Some(LogPosition { term, index })) }
    }

    /// Probes these shards, and leaves those without a working majority out of further steps. Fails if that is all of them.
    pub async fn find_stalled(&mut self, shards: Vec<ShardId>, config: &Topology) -> Result<()> {
        let probes = stream::iter(&shards).map(async |&shard| (shard, self.probe(shard, config).await));
        let outcomes: Vec<_> = probes.buffer_unordered(CONCURRENT_PROBES).collect().await;
        self.stalled.clear();
        for (shard, outcome) in outcomes {
            self.unless_stalled(shard, outcome)?;
        }
        if !self.stalled.is_empty() {
            let reason = NoMajority(Vec::from_iter(self.stalled.iter().copied()));
            ensure!(self.stalled.len() < shards.len(), reason);
            eprintln!("warning: {reason}. The other shards go ahead");
        }
        Ok(())
    }

    fn unless_stalled<T>(&mut self, shard: ShardId, outcome: Result<Option<T>>) -> Result<Option<T>> {
        if outcome.as_ref().is_err_and(|error| error.is::<NoMajority>()) {
            self.stalled.insert(shard);
            return Ok(None);
        }
        outcome
    }

    /// Moves up to `at_once` shards at a time, and returns the config in which every shard is where it should be.
    /// Before a step removes a leader, which then stops, `before_removal` is given the config that this leader must record.
    pub async fn move_shards(
        &mut self,
        at_once: usize,
        before_removal: impl AsyncFn(&Topology) -> Result<()>,
    ) -> Result<Topology> {
        let mut printed_at = Instant::now();
        let mut moved = 0;
        loop {
            let config = self.fetch().await?;
            let arrivals = self.arrivals(&config).await?;
            if let Some(next) = config.next_step_without(&self.stalled, &arrivals, at_once) {
                if !arrivals.is_empty() {
                    sleep(SWITCHOVER_DELAY).await;
                }
                if next.changes().removed != config.changes().removed {
                    before_removal(&config).await?;
                }
                self.propose(&next).await?;
                moved += arrivals.len();
                println!(
                    "{moved} moved, {} moving, {} to go",
                    next.moving().count(),
                    next.wanted_moves().len()
                );
                printed_at = Instant::now();
            } else if config.moving().all(|shard| self.stalled.contains(&shard)) {
                let left: BTreeSet<_> =
                    config.moving().chain(config.wanted_moves().into_iter().map(|it| it.0)).collect();
                if left.is_empty() {
                    return Ok(config);
                }
                self.find_stalled(Vec::from_iter(left), &config).await?;
            } else if printed_at.elapsed() > PROGRESS_INTERVAL {
                println!("{}", describe_wait(&config));
                printed_at = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Finds the moving shards that have finished their membership change.
    async fn arrivals(&mut self, config: &Topology) -> Result<BTreeMap<ShardId, Arrival>> {
        let moving = config.moving().filter(|shard| !self.stalled.contains(shard));
        let outcomes = join_all(moving.map(async |shard| (shard, self.arrival(shard, config).await))).await;
        let mut arrivals = BTreeMap::new();
        for (shard, outcome) in outcomes {
            arrivals.extend(self.unless_stalled(shard, outcome)?.map(|arrival| (shard, arrival)));
        }
        Ok(arrivals)
    }

    async fn arrival(&self, shard: ShardId, config: &Topology) -> Result<Option<Arrival>> {
        let Some(entry) = self.probe(shard, config).await? else { return Ok(None) };
        // Reserving no ids changes nothing, and gives the shard's version.
        let reply = self.client.call(cmd("SHARD.RESERVE").arg(shard).arg(0)).await;
        let (_, version, _): (u64, u64, Value) = reply.with_context(|| NoMajority(vec![shard]))?;
        Ok(Some(Arrival { entry, version }))
    }
}

#[derive(Debug)]
struct NoMajority(Vec<ShardId>);

impl fmt::Display for NoMajority {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{} cannot be changed without a working majority; see liana status",
            name_shards(&self.0)
        )
    }
}

fn describe_wait(config: &Topology) -> String {
    let shards = config.moving().map(|shard| shard.to_string()).collect::<Vec<_>>().join(", ");
    let joining = |shard| {
        config.group(shard).replicas().filter(move |node| !config.placement(shard).from.contains(node))
    };
    let nodes: BTreeSet<_> = config.moving().flat_map(joining).map(|node| &*config.node(node).name).collect();
    if nodes.is_empty() {
        format!("Shards {shards} are waiting for their new voters to catch up.")
    } else {
        format!("Shards {shards} are waiting for {} to start and catch up.", Vec::from_iter(nodes).join(", "))
    }
}
