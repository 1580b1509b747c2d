//! The connection pool. It discovers the region's followers, chooses one for each command, and retries at another.
//!
//! Background tasks run until the pool is dropped. One fetches the list of followers again, two ping the followers that
//! have failed or that callers have given up on, and one runs the hedging monitor ([`watch`]).

mod activity;
mod dial;
mod discovery;
mod doubt;
mod follower;
mod hedge;
mod lease;
mod priority;
mod revocations;
mod stopwatch;
mod tickets;
mod timeout_option;
pub mod timeouts;
mod unanswered;
mod watch;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use redis::Cmd;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::dial::Command;
use self::dial::Dialer;
pub use self::discovery::{Directory, Listed, check_region, info_field};
use self::discovery::{Region, discover};
pub use self::follower::ConnectionKind;
use self::follower::Follower;
pub use self::hedge::Answer;
use self::hedge::Attempt;
pub use self::priority::Priority;
pub use self::stopwatch::Stopwatch;
use self::timeout_option::TimeoutOption;
use self::timeouts::{
    ANSWER_WITHIN, DISCOVER_EVERY, INITIAL_BACKOFF, LAST_RETRY_WITHIN, MAX_BACKOFF, PROBE_EVERY, READ_TIMEOUT,
};
pub use self::unanswered::Unanswered;
use crate::config::{Config, PasswordOfCommand};
use crate::error::{Error, Result};
use crate::graph::Id;
use crate::hedging::{Budget, Counts, Versions};
use crate::reply::parse;
use crate::routing::Fitness;

/// A follower hangs up on a longer command, which would leave every write on the connection without an outcome.
const MAX_COMMAND_BYTES: usize = 16 << 20;

/// How a command is routed: to the follower `first` if that is given and healthy, and otherwise by the followers'
/// rendezvous-hashing weights for `id`.
#[derive(Clone, Copy)]
pub struct Target {
    pub id: Id,
    pub first: Option<usize>,
    pub priority: Priority,
    /// How many items the command reads. A command that reads none is never hedged.
    pub items: usize,
    /// A read's `LOAD` option. No retry can succeed once a follower has named a later load.
    pub load: Option<u64>,
    /// When the caller stops waiting.
    pub deadline: Deadline,
    /// Whether the command is a read, a write or a block, to which the deadline can be passed on.
    pub takes_timeout: bool,
}

pub type Deadline = Option<Instant>;

/// Whichever of the two comes first.
pub fn earlier(one: Deadline, other: Deadline) -> Deadline {
    one.into_iter().chain(other).min()
}

impl Target {
    pub fn by(id: Id, deadline: Deadline) -> Target {
        Target { deadline, ..id.into() }
    }

    pub fn of_write(id: Id, deadline: Deadline) -> Target {
        Target { deadline, takes_timeout: true, ..id.into() }
    }
}

impl From<Id> for Target {
    fn from(id: Id) -> Target {
        Target {
            id,
            first: None,
            priority: Priority::None,
            items: 0,
            load: None,
            deadline: None,
            takes_timeout: false,
        }
    }
}

/// The state that all clones of a client share.
pub struct Pool {
    region: RwLock<Arc<Region>>,
    seeds: Vec<Dialer>,
    retry_for: Duration,
    password_of_command: PasswordOfCommand,
    /// Chooses this client's follower among those of a hot id. To alternate would cost many retries, since one of them
    /// is nearly always slightly behind. `None` turns spreading off.
    spread_seed: Option<usize>,
    /// *Gathering* delays reads to the end of a short period, so that they share packets. The periods are counted from
    /// this time. `None` turns gathering off.
    gathering_origin: Option<Instant>,
    /// Each batch in flight holds a clone, so the reference count is the number of batches plus one.
    batches: Arc<()>,
    reads: Mutex<Reads>,
    /// The number of the follower that answered the last [`call`](Pool::call).
    last_called: Mutex<Option<u64>>,
    read_began: Arc<Notify>,
    timeout_option: TimeoutOption,
}

/// What the client remembers of its reads.
#[derive(Default)]
pub struct Reads {
    pub budget: Budget,
    pub versions: Versions,
    pub counts: Counts,
    /// The number of the last bulk load, as far as the client knows.
    pub load: u64,
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.read_began.notify_one();
    }
}

/// Keeps a region's [`Directory`] up to date, for a program that has connections of its own to the followers.
#[derive(Clone)]
pub struct Discovery(Arc<Pool>);

impl Discovery {
    /// Asks the first seed that answers.
    pub async fn start(config: Config) -> Result<Discovery> {
        Pool::connect(config).await.map(Discovery)
    }

    /// The latest directory.
    pub fn directory(&self) -> Arc<Directory> {
        self.0.region().directory.clone()
    }

    /// Asks a follower for the names of the link types.
    pub async fn link_types(&self) -> Result<Vec<String>> {
        let pairs: Vec<redis::Value> = parse(self.0.call(&redis::cmd("LINK.TYPES"), None).await?.reply)?;
        pairs.into_iter().map(|pair| parse(pair).map(|(name, _): (_, redis::Value)| name)).collect()
    }
}

