//! Decides what counts as a problem, and words it for an operator.

use std::collections::BTreeSet;

use liana_model::cluster::Role;
use liana_model::recovery::Loss;
use liana_model::{Millis, ShardId};

use crate::report::{Condition, Member, Report};
use crate::shards::{ShardState, ShardStatus};
use crate::waits::Stage;

/// With no fault, writes are seen everywhere within a second. After two seconds, followers look for another source.
pub const TOO_FAR_BEHIND: Millis = 2000;
/// A line names at most this many of the nodes or shards that share its problem.
const EXAMPLES: usize = 3;

/// The only problem reported for a cluster whose nodes are all empty, because its shards' other problems follow from
/// this one.
pub const NO_HISTORY: &str = "no node has a history, so no shard serves: run `liana bootstrap` if the cluster is new; \
    if it is not, its disks are missing";

/// Returns the node's worst problem. It has no figures in it, so that nodes with the same problem can share a line.
///
/// A wrong clock is named as well, because it may be the cause: certificates look expired by a clock that is far ahead.
pub fn of_node(report: &Report) -> Option<String> {
    let clock = report.clock_error().map(|error| format!("its clock is {error} the other nodes' clocks"));
    match (clock, worst_but_clock(report)) {
        (Some(clock), Some(worst)) => Some(format!("{clock}; {worst}")),
        (clock, worst) => clock.or(worst),
    }
}

fn worst_but_clock(report: &Report) -> Option<String> {
    let any = |condition| report.replicas_in_use().any(|replica| replica.condition == condition);
    let follower = report.follower.clone().unwrap_or_default();
    let lacks_room = report.replicas.iter().any(|replica| replica.lacks_room);
    let problems = [
        (report.is_stuck(), "stuck"),
        (report.keys.as_ref().is_some_and(|keys| keys.days_left().is_none()), "its certificate has expired"),
        (any(Condition::ReadOnly), "cannot write to disk"),
        (report.disk_hangs(), "its disk hangs"),
        (
            lacks_room && report.disk_is_nearly_full,
            "its disk is nearly full, and some replicas wait for room",
        ),
        (report.disk_is_nearly_full, "its disk is nearly full"),
        (lacks_room, "some replicas wait for room on its disk"),
        (!report.has_history && !report.replicas.is_empty(), "has no history"),
        (report.replicas.iter().any(|replica| replica.loss().is_some()), "refuses to serve lost shards"),
        (follower.audit_mismatches > 0, "the auditor has found wrong cache entries"),
        (follower.unreadable > 0, "cannot read some shards"),
        (follower.unwritable > 0, "cannot write to some shards"),
        (report.damage.rebuilding > 0, "some replicas are being rebuilt"),
        (report.replicas_in_use().any(|replica| !replica.may_answer), "has restarted, and has not caught up"),
        (any(Condition::CatchingUp), "some replicas are not current"),
        (report.lag_ms() > Some(TOO_FAR_BEHIND), "over 2 s behind"),
        (follower.remote > 0, "cache misses go to another region"),
    ];
    let worst = problems.into_iter().find(|&(is_present, _)| is_present).map(|(_, problem)| problem.into());
    worst.or_else(|| of_traffic(report))
}

/// Failures do not hide late reads, because a follower sheds commands when its reads wait, and the wait is the cause.
fn of_traffic(report: &Report) -> Option<String> {
    let failing = (report.traffic.failures > 0.0).then(|| "requests are failing".to_owned());
    match (failing, late_reads(report)) {
        (Some(failing), Some(late)) => Some(format!("{failing}; {late}")),
        (failing, late) => failing.or(late),
    }
}

fn late_reads(report: &Report) -> Option<String> {
    let waiting_for = match report.traffic.cause_of_late_reads(|stage| !stage.is_for_consistency())? {
        Stage::Leader => "a leader",
        Stage::Admission => "their connection's earlier misses",
        _ => "the follower's threads",
    };
    Some(format!("reads are late, waiting for {waiting_for}"))
}

