//! `liana upgrade`: shows how far a rolling upgrade has come, and finalises it.
//!
//! Finalising is one change of the cluster config, which [`liana_model::format`] follows from there. The command keeps no
//! state, so it may be interrupted, and running it again waits for what is left.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use liana_client::Client;
use liana_health::UpgradeStatus;
use liana_model::cluster::Topology;
use liana_model::format::{Format, Formats};
use tokio::time::sleep;

use crate::connect::runtime;
use crate::poller::Poller;
use crate::reconfigure::session::Session;
use crate::table::table;
use crate::{ConnectArgs, Nodes};

/// `liana upgrade status` names this many nodes of each release, unless it is asked for all.
const EXAMPLES: usize = 3;
/// A node that does not answer is asked this many times, before it stands in the way of finalising.
const MAX_ATTEMPTS: usize = 4;
/// Each survey opens a connection to every node, and the nodes renew their reports about this often.
const SURVEY_INTERVAL: Duration = Duration::from_millis(400);

/// The arguments of `liana upgrade`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the format in use, which release each node runs, and whether a rollback is still possible
    Status {
        /// Print the status as JSON, which names every node
        #[arg(long)]
        json: bool,
    },
    /// Begin the newest format that this program knows, if every node knows it. This cannot be undone
    #[command(alias = "finalise")]
    Finalize {
        /// Check every node, and change nothing
        #[arg(long)]
        dry_run: bool,
        /// How long to wait until every node and replica has the new format
        #[arg(long, value_name = "SECONDS", default_value_t = 120)]
        timeout: u64,
    },
}

/// Prints the status, or returns once the whole cluster uses this program's newest format.
pub fn run(Args { command, connect }: Args) -> Result<()> {
    let format = Formats::KNOWN.newest;
    match command {
        Command::Status { json } => runtime()?.block_on(async {
            let status = connect.discover_nodes().await?.status().await.upgrade;
            println!("{}", if json { serde_json::to_string(&status)? } else { render(&status)? });
            Ok(())
        }),
        Command::Finalize { dry_run, timeout } => connect.run(async |client| {
            let config = commit_format(format, &client, &connect, dry_run).await?;
            if dry_run {
                return Ok(());
            }
            let began = Instant::now();
            await_format(format, connect.nodes_of(config.spec())?, Duration::from_secs(timeout)).await?;
            let (nodes, shards) = (config.present_nodes().count(), config.shards().len());
            let seconds = began.elapsed().as_secs_f64();
            println!("All {nodes} nodes and {shards} shards use format {format}, after {seconds:.1} s.");
            Ok(())
        }),
    }
}

/// Commits a config with the format, unless the cluster has one, and returns the cluster's config.
async fn commit_format(
    format: Format,
    client: &Client,
    connect: &ConnectArgs,
    dry_run: bool,
) -> Result<Topology> {
    let mut session = Session::new(client);
    // The config is replaced by compare-and-set, so a node that is added meanwhile is checked in the next round.
    loop {
        let config = session.fetch().await?;
        Formats::KNOWN.check(config.format()).map_err(|unknown| anyhow!("the cluster {unknown}"))?;
        if config.format() == format {
            check_program(format, &connect.nodes_of(config.spec())?.status().await.upgrade)?;
            println!("Format {format} is finalised.");
            return Ok(config);
        }
        check_nodes(format, connect.nodes_of(config.spec())?).await?;
        println!("All {} nodes know format {format}.", config.present_nodes().count());
        if dry_run {
            return Ok(config);
        }
        let proposed = session.propose(&config, &config.finalized(format)?).await;
        proposed.context("the upgrade may have been finalised or not; run the command again")?;
    }
}

/// Fails if the nodes run a newer release than this program, which would otherwise report its own format as finalised.
fn check_program(format: Format, status: &UpgradeStatus) -> Result<()> {
    let newest = newest_known(status, format);
    ensure!(
        newest == format,
        "nothing has changed: some nodes know format {newest}, but this program is older, and knows nothing after \
         format {format}. Run the command with the new program"
    );
    Ok(())
}

