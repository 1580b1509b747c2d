//! Chooses the nodes that may stop together, and says when one is back.
//!
//! A wave has one role, one region and one zone. `liana status --may-stop` must allow all of it. That rule speaks only of
//! majorities, so a wave must also leave its region a follower, and a copy of each shard, wherever another is running.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use liana_health::{Condition, Member, Report, reasons_not_to_stop};
use liana_model::ShardId;
use liana_model::cluster::Role;

use super::{View, names};

/// A wave has at most one node in this many. More leaders than that would count as a mass absence.
pub const ONE_IN: usize = 10;
/// A younger process could be taken for its successor, and its rates say little.
const MIN_UPTIME_SECONDS: u64 = 5;

/// Returns the next wave, or why each pending node may not stop. `limit` is given a wave's first node, and how many of that
/// role its region has.
pub fn next(
    view: &View,
    pending: &BTreeSet<String>,
    limit: impl Fn(&Member, usize) -> usize,
) -> Result<Vec<Member>, String> {
    let config = &view.config;
    let zone = |member: &Member| config.node(config.find_node(&member.name)?).zone.as_ref();
    let mut candidates =
        Vec::from_iter(view.answers.iter().map(|it| &it.0).filter(|it| pending.contains(&it.name)));
    // Followers come first, since a program that cannot start then costs no vote.
    candidates.sort_by_key(|it| {
        (config.regions().iter().position(|region| *region == it.region), it.role == Role::Leader, zone(it))
    });
    let mut refused = BTreeMap::<String, Vec<&Member>>::new();
    for (at, &first) in candidates.iter().enumerate() {
        let mut wave = vec![first];
        if let Some(reason) = why_not_stop(view, &wave, pending) {
            refused.entry(reason).or_default().push(first);
            continue;
        }
        let is_peer = |other: &Member| (&other.region, other.role) == (&first.region, first.role);
        let limit = limit(first, view.reports().filter(|it| is_peer(it.0)).count());
        for &other in candidates[at + 1..].iter().filter(|it| is_peer(it) && zone(it) == zone(first)) {
            if wave.len() >= limit {
                break;
            }
            wave.push(other);
            if why_not_stop(view, &wave, pending).is_some() {
                wave.pop();
            }
        }
        return Ok(wave.into_iter().cloned().collect());
    }
    Err(Vec::from_iter(refused.into_iter().map(|(reason, nodes)| format!("{}: {reason}", names(nodes))))
        .join("; "))
}

/// The wave without its last node is known to be safe.
fn why_not_stop(view: &View, wave: &[&Member], pending: &BTreeSet<String>) -> Option<String> {
    let last = wave.last()?;
    let Some(report) = view.report(&last.name) else { return Some("no answer".into()) };
    if report.uptime_seconds < MIN_UPTIME_SECONDS {
        return Some("only just started".into());
    }
    if view.reports().flat_map(|(_, report)| &report.replicas).any(|it| it.load.is_some()) {
        return Some("a bulk load or a restore needs every node; `liana import --end-bulk` ends one whose command has gone".into());
    }
    let stopping = Vec::from_iter(wave.iter().map(|it| it.name.clone()));
    let stays = |member: &Member| !wave.iter().any(|it| it.http == member.http);
    let in_region = Vec::from_iter(view.reports().filter(|(member, _)| member.region == last.region));
    let followers = in_region.iter().filter(|(member, _)| member.role == Role::Follower);
    // A follower that the roll has yet to restart may be down because an earlier attempt has restarted it.
    let silent = view.answers.iter().filter(|(it, report)| {
        report.is_err()
            && (it.role, &it.region) == (Role::Follower, &last.region)
            && pending.contains(&it.name)
    });
    let followers = followers.map(|&(member, report)| (stays(member), report.is_serving()));
    if is_left_without(followers.chain(silent.map(|_| (true, false)))) {
        return Some("no other follower of the region serves yet".into());
    }
    let mut copies = BTreeMap::<ShardId, Vec<(bool, bool)>>::new();
    for &(member, report) in &in_region {
        for replica in report.replicas_in_use() {
            copies
                .entry(replica.shard)
                .or_default()
                .push((stays(member), report.is_serving() && is_current(replica)));
        }
    }
    if copies.into_values().any(is_left_without) {
        return Some("the region's other copy of a shard is not current yet".into());
    }
    Some(reasons_not_to_stop(&view.answers, &stopping).join(", ")).filter(|reasons| !reasons.is_empty())
}

/// Whether the wave would leave none that is fit, of several that are running. Each is given by whether it stays, and is fit.
fn is_left_without(running: impl IntoIterator<Item = (bool, bool)>) -> bool {
    let running = Vec::from_iter(running);
    running.len() > 1 && running.contains(&(false, true)) && !running.contains(&(true, true))
}

fn is_current(replica: &liana_health::ReplicaReport) -> bool {
    replica.condition == Condition::Current && replica.may_answer
}

/// `elapsed` is the time since the node's restart was ordered.
pub fn why_not_back(view: &View, member: &Member, elapsed: Duration) -> Option<&'static str> {
    let Some(report) = view.report(&member.name) else { return Some("does not answer") };
    if report.uptime_seconds > elapsed.as_secs() {
        Some("has not restarted")
    } else if !has_caught_up(report) {
        Some("has not caught up")
    } else {
        None
    }
}

fn has_caught_up(report: &Report) -> bool {
    report.is_serving()
        && report.replicas_in_use().all(is_current)
        && report.follower.as_ref().is_none_or(|it| it.unreadable == 0 && it.unwritable == 0)
}