/// Two leaders that cannot connect may both look healthy, until the loss of a third stops the shards that they share. A
/// node that is down, or that has a problem of its own, is reported as that.
pub fn missing_connections(reports: &[(&Member, &Report)]) -> Option<String> {
    let healthy = || reports.iter().filter(|(_, report)| of_node(report).is_none());
    let mut pairs = BTreeSet::new();
    for (member, report) in healthy().filter(|(_, report)| !report.missing_peers.is_empty()) {
        for (peer, _) in healthy().filter(|(peer, _)| report.missing_peers.contains(&peer.name)) {
            let (one, other) = (&member.name, &peer.name);
            pairs.insert(format!("{} and {}", one.min(other), one.max(other)));
        }
    }
    line("these leaders cannot connect to each other; see their logs", "pair", &Vec::from_iter(pairs))
}

/// Each side of a fork may look healthy by itself.
pub fn rivals(reports: &[(&Member, &Report)]) -> Option<String> {
    let rival = reports.iter().find_map(|(_, report)| report.rival.as_ref())?;
    let reached = reports.iter().filter(|(_, report)| report.rival.is_some()).map(|(it, _)| it.name.clone());
    let problem = format!(
        "reached by another branch of the cluster, which has {rival}, and may take writes too; stop one branch's nodes"
    );
    line(&problem, "node", &Vec::from_iter(reached))
}

/// The controller neither begins a change that was recorded with `--no-wait`, nor removes a leader.
pub fn unfinished_change(reports: &[(&Member, &Report)]) -> Option<String> {
    let warning = "a change of the cluster is unfinished; unless `liana reconfigure` is running, \
        run `liana reconfigure resume`";
    reports.iter().any(|(_, report)| report.has_unfinished_change).then(|| warning.into())
}

/// A node with an empty data folder has only its cluster file, and takes a later config only from a node that proves that
/// it is a leader. If there is none, an operator must confirm the config.
pub fn outdated_files(reports: &[(&Member, &Report)]) -> Option<String> {
    let latest = reports.iter().map(|(_, report)| report.epoch).max()?;
    let is_leader = |member: &Member| member.role == Role::Leader;
    let leaders_lack_it = !reports.iter().any(|(member, report)| is_leader(member) && report.epoch == latest);
    let outdated = reports.iter().filter(|(member, report)| {
        report.epoch < latest && (!report.has_history || (leaders_lack_it && is_leader(member)))
    });
    let warning = "has an outdated cluster config; if that lasts, check the file that `liana reconfigure file` \
        prints, and restart the node with it";
    line(warning, "node", &outdated.map(|(member, _)| member.name.clone()).collect::<Vec<_>>())
}

/// Leaders that know of a move only from their disks could elect a second primary if those disks went back in time.
pub fn missing_records(reports: &[(&Member, &Report)]) -> Option<String> {
    let lacking = reports.iter().filter(|(_, report)| report.config_record.is_some_and(|it| !it.is_recorded));
    let warning = "needs a new cluster file, because shards have moved; run `liana reconfigure resume`";
    line(warning, "node", &lacking.map(|(member, _)| member.name.clone()).collect::<Vec<_>>())
}

/// Explains a high latency that is no fault of the cluster's, because the clients have asked for it.
pub fn note_on_consistent_reads(reports: &[(&Member, &Report)]) -> Option<String> {
    let is_slow = |report: &Report| report.traffic.cause_of_late_reads(Stage::is_for_consistency).is_some();
    let nodes = reports.iter().filter(|(_, report)| is_slow(report)).map(|(member, _)| member.name.clone());
    let note =
        "reads are slow because they ask for FRESH, MAXAGE or SESSION, or follow their connection's writes";
    line(note, "node", &nodes.collect::<Vec<_>>())
}

/// Returns a few lines, however many nodes there are. `unhealthy_nodes` has each such node's name and problem.
pub fn of_cluster<'a>(
    shards: &[ShardStatus],
    unhealthy_nodes: impl Iterator<Item = (&'a str, &'a str)>,
) -> Vec<String> {
    let mut lines = of_lost_shards(shards);
    lines.extend(of_closed_shards(shards));
    lines.extend(of_restarted_shards(shards));
    for (state, problem) in [
        (ShardState::NoPrimary, "no primary"),
        (ShardState::AwaitingVoters, "recovered, but no writes until its voters are rebuilt"),
        (ShardState::UnderReplicated, "under-replicated"),
    ] {
        let found = shards.iter().filter(|shard| shard.state == state).map(|shard| shard.shard.to_string());
        lines.extend(line(problem, "shard", &found.collect::<Vec<_>>()));
    }
    lines.extend(of_old_locks(shards));
    lines.extend(of_nodes(unhealthy_nodes));
    lines
}

