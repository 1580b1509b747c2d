//! The arguments of `liana bench`.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::{Args, Subcommand, value_parser};

use crate::celebrity::Celebrity;
use crate::check::CONVERGENCE;
use crate::fleet::FleetRun;
use crate::hits::{Fill, Hits, Objects};
use crate::net::resolve;
use crate::targets::Requests;
use crate::workload::{Mix, Workload, WorkloadName};

/// Generate a social graph, offer load to a cluster, and check every answer
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    pub(crate) action: Action,
}

#[derive(Subcommand)]
pub(crate) enum Action {
    /// Print the graph's logical size in bytes: data, plus 8 for each id and time
    Size(WorkloadArguments),
    /// Generate the graph, and load it into a cluster
    Load {
        #[command(flatten)]
        setup: Setup,
        /// Load only this part, as one of several machines
        #[arg(long, value_name = "I/N", default_value = "1/1")]
        part: Part,
    },
    /// Offer feed renders at a fixed rate, and check every answer
    Run(Run),
    /// Find the highest rate at which 99.9% of each region's renders finish within 100 ms
    Peak(Peak),
    /// Offer writes alone until a line of input comes, and read them back once the input has ended
    Write {
        #[command(flatten)]
        setup: Setup,
        /// Writes a second [default: as many as the cluster takes]
        #[arg(long)]
        rate: Option<NonZeroU32>,
        /// Read back only one item in this many. Each takes about 100 bytes of memory
        #[arg(long, value_name = "N", default_value = "1")]
        check_one_in: NonZeroU64,
    },
    /// Offer feed renders to one region from many independent clients, and writes to every region
    Fleet(FleetRun),
    /// Store the uniform items that `hits` reads, and read each back so that it is cached
    Fill(Fill),
    /// Measure one server's best case: renders of one round that always hit, in a closed loop
    Hits(Hits),
    /// Read and overwrite the objects that `fill` stored, uniformly and in a closed loop, as blocking clients do
    Objects(Objects),
    /// Read and like one post at every follower, and count what that costs
    Celebrity(Celebrity),
    /// Merge the JSON reports of load generators that ran at the same time
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        /// Also write the merged report to this file
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
        #[command(flatten)]
        stale_limit: StaleLimit,
    },
}

#[derive(Args)]
pub(crate) struct StaleLimit {
    /// Fail if a read misses a write that was acknowledged this many seconds earlier. The default is what Liana
    /// promises when there is no fault
    #[arg(long, value_name = "SECONDS", default_value_t = CONVERGENCE.as_secs())]
    stale_limit: u64,
}

impl StaleLimit {
    pub fn duration(&self) -> Duration {
        Duration::from_secs(self.stale_limit)
    }
}

#[derive(Args)]
pub(crate) struct Run {
    #[command(flatten)]
    pub setup: Setup,
    /// Renders a second, shared evenly among the regions and parts
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Change to this rate, on the same connections, once --change-after seconds have been measured
    #[arg(long, value_name = "RATE", requires = "change_after", value_parser = value_parser!(u32).range(1..))]
    pub change_to: Option<u32>,
    /// The second of the measurement at which the rate changes to --change-to
    #[arg(long, value_name = "SECONDS", requires = "change_to")]
    pub change_after: Option<u16>,
    /// Offer only this part of the rate, as one of several machines
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    pub part: Part,
    /// Wait for this Unix time, so that several machines begin together
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Seconds of load before measuring starts
    #[arg(long, default_value_t = 2)]
    pub warm_up: u16,
    #[command(flatten)]
    pub measure: Measure,
}

#[derive(Args)]
pub(crate) struct Peak {
    #[command(flatten)]
    pub setup: Setup,
    /// Seconds of filling the caches, as fast as the cluster answers
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u16).range(1..))]
    pub warm_up: u16,
    /// Seconds for the warm-up and all trials
    #[arg(long, default_value_t = 150)]
    pub budget: u16,
    #[command(flatten)]
    pub measure: Measure,
}

#[derive(Args)]
pub(crate) struct Measure {
    /// Seconds to measure a rate for
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    pub seconds: u16,
    /// Also write the report to this file
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    #[command(flatten)]
    pub stale_limit: StaleLimit,
}

