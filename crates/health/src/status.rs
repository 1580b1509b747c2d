//! The whole cluster at one moment.

use std::collections::BTreeMap;

use liana_graph::{Millis, ShardId};
use serde::Serialize;

use crate::{Condition, HotItem, Member, Report, Traffic, problems};

const HOTTEST: usize = 10;

#[derive(Debug, Serialize)]
pub struct Status {
    /// Worst first. All is well when there are none.
    pub problems: Vec<String>,
    pub total: Figures,
    pub regions: Vec<RegionStatus>,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
    pub hot: Vec<HotItem>,
}

/// Of one node or of many. Rates are for a second.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub reads: f64,
    pub writes: f64,
    pub failures: f64,
    pub hit_rate: Option<f64>,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub write_p50_ms: Option<f64>,
    pub write_p99_ms: Option<f64>,
    pub lag_ms: Option<Millis>,
    pub cores: f64,
    pub memory_bytes: u64,
    pub cache_bytes: u64,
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
}

#[derive(Debug, Default, Serialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub state: ShardState,
    /// `None` if no replica answered.
    pub home: Option<String>,
    pub leader: Option<String>,
    pub led_from: Option<String>,
    pub replicas: usize,
    pub current: usize,
}

/// From worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    #[default]
    Leaderless,
    UnderReplicated,
    /// Led from outside its home. Its writes are slower, and no less safe.
    Away,
    Well,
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
        let shards = shards(&reports);
        Status {
            problems: problems::of_cluster(&nodes, &shards),
            total: Figures::of(reports.iter().map(|(_, report)| *report)),
            regions: names.iter().map(|name| region(name, &reports)).collect(),
            nodes,
            shards,
            hot: hottest(&reports),
        }
    }
}

impl Figures {
    fn of<'a>(reports: impl Iterator<Item = &'a Report> + Clone) -> Figures {
        let traffic = reports.clone().fold(Traffic::default(), |sum, report| sum.plus(&report.traffic));
        let reads = traffic.hits + traffic.misses;
        Figures {
            reads,
            writes: traffic.writes,
            failures: traffic.failures,
            hit_rate: (reads > 0.0).then(|| traffic.hits / reads),
            read_p50_ms: traffic.read_latencies.quantile_ms(0.5),
            read_p99_ms: traffic.read_latencies.quantile_ms(0.99),
            write_p50_ms: traffic.write_latencies.quantile_ms(0.5),
            write_p99_ms: traffic.write_latencies.quantile_ms(0.99),
            lag_ms: reports.clone().filter_map(Report::lag_ms).max(),
            cores: traffic.cores,
            memory_bytes: reports.clone().map(|report| report.memory_bytes).sum(),
            cache_bytes: reports.map(|report| report.cache_bytes).sum(),
        }
    }
}

fn node(member: &Member, answer: &Result<Report, String>) -> NodeStatus {
    let report = answer.as_ref().ok();
    NodeStatus {
        member: member.clone(),
        version: report.map(|report| report.version.clone()),
        uptime_seconds: report.map(|report| report.uptime_seconds),
        figures: report.map(|report| Figures::of([report].into_iter())),
        problem: answer.as_ref().map_or_else(|reason| Some(reason.clone()), problems::of_node),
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

/// A leader that was cut off may not know yet that it is deposed, so the latest term is believed.
fn shards(reports: &[(&Member, &Report)]) -> Vec<ShardStatus> {
    let count = reports.iter().map(|(_, report)| report.shards).max().unwrap_or(0);
    let blank = |shard| (ShardStatus { shard, ..ShardStatus::default() }, None);
    let mut shards: Vec<_> = (0..=ShardId::MAX).take(count).map(blank).collect();
    for (member, report) in reports {
        for replica in &report.replicas {
            let Some((shard, term)) = shards.get_mut(usize::from(replica.shard)) else { continue };
            let current = replica.condition == Condition::Current && !report.is_stuck();
            shard.current += usize::from(current);
            let leads = current && replica.leads > *term;
            if leads || shard.home.is_none() {
                (shard.home, shard.replicas) = (Some(replica.home.clone()), replica.group);
            }
            if leads {
                *term = replica.leads;
                (shard.leader, shard.led_from) = (Some(member.name.clone()), Some(member.region.clone()));
            }
        }
    }
    shards.into_iter().map(|(shard, _)| ShardStatus { state: state(&shard), ..shard }).collect()
}

fn state(shard: &ShardStatus) -> ShardState {
    match &shard.led_from {
        None => ShardState::Leaderless,
        _ if shard.current < shard.replicas => ShardState::UnderReplicated,
        region if *region != shard.home => ShardState::Away,
        _ => ShardState::Well,
    }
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