/// The last attempt's error, and whether the outcome of any attempt is unknown.
pub struct Failure {
    pub error: Error,
    pub has_unknown_attempt: bool,
}

impl Pool {
    pub async fn connect(config: Config) -> Result<Arc<Pool>> {
        let seeds = Dialer::for_seeds(&config)?;
        let region = RwLock::new(ask_seeds(&seeds, None).await?);
        let gathering_origin = if config.gather_reads { Some(Instant::now()) } else { None };
        let pool = Arc::new(Pool {
            region,
            seeds,
            retry_for: config.retry_for,
            password_of_command: config.password_of_command,
            spread_seed: config.spread_hot_ids.then(|| rand::random::<u32>() as usize),
            gathering_origin,
            batches: Arc::default(),
            reads: Mutex::default(),
            last_called: Mutex::default(),
            read_began: Arc::default(),
            timeout_option: TimeoutOption::default(),
        });
        tokio::spawn(watch::watch(Arc::downgrade(&pool), pool.read_began.clone()));
        tokio::spawn(run_periodically(PROBE_EVERY, Arc::downgrade(&pool), Pool::probe));
        tokio::spawn(run_periodically(PROBE_EVERY, Arc::downgrade(&pool), Pool::probe_left_connections));
        tokio::spawn(run_periodically(DISCOVER_EVERY, Arc::downgrade(&pool), Pool::rediscover));
        Ok(pool)
    }

    /// Returns a function that chooses the follower for each id of one batch. It always gives one id the same
    /// follower.
    pub fn router(&self) -> impl FnMut(Id) -> usize + use<> {
        let region = self.region();
        let mut chosen = HashMap::new();
        let seed = self.spread_seed;
        move |id| {
            let first =
                || seed.map_or_else(|| region.routes.owner(id), |seed| region.routes.for_read(id, seed));
            let choose = || region.choose(Target { first: Some(first()), ..id.into() }, &[]);
            *chosen.entry(id).or_insert_with(choose)
        }
    }

    /// Counts a batch as in flight until the result is dropped. If many batches are in flight, it first waits for the
    /// end of the current gathering period, so that their commands share packets.
    pub async fn gather(&self, deadline: Deadline) -> Arc<()> {
        let batch = self.batches.clone();
        let period = self.region().routes.gather_for(Arc::strong_count(&batch) - 1).as_micros();
        if let Some(began) = self.gathering_origin
            && period > 0
        {
            let next_packet = (began.elapsed().as_micros() / period + 1) * period;
            let next_packet = began + Duration::from_micros(next_packet as u64);
            // A read with little time left does not wait for others.
            if deadline.is_none_or(|deadline| deadline > next_packet + Duration::from_micros(period as u64)) {
                sleep_until(next_packet).await;
            }
        }
        batch
    }

