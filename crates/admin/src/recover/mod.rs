//! `liana recover`: shows what survives of each lost shard, and starts a new history from one copy when told.
//!
//! - `assessment` puts the nodes' inventories together: the copies, what each would lose, and the best one.
//! - `plan` turns the operator's flags into steps, or refuses them. Both are free of I/O.
//! - `text` lays them out for a terminal.

mod assessment;
mod plan;
mod text;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use liana_graph::ShardId;
use liana_graph::recovery::CopyState;
use liana_health::{ShardState, name_shards};
use liana_keys::Pass;
use liana_web::survey::{ask_each, probe};
use serde::Serialize;

use self::assessment::Assessment;
use self::plan::{Request, Step};
use crate::nodes::{Nodes, Survey};
use crate::notes::Notes;

#[derive(clap::Args)]
pub struct Args {
    /// Any follower's address for clients. It names the other nodes, which are then asked over HTTP
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379")]
    connect: String,
    /// Print one JSON object instead of text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    request: Request,
    /// Carry out the order, and give up for good whatever it loses. Without this, nothing is changed
    #[arg(long, requires = "order", help_heading = "Orders")]
    accept_loss: bool,
    /// Return once the order is on the disk, without waiting until the shards serve
    #[arg(long, requires = "accept_loss", help_heading = "Orders")]
    no_wait: bool,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Output<'a> {
    #[serde(flatten)]
    assessment: &'a Assessment,
    steps: &'a [Step],
    /// Whether the steps were carried out.
    done: bool,
}

pub fn run(args: Args) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(args.run())
}

impl Args {
    async fn run(&self) -> Result<()> {
        let nodes = Nodes::discover(&self.connect, Pass::from_environment()?).await?;
        let (status, survey) = (nodes.status().await, nodes.survey().await?);
        let assessment = Assessment::new(&status, &survey);
        let Some(steps) = self.request.plan(&assessment)? else {
            self.say(&text::listing(&assessment, &self.command()));
            return self.print_json(&assessment, &[], false);
        };
        self.say(&text::steps(&steps, &assessment, self.accept_loss));
        let result = self.carry_out(&nodes, &survey, &steps).await;
        self.print_json(&assessment, &steps, result.is_ok())?;
        result?;
        if !steps.is_empty() {
            self.say(&text::epilogue(&steps, &assessment, &self.connect, !self.no_wait));
        }
        let left = self.request.left_lost(&assessment, &steps);
        ensure!(left.is_empty(), "no copy of {} survives; {}", name_shards(&left), plan::NO_COPY_ADVICE);
        Ok(())
    }

    async fn carry_out(&self, nodes: &Nodes, survey: &Survey, steps: &[Step]) -> Result<()> {
        ensure!(self.accept_loss || steps.is_empty(), "nothing was changed; add --accept-loss to go ahead");
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for step in steps {
            by_node.entry(&step.copy.node).or_default().push(step);
        }
        let order_in_turn = async |(name, steps): (&String, Vec<&Step>)| {
            let node = survey.answered.iter().find(|node| node.member.name == *name);
            let node = node.expect("every copy comes from a node that answered");
            for step in steps {
                nodes.order(node, step.action).await.with_context(|| format!("shard {}", step.shard()))?;
            }
            Ok(())
        };
        ask_each(by_node.into_iter().collect(), order_in_turn).await.into_iter().collect::<Result<()>>()?;
        if self.no_wait { Ok(()) } else { self.await_service(nodes, steps).await }
    }

    /// A recovered shard takes writes once a majority of its voters are rebuilt, which takes as long as copying it.
    async fn await_service(&self, nodes: &Nodes, steps: &[Step]) -> Result<()> {
        let mut waiting: Vec<_> = steps.iter().filter(|step| step.recovers()).map(Step::shard).collect();
        let mut notes = Notes::default();
        loop {
            let status = nodes.status().await;
            let still_waits = async |shard: ShardId| {
                let is_open =
                    status.shards.get(usize::from(shard)).is_some_and(|it| it.state > ShardState::Recovering);
                (!is_open || !self.takes_writes(shard).await).then_some(shard)
            };
            waiting = ask_each(waiting, still_waits).await.into_iter().flatten().collect();
            if waiting.is_empty() {
                return Ok(());
            }
            if status.shards.iter().any(|it| it.state == ShardState::Lost && waiting.contains(&it.shard)) {
                check_sources(steps, &waiting, &nodes.survey().await?)?;
            }
            let note = || {
                let (names, problems) = (name_shards(&waiting), status.problems.join("; "));
                format!("Still waiting for {names}. The recovery goes on if you interrupt this. ({problems})")
            };
            notes.pause(note).await;
        }
    }

    /// Reserving no ids is a write that changes nothing.
    async fn takes_writes(&self, shard: ShardId) -> bool {
        let Ok(pass) = Pass::from_environment() else { return false };
        probe(&self.connect, pass, &["SHARD.RESERVE", &shard.to_string(), "0"]).await.is_ok()
    }

    fn command(&self) -> String {
        format!("liana recover --connect {}", self.connect)
    }

    fn say(&self, text: &str) {
        if !self.json {
            println!("{text}");
        }
    }

    fn print_json(&self, assessment: &Assessment, steps: &[Step], done: bool) -> Result<()> {
        if self.json {
            println!("{}", serde_json::to_string(&Output { assessment, steps, done })?);
        }
        Ok(())
    }
}

/// Fails if a chosen copy has stopped working, because more damage came to light or its node restarted. Its shard
/// would never come back without another order.
fn check_sources(steps: &[Step], waiting: &[ShardId], survey: &Survey) -> Result<()> {
    let has_failed = |step: &&Step| {
        let node = survey.answered.iter().find(|node| node.member.name == step.copy.node);
        node.into_iter().flat_map(|node| &node.inventory.copies).any(|copy| {
            (copy.shard, copy.number) == (step.shard(), step.copy.report.number)
                && copy.state != CopyState::Live
        })
    };
    let failed = steps.iter().filter(has_failed).map(Step::shard);
    let failed: Vec<_> = failed.filter(|shard| waiting.contains(shard)).collect();
    ensure!(
        failed.is_empty(),
        "{}: lost again, because the chosen copy's node found more damage or restarted; run `liana recover` again",
        name_shards(&failed)
    );
    Ok(())
}
