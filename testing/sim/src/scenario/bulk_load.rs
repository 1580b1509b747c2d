//! A run in which [bulk loads](super::loader) go on beside the traffic, among random faults and moves of shards.

use liana_model::format::Formats;

use super::loader::{Loader, Round};
use super::operator::Operator;
use super::state::Scenario;
use super::{random_faults, reconfiguration, setup};
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};
use crate::world::Setup;

/// A load must end within this time after the faults do.
const DONE_WITHIN: Micros = 120 * SECOND;

pub fn setup(random: &mut Random) -> Setup {
    let mut setup = setup::draw(random, setup::spec);
    (setup.spec.format, setup.leader.store.formats) = (Formats::KNOWN.newest, Formats::KNOWN);
    setup
}

pub fn run(scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
    scenario.traffic.load(&mut scenario.cluster);
    for load in 1..=scenario.random.in_range(1..=2) {
        scenario.run_without_faults()?;
        scenario.cluster.clients.allow_failures();
        begin_load(load, scenario);
        let moves_shards = scenario.random.one_in(4);
        if moves_shards {
            let mut operator = Operator::new(scenario.random.in_range(..), &scenario.cluster);
            operator.random_edits = 2;
            scenario.operator = Some(operator);
        }
        let first_faulty =
            scenario.random.pick(&[Round::Begin, Round::Close(1), Round::Check, Round::Ingest, Round::Open]);
        run_until_round(scenario, |loader| loader.round >= first_faulty)?;
        if moves_shards {
            random_faults::run_with(random_faults::NON_DESTRUCTIVE_FAULTS, scenario)?;
        } else {
            random_faults::run(scenario)?;
        }
        scenario.cluster.world.heal()?;
        run_until_round(scenario, Loader::has_ended)?;
        scenario.run_for(SECOND)?;
        let is_done = scenario.loader.take().is_some_and(|loader| loader.round == Round::Done);
        scenario.totals.count_outcome(if is_done {
            "bulk loads were finished"
        } else {
            "bulk loads were abandoned"
        });
        if moves_shards {
            reconfiguration::finish(scenario)?;
        }
        scenario.heal_and_check()?;
    }
    scenario.run_without_faults()?;
    scenario.check_final_state()
}

fn begin_load(load: u64, scenario: &mut Scenario) {
    let Scenario { random, cluster, .. } = scenario;
    // The traffic has the lowest ids, so a load of those is mostly rejected.
    let first_id = if random.one_in(6) { random.in_range(1..10) } else { 10_000 * load };
    let mut loader =
        Loader::new((load << 32) + random.in_range(..1 << 32), first_id, random.pick(&[5, 70, 150]), cluster);
    loader.uses_items = true;
    if random.one_in(6) {
        loader.abandon_before(random.pick(&[Round::Close(1), Round::Check, Round::Commit]));
    }
    scenario.loader = Some(loader);
}

fn run_until_round(scenario: &mut Scenario, is_reached: impl Fn(&Loader) -> bool) -> Checked {
    let end = scenario.cluster.world.now() + DONE_WITHIN;
    while let Some(loader) = scenario.loader.as_ref().filter(|loader| !is_reached(loader)) {
        check!(
            scenario.cluster.world.now() < end,
            Promise::Convergence,
            "a load is stuck in {:?}",
            loader.round
        );
        scenario.run_for(30 * MS)?;
    }
    Ok(())
}
