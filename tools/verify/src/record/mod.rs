//! Runs the workload against a cluster, and records every operation.
//!
//! A recording has four phases:
//!
//! 1. [`discover`] finds the nodes and defines the link types.
//! 2. The initial data is written.
//! 3. Readers, writers and probes run at every follower, while the nemesis injects faults.
//! 4. After the last fault has healed, [`read_back`] reads every written item at every follower.
//!
//! A few [consumers](consumer) read the change feed from the second phase to the end. [Contests](contests) of isolated blocks run
//! beside the third.

mod block_writer;
mod client;
mod commands;
mod connection;
mod consumer;
mod contests;
mod discover;
mod hedged;
mod keys;
mod payload;
mod plan;
mod probe;
mod probe_choice;
mod purger;
mod read_back;
mod reader;
mod recent_writes;
mod recorder;
mod removals;
mod replies;
mod request;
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
use crate::nemesis::{Nemesis, Scenario};
use client::Client;
use connection::{Connection, Request};
use consumer::Consumers;
use contests::Contests;
use keys::Keys;
use recent_writes::RecentWrites;
use recorder::Recorder;
use writer::Writer;

const INITIAL_WRITES_PER_PIPELINE: usize = 100;

/// The flags that control the workload and the faults.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// The address of any follower. The other nodes are discovered through it.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7379")]
    pub connect: String,
    /// Inject faults into the `liana dev` cluster that runs in this directory.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Run only these fault scenarios, repeating them in this order [default: all but
    /// hedge-to-stale-follower, shuffled by the seed].
    #[arg(long, value_delimiter = ',', requires = "dir")]
    pub scenarios: Vec<Scenario>,
    /// How long the load runs. One scenario and the recovery after it take about 15 seconds.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// The random seed for the faults and for the clients' commands.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The failure that the cluster is configured to survive [default: what INFO reports].
    #[arg(long)]
    pub survive: Option<Survive>,
    /// Use only this many followers in each region, for a cluster that is too large to load all of them.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub followers: Option<u64>,
    /// Use only the followers of these regions, for example because another is to be retired.
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    pub regions: Vec<String>,
    /// The clients for each follower: this many readers without read options, this many readers with read
    /// options, twice this many writers, and this many writers of blocks.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=64))]
    pub clients: u64,
    /// Enable tickets (out-of-order replies) on half of the connections. The Rust client uses tickets.
    #[arg(long)]
    pub tickets: bool,
    /// Also read through the Rust client, which hedges, in each region. Its answers must keep the promises of
    /// a single connection.
    #[arg(long)]
    pub hedging: bool,
    /// The mean time that a client waits between two steps.
    #[arg(long, default_value_t = 20)]
    pub pause_ms: u64,
    /// The number of shards whose failover time is measured from every region.
    #[arg(long, default_value_t = 10)]
    pub probed_shards: usize,
    /// Probe further shards, from two regions each, until every leader that holds primaries has this many
    /// probed. The loss of any leader is then timed through an election.
    #[arg(long, default_value_t = 1)]
    pub shards_per_leader: usize,
    /// Do not read the change feed. Its consumers read every application's changes, which is costly in a large
    /// and busy cluster. The check of isolated blocks needs the feed, and is then left out.
    #[arg(long)]
    pub no_feed: bool,
}

/// A recorded history, and the error that ended the recording early, if any. A partial history is still worth
/// checking.
pub struct Recording {
    pub history: History,
    pub outcome: anyhow::Result<()>,
}

