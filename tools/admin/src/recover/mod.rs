//! `liana recover`: lists what survives of each lost shard and, when the operator says so, starts a new history from one
//! copy.
//!
//! A shard is *lost* when its voters may lack writes that were acknowledged. It then refuses to serve, because only an
//! operator can choose between giving up those writes and waiting for a disk to come back. The command has four steps,
//! of which the first three do no I/O:
//!
//! 1. `assessment` combines the nodes' inventories into a list of each lost shard's copies.
//! 2. `ranking` works out which writes each copy lacks, and recommends the best copy.
//! 3. `plan` turns the operator's flags into orders for the nodes, or refuses them. `text` formats the result.
//! 4. With `--accept-loss`, the command sends the orders, and `progress` waits until the shards serve again. `partial_blocks`
//!    then lists the blocks that the loss has torn.
//!
//! The new history starts above every history, term and version that any node has seen. Every other replica, and every
//! follower, can therefore tell that its own data is obsolete.

mod assessment;
mod backlogs;
mod copy;
mod partial_blocks;
mod plan;
mod progress;
mod ranking;
mod restored;
mod text;
mod unrepaired;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use liana_health::admin::Action;
use liana_health::name_shards;
use liana_http::survey::ask_each;
use liana_model::recovery::{BacklogEnd, ConfigRemedies};
use liana_security::Credentials;
use serde::Serialize;

use self::assessment::Assessment;
use self::plan::{Request, Step};
pub use self::unrepaired::{LinkRepair, Recoveries};
use crate::nodes::{LOSS_PROPAGATION_TIME, Nodes, Survey};

/// The arguments of `liana recover`.
#[derive(clap::Args)]
pub struct Args {
    /// The client address of any follower. The follower lists the other nodes, which are then queried over HTTP
    #[arg(
        long,
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:7379",
        env = "LIANA_CONNECT",
        hide_env_values = true
    )]
    connect: String,
    /// Print one JSON object instead of text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    request: Request,
    /// Say that old disks have been put back, so that --all or --shard also recovers shards that seem to work
    #[arg(long, requires = "action", conflicts_with = "discard", help_heading = "Actions")]
    restored: bool,
    /// Go ahead, and permanently give up the writes that the chosen copies lack. Without this, nothing is changed
    #[arg(long, requires = "action", help_heading = "Actions")]
    accept_loss: bool,
    /// Return once the recovery is recorded on disk, without waiting until the shards serve
    #[arg(long, requires = "accept_loss", help_heading = "Actions")]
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
    #[serde(skip_serializing_if = "Option::is_none")]
    partial_blocks: Option<&'a partial_blocks::Report>,
}

/// Lists the lost shards, or plans and carries out the recovery that the flags ask for.
pub fn run(args: Args) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(args.run())
}

impl Args {
    async fn run(&self) -> Result<()> {
        let nodes = Nodes::discover(&self.connect, Credentials::from_environment()?).await?;
        if self.accept_loss {
            check_leaders_have_config(&nodes).await?;
        }
        let mut status = nodes.status().await;
        let mut survey = nodes.survey().await?;
        if self.restored {
            restored::declare(&self.request, self.accept_loss, &nodes, &mut status, &mut survey).await?;
        }
        let mut assessment = Assessment::new(&status, &survey);
        let Some(steps) = self.request.plan(&assessment)? else {
            self.print_text(&text::listing(&assessment, &self.command()));
            return self.print_json(&assessment, &[], false, None);
        };
        self.print_text(&text::steps(&steps, &assessment, self.accept_loss));
        let result = self.carry_out(&nodes, &survey, &assessment, &steps).await;
        if self.accept_loss {
            survey = nodes.survey().await?;
            assessment.unapplied_writes = assessment::unapplied_writes(&survey);
        }
        let partial_blocks = match result {
            Ok(()) if self.no_wait => partial_blocks::not_sought(&steps, assessment.catalog_shard),
            Ok(()) => partial_blocks::find(&steps, assessment.catalog_shard, &survey, &self.connect).await,
            Err(_) => None,
        };
        self.print_json(&assessment, &steps, result.is_ok(), partial_blocks.as_ref())?;
        result?;
        if !steps.is_empty() {
            self.print_text(&text::summary(&steps, &assessment, &self.connect, !self.no_wait));
        }
        partial_blocks.inspect(|report| self.print_text(&report.text()));
        let still_lost = self.request.left_lost(&assessment, &steps);
        ensure!(
            still_lost.is_empty(),
            "no copy of {} survives; {}",
            name_shards(&still_lost),
            plan::NO_COPY_ADVICE
        );
        Ok(())
    }

