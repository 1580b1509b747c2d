//! `liana serve`: turns the flags into a node's options, and starts the node. `liana proxy` shares its log.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use liana_node::{ClientLimits, FeedRetention, Options, SlowLogThresholds, StandalonePorts, log};
use liana_security::KeyFolder;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Args {
    /// Run one node of the cluster in this file, which `liana init` writes. Without it, run a standalone server
    #[arg(long, value_name = "FILE", requires = "node", requires = "data")]
    cluster: Option<PathBuf>,
    /// The node's name in the cluster file
    #[arg(long, value_name = "NAME", requires = "cluster")]
    node: Option<String>,
    /// The data folder [default: liana-data]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// A folder off the data volume, in which a leader records each cluster config. Never restore it from a snapshot
    /// [default: the cluster file's folder]
    #[arg(long, value_name = "DIR", requires = "cluster", env = "LIANA_RECORD")]
    record: Option<PathBuf>,
    /// A tmpfs in which a leader keeps the proof that its disk is current, so that it votes at once after a restart
    /// without a reboot
    #[arg(long, value_name = "DIR|none", default_value = "/dev/shm", env = "LIANA_PROOF")]
    proof: PathBuf,
    /// A folder in which a follower that is stopped leaves its cache for its next start. With a tmpfs, the data never reaches a disk
    #[arg(long, value_name = "DIR|none", default_value = "/dev/shm", env = "LIANA_SAVED_CACHE")]
    saved_cache: PathBuf,
    /// The port for clients
    #[arg(long, default_value_t = 7379, conflicts_with = "cluster")]
    port: u16,
    /// The port for HTTP; 0 picks a free one
    #[arg(long, value_name = "PORT", default_value_t = 0, conflicts_with = "cluster")]
    http_port: u16,
    /// The port that CLUSTER SLOTS reports to Redis Cluster clients [default: a free port, which stays the same after
    /// a restart]
    #[arg(long, value_name = "PORT", conflicts_with = "cluster")]
    cluster_port: Option<u16>,
    /// The port at which other nodes reach this server once it grows into a cluster [default: a free port, which stays
    /// the same after a restart]
    #[arg(long, value_name = "PORT", conflicts_with = "cluster")]
    peer_port: Option<u16>,
    /// The number of a standalone server's shards, which can never be changed. Give it at every start. Ask for 240 if the data
    /// may outgrow 160 GB [default: 20]
    #[arg(long, value_name = "N", conflicts_with = "cluster", env = "LIANA_SHARDS", value_parser = clap::value_parser!(u16).range(20..=4096))]
    shards: Option<u16>,
    /// Listen on this address instead of 127.0.0.1 or the node's host in the cluster file. `::` means every interface, with
    /// IPv4 and IPv6. Beyond loopback, this needs --keys or --insecure
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    /// The host that a standalone server names to clients on other machines, if they reach it through NAT or a published
    /// port [default: the address at which the client's connection arrived]
    #[arg(long, value_name = "HOST", value_parser = parse_host, conflicts_with = "cluster", env = "LIANA_ANNOUNCE")]
    announce: Option<String>,
    /// Memory for the caches and the store's buffers, in KiB, MiB or GiB [default: half of what the process may use,
    /// or up to three quarters for a follower in a container]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<ByteSize>,
    /// The number of a follower's serving threads, or of a leader's workers [default: one for each core that the
    /// process may use]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// How many bytes a leader may read each second to scrub its store for damage
    #[arg(long, value_name = "SIZE", default_value = "8MiB", value_parser = parse_rate)]
    scrub_rate: ByteSize,
    /// For benchmarks: make the store a model of one this many times as large, with this many times the memory
    #[arg(long, hide = true, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=4096))]
    store_scale: u16,
    /// A leader rewrites its whole store at least this often, which takes deleted data off its disk
    #[arg(long, value_name = "SECONDS", default_value_t = 7 * 24 * 3600, value_parser = clap::value_parser!(u32).range(1..), env = "LIANA_COMPACTION_INTERVAL")]
    compaction_interval: u32,
    /// How long a leader keeps the Raft log for another leader that is down. After that, the other leader needs a
    /// snapshot
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    raft_log_age: u32,
    /// How much Raft log a leader keeps for leaders that are down, over all shards [default: a tenth of the disk, or a
    /// quarter of its free space if that is less]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    raft_log_size: Option<ByteSize>,
    /// How long each shard keeps a change in its feed; 0 keeps no feed. A shard uses the setting of the leader that
    /// holds its primary, so give every leader the same value
    #[arg(long, value_name = "SECONDS", default_value_t = (FeedRetention::default().age / 1000) as u32, env = "LIANA_FEED_AGE")]
    feed_age: u32,
    /// How much of its change feed each shard keeps at most. Give every leader the same value [default: its share of a
    /// quarter of the disk, and at least 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, env = "LIANA_FEED_SIZE")]
    feed_size: Option<ByteSize>,
    /// How many bytes of snapshots a leader may send each second
    #[arg(long, value_name = "SIZE", default_value = "200MiB", value_parser = parse_rate, env = "LIANA_SNAPSHOT_RATE")]
    snapshot_rate: ByteSize,
    /// The format of the log, which goes to standard error. LIANA_LOG sets the log level
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "LIANA_LOG_FORMAT")]
    log_format: LogFormat,
    /// Vote without first catching up. Use this only if most of a shard's voters have restarted and another is
    /// permanently lost. If this disk has been rolled back, acknowledged writes will be lost
    #[arg(long)]
    trust_disk: bool,
    /// Migrate a data folder of formats 8 to 12, which cannot be undone. Stop every node of the old release first. A
    /// standalone server does not need this flag
    #[arg(long, env = "LIANA_MIGRATE")]
    migrate: bool,
    /// The folder of certificates and users that `liana init` creates. With it, every connection needs TLS, and every
    /// client needs a password. SIGHUP makes the node read the folder again
    #[arg(long, value_name = "DIR", env = "LIANA_KEYS")]
    keys: Option<PathBuf>,
    /// Allow listening on addresses other than loopback without --keys. Anyone who can reach the node then has full
    /// access
    #[arg(long, conflicts_with = "keys", env = "LIANA_INSECURE")]
    insecure: bool,
    /// A host name by which HTTP clients reach this node, besides `localhost` and the one in the cluster file. Without
    /// --keys, other names are refused, so that no web page can read the graph by DNS rebinding
    #[arg(long, value_name = "NAME", value_delimiter = ',', env = "LIANA_HTTP_HOST")]
    http_host: Vec<String>,
    /// A read that takes this long enters a follower's SLOWLOG
    #[arg(long, value_name = "MS", default_value_t = SlowLogThresholds::default().read, env = "LIANA_SLOW_READ")]
    slow_read: u64,
    /// A write, or any other command that needs a leader, enters the SLOWLOG if it takes this long
    #[arg(long, value_name = "MS", default_value_t = SlowLogThresholds::default().write, env = "LIANA_SLOW_WRITE")]
    slow_write: u64,
    #[command(flatten)]
    limits: LimitArgs,
}

