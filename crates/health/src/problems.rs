//! What counts as unwell, in words for an operator.

use liana_graph::Millis;

use crate::report::{Condition, Report};
use crate::shards::{ShardState, ShardStatus};

/// With no fault, writes are seen everywhere within a second. Followers look elsewhere after two.
const TOO_FAR_BEHIND: Millis = 2000;
const EXAMPLES: usize = 3;

/// The worst one. Figures are left out, so that nodes with the same trouble can be named together.
pub fn of_node(report: &Report) -> Option<String> {
    let any = |condition| report.replicas.iter().any(|replica| replica.condition == condition);
    let follower = report.follower.clone().unwrap_or_default();
    let problems = [
        (report.is_stuck(), "stuck"),
        (any(Condition::ReadOnly), "cannot write to disk"),
        (follower.audit_mismatches > 0, "the auditor has found wrong entries"),
        (follower.unreadable > 0, "cannot read some shards"),
        (follower.unwritable > 0, "cannot write to some shards"),
        (any(Condition::CatchingUp), "some replicas are not current"),
        (report.lag_ms() > Some(TOO_FAR_BEHIND), "over 2 s behind"),
        (follower.remote > 0, "misses go to another region"),
        (report.traffic.failures > 0.0, "requests are failing"),
    ];
    problems.into_iter().find(|problem| problem.0).map(|problem| problem.1.into())
}

/// A few lines, however many nodes there are. `troubled` names nodes, each with its problem.
pub fn of_cluster<'a>(
    shards: &[ShardStatus],
    troubled: impl Iterator<Item = (&'a str, &'a str)>,
) -> Vec<String> {
    let mut lines = Vec::new();
    for (state, problem) in
        [(ShardState::Leaderless, "no leader"), (ShardState::UnderReplicated, "under-replicated")]
    {
        let found = shards.iter().filter(|shard| shard.state == state).map(|shard| shard.shard.to_string());
        lines.extend(line(problem, "shard", &found.collect::<Vec<_>>()));
    }
    let mut groups: Vec<(&str, Vec<String>)> = Vec::new();
    for (name, problem) in troubled {
        match groups.iter_mut().find(|group| group.0 == problem) {
            Some(group) => group.1.push(name.into()),
            None => groups.push((problem, vec![name.into()])),
        }
    }
    lines.extend(groups.iter().filter_map(|(problem, names)| line(problem, "node", names)));
    lines
}

fn line(problem: &str, noun: &str, names: &[String]) -> Option<String> {
    let examples = names[..names.len().min(EXAMPLES)].join(", ");
    match names.len() {
        0 => None,
        1 => Some(format!("{noun} {examples}: {problem}")),
        count @ ..=EXAMPLES => Some(format!("{count} {noun}s ({examples}): {problem}")),
        count => Some(format!("{count} {noun}s ({examples}, ...): {problem}")),
    }
}