pub async fn record(options: &Options) -> anyhow::Result<Recording> {
    // Each probe write that waits for a failover holds a socket, so raise the limit on open files. A failure
    // is ignored, because most runs fit within the default limit.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let clock = Clock::start();
    let mut keys = Keys::new(clock.unix);
    let recorder = Arc::new(Recorder::new(discover::discover(options, clock, &mut keys).await?, clock));
    let mut rng = StdRng::seed_from_u64(options.seed);
    let consumers =
        if options.no_feed { None } else { Some(Consumers::start(&recorder, &options.connect).await?) };
    write_initial_data(&recorder, keys, &mut rng).await;

    let clients = start_clients(&recorder, options, keys, &mut rng);
    let contests = if options.no_feed {
        None
    } else {
        Some(
            Contests::start(&recorder, &options.connect, keys, Duration::from_millis(2 * options.pause_ms))
                .await?,
        )
    };
    let purger = tokio::spawn(purger::run(recorder.clone(), keys));
    eprintln!("sending load to {} followers for {} s", recorder.followers.len(), options.seconds);
    let (mut faults, nemesis_outcome) = run_nemesis(&recorder, options).await;
    recorder.end_load();
    clients.join_all().await;
    eprintln!("reading every item back at every follower");
    let outcome = nemesis_outcome.and(read_back::read_back(&recorder).await);
    let mut purges = purger.await?;
    purger::read_back(&mut purges, &options.connect).await;
    let consumers = match consumers {
        Some(consumers) => consumers.finish().await,
        None => Vec::new(),
    };
    let contests = match contests {
        Some(contests) => contests.finish(&options.connect).await?,
        None => Vec::new(),
    };
    faults.extend(removals::faults(&recorder).await);

    let mut operations = Vec::from_iter(std::mem::take(&mut *recorder.operations()));
    operations.sort_by_key(|operation| operation.id);
    Ok(Recording {
        history: History { setup: recorder.setup.clone(), faults, operations, consumers, purges, contests },
        outcome,
    })
}

async fn write_initial_data(recorder: &Arc<Recorder>, keys: Keys, rng: &mut StdRng) {
    let mut changes = keys.initial_writes(rng);
    changes.shuffle(rng);
    let requests: Vec<Request> =
        changes.into_iter().map(|change| Request::Write(recorder.new_write(change, false), None)).collect();
    let mut tasks = JoinSet::new();
    for (follower, share) in requests.chunks(requests.len().div_ceil(recorder.followers.len())).enumerate() {
        let mut connection = Connection::new(recorder, follower, Purpose::Load);
        let share = share.to_vec();
        tasks.spawn(async move {
            for requests in share.chunks(INITIAL_WRITES_PER_PIPELINE) {
                connection.pipeline(requests.to_vec()).await;
            }
        });
    }
    tasks.join_all().await;
}

fn start_clients(recorder: &Arc<Recorder>, options: &Options, keys: Keys, rng: &mut StdRng) -> JoinSet<()> {
    let mut clients = JoinSet::new();
    let recent_writes = Arc::new(RecentWrites::default());
    let followers = 0..recorder.followers.len();
    for home_follower in followers.clone() {
        let mut client = || Client {
            recorder: recorder.clone(),
            recent_writes: recent_writes.clone(),
            keys,
            rng: StdRng::seed_from_u64(rng.random()),
            connections: followers
                .clone()
                .map(|follower| Connection::new(recorder, follower, Purpose::Load))
                .collect(),
            home_follower,
            pause: Duration::from_millis(options.pause_ms),
        };
        for _ in 0..options.clients {
            clients.spawn(reader::plain(client()));
            clients.spawn(reader::with_options(client()));
            clients.spawn(Writer::new(client()).run());
            clients.spawn(Writer::new(client()).run());
            clients.spawn(block_writer::run(client()));
        }
        let region = &recorder.followers[home_follower].region;
        let is_first_in_region =
            recorder.followers[..home_follower].iter().all(|earlier| earlier.region != *region);
        if options.hedging && is_first_in_region {
            clients.spawn(hedged::read(std::array::from_fn(|_| client())));
        }
        clients.spawn(probe::watch(recorder.clone(), home_follower));
        clients.spawn(probe::watch_leaders(recorder.clone(), home_follower));
    }
    for index in 0..recorder.setup.probes.len() {
        clients.spawn(probe::write(recorder.clone(), index));
    }
    clients
}

/// Injects faults for the length of the run. Without `--dir`, it only waits for that long.
async fn run_nemesis(recorder: &Recorder, options: &Options) -> (Vec<Fault>, anyhow::Result<()>) {
    let length = Duration::from_secs(options.seconds);
    let Some(dir) = &options.dir else {
        tokio::time::sleep(length).await;
        return (Vec::new(), Ok(()));
    };
    let mut nemesis = Nemesis::new(dir, &recorder.setup, recorder.clock);
    let outcome = nemesis.run(&options.scenarios, length).await;
    (nemesis.into_faults(), outcome)
}
