//! Each shard, pieced together from its replicas.

use liana_model::ShardId;
use liana_model::recovery::Loss;
use serde::Serialize;

use crate::report::{Condition, Member, Report};

#[derive(Debug, Default, Serialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub state: ShardState,
    /// Why the shard is lost, if it is.
    pub loss: Option<Loss>,
    /// `None` if no replica answered.
    pub home: Option<String>,
    pub primary: Option<String>,
    pub primary_region: Option<String>,
    pub replicas: usize,
    pub current: usize,
    #[serde(skip)]
    pub awaits_voters: bool,
    /// How many of its replicas may answer reads.
    pub answering: usize,
}

/// From worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    /// The shard refuses reads and writes, because it may lack writes that were acknowledged.
    Lost,
    #[default]
    NoPrimary,
    /// An operator has recovered it, and it takes no writes until a majority of its voters are rebuilt.
    AwaitingVoters,
    UnderReplicated,
    /// Led from outside its home. Its writes are slower, and no less safe.
    Away,
    Healthy,
}

/// A leader that was cut off may not know yet that it is deposed, so the latest term is believed.
pub fn of(reports: &[(&Member, &Report)]) -> Vec<ShardStatus> {
    let count = reports.iter().map(|(_, report)| report.shards).max().unwrap_or(0);
    let blank = |shard| (ShardStatus { shard, ..ShardStatus::default() }, None);
    let mut shards: Vec<_> = (0..=ShardId::MAX).take(count).map(blank).collect();
    for (member, report) in reports {
        for replica in &report.replicas {
            let Some((shard, term)) = shards.get_mut(usize::from(replica.shard)) else { continue };
            let current = replica.condition == Condition::Current && !report.is_stuck();
            shard.answering += usize::from(replica.may_answer);
            shard.current += usize::from(current);
            // A divergence is the more lasting reason, since no disk that comes back can end it.
            if replica.loss().is_some() && shard.loss != Some(Loss::Divergence) {
                shard.loss = replica.loss();
            }
            let leads = current && replica.primary_term > *term;
            if leads || shard.home.is_none() {
                (shard.home, shard.replicas) = (Some(replica.home.clone()), replica.group);
            }
            if leads {
                (*term, shard.awaits_voters) = (replica.primary_term, replica.awaits_voters);
                (shard.primary, shard.primary_region) =
                    (Some(member.name.clone()), Some(member.region.clone()));
            }
        }
    }
    shards.into_iter().map(|(shard, _)| conclude(shard)).collect()
}

fn conclude(mut shard: ShardStatus) -> ShardStatus {
    // A replica that is cut off may still believe in a lost majority. A primary that commits disproves it.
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
