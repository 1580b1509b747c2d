//! Starts and stops the processes under test: either a single `liana serve`, or three leaders and a follower.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::client::Client;
use crate::trial::{FailureKind, Trial, TrialResult};

const CLUSTER_FILE: &str = "cluster.toml";

/// Which processes a trial runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deployment {
    SingleServer,
    ThreeVoters,
}

/// The nodes of one trial. They are killed when the cluster is dropped.
pub struct Cluster<'a> {
    pub trial: &'a Trial,
    pub deployment: Deployment,
    /// The leaders come first, and the last node serves the clients.
    pub nodes: Vec<Node>,
}

pub struct Node {
    pub name: &'static str,
    pub data: PathBuf,
    process: Option<Child>,
}

/// What one `liana` command printed, and whether it succeeded.
pub struct Output {
    pub succeeded: bool,
    pub stdout: String,
    pub stderr: String,
}

/// The parts of the output of `liana status --json` that the trials use.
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

impl Deployment {
    pub fn shards(self) -> u16 {
        match self {
            Deployment::SingleServer => 20,
            Deployment::ThreeVoters => 4,
        }
    }

    /// The number of the catalog shard, which holds the link types. It comes after the data shards.
    pub fn catalog(self) -> u16 {
        self.shards()
    }

    pub fn describe(self) -> &'static str {
        match self {
            Deployment::SingleServer => "single server",
            Deployment::ThreeVoters => "three voters",
        }
    }
}

impl<'a> Cluster<'a> {
    /// Prepares a cluster whose nodes keep their data under `root`. It does not start the nodes.
    pub fn new(trial: &'a Trial, deployment: Deployment, root: &Path) -> TrialResult<Cluster<'a>> {
        let names: &[_] = match deployment {
            Deployment::SingleServer => &["server"],
            Deployment::ThreeVoters => &["a-leader-1", "a-leader-2", "a-leader-3", "a-follower-1"],
        };
        let nodes = names.iter().map(|&name| Node { name, data: root.join(name), process: None }).collect();
        let cluster = Cluster { trial, deployment, nodes };
        if deployment == Deployment::ThreeVoters {
            let leaders = [2, 4, 6].map(|offset| format!("--leader a=127.0.0.1:{}", trial.port + offset));
            let leaders = leaders.join(" ");
            let follower = format!("--follower a=127.0.0.1:{}", trial.port);
            let shards = deployment.shards();
            cluster
                .run(&format!("init --insecure --shards {shards} {leaders} {follower}"))?
                .require_success()?;
        }
        Ok(cluster)
    }

    /// The indices of all nodes.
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
            let role = match self.deployment {
                Deployment::SingleServer => {
                    format!("--port {} --http-port {}", self.trial.port, self.trial.port + 1)
                }
                Deployment::ThreeVoters => format!("--cluster {CLUSTER_FILE} --node {name}"),
            };
            let log = File::options().create(true).append(true).open(self.log_of(name))?;
            let scale = if self.trial.is_deep { "--store-scale 4096" } else { "" };
            let mut command = self.command(&format!("serve --memory 32MiB {scale} {role} --data"));
            let process = command.arg(data).stdout(log.try_clone()?).stderr(log).spawn()?;
            self.trial.note(format!("started {name}"));
            self.nodes[index].process = Some(process);
        }
        Ok(())
    }

    /// Runs `liana bootstrap` on a new cluster whose nodes are running. A single server bootstraps itself. So
    /// do old releases that lack the command, which the trials are run against to show that they can fail.
    pub fn bootstrap(&self) -> TrialResult {
        if self.deployment == Deployment::ThreeVoters && self.run("help bootstrap")?.succeeded {
            self.run(&format!("bootstrap --cluster {CLUSTER_FILE}"))?.require_success()?;
        }
        Ok(())
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) {
        for process in nodes.iter().filter_map(|&index| self.nodes[index].process.as_ref()) {
            _ = kill_process(Pid::from_child(process), signal);
        }
    }

    /// Sends the signal to the nodes, and waits until they have exited.
    pub fn stop(&mut self, nodes: &[usize], signal: Signal) -> TrialResult {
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

    /// The last log line of a node that has exited by itself, if there is such a node. Death by a signal
    /// fails the trial.
    pub fn exit_message(&mut self) -> TrialResult<Option<String>> {
        for index in self.all() {
            let Node { name, process: Some(process), .. } = &mut self.nodes[index] else { continue };
            let name = *name;
            let Some(status) = process.try_wait()? else { continue };
            self.nodes[index].process = None;
            let log = fs::read_to_string(self.log_of(name))?;
            let message = format!("{name} exited ({status}): {}", log.lines().last().unwrap_or_default());
            self.trial.note(&message);
            return match status.signal() {
                Some(_) => Err(FailureKind::Crashed.because(message)),
                None => Ok(Some(message)),
            };
        }
        Ok(None)
    }

    /// Whether the first leader has said that its write buffers have grown.
    pub fn has_grown(&self) -> Result<bool> {
        Ok(fs::read_to_string(self.log_of(self.nodes[0].name))?.contains("resized the write buffers"))
    }

    pub fn status(&self) -> Result<Status> {
        let output = self.run_connected("status --json")?;
        let status: Status = serde_json::from_str(&output.stdout).unwrap_or_default();
        Ok(Status { is_healthy: output.succeeded, ..status })
    }

    /// Runs a `liana` command with `--connect` set to the node that serves clients.
    pub fn run_connected(&self, arguments: &str) -> Result<Output> {
        self.run(&format!("{arguments} --connect 127.0.0.1:{}", self.trial.port))
    }

    /// Runs a `liana` command in the trial's folder. The command is killed if it exceeds the trial's timeout.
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
    pub fn require_success(self) -> Result<Output> {
        anyhow::ensure!(self.succeeded, "a command failed: {}", self.stderr.trim());
        Ok(self)
    }
}

impl Status {
    pub fn lost_shards(&self) -> BTreeSet<u16> {
        self.shards.iter().filter(|shard| shard.state == "lost").map(|shard| shard.shard).collect()
    }
}
