//! Combines the nodes' reports into the status of the whole cluster.

use std::collections::BTreeMap;

use liana_model::Millis;
use serde::Serialize;

use crate::controller::ControllerReport;
use crate::figures::Figures;
use crate::hot::HotItem;
use crate::key_warnings;
use crate::keys::KeysReport;
use crate::problems;
use crate::report::{DamageReport, Member, Report, answered};
use crate::restarts;
use crate::shards::{self, ShardState, ShardStatus};
use crate::upgrade::UpgradeStatus;

const MAX_HOT_ITEMS: usize = 10;

/// The whole cluster at one moment. Its JSON form is what the console reads.
#[derive(Debug, Serialize)]
pub struct Status {
    /// The problems in words, worst first. The cluster is healthy if there are none.
    pub problems: Vec<String>,
    /// What an operator should know, although the cluster is healthy in spite of it.
    pub notes: Vec<String>,
    /// What needs an operator soon, but does not make the cluster unhealthy.
    pub warnings: Vec<String>,
    /// Whether some leaders answered and no node has any history, as before `liana bootstrap`.
    pub awaits_bootstrap: bool,
    /// Whether every replica is current, and every follower that answers can read and write every shard.
    pub takes_writes: bool,
    /// The sum of the leaders' damage.
    pub damage: DamageReport,
    /// The releases that the nodes run, and the format that they use.
    pub upgrade: UpgradeStatus,
    /// What the controller is doing. There is none while the catalog has no primary.
    pub controller: Option<ControllerReport>,
    /// The figures of all nodes together.
    pub total: Figures,
    /// Each region, in the order in which its nodes were listed.
    pub regions: Vec<RegionStatus>,
    /// Each node, whether it answered or not.
    pub nodes: Vec<NodeStatus>,
    /// Each shard, and last the catalog.
    pub shards: Vec<ShardStatus>,
    /// The items that are read most in the whole cluster, hottest first.
    pub hot: Vec<HotItem>,
}

/// The nodes of one region, taken together.
#[derive(Debug, Serialize)]
pub struct RegionStatus {
    /// The region's name in the cluster config.
    pub name: String,
    /// The figures of the region's nodes together.
    pub figures: Figures,
    /// For each home region, how far the worst of this region's followers is behind it.
    pub lag_ms: BTreeMap<String, Millis>,
}

/// One node. Most fields are `None` if the node did not answer.
#[derive(Debug, Serialize)]
pub struct NodeStatus {
    /// The node's name, role and addresses.
    #[serde(flatten)]
    pub member: Member,
    /// The release of Liana that the node runs.
    pub version: Option<String>,
    /// How long the process has run.
    pub uptime_seconds: Option<u64>,
    /// The node's recent load and speed.
    pub figures: Option<Figures>,
    /// The node's worst problem, or why it did not answer.
    pub problem: Option<String>,
    /// The damage that a leader has found on its disk.
    pub damage: DamageReport,
    /// The keys that the node uses, if it has any.
    pub keys: Option<KeysReport>,
}

