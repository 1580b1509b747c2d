//! `liana reconfigure`: changes the cluster config while the cluster serves.
//!
//! The command works in two phases, and keeps no state of its own, so it may be interrupted at any time.
//!
//! 1. It records the *desired state* in the cluster config: for example, that a node has joined or is to leave. The
//!    config lives in the catalog shard, and is replaced by compare-and-set on its epoch.
//! 2. It reconciles. In each step it marks a few shards as moving, waits until their Raft groups have made the
//!    membership change by themselves, and then records that their moves are complete, which lets the old replicas
//!    be deleted. It is done once the running leaders have recorded the moves outside their data folders. A leader that
//!    is to leave is removed only after that.
//!
//! [The controller](liana_controller) takes the steps of the second phase, even if the command is
//! interrupted. The command takes one only if the controller does not, and it alone removes leaders.
//!
//! A shard without a majority is left where it is, and holds up no other. `liana reconfigure resume` runs only the second phase.

mod excuse;
mod names;
mod new_region;
mod own_region;
mod records;
mod request;
pub(crate) mod session;
mod standalone;
mod summary;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use liana_client::Client;
use liana_model::cluster::{Edit, Role, Topology};

use self::own_region::OwnRegion;
use self::request::Request;
pub(crate) use self::request::parse_seconds;
use self::session::Session;
use crate::ConnectArgs;

/// Long enough to give up on two followers that are cut off.
const AWAIT_CATALOG_FOR: Duration = Duration::from_secs(15);

/// The arguments of `liana reconfigure`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    request: Request,
    /// Print what would change, and change nothing
    #[arg(long, global = true)]
    dry_run: bool,
    /// Record the change, but move no shards yet; `liana reconfigure resume` moves them
    #[arg(long, global = true)]
    no_wait: bool,
    /// Let a region give up its last shard. It then refuses every new object that has neither NEAR nor another HOME
    #[arg(long, global = true, env = "LIANA_ALLOW_EMPTY_REGION")]
    allow_empty_region: bool,
    /// How many shards may move at once
    #[arg(long, global = true, value_name = "N", default_value_t = liana_controller::DEFAULT_AT_ONCE, value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Records the requested change and, unless told not to wait, returns once every shard has moved.
pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |client| reconfigure(&args, &client).await)
}

async fn reconfigure(args: &Args, client: &Client) -> Result<()> {
    let mut session = Session::new(client);
    if let Request::File = args.request {
        return print_cluster_file(&mut session).await;
    }
    if let Request::Excuse { nodes, .. } = &args.request {
        let config = session.fetch().await?;
        return excuse::run(nodes, &config, &args.connect.nodes_of(config.spec())?, args.dry_run).await;
    }
    let current = session.fetch_latest().await?;

    let region = OwnRegion::survey(client, args, &current).await?;
    let change = |config: &Topology| changed(args, config, &region);
    let edited = change(&current)?;
    if let Request::ForgetAfter { time } = args.request {
        time.warn();
    }
    if !args.request.moves_shards() {
        if args.dry_run {
            println!("The change is valid, and moves no shard by itself.");
        } else {
            println!("Done. The cluster config is at epoch {}.", session.record(change).await?.epoch());
        }
        return Ok(());
    }
    let desired = edited.as_ref().unwrap_or(&current);
    let is_immediate = is_immediate(&args.request.edits(&current)?, &current);
    summary::print(&current, desired);
    if !is_immediate {
        session
            .find_stalled(Vec::from_iter(desired.wanted_moves().into_iter().map(|it| it.0)), &current)
            .await?;
    }
    if args.dry_run {
        return Ok(());
    }
    args.request.check_cluster_file()?;
    let recorded = session.record(change).await?;
    if matches!(args.request, Request::Add(_) | Request::AddRegion(_)) {
        // Only the committed config has its lineage.
        args.request.write_cluster_file(session.fetch().await.as_ref().unwrap_or(&recorded))?;
    }
    if recorded.staying_leaders().iter().any(|leader| !current.staying_leaders().contains(leader)) {
        println!("Start each new leader soon, because after a power cut the cluster waits for every leader.");
    }
    if is_immediate {
        println!("Done. The cluster config is at epoch {}.", recorded.epoch());
        return Ok(());
    }
    if args.no_wait {
        println!("Recorded. To move the shards, run: liana reconfigure resume");
        return Ok(());
    }
    finish(args, &mut session, &current).await
}

