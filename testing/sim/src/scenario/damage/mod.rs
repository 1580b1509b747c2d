//! The seeds of `liana-sim --damage`, which check promise 9.
//!
//! - `disk_damage`: draws what happens to one disk.
//! - `minority_damage`: injures disks at random times, but leaves a majority of each shard's voters intact.
//! - `repair`: the trials with such damage. Every check of the other seeds applies, and nothing may be lost.
//! - `majority_damage`: injures a majority.
//! - `loss_checks`: the shards concerned must refuse, and the others must serve.
//! - `operator_recovery`: an operator recovers the shards that were lost.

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

/// The same seed always gives the same run. With `trace`, all that happens in it is printed.
pub fn simulate_damage(seed: u64, trace: bool) -> Checked<Totals> {
    run_scenario(seed, trace, run_trials)
}

fn run_trials(scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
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
    for _ in 0..if has_majority_damage { scenario.random.pick(&[1, 1, 1, 2]) } else { 0 } {
        let aftermath = majority_damage::inject(scenario)?;
        if !operator_recovery::recover_lost_shards(aftermath, scenario)? {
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
