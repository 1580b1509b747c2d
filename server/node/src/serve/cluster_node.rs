//! `liana serve --cluster`: a process that is one leader or one follower of a cluster.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use liana_model::cluster::Topology;

use super::process::{self, Tier};
use crate::context::Options;
use crate::disk::DataFolder;
use crate::net::{Ports, listen};

/// Runs the node `name` of the cluster that `file` describes, until a signal stops the node or the cluster removes it.
pub fn serve_node(file: &Path, name: &str, options: Options) -> Result<()> {
    let from_file =
        read_cluster_file(file).with_context(|| format!("the cluster file {}", file.display()))?;
    let me = from_file
        .find_node(name)
        .with_context(|| format!("there is no node '{name}' in {}", file.display()))?;
    DataFolder::check(&options.data, &from_file, me)?;
    let topology = newest_config(from_file, &options.data);
    ensure!(
        !topology.is_removed(me),
        "{name} was removed from its cluster; add a node with a new name instead"
    );

    let node = topology.node(me);
    let address = node.client.as_ref().or(node.peer_listen.as_ref()).or(node.peer.as_ref());
    let main = listen(address.expect("a valid node has a client or a peer address"), options.bind)?;
    let http = listen(&node.http, options.bind)?;
    let cluster = node.cluster_client.as_ref().map(|address| listen(address, options.bind)).transpose()?;
    for listener in [&main, &http].into_iter().chain(&cluster) {
        process::check_exposure(listener, &options)?;
    }
    let tier = Tier { node: me, ports: Ports { main, cluster }, identity: options.identity.clone() };
    process::run(topology, vec![tier], http, options, None)
}

/// Prefers the config that the node saved in its data folder, if that config is a later epoch of the same cluster.
fn newest_config(from_file: Topology, data: &Path) -> Topology {
    if let Some(file) = DataFolder::saved_config_file(data)
        && let Ok(saved) = read_cluster_file(&file)
        && saved.epoch() > from_file.epoch()
        && from_file.check_successor(&saved).is_ok()
    {
        return saved;
    }
    from_file
}

fn read_cluster_file(file: &Path) -> Result<Topology> {
    let text = std::fs::read_to_string(file)?;
    let spec = toml::from_str(&text).map_err(|error: toml::de::Error| {
        let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
        anyhow!("line {line}: {}", error.message().replace('\n', "; "))
    })?;
    Ok(Topology::new(spec)?)
}
