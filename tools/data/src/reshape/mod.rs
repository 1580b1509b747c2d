//! `liana reshape`: records a wish in the cluster's shape, and then sees it through.

mod moves;
mod wish;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_model::cluster::{Edit, Role, Topology};

use self::moves::Shapes;
use self::wish::Wish;
use crate::cluster::{Cluster, Connect};

const PROBES_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    wish: Wish,
    /// Only say what would be done
    #[arg(long, global = true)]
    dry_run: bool,
    /// Record the wish and move nothing yet; `liana reshape resume` does the rest
    #[arg(long, global = true)]
    no_wait: bool,
    /// How many shards may move at once
    #[arg(long, global = true, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |cluster| reshape(&args, cluster).await)
}

async fn reshape(args: &Args, cluster: &Cluster) -> Result<()> {
    let mut shapes = Shapes::new(cluster);
    let present = shapes.fetch().await?;
    if let Wish::File = args.wish {
        print!("{}", toml::to_string(present.spec())?);
        return Ok(());
    }
    let is_alone = matches!(present.nodes(), [leader, follower] if leader.http == follower.http);
    ensure!(!is_alone, "a lone `liana serve` cannot be reshaped; restore a backup of it into a cluster");
    shapes.probe(present.catalog_shard(), &present).await?;

    let edits = args.wish.edits(&present)?;
    let edited = present.edited(&edits).context("refused")?;
    let wished = edited.as_ref().unwrap_or(&present);
    ensure!(
        keeps_a_follower(wished, &cluster.region),
        "refused: this command would lose its own way in; --connect to a follower in another region"
    );
    describe_nodes(&present, wished);
    describe_moves(wished);
    let probes = stream::iter(wished.wanted_moves()).map(|(shard, _)| shapes.probe(shard, &present));
    probes.buffer_unordered(PROBES_AT_ONCE).try_for_each(async |_| Ok(())).await?;
    if args.dry_run {
        return Ok(());
    }
    let wished = record(&edits, &mut shapes).await?;
    args.wish.hand_out(&wished)?;
    if args.no_wait {
        println!("Recorded. To carry it out: liana reshape resume");
        return Ok(());
    }
    shapes
        .settle(args.at_once.into())
        .await
        .context("stopped half-way, which is safe; go on with: liana reshape resume")
}

/// Returns a shape that has the edits.
async fn record(edits: &[Edit], shapes: &mut Shapes<'_>) -> Result<Topology> {
    loop {
        let present = shapes.fetch().await?;
        match present.edited(edits)? {
            Some(next) => shapes.offer(&next).await?,
            None => return Ok(present),
        }
    }
}

fn keeps_a_follower(shape: &Topology, region: &str) -> bool {
    let mut nodes = (0..).zip(shape.nodes());
    nodes.any(|(id, node)| node.role == Role::Follower && node.region == region && !shape.is_removed(id))
}

fn describe_nodes(present: &Topology, wished: &Topology) {
    for (id, node) in (0..).zip(wished.nodes()) {
        let leaves = !wished.changes().is_staying(id) && !present.is_removed(id);
        match present.nodes().get(usize::from(id)) {
            None => println!("{} will join {}, as a {}.", node.name, node.region, node.role.as_str()),
            Some(_) if leaves => println!("{} will be removed for good.", node.name),
            Some(old) if old != node => println!("{} will have new addresses.", node.name),
            Some(_) => {}
        }
    }
}

fn describe_moves(shape: &Topology) {
    let moves = shape.wanted_moves();
    for (id, node) in (0..).zip(shape.nodes()) {
        let count = |had: bool| {
            moves.iter().filter(|(shard, to)| shape.group(*shard).has(id) == had && to.has(id) != had).count()
        };
        match (count(false), count(true)) {
            (0, 0) => {}
            (gains, losses) => println!("{} will gain {gains} replicas, and give up {losses}.", node.name),
        }
    }
    let rehomed =
        moves.iter().filter(|(shard, to)| shape.region_of(to.voters[0]) != shape.home(*shard)).count();
    println!(
        "{} shards are to move, {rehomed} of them to another home; {} are on their way.",
        moves.len(),
        shape.moving().count()
    );
}
