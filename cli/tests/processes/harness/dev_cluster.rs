//! A whole cluster on this machine, run by `liana dev`.

use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;

use liana_model::cluster::{ClusterSpec, NodeSpec};
use rustix::process::Pid;

use super::metrics::scrape;
use super::{Client, Process, TestEnv, eventually};

/// A running `liana dev`. The nodes stop when it is dropped.
pub struct DevCluster<'a> {
    pub process: Process,
    pub cluster: ClusterSpec,
    env: &'a TestEnv,
}

impl<'a> DevCluster<'a> {
    /// The cluster's folder, inside the test's folder. The path is deliberately longer than a Unix socket's may be.
    pub const DIR: &'static str =
        "a-folder-with-a-long-name/inside-another-folder-with-a-long-name/and-yet-one-more-of-that-kind/dev";

    /// Starts, or resumes, regions that are all `rtt_ms` apart, and waits until they are ready.
    #[track_caller]
    pub fn start(env: &'a TestEnv, regions: &[&str], rtt_ms: u32, flags: &str) -> DevCluster<'a> {
        Self::start_with(env, regions, rtt_ms, flags, &[])
    }

    /// Like [`DevCluster::start`], with environment variables that every node inherits.
    pub fn start_with(
        env: &'a TestEnv,
        regions: &[&str],
        rtt_ms: u32,
        flags: &str,
        environment: &[(&str, &str)],
    ) -> DevCluster<'a> {
        let row = |a| regions.iter().map(|b| if a == b { 0 } else { rtt_ms }).collect::<Vec<_>>();
        fs::write(env.path("rtt.json"), format!("{:?}", regions.iter().map(row).collect::<Vec<_>>()))
            .unwrap();
        let dir = Self::DIR;
        let port = env.port;
        let regions = regions.join(",");
        let command = format!("dev --dir {dir} --port {port} --regions {regions} --rtt rtt.json {flags}");
        let process = env.spawn_with(&command, environment).await_ready();
        let cluster = toml::from_str(&fs::read_to_string(env.path(dir).join("cluster.toml")).unwrap());
        DevCluster { process, cluster: cluster.unwrap(), env }
    }

    /// Runs `liana fault ACTION`, which must succeed.
    #[track_caller]
    pub fn fault(&self, action: &str) {
        self.env.run(&format!("fault --dir {} {action}", Self::DIR));
    }

    pub fn node(&self, name: &str) -> &NodeSpec {
        self.cluster.nodes.iter().find(|node| node.name == name).expect(name)
    }

    /// Opens a new connection to the region's first follower.
    #[track_caller]
    pub fn client(&self, region: &str) -> Client {
        self.client_of(&format!("{region}-follower-1"))
    }

    #[track_caller]
    pub fn client_of(&self, follower: &str) -> Client {
        Client::connect(self.node(follower).client.as_ref().unwrap())
    }

    pub fn pid(&self, node: &str) -> Pid {
        let text = fs::read_to_string(self.env.path(Self::DIR).join(node).join("pid")).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    /// Returns the node's data folder.
    pub fn data_folder(&self, node: &str) -> PathBuf {
        self.env.path(Self::DIR).join(node).join("data")
    }

    /// Returns all that the node has logged, over all of its restarts.
    pub fn log(&self, node: &str) -> String {
        fs::read_to_string(self.data_folder(node).with_file_name("log")).unwrap()
    }

    /// Waits until all of a leader's replicas are current, or a follower has the best source for each shard.
    #[track_caller]
    pub fn await_ready(&self, name: &str) {
        let NodeSpec { http, role, .. } = self.node(name);
        let series = format!("liana_ready{{tier=\"{}\"}}", role.as_str());
        eventually("the node is ready", || TcpStream::connect(http).is_ok() && scrape(http, &series) == 1);
    }

    pub fn pids(&self) -> Vec<Pid> {
        self.cluster.nodes.iter().map(|node| self.pid(&node.name)).collect()
    }
}
