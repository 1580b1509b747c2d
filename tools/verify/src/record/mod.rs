//! Plays many clients against a cluster, and writes down all that they send and get.

mod board;
mod client;
mod commands;
mod connection;
mod discover;
mod hedged;
mod keys;
mod payload;
mod probe;
mod read_back;
mod reader;
mod recorder;
mod removals;
mod replies;
mod resp;
mod socket;
mod tickets;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::task::JoinSet;

use crate::history::{Clock, Fault, History, Purpose, Survive};
use crate::strike::{Scenario, Striker};
use board::Board;
use client::Client;
use connection::{Connection, Request};
use keys::Keys;
use recorder::Recorder;
use writer::Writer;

const SEEDING_PIPELINE: usize = 100;

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// Any follower; the others are found through it.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379")]
    pub connect: String,
    /// Strike the `liana dev` that runs in this directory with faults.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Strike with only these, in this order and round again [default: all, in an order from the seed].
    #[arg(long, value_delimiter = ',', requires = "dir")]
    pub scenarios: Vec<Scenario>,
    /// How long the load lasts. A fault and the calm after it take about 15.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// Decides the faults and what the clients try.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// What the cluster is set up to survive [default: what INFO says].
    #[arg(long)]
    pub survive: Option<Survive>,
    /// Load and watch only this many followers of each region, in a cluster too large for all.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub followers: Option<u64>,
    /// For each follower: this many plain readers, as many with options, and twice as many writers.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=64))]
    pub clients: u64,
    /// Take tickets on half of the connections, as the Rust client does.
    #[arg(long)]
    pub tickets: bool,
    /// Also read through the Rust client in each region, and hold it to the promises of one connection.
    #[arg(long)]
    pub hedging: bool,
    /// A client's mean wait between two steps.
    #[arg(long, default_value_t = 20)]
    pub pause_ms: u64,
    /// How many shards have their failover timed from every region.
    #[arg(long, default_value_t = 10)]
    pub probed_shards: usize,
}

/// A history, and whatever kept it from being carried through. It is worth checking either way.
pub struct Recording {
    pub history: History,
    pub outcome: anyhow::Result<()>,
}

pub async fn record(options: &Options) -> anyhow::Result<Recording> {
    // Probes that wait for a failover hold a socket each. Most runs fit the old limit, if it must stay.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let clock = Clock::start();
    let keys = Keys::new(clock.unix);
    let recorder = Arc::new(Recorder::new(discover::discover(options, clock, keys).await?, clock));
    let mut rng = StdRng::seed_from_u64(options.seed);
    seed(&recorder, keys, &mut rng).await;

    let clients = start_clients(&recorder, options, keys, &mut rng);
    eprintln!("loading {} followers for {} s", recorder.followers.len(), options.seconds);
    let (mut faults, struck) = bear_faults(&recorder, options).await;
    recorder.end_load();
    clients.join_all().await;
    eprintln!("reading everything back");
    let outcome = struck.and(read_back::read_back(&recorder).await);
    faults.extend(removals::faults(&recorder).await);

    let mut calls = Vec::from_iter(std::mem::take(&mut *recorder.calls()));
    calls.sort_by_key(|call| call.id);
    Ok(Recording { history: History { setup: recorder.setup.clone(), faults, calls }, outcome })
}

async fn seed(recorder: &Arc<Recorder>, keys: Keys, rng: &mut StdRng) {
    let mut changes = keys.seeding(rng);
    changes.shuffle(rng);
    let requests: Vec<Request> =
        changes.into_iter().map(|change| Request::Write(recorder.new_write(change, false), None)).collect();
    let mut seeders = JoinSet::new();
    for (follower, share) in requests.chunks(requests.len().div_ceil(recorder.followers.len())).enumerate() {
        let (mut connection, share) = (Connection::new(recorder, follower, Purpose::Load), share.to_vec());
        seeders.spawn(async move {
            for requests in share.chunks(SEEDING_PIPELINE) {
                connection.pipeline(requests.to_vec()).await;
            }
        });
    }
    seeders.join_all().await;
}

fn start_clients(recorder: &Arc<Recorder>, options: &Options, keys: Keys, rng: &mut StdRng) -> JoinSet<()> {
    let (mut clients, board) = (JoinSet::new(), Arc::new(Board::default()));
    let followers = 0..recorder.followers.len();
    for home in followers.clone() {
        let mut client = || Client {
            recorder: recorder.clone(),
            board: board.clone(),
            keys,
            rng: StdRng::seed_from_u64(rng.random()),
            lines: followers
                .clone()
                .map(|follower| Connection::new(recorder, follower, Purpose::Load))
                .collect(),
            home,
            pause: Duration::from_millis(options.pause_ms),
        };
        for _ in 0..options.clients {
            clients.spawn(reader::plain(client()));
            clients.spawn(reader::demanding(client()));
            clients.spawn(Writer::new(client()).run());
            clients.spawn(Writer::new(client()).run());
        }
        let region = &recorder.followers[home].region;
        if options.hedging && recorder.followers[..home].iter().all(|earlier| earlier.region != *region) {
            clients.spawn(hedged::read(std::array::from_fn(|_| client())));
        }
        clients.spawn(probe::watch(recorder.clone(), home));
    }
    for lane in 0..recorder.setup.lanes.len() {
        clients.spawn(probe::write(recorder.clone(), lane));
    }
    clients
}

async fn bear_faults(recorder: &Recorder, options: &Options) -> (Vec<Fault>, anyhow::Result<()>) {
    let length = Duration::from_secs(options.seconds);
    let Some(dir) = &options.dir else {
        tokio::time::sleep(length).await;
        return (Vec::new(), Ok(()));
    };
    let mut striker = Striker::new(dir, &recorder.setup, recorder.clock);
    let outcome = striker.run(&options.scenarios, length).await;
    (striker.into_faults(), outcome)
}
