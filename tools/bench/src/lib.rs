//! `liana bench`: the load generator. It generates a social graph, offers feed renders, and checks every answer.
//!
//! Three ideas keep the measurements honest:
//!
//! - **The load is open-loop.** Renders are due at random times that do not depend on the server, and each latency is
//!   measured from the time at which the render was due. So a stall counts against every render that it delays.
//! - **The graph is a pure function** of its size and seed, and so is every payload. Any thread on any machine can
//!   therefore check every byte of an answer, without a copy of the data.
//! - **An error counts as late, and a wrong or lastingly stale answer fails the run.**
//!
//! The load generator knows a cluster only as a client does. Each line below uses only the lines beneath it:
//!
//! ```text
//! cli                    arguments
//! celebrity  fleet       one post that everyone reads and likes; the feed benchmark from independent clients
//! drive     hits         the feed benchmark, open-loop; one server's best case, closed-loop
//! report                 statistics that can be merged, as text and JSON
//! targets                the systems under test, behind one trait
//! workload  check  net   what users do; what makes an answer right; pipelined connections
//! op                     reads, writes and answers
//! graph                  the generated graph
//! ```

mod celebrity;
mod check;
mod cli;
mod drive;
mod fleet;
mod graph;
mod hits;
mod net;
mod op;
mod prefetch;
mod report;
mod targets;
#[cfg(test)]
mod tests;
mod workload;

use std::path::Path;
use std::thread;
use std::time::Duration;

pub use cli::Arguments;
use cli::{Action, Peak, Run, Setup, StaleLimit};
use drive::{Bench, Pace, Trial};
use graph::Graph;
use report::Report;
use targets::{Liana, LookAside, Requests, StockCluster, Target};

/// Runs one subcommand of `liana bench`, and prints its report. Fails if any answer was wrong, or stale for too long.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match &arguments.action {
        Action::Size(workload) => {
            println!("{}", Graph::new(workload.workload().spec).measure(0, 1).logical_bytes);
            Ok(())
        }
        Action::Fill(fill) => fill.run(),
        Action::Celebrity(celebrity) => celebrity.run(),
        Action::Fleet(fleet) => {
            publish(&fleet.run()?, fleet.measure.json.as_deref(), &fleet.measure.stale_limit)
        }
        Action::Hits(hits) => hits.run(),
        Action::Objects(objects) => objects.run(),
        Action::Merge { reports, json, stale_limit } => {
            let rest = &mut reports.iter().map(|path| Report::read(path));
            let first = rest.next().expect("clap requires one")?;
            publish(
                &rest.try_fold(first, |merged, report| merged.merge(report?))?,
                json.as_deref(),
                stale_limit,
            )
        }
        action @ (Action::Load { setup, .. }
        | Action::Write { setup, .. }
        | Action::Run(Run { setup, .. })
        | Action::Peak(Peak { setup, .. })) => match &setup.postgres {
            Some(data) => drive(&LookAside::discover(setup.redis.clone(), data)?, setup, action),
            None => {
                let mut liana = Liana::discover(setup.address, &setup.regions, setup.connections)?;
                liana.routed = setup.route;
                liana.reads_metrics = !setup.no_metrics;
                liana.in_order = setup.in_order;
                liana.hedges = !setup.no_hedging;
                liana.is_loading = matches!(action, Action::Load { .. });
                let proxies = setup.proxy.clone();
                match setup.stock_cluster.or((!proxies.is_empty()).then_some(Requests::Rounds)) {
                    Some(requests) => drive(&StockCluster { liana, requests, proxies }, setup, action),
                    None => drive(&liana, setup, action),
                }
            }
        },
    }
}

fn drive(target: &impl Target, setup: &Setup, action: &Action) -> anyhow::Result<()> {
    let workload = &setup.workload.workload();
    let threads = setup.threads;
    let batch_interval = setup.batch_interval();
    let mut graph = Graph::new(workload.spec);
    if let Some(path) = &setup.payloads {
        graph.payloads.cut_from(path)?;
    }
    let bench = Bench { target, graph: &graph, workload, threads, batch_interval };
    let seconds = |seconds: u16| Duration::from_secs(seconds.into());
    match action {
        Action::Load { part, .. } => drive::load(&bench, part.index, part.of),
        Action::Write { rate, check_one_in, .. } => drive::write_and_check(&bench, *rate, *check_one_in),
        Action::Run(Run { rate, change_to, change_after, part, start_at, warm_up, measure, .. }) => {
            thread::sleep(Duration::from_secs(start_at.unwrap_or(0)).saturating_sub(drive::unix_time()));
            let share = |rate: u32| f64::from(rate) / part.of as f64;
            let pace = match change_to.zip(*change_after) {
                Some((then, after)) => {
                    let until = seconds(*warm_up) + seconds(after);
                    Pace::Changing { first: share(*rate), until, then: share(then) }
                }
                None => Pace::Open(share(*rate)),
            };
            let trial = Trial { pace, warm_up: seconds(*warm_up), length: seconds(measure.seconds) };
            publish(&bench.run(trial)?, measure.json.as_deref(), &measure.stale_limit)
        }
        Action::Peak(Peak { warm_up, budget, measure, .. }) => {
            let report = drive::peak(&bench, seconds(*warm_up), seconds(measure.seconds), seconds(*budget))?;
            publish(&report, measure.json.as_deref(), &measure.stale_limit)?;
            println!("{:.0} renders/s/core", report.renders_per_core());
            Ok(())
        }
        _ => unreachable!("the other actions have no setup"),
    }
}

fn publish(report: &Report, json: Option<&Path>, stale_limit: &StaleLimit) -> anyhow::Result<()> {
    println!("{report}");
    if let Some(path) = json {
        report.write(path)?;
    }
    report.require_right_answers()?;
    report.require_convergence(stale_limit.duration())
}
