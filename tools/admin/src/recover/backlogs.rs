//! Finds the writes that other shards still hold for a copy whose cursors are in doubt.
//!
//! The copy may have applied any of them already, so its new history skips them all, and their nodes save them for the operator.
//! That is safe only if no source can come up with a further row that it had delivered. A source that has yet to run the end of
//! its log can, so such shards are recovered first.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use liana_health::admin::{Action, Outcome};
use liana_health::name_shards;
use liana_http::survey::ask_each;
use liana_model::ShardId;
use liana_model::recovery::{BacklogEnd, CopyState, Doubt};

use super::assessment::{self, Assessment};
use super::copy::ShardCopy;
use super::plan::Step;
use crate::nodes::{Nodes, Survey, SurveyedNode};

/// Fails if the steps need the outbox of a lost shard that they leave with a log to run.
pub fn check_order(steps: &[Step], assessment: &Assessment) -> Result<()> {
    let destinations = destinations(steps, assessment);
    let left_lost = assessment.lost.iter().filter(|lost| {
        lost.shard != assessment.catalog_shard
            && steps.iter().all(|step| step.shard() != lost.shard)
            && lost.copies.first().is_some_and(|best| best.report.doubt == Doubt::None)
    });
    let sources: Vec<_> = left_lost.map(|lost| lost.shard).collect();
    ensure!(
        destinations.is_empty() || sources.is_empty(),
        "the chosen copy of {} may have forgotten the writes that it had from {}; recover that first, or use --all",
        name_shards(&destinations),
        name_shards(&sources)
    );
    Ok(())
}

/// Has the nodes save the backlogs, and returns where they end. All the other steps must have been carried out.
pub async fn save(
    nodes: &Nodes,
    steps: &[Step],
    assessment: &Assessment,
    ignore_unreachable: bool,
) -> Result<Vec<BacklogEnd>> {
    let destinations = destinations(steps, assessment);
    if destinations.is_empty() {
        return Ok(Vec::new());
    }
    let survey = nodes.survey().await?;
    let (sources, unknown) = sources(steps, assessment, &survey);
    ensure!(
        unknown.is_empty() || ignore_unreachable,
        "the writes that {} had sent to {} cannot be listed now, and could be made twice. Start the leaders that are down, and \
         run `liana recover` again, or add --ignore-unreachable",
        name_shards(&unknown),
        name_shards(&destinations)
    );
    let save = async |node: &SurveyedNode| {
        let held = sources.iter().filter(|copy| copy.node == node.member.name);
        let copies: Vec<_> = held.map(|copy| (copy.report.shard, copy.report.number)).collect();
        if copies.is_empty() {
            return Ok(Vec::new());
        }
        match nodes
            .outcome_of(node, Action::SaveBacklogs { copies, destinations: destinations.clone() })
            .await?
        {
            Outcome::Backlogs(ends) => Ok(ends),
            other => bail!("{} was asked for its backlogs, and answered {other:?}", node.member.name),
        }
    };
    let ends = ask_each(survey.answered.iter().collect(), save).await;
    Ok(ends.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

/// The catalog exchanges no writes with other shards.
fn destinations(steps: &[Step], assessment: &Assessment) -> Vec<ShardId> {
    let doubtful = steps.iter().filter(|step| step.doubts_bookkeeping()).map(Step::shard);
    doubtful.filter(|&shard| shard != assessment.catalog_shard).collect()
}

/// The copies whose outboxes may yet be delivered, and the shards for which those are not known.
pub fn sources(steps: &[Step], assessment: &Assessment, survey: &Survey) -> (Vec<ShardCopy>, Vec<ShardId>) {
    let mut live = assessment::copies(survey, |copy| copy.state == CopyState::Live);
    live.sort_by_key(|copy| (copy.report.position.history, copy.report.position.entry));
    let mut furthest: BTreeMap<_, _> = live.into_iter().map(|copy| (copy.report.shard, copy)).collect();
    let (mut sources, mut unknown) = (Vec::new(), Vec::new());
    for shard in 0..assessment.catalog_shard {
        let step = steps.iter().find(|step| step.shard() == shard);
        let lost = assessment.lost.iter().find(|lost| lost.shard == shard);
        let copies = match (step, lost) {
            (Some(step), _) if step.doubts_bookkeeping() => Some(vec![step.copy.clone()]),
            (None, Some(lost)) => Some(lost.copies.clone()),
            _ => {
                // A primary has applied all that it has delivered. Without one, such rows may still lie in a log.
                let is_whole = |copy: &ShardCopy| {
                    copy.report.unapplied == 0 || !assessment.without_primary.contains(&shard)
                };
                furthest.remove(&shard).filter(is_whole).map(|copy| vec![copy])
            }
        };
        let has_answered =
            |copy: &ShardCopy| survey.answered.iter().any(|node| node.member.name == copy.node);
        if !copies.as_ref().is_some_and(|copies| copies.iter().all(has_answered)) {
            unknown.push(shard);
        }
        sources.extend(copies.into_iter().flatten());
    }
    (sources, unknown)
}
