//! Logs what the node needs an operator to do: bootstrap the cluster, recover lost shards, or set the clock.

use std::sync::Arc;
use std::time::Duration;

use liana_health::{Report, explain_loss, name_shards};
use liana_model::cluster::Role;
use liana_model::recovery::Loss;

use crate::disk::DataFolder;
use crate::metrics::Metrics;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, PartialEq)]
enum Need {
    #[default]
    Nothing,
    /// The node waits for a history, which comes from its peers or from `liana bootstrap`.
    History,
    /// Some shards are lost until `liana recover` runs. The text says which shards, and why.
    Recovery(String),
}

/// Logs each change in what the node needs. A standalone server passes its client address, so that the message can
/// give the exact command, and need not mention voters.
pub async fn log_needed_actions(
    metrics: Arc<Metrics>,
    folder: Arc<DataFolder>,
    standalone_address: Option<String>,
) {
    let (mut announced, mut previous) = (Need::Nothing, Need::Nothing);
    let mut clock_error = None;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        // A new server's shards look lost until it has bootstrapped them.
        if standalone_address.is_some() && folder.awaits_bootstrap() {
            continue;
        }
        let Some((role, report)) = metrics.reports.latest().next() else { continue };
        if std::mem::replace(&mut clock_error, report.clock_error()) != report.clock_error() {
            announce_clock(&report);
        }
        let need = need_of(role, &report, standalone_address.is_some());
        // A report may be older than the last order, so a need counts once two reports in a row show it.
        if need == previous && need != announced {
            announce(&need, &announced, standalone_address.as_deref());
            announced = need.clone();
        }
        previous = need;
    }
}

fn announce_clock(report: &Report) {
    let Some(direction) = report.clock_error() else {
        return tracing::info!("this machine's clock agrees with the other nodes' clocks again");
    };
    let seconds = report.clock_offset_ms.abs() as f64 / 1e3;
    tracing::warn!(
        "this machine's clock is {seconds:.1} s {direction} the other nodes' clocks, so the node uses their time; check NTP"
    );
}

fn need_of(role: Role, report: &Report, is_standalone: bool) -> Need {
    // Only its replicas tell a leader that the cluster has been bootstrapped. A leader that is being removed ends up
    // with no replica, and must not then advise the operator to bootstrap.
    let needs_history = role == Role::Follower || !report.replicas.is_empty();
    if needs_history && !report.has_history {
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

#[cfg(test)]
mod tests {
    use liana_health::{Condition, ReplicaReport};

    use super::*;

    #[test]
    fn a_leader_that_has_given_away_its_replicas_does_not_ask_for_a_bootstrap() {
        let removed = Report { has_history: false, replicas: Vec::new(), ..Report::default() };
        assert_eq!(need_of(Role::Leader, &removed, false), Need::Nothing);
    }

    #[test]
    fn the_nodes_of_a_new_cluster_ask_for_a_bootstrap() {
        let replica = ReplicaReport {
            awaited_decider: None,
            purges: None,
            shard: 0,
            home: "a".into(),
            group: 1,
            condition: Condition::CatchingUp,
            format: Default::default(),
            may_answer: false,
            primary_term: None,
            voters: Vec::new(),
            awaits_voters: false,
            history: Default::default(),
            is_recovered: false,
            is_closed_for_load: false,
            load: None,
            lacks_room: false,
            is_leaving: false,
            has_left: false,
            lag_ms: 0,
        };
        let leader = Report { replicas: vec![replica], ..Report::default() };
        assert_eq!(need_of(Role::Leader, &leader, false), Need::History);
        assert_eq!(need_of(Role::Follower, &Report::default(), false), Need::History);
    }
}
