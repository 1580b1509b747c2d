//! Starts, stops and signals the nodes' processes.
//!
//! Each action has taken effect when it returns. It skips any node to which it does not apply, so a whole region can
//! be its target whatever state the region's nodes are in.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::folder::DevFolder;
use super::plan;
use super::slow_disk::SlowDisk;
use crate::relay::NodeSet;

/// How long the nodes get to shut down before they are killed.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// A shell script that leads the nodes' process group, and kills the group when its standard input closes. The kernel
/// closes that pipe however `liana dev` ends, so no node is left running. The script ignores the SIGHUP that an
/// orphaned group receives if one of its members is paused.
const WATCHDOG: &str = "trap '' HUP INT TERM; read -r _; kill -s KILL 0";

pub struct Processes {
    nodes: Vec<Node>,
    watchdog: Child,
    slow_disk: Option<SlowDisk>,
}

struct Node {
    name: String,
    role: Role,
    folder: PathBuf,
    program: PathBuf,
    /// The node's arguments and environment, from which each start makes its own command.
    template: Command,
    /// A handle to the lock of the cluster's folder, which the process holds as its standard input.
    lock: File,
    /// The process, until it is reaped. Its pid cannot be reused before then, so it is safe to signal.
    child: Option<Child>,
    /// The process runs only while it is neither paused by the operator nor stopped by a schedule.
    paused: bool,
    stalled: bool,
}

