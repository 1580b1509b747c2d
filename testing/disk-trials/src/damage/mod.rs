//! A damage trial writes data, damages files at random, and checks how the nodes respond.
//!
//! The trial enforces four rules:
//!
//! 1. A read of an acknowledged write is either correct or refused.
//! 2. The status is not healthy while reads are refused.
//! 3. If only one of three voters was damaged, the cluster heals by itself.
//! 4. Otherwise the cluster either heals or reports its lost shards. `liana recover` then restores those
//!    shards, and loses no more than its own output said that it would.
//!
//! A running node's caches and open files can hide damage. So once the cluster works again, the trial writes
//! more data, kills every node, and checks a second time.
//!
//! The rules have no exceptions. Some losses leave no evidence at all, for example when a single server's
//! whole folder vanishes, or when every node goes back to an older copy of its folder. No system could notice
//! those losses, so the trials do not cause them.

mod checker;
mod corruption;
mod plan;
mod recovery;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use self::checker::{Condition, Expectation, await_condition};
use self::plan::Plan;
use self::recovery::RecoveryOutcome;
use crate::cluster::Cluster;
use crate::trial::{FailureKind, Outcomes, Trial, TrialResult};
use crate::workload::Loader;

/// Reading a recovered shard can reveal more damage, so a trial may need several rounds of checking and
/// recovery.
const MAX_ROUNDS: usize = 10;

pub fn run(trial: &Trial) -> TrialResult<Outcomes> {
    let mut rng = trial.rng();
    let plan = Plan::draw(&mut rng);
    trial.note(format!("{plan:?}"));
    let mut cluster = Cluster::new(trial, plan.deployment, &trial.path("data"))?;
    let mut loader = write_initial_data(&mut cluster, &plan, &mut rng)?;
    inject_damage(&mut cluster, &plan, &mut rng)?;

    let first = restore_service(&mut cluster, &mut loader, &plan)?;
    cluster.stop(&cluster.all(), Signal::KILL)?;
    let second = restore_service(&mut cluster, &mut loader, &plan)?;
    Ok(vec![format!("{}: {}", plan.describe(), first.max(second).describe())])
}

/// Writes data that is spread over several generations of RocksDB tables, with the last writes in the
/// write-ahead log.
fn write_initial_data(cluster: &mut Cluster, plan: &Plan, rng: &mut SmallRng) -> TrialResult<Loader> {
    cluster.start()?;
    cluster.bootstrap()?;
    let mut loader = Loader::new(cluster, SmallRng::from_rng(rng))?;
    loader.deepen(cluster)?;
    for _ in 0..plan.restarts {
        loader.write_some(cluster, rng.random_range(200..2000))?;
        cluster.stop(&cluster.all(), Signal::KILL)?;
        cluster.start()?;
    }
    loader.write_some(cluster, rng.random_range(200..2000))?;
    loader.write_megabytes(cluster, plan.megabytes)?;
    // A voter that is still catching up after its restart counts as lost. Damaging another voter then would
    // be a worse fault than the plan intends.
    if !cluster.trial.wait_until(|| Ok(cluster.status()?.is_healthy))? {
        return Err(FailureKind::NotHealed.because("the cluster was not healthy even before the damage"));
    }
    cluster.stop(plan.lagging_leader.as_slice(), Signal::KILL)?;
    for _ in 0..3 {
        loader.write_some(cluster, rng.random_range(1..200))?;
    }
    Ok(loader)
}

fn inject_damage(cluster: &mut Cluster, plan: &Plan, rng: &mut SmallRng) -> TrialResult {
    if let Some(signal) = plan.signal {
        let stopped = if plan.stops_all { cluster.all() } else { plan.victims.clone() };
        cluster.stop(&stopped, signal)?;
    }
    for &victim in &plan.victims {
        let folder = &cluster.nodes[victim].data;
        if plan.wiped == Some(victim) {
            std::fs::remove_dir_all(folder)?;
            cluster.trial.note(format!("deleted {}", folder.display()));
            continue;
        }
        for _ in 0..plan.damage_count {
            cluster.trial.note(corruption::damage_a_file(folder, rng)?);
        }
    }
    for _ in 0..plan.interruptions {
        cluster.start()?;
        std::thread::sleep(
            Duration::from_millis(1 << rng.random_range(4..10)).mul_f64(1.0 + rng.random::<f64>()),
        );
        cluster.stop(&plan.victims, Signal::KILL)?;
    }
    Ok(())
}

/// Starts the nodes, and acts as their operator until they serve every read and accept new writes.
fn restore_service(cluster: &mut Cluster, loader: &mut Loader, plan: &Plan) -> TrialResult<RecoveryOutcome> {
    let usual = if plan.spares_a_majority() { Expectation::Healing } else { Expectation::HealingOrRefusal };
    let mut outcome = RecoveryOutcome::Healed;
    let mut expectation = usual;
    cluster.start()?;
    for _ in 0..MAX_ROUNDS {
        match await_condition(cluster, loader, expectation)? {
            Condition::Refusing => {
                outcome = outcome.max(recovery::recover(cluster, loader)?);
                expectation = Expectation::Recovered;
            }
            Condition::Serving(lost) if expectation == Expectation::Recovered => {
                outcome = outcome.max(recovery::accept_losses(cluster, loader, lost)?);
                expectation = usual;
            }
            Condition::Serving(_) => {
                let written = loader.write_some(cluster, 100);
                if plan.spares_a_majority() {
                    return written.map(|()| outcome);
                } else if recovery::succeeded_unless_lost(written)? {
                    return Ok(outcome);
                }
            }
        }
    }
    Err(FailureKind::NotRecovered.because("shards are lost again after each recovery"))
}
