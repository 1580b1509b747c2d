//! `liana reconfigure excuse`: ends the wait of restarted voters for a node that is gone for good.
//!
//! The catalog may be among the shards that wait, so the order goes to each leader over HTTP. Those that are away hear of it
//! from their peers.

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use liana_health::admin::Action;
use liana_health::name_shards;
use liana_model::NodeId;
use liana_model::cluster::{Role, Topology};

use super::names::find_node;
use crate::Nodes;
use crate::nodes::Survey;

pub async fn run(names: &[String], config: &Topology, nodes: &Nodes, is_dry_run: bool) -> Result<()> {
    let gone = names.iter().map(|name| find_node(name, config)).collect::<Result<Vec<_>>>()?;
    let survey = nodes.survey().await?;
    gone.iter().try_for_each(|&absent| check_is_gone(absent, config, &survey))?;
    warn(&gone, config);
    if is_dry_run {
        return Ok(());
    }
    let running = || survey.answered.iter().filter(|node| node.member.role == Role::Leader);
    ensure!(running().next().is_some(), "no leader answers");
    for (&absent, name) in gone.iter().zip(names) {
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

fn check_is_gone(absent: NodeId, config: &Topology, survey: &Survey) -> Result<()> {
    let name = &config.node(absent).name;
    ensure!(survey.answered.iter().all(|node| node.member.name != *name), "refused: {name} is running");
    if let Some(peer) = survey.answered.iter().find(|node| node.inventory.connected.contains(&absent)) {
        bail!("refused: {} still hears {name}", peer.member.name);
    }
    Ok(())
}

fn warn(gone: &[NodeId], config: &Topology) {
    eprintln!(
        "warning: this trusts the other voters' disks to be up to date. If they have been rolled back, acknowledged writes will be lost"
    );
    let loses_majority = |&shard: &_| {
        let voters = &config.group(shard).voters;
        2 * voters.iter().filter(|voter| gone.contains(voter)).count() >= voters.len()
    };
    let stopped: Vec<_> = config.shards().filter(loses_majority).collect();
    if !stopped.is_empty() {
        eprintln!(
            "warning: this leaves {} without an intact majority, which only `liana recover` ends",
            name_shards(&stopped)
        );
    }
}
