//! Watches a damaged cluster until it either serves everything or says what it has lost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::cluster::{CATALOG, Cluster, Status};
use crate::ledger::{Audit, Difference, Item};
use crate::trial::{FailureKind, Verdict};
use crate::workload::Loader;

/// Nodes renew their reports twice a second, so a status may lag a refusal by that much. The rest is slack.
const STATUS_LAG: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expectation {
    /// The cluster must come to serve everything, with equal replicas and no link without its inverse.
    Healing,
    /// The same, or else it must name what it has lost.
    HealingOrRefusal,
    /// The same after a recovery, which may leave links without their inverses.
    Recovered,
}

pub enum Condition {
    /// No read is wrong or refused, and the status is healthy. It holds the losses that a recovery had announced.
    Serving(Vec<Difference>),
    /// The status names every shard that refuses as lost.
    Refusing,
}

struct Judge<'a> {
    loader: &'a Loader,
    expectation: Expectation,
    /// The items that have been refused in every round since then, while each status was healthy.
    concealed: Option<(Instant, BTreeSet<Item>)>,
    /// The shards that the last round found lost.
    lost: BTreeSet<u16>,
    last_seen: String,
}

pub fn await_verdict(cluster: &mut Cluster, loader: &Loader, expectation: Expectation) -> Verdict<Condition> {
    let mut judge =
        Judge { loader, expectation, concealed: None, lost: BTreeSet::new(), last_seen: String::new() };
    let condition = cluster.trial.wait_for(|| judge.look(cluster))?;
    let kind = match expectation {
        Expectation::Healing => FailureKind::NotHealed,
        Expectation::HealingOrRefusal => FailureKind::LossNotNamed,
        Expectation::Recovered => FailureKind::NotRecovered,
    };
    condition.ok_or_else(|| kind.because(judge.last_seen))
}

impl Judge<'_> {
    fn look(&mut self, cluster: &mut Cluster) -> Verdict<Option<Condition>> {
        if let Some(message) = cluster.exit_message()? {
            return Err(FailureKind::NotStarted.because(message));
        }
        let audit = self.audit(cluster, true)?;
        let status = cluster.status()?;
        self.note(cluster, format!("{}; the status says {:?}", audit.describe_refusals(), status.problems));
        self.check_status_is_honest(&audit, &status)?;

        if audit.refused.is_empty() && status.is_healthy {
            let is_whole = self.expectation == Expectation::Recovered || self.passes_check(cluster)?;
            return Ok(is_whole.then_some(Condition::Serving(audit.announced)));
        }
        let was_lost = std::mem::replace(&mut self.lost, status.lost_shards());
        let may_refuse = self.expectation != Expectation::Healing;
        if !may_refuse || self.lost.is_empty() || self.lost != was_lost || !self.explains(&audit) {
            return Ok(None);
        }
        // A cache must not answer for a lost shard with what no replica has, even to a read without options.
        self.audit(cluster, false)?;
        Ok(Some(Condition::Refusing))
    }

    fn audit(&self, cluster: &Cluster, fresh: bool) -> Verdict<Audit> {
        self.loader.ledger.audit(&mut cluster.client(), fresh).require_right().map_err(|mut failure| {
            if self.expectation == Expectation::Recovered {
                failure.kind = FailureKind::LostMoreThanAnnounced;
            }
            failure
        })
    }

    /// `liana check` reads every replica, and so also those that the audit's reads do not reach.
    fn passes_check(&mut self, cluster: &Cluster) -> Verdict<bool> {
        let check = cluster.ask("check")?;
        if !check.succeeded {
            self.note(cluster, format!("`liana check` fails: {} {}", check.stdout, check.stderr));
        }
        Ok(check.succeeded)
    }

    /// Whether every refused item is on a lost shard, or is a list while the link types are lost.
    fn explains(&self, audit: &Audit) -> bool {
        audit.refused.keys().all(|item| {
            self.lost.contains(&self.loader.shard_of(item.id()))
                || (matches!(item, Item::List(..)) && self.lost.contains(&CATALOG))
        })
    }

    fn check_status_is_honest(&mut self, audit: &Audit, status: &Status) -> Verdict {
        let earlier = self.concealed.take();
        if !status.is_healthy || audit.refused.is_empty() {
            return Ok(());
        }
        let afresh = || (Instant::now(), audit.refused.keys().copied().collect());
        let (since, mut items) = earlier.unwrap_or_else(afresh);
        items.retain(|item| audit.refused.contains_key(item));
        if !items.is_empty() && since.elapsed() > STATUS_LAG {
            return Err(FailureKind::HealthyWhileRefusing.because(audit.describe_refusals()));
        }
        self.concealed = Some(if items.is_empty() { afresh() } else { (since, items) });
        Ok(())
    }

    fn note(&mut self, cluster: &Cluster, seen: String) {
        if seen != self.last_seen {
            cluster.trial.note(&seen);
        }
        self.last_seen = seen;
    }
}
