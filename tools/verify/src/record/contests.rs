//! The clients that send isolated blocks, in one [contest](liana_isolation) after another. Each has ids of its own, and an
//! audience with others.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use liana_isolation::{
    AUDIENCE_IDS, AUTHORS, Audience, Contender, Contest, History, Mix, Reply, Request, Words,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::commands::args;
use super::consumer::{Position, ends, parse_position};
use super::keys::Keys;
use super::purger::exchange;
use super::recorder::Recorder;
use super::replies::fields;
use super::request::shard_count;
use super::resp::Value::{self, Nil, Number, Text};
use super::socket::Socket;
use crate::history::ContestRecord;

const LENGTH: Duration = Duration::from_secs(10);
const CONTENDERS: usize = 8;
const ATOMIC_READERS: usize = 3;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// After the last fault, every write is decided and every purge finishes within this time.
const FINISH_WITHIN: Duration = Duration::from_secs(30);

type SharedContest = Arc<Mutex<Contest>>;
type SharedAudience = Arc<Mutex<Audience>>;
/// Each contest with its audience, and their clients.
type Held = (Vec<(SharedContest, SharedAudience)>, JoinSet<()>);

/// The running contests.
pub struct Contests {
    recorder: Arc<Recorder>,
    /// Where each shard's feed ended before the first.
    positions: Vec<Position>,
    task: tokio::task::JoinHandle<Held>,
}

impl Contests {
    /// Holds contests until the load ends. A client waits up to `longest_pause` between its requests.
    pub async fn start(
        recorder: &Arc<Recorder>,
        address: &str,
        keys: Keys,
        longest_pause: Duration,
    ) -> anyhow::Result<Contests> {
        let mut socket = Socket::open(address).await?;
        let shards = shard_count(&mut socket).await?;
        let positions = ends(&mut socket, shards).await?;
        let task = tokio::spawn(hold_contests(recorder.clone(), keys, longest_pause));
        Ok(Contests { recorder: recorder.clone(), positions, task })
    }