    async fn carry_out(
        &self,
        nodes: &Nodes,
        survey: &Survey,
        assessment: &Assessment,
        steps: &[Step],
    ) -> Result<()> {
        ensure!(self.accept_loss || steps.is_empty(), "nothing was changed; add --accept-loss to go ahead");
        let (last, first) = steps.iter().partition(|step| step.doubts_bookkeeping());
        send_orders(nodes, survey, first, &[]).await?;
        let skipped = backlogs::save(nodes, steps, assessment, self.request.ignore_unreachable).await?;
        send_orders(nodes, survey, last, &skipped).await?;
        if !self.no_wait {
            progress::await_service(nodes, steps, &self.connect).await?;
            if steps.iter().any(Step::recovers) && !assessment.unreachable_leaders().is_empty() {
                progress::await_record(nodes, &self.connect).await?;
            }
        }
        Ok(())
    }

    fn command(&self) -> String {
        format!("liana recover --connect {}", self.connect)
    }

    fn print_text(&self, text: &str) {
        if !self.json {
            println!("{text}");
        }
    }

    fn print_json(
        &self,
        assessment: &Assessment,
        steps: &[Step],
        done: bool,
        partial_blocks: Option<&partial_blocks::Report>,
    ) -> Result<()> {
        if self.json {
            println!("{}", serde_json::to_string(&Output { assessment, steps, done, partial_blocks })?);
        }
        Ok(())
    }
}

/// A recovered catalog would give a lost config's epoch to another, and restarted voters would wait for the lost one for ever.
async fn check_leaders_have_config(nodes: &Nodes) -> Result<()> {
    if nodes.followers_ahead().await.is_empty() {
        return Ok(());
    }
    // Without keys, leaders that find the catalog empty take a follower's config by themselves.
    tokio::time::sleep(LOSS_PROPAGATION_TIME).await;
    let ahead = nodes.followers_ahead().await;
    ensure!(
        ahead.is_empty(),
        "the leaders have lost the later cluster config of {}, and nothing was changed. Start any leader that \
         still has it. Otherwise, if the leaders are on old disks, restart those followers with empty data folders and the \
         leaders' cluster file. If they are on empty disks, restart them with the file from `liana reconfigure file`",
        ahead.join(", ")
    );
    Ok(())
}

async fn send_orders(
    nodes: &Nodes,
    survey: &Survey,
    steps: Vec<&Step>,
    skipped: &[BacklogEnd],
) -> Result<()> {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    for step in steps {
        by_node.entry(&step.copy.node).or_default().push(step);
    }
    let send = async |(name, steps): (&String, Vec<&Step>)| {
        let node = survey.answered.iter().find(|node| node.member.name == *name);
        let node = node.expect("every copy comes from a node that answered");
        for step in steps {
            let mut action = step.action.clone();
            if let Action::Recover(order) = &mut action {
                order.remedies.config = Some(ConfigRemedies::default());
                order.remedies.skipped.extend(skipped.iter().filter(|end| end.to == step.shard()).cloned());
            }
            nodes.order(node, action).await.with_context(|| format!("shard {}", step.shard()))?;
        }
        Ok(())
    };
    ask_each(by_node.into_iter().collect(), send).await.into_iter().collect()
}
