//! `liana bootstrap`: gives every replica of a new cluster the same first history.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use liana_health::admin::Action;
use liana_http::survey::ask_each;
use liana_model::cluster::{ClusterSpec, Role, Topology};
use liana_model::history::HistoryId;
use liana_model::recovery::Declined;
use liana_security::{Credentials, KeyFolder};

use crate::nodes::{Nodes, SurveyedNode, UnreachableNode};
use crate::poller::Poller;

const FIRST_MESSAGE_AFTER: Duration = Duration::from_secs(2);
const LOSS_SHOWS_WITHIN: Duration = Duration::from_secs(10);
const MAX_NODES_LISTED: usize = 5;
const SAVED_CACHE_ADVICE: &str = ". A follower's saved cache keeps a history even if its data folder is empty. If you have \
    deleted the cluster's data on purpose, stop every node, delete the followers' files in /dev/shm/liana-caches-* (or under \
    their --saved-cache), and start every node with an empty folder";

/// The arguments of `liana bootstrap`.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file that `liana init` wrote
    #[arg(long, value_name = "FILE", default_value = "cluster.toml")]
    cluster: PathBuf,
    /// The key folder [default: the one beside the cluster file, if it exists]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
}

/// Waits for every node, refuses if any node has a history, starts one, and returns once every shard takes writes.
pub fn run(args: Args) -> Result<()> {
    let cluster = read_cluster_file(&args.cluster)
        .with_context(|| format!("the cluster file {}", args.cluster.display()))?;
    let credentials = args.credentials()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let nodes = connect(&cluster, credentials).await?;
        let surveyed = await_nodes(&nodes, |surveyed| choose_history(surveyed).map(drop)).await?;
        if Topology::new(cluster.clone())?.epoch() > 0 {
            _ = tokio::time::timeout(LOSS_SHOWS_WITHIN, await_loss(&nodes)).await;
            bail!(Declined::Reconfigured);
        }
        check_no_later_config(&nodes, &surveyed).await?;
        start_history(&nodes, &surveyed, choose_history(&surveyed)?).await?;
        await_shards(&nodes).await;
        check_no_later_config(&nodes, &surveyed).await?;
        println!("Bootstrapped the cluster {}. All {} shards take writes.", cluster.id, cluster.shards);
        Ok(())
    })
}

/// Bootstraps a cluster that the caller knows has never served, because the caller made its folders and has
/// recorded that this step is unfinished. It may therefore finish an attempt that was interrupted at any point.
pub async fn first_start(nodes: &Nodes) -> Result<()> {
    let surveyed = await_nodes(nodes, |_| Ok(())).await?;
    start_history(nodes, &surveyed, existing_or_new_history(&surveyed)).await
}

fn read_cluster_file(file: &Path) -> Result<ClusterSpec> {
    toml::from_str(&std::fs::read_to_string(file)?).or_else(|error| bail!("{}", error.message()))
}

impl Args {
    /// With the authority's key, the command signs its own admin certificate and needs no password. Otherwise it takes
    /// its credentials from the environment, like any other command.
    fn credentials(&self) -> Result<Credentials> {
        let from_environment = Credentials::from_environment()?;
        let keys = self.keys.clone().map_or_else(|| KeyFolder::beside(&self.cluster), KeyFolder);
        if keys.has_authority_key() {
            keys.operator()
        } else if self.keys.is_some() || keys.authority().exists() {
            Ok(Credentials {
                tls: Credentials::new(Some(&keys.authority()), None)?.tls,
                ..from_environment.clone()
            })
        } else {
            Ok(from_environment.clone())
        }
    }
}

