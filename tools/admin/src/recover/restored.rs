//! `liana recover --restored`: takes an operator's word that shards have gone back to old disks.
//!
//! Old disks continue their history, so unless a witness of the later writes is in reach, no node can tell a restore from a
//! restart. A new history makes it plain: every cache is dropped, and every earlier position in the feed gets `TRIMMED`.
//!
//! The shards are stopped before their copies are compared, so that no write is acknowledged which the chosen copy lacks.
//! From then on they are lost like any other, and an interrupted command can simply be run again.

use anyhow::{Result, ensure};
use liana_health::Status;
use liana_health::admin::Action;
use liana_http::survey::ask_each;
use liana_model::cluster::Role;
use liana_model::recovery::Loss;

use super::assessment::Assessment;
use super::plan::Request;
use crate::nodes::{Nodes, Survey};

/// Counts the requested shards as lost. If `is_confirmed`, it also stops them, and surveys the nodes again.
pub async fn declare(
    request: &Request,
    is_confirmed: bool,
    nodes: &Nodes,
    status: &mut Status,
    survey: &mut Survey,
) -> Result<()> {
    for shard in status.shards.iter_mut().filter(|it| request.shard.is_none_or(|only| only == it.shard)) {
        // Unless a node knows better, the copies lie on one branch, and Raft's rule finds the best.
        shard.loss.get_or_insert(Loss::Majority);
    }
    // Nothing may stop for a request that would then be refused.
    let assessment = Assessment::new(status, survey);
    request.plan(&assessment)?;
    let unreachable = assessment.unreachable_leaders();
    ensure!(
        unreachable.is_empty() || request.ignore_unreachable,
        "{} did not answer, and may go on acknowledging writes. Start the nodes that you can, or add --ignore-unreachable",
        unreachable.join(", ")
    );
    if is_confirmed {
        let leaders = survey.answered.iter().filter(|node| node.member.role == Role::Leader).collect();
        let stop = |leader| nodes.order(leader, Action::DeclareRestored(request.shard));
        ask_each(leaders, stop).await.into_iter().collect::<Result<()>>()?;
        *survey = nodes.survey().await?;
    }
    Ok(())
}
