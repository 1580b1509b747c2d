//! The processes under test: a lone `liana serve`, or three leaders and a follower.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::client::Client;
use crate::trial::{FailureKind, Trial, Verdict};

pub const SHARDS: u16 = 4;
/// The shard that holds the link types comes after the others.
pub const CATALOG: u16 = SHARDS;
const CLUSTER_FILE: &str = "cluster.toml";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Lone,
    ThreeVoters,
}

/// Its nodes are killed when it is dropped.
pub struct Cluster<'a> {
    pub trial: &'a Trial,
    pub shape: Shape,
    /// The leaders come first, and the last node serves the clients.
    pub nodes: Vec<Node>,
}

pub struct Node {
    pub name: &'static str,
    pub data: PathBuf,
    process: Option<Child>,
}

/// What a run of the program printed, and whether it succeeded.
pub struct Output {
    pub succeeded: bool,
    pub stdout: String,
    pub stderr: String,
}

#[derive(Default, Deserialize)]
pub struct Status {
    #[serde(skip)]
    pub is_healthy: bool,
    pub problems: Vec<String>,
    shards: Vec<ShardStatus>,
    #[serde(default)]
    pub damage: Damage,
}

#[derive(Default, Deserialize)]
pub struct Damage {
    /// How many replicas have been found damaged since their nodes started.
    pub found: u64,
}

#[derive(Deserialize)]
struct ShardStatus {
    shard: u16,
    state: String,
}

impl Shape {
    pub fn describe(self) -> &'static str {
        match self {
            Shape::Lone => "lone server",
            Shape::ThreeVoters => "three voters",
        }
    }
}

impl<'a> Cluster<'a> {
    /// The nodes will keep their data under `root`. None is started.
    pub fn new(trial: &'a Trial, shape: Shape, root: &Path) -> Verdict<Cluster<'a>> {
        let names: &[_] = match shape {
            Shape::Lone => &["lone"],
            Shape::ThreeVoters => &["a-leader-1", "a-leader-2", "a-leader-3", "a-follower-1"],
        };
        let nodes = names.iter().map(|&name| Node { name, data: root.join(name), process: None }).collect();
        let cluster = Cluster { trial, shape, nodes };
        if shape == Shape::ThreeVoters {
            let leaders = [2, 4, 6].map(|offset| format!("--leader a=127.0.0.1:{}", trial.port + offset));
            let (leaders, follower) = (leaders.join(" "), format!("--follower a=127.0.0.1:{}", trial.port));
            cluster.run(&format!("init --insecure --shards {SHARDS} {leaders} {follower}"))?.require()?;
        }
        Ok(cluster)
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    pub fn client(&self) -> Client {
        Client::new(self.trial.port)
    }

    /// Starts every node that is not running.
    pub fn start(&mut self) -> Result<()> {
        for index in self.all() {
            let Node { name, data, process: None } = &self.nodes[index] else { continue };
            let role = match self.shape {
                Shape::Lone => format!("--port {} --http-port {}", self.trial.port, self.trial.port + 1),
                Shape::ThreeVoters => format!("--cluster {CLUSTER_FILE} --node {name}"),
            };
            let log = File::options().create(true).append(true).open(self.log_of(name))?;
            let mut command = self.command(&format!("serve --memory 32MiB {role} --data"));
            let process = command.arg(data).stdout(log.try_clone()?).stderr(log).spawn()?;
            self.trial.note(format!("started {name}"));
            self.nodes[index].process = Some(process);
        }
        Ok(())
    }

    /// Starts the history of a new cluster whose nodes are running. A lone server does that by itself, and so do the
    /// releases that lack the command, on which the judge is tried.
    pub fn bootstrap(&self) -> Verdict {
        if self.shape == Shape::ThreeVoters && self.run("help bootstrap")?.succeeded {
            self.run(&format!("bootstrap --cluster {CLUSTER_FILE}"))?.require()?;
        }
        Ok(())
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) {
        for process in nodes.iter().filter_map(|&index| self.nodes[index].process.as_ref()) {
            _ = kill_process(Pid::from_child(process), signal);
        }
    }

    pub fn stop(&mut self, nodes: &[usize], signal: Signal) -> Verdict {
        self.signal(nodes, signal);
        for &index in nodes {
            let Node { name, process, .. } = &mut self.nodes[index];
            let Some(child) = process else { continue };
            if self.trial.wait_for(|| Ok(child.try_wait()?))?.is_none() {
                return Err(FailureKind::Crashed.because(format!("{name} hangs instead of stopping")));
            }
            self.trial.note(format!("stopped {name} with {signal:?}"));
            *process = None;
        }
        Ok(())
    }

    /// The last line of a node that has ended by itself with an error, if one has.
    pub fn exit_message(&mut self) -> Verdict<Option<String>> {
        for index in self.all() {
            let Node { name, process: Some(process), .. } = &mut self.nodes[index] else { continue };
            let (name, Some(status)) = (*name, process.try_wait()?) else { continue };
            self.nodes[index].process = None;
            let log = fs::read_to_string(self.log_of(name))?;
            let message = format!("{name} ended ({status}): {}", log.lines().last().unwrap_or_default());
            self.trial.note(&message);
            return match status.signal() {
                Some(_) => Err(FailureKind::Crashed.because(message)),
                None => Ok(Some(message)),
            };
        }
        Ok(None)
    }

    pub fn status(&self) -> Result<Status> {
        let output = self.ask("status --json")?;
        let status: Status = serde_json::from_str(&output.stdout).unwrap_or_default();
        Ok(Status { is_healthy: output.succeeded, ..status })
    }

    /// Runs one of the program's commands against the node that serves clients.
    pub fn ask(&self, arguments: &str) -> Result<Output> {
        self.run(&format!("{arguments} --connect 127.0.0.1:{}", self.trial.port))
    }

    /// Runs the program in the trial's folder. A run that outlasts the trial's patience is killed.
    pub fn run(&self, arguments: &str) -> Result<Output> {
        let [stdout, stderr] = ["stdout", "stderr"].map(|name| self.trial.path(name));
        let mut command = self.command(arguments);
        let mut process = command.stdout(File::create(&stdout)?).stderr(File::create(&stderr)?).spawn()?;
        if !matches!(self.trial.wait_for(|| Ok(process.try_wait()?)), Ok(Some(_))) {
            process.kill()?;
        }
        let succeeded = process.wait()?.success();
        Ok(Output { succeeded, stdout: fs::read_to_string(stdout)?, stderr: fs::read_to_string(stderr)? })
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.trial.program);
        command.args(arguments.split_whitespace()).current_dir(self.trial.path("")).stdin(Stdio::null());
        command.env("RUST_LIB_BACKTRACE", "0");
        command
    }

    fn log_of(&self, node: &str) -> PathBuf {
        self.trial.path(&format!("{node}.log"))
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        _ = self.stop(&self.all(), Signal::KILL);
    }
}

impl Output {
    pub fn require(self) -> Result<Output> {
        anyhow::ensure!(self.succeeded, "a command failed: {}", self.stderr.trim());
        Ok(self)
    }
}

impl Status {
    pub fn lost_shards(&self) -> BTreeSet<u16> {
        self.shards.iter().filter(|shard| shard.state == "lost").map(|shard| shard.shard).collect()
    }
}
