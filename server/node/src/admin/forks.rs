//! Stops the nodes whose cluster config has a [rival](liana_model::cluster::Rivalry) that has outgrown it.
//!
//! The rival's leaders know only the nodes that both configs have. So a leader that they have reached passes their config on to the
//! rest of its side, which could otherwise elect primaries without it, or go on answering from caches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use liana_health::Condition;
use liana_health::admin::CONFIG_PATH;
use liana_http::survey::NodeClient;
use liana_model::cluster::{Role, Topology};
use tokio::task::JoinSet;

use crate::context::NodeContext;
use crate::disk::DataFolder;
use crate::lifecycle::{Fork, Lifecycle};
use crate::metrics::Metrics;

const POST_TIMEOUT: Duration = Duration::from_secs(2);

/// Takes a config that another node has offered, and that this node cannot adopt.
pub fn judge_rival(config: Topology, lifecycle: &Lifecycle, metrics: &Metrics) {
    let Some(rivalry) = lifecycle.config().rivalry(&config) else { return };
    metrics.reports.note_rival(&rivalry.witness);
    let replicas = metrics.reports.latest().flat_map(|(_, report)| report.replicas);
    let served = replicas.filter(|it| it.condition == Condition::Current);
    let recoveries = BTreeMap::from_iter(served.map(|it| (it.shard, it.is_recovered.then_some(it.history))));
    if rivalry.stops(|shard| recoveries.get(&shard).copied()) {
        lifecycle.note_fork(&rivalry.witness, Arc::new(config));
    }
}

/// Stops the tiers, keeps a leader from starting again, and tells the other nodes. Returns the process's error.
pub async fn stop_on_fork(fork: Fork, context: &NodeContext, folder: &DataFolder) -> anyhow::Error {
    context.stop.store(true, std::sync::atomic::Ordering::Relaxed);
    let config = context.lifecycle.config();
    // No node takes a config from a follower, and one serves nothing after a restart without its leaders.
    if config.node(context.me).role == Role::Follower {
        return anyhow::anyhow!(fork.reason);
    }
    let error = folder.mark_forked(&fork.reason);
    let Some(rival) = fork.rival else { return error };
    let mut posts = JoinSet::new();
    for node in config.present_nodes().filter(|node| node.http != config.node(context.me).http) {
        let (node, rival, client) = (node.clone(), rival.clone(), NodeClient::for_node(context.keys.clone()));
        // A node that stops at once gives no answer, so a failure says nothing.
        posts.spawn(async move {
            _ = client.post_within::<u64>(POST_TIMEOUT, &node, CONFIG_PATH, rival.spec()).await;
        });
    }
    posts.join_all().await;
    error
}