/// Nodes on loopback may run without the keys that `liana init` created, so this tries both with and without TLS until
/// a node answers. It never sends a password without TLS.
async fn connect(cluster: &ClusterSpec, credentials: Credentials) -> Result<Nodes> {
    if credentials.tls.is_none() {
        return Nodes::of_cluster(cluster, credentials);
    }
    let secure = Nodes::of_cluster(cluster, credentials)?;
    let plain = Nodes::of_cluster(cluster, Credentials::default())?;
    let mut poller = Poller::with_first_message_after(FIRST_MESSAGE_AFTER);
    loop {
        let survey = secure.survey().await?;
        if !survey.answered.is_empty() {
            return Ok(secure);
        }
        if !plain.survey().await?.answered.is_empty() {
            return Ok(plain);
        }
        poller.wait(|| format!("Waiting for {}", list_unreachable(&survey.unreachable))).await;
    }
}

/// Waits until every node answers, because an unreachable node may hold a history. `check` sees each partial survey,
/// so that the command can refuse without waiting for a node that is down.
async fn await_nodes(
    nodes: &Nodes,
    check: impl Fn(&[SurveyedNode]) -> Result<()>,
) -> Result<Vec<SurveyedNode>> {
    let mut poller = Poller::with_first_message_after(FIRST_MESSAGE_AFTER);
    loop {
        let survey = nodes.survey().await?;
        check(&survey.answered)?;
        if survey.unreachable.is_empty() {
            return Ok(survey.answered);
        }
        poller.wait(|| format!("Waiting for {}", list_unreachable(&survey.unreachable))).await;
    }
}

