//! `liana recover`: shows what survives of each lost shard, and starts a new history from one copy when told.
//!
//! - `assessment` puts the nodes' inventories together, and `ranking` finds what each copy would lose, and the best one.
//! - `plan` turns the operator's flags into steps, or refuses them.
//! - `text` lays all that out for a terminal. None of these does any I/O.
//! - `progress` waits until the recovered shards serve.

mod assessment;
mod copy;
mod plan;
mod progress;
mod ranking;
mod text;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use liana_health::name_shards;
use liana_http::survey::ask_each;
use liana_security::Credentials;
use serde::Serialize;

use self::assessment::Assessment;
use self::plan::{Request, Step};
use crate::nodes::{Nodes, Survey};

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
        let nodes = Nodes::discover(&self.connect, Credentials::from_environment()?).await?;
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
        if self.no_wait { Ok(()) } else { progress::await_service(nodes, steps, &self.connect).await }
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
