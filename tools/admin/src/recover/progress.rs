//! Waits until the shards that were recovered serve again.
//!
//! The leaders' status decides whether they do. The operator's next command is likely to go to the same follower as this
//! one, so that follower is given a moment to hear of it too. It may be cut off, though, and then it never will.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use liana_health::{ShardState, Status, name_shards};
use liana_http::survey::{ask_each, probe};
use liana_model::ShardId;
use liana_model::recovery::CopyState;
use liana_security::Credentials;

use super::plan::Step;
use crate::nodes::{Nodes, Survey};
use crate::notes::Notes;

/// Twice the time in which a follower that can reach a shard is promised to be current.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(10);

/// A recovered shard takes writes once a majority of its voters are rebuilt, which takes as long as copying it.
pub async fn await_service(nodes: &Nodes, steps: &[Step], follower: &str) -> Result<()> {
    let mut waiting: Vec<_> = steps.iter().filter(|step| step.recovers()).map(Step::shard).collect();
    let (mut notes, mut all_serve_since) = (Notes::default(), None);
    loop {
        let status = nodes.status().await;
        let still_waits = async |shard| {
            let is_done = serves(&status, shard) && takes_writes(follower, shard).await;
            (!is_done).then_some(shard)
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
                 cut off from the leaders; `liana status` says more",
                name_shards(&waiting)
            );
            return Ok(());
        }
        if status.shards.iter().any(|it| it.state == ShardState::Lost && waiting.contains(&it.shard)) {
            check_sources(steps, &waiting, &nodes.survey().await?)?;
        }
        let note = || {
            let (names, problems) = (name_shards(&waiting), status.problems.join("; "));
            format!("Still waiting for {names}. The recovery goes on if you interrupt this. ({problems})")
        };
        notes.pause(note).await;
    }
}

fn serves(status: &Status, shard: ShardId) -> bool {
    status.shards.get(usize::from(shard)).is_some_and(|it| it.state > ShardState::AwaitingVoters)
}

/// Reserving no ids is a write that changes nothing.
async fn takes_writes(follower: &str, shard: ShardId) -> bool {
    let Ok(pass) = Credentials::from_environment() else { return false };
    probe(follower, pass, &["SHARD.RESERVE", &shard.to_string(), "0"]).await.is_ok()
}

/// Fails if a chosen copy has stopped working, because more damage came to light or its node restarted. Its shard
/// would never come back without another order.
fn check_sources(steps: &[Step], waiting: &[ShardId], survey: &Survey) -> Result<()> {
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