/// Waits for the moves, and for the leaders' records of them. `current` is the config from before the change.
async fn finish(args: &Args, session: &mut Session<'_>, current: &Topology) -> Result<()> {
    let began = Instant::now();
    let is_resumed = matches!(args.request, Request::Resume) || current.is_changing();
    let former_voters = records::FormerVoters::new(current, is_resumed);
    let await_records = async |config: &Topology| match config.has_moved_shards() {
        true => records::await_records(&args.connect.nodes_of(config.spec())?, config, &former_voters).await,
        false => Ok(()),
    };
    let config = session
        .move_shards(args.at_once.into(), args.request.awaits_new_leaders(), &await_records)
        .await
        .context("stopped half-way, which is safe; to continue, run: liana reconfigure resume")?;
    await_records(&config).await?;
    let seconds = began.elapsed().as_secs_f64();
    println!("Done in {seconds:.1} s. The cluster config is at epoch {}.", config.epoch());
    Ok(())
}

/// The config that the request makes of this one, or `None` if nothing would change.
fn changed(args: &Args, config: &Topology, region: &OwnRegion) -> Result<Option<Topology>> {
    let mut edits = args.request.edits(config)?;
    let moves_shards = args.request.moves_shards() && !is_immediate(&edits, config);
    if moves_shards {
        edits.push(Edit::Resume(args.at_once));
    }
    let edited = config.edited(&edits).context("refused")?;
    let desired = edited.as_ref().unwrap_or(config);
    region.check_keeps_a_follower(desired)?;
    standalone::check_reachable(desired)?;
    if !args.allow_empty_region {
        check_regions_keep_a_shard(config, desired)?;
    }
    if args.no_wait && moves_shards && desired.is_changing() {
        edits.push(Edit::Hold);
        return Ok(config.edited(&edits)?);
    }
    Ok(edited)
}

/// A new id is homed in its follower's region, which it cannot be if no shard is.
fn check_regions_keep_a_shard(current: &Topology, desired: &Topology) -> Result<()> {
    for (region, name) in desired.present_regions() {
        ensure!(
            summary::homes(current, region) == 0 || summary::homes(desired, region) > 0,
            "refused: {name} would be home to no shard, and would refuse new objects; leave it a shard, \
             use `drain` or `retire-region`, or give --allow-empty-region"
        );
    }
    Ok(())
}

/// A follower's coming or going moves no shard. So it neither waits for the controller, which may be repairing shards for
/// hours, nor releases a change that is held. The follower of a leader's process leaves only with that leader.
fn is_immediate(edits: &[Edit], config: &Topology) -> bool {
    let concerns_follower = |edit: &Edit| match edit {
        Edit::Add(node) => node.role == Role::Follower,
        Edit::Remove(node) => {
            config.node(*node).role == Role::Follower && !config.changes().leaving.contains(node)
        }
        _ => false,
    };
    !edits.is_empty() && edits.iter().all(concerns_follower)
}

/// The file is also needed to repair a cluster whose catalog is down.
async fn print_cluster_file(session: &mut Session<'_>) -> Result<()> {
    let config = match tokio::time::timeout(AWAIT_CATALOG_FOR, session.fetch_latest()).await {
        Ok(Ok(latest)) => latest,
        _ => {
            eprintln!(
                "warning: the catalog does not answer, so this is a follower's copy, which may be out of date"
            );
            session.fetch().await?
        }
    };
    print!("{}", toml::to_string(config.spec())?);
    Ok(())
}
