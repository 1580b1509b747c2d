//! Runs the checks that take too long for `cargo test`, and prints counterexamples.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use liana_model_check::announcements::Announcements;
use liana_model_check::bounds::Bounds;
use liana_model_check::check::{Goal, Outcome, search};
use liana_model_check::moves::Move;
use liana_model_check::random_walk::walk;
use liana_model_check::scenarios::{LARGE, SAMPLED, SMALL};
use liana_model_check::transactions::scenarios::Scenario;
use liana_model_check::{Rule, Rules};

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Visits every state of each scenario
    Explore {
        #[command(flatten)]
        choice: Choice,
        /// How many threads to use [default: one for each core]
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Takes random walks through scenarios that are too large to explore
    Sample {
        #[command(flatten)]
        choice: Choice,
        /// How many random walks to take through each scenario
        #[arg(long, default_value_t = 200_000)]
        walks: u64,
    },
    /// Switches off each rule in turn, and prints a shortest trace that then violates an invariant
    Counterexamples,
    /// Visits every state of the larger moves to other voters, with and without their rules
    Moves,
    /// Visits every state of the larger scenarios in which secondaries commit by the voters' announcements
    Announcements,
    /// Explores races between isolated blocks and other writes, which are drawn at random
    Transactions {
        /// The seed of the first race
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// How many races to explore
        #[arg(long, default_value_t = 1000)]
        races: u64,
        /// Leave a race after this many steps
        #[arg(long, default_value_t = 1_000_000)]
        steps: usize,
    },
}

#[derive(clap::Args)]
struct Choice {
    /// The scenarios to check, by their names in src/scenarios.rs [default: all]
    scenarios: Vec<String>,
    /// A rule to switch off
    #[arg(long)]
    without: Option<Rule>,
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Explore { choice, threads } => {
            let threads =
                threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
            let scenarios = [&SMALL[..], &LARGE].concat();
            choice.check(&scenarios, |rules, bounds| search(rules, bounds, Goal::AnyViolation, threads))
        }
        Command::Sample { choice, walks } => {
            choice.check(&SAMPLED, |rules, bounds| walk(rules, bounds, 0..walks))
        }
        Command::Moves => Move::large().into_iter().all(|scenario| {
            let result = scenario.check();
            println!("{scenario:?}: {result:?}");
            result.is_ok()
        }),
        Command::Announcements => Announcements::large().into_iter().all(|scenario| {
            let result = scenario.explore();
            println!("{scenario:?}: {result:?}");
            result.is_ok()
        }),
        Command::Transactions { first, races, steps } => (first..first + races).all(|seed| {
            Scenario::random_pair(seed).into_iter().all(|scenario| {
                let (strain, result) = (scenario.strain, scenario.check(steps));
                println!(
                    "race {seed}, {strain:?}: {}",
                    result.as_ref().map_or_else(String::clone, |it| format!("{it:?}"))
                );
                result.is_ok()
            })
        }),
        Command::Counterexamples => Rule::value_variants().iter().all(|&rule| {
            let (bounds, invariant) = rule.is_needed_for();
            let rules = Rules { without: Some(rule) };
            let title = format!("{} without {rule:?}", bounds.name);
            report(&title, || search(rules, bounds, Goal::Violation(invariant), 1)).trace.is_some()
        }),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Choice {
    /// Returns whether no chosen scenario has a violation.
    fn check(&self, scenarios: &[Bounds], run: impl Fn(Rules, Bounds) -> Outcome) -> bool {
        let names: Vec<_> = scenarios.iter().map(|bounds| bounds.name).collect();
        if let Some(unknown) = self.scenarios.iter().find(|name| !names.contains(&name.as_str())) {
            eprintln!("There is no scenario {unknown}. Choose from: {}", names.join(", "));
            return false;
        }
        let is_chosen =
            |bounds: &&Bounds| self.scenarios.is_empty() || self.scenarios.contains(&bounds.name.into());
        let rules = Rules { without: self.without };
        scenarios
            .iter()
            .filter(is_chosen)
            .all(|&bounds| report(bounds.name, || run(rules, bounds)).trace.is_none())
    }
}

fn report(title: &str, run: impl FnOnce() -> Outcome) -> Outcome {
    let started = Instant::now();
    let outcome = run();
    println!("{title}, in {:.1} s: {outcome}", started.elapsed().as_secs_f64());
    outcome
}
