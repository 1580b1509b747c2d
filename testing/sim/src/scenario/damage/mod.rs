//! The seeds of `liana-sim --damage`, which check promise 9.
//!
//! - `injury`: draws what happens to one disk.
//! - `decay`: injures disks at random times, but leaves a majority of each shard's voters intact.
//! - `repair`: the trials with such damage. Every check of the other seeds applies, and nothing may be lost.
//! - `disaster`: injures a majority.
//! - `verdict`: the shards concerned must refuse, and the others must serve.
//! - `restoration`: an operator recovers the shards that were lost.

pub(super) mod decay;
mod disaster;
mod injury;
mod repair;
mod restoration;
mod verdict;

use super::run::run_scenario;
use super::stage::Stage;
use super::tally::Tally;
use crate::violation::Checked;

/// The same seed always gives the same run. With `trace`, all that happens in it is printed.
pub fn simulate_damage(seed: u64, trace: bool) -> Checked<Tally> {
    run_scenario(seed, trace, play)
}

fn play(stage: &mut Stage) -> Checked {
    stage.cluster.boot()?;
    stage.traffic.load(&mut stage.cluster);
    stage.be_calm()?;
    if stage.dice.one_in(4) {
        repair::one_replica(stage)?;
        stage.be_calm()?;
    }
    let has_disaster = stage.dice.one_in(2);
    if !has_disaster || stage.dice.one_in(4) {
        repair::in_a_storm(stage)?;
        stage.be_calm()?;
    }
    for _ in 0..if has_disaster { stage.dice.pick(&[1, 1, 1, 2]) } else { 0 } {
        let aftermath = disaster::strike(stage)?;
        if !restoration::restore(aftermath, stage)? {
            return Ok(());
        }
        stage.be_calm()?;
    }
    if has_disaster && stage.dice.one_in(6) {
        repair::in_a_storm(stage)?;
        stage.be_calm()?;
    }
    stage.come_to_rest()
}
