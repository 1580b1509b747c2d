//! Does what the runbook tells an operator to do about lost shards, and holds `liana recover` to its word.
//!
//! For each shard, the command names the copy that it chose, how far that copy had come, and which ranges of ids it
//! could not read. Only writes after that point, and items in those ranges, may be lost.

use serde::Deserialize;

use crate::cluster::{CATALOG, Cluster};
use crate::ledger::{Difference, Id, Item, Version};
use crate::trial::{FailureKind, Verdict};
use crate::workload::{Loader, define_types, other_side};

/// From best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    Healed,
    RecoveredWhole,
    RecoveredWithLoss,
    StartedEmpty,
}

/// The parts of the output of `liana recover --json` that say what may be lost. They are declared again here, so that
/// the judge shares no code with the server.
#[derive(Deserialize)]
struct Report {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    copy: Copy,
}

#[derive(Deserialize)]
struct Copy {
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

impl Ending {
    pub fn describe(self) -> &'static str {
        match self {
            Ending::Healed => "served everything without an operator",
            Ending::RecoveredWhole => "refused; recovered with nothing lost",
            Ending::RecoveredWithLoss => "refused; recovered, and lost only what was announced",
            Ending::StartedEmpty => "refused; no copy of some shard was left, as announced",
        }
    }
}

impl Copy {
    /// The version up to which the item's writes must survive.
    fn keeps(&self, item: Item) -> Version {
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

/// Returns whether the writes were made. The scrub may find more of the damage at any time, and so lose a shard.
pub fn unless_lost(writes: Verdict) -> Verdict<bool> {
    match writes {
        Err(failure) if failure.kind == FailureKind::ShardLost => Ok(false),
        other => other.map(|()| true),
    }
}

/// Recovers every lost shard, and lets the ledger allow the losses that were announced.
pub fn recover(cluster: &Cluster, loader: &mut Loader) -> Verdict<Ending> {
    cluster.trial.note(cluster.ask("recover")?.stdout);
    // The command changes nothing while a leader is too busy with a repair to list its copies.
    let order = || {
        let output = cluster.ask("recover --all --empty --accept-loss --json")?;
        Ok(Some(output).filter(|output| !output.stderr.contains("--ignore-unreachable")))
    };
    let output = cluster.trial.wait_for(order)?;
    let output =
        output.ok_or_else(|| FailureKind::NotRecovered.because("a leader never listed its copies"))?;
    cluster.trial.note(&output.stdout);
    // More damage may come to light meanwhile. The next verdict then finds the shard lost, and this runs again.
    let must_repeat = output.stderr.contains("run `liana recover` again");
    if !output.succeeded && !must_repeat {
        return Err(FailureKind::NotRecovered.because(output.stderr.trim()));
    }
    let Report { steps } = serde_json::from_str(&output.stdout)?;
    for Step { copy } in &steps {
        loader.allow_loss(copy.shard, |item| copy.keeps(item));
    }
    // The link types may be among the losses.
    if steps.iter().any(|step| step.copy.shard == CATALOG) {
        unless_lost(define_types(cluster))?;
    }
    Ok(if steps.iter().any(|step| step.copy.is_empty()) {
        Ending::StartedEmpty
    } else {
        Ending::RecoveredWhole
    })
}

/// Takes what survived as the truth from now on, and repairs the links that have lost one side.
pub fn accept_losses(cluster: &Cluster, loader: &mut Loader, lost: Vec<Difference>) -> Verdict<Ending> {
    cluster.trial.note(format!("{} objects and links have lost writes", lost.len()));
    loader.ledger.forbid_losses();
    for difference in &lost {
        loader.ledger.restart_from(difference.cell, difference.found);
    }
    // The repair may make either side agree with the other.
    for Difference { cell, found, .. } in &lost {
        if let Some(other) = other_side(*cell) {
            loader.ledger.record_unacknowledged(*cell, loader.ledger.last_acknowledged(other));
            loader.ledger.record_unacknowledged(other, *found);
        }
    }
    let repair = cluster.ask("check --repair")?;
    cluster.trial.note(format!("{}{}", repair.stdout, repair.stderr));
    Ok(if lost.is_empty() { Ending::RecoveredWhole } else { Ending::RecoveredWithLoss })
}
