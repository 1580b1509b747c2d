//! Finds out whether the nodes that a leader's restarted voters await are down, or only slow to open their stores.
//!
//! Either kind is silent on its peer port. But no election comes while a node is down, so followers then answer from their own
//! copies, which promise 4 forbids once every process has been started. A node serves HTTP while it opens, so the voters ask there.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use liana_health::Report;
use liana_http::survey::{NodeClient, REPORT_PATH};
use liana_model::cluster::NodeSpec;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;

use crate::context::NodeContext;

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// Most waits are shorter than this many rounds. Followers wait twice as long before they take a node to be down.
const QUIET_ROUNDS: u32 = 20;
/// After a power cut every leader may await every other, so each asks only a few.
const ASKED_IN_A_ROUND: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(2);

/// Runs for the life of the process.
pub async fn watch_awaited_nodes(context: NodeContext) {
    let mut rounds_waited = 0;
    loop {
        tokio::time::sleep(PAUSE_BETWEEN_ROUNDS).await;
        let config = context.lifecycle.config();
        let awaited = context.metrics.reports.awaited_nodes();
        rounds_waited = if awaited.is_empty() { 0 } else { QUIET_ROUNDS.min(rounds_waited + 1) };
        let mut answers = JoinSet::new();
        if rounds_waited == QUIET_ROUNDS {
            let nodes = awaited.iter().filter_map(|name| config.find_node(name));
            for node in nodes.choose_multiple(&mut rand::rng(), ASKED_IN_A_ROUND) {
                answers
                    .spawn(is_opening(config.node(node).clone(), NodeClient::for_node(context.keys.clone())));
            }
        }
        let are_opening = !answers.is_empty() && !answers.join_all().await.contains(&false);
        context.metrics.awaited_are_opening.store(are_opening, Relaxed);
    }
}

/// A node has no report until it has first opened its store.
async fn is_opening(node: NodeSpec, client: NodeClient) -> bool {
    let reports = client.get_within::<Vec<Report>>(TIMEOUT, &node, REPORT_PATH).await;
    reports.is_ok_and(|reports| reports.first().is_none_or(|it| it.node == node.name && it.is_reopening))
}
