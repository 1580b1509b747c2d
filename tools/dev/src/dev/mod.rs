//! `liana dev`: a whole cluster on this machine.

mod folder;
mod growth;
mod plan;
mod processes;
mod ready;
mod sizes;
mod slow_disk;

use std::fs::File;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use liana_model::cluster::{ClusterSpec, Role};
use liana_security::Credentials;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::control::{self, Action};
use crate::relay::{self, Degradation, Faults, Relay, Target};
use crate::stalls::{Quota, Rotation, Schedule, Stalls, Trace};
use folder::Folder;
use plan::{Layout, Plan};
use processes::Processes;
use sizes::Sizes;
use slow_disk::SlowDisk;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where the cluster keeps its data and logs. With the same flags again, it resumes
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    sizes: Sizes,
    /// Use TLS and passwords, as a real cluster does. `. DIR/client.env` lets this program's commands in
    #[arg(long)]
    secure: bool,
    /// Allow `liana fault slow-disk`. Leaders then read as if the graph were larger than memory. It needs Linux and cc
    #[arg(long)]
    disk_faults: bool,
}

/// Runs the cluster until SIGINT or SIGTERM.
pub fn run(args: Args) -> Result<()> {
    let plan = args.layout.plan()?;
    // Nothing is made until every check has passed. A folder in use explains ports in use, so it comes first.
    let existing = args.dir.exists().then(|| Folder::take(&args.dir)).transpose()?;
    existing.iter().try_for_each(|folder| folder.check(&plan.cluster))?;
    plan.addresses.iter().try_for_each(check_free)?;
    let folder = existing.map_or_else(|| Folder::take(&args.dir), Ok)?;
    folder.settle(&plan.cluster)?;

    // The relay holds two descriptors for each connection. If the limit cannot rise, it may still do.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    // The workers are the relay's. Supervision has this thread to itself, and so may block.
    let workers = (sizes::cores() / 4).clamp(1, 8);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    runtime.block_on(supervise(&args, &plan, &folder))
}

fn check_free(address: &SocketAddr) -> Result<()> {
    let refusal = |error| anyhow!("cannot listen on {address}: {error}; choose another --port");
    TcpListener::bind(address).map(drop).map_err(refusal)
}

async fn supervise(args: &Args, plan: &Plan, folder: &Folder) -> Result<()> {
    let cluster = &folder.present()?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut child_changed = signal(SignalKind::child())?;
    let mut requests = control::listen(&args.dir, plan.control).context("cannot listen for faults")?;
    let relay = Relay::start(cluster.clone(), relay::listen(plan.relay).context("cannot start the relay")?);
    let keys = args.secure.then(|| folder.keys(cluster)).transpose()?;
    let pass = keys.as_ref().map_or_else(|| Ok(Credentials::default()), |keys| keys.operator(cluster))?;
    let sizes = args.sizes.flags(cluster.nodes.len());
    let flags = |role| {
        sizes(role)
            .into_iter()
            .chain(keys.iter().map(|keys| format!("--keys={}", keys.0.display())))
            .collect()
    };
    let mut processes = Processes::new(args.disk_faults.then(|| SlowDisk::compile(&args.dir)).transpose()?)?;
    processes.enlist(folder, cluster, flags)?;
    let present = present(cluster);
    processes.start(&present)?;
    let (keys, stalls) = (keys.as_ref(), Stalls::default());
    let mut lab = Lab {
        plan,
        folder,
        keys,
        flags: &flags,
        cluster: cluster.clone(),
        relay,
        processes,
        stalls,
        ready: false,
    };

    let mut readiness = std::pin::pin!(ready::bring_up(cluster, folder, &pass));
    loop {
        let next_change = lab.apply_stalls();
        tokio::select! {
            biased;
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            _ = child_changed.recv() => lab.mourn()?,
            started = &mut readiness, if !lab.ready => {
                started?;
                lab.announce(if args.secure { "https" } else { "http" });
            }
            Some(request) = requests.recv() => {
                let outcome = lab.strike(&request.action);
                lab.apply_stalls();
                request.answer(outcome);
            }
            () = sleep_until(next_change) => {}
        }
    }
}

async fn sleep_until(moment: Option<Instant>) {
    match moment {
        Some(moment) => tokio::time::sleep_until(moment.into()).await,
        None => std::future::pending().await,
    }
}

/// The nodes that have not been removed.
fn present(cluster: &ClusterSpec) -> Target {
    let is_removed =
        |node: usize| cluster.changes.iter().any(|changes| changes.removed.contains(&(node as u16)));
    (0..cluster.nodes.len()).filter(|&node| !is_removed(node)).collect()
}

/// A running cluster.
struct Lab<'a> {
    plan: &'a Plan,
    folder: &'a Folder,
    keys: Option<&'a liana_security::KeyFolder>,
    flags: &'a dyn Fn(Role) -> Vec<String>,
    cluster: ClusterSpec,
    relay: Arc<Relay>,
    processes: Processes,
    stalls: Stalls,
    ready: bool,
}