    pub fn reads(&self) -> MutexGuard<'_, Reads> {
        self.reads.lock().expect("nothing panics while holding it")
    }

    /// The `LOAD` option for a batch of reads, if the cluster can have bulk loads.
    pub fn load(&self) -> Option<u64> {
        self.region().directory.knows_loads.then(|| self.reads().load)
    }

    /// The index of the follower with that number, if it is still in the region.
    pub fn index_of(&self, number: u64) -> Option<usize> {
        self.region().followers.iter().position(|follower| follower.has_number(number))
    }

    /// Retries a command until it gets an answer or a permanent error, or until the time for retries is up.
    pub async fn send(
        &self,
        connection_kind: ConnectionKind,
        target: Target,
        command: Command<'_>,
    ) -> std::result::Result<Answer, Failure> {
        self.send_in(None, connection_kind, target, command).await
    }

    /// Sends a write or a block, once the earlier ones of its session have been answered.
    pub async fn send_write(
        &self,
        session: Option<&Unanswered>,
        target: Target,
        command: Command<'_>,
    ) -> std::result::Result<Answer, Failure> {
        if let Some(earlier) = session {
            earlier
                .wait(target.deadline)
                .await
                .map_err(|error| Failure { error, has_unknown_attempt: false })?;
        }
        self.send_in(session, ConnectionKind::Writes, target, command).await
    }

    async fn send_in(
        &self,
        session: Option<&Unanswered>,
        connection_kind: ConnectionKind,
        target: Target,
        command: Command<'_>,
    ) -> std::result::Result<Answer, Failure> {
        if command.size() > MAX_COMMAND_BYTES {
            let error = Error::Invalid("the command is over 16 MiB".into());
            return Err(Failure { error, has_unknown_attempt: false });
        }
        let last_retry = Instant::now() + self.retry_for;
        let began = Stopwatch::start();
        let mut backoff = INITIAL_BACKOFF;
        let mut tried = Vec::new();
        let mut has_unknown_attempt = false;
        loop {
            let region = self.region();
            let followers = &region.followers;
            let chosen = region.choose(target, &tried);
            tried.push(chosen);
            let has_alternative =
                (0..followers.len()).any(|at| !tried.contains(&at) && !followers[at].is_suspect());
            let timeout = if connection_kind == ConnectionKind::Reads && has_alternative {
                READ_TIMEOUT
            } else {
                ANSWER_WITHIN
            };
            let attempt =
                Attempt { pool: self, region: &region, connection_kind, target, command, timeout, session };
            let outcome = match target.deadline.filter(|_| target.takes_timeout) {
                None => attempt.send_to(chosen).await,
                // Boxing keeps the future of every read small.
                Some(deadline) => Box::pin(self.timeout_option.send(attempt, chosen, deadline)).await,
            };
            let error = match outcome {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            has_unknown_attempt |= matches!(error, Error::Unknown { .. });
            let others_have_room = || has_alternative && !region.has_others_shedding(chosen);
            let accepts_refusal =
                matches!(error, Error::Overloaded(_)) && !target.priority.allows_retry(others_have_room);
            let is_final = !error.is_transient()
                || matches!(error, Error::TimedOut(_))
                || (target.load.is_some() && error.named_load() > target.load);
            let now = Instant::now();
            if !is_final && target.deadline.is_some_and(|deadline| now >= deadline) {
                return Err(Failure { error: timed_out(error), has_unknown_attempt });
            }
            if accepts_refusal || is_final || now >= last_retry {
                return Err(Failure { error, has_unknown_attempt });
            }
            if !has_alternative {
                tried.clear();
            }
            let next_attempt = now + backoff.mul_f64(rand::random_range(0.5..1.0));
            if let Some(deadline) = target.deadline.filter(|&deadline| deadline <= next_attempt) {
                sleep_until(deadline).await;
                return Err(Failure { error: timed_out(error), has_unknown_attempt });
            }
            sleep_until(next_attempt).await;
            if began.elapsed() > LAST_RETRY_WITHIN {
                return Err(Failure { error, has_unknown_attempt });
            }
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Like [`Pool::send`], for an idempotent command, where an attempt with an unknown outcome does not matter.
    pub async fn send_idempotent(
        &self,
        connection_kind: ConnectionKind,
        target: Target,
        command: &Cmd,
    ) -> Result<Answer> {
        self.send(connection_kind, target, command.into())
            .await
            .map_err(|failure| unknown_to_unavailable(failure.error))
    }

    /// Sends an idempotent command to the follower that answered the last one, so that a follower which is cut off is
    /// not asked again and again.
    pub async fn call(&self, command: &Cmd, deadline: Deadline) -> Result<Answer> {
        self.call_signing(command, command, deadline).await
    }

    /// The same, with the password that `signed` takes.
    pub async fn call_signing(&self, command: &Cmd, signed: &Cmd, deadline: Deadline) -> Result<Answer> {
        let last_called = || self.last_called.lock().expect("nothing panics while holding it");
        let first = last_called().and_then(|number| self.index_of(number));
        let with_login = (self.password_of_command)(signed)
            .map(|password| redis::pipe().cmd("AUTH").arg(password).add_command(command.clone()).clone());
        let command = with_login.as_ref().map_or(command.into(), Command::Block);
        let sent = self.send(ConnectionKind::Writes, Target { first, deadline, ..0.into() }, command).await;
        let answer = sent.map_err(|failure| unknown_to_unavailable(failure.error))?;
        *last_called() = Some(answer.follower);
        Ok(answer)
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

    async fn probe_left_connections(self: Arc<Pool>) {
        join_all(self.region().followers.iter().map(|follower| follower.probe_left_connections())).await;
    }

    async fn rediscover(self: Arc<Pool>) {
        let region = self.region();
        let any = region.choose(rand::random::<Id>().into(), &[]);
        let found = match discover(&region.followers[any], Some(&region)).await {
            Ok(found) => Ok(found),
            Err(_) => ask_seeds(&self.seeds, Some(&region)).await,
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

    fn choose(&self, target: Target, tried: &[usize]) -> usize {
        self.routes.choose(target.id, target.first, |at| Fitness {
            is_trusted: !self.followers[at].is_suspect(),
            is_untried: !tried.contains(&at),
            is_prompt: !self.followers[at].activity.is_avoided(),
        })
    }
}

async fn ask_seeds(seeds: &[Dialer], known: Option<&Region>) -> Result<Arc<Region>> {
    let mut last = Error::Invalid("no follower's address was given".into());
    for seed in seeds {
        match discover(&Follower::new(String::new(), seed.clone()), known).await {
            Ok(region) => return Ok(region),
            Err(error) => last = unknown_to_unavailable(error),
        }
    }
    Err(last)
}

fn timed_out(last: Error) -> Error {
    Error::TimedOut(format!("the deadline has passed; last: {}", unknown_to_unavailable(last)))
}

fn unknown_to_unavailable(error: Error) -> Error {
    match error {
        Error::Unknown { reason, .. } => Error::Unavailable(reason),
        other => other,
    }
}

/// Runs `task` periodically until the pool is dropped.
async fn run_periodically<F: Future<Output = ()>>(
    period: Duration,
    pool: Weak<Pool>,
    task: fn(Arc<Pool>) -> F,
) {
    loop {
        sleep(period).await;
        let Some(pool) = pool.upgrade() else { return };
        task(pool).await;
    }
}