#[derive(clap::Args)]
pub struct ProxyArgs {
    /// The format of the log, which goes to standard error. LIANA_LOG sets the log level
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "LIANA_LOG_FORMAT")]
    log_format: LogFormat,
    #[command(flatten)]
    proxy: liana_proxy::Args,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Limits on a follower's clients")]
struct LimitArgs {
    /// The maximum number of client connections. Further connections are refused
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    max_clients: u32,
    /// The maximum size of a command, which cannot be raised above the default. A larger command closes its connection
    #[arg(long, value_name = "SIZE", default_value = "16MiB")]
    max_request: ByteSize,
    /// The maximum size of one connection's unsent replies. At a third of this, its commands wait; above it, its reads
    /// are refused
    #[arg(long, value_name = "SIZE", default_value = "96MiB")]
    max_replies: ByteSize,
    /// The memory for the commands and replies of all connections. Above it, the largest connections are closed
    /// [default: a quarter of --memory, from 128MiB to 512MiB, but at most an eighth of what the process may use]
    #[arg(long, value_name = "SIZE")]
    client_memory: Option<ByteSize>,
    /// Close a connection that has neither sent nor read anything for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 3600, value_parser = clap::value_parser!(u32).range(1..))]
    idle_timeout: u32,
}

impl LimitArgs {
    fn limits(&self, memory: usize) -> ClientLimits {
        let bytes = |size: ByteSize| size.as_u64() as usize;
        ClientLimits {
            clients: self.max_clients as usize,
            request: bytes(self.max_request),
            replies: bytes(self.max_replies),
            memory: self.client_memory.map_or_else(|| liana_node::client_memory(memory), bytes),
            idle: Duration::from_secs(self.idle_timeout.into()),
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// One line of text for each event
    Text,
    /// One JSON object for each event
    Json,
}

fn start_log(format: LogFormat) {
    let filter = EnvFilter::try_from_env("LIANA_LOG").unwrap_or_else(|_| "info".into());
    let log =
        tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(|| log::Writer);
    match format {
        LogFormat::Text => log.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
}

/// The standard library takes the process's CPU affinity and its container's CPU quota into account.
fn usable_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn parse_host(text: &str) -> Result<String, &'static str> {
    let is_name = !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
    let is_host = is_name || text.parse::<IpAddr>().is_ok();
    is_host.then(|| text.into()).ok_or("it must be a host name or an IP address, without a port")
}

fn parse_size(text: &str) -> Result<ByteSize, &'static str> {
    text.parse()
        .ok()
        .filter(|size| *size <= ByteSize::tib(1))
        .ok_or("it must be a size such as 512MiB, up to 1TiB")
}

fn parse_rate(text: &str) -> Result<ByteSize, &'static str> {
    text.parse()
        .ok()
        .filter(|size| (ByteSize::kib(1)..=ByteSize::tib(1)).contains(size))
        .ok_or("it must be a size such as 8MiB, from 1KiB to 1TiB")
}

