//! Recovers lost shards as the runbook instructs, and checks that `liana recover` loses no more than its output says.
//!
//! For each shard, the command reports which copy it chose, which version that copy had reached, and which
//! ranges of ids it could not read. Only the writes after that version, and the items in those ranges, may be
//! lost.

use serde::Deserialize;

use crate::cluster::Cluster;
use crate::ledger::{Difference, Id, Item, Version};
use crate::trial::{FailureKind, TrialResult};
use crate::workload::{Loader, define_types, inverse_of};

/// How a trial that passed ended, ordered from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecoveryOutcome {
    Healed,
    RecoveredWhole,
    RecoveredWithLoss,
    StartedEmpty,
}

/// The parts of the output of `liana recover --json` that say what may be lost. These types are declared
/// again here, so that the trials share no code with the server.
#[derive(Deserialize)]
struct Report {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    copy: ShardCopy,
}

#[derive(Deserialize)]
struct ShardCopy {
    shard: u16,
    position: Position,
    unapplied: u64,
    unreadable: Vec<Unreadable>,
}

#[derive(Deserialize)]
struct Position {
    version: Version,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Unreadable {
    Items { first: Id, last: Id },
    Links { first: Id, last: Id },
    Bookkeeping,
    Log,
    Unverified,
}

impl RecoveryOutcome {
    pub fn describe(self) -> &'static str {
        match self {
            RecoveryOutcome::Healed => "served everything without an operator",
            RecoveryOutcome::RecoveredWhole => "refused; recovered with nothing lost",
            RecoveryOutcome::RecoveredWithLoss => "refused; recovered, and lost only what was announced",
            RecoveryOutcome::StartedEmpty => "refused; no copy of some shard was left, as announced",
        }
    }
}

impl ShardCopy {
    /// The version up to which the item's writes must survive.
    fn surviving_version(&self, item: Item) -> Version {
        let may_hold = |part: &Unreadable| match *part {
            Unreadable::Items { first, last } => (first..=last).contains(&item.id()),
            Unreadable::Links { first, last } => {
                (first..=last).contains(&item.id()) && matches!(item, Item::List(..))
            }
            Unreadable::Bookkeeping | Unreadable::Log => false,
            Unreadable::Unverified => true,
        };
        if self.unreadable.iter().any(may_hold) { 0 } else { self.position.version }
    }

    fn is_empty(&self) -> bool {
        self.position.version == 0 && self.unapplied == 0 && self.unreadable.is_empty()
    }
}

/// Returns whether the writes succeeded. A lost shard is not a failure here, because the scrub may find more
/// of the damage at any time.
pub fn succeeded_unless_lost(writes: TrialResult) -> TrialResult<bool> {
    match writes {
        Err(failure) if failure.kind == FailureKind::ShardLost => Ok(false),
        other => other.map(|()| true),
    }
}

/// Recovers every lost shard, and lets the ledger allow the losses that were announced.
pub fn recover(cluster: &Cluster, loader: &mut Loader) -> TrialResult<RecoveryOutcome> {
    cluster.trial.note(cluster.run_connected("recover")?.stdout);
    // While a leader is too busy with a repair to list its copies, the command changes nothing and suggests
    // `--ignore-unreachable`. Retry until every leader has answered.
    let attempt = || {
        let output =
            cluster.run_connected("recover --all --empty --accept-loss --allow-duplicates --json")?;
        if output.stderr.contains("--ignore-unreachable") { Ok(None) } else { Ok(Some(output)) }
    };
    let output = cluster.trial.wait_for(attempt)?;
    let output =
        output.ok_or_else(|| FailureKind::NotRecovered.because("a leader never listed its copies"))?;
    cluster.trial.note(&output.stdout);
    // More damage may be found during the recovery. The next check then finds the shard lost, and recovers it
    // again.
    let must_repeat = output.stderr.contains("run `liana recover` again");
    if !output.succeeded && !must_repeat {
        return Err(FailureKind::NotRecovered.because(output.stderr.trim()));
    }
    let Report { steps } = serde_json::from_str(&output.stdout)?;
    for Step { copy } in &steps {
        loader.allow_loss(copy.shard, |item| copy.surviving_version(item));
    }
    // The link types may be among the losses.
    if steps.iter().any(|step| step.copy.shard == cluster.deployment.catalog()) {
        succeeded_unless_lost(define_types(cluster))?;
    }
    Ok(if steps.iter().any(|step| step.copy.is_empty()) {
        RecoveryOutcome::StartedEmpty
    } else {
        RecoveryOutcome::RecoveredWhole
    })
}

/// Makes the surviving data the ledger's new baseline, and repairs the links that have lost their inverse.
pub fn accept_losses(
    cluster: &Cluster,
    loader: &mut Loader,
    lost: Vec<Difference>,
) -> TrialResult<RecoveryOutcome> {
    cluster.trial.note(format!("{} objects and links have lost writes", lost.len()));
    loader.ledger.forbid_losses();
    for difference in &lost {
        loader.ledger.restart_from(difference.register, difference.found);
    }
    // The repair may make either side agree with the other.
    for Difference { register, found, .. } in &lost {
        if let Some(other) = inverse_of(*register) {
            loader.ledger.record_unacknowledged(*register, loader.ledger.last_acknowledged(other));
            loader.ledger.record_unacknowledged(other, *found);
        }
    }
    // As the runbook says, only the links that the repair leaves undecided are guessed.
    for command in ["check --repair", "check --repair --guess"] {
        let repair = cluster.run_connected(command)?;
        cluster.trial.note(format!("{command}: {}{}", repair.stdout, repair.stderr));
        if !repair.stdout.contains("undecided: ") {
            break;
        }
    }
    Ok(if lost.is_empty() { RecoveryOutcome::RecoveredWhole } else { RecoveryOutcome::RecoveredWithLoss })
}
