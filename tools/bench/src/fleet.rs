//! `liana bench fleet`: the feed benchmark as a real fleet offers it, from many processes that each do one thing at a time.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use clap::builder::RangedU64ValueParser;
use clap::{Args, value_parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::cli::{Measure, WorkloadArguments};
use crate::drive::{Bench, Pace, Trial, unix_time};
use crate::graph::Graph;
use crate::net::{Address, resolve};
use crate::report::Report;
use crate::targets::{Fleet, Shape};

#[derive(Args)]
pub(crate) struct FleetRun {
    /// Any follower of the region that gets the renders
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379", value_parser = resolve)]
    address: SocketAddr,
    /// Renders a second. Each other region gets as many writes as these bring
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// How many clients there are. Each has its own connections, and one render or write at a time. By default each
    /// behaves as the Rust client does
    #[arg(long, default_value_t = 1024, value_parser = RangedU64ValueParser::<usize>::from(1..=1 << 20))]
    clients: usize,
    /// Each client is a stock Redis Cluster client, which sends a round as a pipeline with one command for each id
    #[arg(long)]
    stock_cluster: bool,
    /// Each client is a plain Redis client of one of these proxies, and sends a round as one READ
    #[arg(long, value_name = "HOST:PORT|PATH", value_delimiter = ',', value_parser = Address::parse, conflicts_with = "stock_cluster")]
    proxy: Vec<Address>,
    /// Each thread is one process that uses the Rust client itself, with many renders at a time. Choose this or a proxy if
    /// there are faults, since the other clients do not hedge
    #[arg(long, conflicts_with_all = ["stock_cluster", "proxy", "clients"])]
    rust_client: bool,
    /// Send each render as one PLAN
    #[arg(long, conflicts_with = "rust_client")]
    plans: bool,
    /// This is one of many application hosts: send no writes to other regions, which have their own, and do not read the
    /// servers' metrics
    #[arg(long)]
    one_of_many: bool,
    /// The threads among which the clients are divided
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::from(1..=256))]
    threads: usize,
    /// Wait for this Unix time, so that several load generators begin together. The load begins 3 s later
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Seconds of load before measuring starts
    #[arg(long, default_value_t = 2)]
    warm_up: u16,
    #[command(flatten)]
    pub measure: Measure,
    #[command(flatten)]
    workload: WorkloadArguments,
}

impl FleetRun {
    pub fn run(&self) -> anyhow::Result<Report> {
        ensure!(
            self.clients >= self.threads * self.proxy.len().max(1),
            "give --clients at least one client for each thread and proxy"
        );
        // If the limit cannot be raised, it may still be enough.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let shape = match &self.proxy[..] {
            [] if self.stock_cluster => Shape::StockCluster,
            [] if self.rust_client => Shape::Library,
            [] => Shape::Own,
            proxies => Shape::Proxied(proxies.into()),
        };
        let target = &mut Fleet::discover(self.address, shape, self.clients.div_ceil(self.threads))?;
        target.takes_plans = self.plans;
        if self.one_of_many {
            target.keep_to_renders();
        }
        let workload = &self.workload.workload();
        let graph = &Graph::new(workload.spec);
        // Without an interval, a thread sends each request as soon as it can, as its client would.
        let bench = Bench { target, graph, workload, threads: self.threads, batch_interval: Duration::ZERO };
        thread::sleep(Duration::from_secs(self.start_at.unwrap_or(0)).saturating_sub(unix_time()));
        bench.run(Trial {
            pace: Pace::Open(self.rate.into()),
            warm_up: Duration::from_secs(self.warm_up.into()),
            length: Duration::from_secs(self.measure.seconds.into()),
        })
    }
}
