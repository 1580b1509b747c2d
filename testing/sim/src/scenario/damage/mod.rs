//! The seeds of `liana-sim --damage`, which check promise 9: data is never lost silently.
//!
//! `disk_damage` draws what happens to one disk. There are two kinds of trial.
//!
//! - **Damage to a minority** of each shard's voters must be repaired without an operator. Every check of the
//!   ordinary seeds applies, and nothing may be lost. `repair` has the trials, and `minority_damage` injects
//!   the damage.
//! - **Damage to a majority** (`majority_damage`) may lose a shard. `loss_checks` demands that a lost shard
//!   refuses to serve and that the other shards serve. Then `operator_recovery` recovers the lost shards.

mod disk_damage;
mod loss_checks;
mod majority_damage;
pub(super) mod minority_damage;
mod operator_recovery;
mod repair;

use super::run::run_scenario;
use super::state::Scenario;
use super::totals::Totals;
use crate::violation::Checked;

/// Runs one seed of `liana-sim --damage`. The same seed always gives the same run. With `trace`, every
/// message, command and fault is printed.
pub fn simulate_damage(seed: u64, trace: bool) -> Checked<Totals> {
    run_scenario(seed, trace, super::setup::spec, run_trials)
}

fn run_trials(scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
    scenario.traffic.defines_types = true;
    scenario.traffic.load(&mut scenario.cluster);
    scenario.run_without_faults()?;
    if scenario.random.one_in(4) {
        repair::one_replica(scenario)?;
        scenario.run_without_faults()?;
    }
    let has_majority_damage = scenario.random.one_in(2);
    if !has_majority_damage || scenario.random.one_in(4) {
        repair::among_faults(scenario)?;
        scenario.run_without_faults()?;
    }
    let majority_trials = if has_majority_damage { scenario.random.pick(&[1, 1, 1, 2]) } else { 0 };
    for _ in 0..majority_trials {
        if !lose_and_recover(scenario)? {
            return Ok(());
        }
        scenario.run_without_faults()?;
    }
    if has_majority_damage && scenario.random.one_in(6) {
        repair::among_faults(scenario)?;
        scenario.run_without_faults()?;
    }
    scenario.check_final_state()
}

/// Damages a majority of a shard's voters, and recovers what is lost. Returns false if the run cannot continue.
pub(super) fn lose_and_recover(scenario: &mut Scenario) -> Checked<bool> {
    let aftermath = majority_damage::inject(scenario)?;
    operator_recovery::recover_lost_shards(aftermath, scenario)
}
