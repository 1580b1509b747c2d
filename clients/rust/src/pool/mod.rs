//! The region's followers: finding them, choosing one, and going on to another.

mod activity;
mod dial;
mod discovery;
mod follower;
mod hedge;
mod priority;
mod tickets;
mod watch;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use redis::Cmd;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use self::dial::Dialer;
use self::discovery::{Region, discover};
pub use self::follower::Lane;
use self::follower::{ANSWER_WITHIN, Follower};
pub use self::hedge::Answer;
use self::hedge::Attempt;
pub use self::priority::Priority;
use crate::config::Config;
use crate::error::{Error, Result};
use crate::graph::Id;
use crate::hedging::{Budget, Counts, Versions};

/// A plain read that takes this long is tried at another follower, if there is one.
const READ_PATIENCE: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const PROBE_EVERY: Duration = Duration::from_millis(500);
const DISCOVER_EVERY: Duration = Duration::from_secs(5);

/// Where a command is best sent: to the follower named first, if any, and then by the id's weights.
#[derive(Clone, Copy)]
pub struct Aim {
    pub id: Id,
    pub first: Option<usize>,
    pub priority: Priority,
    /// How many items it reads. A command with none is never hedged.
    pub items: usize,
}

impl From<Id> for Aim {
    fn from(id: Id) -> Aim {
        Aim { id, first: None, priority: Priority::None, items: 0 }
    }
}

pub struct Pool {
    region: RwLock<Arc<Region>>,
    seeds: Vec<Dialer>,
    retry_for: Duration,
    spreads_hot_ids: bool,
    /// If reads gather, the moment from which their departures are counted.
    timetable: Option<Instant>,
    /// Each batch in flight holds a clone.
    batches: Arc<()>,
    reads: Mutex<Reads>,
    read_began: Arc<Notify>,
}

/// What the client remembers of its reads.
#[derive(Default)]
pub struct Reads {
    pub budget: Budget,
    pub versions: Versions,
    pub counts: Counts,
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.read_began.notify_one();
    }
}

/// The last error, and whether any attempt was left without an outcome.
pub struct Failure {
    pub error: Error,
    pub in_doubt: bool,
}

impl Pool {
    pub async fn connect(config: Config) -> Result<Arc<Pool>> {
        let seeds = config.seeds.iter().map(|seed| Dialer::new(seed, &config)).collect::<Result<Vec<_>>>()?;
        let region = RwLock::new(ask_seeds(&seeds, &[]).await?);
        let timetable = config.gather_reads.then(Instant::now);
        let pool = Arc::new(Pool {
            region,
            seeds,
            retry_for: config.retry_for,
            spreads_hot_ids: config.spread_hot_ids,
            timetable,
            batches: Arc::default(),
            reads: Mutex::default(),
            read_began: Arc::default(),
        });
        tokio::spawn(watch::watch(Arc::downgrade(&pool), pool.read_began.clone()));
        tokio::spawn(every(PROBE_EVERY, Arc::downgrade(&pool), Pool::probe));
        tokio::spawn(every(DISCOVER_EVERY, Arc::downgrade(&pool), Pool::rediscover));
        Ok(pool)
    }

    /// Gives the follower to ask first about each id of one batch, and the same each time for one id.
    pub fn router(&self) -> impl FnMut(Id) -> usize + use<> {
        let (region, lot, mut chosen) = (self.region(), rand::random::<u32>() as usize, HashMap::new());
        let spreads = self.spreads_hot_ids;
        move |id| {
            let first = || if spreads { region.routes.for_read(id, lot) } else { region.routes.owner(id) };
            let choose = || region.choose(Aim { first: Some(first()), ..id.into() }, &[]);
            *chosen.entry(id).or_insert_with(choose)
        }
    }

    /// Counts a batch as in flight until the result is dropped. If many are, it waits until the next packet is due, since
    /// commands that are sent together on a connection share a packet.
    pub async fn gather(&self) -> Arc<()> {
        let batch = self.batches.clone();
        let period = self.region().routes.gather_for(Arc::strong_count(&batch) - 1).as_micros();
        if let Some(began) = self.timetable.filter(|_| period > 0) {
            let next_packet = (began.elapsed().as_micros() / period + 1) * period;
            sleep_until(began + Duration::from_micros(next_packet as u64)).await;
        }
        batch
    }

