//! A running `liana dev`.

use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;

use liana_model::cluster::{ClusterSpec, NodeSpec};
use rustix::process::Pid;

use super::metrics::scrape;
use super::{Client, Process, Site, eventually};

pub struct Dev<'a> {
    pub process: Process,
    pub cluster: ClusterSpec,
    site: &'a Site,
}

impl<'a> Dev<'a> {
    /// Its DIR, within the site. The path is longer than a Unix socket's may be.
    pub const DIR: &'static str =
        "a-folder-with-a-long-name/inside-another-folder-with-a-long-name/and-yet-one-more-of-that-kind/dev";

    /// Starts, or resumes, regions that are all `rtt_ms` apart, and waits until they are ready.
    #[track_caller]
    pub fn start(site: &'a Site, regions: &[&str], rtt_ms: u32, flags: &str) -> Dev<'a> {
        let row = |a| regions.iter().map(|b| if a == b { 0 } else { rtt_ms }).collect::<Vec<_>>();
        fs::write(site.path("rtt.json"), format!("{:?}", regions.iter().map(row).collect::<Vec<_>>()))
            .unwrap();
        let (dir, port, regions) = (Self::DIR, site.port, regions.join(","));
        let command = format!("dev --dir {dir} --port {port} --regions {regions} --rtt rtt.json {flags}");
        let process = site.spawn(&command).ready();
        let cluster = toml::from_str(&fs::read_to_string(site.path(dir).join("cluster.toml")).unwrap());
        Dev { process, cluster: cluster.unwrap(), site }
    }

    #[track_caller]
    pub fn fault(&self, action: &str) {
        self.site.run(&format!("fault --dir {} {action}", Self::DIR));
    }

    pub fn node(&self, name: &str) -> &NodeSpec {
        self.cluster.nodes.iter().find(|node| node.name == name).expect(name)
    }

    /// A new connection to the region's first follower.
    #[track_caller]
    pub fn client(&self, region: &str) -> Client {
        self.client_of(&format!("{region}-follower-1"))
    }

    #[track_caller]
    pub fn client_of(&self, follower: &str) -> Client {
        Client::connect(self.node(follower).client.as_ref().unwrap())
    }

    pub fn pid(&self, node: &str) -> Pid {
        let text = fs::read_to_string(self.site.path(Self::DIR).join(node).join("pid")).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.site.path(Self::DIR).join(node).join("data")
    }

    pub fn log(&self, node: &str) -> String {
        fs::read_to_string(self.data(node).with_file_name("log")).unwrap()
    }

    /// Waits until all of a leader's replicas are current, or a follower has the best source for each shard.
    #[track_caller]
    pub fn await_ready(&self, name: &str) {
        let NodeSpec { http, role, .. } = self.node(name);
        let series = format!("liana_ready{{tier=\"{}\"}}", role.as_str());
        eventually("it is ready", || TcpStream::connect(http).is_ok() && scrape(http, &series) == 1);
    }

    pub fn pids(&self) -> Vec<Pid> {
        self.cluster.nodes.iter().map(|node| self.pid(&node.name)).collect()
    }
}
