//! The command line of `liana verify`, which records a history and checks it, and of `liana verify check`.

use std::path::PathBuf;

use anyhow::{Context, ensure};

use crate::checkers::{self, Tolerances};
use crate::history::{Fault, History, MILLISECOND};
use crate::record::{self, Options, Recording};

/// The arguments of `liana verify`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    options: Options,
    /// Only record and save the history. Check it later with `liana verify check`.
    #[arg(long, conflicts_with_all = ["faults", "require_all"])]
    record_only: bool,
    /// The file in which to save the recorded history.
    #[arg(long, value_name = "FILE", default_value = "history.jsonl")]
    history: PathBuf,
    #[command(flatten)]
    check_options: CheckOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check a saved history again, without a cluster
    Check {
        /// A history file that `liana verify` saved.
        history: PathBuf,
        #[command(flatten)]
        check_options: CheckOptions,
    },
}

#[derive(clap::Args)]
struct CheckOptions {
    /// A file that lists faults which you injected yourself. It is read after the recording ends. Each line
    /// is `START END KIND TARGET[,TARGET...]`, with times in Unix seconds. KIND is kill (also for a power
    /// loss or a restart), empty-disk, old-disk, corrupt-disk, pause, isolate, mute, deafen, cut or degrade. A
    /// TARGET is any node or region. Give each step of a rolling restart a line of its own.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// The largest error of the times in the --faults file.
    #[arg(long, default_value_t = 500)]
    fault_slack_ms: u32,
    /// The largest difference between the nodes' clocks. The MAXAGE check allows for it.
    #[arg(long, default_value_t = 10)]
    clock_skew_ms: u32,
    /// How long nodes need to catch up after a fault heals. A failover that starts sooner than this after
    /// another fault is timed, but need not meet promise 6.
    #[arg(long, default_value_t = 6000)]
    catch_up_ms: u32,
    /// The round trip to the most distant follower, if the followers are on other machines. An answer may take
    /// that much longer than five seconds.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u32,
    /// Also fail if the run did not test some promise.
    #[arg(long)]
    require_all: bool,
}

/// Records a history or loads a saved history, checks it, and prints the report. Returns an error if a
/// promise was violated.
pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(Command::Check { history, check_options }) = args.command {
        return check_and_report(History::load(&history)?, &check_options);
    }
    // Create the file first, so that a wrong path fails now and not after a long run.
    std::fs::write(&args.history, "").with_context(|| format!("cannot write {}", args.history.display()))?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let Recording { history, outcome } = runtime.block_on(record::record(&args.options))?;
    history.save(&args.history)?;
    eprintln!("saved {} operations in {}", history.operations.len(), args.history.display());
    let check_result = if args.record_only { Ok(()) } else { check_and_report(history, &args.check_options) };
    outcome.context("the recording did not finish").and(check_result)
}

fn check_and_report(mut history: History, check_options: &CheckOptions) -> anyhow::Result<()> {
    let micros = |ms: u32| u64::from(ms) * MILLISECOND;
    if let Some(path) = &check_options.faults {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        history.faults.extend(Fault::parse_all(&text, &history.setup, micros(check_options.fault_slack_ms))?);
    }
    let tolerances = Tolerances {
        clock_skew: micros(check_options.clock_skew_ms),
        catch_up: micros(check_options.catch_up_ms),
        round_trip: micros(check_options.round_trip_ms),
    };
    let report = checkers::check(&history, tolerances);
    println!("{report}");
    let (violated, untested) = (report.violated(), report.untested());
    ensure!(violated.is_empty(), "violated: {}", violated.join("; "));
    ensure!(untested.is_empty() || !check_options.require_all, "untested: {}", untested.join("; "));
    Ok(())
}