    pub fn reads(&self) -> MutexGuard<'_, Reads> {
        self.reads.lock().expect("nothing panics while holding it")
    }

    pub fn is_hot(&self, id: Id) -> bool {
        self.region().routes.is_hot(id)
    }

    /// The place of the follower with that number, if it is still in the region.
    pub fn place_of(&self, number: u16) -> Option<usize> {
        self.region().followers.iter().position(|follower| follower.number() == number)
    }

    /// Tries until there is an answer, an error that will not pass, or no more time.
    pub async fn send(&self, lane: Lane, aim: Aim, command: &Cmd) -> std::result::Result<Answer, Failure> {
        let (deadline, mut pause) = (Instant::now() + self.retry_for, FIRST_PAUSE);
        let (mut tried, mut in_doubt) = (Vec::new(), false);
        loop {
            let region = self.region();
            let (followers, chosen) = (&region.followers, region.choose(aim, &tried));
            tried.push(chosen);
            let has_alternative =
                (0..followers.len()).any(|at| !tried.contains(&at) && !followers[at].is_suspect());
            let patience = if lane == Lane::Reads && has_alternative { READ_PATIENCE } else { ANSWER_WITHIN };
            let attempt = Attempt { pool: self, region: &region, lane, aim, command, patience };
            let error = match attempt.send_to(chosen).await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            in_doubt |= matches!(error, Error::Unknown { .. });
            let others_have_room = || has_alternative && !region.has_others_shedding(chosen);
            let accepts_refusal =
                matches!(error, Error::Overloaded(_)) && !aim.priority.allows_retry(others_have_room);
            if accepts_refusal || !error.is_transient() || Instant::now() >= deadline {
                return Err(Failure { error, in_doubt });
            }
            if !has_alternative {
                tried.clear();
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// For a command that is harmless to repeat, so that an attempt with no outcome does not matter.
    pub async fn ask(&self, lane: Lane, aim: Aim, command: &Cmd) -> Result<Answer> {
        self.send(lane, aim, command).await.map_err(|failure| harmless(failure.error))
    }

    fn region(&self) -> Arc<Region> {
        self.region.read().expect("nothing panics while holding it").clone()
    }

    async fn probe(self: Arc<Pool>) {
        let region = self.region();
        join_all(
            region.followers.iter().filter(|follower| follower.is_suspect()).map(|follower| follower.probe()),
        )
        .await;
    }

    async fn rediscover(self: Arc<Pool>) {
        let region = self.region();
        let (known, any) = (&region.followers, region.choose(rand::random::<Id>().into(), &[]));
        let found = match discover(&known[any], known).await {
            Ok(found) => Ok(found),
            Err(_) => ask_seeds(&self.seeds, known).await,
        };
        if let Ok(found) = found {
            *self.region.write().expect("nothing panics while holding it") = found;
        }
    }
}

impl Region {
    fn has_others_shedding(&self, except: usize) -> bool {
        self.followers
            .iter()
            .enumerate()
            .any(|(at, follower)| at != except && follower.activity.is_shedding())
    }

    fn choose(&self, aim: Aim, tried: &[usize]) -> usize {
        let fitness = |at: usize| {
            let follower = &self.followers[at];
            (!follower.is_suspect(), !tried.contains(&at), !follower.activity.is_avoided())
        };
        let first = aim.first.filter(|&at| at < self.followers.len() && fitness(at) == (true, true, true));
        let best =
            || (0..self.followers.len()).max_by_key(|&at| (fitness(at), self.routes.weight(at, aim.id)));
        first.or_else(best).expect("there is always a follower")
    }
}

async fn ask_seeds(seeds: &[Dialer], known: &[Arc<Follower>]) -> Result<Arc<Region>> {
    let mut last = Error::Invalid("no follower's address was given".into());
    for seed in seeds {
        match discover(&Follower::new(String::new(), seed.clone()), known).await {
            Ok(region) => return Ok(region),
            Err(error) => last = harmless(error),
        }
    }
    Err(last)
}

fn harmless(error: Error) -> Error {
    match error {
        Error::Unknown { reason, .. } => Error::Unavailable(reason),
        other => other,
    }
}

/// Ends once the pool is dropped.
async fn every<F: Future<Output = ()>>(period: Duration, pool: Weak<Pool>, task: fn(Arc<Pool>) -> F) {
    loop {
        sleep(period).await;
        let Some(pool) = pool.upgrade() else { return };
        task(pool).await;
    }
}