impl Processes {
    pub fn new(slow_disk: Option<SlowDisk>) -> io::Result<Self> {
        let watchdog = (Command::new("/bin/sh").args(["-c", WATCHDOG]).process_group(0))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Processes { nodes: Vec::new(), watchdog, slow_disk })
    }

    /// Prepares a command line for each node that is not yet known, without starting it.
    pub fn register_new_nodes(
        &mut self,
        folder: &DevFolder,
        cluster: &ClusterSpec,
        flags: impl Fn(Role) -> Vec<String>,
    ) -> io::Result<()> {
        for NodeSpec { name, role, .. } in &cluster.nodes[self.nodes.len()..] {
            let is_added = plan::is_added(cluster, self.nodes.len());
            let node_folder = folder.node_folder(name);
            let file = if is_added { folder.updated_cluster_file() } else { folder.cluster_file() };
            let mut command = Command::new("liana");
            command.arg("serve").arg("--cluster").arg(file).args(["--node", name]);
            command.arg("--data").arg(node_folder.join("data")).args(flags(*role));
            // All of the cluster's nodes start together, so none of an old release is left.
            command.env("LIANA_MIGRATE", "true");
            if let (Some(slow_disk), Role::Leader) = (&self.slow_disk, role) {
                slow_disk.attach(&mut command, &node_folder)?;
            }
            self.nodes.push(Node {
                name: name.clone(),
                role: *role,
                folder: node_folder,
                program: std::env::current_exe()?,
                template: command,
                lock: folder.share_lock()?,
                child: None,
                paused: false,
                stalled: false,
            });
        }
        Ok(())
    }

    fn all(&self) -> NodeSet {
        (0..self.nodes.len()).collect()
    }

    /// Chooses the program that the nodes run from their next start.
    pub fn set_program(&mut self, target: &NodeSet, program: &Path) {
        target.iter().for_each(|&index| self.nodes[index].program = program.into());
    }

    pub fn start(&mut self, target: &NodeSet) -> Result<()> {
        for &index in target {
            let node = &mut self.nodes[index];
            if node.child.is_none() {
                node.start(self.watchdog.id() as i32)
                    .with_context(|| format!("cannot start {}", node.name))?;
            }
        }
        Ok(())
    }

    pub fn kill(&mut self, target: &NodeSet) {
        self.signal(target, Signal::KILL);
        for mut child in target.iter().filter_map(|&index| self.nodes[index].child.take()) {
            let _ = child.wait();
        }
    }

    pub fn pause(&mut self, target: &NodeSet) -> Result<()> {
        target.iter().for_each(|&index| self.nodes[index].paused = true);
        self.signal(target, Signal::STOP);
        // The kernel reports a stop once every thread has stopped. NOWAIT leaves an exit for `reap` to find.
        let stopped_or_gone = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        for pid in self.pids(target) {
            waitid(WaitId::Pid(pid), stopped_or_gone)?;
        }
        Ok(())
    }

    pub fn resume(&mut self, target: &NodeSet) {
        target.iter().for_each(|&index| self.nodes[index].paused = false);
        let running = target.iter().copied().filter(|&index| !self.nodes[index].stalled).collect();
        self.signal(&running, Signal::CONT);
    }

    /// Stops these nodes, and ends the stalls of all others. It does not wait for the signals to take effect.
    pub fn stall_only(&mut self, stalled: &NodeSet) {
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            let stalls = stalled.contains(&index);
            if std::mem::replace(&mut node.stalled, stalls) != stalls && !node.paused {
                self.signal(&NodeSet::from([index]), if stalls { Signal::STOP } else { Signal::CONT });
            }
        }
    }

    /// The CPU time of a node's running threads. The total that Linux reports for the process has a resolution of only
    /// 10 ms.
    pub fn cpu_time(&self, node: usize) -> Duration {
        let of_thread = |thread: fs::DirEntry| {
            let statistics = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
        };
        let child = self.nodes[node].child.as_ref();
        let threads = child.and_then(|child| fs::read_dir(format!("/proc/{}/task", child.id())).ok());
        threads.into_iter().flatten().flatten().filter_map(of_thread).sum()
    }

    pub fn slow_disks(&self, target: &NodeSet, delay: Duration) -> Result<()> {
        let slow_disk = self.slow_disk.as_ref().context("start the cluster with liana dev --disk-faults")?;
        for node in target.iter().map(|&index| &self.nodes[index]).filter(|node| node.role == Role::Leader) {
            slow_disk.set_delay(&node.folder, delay)?;
        }
        Ok(())
    }

    pub fn restore_disks(&self) -> Result<()> {
        if self.slow_disk.is_some() { self.slow_disks(&self.all(), Duration::ZERO) } else { Ok(()) }
    }

    /// Describes each node that has exited by itself since the last call.
    pub fn reap(&mut self) -> Vec<String> {
        self.nodes.iter_mut().filter_map(Node::reap).collect()
    }

    fn signal(&self, target: &NodeSet, signal: Signal) {
        for pid in self.pids(target) {
            // The process may have just exited, which does no harm.
            let _ = kill_process(pid, signal);
        }
    }

    fn pids(&self, target: &NodeSet) -> impl Iterator<Item = Pid> {
        target.iter().filter_map(|&index| self.nodes[index].child.as_ref()).map(Pid::from_child)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        let all = self.all();
        // A second signal makes a node stop without handing over its primaries, which is right because every node is
        // stopping. The signals differ because the kernel may merge two of the same kind.
        self.signal(&all, Signal::TERM);
        self.signal(&all, Signal::INT);
        self.signal(&all, Signal::CONT);
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while self.pids(&all).next().is_some() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
            self.reap();
        }
        self.kill(&all);
        // `wait` first closes the watchdog's standard input, which ends the watchdog.
        let _ = self.watchdog.wait();
    }
}

impl Node {
    fn start(&mut self, process_group: i32) -> io::Result<()> {
        self.paused = false;
        self.stalled = false;
        fs::create_dir_all(self.folder.join("data"))?;
        let log = File::options().create(true).append(true).open(self.folder.join("log"))?;
        let mut command = Command::new(&self.program);
        command.args(self.template.get_args()).stdin(self.lock.try_clone()?).process_group(process_group);
        command.envs(self.template.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let child = self.child.insert(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        // The rename makes sure that no reader sees a partly written pid.
        let temporary = self.folder.join("pid.new");
        fs::write(&temporary, format!("{}\n", child.id()))?;
        fs::rename(temporary, self.folder.join("pid"))
    }

    fn reap(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        let path = self.folder.join("log");
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let last = log.lines().rfind(|line| !line.trim().is_empty()).unwrap_or("(nothing)");
        Some(format!("{} is down ({status}); {} ends with: {last}", self.name, path.display()))
    }
}
