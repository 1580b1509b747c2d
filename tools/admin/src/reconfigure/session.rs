//! Reads and replaces the cluster config through a follower, and drives a [`Reconciler`] until every shard is in its place.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use liana_client::{Client, Error};
use liana_controller::Reconciler;
use liana_health::name_shards;
use liana_model::cluster::{Arrival, LogPosition, Topology};
use liana_model::format::Format;
use liana_model::{Millis, ShardId};
use liana_protocol::resp::config_digest;
use redis::{Value, cmd};
use tokio::time::sleep;

/// A probe of a shard without a majority takes as long as the client retries, so many must overlap.
const CONCURRENT_PROBES: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A committed config reaches the follower within this many polls.
const MAX_POLLS_FOR_CONFIG: usize = 100;
/// The controller knows which leaders answer, so it is left this long to take a step before the command does.
const CONTROLLERS_TURN: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Reads and replaces the cluster config through one follower.
pub struct Session<'a> {
    client: &'a Client,
    /// The cluster is known to have reached this epoch, although the follower may not have heard of it yet.
    known_epoch: u64,
    /// The shards that have been found without a working majority.
    stalled: BTreeSet<ShardId>,
}

impl<'a> Session<'a> {
    pub fn new(client: &'a Client) -> Session<'a> {
        Session { client, known_epoch: 0, stalled: BTreeSet::new() }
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

    /// Replaces the config by what `change` makes of it, and returns the result. If somebody else changes the config meanwhile,
    /// `change` is given theirs, so that it undoes nothing, and its checks hold for the config that is replaced.
    pub async fn record(
        &mut self,
        change: impl Fn(&Topology) -> Result<Option<Topology>>,
    ) -> Result<Topology> {
        loop {
            let current = self.fetch().await?;
            match change(&current)? {
                Some(next) if self.propose(&current, &next).await? => return Ok(next),
                Some(_) => {}
                None => return Ok(current),
            }
        }
    }

    /// Afterwards the cluster has a config with the epoch of `next`: either `next`, or somebody else's. Returns true if it is
    /// known to be `next`.
    pub async fn propose(&mut self, edited: &Topology, next: &Topology) -> Result<bool> {
        let command = cmd("CONFIG.SET").arg(next.encode()).take();
        let mut signed = command.clone();
        if edited.format() >= Format::BOUNDED {
            signed.arg(&config_digest(edited)[..]);
        }
        let is_accepted = match self.client.call_signing::<Value>(&command, &signed).await {
            Ok(_) => true,
            Err(Error::Conflict(_)) => false,
            Err(error) => return Err(error.into()),
        };
        self.known_epoch = next.epoch();
        Ok(is_accepted)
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
        awaits_new_leaders: bool,
        before_removal: impl AsyncFn(&Topology) -> Result<()>,
    ) -> Result<Topology> {
        let began = Instant::now();
        let mut reconciler = Reconciler::new(Arc::new(self.fetch().await?));
        let mut progress = Progress { moved: 0, changed_at: began, printed_at: began };
        loop {
            let config = Arc::new(self.fetch().await?);
            progress.note(reconciler.config(), &config);
            reconciler.adopt(config.clone());
            let is_own_turn = progress.changed_at.elapsed() > CONTROLLERS_TURN;
            if is_own_turn {
                self.find_arrivals(&mut reconciler, began).await?;
            }
            reconciler.set_stalled(self.stalled.clone());
            if let Some(next) = reconciler.next_step(at_once, began.elapsed().as_millis() as Millis) {
                if is_own_turn {
                    self.propose(&config, &next).await?;
                }
            } else if config.moving().any(|shard| !self.stalled.contains(&shard)) {
                progress.remind(|| describe_wait(&config));
            } else if let Some(left) = shards_left(&config) {
                anyhow::ensure!(
                    !config.upkeep().is_held,
                    "another command has recorded a change with --no-wait, which holds the remaining moves"
                );
                progress
                    .remind(|| format!("Waiting for leaders that are away, to move {}.", name_shards(&left)));
                self.find_stalled(left, &config).await?;
            } else if let Some(next) = config.without_emptied_nodes() {
                before_removal(&config).await?;
                self.propose(&config, &next).await?;
            } else if let Some(names) = unstarted_leaders(&config).filter(|_| awaits_new_leaders) {
                progress.remind(|| format!("The shards are waiting for {names} to start and catch up."));
            } else {
                drop(reconciler);
                return Ok(Arc::into_inner(config).expect("only the reconciler had it too"));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Asks the moving shards whether they have finished their membership change.
    async fn find_arrivals(&mut self, reconciler: &mut Reconciler, began: Instant) -> Result<()> {
        let config = reconciler.config().clone();
        let ask = async |shard| (shard, self.arrival(shard, &config).await);
        let outcomes = join_all(reconciler.awaited().map(ask)).await;
        for (shard, outcome) in outcomes {
            if let Some(arrival) = self.unless_stalled(shard, outcome)? {
                reconciler.note_arrival(
                    shard,
                    config.epoch(),
                    arrival,
                    began.elapsed().as_millis() as Millis,
                );
            }
        }
        Ok(())
    }

    async fn arrival(&self, shard: ShardId, config: &Topology) -> Result<Option<Arrival>> {
        let Some(entry) = self.probe(shard, config).await? else { return Ok(None) };
        // Reserving no ids changes nothing, and gives the shard's version.
        let reply = self.client.call(cmd("SHARD.RESERVE").arg(shard).arg(0)).await;
        let (_, version, _): (u64, u64, Value) = reply.with_context(|| NoMajority(vec![shard]))?;
        Ok(Some(Arrival { entry, version }))
    }
}

/// What the operator has been told.
struct Progress {
    moved: usize,
    /// When a shard last began or finished a move.
    changed_at: Instant,
    printed_at: Instant,
}

impl Progress {
    fn note(&mut self, earlier: &Topology, config: &Topology) {
        if earlier.changes().shards == config.changes().shards {
            return;
        }
        self.moved += config
            .shards()
            .filter(|&it| config.placement(it).arrived != earlier.placement(it).arrived)
            .count();
        println!(
            "{} moved, {} moving, {} to go",
            self.moved,
            config.moving().count(),
            config.wanted_moves().len()
        );
        (self.changed_at, self.printed_at) = (Instant::now(), Instant::now());
    }

    fn remind(&mut self, text: impl Fn() -> String) {
        if self.printed_at.elapsed() > PROGRESS_INTERVAL {
            println!("{}", text());
            self.printed_at = Instant::now();
        }
    }
}

fn shards_left(config: &Topology) -> Option<Vec<ShardId>> {
    let left: BTreeSet<_> = config.moving().chain(config.wanted_moves().into_iter().map(|it| it.0)).collect();
    (!left.is_empty()).then(|| left.into_iter().collect())
}

/// The leaders that were away when they should have been given their first shards.
fn unstarted_leaders(config: &Topology) -> Option<String> {
    let is_empty = |leader| config.shards().all(|shard| !config.group(shard).has(leader));
    let awaited = config.upkeep().away.iter().filter(|it| !it.is_overdue && is_empty(it.node));
    let names: Vec<_> = awaited.map(|absence| &*config.node(absence.node).name).collect();
    (!names.is_empty()).then(|| names.join(", "))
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
    let joining = |shard| config.placement(shard).awaited_copies();
    let nodes: BTreeSet<_> = config.moving().flat_map(joining).map(|node| &*config.node(node).name).collect();
    let full = config.upkeep().full.iter().map(|&node| &*config.node(node).name);
    let full = Vec::from_iter(full.filter(|name| nodes.contains(name))).join(", ");
    if !full.is_empty() {
        format!("Shards {shards} are waiting, and {full} may lack room for them; see liana status.")
    } else if nodes.is_empty() {
        format!("Shards {shards} are waiting for their new voters to catch up.")
    } else {
        format!("Shards {shards} are waiting for {} to start and catch up.", Vec::from_iter(nodes).join(", "))
    }
}
