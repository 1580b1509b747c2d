//! The checker of a damage trial. It polls the cluster until the cluster serves everything or reports what it
//! has lost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::cluster::{Cluster, Status};
use crate::ledger::{Audit, Difference, Item};
use crate::trial::{FailureKind, TrialResult};
use crate::workload::Loader;

/// Nodes refresh their reports twice a second, so the status may lag a refusal by that much. The rest is
/// slack.
const STATUS_LAG: Duration = Duration::from_secs(2);

/// What the cluster must do for the trial to pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expectation {
    /// The cluster must end up serving everything, with equal replicas and with an inverse for every link.
    Healing,
    /// The cluster must either heal, or report which shards it has lost.
    HealingOrRefusal,
    /// As for `HealingOrRefusal`, but just after `liana recover`, which may leave links without their
    /// inverses.
    Recovered,
}

/// An acceptable state that the cluster has settled in.
pub enum Condition {
    /// No read is wrong or refused, and the status is healthy. The list holds the losses that a recovery
    /// announced.
    Serving(Vec<Difference>),
    /// Some shards refuse reads, and the status reports each of them as lost.
    Refusing,
}

struct Checker<'a> {
    loader: &'a Loader,
    expectation: Expectation,
    /// The items that have been refused in every poll while the status was healthy, and the time of the first
    /// such poll.
    unreported_refusals: Option<(Instant, BTreeSet<Item>)>,
    /// The shards that the previous poll found lost.
    lost: BTreeSet<u16>,
    last_seen: String,
}

/// Polls until the cluster meets the expectation. The trial fails on a wrong answer, or when its timeout
/// ends.
pub fn await_condition(
    cluster: &mut Cluster,
    loader: &Loader,
    expectation: Expectation,
) -> TrialResult<Condition> {
    let mut checker = Checker {
        loader,
        expectation,
        unreported_refusals: None,
        lost: BTreeSet::new(),
        last_seen: String::new(),
    };
    let condition = cluster.trial.wait_for(|| checker.poll(cluster))?;
    let kind = match expectation {
        Expectation::Healing => FailureKind::NotHealed,
        Expectation::HealingOrRefusal => FailureKind::LossNotReported,
        Expectation::Recovered => FailureKind::NotRecovered,
    };
    condition.ok_or_else(|| kind.because(checker.last_seen))
}

impl Checker<'_> {
    /// Returns `None` while the cluster has not settled yet.
    fn poll(&mut self, cluster: &mut Cluster) -> TrialResult<Option<Condition>> {
        if let Some(message) = cluster.exit_message()? {
            return Err(FailureKind::NotStarted.because(message));
        }
        let audit = self.audit(cluster, true)?;
        let status = cluster.status()?;
        self.note_if_changed(
            cluster,
            format!("{}; the status says {:?}", audit.describe_refusals(), status.problems),
        );
        self.check_status_is_honest(&audit, &status)?;

        if audit.refused.is_empty() && status.is_healthy {
            if self.expectation == Expectation::Recovered || self.passes_check(cluster)? {
                return Ok(Some(Condition::Serving(audit.announced)));
            }
            return Ok(None);
        }
        let was_lost = std::mem::replace(&mut self.lost, status.lost_shards());
        let may_refuse = self.expectation != Expectation::Healing;
        if !may_refuse
            || self.lost.is_empty()
            || self.lost != was_lost
            || !self.losses_explain_refusals(&audit, cluster)
        {
            return Ok(None);
        }
        // Even a read without options must not get cached data that no replica of a lost shard still has.
        self.audit(cluster, false)?;
        Ok(Some(Condition::Refusing))
    }

    fn audit(&self, cluster: &Cluster, fresh: bool) -> TrialResult<Audit> {
        self.loader.ledger.audit(&mut cluster.client(), fresh).require_correct().map_err(|mut failure| {
            if self.expectation == Expectation::Recovered {
                failure.kind = FailureKind::LostMoreThanAnnounced;
            }
            failure
        })
    }

    /// Runs `liana check`, which reads every replica, including the replicas that the audit's reads do not
    /// reach.
    fn passes_check(&mut self, cluster: &Cluster) -> TrialResult<bool> {
        let check = cluster.run_connected("check")?;
        if !check.succeeded {
            self.note_if_changed(cluster, format!("`liana check` fails: {} {}", check.stdout, check.stderr));
        }
        Ok(check.succeeded)
    }

    /// Whether every refused item is on a lost shard, or is a list while the catalog is lost.
    fn losses_explain_refusals(&self, audit: &Audit, cluster: &Cluster) -> bool {
        audit.refused.keys().all(|item| {
            self.lost.contains(&self.loader.shard_of(item.id()))
                || (matches!(item, Item::List(..)) && self.lost.contains(&cluster.deployment.catalog()))
        })
    }

    /// Fails the trial if the status stays healthy for longer than `STATUS_LAG` while an item is being
    /// refused.
    fn check_status_is_honest(&mut self, audit: &Audit, status: &Status) -> TrialResult {
        let earlier = self.unreported_refusals.take();
        if !status.is_healthy || audit.refused.is_empty() {
            return Ok(());
        }
        let start_tracking = || (Instant::now(), audit.refused.keys().copied().collect());
        let (since, mut items) = earlier.unwrap_or_else(start_tracking);
        items.retain(|item| audit.refused.contains_key(item));
        if !items.is_empty() && since.elapsed() > STATUS_LAG {
            return Err(FailureKind::HealthyWhileRefusing.because(audit.describe_refusals()));
        }
        self.unreported_refusals = Some(if items.is_empty() { start_tracking() } else { (since, items) });
        Ok(())
    }

    fn note_if_changed(&mut self, cluster: &Cluster, seen: String) {
        if seen != self.last_seen {
            cluster.trial.note(&seen);
        }
        self.last_seen = seen;
    }
}
