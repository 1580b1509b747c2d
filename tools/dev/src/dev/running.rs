//! A running `liana dev` cluster, and the faults that can be injected into it.

use std::fs::File;
use std::io::{self, Write};
use std::iter::repeat_n;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role};

use super::add_node;
use super::folder::DevFolder;
use super::notice::print_notice;
use super::plan::{Plan, active_nodes};
use super::processes::Processes;
use crate::control::Action;
use crate::relay::{Degradation, Faults, NodeSet, Relay};
use crate::stalls::{Quota, Rotation, Schedule, Stalls, Trace};

/// The state of a running cluster.
pub struct RunningCluster<'a> {
    pub plan: &'a Plan,
    pub folder: &'a DevFolder,
    pub keys: Option<&'a liana_security::KeyFolder>,
    pub flags: &'a dyn Fn(Role) -> Vec<String>,
    pub cluster: ClusterSpec,
    pub relay: Arc<Relay>,
    pub processes: Processes,
    pub stalls: Stalls,
    pub ready: bool,
}

impl RunningCluster<'_> {
    /// Prints the `ready` line, for which scripts wait.
    pub fn announce(&mut self, scheme: &str) {
        self.ready = true;
        let ClusterSpec { nodes, regions, shards, .. } = &self.cluster;
        let nodes: Vec<_> = active_nodes(&self.cluster).into_iter().map(|node| &nodes[node]).collect();
        let first_follower = |region: &String| {
            let client = nodes.iter().filter(|n| n.region == *region).find_map(|n| n.client.as_ref())?;
            Some(format!("{region} {client}"))
        };
        let clients = regions.iter().filter_map(first_follower).collect::<Vec<_>>().join(", ");
        let console = nodes.iter().find(|node| node.client.is_some()).map_or("", |node| &node.http);
        let summary = format!("{} nodes, {shards} shards; console at {scheme}://{console}/", nodes.len());
        let _ = writeln!(io::stdout(), "ready: {summary}; clients: {clients}");
    }

    /// Reports the nodes that have exited; they are not restarted. Fails if the cluster is still starting, since it
    /// could then never become ready.
    pub fn report_exits(&mut self) -> Result<()> {
        for exit in self.processes.reap() {
            ensure!(self.ready, "{exit}");
            print_notice(&exit);
        }
        Ok(())
    }

    /// Carries out one action of `liana fault`.
    pub fn apply(&mut self, action: &Action) -> Result<()> {
        ensure!(self.ready, "the cluster is still starting; wait for its 'ready' line");
        self.report_exits()?;
        match action {
            Action::Kill { target } => self.processes.kill(&self.target(target)?),
            Action::Start { target, program } => {
                let target = self.target(target)?;
                if let Some(program) = program {
                    self.processes.set_program(&target, program);
                }
                self.processes.start(&target)?
            }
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
            Action::AddRegion { region, leaders, followers } => {
                self.add_region(region, *leaders, *followers)?
            }
        }
        Ok(())
    }

    /// Stops the nodes that a schedule names now. Returns when to call again.
    pub fn apply_stalls(&mut self) -> Option<Instant> {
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
        let node = self.plan.next_node(&self.folder.latest_config()?, region, role)?;
        add_node::record(&node, replace, &self.cluster, self.folder)?;
        self.start_new_nodes(&[node])
    }

    fn add_region(&mut self, region: &str, leaders: Option<u8>, followers: u8) -> Result<()> {
        let current = self.folder.latest_config()?;
        ensure!(current.nodes.iter().all(|node| node.name != region), "'{region}' already names a node");
        let leaders = leaders.map_or(current.leaders_needed_in(region), usize::from);
        let mut grown = current.clone();
        for role in repeat_n(Role::Follower, followers.into()).chain(repeat_n(Role::Leader, leaders)) {
            grown.nodes.push(self.plan.next_node(&grown, region, role)?);
        }
        let nodes = &grown.nodes[current.nodes.len()..];
        add_node::record_region(region, nodes, &current, self.folder)?;
        self.start_new_nodes(nodes)
    }

    fn start_new_nodes(&mut self, nodes: &[NodeSpec]) -> Result<()> {
        self.cluster = self.folder.latest_config()?;
        if let Some(keys) = self.keys {
            nodes.iter().try_for_each(|node| keys.certify(node, liana_security::DEFAULT_VALIDITY))?;
        }
        self.relay.set_cluster(self.cluster.clone());
        self.processes.register_new_nodes(self.folder, &self.cluster, self.flags)?;
        nodes.iter().try_for_each(|node| self.processes.start(&self.target(&node.name)?))
    }

    /// The nodes that a node's or a region's name stands for.
    fn target(&self, name: &str) -> Result<NodeSet> {
        let ClusterSpec { nodes, regions, .. } = &self.cluster;
        let named = |&index: &usize| nodes[index].name == name || nodes[index].region == name;
        let target: NodeSet = (0..nodes.len()).filter(named).collect();
        if target.is_empty() {
            let regions = regions.join(", ");
            let example = &nodes[0].name;
            bail!("'{name}' is neither a region ({regions}) nor a node (such as {example})");
        }
        Ok(target)
    }
}

fn millis(count: impl Into<u64>) -> Duration {
    Duration::from_millis(count.into())
}