impl Status {
    /// Combines the reports. Each member comes with its report, or with the reason why there is none.
    pub fn new(answers: &[(Member, Result<Report, String>)]) -> Status {
        let reports = answered(answers);
        let mut region_names: Vec<&str> = Vec::new();
        for (member, _) in answers {
            if !region_names.contains(&member.region.as_str()) {
                region_names.push(&member.region);
            }
        }
        let nodes: Vec<_> = answers.iter().map(|(member, report)| node_status(member, report)).collect();
        let shards = shards::from_reports(&reports);
        let (unreachable, answering): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|node| node.figures.is_none());
        let awaits_bootstrap = reports.iter().any(|(_, report)| !report.replicas.is_empty())
            && reports.iter().all(|(_, report)| !report.has_history);
        let upgrade = UpgradeStatus::new(answers);
        let mut problems = if awaits_bootstrap {
            let others = problems::of_cluster(&[], names_and_problems(unreachable));
            [problems::NO_HISTORY.to_owned()].into_iter().chain(others).collect()
        } else {
            problems::of_cluster(&shards, names_and_problems([unreachable, answering].concat()))
        };
        problems.extend(problems::missing_connections(&reports));
        if !awaits_bootstrap {
            problems.extend(restarts::problems(&shards, &reports));
            problems.extend(crate::voters::problem(&shards, &reports));
        }
        problems.splice(..0, problems::rivals(&reports).into_iter().chain(upgrade.problem()));
        let keys: Vec<_> =
            nodes.iter().filter_map(|node| Some((&*node.member.name, node.keys.as_ref()?))).collect();
        let controllers = reports.iter().filter(|(_, report)| report.controller.is_some());
        let controller = controllers.max_by_key(|(_, it)| it.epoch).and_then(|(_, it)| it.controller.clone());
        Status {
            problems,
            upgrade,
            notes: problems::note_on_consistent_reads(&reports)
                .into_iter()
                .chain(controller.iter().flat_map(ControllerReport::notes))
                .collect(),
            warnings: key_warnings::of_nodes(&keys)
                .into_iter()
                .chain(problems::unfinished_change(&reports))
                .chain(problems::outdated_files(&reports))
                .chain(problems::missing_records(&reports))
                .chain(crate::growth::warning(&reports))
                .chain(restarts::warning(answers).filter(|_| !awaits_bootstrap))
                .chain(controller.iter().flat_map(ControllerReport::warnings))
                .collect(),
            controller,
            awaits_bootstrap,
            takes_writes: takes_writes(&shards, &reports),
            damage: nodes.iter().fold(DamageReport::default(), |sum, node| sum.plus(node.damage)),
            total: Figures::of(reports.iter().map(|(_, report)| *report)),
            regions: region_names.iter().map(|name| region_status(name, &reports)).collect(),
            nodes,
            shards,
            hot: hottest(&reports),
        }
    }

    /// The problems that only an operator's command can fix.
    pub fn losses(&self) -> Vec<String> {
        if self.awaits_bootstrap {
            return vec![problems::NO_HISTORY.into()];
        }
        problems::of_lost_shards(&self.shards)
    }
}

fn takes_writes(shards: &[ShardStatus], reports: &[(&Member, &Report)]) -> bool {
    let mut followers = reports.iter().flat_map(|(_, report)| &report.follower);
    !shards.is_empty()
        && shards.iter().all(|shard| shard.state >= ShardState::Away)
        && followers.all(|follower| follower.unreadable == 0 && follower.unwritable == 0)
}

/// The name and the problem of each node that has one.
fn names_and_problems(nodes: Vec<&NodeStatus>) -> impl Iterator<Item = (&str, &str)> {
    nodes.into_iter().filter_map(|node| Some((&*node.member.name, node.problem.as_deref()?)))
}

fn node_status(member: &Member, answer: &Result<Report, String>) -> NodeStatus {
    let report = answer.as_ref().ok();
    NodeStatus {
        member: member.clone(),
        version: report.map(|report| report.version.clone()),
        uptime_seconds: report.map(|report| report.uptime_seconds),
        figures: report.map(|report| Figures::of([report].into_iter())),
        problem: answer.as_ref().map_or_else(|reason| Some(reason.clone()), problems::of_node),
        damage: report.map(|report| report.damage).unwrap_or_default(),
        keys: report.and_then(|report| report.keys.clone()),
    }
}

fn region_status(name: &str, reports: &[(&Member, &Report)]) -> RegionStatus {
    let reports = reports.iter().filter(|(member, _)| member.region == name).map(|(_, report)| *report);
    let mut lag_ms = BTreeMap::new();
    for (home, &lag) in
        reports.clone().flat_map(|report| &report.follower).flat_map(|follower| &follower.lag_ms)
    {
        lag_ms.entry(home.clone()).and_modify(|worst| *worst = lag.max(*worst)).or_insert(lag);
    }
    RegionStatus { name: name.into(), figures: Figures::of(reports), lag_ms }
}

fn hottest(reports: &[(&Member, &Report)]) -> Vec<HotItem> {
    let mut items = BTreeMap::<_, HotItem>::new();
    for item in reports.iter().flat_map(|(_, report)| &report.hot) {
        let sum = items.entry((&item.id, &item.list));
        sum.and_modify(|sum| sum.reads_per_second += item.reads_per_second).or_insert_with(|| item.clone());
    }
    let mut items: Vec<_> = items.into_values().collect();
    items.sort_by(|a, b| b.reads_per_second.total_cmp(&a.reads_per_second));
    items.truncate(MAX_HOT_ITEMS);
    items
}
