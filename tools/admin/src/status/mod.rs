//! `liana status`: the console's survey, for a terminal or a script.

mod text;

use std::io::{self, Write};

use anyhow::{Result, ensure};
use liana_health::Status;
use liana_security::Credentials;

use liana_http::survey::{self, Peers};

#[derive(clap::Args)]
pub struct Args {
    /// Any follower's address for clients. It names the other nodes, which are then asked over HTTP
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379")]
    connect: String,
    /// List every node, and not only those in trouble
    #[arg(long)]
    nodes: bool,
    /// Print all that is known, as JSON
    #[arg(long, conflicts_with = "nodes")]
    json: bool,
}

/// Fails unless all is well.
pub fn run(args: Args) -> Result<()> {
    let status = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(ask(&args))?;
    let text = if args.json { serde_json::to_string(&status)? } else { text::of(&status, args.nodes) };
    // A reader that has seen enough, as `head` does, changes nothing about the cluster.
    _ = writeln!(io::stdout(), "{text}");
    ensure!(status.problems.is_empty(), "the cluster is not well");
    Ok(())
}

async fn ask(args: &Args) -> Result<Status> {
    let pass = Credentials::from_environment()?;
    let members = survey::discover(&args.connect, pass).await?;
    Ok(survey::status(members, &Peers::new(pass.clone())).await)
}
