//! Explores the races of isolated blocks to the end, with the whole protocol and then without each of its rules.

use clap::ValueEnum;
use liana_model_check::transactions::Rule;
use liana_model_check::transactions::scenarios::Scenario;

#[test]
fn every_invariant_holds_in_the_race_of_each_rule() {
    for &rule in Rule::value_variants() {
        let explored = Scenario::needing(rule).0.check(1_000_000).unwrap_or_else(|trace| panic!("{trace}"));
        assert!(explored.is_whole, "the race of {rule:?} is too large");
    }
}

#[test]
fn each_rule_is_needed() {
    let is_needless = |&&rule: &&Rule| {
        let (scenario, invariant) = Scenario::needing(rule);
        Scenario { without: Some(rule), only: Some(invariant), ..scenario }.check(1_000_000).is_ok()
    };
    let needless: Vec<_> = Rule::value_variants().iter().filter(is_needless).collect();
    assert!(needless.is_empty(), "no invariant fails without {needless:?}");
}

#[test]
fn every_invariant_holds_in_random_races() {
    for seed in 0..30 {
        for scenario in Scenario::random_pair(seed) {
            scenario.check(10_000).unwrap_or_else(|trace| panic!("seed {seed}: {trace}"));
        }
    }
}
