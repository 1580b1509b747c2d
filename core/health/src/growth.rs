//! Warns that a cluster is outgrowing its shards. Their number is fixed, and the only remedy takes longer the later it comes.

use liana_model::cluster::Role;

use crate::report::{Member, Report};

/// A shard moves whole. At a quarter of the default rate of snapshots, one of this size takes three minutes.
const LARGE_SHARD: u64 = 8 << 30;
/// With fewer shards than this for each of a region's leaders, one more replica is half a leader's load.
const FEW_SHARDS: usize = 2;

pub fn warning(reports: &[(&Member, &Report)]) -> Option<String> {
    let leaders = || reports.iter().filter(|(member, _)| member.role == Role::Leader);
    let shards = leaders().map(|(_, report)| report.shards).max()?.saturating_sub(1);
    let replicas: usize = leaders().map(|(_, report)| report.replicas.len()).sum();
    let mean_bytes =
        leaders().map(|(_, report)| report.graph_bytes).sum::<u64>().checked_div(replicas as u64)?;
    let in_region = |region: &str| leaders().filter(|(member, _)| member.region == region).count();
    let most_leaders = leaders().map(|(member, _)| in_region(&member.region)).max()?;
    let sign = if mean_bytes >= LARGE_SHARD {
        format!("they hold {} GiB each", mean_bytes >> 30)
    } else if most_leaders > 3 && shards < FEW_SHARDS * most_leaders {
        format!("a region has {most_leaders} leaders")
    } else {
        return None;
    };
    Some(format!(
        "the cluster is outgrowing its {shards} shards, since {sign}; restore a backup into one with more, while that is quick"
    ))
}
