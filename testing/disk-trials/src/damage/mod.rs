//! A damage trial: write, damage files at random, and judge what the nodes then say.
//!
//! The rules are these. An acknowledged write reads back right or is refused. The status is not healthy while reads
//! are refused. If only one voter of three was damaged, the cluster heals by itself. Otherwise it heals or names the
//! shards that are lost, and `liana recover` then brings them back and loses no more than it announced.
//!
//! Damage to a running node may hide behind its caches and open files. So once the cluster works again, the trial
//! writes more, kills every node, and judges a second time.
//!
//! The judge excuses nothing. Some losses leave no evidence at all: the whole folder of a lone server vanishes, or
//! every node goes back to an older copy of its folder. No system could notice those, and the trials do not cause them.

mod harm;
mod judge;
mod plan;
mod recovery;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use self::judge::{Condition, Expectation, await_verdict};
use self::plan::Plan;
use self::recovery::Ending;
use crate::cluster::Cluster;
use crate::trial::{FailureKind, Outcomes, Trial, Verdict};
use crate::workload::Loader;

/// Reading a recovered shard can bring more damage to light, so one recovery may not be enough.
const MOST_VERDICTS: usize = 10;

pub fn run(trial: &Trial) -> Verdict<Outcomes> {
    let mut rng = trial.rng();
    let plan = Plan::draw(&mut rng);
    trial.note(format!("{plan:?}"));
    let mut cluster = Cluster::new(trial, plan.shape, &trial.path("data"))?;
    let mut loader = fill(&mut cluster, &plan, &mut rng)?;
    strike(&mut cluster, &plan, &mut rng)?;

    let first = restore_service(&mut cluster, &mut loader, &plan)?;
    cluster.stop(&cluster.all(), Signal::KILL)?;
    let second = restore_service(&mut cluster, &mut loader, &plan)?;
    Ok(vec![format!("{}: {}", plan.describe(), first.max(second).describe())])
}

/// Spreads writes over several generations of tables, and leaves the last ones in the write-ahead log.
fn fill(cluster: &mut Cluster, plan: &Plan, rng: &mut SmallRng) -> Verdict<Loader> {
    cluster.start()?;
    cluster.bootstrap()?;
    let mut loader = Loader::new(cluster, SmallRng::from_rng(rng))?;
    for _ in 0..plan.restarts {
        loader.write_some(cluster, rng.random_range(200..2000))?;
        cluster.stop(&cluster.all(), Signal::KILL)?;
        cluster.start()?;
    }
    loader.write_some(cluster, rng.random_range(200..2000))?;
    loader.write_megabytes(cluster, plan.megabytes)?;
    // A voter that is still catching up from its restart counts as lost, and the trial would exceed its own plan.
    if cluster.trial.wait_for(|| Ok(cluster.status()?.is_healthy.then_some(())))?.is_none() {
        return Err(FailureKind::NotHealed.because("the cluster was not healthy even before the damage"));
    }
    cluster.stop(plan.laggard.as_slice(), Signal::KILL)?;
    for _ in 0..3 {
        loader.write_some(cluster, rng.random_range(1..200))?;
    }
    Ok(loader)
}

fn strike(cluster: &mut Cluster, plan: &Plan, rng: &mut SmallRng) -> Verdict {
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
        for _ in 0..plan.blows {
            cluster.trial.note(harm::damage_a_file(folder, rng)?);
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

/// Starts the nodes, and acts as their operator until they serve every read and take new writes.
fn restore_service(cluster: &mut Cluster, loader: &mut Loader, plan: &Plan) -> Verdict<Ending> {
    let usual = if plan.spares_a_majority() { Expectation::Healing } else { Expectation::HealingOrRefusal };
    let (mut ending, mut expectation) = (Ending::Healed, usual);
    cluster.start()?;
    for _ in 0..MOST_VERDICTS {
        match await_verdict(cluster, loader, expectation)? {
            Condition::Refusing => {
                ending = ending.max(recovery::recover(cluster, loader)?);
                expectation = Expectation::Recovered;
            }
            Condition::Serving(lost) if expectation == Expectation::Recovered => {
                ending = ending.max(recovery::accept_losses(cluster, loader, lost)?);
                expectation = usual;
            }
            Condition::Serving(_) => {
                let written = loader.write_some(cluster, 100);
                if plan.spares_a_majority() {
                    return written.map(|()| ending);
                } else if recovery::unless_lost(written)? {
                    return Ok(ending);
                }
            }
        }
    }
    Err(FailureKind::NotRecovered.because("shards are lost again after each recovery"))
}
