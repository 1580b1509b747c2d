//! `liana serve`.

use std::io::IsTerminal;
use std::net::IpAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use liana_node::Options;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Args {
    /// Be one node of the cluster in this file, which `liana init` writes. Without it, hold every tier
    #[arg(long, value_name = "FILE", requires = "node", requires = "data")]
    cluster: Option<PathBuf>,
    /// The node's name in the cluster file
    #[arg(long, value_name = "NAME", requires = "cluster")]
    node: Option<String>,
    /// Where to keep the data [default: liana-data]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The port for clients
    #[arg(long, default_value_t = 7379, conflicts_with = "cluster")]
    port: u16,
    /// The port for HTTP; 0 picks a free one
    #[arg(long, value_name = "PORT", default_value_t = 0, conflicts_with = "cluster")]
    http_port: u16,
    /// Listen on this address, such as 0.0.0.0, instead of the node's host in the cluster file
    #[arg(long, value_name = "IP", requires = "cluster")]
    bind: Option<IpAddr>,
    /// Memory for the caches, in KiB, MiB or GiB
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    memory: ByteSize,
    /// A follower's serving threads, or a leader's threads that read the store
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: u16,
    /// How to write the log, on standard error. LIANA_LOG sets its level
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "LIANA_LOG_FORMAT")]
    log_format: LogFormat,
    /// Vote without first catching up. Only for when most of a shard's voters have restarted and another is
    /// gone for good: if this disk is older than it was, acknowledged writes are lost
    #[arg(long, requires = "cluster")]
    trust_disk: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

fn start_log(format: LogFormat) {
    let filter = EnvFilter::try_from_env("LIANA_LOG").unwrap_or_else(|_| "info".into());
    let log =
        tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(std::io::stderr);
    match format {
        LogFormat::Text => log.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    start_log(args.log_format);
    // A node with a dead thread would look alive to its peers. One that is gone is replaced by them.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let options = Options {
        data: args.data.unwrap_or_else(|| "liana-data".into()),
        memory: args.memory.as_u64().try_into()?,
        threads: args.threads.into(),
        bind: args.bind,
        trust_disk: args.trust_disk,
    };
    match args.cluster.zip(args.node) {
        Some((file, node)) => liana_node::serve_node(&file, &node, options),
        None => liana_node::serve_alone(args.port, args.http_port, options),
    }
}
