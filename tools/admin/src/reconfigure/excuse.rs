//! `liana reconfigure excuse`: ends the wait of restarted voters for a node that is gone for good.
//!
//! The catalog may be among the shards that wait, so the order goes to each leader over HTTP. Those that are away hear of it
//! from their peers.

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use liana_health::admin::Action;
use liana_health::{lost_without, name_shards};
use liana_model::cluster::{Role, Topology};
use liana_model::{NodeId, ShardId};

use super::names::find_node;
use crate::Nodes;
use crate::nodes::Survey;

/// With no `names`, it excuses every absent node.
pub async fn run(names: &[String], config: &Topology, nodes: &Nodes, is_dry_run: bool) -> Result<()> {
    let survey = nodes.survey().await?;
    let gone = match names {
        [] => absent_nodes(config, &survey),
        _ => names.iter().map(|name| find_node(name, config)).collect::<Result<_>>()?,
    };
    if gone.is_empty() {
        println!("Every node answers, so none is excused.");
        return Ok(());
    }
    let gone_names = Vec::from_iter(gone.iter().map(|&absent| &*config.node(absent).name));
    let mut answers = nodes.reports().await;
    // A report may be half a second old, and a script may excuse one node straight after another.
    let excused = survey.answered.iter().flat_map(|node| &node.inventory.excused);
    if let Some(report) = answers.iter_mut().find_map(|(_, report)| report.as_mut().ok()) {
        report
            .elections
            .excused
            .extend(excused.filter_map(|&it| Some(config.nodes().get(usize::from(it))?.name.clone())));
    }
    let stopped = lost_without(&gone_names, &answers, config);
    // An excuse cannot be undone, so one that stops a shard takes names.
    ensure!(
        stopped.is_empty() || !names.is_empty(),
        "refused: that would leave {} without an intact majority. Start the leaders that you can, or name the nodes",
        name_shards(&stopped)
    );
    gone.iter().try_for_each(|&absent| check_is_gone(absent, config, &survey))?;
    warn(&stopped);
    if is_dry_run {
        gone.iter().for_each(|&absent| println!("{} would be excused.", config.node(absent).name));
        return Ok(());
    }
    let running = || survey.answered.iter().filter(|node| node.member.role == Role::Leader);
    ensure!(running().next().is_some(), "no leader answers");
    for &absent in &gone {
        let name = &config.node(absent).name;
        let outcomes = join_all(running().map(|node| nodes.order(node, Action::Excuse(absent)))).await;
        if outcomes.iter().any(Result::is_ok) {
            let effect = match config.node(absent).role {
                Role::Leader => "never votes again",
                Role::Follower => "is never waited for again",
            };
            println!("{name} is excused, and {effect}. Replace it, or run: liana reconfigure remove {name}");
        }
        outcomes.into_iter().collect::<Result<()>>()?;
    }
    Ok(())
}

fn absent_nodes(config: &Topology, survey: &Survey) -> Vec<NodeId> {
    let answers = |&node: &NodeId| survey.answered.iter().any(|it| it.member.name == config.node(node).name);
    config.possible_witnesses().filter(|node| !answers(node)).collect()
}

fn check_is_gone(absent: NodeId, config: &Topology, survey: &Survey) -> Result<()> {
    let name = &config.node(absent).name;
    ensure!(survey.answered.iter().all(|node| node.member.name != *name), "refused: {name} is running");
    if let Some(peer) = survey.answered.iter().find(|node| node.inventory.connected.contains(&absent)) {
        bail!("refused: {} still hears {name}", peer.member.name);
    }
    Ok(())
}

fn warn(stopped: &[ShardId]) {
    eprintln!(
        "warning: this trusts the other voters' disks to be up to date. If they have been rolled back, acknowledged writes will be lost"
    );
    if !stopped.is_empty() {
        eprintln!(
            "warning: this leaves {} without an intact majority, which only `liana recover` ends",
            name_shards(stopped)
        );
    }
}
