//! `liana dev`: a whole cluster on this machine.

mod folder;
mod growth;
mod plan;
mod processes;
mod ready;
mod sizes;

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use liana_graph::cluster::{ClusterSpec, Role};
use liana_keys::Pass;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::control::{self, Action};
use crate::relay::{self, Degradation, Faults, Relay, Target};
use folder::Folder;
use plan::{Layout, Plan};
use processes::Processes;
use sizes::Sizes;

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
    let pass = keys.as_ref().map_or_else(|| Ok(Pass::default()), |keys| keys.operator(cluster))?;
    let sizes = args.sizes.flags(cluster.nodes.len());
    let flags = |role| {
        sizes(role)
            .into_iter()
            .chain(keys.iter().map(|keys| format!("--keys={}", keys.0.display())))
            .collect()
    };
    let mut processes = Processes::new()?;
    processes.enlist(folder, cluster, flags)?;
    let present = present(cluster);
    processes.start(&present)?;
    let keys = keys.as_ref();
    let mut lab =
        Lab { plan, folder, keys, flags: &flags, cluster: cluster.clone(), relay, processes, ready: false };

    let mut readiness = std::pin::pin!(ready::bring_up(cluster, folder, &pass));
    loop {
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
                request.answer(outcome);
            }
        }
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
    keys: Option<&'a liana_keys::Folder>,
    flags: &'a dyn Fn(Role) -> Vec<String>,
    cluster: ClusterSpec,
    relay: Arc<Relay>,
    processes: Processes,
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
                let jitter = Duration::from_millis(jitter_ms.into());
                self.relay.change(|faults| faults.degradation = Degradation { jitter, loss });
            }
            Action::Heal => self.relay.change(|faults| *faults = Faults::default()),
            Action::Add { region, role, replace } => self.add(region, *role, replace.as_deref())?,
        }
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

/// Tells the operator. A cluster goes on running if nobody is reading.
fn note(news: &str) {
    let _ = writeln!(io::stderr(), "{news}");
}
