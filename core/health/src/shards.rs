//! Works out each shard's state from the reports of its replicas.

use liana_model::ShardId;
use liana_model::recovery::Loss;
use serde::Serialize;

use crate::report::{Condition, Member, PurgeReport, Report};

/// One shard, as its replicas report it.
#[derive(Debug, Default, Serialize)]
pub struct ShardStatus {
    /// The shard's number.
    pub shard: ShardId,
    /// The shard's worst condition.
    pub state: ShardState,
    /// Why the shard is lost, if it is.
    pub loss: Option<Loss>,
    /// The shard's home region, or `None` if no replica answered.
    pub home: Option<String>,
    /// The name of the node that holds the primary, if a current replica says that it is the primary.
    pub primary: Option<String>,
    /// The region of that node.
    pub primary_region: Option<String>,
    /// How many replicas the shard should have.
    pub replicas: usize,
    /// How many of those are current.
    pub current: usize,
    /// Whether the shard has been recovered, and takes no writes until a majority of its voters are rebuilt.
    #[serde(skip)]
    pub awaits_voters: bool,
    /// Whether the primary says that a bulk load or a restore has closed the shard to clients.
    pub closed_for_load: bool,
    /// If an isolated block has held a lock on the shard for over 5 s, the shard that must decide it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub awaited_decider: Option<ShardId>,
    /// How many replicas may answer reads.
    pub answering: usize,
    /// The unfinished purges, if the primary has any.
    pub purges: Option<PurgeReport>,
}

/// A shard's condition, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    /// The shard refuses reads and writes, because it may lack writes that were acknowledged.
    Lost,
    /// No current replica says that it is the primary, so the shard takes no writes.
    #[default]
    NoPrimary,
    /// An operator has recovered the shard, and it takes no writes until a majority of its voters are rebuilt.
    AwaitingVoters,
    /// The shard works, but some replicas are down or behind.
    UnderReplicated,
    /// The primary is outside the shard's home region. Writes are slower, and no less safe.
    Away,
    /// Every replica is current, and the primary is in the home region.
    Healthy,
}

/// Returns the status of every shard. A partitioned primary may not know yet that it has been replaced, so of several
/// primaries the one with the latest term is believed.
pub fn from_reports(reports: &[(&Member, &Report)]) -> Vec<ShardStatus> {
    let count = reports.iter().map(|(_, report)| report.shards).max().unwrap_or(0);
    let blank = |shard| (ShardStatus { shard, ..ShardStatus::default() }, None);
    let mut shards: Vec<_> = (0..=ShardId::MAX).take(count).map(blank).collect();
    for (member, report) in reports {
        for replica in &report.replicas {
            let Some((shard, term)) = shards.get_mut(usize::from(replica.shard)) else { continue };
            let current = replica.condition == Condition::Current && !report.is_stuck();
            if replica.may_answer {
                shard.answering += 1;
            }
            if current && !replica.is_leaving {
                shard.current += 1;
            }
            // Of the two reasons for a loss, a divergence is the one to report, since it lasts even if the missing
            // disks return.
            if replica.loss().is_some() && shard.loss != Some(Loss::Divergence) {
                shard.loss = replica.loss();
            }
            let is_latest_primary = current && replica.primary_term > *term;
            if is_latest_primary || shard.home.is_none() {
                shard.home = Some(replica.home.clone());
                shard.replicas = replica.group;
            }
            if is_latest_primary {
                *term = replica.primary_term;
                shard.awaits_voters = replica.awaits_voters;
                shard.closed_for_load = replica.is_closed_for_load;
                shard.awaited_decider = replica.awaited_decider;
                shard.purges = replica.purges.clone();
                shard.primary = Some(member.name.clone());
                shard.primary_region = Some(member.region.clone());
            }
        }
    }
    shards.into_iter().map(|(shard, _)| conclude(shard)).collect()
}

fn conclude(mut shard: ShardStatus) -> ShardStatus {
    // A partitioned replica may still believe that the majority is lost. A current primary disproves that.
    if shard.loss == Some(Loss::Majority) && shard.primary.is_some() {
        shard.loss = None;
    }
    ShardStatus { state: state(&shard), ..shard }
}

fn state(shard: &ShardStatus) -> ShardState {
    match &shard.primary_region {
        _ if shard.loss.is_some() => ShardState::Lost,
        None => ShardState::NoPrimary,
        _ if shard.awaits_voters => ShardState::AwaitingVoters,
        _ if shard.current < shard.replicas => ShardState::UnderReplicated,
        region if *region != shard.home => ShardState::Away,
        _ => ShardState::Healthy,
    }
}
