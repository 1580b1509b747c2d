//! The nodes' processes. Each action has taken effect when it returns, and passes over any node that it
//! does not apply to, so that a region can be its target whatever state the nodes are in.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::folder::Folder;
use super::slow_disk::SlowDisk;
use crate::relay::Target;

/// How long nodes get to stop by themselves.
const GRACE: Duration = Duration::from_secs(3);

/// Leads the nodes' process group, and kills it all when its input closes, which the kernel sees to however
/// `liana dev` ends. It must outlast the SIGHUP that an orphaned group gets if a member is paused.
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
    command: Command,
    /// Until it is reaped, so its pid cannot be another's.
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

    /// Takes on those of the cluster's nodes that are new, and starts none.
    pub fn enlist(
        &mut self,
        folder: &Folder,
        cluster: &ClusterSpec,
        flags: impl Fn(Role) -> Vec<String>,
    ) -> io::Result<()> {
        for NodeSpec { name, role, .. } in &cluster.nodes[self.nodes.len()..] {
            let is_added =
                cluster.changes.as_ref().is_some_and(|changes| self.nodes.len() >= changes.first_nodes);
            let (own, file) =
                (folder.of_node(name), if is_added { folder.grown_file() } else { folder.cluster_file() });
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("serve").arg("--cluster").arg(file).args(["--node", name]);
            command.arg("--data").arg(own.join("data")).args(flags(*role));
            command.stdin(folder.share_lock()?).process_group(self.watchdog.id() as i32);
            if let (Some(slow_disk), Role::Leader) = (&self.slow_disk, role) {
                slow_disk.attach(&mut command, &own)?;
            }
            let (name, role) = (name.clone(), *role);
            self.nodes.push(Node {
                name,
                role,
                folder: own,
                command,
                child: None,
                paused: false,
                stalled: false,
            });
        }
        Ok(())
    }

    fn all(&self) -> Target {
        (0..self.nodes.len()).collect()
    }

    pub fn start(&mut self, target: &Target) -> Result<()> {
        for &index in target {
            let node = &mut self.nodes[index];
            if node.child.is_none() {
                node.start().with_context(|| format!("cannot start {}", node.name))?;
            }
        }
        Ok(())
    }

    pub fn kill(&mut self, target: &Target) {
        self.signal(target, Signal::KILL);
        for mut child in target.iter().filter_map(|&index| self.nodes[index].child.take()) {
            let _ = child.wait();
        }
    }

    pub fn pause(&mut self, target: &Target) -> Result<()> {
        target.iter().for_each(|&index| self.nodes[index].paused = true);
        self.signal(target, Signal::STOP);
        // The kernel reports a stop once every thread has stopped. NOWAIT leaves an exit for `reap` to find.
        let stopped_or_gone = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        for pid in self.pids(target) {
            waitid(WaitId::Pid(pid), stopped_or_gone)?;
        }
        Ok(())
    }

    pub fn resume(&mut self, target: &Target) {
        target.iter().for_each(|&index| self.nodes[index].paused = false);
        let running = target.iter().copied().filter(|&index| !self.nodes[index].stalled).collect();
        self.signal(&running, Signal::CONT);
    }

    /// Stops these nodes, and ends the stalls of all others. It does not wait for the signals to take effect.
    pub fn stall_only(&mut self, stalled: &Target) {
        for index in 0..self.nodes.len() {
            let (node, stalls) = (&mut self.nodes[index], stalled.contains(&index));
            if std::mem::replace(&mut node.stalled, stalls) != stalls && !node.paused {
                self.signal(&Target::from([index]), if stalls { Signal::STOP } else { Signal::CONT });
            }
        }
    }

    /// The CPU time of a node's living threads. The process's own total counts only in steps of 10 ms.
    pub fn cpu_time(&self, node: usize) -> Duration {
        let of_thread = |thread: fs::DirEntry| {
            let statistics = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
        };
        let child = self.nodes[node].child.as_ref();
        let threads = child.and_then(|child| fs::read_dir(format!("/proc/{}/task", child.id())).ok());
        threads.into_iter().flatten().flatten().filter_map(of_thread).sum()
    }

    pub fn slow_disks(&self, target: &Target, delay: Duration) -> Result<()> {
        let slow_disk = self.slow_disk.as_ref().context("start the cluster with liana dev --disk-faults")?;
        for node in target.iter().map(|&index| &self.nodes[index]).filter(|node| node.role == Role::Leader) {
            slow_disk.set_delay(&node.folder, delay)?;
        }
        Ok(())
    }

    pub fn restore_disks(&self) -> Result<()> {
        if self.slow_disk.is_some() { self.slow_disks(&self.all(), Duration::ZERO) } else { Ok(()) }
    }

    /// An account of each node that has died by itself since the last call.
    pub fn reap(&mut self) -> Vec<String> {
        self.nodes.iter_mut().filter_map(Node::reap).collect()
    }

    fn signal(&self, target: &Target, signal: Signal) {
        for pid in self.pids(target) {
            // One that has just died is no matter.
            let _ = kill_process(pid, signal);
        }
    }

    fn pids(&self, target: &Target) -> impl Iterator<Item = Pid> {
        target.iter().filter_map(|&index| self.nodes[index].child.as_ref()).map(Pid::from_child)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        let all = self.all();
        // Two signals stop a node at once, since there is nobody to hand over to. Two of a kind could arrive as one.
        self.signal(&all, Signal::TERM);
        self.signal(&all, Signal::INT);
        self.signal(&all, Signal::CONT);
        let deadline = Instant::now() + GRACE;
        while self.pids(&all).next().is_some() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
            self.reap();
        }
        self.kill(&all);
        // Waiting closes its input first.
        let _ = self.watchdog.wait();
    }
}

impl Node {
    fn start(&mut self) -> io::Result<()> {
        (self.paused, self.stalled) = (false, false);
        fs::create_dir_all(self.folder.join("data"))?;
        let log = File::options().create(true).append(true).open(self.folder.join("log"))?;
        let child = self.child.insert(self.command.stdout(log.try_clone()?).stderr(log).spawn()?);
        // By a rename, so that nobody reads half a pid.
        let draft = self.folder.join("pid.new");
        fs::write(&draft, format!("{}\n", child.id()))?;
        fs::rename(draft, self.folder.join("pid"))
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
