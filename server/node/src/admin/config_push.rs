//! Brings the cluster config to the nodes that gossip may never reach.
//!
//! Nobody can dial a follower, and nobody wants to dial a removed node. If such a node was cut off while every leader
//! that it knows was removed or moved, it finds nobody to ask, and would serve old data for ever. So the leader that has
//! the catalog's primary checks on the nodes over HTTP, and posts the config to those that lack it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use liana_health::admin::CONFIG_PATH;
use liana_health::{Condition, Report};
use liana_http::survey::{NodeClient, REPORT_PATH};
use liana_model::NodeId;
use liana_model::cluster::{ClusterSpec, ConfigVersion, InvalidCluster, Role, Succession, Topology};
use rand::seq::SliceRandom;
use tokio::task::JoinSet;

use super::forks;
use crate::context::NodeContext;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// A follower may lose its data folder at any time, and a vacant seat may be running, cut off. So every follower has a turn
/// this often, which leaves one that has just been reconnected time to catch up within five seconds.
const ROUNDS_PER_TURN: usize = 4;
const MAX_UNANSWERED: usize = 512;
const POST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONFIG_BYTES: usize = 16 << 20;

/// The route at which a node takes a config. The caller wraps it in the origin check and the login. If the process has
/// both tiers, the context is its leader's.
pub fn config_route(context: &NodeContext) -> Router {
    let route = post(take_config).layer(DefaultBodyLimit::max(MAX_CONFIG_BYTES));
    let state = (context.lifecycle.clone(), context.metrics.clone(), context.me);
    Router::new().route(CONFIG_PATH, route).with_state(state)
}

async fn take_config(
    State((lifecycle, metrics, me)): State<(Arc<Lifecycle>, Arc<Metrics>, NodeId)>,
    Json(spec): Json<ClusterSpec>,
) -> Result<Json<u64>, (StatusCode, String)> {
    let own = lifecycle.config();
    let conflict = |invalid: InvalidCluster| (StatusCode::CONFLICT, format!("{invalid}\n"));
    let offered = Topology::new(spec).map_err(conflict)?;
    if claims_server(&offered, &own) {
        lifecycle.note_claim(offered.spec().id.clone());
    }
    match own.succession(&offered, me) {
        Succession::Keep => {
            let checked = own.check_successor(&offered);
            forks::judge_rival(offered, &lifecycle, &metrics);
            checked.map_err(conflict)?
        }
        Succession::Adopt => lifecycle.observe_config(&Arc::new(offered)),
        Succession::CarryOver(carried) => lifecycle.observe_config(&carried.into()),
        Succession::Stranded => lifecycle.note_stranded(),
    }
    Ok(Json(lifecycle.config().epoch()))
}

/// Whether the config is of another cluster, in which a standalone server of this name still has a part. A removed node is
/// sent configs for ever, and its address may since have been given to a new server.
fn claims_server(offered: &Topology, own: &Topology) -> bool {
    offered.spec().id != own.spec().id && offered.node(0).name == own.node(0).name && !offered.is_removed(0)
}

/// Restarted voters elect no primary until they have heard every node, so while the catalog may have none, each of its replicas pushes.
fn must_push(report: &Report) -> bool {
    report.leads_catalog() || report.catalog().is_some_and(|it| it.condition == Condition::CatchingUp)
}

/// Runs for the life of the process.
pub async fn push_configs(context: NodeContext) {
    let mut leaders = Vec::new();
    // The nodes that have been seen to know these leaders, and so will hear of every other change from them.
    let mut informed = BTreeSet::new();
    // Each node is asked by a task of its own, so that an address which does not answer delays no other.
    let (mut requests, mut asked) = (JoinSet::<(NodeId, Option<NodeId>)>::new(), BTreeSet::new());
    for round in 0.. {
        tokio::time::sleep(PAUSE_BETWEEN_ROUNDS).await;
        let config = context.lifecycle.config();
        if config.epoch() == 0 || !context.metrics.reports.latest().any(|(_, it)| must_push(&it)) {
            continue;
        }
        while let Some(Ok((node, if_informed))) = requests.try_join_next() {
            asked.remove(&node);
            informed.extend(if_informed);
        }
        let present: Vec<_> = config.present_nodes().filter_map(|node| node.peer.clone()).collect();
        if present != leaders {
            leaders = present;
            (requests, asked, informed) = Default::default();
        }
        // A removed node may come back at any time, from an old disk. So may a former standalone server, as a new graph.
        let began_standalone = config.node(0).shares_process_with(config.node(1));
        let is_due = |&node: &NodeId| {
            let has_turn = (round + usize::from(node)) % ROUNDS_PER_TURN == 0;
            let is_urgent = !informed.contains(&node) && !config.is_vacant(node);
            let may_return = config.is_removed(node) || (node == 0 && began_standalone);
            is_urgent || may_return || (has_turn && config.node(node).role == Role::Follower)
        };
        let mut due: Vec<_> = (0..config.nodes().len() as NodeId).filter(is_due).collect();
        // Where too many do not answer, no node is always left out.
        due.shuffle(&mut rand::rng());
        for node in due {
            if asked.len() < MAX_UNANSWERED && asked.insert(node) {
                // A client keeps its connections, so each request has its own.
                let (config, client) = (config.clone(), NodeClient::for_node(context.keys.clone()));
                requests.spawn(async move { (node, inform(node, &config, &client).await) });
            }
        }
    }
}

/// Returns the node once it has the config.
async fn inform(id: NodeId, config: &Topology, client: &NodeClient) -> Option<NodeId> {
    let node = config.node(id);
    let reports: Vec<Report> = client.get(node, REPORT_PATH).await.ok()?;
    let report = reports.iter().find(|report| report.node == node.name)?;
    let theirs = ConfigVersion { history: report.config_history, epoch: report.epoch };
    // A removed node that runs with a later epoch is on a fork, and no leader dials it.
    if config.version().follows(theirs) || config.is_removed(id) {
        client.post_within::<u64>(POST_TIMEOUT, node, CONFIG_PATH, config.spec()).await.ok()?;
    }
    Some(id)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use liana_model::cluster::{Edit, Survive};

    use super::*;

    #[test]
    fn a_cluster_that_has_removed_its_first_server_does_not_stop_a_new_one_at_that_address() {
        let cluster = |id: &str| {
            Topology::new(ClusterSpec { id: id.into(), ..ClusterSpec::uniform(1, 2, 1, Survive::Nothing) })
                .unwrap()
        };
        let (grown, new) = (cluster("grown"), cluster("new"));
        assert!(claims_server(&grown, &new));

        let mut config = grown.edited(&[Edit::Remove(0)]).unwrap().unwrap();
        while !config.is_removed(0) {
            let arrivals: BTreeMap<_, _> = config.moving().map(|shard| (shard, Default::default())).collect();
            config = config.next_step(&arrivals, usize::MAX).unwrap();
        }
        assert!(!claims_server(&config, &new));
    }
}
