//! `liana serve --cluster`: a process that is one leader or one follower of a cluster. A standalone server that has
//! grown into a cluster is both.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use liana_model::NodeId;
use liana_model::cluster::{Role, Topology};
use liana_security::Keyring;

use super::process::{self, Origin, Tier};
use crate::context::Options;
use crate::disk::{ConfigRecord, DataFolder, read_cluster_file};
use crate::net::{Ports, listen};
use crate::reload::ReloadSignal;

/// Runs the node `name` of the cluster that `file` describes, until a signal stops the node or the cluster removes it.
/// A leader keeps its record of the config in the folder `record`, or else beside the file.
pub fn serve_node(file: &Path, name: &str, record: Option<&Path>, options: Options) -> Result<()> {
    let reload = ReloadSignal::listen()?;
    let from_file =
        read_cluster_file(file).with_context(|| format!("the cluster file {}", file.display()))?;
    let me = from_file
        .find_node(name)
        .with_context(|| format!("there is no node '{name}' in {}", file.display()))?;
    let record = match from_file.node(me).role {
        Role::Leader => ConfigRecord::locate(file, record, name, &options.data)?,
        Role::Follower => None,
    };
    record.iter().try_for_each(|record| record.check_format(&from_file))?;
    let saved = saved_config(&options.data).into_iter().chain(record.as_ref().and_then(ConfigRecord::saved));
    // The file may name a format that the cluster has left long ago, and that this release no longer knows.
    let topology = newest_config(from_file, saved);
    DataFolder::check(&options.data, &topology, me)?;
    serve_config(topology, me, options, record, reload)
}

/// Runs the node `me` at the addresses in the config. If `me` is a leader that shares its process with a follower, that
/// follower runs too.
fn serve_config(
    topology: Topology,
    me: NodeId,
    options: Options,
    record: Option<ConfigRecord>,
    reload: ReloadSignal,
) -> Result<()> {
    let node = topology.node(me);
    ensure!(
        !topology.is_removed(me),
        "{} was removed from its cluster; add a node with a new name instead",
        node.name
    );
    let mut tiers = vec![open_tier(&topology, me, &options)?];
    let mut followers = topology.present_in(topology.region_of(me), Role::Follower);
    if let Some(follower) = followers.find(|&other| topology.node(other).shares_process_with(node)) {
        tiers.push(open_tier(&topology, follower, &options)?);
    }
    drop(followers);
    let http = listen(&node.http, &options)?;
    process::run(topology, tiers, http, options, Origin::ClusterFile(record), reload)
}

pub(super) fn open_keyring(options: &Options, node: &str) -> Result<Option<Arc<Keyring>>> {
    let clock = liana_security::Clock(|| crate::clock::for_certificates().wall_us / 1_000_000);
    options.keys.as_ref().map(|folder| Keyring::open(folder, node, clock)).transpose()
}

fn open_tier(topology: &Topology, id: NodeId, options: &Options) -> Result<Tier> {
    let node = topology.node(id);
    let keys = open_keyring(options, &node.name)?;
    let address = node.client.as_ref().or(node.peer_listen.as_ref()).or(node.peer.as_ref());
    let main = listen(address.expect("a valid node has a client or a peer address"), options)?;
    let cluster = node.cluster_client.as_ref().map(|address| listen(address, options)).transpose()?;
    Ok(Tier { node: id, ports: Ports { main, cluster }, keys })
}

/// Prefers a config that the node has saved, if that is a later config of the same cluster.
fn newest_config(from_file: Topology, saved: impl Iterator<Item = Topology>) -> Topology {
    saved.fold(from_file, |newest, saved| if newest.is_succeeded_by(&saved) { saved } else { newest })
}

pub(super) fn saved_config(data: &Path) -> Option<Topology> {
    read_cluster_file(&DataFolder::saved_config_file(data)?).ok()
}
