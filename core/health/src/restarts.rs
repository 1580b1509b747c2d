//! What restarted voters are waiting for, and whether more nodes may be stopped.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::ShardId;
use liana_model::cluster::Role;

use crate::problems::{TOO_FAR_BEHIND, line, name_shards};
use crate::report::{Condition, Member, Report, answered};
use crate::shards::{self, ShardState, ShardStatus};
use crate::voters::Voters;

/// Names the nodes that keep shards from having a primary, each with its remedy. They may hold none of those shards.
pub fn problems(shards: &[ShardStatus], reports: &[(&Member, &Report)]) -> Vec<String> {
    let lacks_primary = |report: &&Report| {
        let mut held = report.replicas.iter().filter_map(|replica| shards.get(usize::from(replica.shard)));
        held.any(|shard| shard.state == ShardState::NoPrimary)
    };
    let all = || reports.iter().map(|&(_, report)| report);
    let waiting = || all().filter(lacks_primary);
    let answers = |name: &String| reports.iter().any(|(member, _)| member.name == *name);
    let is_running_follower =
        |name: &&String| reports.iter().any(|(it, _)| it.name == **name && it.role == Role::Follower);
    let mut absent = sorted(waiting().flat_map(|it| &it.elections.awaited));
    absent.retain(|name| !answers(name));
    let excuse = format!(
        "down, and awaited by voters that have restarted; start it, or if it is gone for good, run `liana reconfigure excuse {}`",
        absent.join(" ")
    );
    let latest = all().map(|report| report.epoch).max();
    let lines = [
        (&*excuse, absent.clone()),
        (
            "out of reach of leaders that lack a primary; see \"When most voters are down or have restarted\" in \
             docs/operate/runbook.md",
            sorted(waiting().flat_map(|it| &it.missing_peers).filter(|name| !absent.contains(name))),
        ),
        (
            "holds up an election, because it has not said what its shards have received; check its disk, or stop it",
            sorted(waiting().flat_map(|it| &it.elections.slow_witnesses)),
        ),
        (
            "holds up an election, because restarted voters cannot reach it, or lack its later cluster config",
            sorted(waiting().flat_map(|it| &it.elections.awaited).filter(is_running_follower)),
        ),
        (
            "was forgotten, and is not served yet; the catalog must record its return, and every voter must answer",
            sorted(
                all()
                    .filter(|it| Some(it.epoch) == latest)
                    .flat_map(|it| it.elections.muted.keys())
                    .filter(|name| answers(name)),
            ),
        ),
        (
            "excused for good; replace it, or run `liana reconfigure remove`",
            sorted(all().flat_map(|it| &it.elections.excused)),
        ),
    ];
    lines.iter().filter_map(|(problem, names)| line(problem, "node", names)).collect()
}

/// Names the nodes that would keep shards from having a primary if their voters rebooted now.
pub fn warning(answers: &[(Member, Result<Report, String>)]) -> Option<String> {
    let reports = || answers.iter().filter_map(|(_, report)| report.as_ref().ok());
    let latest = reports().map(|report| report.epoch).max()?;
    let seats = reports().filter(|it| it.epoch == latest).flat_map(|it| &it.elections.silent_seats);
    let down = answers.iter().filter(|(_, report)| report.is_err()).map(|(member, _)| &member.name);
    let is_excused = |name: &&String| reports().any(|it| it.elections.excused.contains(*name));
    let is_forgotten = |name: &&String| {
        reports().any(|it| it.epoch == latest && it.elections.muted.get(*name) == Some(&true))
    };
    let absent = sorted(down.chain(seats).filter(|name| !is_excused(name) && !is_forgotten(name)));
    (!absent.is_empty()).then(|| {
        format!(
            "if most of a shard's voters reboot now, it takes no writes until these return: {}. If all are gone for good, run \
             `liana reconfigure excuse --absent`",
            absent.join(", ")
        )
    })
}

fn sorted<'a>(names: impl Iterator<Item = &'a String>) -> Vec<String> {
    names.collect::<BTreeSet<_>>().into_iter().cloned().collect()
}

/// Says why some shard might stop serving without the nodes of these names. The result is empty if they may be stopped.
pub fn reasons_not_to_stop(answers: &[(Member, Result<Report, String>)], stopping: &[String]) -> Vec<String> {
    let reports = answered(answers);
    // The two nodes of a former standalone server are one process, with one HTTP address.
    let named = answers.iter().filter(|(member, _)| stopping.contains(&member.name));
    let processes: Vec<_> = named.map(|(member, _)| &member.http).collect();
    let stays = |member: &Member| !processes.contains(&&member.http);
    let serving = || reports.iter().filter(|(_, report)| report.is_serving());
    let shards = shards::from_reports(&reports);
    let mut risks = BTreeMap::<&str, Vec<ShardId>>::new();
    for (status, voters) in shards.iter().zip(Voters::of_all(&shards, &reports)) {
        if let Some(risk) = risk(status, &voters, stays) {
            risks.entry(risk).or_default().push(status.shard);
        }
    }
    let mut reasons: Vec<_> =
        risks.iter().map(|(risk, shards)| format!("{}: {risk}", name_shards(shards))).collect();
    if shards.is_empty() || !serving().any(|(member, _)| stays(member) && member.role == Role::Follower) {
        reasons.push("no follower that serves would be left".into());
    }
    reasons
}

fn risk(status: &ShardStatus, voters: &Voters, stays: impl Fn(&Member) -> bool) -> Option<&'static str> {
    if status.state < ShardState::UnderReplicated {
        return Some("no writes even now");
    }
    let current = voters.replicas.values().filter(|(_, report, replica)| {
        let is_sound = report.is_serving() && !report.may_lack_rows && !report.disk_hangs();
        is_sound && replica.condition == Condition::Current && replica.may_answer
    });
    let majority_of = |counts: &dyn Fn(&Member, &Report) -> bool| {
        let counted = current.clone().filter(|(member, report, _)| counts(member, report));
        can_elect(voters, &Vec::from_iter(counted.map(|&(member, report, _)| (member, report))))
    };
    // If the voters that are fit are no majority even now, a stop makes that no worse, and may be its remedy.
    let loses_majority_of = |is_fit: fn(&Report) -> bool| {
        majority_of(&|_, report| is_fit(report))
            && !majority_of(&|member, report| stays(member) && is_fit(report))
    };
    if !voters.are_known() {
        Some("the primary's release does not report its voters; wait until `liana status` passes instead")
    } else if !majority_of(&|member, _| stays(member)) {
        Some("no majority of current voters would be left")
    } else if loses_majority_of(|report| !report.disk_is_nearly_full) {
        Some("no majority of voters with room on their disks would be left")
    } else if loses_majority_of(|report| report.disk_wait_ms < TOO_FAR_BEHIND) {
        Some("no majority of voters whose disks keep up would be left")
    } else {
        None
    }
}

/// Whether one of these nodes could be elected by the others.
fn can_elect(voters: &Voters, nodes: &[(&Member, &Report)]) -> bool {
    nodes.iter().any(|(Member { name: candidate, .. }, report)| {
        let is_in_reach = |voter: &str| {
            nodes
                .iter()
                .any(|(other, theirs)| other.name == voter && !theirs.missing_peers.contains(candidate))
                && !report.missing_peers.iter().any(|missing| missing == voter)
        };
        voters.has(candidate) && voters.have_majority(is_in_reach)
    })
}