impl Lab<'_> {
    fn announce(&mut self, scheme: &str) {
        self.ready = true;
        let ClusterSpec { nodes, regions, shards, .. } = &self.cluster;
        let nodes: Vec<_> = present(&self.cluster).into_iter().map(|node| &nodes[node]).collect();
        let first_follower = |region: &String| {
            let client = nodes.iter().filter(|n| n.region == *region).find_map(|n| n.client.as_ref())?;
            Some(format!("{region} {client}"))
        };
        let clients = regions.iter().filter_map(first_follower).collect::<Vec<_>>().join(", ");
        let console = nodes.iter().find(|node| node.client.is_some()).map_or("", |node| &node.http);
        let summary = format!("{} nodes, {shards} shards; console at {scheme}://{console}/", nodes.len());
        let _ = writeln!(io::stdout(), "ready: {summary}; clients: {clients}");
    }

    /// A node that dies stays down. Before the cluster is ready, that means it never will be.
    fn mourn(&mut self) -> Result<()> {
        for death in self.processes.reap() {
            ensure!(self.ready, "{death}");
            note(&death);
        }
        Ok(())
    }

    fn strike(&mut self, action: &Action) -> Result<()> {
        ensure!(self.ready, "the cluster is still starting; wait for its 'ready' line");
        self.mourn()?;
        match action {
            Action::Kill { target } => self.processes.kill(&self.target(target)?),
            Action::Start { target } => self.processes.start(&self.target(target)?)?,
            Action::Pause { target } => self.processes.pause(&self.target(target)?)?,
            Action::Resume { target } => self.processes.resume(&self.target(target)?),
            Action::Isolate { target } => {
                let target = self.target(target)?;
                self.relay.change(|faults| _ = faults.isolated.insert(target));
            }
            Action::Cut { from, to } => {
                let cut = (self.target(from)?, self.target(to)?);
                self.relay.change(|faults| _ = faults.cuts.insert(cut));
            }
            &Action::Degrade { jitter_ms, loss } => {
                let jitter = millis(jitter_ms);
                self.relay.change(|faults| faults.degradation = Degradation { jitter, loss });
            }
            Action::Stall { target, role, ms, every_ms } => {
                let mut nodes = Vec::from_iter(self.target(target)?);
                nodes.retain(|&node| role.is_none_or(|role| self.cluster.nodes[node].role == role));
                let rotation = Rotation::new(nodes, millis(*ms), millis(*every_ms))?;
                self.stalls.add(Schedule::Rotation(rotation), Instant::now());
            }
            Action::Starve { target, cores, period_ms } => self.starve(target, *cores, millis(*period_ms))?,
            Action::SlowDisk { target, ms } => {
                self.processes.slow_disks(&self.target(target)?, millis(*ms))?
            }
            Action::Replay { region, file, from_second } => self.replay(region, file, *from_second)?,
            Action::Heal => {
                self.relay.change(|faults| *faults = Faults::default());
                self.stalls = Stalls::default();
                self.processes.restore_disks()?;
            }
            Action::Add { region, role, replace } => self.add(region, *role, replace.as_deref())?,
        }
        Ok(())
    }

    /// Stops the nodes that a schedule names now. Returns when to call again.
    fn apply_stalls(&mut self) -> Option<Instant> {
        let (stalled, next_change) =
            self.stalls.advance(Instant::now(), |node| self.processes.cpu_time(node));
        self.processes.stall_only(&stalled);
        next_change
    }

    fn starve(&mut self, target: &str, cores: f64, period: Duration) -> Result<()> {
        ensure!(Path::new("/proc/self/schedstat").exists(), "starve needs Linux's /proc/PID/schedstat");
        for node in self.target(target)? {
            let quota = Quota::new(node, cores, period, self.processes.cpu_time(node));
            self.stalls.add(Schedule::Quota(quota), Instant::now());
        }
        Ok(())
    }

    fn replay(&mut self, region: &str, file: &Path, from_second: u32) -> Result<()> {
        let target = self.target(region)?;
        let node_of = |machine: &str| {
            let name = format!("{region}-{machine}");
            target.iter().copied().find(|&node| self.cluster.nodes[node].name == name)
        };
        let read = || Trace::parse(File::open(file)?, Duration::from_secs(from_second.into()), node_of);
        let trace = read().with_context(|| format!("cannot replay {}", file.display()))?;
        self.stalls.add(Schedule::Trace(trace), Instant::now());
        Ok(())
    }

    fn add(&mut self, region: &str, role: Role, replace: Option<&str>) -> Result<()> {
        let node = self.plan.newcomer(&self.folder.present()?, region, role)?;
        growth::record(&node, replace, &self.cluster, self.folder)?;
        self.cluster = self.folder.present()?;
        self.keys.map(|keys| keys.certify(&self.cluster, &node)).transpose()?;
        self.relay.grow(self.cluster.clone());
        self.processes.enlist(self.folder, &self.cluster, self.flags)?;
        self.processes.start(&self.target(&node.name)?)
    }

    fn target(&self, name: &str) -> Result<Target> {
        let ClusterSpec { nodes, regions, .. } = &self.cluster;
        let named = |&index: &usize| nodes[index].name == name || nodes[index].region == name;
        let target: Target = (0..nodes.len()).filter(named).collect();
        if target.is_empty() {
            let (regions, example) = (regions.join(", "), &nodes[0].name);
            bail!("'{name}' is neither a region ({regions}) nor a node (such as {example})");
        }
        Ok(target)
    }
}

fn millis(count: impl Into<u64>) -> Duration {
    Duration::from_millis(count.into())
}

/// Tells the operator. A cluster goes on running if nobody is reading.
fn note(news: &str) {
    let _ = writeln!(io::stderr(), "{news}");
}