fn list_unreachable(unreachable: &[UnreachableNode]) -> String {
    let named = unreachable.iter().take(MAX_NODES_LISTED).map(|it| format!("{} ({})", it.node, it.reason));
    let named = named.collect::<Vec<_>>().join(", ");
    match unreachable.len().saturating_sub(MAX_NODES_LISTED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

/// Until its history starts, a leader cannot tell a new cluster from one that has lost its disks, so without keys it
/// takes a cluster config from any follower. That config may be forged.
async fn check_no_later_config(nodes: &Nodes, surveyed: &[SurveyedNode]) -> Result<()> {
    let leaders = surveyed.iter().filter(|node| node.member.role == Role::Leader).count();
    let mut poller = Poller::with_first_message_after(FIRST_MESSAGE_AFTER);
    // A leader that has just started answers a survey before it has a report.
    let mut reports = nodes.leaders_reports().await;
    while reports.len() < leaders {
        poller.wait(|| "Waiting for every leader's report".into()).await;
        reports = nodes.leaders_reports().await;
    }
    for liana_health::Report { node: leader, epoch: its_epoch, .. } in reports {
        ensure!(
            its_epoch == 0,
            "{leader} has a later cluster config than the cluster file. Either the cluster is not new, or a node's \
             key has been misused. If it is new, replace the keys, delete any files named *.latest beside the leaders' \
             cluster files or in their --record folders, and start every node with an empty folder"
        );
    }
    Ok(())
}

/// Returns the history to start, or fails if the cluster is not new.
///
/// A history in which no election has begun holds nothing that could be lost, so an interrupted bootstrap may continue
/// with it. After an election, a shard that is still empty looks exactly like a shard that was wiped. It is not enough
/// to look at versions, because the replicas that applied entries may be the ones that were wiped.
fn choose_history(nodes: &[SurveyedNode]) -> Result<HistoryId> {
    let history = existing_or_new_history(nodes);
    for SurveyedNode { member, inventory } in nodes {
        let is_unused = inventory
            .positions()
            .all(|position| position.version == 0 && [HistoryId::NONE, history].contains(&position.history));
        let has_seen_election = inventory.copies.iter().any(|copy| copy.term > 0);
        let advice = if member.role == Role::Follower { SAVED_CACHE_ADVICE } else { "" };
        ensure!(
            is_unused && !has_seen_election,
            "{} already has a history, so the cluster is not new. Nothing was changed. \
             If shards refuse to serve, run `liana recover`{advice}",
            member.name
        );
        ensure!(
            inventory.damaged_folders.is_empty()
                && inventory.copies.iter().all(|it| it.unreadable.is_empty()),
            "{} keeps damaged files, which may hold a history. Nothing was changed. \
             If the cluster is really new, start that node with an empty folder",
            member.name
        );
    }
    Ok(history)
}

/// Returns the history that some node already has, or else a new history.
fn existing_or_new_history(nodes: &[SurveyedNode]) -> HistoryId {
    let histories = nodes.iter().flat_map(|node| node.inventory.positions()).map(|position| position.history);
    let now_us = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64);
    histories.max().filter(|&begun| begun != HistoryId::NONE).unwrap_or(HistoryId::NONE.successor(now_us))
}

async fn start_history(nodes: &Nodes, surveyed: &[SurveyedNode], history: HistoryId) -> Result<()> {
    let leaders = surveyed.iter().filter(|node| node.member.role == Role::Leader).collect();
    ask_each(leaders, |leader| nodes.order(leader, Action::Bootstrap(history))).await.into_iter().collect()
}

/// Nodes that have just started have yet to learn that their peers are empty too. Until then `liana recover`, which the
/// refusal advises, would find nothing to do.
async fn await_loss(nodes: &Nodes) {
    let mut poller = Poller::default();
    while nodes.status().await.shards.iter().any(|shard| shard.loss.is_none()) {
        poller.wait(|| "Waiting for the leaders to reach each other".into()).await;
    }
}

/// Waits until every replica is current and every follower can write to every shard.
async fn await_shards(nodes: &Nodes) {
    let mut poller = Poller::default();
    loop {
        let status = nodes.status().await;
        if status.takes_writes {
            return;
        }
        poller
            .wait(|| format!("Waiting for the shards to take writes: {}", status.problems.join("; ")))
            .await;
    }
}

#[cfg(test)]
mod tests {
    use liana_health::Member;
    use liana_health::admin::{Inventory, SeenPosition};
    use liana_model::history::ShardPosition;
    use liana_model::recovery::{CopyReport, CopyState};

    use super::*;

    fn node_at(history: u64, version: u64) -> SurveyedNode {
        let (name, region, http) = ("node".into(), String::new(), String::new());
        let position = ShardPosition { history: HistoryId(history), version, ..ShardPosition::default() };
        SurveyedNode {
            member: Member { name, role: Role::Follower, region, client: None, http },
            inventory: Inventory {
                seen: vec![SeenPosition { shard: 0, position, wall_us: 0 }],
                ..Default::default()
            },
        }
    }

    #[test]
    fn an_interrupted_bootstrap_goes_on_with_the_same_history_until_an_entry_is_applied() {
        assert_ne!(choose_history(&[node_at(0, 0)]).unwrap(), HistoryId::NONE);
        assert_eq!(choose_history(&[node_at(0, 0), node_at(7, 0)]).unwrap(), HistoryId(7));
        assert!(choose_history(&[node_at(0, 0), node_at(7, 1)]).is_err());
        assert!(choose_history(&[node_at(6, 0), node_at(7, 0)]).is_err());
    }

    #[test]
    fn a_replica_that_has_voted_shows_a_history_although_it_has_applied_nothing() {
        let voter_in = |term| {
            let mut node = node_at(7, 0);
            node.inventory.copies.push(CopyReport {
                shard: 0,
                number: 0,
                state: CopyState::Live,
                position: node.inventory.seen[0].position,
                wall_us: 0,
                unapplied: 0,
                last_entry: Default::default(),
                term,
                highest_cursor: 0,
                highest_type: 0,
                failovers: Default::default(),
                changes: None,
                unreadable: Vec::new(),
                doubt: Default::default(),
                set_aside: 0,
                supersedes: None,
            });
            node
        };
        assert!(choose_history(&[node_at(0, 0), voter_in(0)]).is_ok());
        assert!(choose_history(&[node_at(0, 0), voter_in(1)]).is_err());
    }

    #[test]
    fn damaged_files_count_as_a_history() {
        let mut node = node_at(0, 0);
        node.inventory.damaged_folders.push("data/damaged-1".into());
        assert!(choose_history(&[node]).is_err());
    }
}
