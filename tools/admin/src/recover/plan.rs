//! Turns an operator's flags into orders for nodes, or refuses them.

use anyhow::{Context, Result, bail, ensure};
use liana_health::admin::Action;
use liana_health::name_shards;
use liana_model::ShardId;
use liana_model::recovery::{CopyNumber, CopyState, Doubt};
use serde::Serialize;

use super::assessment::{Assessment, LostShard};
use super::backlogs;
use super::copy::ShardCopy;

pub const NO_COPY_ADVICE: &str =
    "put a disk back, restore a backup into a new cluster, or add --empty to start with no data";

#[derive(Default, clap::Args)]
#[command(next_help_heading = "Actions")]
#[command(group = clap::ArgGroup::new("action").args(["all", "shard", "discard"]).multiple(true))]
pub struct Request {
    /// Recover every lost shard from its recommended copy
    #[arg(long, conflicts_with_all = ["shard", "discard"])]
    pub all: bool,
    /// Recover only this shard
    #[arg(long, value_name = "N")]
    pub shard: Option<ShardId>,
    /// Use the copy on this node instead of the recommended copy
    #[arg(long, value_name = "NODE", requires = "shard")]
    pub from: Option<String>,
    /// The number of the copy to use, if that node has several
    #[arg(long, value_name = "N", requires = "from")]
    pub copy: Option<CopyNumber>,
    /// Start a shard with no data if no copy of it survives
    #[arg(long, requires = "action", conflicts_with_all = ["from", "discard"])]
    pub empty: bool,
    /// Go ahead although some leaders do not answer. They may hold better copies
    #[arg(long, requires = "action", conflicts_with = "discard")]
    pub ignore_unreachable: bool,
    /// Do not wait six minutes for the ONCE keys that the copy may lack. A write that a client retries
    /// may then be made twice
    #[arg(long, env = "LIANA_ALLOW_DUPLICATES")]
    pub allow_duplicates: bool,
    /// Delete the copies that a recovery has superseded, or only those that match --shard, --from and --copy. With
    /// --from, also delete the damaged copies that the node has quarantined
    #[arg(long)]
    pub discard: bool,
}

/// One order for the node that holds `copy`.
#[derive(Debug, Serialize)]
pub struct Step {
    pub copy: ShardCopy,
    pub action: Action,
}

impl Step {
    pub fn shard(&self) -> ShardId {
        self.copy.report.shard
    }

    pub fn recovers(&self) -> bool {
        matches!(self.action, Action::Recover(_))
    }

    /// Whether the step recovers a copy that may have forgotten its `ONCE` keys and its cursors.
    pub fn doubts_bookkeeping(&self) -> bool {
        self.recovers() && self.copy.report.doubt == Doubt::LogAndBookkeeping
    }
}

impl Request {
    /// Returns `None` if the flags ask for no action.
    pub fn plan(&self, assessment: &Assessment) -> Result<Option<Vec<Step>>> {
        if self.discard {
            self.discards(assessment).map(Some)
        } else if self.all || self.shard.is_some() {
            self.recoveries(assessment).map(Some)
        } else {
            Ok(None)
        }
    }

    /// The shards that the operator asked to recover, and for which there is no step.
    pub fn left_lost(&self, assessment: &Assessment, steps: &[Step]) -> Vec<ShardId> {
        if !self.all {
            return Vec::new();
        }
        let wanted = assessment.lost.iter().map(|lost| lost.shard);
        wanted.filter(|&shard| steps.iter().all(|step| step.shard() != shard)).collect()
    }

    fn recoveries(&self, assessment: &Assessment) -> Result<Vec<Step>> {
        let is_wanted = |lost: &&LostShard| self.shard.is_none_or(|shard| shard == lost.shard);
        let wanted: Vec<_> = assessment.lost.iter().filter(is_wanted).collect();
        if let Some(shard) = self.shard {
            ensure!(shard <= assessment.catalog_shard, "there is no shard {shard}");
            ensure!(!wanted.is_empty(), "shard {shard} is not lost, so it needs no recovery");
        }
        let unreachable = assessment.unreachable_leaders();
        ensure!(
            unreachable.is_empty() || wanted.is_empty() || self.from.is_some() || self.ignore_unreachable,
            "{} did not answer, and may hold better copies. Start the nodes that you can, or add --ignore-unreachable",
            unreachable.join(", ")
        );
        let mut steps = Vec::new();
        for lost in &wanted {
            if let Some(copy) = self.choose_copy(lost)? {
                let action = Action::Recover(lost.recovery_from(&copy.report, self.allow_duplicates));
                steps.push(Step { copy: copy.clone(), action });
            }
        }
        let shards: Vec<_> = wanted.iter().map(|lost| lost.shard).collect();
        ensure!(
            wanted.is_empty() || !steps.is_empty(),
            "no copy of {} survives; {NO_COPY_ADVICE}",
            name_shards(&shards)
        );
        backlogs::check_order(&steps, assessment)?;
        Ok(steps)
    }

    fn choose_copy<'a>(&self, lost: &'a LostShard) -> Result<Option<&'a ShardCopy>> {
        let shard = lost.shard;
        if let Some(node) = &self.from {
            return match lost.copies.iter().filter(|copy| self.matches_flags(copy)).collect::<Vec<_>>()[..] {
                [] => {
                    bail!(
                        "no such copy of shard {shard} was found on '{node}'; `liana recover` lists the copies"
                    )
                }
                [copy] => Ok(Some(copy)),
                _ => bail!("{node} has several copies of shard {shard}; choose one with --copy"),
            };
        }
        match lost.copies.first() {
            Some(_) if self.empty && !self.all => {
                bail!("a copy of shard {shard} survives, so it cannot be started empty")
            }
            None if self.empty => {
                let voter = lost.empty_voters.first();
                voter.map(Some).with_context(|| format!("no voter of shard {shard} answered"))
            }
            recommended => Ok(recommended),
        }
    }

    fn discards(&self, assessment: &Assessment) -> Result<Vec<Step>> {
        if let Some(lost) = assessment.lost.iter().find(|lost| Some(lost.shard) == self.shard) {
            bail!("shard {} is lost, so any of its copies may be the last; recover it first", lost.shard);
        }
        // A node usually deletes a damaged copy by itself, so the operator must name the node that has kept one.
        let is_discardable =
            |copy: &&ShardCopy| copy.report.state == CopyState::Superseded || self.from.is_some();
        let step = |copy: &ShardCopy| {
            let action = Action::Discard { shard: copy.report.shard, copy: copy.report.number };
            Step { copy: copy.clone(), action }
        };
        Ok(assessment
            .quarantined
            .iter()
            .filter(is_discardable)
            .filter(|copy| self.matches_flags(copy))
            .map(step)
            .collect())
    }

    /// Whether the copy matches every one of `--shard`, `--from` and `--copy` that was given.
    fn matches_flags(&self, copy: &ShardCopy) -> bool {
        self.shard.is_none_or(|shard| shard == copy.report.shard)
            && self.from.as_ref().is_none_or(|node| *node == copy.node)
            && self.copy.is_none_or(|number| number == copy.report.number)
    }
}
