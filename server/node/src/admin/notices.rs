//! Logs what the node needs an operator to do: bootstrap the cluster, or recover lost shards.

use std::sync::Arc;
use std::time::Duration;

use liana_health::{Report, explain_loss, name_shards};
use liana_model::recovery::Loss;

use crate::metrics::Metrics;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Default, PartialEq)]
enum Need {
    #[default]
    Nothing,
    /// The node waits for a history, which comes from its peers or from `liana bootstrap`.
    History,
    /// Some shards are lost until `liana recover` runs. The text says which shards, and why.
    Recovery(String),
}

/// Logs each change in what the node needs. A standalone server passes its client address, so that the message can
/// give the exact command, and can leave out voters.
pub async fn log_needed_actions(metrics: Arc<Metrics>, standalone_address: Option<String>) {
    let (mut announced, mut previous) = (Need::Nothing, Need::Nothing);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some((_, report)) = metrics.reports.latest().next() else { continue };
        let need = need_of(&report, standalone_address.is_some());
        // A report may be older than the last order, so a need counts once two reports in a row show it.
        if need == previous && need != announced {
            announce(&need, &announced, standalone_address.as_deref());
            announced = need.clone();
        }
        previous = need;
    }
}

fn need_of(report: &Report, is_standalone: bool) -> Need {
    if !report.has_history {
        return Need::History;
    }
    let mut losses = Vec::new();
    for loss in [Loss::Majority, Loss::Divergence] {
        let lost = report.replicas.iter().filter(|replica| replica.loss() == Some(loss));
        let shards: Vec<_> = lost.map(|replica| replica.shard).collect();
        if !shards.is_empty() {
            losses.push(format!("{}, because {}", name_shards(&shards), explain_loss(loss, is_standalone)));
        }
    }
    if losses.is_empty() { Need::Nothing } else { Need::Recovery(losses.join("; and ")) }
}

fn announce(need: &Need, before: &Need, standalone_address: Option<&str>) {
    let connect = standalone_address.map(|address| format!(" --connect {address}")).unwrap_or_default();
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
