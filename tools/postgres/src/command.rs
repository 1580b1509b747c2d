//! The command line of `liana follow`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use liana_admin::ConnectArgs;

use crate::follow::Migration;
use crate::mapping::Mapping;
use crate::source::Server;

/// The arguments of `liana follow`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// PostgreSQL's connection string, such as postgres://USER@HOST/DATABASE. Put the password in PGPASSWORD
    #[arg(value_name = "POSTGRES")]
    connection_string: String,
    /// The TOML file that maps tables to objects and links
    #[arg(value_name = "MAPPING")]
    mapping: PathBuf,
    /// The maximum number of unanswered writes. Lower it for a cluster that saves under 5,000 writes a second
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    in_flight: u32,
    /// After this much silence, the command reconnects to PostgreSQL, and PostgreSQL ends the command's sessions
    #[arg(long, value_name = "SECONDS", default_value_t = 40, value_parser = clap::value_parser!(u64).range(4..=86_400))]
    postgres_timeout: u64,
    #[command(flatten)]
    action: Action,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct Action {
    /// Copy the tables again, delete the objects and links of the mapped types that have no row, and then follow
    #[arg(long)]
    copy_again: bool,
    /// Print the lag of a running `liana follow` as JSON. Exits with 1 unless it is following changes
    #[arg(long)]
    status: bool,
    /// Wait until a running `liana follow` has saved everything that is committed now
    #[arg(long)]
    wait: bool,
    /// Compare every row with Liana. Exits with 1 if they differ
    #[arg(long)]
    compare: bool,
    /// End the migration, and remove the replication slot and the publication that it made. The objects and links stay
    #[arg(long)]
    finish: bool,
}

/// Copies and follows until the process is stopped, unless a flag asks for another action.
pub fn run(args: Args) -> Result<()> {
    let Args { connection_string, mapping: path, in_flight, postgres_timeout, action, connect } = args;
    let server = Server::parse(&connection_string, Duration::from_secs(postgres_timeout))
        .context("PostgreSQL's connection string cannot be used")?;
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mapping =
        Mapping::parse(&text).with_context(|| format!("{} is not a valid mapping", path.display()))?;
    connect.run(async |client| {
        let migration = Migration { server, mapping, client, max_in_flight: in_flight as usize };
        if action.status {
            migration.print_status().await
        } else if action.wait {
            migration.wait().await
        } else if action.compare {
            migration.compare().await
        } else if action.finish {
            migration.finish().await
        } else {
            migration.follow(action.copy_again).await
        }
    })
}
