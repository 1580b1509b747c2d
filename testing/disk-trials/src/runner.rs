//! Runs trials in parallel, and counts their outcomes.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::Arguments;
use crate::trial::{Outcomes, Trial, TrialResult};

const PORTS_PER_JOB: u16 = 10;
const MAX_JOBS: usize = 16;

#[derive(Default)]
struct Tally {
    outcomes: BTreeMap<String, u64>,
    failed: u64,
}

pub fn run(arguments: &Arguments, body: fn(&Trial) -> TrialResult<Outcomes>) -> Result<()> {
    let cores = std::thread::available_parallelism()?.get().min(MAX_JOBS) as u16;
    let jobs = arguments.jobs.map_or(cores, u16::from);
    let started = AtomicU64::new(0);
    let tally = Mutex::default();
    let started_at = Instant::now();
    let work = |port| -> Result<()> {
        loop {
            let number = started.fetch_add(1, Ordering::Relaxed);
            if number >= arguments.trials {
                return Ok(());
            }
            run_one(prepare(arguments, arguments.seed + number, port)?, body, &tally);
        }
    };
    std::thread::scope(|scope| {
        let spawn = |job| scope.spawn(move || work(arguments.port + job * PORTS_PER_JOB));
        let workers: Vec<_> = (0..jobs).map(spawn).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a trial does not panic"))
    })?;

    let Tally { outcomes, failed } = tally.into_inner()?;
    for (outcome, count) in outcomes {
        println!("{count:6}  {outcome}");
    }
    println!("{} trials in {:.0?}; {failed} failed", arguments.trials, started_at.elapsed());
    ensure!(failed == 0, "some trials failed");
    Ok(())
}

fn prepare(arguments: &Arguments, seed: u64, port: u16) -> Result<Trial> {
    let program = arguments.liana.clone().unwrap_or(std::env::current_exe()?.with_file_name("liana"));
    let program = program.canonicalize().with_context(|| format!("cannot find {}", program.display()))?;
    Trial::new(seed, program, port, Duration::from_secs(arguments.timeout), arguments.deep)
}

fn run_one(trial: Trial, body: fn(&Trial) -> TrialResult<Outcomes>, tally: &Mutex<Tally>) {
    let result = body(&trial);
    let mut tally = tally.lock().expect("a trial does not panic");
    let outcomes = result.unwrap_or_else(|failure| {
        trial.note(format!("FAILED: {failure}"));
        let seed = trial.seed;
        let folder = trial.keep();
        println!("seed {seed}: {failure}\n    kept in {}", folder.display());
        tally.failed += 1;
        vec![format!("FAILED: {}", failure.kind.describe())]
    });
    for outcome in outcomes {
        *tally.outcomes.entry(outcome).or_default() += 1;
    }
}
