//! Counts each shard's voters, for every command that must leave it a majority.
//!
//! The cluster config names only the voters that a shard should have. Those that it has are in its log, so they are taken from the
//! replicas' reports, and so is each one's condition.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::ShardId;
use liana_model::cluster::{Survive, Topology, is_majority};

use crate::problems::name_shards;
use crate::report::{Condition, Member, ReplicaReport, Report};
use crate::shards::{self, ShardState, ShardStatus};

/// One shard's present voters, and the replicas that have reported.
#[derive(Default)]
pub struct Voters<'a> {
    /// The primary's voters, of which there are two sets during a change. With no primary, every set that some replica goes by.
    sets: BTreeSet<Vec<&'a str>>,
    pub replicas: BTreeMap<&'a str, (&'a Member, &'a Report, &'a ReplicaReport)>,
    excused: BTreeSet<&'a str>,
}

impl<'a> Voters<'a> {
    /// Those of each of the `shards`.
    pub fn of_all(shards: &[ShardStatus], reports: &[(&'a Member, &'a Report)]) -> Vec<Voters<'a>> {
        let excused = reports.iter().flat_map(|(_, report)| &report.elections.excused);
        let excused = BTreeSet::from_iter(excused.map(String::as_str));
        let mut all =
            Vec::from_iter(shards.iter().map(|_| Voters { excused: excused.clone(), ..Voters::default() }));
        for &(member, report) in reports {
            for replica in &report.replicas {
                let shard = usize::from(replica.shard);
                let Some(voters) = all.get_mut(shard) else { continue };
                voters.replicas.insert(&member.name, (member, report, replica));
                if shards[shard].primary.as_ref().map_or(!replica.has_left, |it| *it == member.name) {
                    voters
                        .sets
                        .extend(replica.voters.iter().map(|set| set.iter().map(String::as_str).collect()));
                }
            }
        }
        all
    }

    /// Whether any replica has named the voters.
    pub fn are_known(&self) -> bool {
        !self.sets.is_empty()
    }

    pub fn has(&self, node: &str) -> bool {
        self.sets.iter().any(|set| set.contains(&node))
    }

    /// Whether the voters that `counts` accepts are a majority of every set. One that is excused never counts.
    pub fn have_majority(&self, counts: impl Fn(&str) -> bool) -> bool {
        self.sets.iter().all(|set| is_majority(set, |voter| !self.excused.contains(voter) && counts(voter)))
    }
}

/// The shards in which some of the nodes of these names vote, and that would have no intact majority if those never came back. Any
/// other voter that does not answer is taken to be intact.
pub fn lost_without(
    gone: &[&str],
    answers: &[(Member, Result<Report, String>)],
    config: &Topology,
) -> Vec<ShardId> {
    let reports = crate::report::answered(answers);
    let answering = BTreeSet::from_iter(reports.iter().map(|(member, _)| &*member.name));
    let mut shards = shards::from_reports(&reports);
    shards.resize_with(config.shards().len(), ShardStatus::default);
    let name = |node| &*config.node(node).name;
    let is_lost = |(shard, voters): &mut (ShardId, Voters<'_>)| {
        let placement = config.placement(*shard);
        let mut sets = std::mem::take(&mut voters.sets);
        if sets.is_empty() && placement.is_moving() {
            sets.extend(placement.holders().map(|node| vec![name(node)]));
        }
        // The voters that do not answer may have come further than the others know.
        if shards[usize::from(*shard)].primary.is_none() {
            sets.insert(placement.target.voters.iter().copied().map(name).collect());
        }
        sets.retain(|set| set.iter().any(|voter| gone.contains(voter)));
        let is_intact = |voter: &str| match voters.replicas.get(voter) {
            _ if gone.contains(&voter) => false,
            Some((_, report, replica)) => {
                replica.condition == Condition::Current || report.damage.rebuilding == 0
            }
            None => !answering.contains(voter),
        };
        !Voters { sets, excused: voters.excused.clone(), ..Voters::default() }.have_majority(is_intact)
    };
    let all = config.shards().zip(Voters::of_all(&shards, &reports));
    all.filter_map(|mut it| is_lost(&mut it).then_some(it.0)).collect()
}

/// Names the shards whose replicas are all current, and that would still not survive what the cluster is set to survive.
pub fn problem(shards: &[ShardStatus], reports: &[(&Member, &Report)]) -> Option<String> {
    let survive = reports.iter().map(|(_, report)| report).max_by_key(|it| it.epoch)?.survive?;
    let (failure, falls_with): (_, fn(&Member, &Member) -> bool) = match survive {
        Survive::Region => ("region", |one, other| one.region == other.region),
        Survive::Node => ("node", |one, other| one.name == other.name),
        Survive::Nothing => return None,
    };
    let is_fragile = |(status, voters): &(&ShardStatus, Voters)| {
        let survives = |(lost, ..): &(&Member, _, _)| {
            voters.have_majority(|voter| voters.replicas.get(voter).is_some_and(|it| !falls_with(it.0, lost)))
        };
        status.state >= ShardState::Away && !voters.replicas.values().all(survives)
    };
    let fragile = shards.iter().zip(Voters::of_all(shards, reports)).filter(is_fragile);
    let fragile = Vec::from_iter(fragile.map(|(status, _)| status.shard));
    (!fragile.is_empty())
        .then(|| format!("{}: too few voters to survive the loss of a {failure}", name_shards(&fragile)))
}
