//! `liana verify`, and `liana verify check`.

use std::path::PathBuf;

use anyhow::{Context, ensure};

use crate::history::{Fault, History, MILLISECOND};
use crate::promises::{self, Allowances};
use crate::record::{self, Options, Recording};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    options: Options,
    /// Where the history is saved.
    #[arg(long, value_name = "FILE", default_value = "history.jsonl")]
    history: PathBuf,
    #[command(flatten)]
    judging: Judging,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check a saved history again
    Check {
        history: PathBuf,
        #[command(flatten)]
        judging: Judging,
    },
}

#[derive(clap::Args)]
struct Judging {
    /// Faults that someone else injected, read when the recording is over. One on each line:
    /// `START END KIND TARGET[,TARGET...]`, in Unix seconds. KIND is kill (also for a power cut),
    /// pause, isolate, mute, deafen, cut or degrade; a TARGET is a node or a region.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// How far the times in that file may be off.
    #[arg(long, default_value_t = 500)]
    fault_slack_ms: u32,
    /// How far the nodes' clocks may differ, for MAXAGE.
    #[arg(long, default_value_t = 10)]
    clock_skew_ms: u32,
    /// How long after a fault its nodes count as caught up. A loss that comes sooner is not timed.
    #[arg(long, default_value_t = 6000)]
    catch_up_ms: u32,
    /// Fail also if some promise was not tested.
    #[arg(long)]
    demand_all: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(Command::Check { history, judging }) = args.command {
        return judge(History::load(&history)?, &judging);
    }
    // Better to find out now than after the run.
    std::fs::write(&args.history, "").with_context(|| format!("cannot write {}", args.history.display()))?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let Recording { history, outcome } = runtime.block_on(record::record(&args.options))?;
    history.save(&args.history)?;
    eprintln!("saved {} calls in {}", history.calls.len(), args.history.display());
    let judgment = judge(history, &args.judging);
    outcome.context("the recording could not be carried through").and(judgment)
}

fn judge(mut history: History, judging: &Judging) -> anyhow::Result<()> {
    let micros = |ms: u32| u64::from(ms) * MILLISECOND;
    if let Some(path) = &judging.faults {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        history.faults.extend(Fault::parse_all(&text, &history.setup, micros(judging.fault_slack_ms))?);
    }
    let allowances =
        Allowances { clock_skew: micros(judging.clock_skew_ms), catch_up: micros(judging.catch_up_ms) };
    let report = promises::check(&history, allowances);
    println!("{report}");
    let (violated, untested) = (report.violated(), report.untested());
    ensure!(violated.is_empty(), "violated: {}", violated.join("; "));
    ensure!(untested.is_empty() || !judging.demand_all, "untested: {}", untested.join("; "));
    Ok(())
}
