//! Adds nodes to the running cluster, with the commands that an operator would use.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{ClusterSpec, NodeSpec};

use super::folder::DevFolder;
use super::plan::active_nodes;
use crate::cluster_file::round_trips;

/// Records the node in the cluster config, and writes the cluster file with which the node starts.
pub fn record(
    node: &NodeSpec,
    replace: Option<&str>,
    cluster: &ClusterSpec,
    folder: &DevFolder,
) -> Result<()> {
    let mut command = reconfigure(cluster, folder)?;
    command.args(["add", &node.name, "--role", node.role.as_str()]);
    command.args(["--region", &node.region, "--http", &node.http]);
    command.arg("--address").args(node.peer.iter().chain(&node.client));
    command.args(node.peer_listen.iter().flat_map(|address| ["--listen", address]));
    command.args(node.cluster_client.iter().flat_map(|address| ["--cluster-address", address]));
    command.args(replace.iter().flat_map(|old| ["--replace", old]));
    run(command, folder)
}

/// Does the same for a new region and all of its nodes.
pub fn record_region(
    region: &str,
    nodes: &[NodeSpec],
    cluster: &ClusterSpec,
    folder: &DevFolder,
) -> Result<()> {
    let file = folder.new_nodes_file();
    std::fs::write(&file, toml::to_string(&BTreeMap::from([("node", nodes)]))?)?;
    let mut command = reconfigure(cluster, folder)?;
    command.args(["add-region", region, "--nodes"]).arg(file);
    for (id, other) in (0..).zip(&cluster.regions) {
        if cluster.changes.iter().all(|changes| !changes.retired.contains(&id)) {
            command.args(["--rtt", &format!("{other}={}", round_trips::between(region, other))]);
        }
    }
    run(command, folder)
}

fn reconfigure(cluster: &ClusterSpec, folder: &DevFolder) -> Result<Command> {
    let mut followers =
        active_nodes(cluster).into_iter().filter_map(|node| cluster.nodes[node].client.as_ref());
    let follower =
        followers.find(|address| TcpStream::connect(address).is_ok()).context("no follower is running")?;
    // In a secure cluster, the command needs the password from `client.env`.
    let script = r#"[ ! -f "$0" ] || . "$0"; exec "$@""#;
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).arg(folder.client_env_file()).arg(std::env::current_exe()?);
    command.args(["reconfigure", "--no-wait", "--connect", follower]);
    Ok(command)
}

fn run(mut command: Command, folder: &DevFolder) -> Result<()> {
    let output = command.arg("--write").arg(folder.updated_cluster_file()).output()?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", stderr.trim().trim_start_matches("error: "));
    Ok(())
}