/// The newest format that any node knows, or `format` if that is newer.
fn newest_known(status: &UpgradeStatus, format: Format) -> Format {
    status.releases.iter().map(|release| release.known_formats.newest).fold(format, Format::max)
}

/// Fails unless every node says that it knows the format. Among a thousand nodes, one is often slow to answer, so those
/// that did not answer are asked again.
async fn check_nodes(format: Format, mut nodes: Nodes) -> Result<()> {
    let mut status = nodes.status().await.upgrade;
    for _ in 1..MAX_ATTEMPTS {
        if status.unreachable.is_empty() || !status.nodes_without(format).is_empty() {
            break;
        }
        nodes.keep_only(&status.unreachable);
        sleep(SURVEY_INTERVAL).await;
        status = nodes.status().await.upgrade;
    }
    let obstacles = status.obstacles(format).join("; ");
    ensure!(
        obstacles.is_empty(),
        "refused, and nothing has changed: {obstacles}. Run the new release on every node, or remove those that are gone"
    );
    Ok(())
}

/// Returns once each node has reported that its config and all of its replicas have the format.
async fn await_format(format: Format, mut nodes: Nodes, timeout: Duration) -> Result<()> {
    let began = Instant::now();
    let mut poller = Poller::default();
    loop {
        sleep(SURVEY_INTERVAL).await;
        let status = nodes.status().await.upgrade;
        let unfinished = status.unfinished(format).join("; ");
        if unfinished.is_empty() {
            return Ok(());
        }
        ensure!(
            began.elapsed() < timeout,
            "{unfinished}. They follow by themselves once they are healthy; see liana status"
        );
        if status.format == Some(format) {
            nodes.keep_only(&[status.behind, status.unreachable].concat());
        }
        poller.wait(|| format!("Waiting: {unfinished}.")).await;
    }
}

fn render(status: &UpgradeStatus) -> Result<String> {
    let format = status.format.context("no node answered over HTTP; see liana status")?;
    let row = |version: &str, formats: String, nodes: &[String]| {
        let mut examples = nodes[..nodes.len().min(EXAMPLES)].join(", ");
        if nodes.len() > EXAMPLES {
            examples += ", ...";
        }
        vec![version.to_owned(), formats, nodes.len().to_string(), examples]
    };
    let releases = status.releases.iter();
    let releases =
        releases.map(|release| row(&release.version, release.known_formats.to_string(), &release.nodes));
    let unreachable =
        (!status.unreachable.is_empty()).then(|| row("no answer", "-".into(), &status.unreachable));
    let table = table(&["RELEASE", "FORMATS", "NODES", "NAMES"], releases.chain(unreachable));
    Ok(format!("{table}\n\nFormat {format} is in use. {}", advice(status, format)))
}

fn advice(status: &UpgradeStatus, format: Format) -> String {
    let newest = newest_known(status, format);
    let rollback = format!("Any release that knows format {format} can still replace any node.");
    if newest == format {
        return match status.unfinished(format).join("; ") {
            unfinished if unfinished.is_empty() => "There is nothing to finalise.".into(),
            unfinished => format!("It is not confirmed everywhere: {unfinished}."),
        };
    }
    match status.obstacles(newest).join("; ") {
        obstacles if obstacles.is_empty() => {
            format!(
                "{rollback}\nEvery node knows format {newest}. To begin it, for good, run: liana upgrade finalize"
            )
        }
        obstacles => format!("{rollback}\nFormat {newest} cannot be finalised yet: {obstacles}."),
    }
}

#[cfg(test)]
mod tests {
    use liana_health::Release;

    use super::*;

    #[test]
    fn a_program_that_is_older_than_the_nodes_does_not_report_an_upgrade_as_finalised() {
        let known_formats = Formats { oldest: Format(8), newest: Format(9) };
        let releases = vec![Release { version: "2".into(), known_formats, nodes: vec!["a-leader-1".into()] }];
        let status = UpgradeStatus { format: Some(Format(8)), releases, ..UpgradeStatus::default() };
        assert!(check_program(Format(8), &status).unwrap_err().to_string().contains("with the new program"));
        assert!(check_program(Format(9), &status).is_ok());
    }
}