    /// Must follow the last fault. It returns no contest whose changes cannot be read, or in which no block was isolated.
    pub async fn finish(mut self, address: &str) -> anyhow::Result<Vec<ContestRecord>> {
        let (contests, clients) = self.task.await?;
        let have_finished = timeout(FINISH_WITHIN, clients.join_all()).await.is_ok();
        let records = contests
            .iter()
            .map(|(contest, audience)| (lock(contest).history.clone(), lock(audience).findings.clone()));
        let (mut histories, findings): (Vec<_>, Vec<_>) = records
            .filter(|(history, findings)| history.summary().acknowledged > 0 || findings.answered > 0)
            .unzip();
        let (deadline, mut unexplained) =
            (Instant::now() + FINISH_WITHIN, Vec::from_iter(0..histories.len()));
        let mut is_read = false;
        while !unexplained.is_empty() && Instant::now() < deadline {
            sleep(Duration::from_secs(1)).await;
            is_read = read_feeds(address, &mut self.positions, &mut histories).await.is_some();
            // A purge or an expiry may still be on its way.
            unexplained.retain(|&it| !is_read || liana_isolation::check(&histories[it]).is_err());
        }
        if !is_read {
            return Ok(Vec::new());
        }
        let mut purgers = JoinSet::new();
        for (contest, _) in &contests {
            lock(contest).purge_all();
            purgers.spawn(contend(self.recorder.clone(), contest.clone(), 0, Duration::ZERO));
        }
        let is_free = have_finished && timeout(FINISH_WITHIN, purgers.join_all()).await.is_ok();
        Ok(histories
            .into_iter()
            .zip(findings)
            .map(|(history, findings)| ContestRecord { history, is_free, findings })
            .collect())
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn hold_contests(recorder: Arc<Recorder>, keys: Keys, pause: Duration) -> Held {
    let mut rng = StdRng::seed_from_u64(recorder.setup.seed);
    let (mut contests, mut clients) = (Vec::new(), JoinSet::new());
    while recorder.is_loading() {
        let ids =
            (0..rng.random_range(2..=liana_isolation::MAX_IDS)).map(|_| keys.unused_id(recorder.unique()));
        let mut contest = Contest::new(rng.random(), ids.collect(), Mix::Isolated);
        // No reply says in which format its shard was.
        contest.history.format_13_until = u64::MAX;
        let contest = Arc::new(Mutex::new(contest));
        for _ in 0..CONTENDERS {
            let follower = rng.random_range(0..recorder.followers.len());
            clients.spawn(contend(recorder.clone(), contest.clone(), follower, pause));
        }
        let ids = Vec::from_iter((0..AUDIENCE_IDS).map(|_| keys.unused_id(recorder.unique())));
        let audience = Arc::new(Mutex::new(Audience::new(rng.random(), &ids)));
        for client in 0..AUTHORS + ATOMIC_READERS {
            let follower = rng.random_range(0..recorder.followers.len());
            clients.spawn(attend(recorder.clone(), audience.clone(), client, follower, pause));
        }
        let end = Instant::now() + LENGTH;
        while recorder.is_loading() && Instant::now() < end {
            sleep(PAUSE_AFTER_ERROR).await;
        }
        lock(&contest).stop();
        lock(&audience).stop();
        contests.push((contest, audience));
    }
    (contests, clients)
}

/// One client, which uses the followers of that follower's region.
async fn contend(recorder: Arc<Recorder>, contest: SharedContest, follower: usize, longest_pause: Duration) {
    let region = &recorder.followers[follower].region;
    let addresses = addresses_near(&recorder, follower);
    let mut contender = Contender::new(recorder.setup.regions().partition_point(|it| *it < region.as_str()));
    let mut rng = StdRng::seed_from_u64(recorder.unique());
    loop {
        let address = addresses.choose(&mut rng).expect("the region has that follower");
        let (connection, mut socket) = (recorder.unique(), Socket::open(address).await.ok());
        while let Some(socket) = socket.as_mut().filter(|it| !it.has_failed() && !rng.random_ratio(1, 20)) {
            let now = Duration::from_micros(recorder.clock.now());
            let Some(Request { commands, ticket }) = lock(&contest).next(&mut contender, connection, now)
            else {
                return;
            };
            let replies = call(socket, &commands).await;
            lock(&contest).record(&mut contender, ticket, replies.as_deref());
            let is_refused = replies.iter().flatten().any(Reply::is_refusal);
            sleep(if is_refused { PAUSE_AFTER_ERROR } else { longest_pause.mul_f64(rng.random()) }).await;
        }
        if socket.is_none_or(|socket| socket.has_failed()) {
            // Its follower may be gone for good.
            if !recorder.is_loading() && lock(&contest).has_ended_for(&contender) {
                return;
            }
            sleep(PAUSE_AFTER_ERROR).await;
        }
    }
}

/// The same for a client of an audience.
async fn attend(
    recorder: Arc<Recorder>,
    audience: SharedAudience,
    client: usize,
    follower: usize,
    longest_pause: Duration,
) {
    let (addresses, mut rng) =
        (addresses_near(&recorder, follower), StdRng::seed_from_u64(recorder.unique()));
    let mut socket: Option<Socket> = None;
    loop {
        let Some(cue) = lock(&audience).next(client) else { return };
        if socket.as_ref().is_none_or(Socket::has_failed) || rng.random_ratio(1, 20) {
            socket =
                Socket::open(addresses.choose(&mut rng).expect("the region has that follower")).await.ok();
        }
        let replies = match &mut socket {
            Some(socket) => call(socket, &cue.commands).await,
            None => None,
        };
        let is_refused = replies.as_ref().is_none_or(|replies| replies.iter().any(Reply::is_refusal));
        lock(&audience).record(cue, replies.as_deref());
        sleep(if is_refused { PAUSE_AFTER_ERROR } else { longest_pause.mul_f64(rng.random()) }).await;
    }
}

fn addresses_near(recorder: &Recorder, follower: usize) -> Vec<&str> {
    let neighbours = recorder.followers.iter().filter(|it| it.region == recorder.followers[follower].region);
    neighbours.filter_map(|it| it.client_address.as_deref()).collect()
}

async fn call(socket: &mut Socket, commands: &[Words]) -> Option<Vec<Reply>> {
    socket.send(commands).await;
    let mut replies = Vec::new();
    for _ in commands {
        replies.push(socket.receive().await.ok().map(convert));
    }
    replies.into_iter().collect()
}

fn convert(value: Value) -> Reply {
    match value {
        Nil => Reply::Nil,
        Number(number) => Reply::Number(number),
        Text(text) => Reply::Text(text),
        Value::Error(text) => Reply::Error(text),
        Value::Array(parts) | Value::Push(parts) => Reply::Array(parts.into_iter().map(convert).collect()),
    }
}

/// Reads the feeds of the contests' shards up to their present ends.
async fn read_feeds(address: &str, positions: &mut [Position], histories: &mut [History]) -> Option<()> {
    let ids = histories.iter().flat_map(|history| &history.ids);
    let locate = Vec::from_iter(ids.map(|id| args!["LOCATE", id]));
    let places = exchange(address, &locate).await;
    let ends = ends(&mut Socket::open(address).await.ok()?, positions.len()).await.ok()?;
    let mut shards = BTreeMap::new();
    for place in (0..locate.len()).map(|it| places.get(it)) {
        let &[Number(shard), ..] = fields(place?) else { return None };
        shards.insert(shard as usize, *ends.get(shard as usize)?);
    }
    for (shard, end) in shards {
        while let position @ (version, sequence) = positions[shard]
            && position < end
        {
            let read = args!["XREAD", "STREAMS", format!("changes:{shard}"), format!("{version}-{sequence}")];
            let reply = exchange(address, &[read]).await.pop()?;
            for entry in fields(fields(fields(&reply).first()?).get(1)?) {
                let [Text(id), change] = fields(entry) else { return None };
                positions[shard] = parse_position(id)?;
                observe(histories, positions[shard].0, change)?;
            }
        }
    }
    Some(())
}

fn observe(histories: &mut [History], version: u64, change: &Value) -> Option<()> {
    let field = |name: &str| {
        fields(change).chunks(2).find_map(|pair| match pair {
            [Text(it), Text(value)] if it == name => Some(value.as_str()),
            _ => None,
        })
    };
    let number = |name| field(name)?.parse::<u64>().ok();
    let (id, link) = (number("id")?, field("type").zip(number("id2")));
    if let Some(history) = histories.iter_mut().find(|history| history.ids.contains(&id)) {
        let time = number("time").unwrap_or(0);
        history.observe(
            id,
            link,
            version,
            field("data").map(|it| liana_isolation::Value { time, data: it.into() }),
        );
    }
    Some(())
}
