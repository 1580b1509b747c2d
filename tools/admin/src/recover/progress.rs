//! Waits until the recovered shards serve again.
//!
//! The leaders' reports decide whether a shard serves. The operator's next command will probably go to the same
//! follower as this command, so that follower also gets some time to learn of the recovery. The time is limited,
//! because the follower may be partitioned from the leaders.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use liana_health::{ShardState, Status, name_shards};
use liana_http::survey::{ask_each, probe};
use liana_model::ShardId;
use liana_model::recovery::CopyState;
use liana_security::Credentials;

use super::assessment::copies;
use super::plan::Step;
use crate::ConnectArgs;
use crate::nodes::{Nodes, Survey};
use crate::poller::Poller;
use crate::reconfigure::session::Session;

/// Twice the time in which a follower that can reach a shard is promised to be current.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(10);

/// A recovered shard takes writes once a majority of its voters are rebuilt, which takes as long as copying it.
pub async fn await_service(nodes: &Nodes, steps: &[Step], follower: &str) -> Result<()> {
    let mut waiting: Vec<_> = steps.iter().filter(|step| step.recovers()).map(Step::shard).collect();
    let mut poller = Poller::default();
    let mut all_serve_since = None;
    loop {
        let status = nodes.status().await;
        let still_waits = async |shard| {
            let is_done = serves(&status, shard) && takes_writes(follower, shard).await;
            if is_done { None } else { Some(shard) }
        };
        waiting = ask_each(waiting, still_waits).await.into_iter().flatten().collect();
        if waiting.is_empty() {
            return Ok(());
        }
        if !waiting.iter().all(|&shard| serves(&status, shard)) {
            all_serve_since = None;
        } else if all_serve_since.get_or_insert_with(Instant::now).elapsed() >= FOLLOWER_TIMEOUT {
            eprintln!(
                "warning: the recovery has finished, but the follower at {follower} takes no writes for {}. It may be \
                 unable to reach the leaders; see `liana status`",
                name_shards(&waiting)
            );
            return Ok(());
        }
        if status.shards.iter().any(|it| it.state == ShardState::Lost && waiting.contains(&it.shard)) {
            check_chosen_copies(steps, &waiting, &nodes.survey().await?)?;
        }
        let message = || {
            let names = name_shards(&waiting);
            let problems = status.problems.join("; ");
            format!("Still waiting for {names}. The recovery continues if you interrupt this. ({problems})")
        };
        poller.wait(message).await;
    }
}

/// An absent leader may return as soon as the command has ended. Its config undoes the recovered shards' places, unless the
/// controller has [recorded](liana_model::cluster::RecoveredShards) their histories by then.
pub async fn await_record(nodes: &Nodes, follower: &str) -> Result<()> {
    let (status, survey) = (nodes.status().await, nodes.survey().await?);
    if status.shards.last().is_none_or(|catalog| !serves(&status, catalog.shard)) {
        return Ok(());
    }
    let serving = copies(&survey, |copy| copy.state == CopyState::Live && serves(&status, copy.shard));
    let recorded = async {
        let client = ConnectArgs::from_environment(follower).connect_from(0).await?;
        let mut poller = Poller::default();
        loop {
            let config = Session::new(&client).fetch().await?;
            if !serving.iter().any(|it| config.lacks_recovery(it.report.shard, it.report.position.history)) {
                return anyhow::Ok(());
            }
            poller.wait(|| "Still waiting for the cluster config to record the recovery.".into()).await;
        }
    };
    if !matches!(tokio::time::timeout(FOLLOWER_TIMEOUT, recorded).await, Ok(Ok(()))) {
        eprintln!(
            "warning: the follower at {follower} has no cluster config that records the recovery. Let `liana status` find a \
             primary for the catalog before you start the absent leaders"
        );
    }
    Ok(())
}

fn serves(status: &Status, shard: ShardId) -> bool {
    status.shards.get(usize::from(shard)).is_some_and(|it| it.state > ShardState::AwaitingVoters)
}

/// Probes the shard by reserving no ids, which is a write that changes nothing.
async fn takes_writes(follower: &str, shard: ShardId) -> bool {
    let Ok(credentials) = Credentials::from_environment() else { return false };
    probe(follower, credentials, &["SHARD.RESERVE", &shard.to_string(), "0"]).await.is_ok()
}

/// Fails if a chosen copy has stopped working, because its node found more damage or restarted. The shard would never
/// serve again without another recovery.
fn check_chosen_copies(steps: &[Step], waiting: &[ShardId], survey: &Survey) -> Result<()> {
    let has_failed = |step: &&Step| {
        let node = survey.answered.iter().find(|node| node.member.name == step.copy.node);
        node.into_iter().flat_map(|node| &node.inventory.copies).any(|copy| {
            (copy.shard, copy.number) == (step.shard(), step.copy.report.number)
                && copy.state != CopyState::Live
        })
    };
    let failed = steps.iter().filter(has_failed).map(Step::shard);
    let failed: Vec<_> = failed.filter(|shard| waiting.contains(shard)).collect();
    ensure!(
        failed.is_empty(),
        "{}: lost again, because the chosen copy's node found more damage or restarted; run `liana recover` again",
        name_shards(&failed)
    );
    Ok(())
}