/// Returns one line for each distinct problem among these nodes' names and problems.
pub fn of_nodes<'a>(unhealthy_nodes: impl Iterator<Item = (&'a str, &'a str)>) -> Vec<String> {
    let mut groups: Vec<(&str, Vec<String>)> = Vec::new();
    for (name, problem) in unhealthy_nodes {
        match groups.iter_mut().find(|(known, _)| *known == problem) {
            Some((_, names)) => names.push(name.into()),
            None => groups.push((problem, vec![name.into()])),
        }
    }
    groups.iter().filter_map(|(problem, names)| line(problem, "node", names)).collect()
}

/// Returns one line for each reason for a loss. Unlike other problems, these lines name every shard.
pub fn of_lost_shards(shards: &[ShardStatus]) -> Vec<String> {
    let line = |loss| {
        let lost: Vec<_> =
            shards.iter().filter(|status| status.loss == Some(loss)).map(|status| status.shard).collect();
        let names = name_shards(&lost);
        let reason = explain_loss(loss, shards.iter().all(|status| status.replicas == 1));
        if lost.is_empty() {
            return None;
        }
        Some(format!("{names}: lost, because {reason}; run `liana recover`"))
    };
    [Loss::Majority, Loss::Divergence].into_iter().filter_map(line).collect()
}

fn of_closed_shards(shards: &[ShardStatus]) -> Option<String> {
    let closed =
        Vec::from_iter(shards.iter().filter(|status| status.closed_for_load).map(|status| status.shard));
    (!closed.is_empty()).then(|| {
        format!(
            "{}: closed to clients for a bulk load or a restore; if that command has gone, the cluster ends \
             the load after 30 s, or at once with `liana import --end-bulk`",
            name_shards(&closed)
        )
    })
}

fn of_old_locks(shards: &[ShardStatus]) -> Option<String> {
    let (locked, deciders): (Vec<_>, BTreeSet<_>) =
        shards.iter().filter_map(|status| Some((status.shard, status.awaited_decider?))).unzip();
    (!locked.is_empty()).then(|| {
        format!(
            "{}: isolated blocks have held locks for over 5 s, and writes to their items are refused until {} can be reached",
            name_shards(&locked),
            name_shards(&Vec::from_iter(deciders))
        )
    })
}

/// The shards whose running replicas have all restarted, and cannot show that their disks are not old copies.
fn of_restarted_shards(shards: &[ShardStatus]) -> Option<String> {
    let is_waiting =
        |status: &&ShardStatus| status.home.is_some() && status.answering == 0 && status.loss.is_none();
    let waiting: Vec<_> = shards.iter().filter(is_waiting).map(|status| status.shard).collect();
    if waiting.is_empty() {
        return None;
    }
    Some(format!(
        "{}: no replica may answer, because every running replica has restarted and not caught up; start the missing \
             leaders, or restart the running voters with `liana serve --trust-disk` if their disks are not old copies",
        name_shards(&waiting)
    ))
}

/// Words the reason for a loss. The operator of a standalone server is not expected to know what a voter is.
pub fn explain_loss(loss: Loss, is_only_replica: bool) -> &'static str {
    match loss {
        _ if is_only_replica => "the data on disk is damaged, missing or out of date",
        Loss::Majority => "a majority of the voters are empty, damaged or rolled back",
        Loss::Divergence => "a node has seen committed writes that the voters no longer have",
    }
}

/// Names shards that are in ascending order, such as "shard 3" or "shards 0-4, 7, 8".
pub fn name_shards(shards: &[ShardId]) -> String {
    let runs = shards.chunk_by(|before, after| after - before == 1).map(|run| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        short => short.iter().map(ShardId::to_string).collect::<Vec<_>>().join(", "),
    });
    let noun = if shards.len() == 1 { "shard" } else { "shards" };
    format!("{noun} {}", runs.collect::<Vec<_>>().join(", "))
}

/// Words a problem that several nodes or shards share, and names a few of them.
pub fn line(problem: &str, noun: &str, names: &[String]) -> Option<String> {
    let examples = names[..names.len().min(EXAMPLES)].join(", ");
    match names.len() {
        0 => None,
        1 => Some(format!("{noun} {examples}: {problem}")),
        count @ ..=EXAMPLES => Some(format!("{count} {noun}s ({examples}): {problem}")),
        count => Some(format!("{count} {noun}s ({examples}, ...): {problem}")),
    }
}
