//! `liana status`: surveys every node, and prints the cluster's health for a terminal or a script.

mod keys;
mod text;

use std::io::{self, Write};

use anyhow::{Result, ensure};
use liana_health::Status;
use liana_security::Credentials;

use liana_http::survey::{self, NodeClient};

/// The arguments of `liana status`.
#[derive(clap::Args)]
pub struct Args {
    /// The client address of any follower. The follower lists the other nodes, which are then queried over HTTP
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379", env = "LIANA_CONNECT")]
    connect: String,
    /// List every node, instead of only the unhealthy ones
    #[arg(long)]
    nodes: bool,
    /// Show the certificates and users that the nodes have loaded
    #[arg(long, conflicts_with_all = ["nodes", "json"])]
    keys: bool,
    /// Print the full status as JSON
    #[arg(long, conflicts_with = "nodes")]
    json: bool,
}

/// Prints the status, and fails unless the cluster is healthy.
pub fn run(args: Args) -> Result<()> {
    let status =
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(fetch(&args))?;
    let text = if args.json {
        serde_json::to_string(&status)?
    } else if args.keys {
        text::with_verdict(vec![keys::render(&status)], &status)
    } else {
        text::render(&status, args.nodes)
    };
    // The reader may close the pipe early, as `head` does. That must not change the exit status.
    _ = writeln!(io::stdout(), "{text}");
    ensure!(status.problems.is_empty(), "the cluster is not healthy");
    Ok(())
}

async fn fetch(args: &Args) -> Result<Status> {
    let credentials = Credentials::from_environment()?;
    let members = survey::discover(&args.connect, credentials).await?;
    Ok(survey::status(members, &NodeClient::new(credentials.clone())).await)
}
