//! Adds a node to the running cluster, with the command that an operator would use.

use std::net::TcpStream;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{ClusterSpec, NodeSpec};

use super::folder::DevFolder;

/// Records the node in the cluster config, and writes the cluster file with which the node starts.
pub fn record(
    node: &NodeSpec,
    replace: Option<&str>,
    cluster: &ClusterSpec,
    folder: &DevFolder,
) -> Result<()> {
    let mut followers = cluster.nodes.iter().filter_map(|node| node.client.as_ref());
    let follower =
        followers.find(|address| TcpStream::connect(address).is_ok()).context("no follower is running")?;
    // In a secure cluster, the command needs the password from `client.env`.
    let script = r#"[ ! -f "$0" ] || . "$0"; exec "$@""#;
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).arg(folder.client_env_file()).arg(std::env::current_exe()?);
    command.args(["reconfigure", "add", &node.name, "--no-wait", "--connect", follower]);
    command.args(["--role", node.role.as_str(), "--region", &node.region, "--http", &node.http]);
    command.arg("--address").args(node.peer.iter().chain(&node.client));
    command.args(node.peer_listen.iter().flat_map(|address| ["--listen", address]));
    command.args(node.cluster_client.iter().flat_map(|address| ["--cluster-address", address]));
    command.args(replace.iter().flat_map(|old| ["--replace", old]));
    let output = command.arg("--write").arg(folder.updated_cluster_file()).output()?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", stderr.trim().trim_start_matches("error: "));
    Ok(())
}
