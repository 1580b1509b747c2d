//! The whole cluster at one moment.

use std::collections::BTreeMap;

use liana_model::Millis;
use serde::Serialize;

use crate::figures::Figures;
use crate::hot::HotItem;
use crate::problems;
use crate::report::{DamageReport, Member, Report};
use crate::shards::{self, ShardState, ShardStatus};

const HOTTEST: usize = 10;

#[derive(Debug, Serialize)]
pub struct Status {
    /// Worst first. All is well when there are none.
    pub problems: Vec<String>,
    /// Whether leaders answer, and no node that does has any history, as before `liana bootstrap`.
    pub awaits_bootstrap: bool,
    /// Whether every replica is current, and every follower that answers can read and write every shard.
    pub takes_writes: bool,
    pub damage: DamageReport,
    pub total: Figures,
    pub regions: Vec<RegionStatus>,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
    pub hot: Vec<HotItem>,
}

#[derive(Debug, Serialize)]
pub struct RegionStatus {
    pub name: String,
    pub figures: Figures,
    /// For each home region, how far behind it the worst of this region's followers is.
    pub lag_ms: BTreeMap<String, Millis>,
}

#[derive(Debug, Serialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub member: Member,
    pub version: Option<String>,
    pub uptime_seconds: Option<u64>,
    /// `None` if it did not answer.
    pub figures: Option<Figures>,
    pub problem: Option<String>,
    pub damage: DamageReport,
}

impl Status {
    /// Each member comes with its report, or with why there is none.
    pub fn new(answers: &[(Member, Result<Report, String>)]) -> Status {
        let reports: Vec<_> =
            answers.iter().filter_map(|(member, report)| Some((member, report.as_ref().ok()?))).collect();
        let mut names: Vec<&str> = Vec::new();
        for (member, _) in answers {
            names.extend((!names.contains(&&*member.region)).then_some(&*member.region));
        }
        let nodes: Vec<_> = answers.iter().map(|(member, report)| node(member, report)).collect();
        let shards = shards::of(&reports);
        let (silent, answering): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| node.figures.is_none());
        let awaits_bootstrap = reports.iter().any(|(_, report)| !report.replicas.is_empty())
            && reports.iter().all(|(_, report)| !report.has_history);
        let problems = if awaits_bootstrap {
            let others = problems::of_cluster(&[], troubled(silent));
            [problems::NO_HISTORY.to_owned()].into_iter().chain(others).collect()
        } else {
            problems::of_cluster(&shards, troubled([silent, answering].concat()))
        };
        Status {
            problems,
            awaits_bootstrap,
            takes_writes: takes_writes(&shards, &reports),
            damage: nodes.iter().fold(DamageReport::default(), |sum, node| sum.plus(node.damage)),
            total: Figures::of(reports.iter().map(|(_, report)| *report)),
            regions: names.iter().map(|name| region(name, &reports)).collect(),
            nodes,
            shards,
            hot: hottest(&reports),
        }
    }

    /// Those of the problems that only an operator's command can end.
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
fn troubled(nodes: Vec<&NodeStatus>) -> impl Iterator<Item = (&str, &str)> {
    nodes.into_iter().filter_map(|node| Some((&*node.member.name, node.problem.as_deref()?)))
}

fn node(member: &Member, answer: &Result<Report, String>) -> NodeStatus {
    let report = answer.as_ref().ok();
    NodeStatus {
        member: member.clone(),
        version: report.map(|report| report.version.clone()),
        uptime_seconds: report.map(|report| report.uptime_seconds),
        figures: report.map(|report| Figures::of([report].into_iter())),
        problem: answer.as_ref().map_or_else(|reason| Some(reason.clone()), problems::of_node),
        damage: report.map(|report| report.damage).unwrap_or_default(),
    }
}

fn region(name: &str, reports: &[(&Member, &Report)]) -> RegionStatus {
    let reports = reports.iter().filter(|(member, _)| member.region == name).map(|(_, report)| *report);
    let mut lag_ms = BTreeMap::new();
    for (home, &lag) in reports.clone().flat_map(|report| &report.follower).flat_map(|it| &it.lag_ms) {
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
    items.truncate(HOTTEST);
    items
}