/// Writes the process's last words through the log, so that a stalled log cannot keep a failed node from ending.
fn log_last(text: &str) {
    _ = log::Writer.write_all(format!("{text}\n").as_bytes());
    log::flush();
}

/// A panic on any thread ends the process. A node with a dead thread would still look alive to the other nodes, whereas
/// they fail over from a node that has exited.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let mut text = format!("thread '{}' {panic}", std::thread::current().name().unwrap_or("unnamed"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            text += &format!("\n{backtrace}");
        }
        log_last(&text);
        std::process::abort();
    }));
}

pub fn run(args: Args) -> anyhow::Result<()> {
    run_logged(args.log_format, || serve(args))
}

pub fn run_proxy(args: ProxyArgs) -> anyhow::Result<()> {
    run_logged(args.log_format, || liana_proxy::run(args.proxy))
}

fn run_logged(format: LogFormat, serve: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    start_log(format);
    abort_on_panic();
    if let Err(error) = serve() {
        log_last(&format!("error: {error:#}"));
        std::process::exit(1);
    }
    log::flush();
    Ok(())
}

fn serve(args: Args) -> anyhow::Result<()> {
    let memory =
        args.memory.map_or(Ok(liana_node::available_memory() / 2), |size| size.as_u64().try_into())?;
    let options = Options {
        data: args.data.unwrap_or_else(|| "liana-data".into()),
        memory,
        is_memory_default: args.memory.is_none(),
        threads: args.threads.map_or_else(usable_cores, usize::from),
        workers: args.threads.map_or_else(usable_cores, usize::from),
        scrub_rate: args.scrub_rate.as_u64(),
        store_scale: args.store_scale.into(),
        compaction_interval: Duration::from_secs(args.compaction_interval.into()),
        log_age: Duration::from_secs(args.raft_log_age.into()),
        log_bytes: args.raft_log_size.map(|size| size.as_u64() as usize),
        feed: FeedRetention {
            age: u64::from(args.feed_age) * 1000,
            bytes: args.feed_size.map_or(FeedRetention::default().bytes, |size| size.as_u64()),
        },
        feed_follows_disk: args.feed_size.is_none(),
        snapshot_rate: args.snapshot_rate.as_u64() as usize,
        bind: args.bind,
        announce: args.announce,
        proof: Some(args.proof).filter(|folder| folder.as_os_str() != "none"),
        saved_cache: Some(args.saved_cache).filter(|folder| folder.as_os_str() != "none"),
        trust_disk: args.trust_disk,
        migrate: args.migrate,
        keys: args.keys.map(KeyFolder),
        insecure: args.insecure,
        http_hosts: args.http_host,
        limits: args.limits.limits(memory),
        slow_log: SlowLogThresholds { read: args.slow_read, write: args.slow_write },
    };
    match args.cluster.zip(args.node) {
        Some((file, node)) => liana_node::serve_node(&file, &node, args.record.as_deref(), options),
        None => {
            let ports = StandalonePorts {
                client: args.port,
                http: args.http_port,
                cluster: args.cluster_port,
                peer: args.peer_port,
            };
            liana_node::serve_standalone(ports, args.shards, options)
        }
    }
}