#[derive(Args)]
pub(crate) struct Setup {
    /// Any follower. The others are discovered through it
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379", value_parser = resolve)]
    pub address: SocketAddr,
    /// Drive Redis as a look-aside cache instead of Liana, with keys spread over these servers
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = resolve, requires = "postgres")]
    pub redis: Vec<SocketAddr>,
    /// The data folder of the running PostgreSQL behind --redis
    #[arg(long, value_name = "DIR", requires = "redis")]
    pub postgres: Option<PathBuf>,
    /// Use only the followers of these regions
    #[arg(long, value_delimiter = ',')]
    pub regions: Vec<String>,
    /// Load generator threads for each region
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::from(1..=256))]
    pub threads: usize,
    /// Connections for reads, from each thread to each follower of its region
    #[arg(long, default_value_t = 2, value_parser = RangedU64ValueParser::<usize>::from(1..=256))]
    pub connections: usize,
    /// Each thread sends at most one batch in this many microseconds. The wait counts as latency [default: 0 with
    /// --route, or else 500]
    #[arg(long)]
    batch_interval_us: Option<u16>,
    /// Behave as the Rust client does by default: send each id to its owner, give a page's reads one priority, accept
    /// tickets for misses, gather reads while many are in flight, and hedge
    #[arg(long)]
    pub route: bool,
    /// Do not accept tickets, so that hits wait behind misses
    #[arg(long, requires = "route")]
    pub in_order: bool,
    /// Never ask a second follower, and never avoid a slow one
    #[arg(long, requires = "route")]
    pub no_hedging: bool,
    /// Behave as a stock Redis Cluster client does: send each id to its owner in a separate command, with one request
    /// at a time on each connection of a pool
    #[arg(long, value_enum, value_name = "REQUESTS", conflicts_with_all = ["route", "redis"])]
    pub stock_cluster: Option<Requests>,
    /// Behave as a blocking stock client of `liana proxy` does: send each round as one READ, with one request at a time on
    /// each connection of a pool. Name a proxy for each region
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = resolve, conflicts_with_all = ["route", "redis", "stock_cluster"])]
    pub proxy: Vec<SocketAddr>,
    /// Do not read the servers' metrics, because another load generator does. Reading them from hundreds of servers
    /// stalls a small machine
    #[arg(long)]
    pub no_metrics: bool,
    /// Cut the payloads from this file, and not from random bytes, so that they compress as its contents do. Give it to
    /// every command
    #[arg(long, value_name = "FILE")]
    pub payloads: Option<PathBuf>,
    #[command(flatten)]
    pub workload: WorkloadArguments,
}

impl Setup {
    /// A routing client decides for itself when to send. Other clients batch at a fixed interval, as a pipelining
    /// application would.
    pub fn batch_interval(&self) -> Duration {
        let default = if self.route { 0 } else { 500 };
        Duration::from_micros(self.batch_interval_us.unwrap_or(default).into())
    }
}

#[derive(Args)]
#[command(next_help_heading = "Workload (give the same --workload, --users and --seed to every command)")]
pub(crate) struct WorkloadArguments {
    /// The pattern of reads and writes
    #[arg(long, value_enum, default_value = "feed")]
    workload: WorkloadName,
    /// The graph's size. Each user brings about 10 objects, 24 links and 9 KB
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u64).range(128..=1 << 30))]
    users: u64,
    /// The seed from which the graph is generated
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The Zipf exponent of popularity [default: 0.99]
    #[arg(long, value_parser = skew)]
    skew: Option<f64>,
    /// Weights of the reads [default: TAO's, 40.9,28.9,15.7,11.7,2.8]
    #[arg(long, value_name = "RANGE,OBJ,LINK,COUNT,TIMERANGE")]
    mix: Option<Mix>,
    /// Reads for each write: 10 or more, or 0 for no writes [default: 500]
    #[arg(long, value_parser = reads_per_write)]
    reads_per_write: Option<u32>,
}

impl WorkloadArguments {
    pub fn workload(&self) -> Workload {
        let named = Workload::new(self.workload, self.users, self.seed);
        Workload {
            skew: self.skew.unwrap_or(named.skew),
            mix: self.mix.unwrap_or(named.mix),
            reads_per_write: self.reads_per_write.unwrap_or(named.reads_per_write),
            ..named
        }
    }
}

/// One machine's part of the work. Parts are numbered from 1 on the command line, and from 0 here.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub index: u64,
    pub of: u64,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let numbers = text.split_once('/').and_then(|(i, n)| i.parse::<u16>().ok().zip(n.parse().ok()));
        let (number, of) = numbers.filter(|&(i, n)| (1..=n).contains(&i)).ok_or("write it as 1/4 to 4/4")?;
        Ok(Part { index: u64::from(number) - 1, of: of.into() })
    }
}

fn skew(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|skew| (0.0..=4.0).contains(skew)).ok_or("give a number from 0 to 4")
}

fn reads_per_write(text: &str) -> Result<u32, &'static str> {
    text.parse().ok().filter(|&reads| reads == 0 || reads >= 10).ok_or("give 0, or 10 or more")
}
