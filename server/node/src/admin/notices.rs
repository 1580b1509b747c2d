//! Says in the node's log what it needs from an operator.

use std::sync::Arc;
use std::time::Duration;

use liana_health::{Report, explain_loss, name_shards};
use liana_model::recovery::Loss;

use crate::metrics::Metrics;

const CHECK_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Default, PartialEq)]
enum Need {
    #[default]
    Nothing,
    History,
    /// Says which shards refuse, and why.
    Recovery(String),
}

/// Logs each change in what the node waits for. `lone_server` is the clients' address, if the process holds
/// every tier. The notices of such a server do not mention voters.
pub async fn announce_losses(metrics: Arc<Metrics>, lone_server: Option<String>) {
    let (mut announced, mut previous) = (Need::Nothing, Need::Nothing);
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let Some((_, report)) = metrics.reports.latest().next() else { continue };
        let need = need_of(&report, lone_server.is_some());
        // A report may be older than the last order, so a need counts once two reports in a row show it.
        if need == previous && need != announced {
            announce(&need, &announced, lone_server.as_deref());
            announced = need.clone();
        }
        previous = need;
    }
}

fn need_of(report: &Report, is_alone: bool) -> Need {
    if !report.has_history {
        return Need::History;
    }
    let describe = |loss| {
        let lost = report.replicas.iter().filter(|replica| replica.loss() == Some(loss));
        let lost: Vec<_> = lost.map(|replica| replica.shard).collect();
        let reason = explain_loss(loss, is_alone);
        (!lost.is_empty()).then(|| format!("{}, because {reason}", name_shards(&lost)))
    };
    let losses: Vec<_> = [Loss::Majority, Loss::Divergence].into_iter().filter_map(describe).collect();
    if losses.is_empty() { Need::Nothing } else { Need::Recovery(losses.join("; and ")) }
}

fn announce(need: &Need, before: &Need, lone_server: Option<&str>) {
    let connect = lone_server.map(|address| format!(" --connect {address}")).unwrap_or_default();
    match (need, before) {
        (Need::History, _) => tracing::warn!(
            "this node has no history, and waits to get one from its peers. \
             If the whole cluster is new, run `liana bootstrap --cluster FILE` once"
        ),
        (Need::Recovery(losses), _) => tracing::error!(
            "refusing to serve the lost {losses}. Any other shards still serve. \
             Run `liana recover{connect}` to see what can be saved"
        ),
        (Need::Nothing, Need::History) => tracing::info!("this node now has a history"),
        (Need::Nothing, _) => tracing::info!("no shard on this node is lost any more"),
    }
}
