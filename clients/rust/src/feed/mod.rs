//! Reads the change feeds of all shards as one sequence.
//!
//! The reader keeps a position for each shard, and names them all in one `XREAD`. The follower gives every shard a
//! share of the reply, so a busy shard cannot starve a quiet one. The reader hands out a reply's changes oldest first,
//! and moves a shard's position only as it hands out that shard's change. So the cursor is exact at any moment.
//! Positions mean the same at every follower, so failing over is only a matter of asking again.

mod change;
mod cursor;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use redis::{Cmd, FromRedisValue, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

pub use self::change::{Change, ChangeOp};
use self::change::{Entry, decode_streams, take_field};
use self::cursor::Position;
use crate::error::{Error, Result};
use crate::graph::Id;
use crate::pool::{ConnectionKind, Deadline, Pool, Target, info_field};
use crate::reply::parse;

const DEFAULT_PAGE_SIZE: usize = 1000;
/// The longest `BLOCK` time of one `XREAD`. A follower allows four seconds at most.
const LONGEST_BLOCK: Duration = Duration::from_secs(3);
/// A follower silently leaves out the shards that it cannot reach, so the reader switches to another follower after
/// this long.
const FOLLOWER_PERIOD: Duration = Duration::from_secs(30);
/// How many `XINFO` commands are in flight. With 64 unanswered, a follower would stop reading from the connection.
const INFO_WINDOW: usize = 32;

/// Where [`Client::changes`](crate::Client::changes) starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start<'a> {
    /// With the next change to be made.
    Now,
    /// With the oldest change that each shard still keeps.
    Oldest,
    /// With the first change ever made. Reading fails with [`Error::Trimmed`] if any change is no longer kept.
    Beginning,
    /// After a saved [`cursor`](Changes::cursor), which may come from any region, and from any of Liana's clients.
    Cursor(&'a str),
}

/// The endless sequence of all shards' committed changes.
///
/// No change is missing or repeated, and the changes of one object or list come in their order. The reader fails over
/// to other followers by itself. It can go on after a [transient](Error::is_transient) error, and cancelling a call
/// loses no change.
///
/// ```no_run
/// # async fn follow(client: liana_client::Client, saved: &mut String) -> liana_client::Result<()> {
/// let mut feed = client.changes(liana_client::Start::Cursor(saved)).await?;
/// loop {
///     let change = feed.next().await?;
///     println!("{} {} changed: {:?}", change.kind, change.id, change.op);
///     *saved = feed.cursor();
/// }
/// # }
/// ```
pub struct Changes {
    reader: Reader,
    fetched: VecDeque<Entry>,
    /// The one request that may be under way. A call that is dropped leaves it to the next call, since the follower
    /// cannot be told to drop it, and many of them would hold up the connection for writes.
    request: JoinSet<Result<Vec<Entry>>>,
}

/// All that a request for the next changes needs.
#[derive(Clone)]
struct Reader {
    pool: Arc<Pool>,
    cluster_id: String,
    /// The id of each shard's last change that has been handed out.
    positions: Vec<Position>,
    page_size: usize,
    first_route: Id,
    opened_at: Instant,
    /// Set only while the feed is being opened.
    deadline: Deadline,
}

impl Changes {
    pub(crate) async fn open(pool: Arc<Pool>, start: Start<'_>, deadline: Deadline) -> Result<Changes> {
        let mut feed = Reader {
            pool,
            cluster_id: String::new(),
            positions: Vec::new(),
            page_size: DEFAULT_PAGE_SIZE,
            first_route: rand::random::<u32>().into(),
            opened_at: Instant::now(),
            deadline,
        };
        let info: String = feed.ask(&redis::cmd("INFO")).await?;
        feed.cluster_id = info_field(&info, "cluster_id")?.into();
        let shards = info_field(&info, "shards")?.parse();
        let shards = shards.map_err(|_| Error::Protocol("INFO has no number of shards".into()))?;
        feed.positions = match start {
            Start::Cursor(text) => cursor::decode(text, &feed.cluster_id, shards)?,
            Start::Beginning => vec![Position::default(); shards],
            Start::Now | Start::Oldest => {
                let ends = stream::iter(0..shards).map(|shard| feed.find_end(shard, start == Start::Now));
                ends.buffered(INFO_WINDOW).try_collect().await?
            }
        };
        Ok(Changes {
            reader: Reader { deadline: None, ..feed },
            fetched: VecDeque::new(),
            request: JoinSet::new(),
        })
    }

    /// Fetches at most this many changes of each shard in one request. The default is 1,000.
    pub fn page_size(self, changes: usize) -> Changes {
        Changes { reader: Reader { page_size: changes.max(1), ..self.reader }, ..self }
    }

    /// The position after the last change that was returned. Save it once that change is dealt with. It has about 20
    /// characters for each shard, all from `a-z 0-9 _ - .`.
    pub fn cursor(&self) -> String {
        cursor::encode(&self.reader.positions, &self.reader.cluster_id)
    }

    /// Waits for the next change, however long that takes.
    pub async fn next(&mut self) -> Result<Change> {
        loop {
            match self.take() {
                Some(change) => return Ok(change),
                None => self.fetch(LONGEST_BLOCK).await?,
            }
        }
    }

    /// Returns the next changes, or none if none comes within about `timeout`.
    pub async fn poll(&mut self, timeout: Duration) -> Result<Vec<Change>> {
        let began = Instant::now();
        while self.fetched.is_empty() {
            self.fetch(timeout.saturating_sub(began.elapsed())).await?;
            if began.elapsed() >= timeout {
                break;
            }
        }
        Ok(std::iter::from_fn(|| self.take()).collect())
    }

    fn take(&mut self) -> Option<Change> {
        let Entry { shard, position, change } = self.fetched.pop_front()?;
        self.reader.positions[shard] = position;
        Some(change)
    }

    async fn fetch(&mut self, wait: Duration) -> Result<()> {
        let began = Instant::now();
        if !self.request.is_empty() {
            // An earlier call's request may block for longer than this call may, or may have ended long ago.
            let Ok(outcome) = timeout(wait, self.await_request()).await else { return Ok(()) };
            if outcome.is_err() || !self.fetched.is_empty() {
                return outcome;
            }
        }
        self.request.spawn(self.reader.clone().read(wait.saturating_sub(began.elapsed())));
        self.await_request().await
    }

    async fn await_request(&mut self) -> Result<()> {
        let Some(outcome) = self.request.join_next().await else { return Ok(()) };
        let stopped = |error| Error::Unavailable(format!("the request for changes has ended: {error}"));
        self.fetched = outcome.map_err(stopped)??.into();
        Ok(())
    }
}

impl Reader {
    async fn read(self, wait: Duration) -> Result<Vec<Entry>> {
        let reply = match self.ask(&self.read_command(wait, Some("STAMPED"))).await {
            // An older follower has no stamps.
            Err(Error::Invalid(_)) => self.ask(&self.read_command(wait, None)).await,
            reply => reply,
        };
        let mut entries = decode_streams(reply?, self.positions.len())?;
        // Another cluster at the same address refuses every position but the start, and may have more shards.
        if self.positions.iter().all(|&position| position == Position::default()) {
            let info: String = self.ask(&redis::cmd("INFO")).await?;
            if info_field(&info, "cluster_id")? != self.cluster_id {
                return Err(Error::Trimmed(
                    "the cluster has been replaced; start again from an export".into(),
                ));
            }
        }
        // Versions are close to the time, and rise within a shard. So sorting keeps each shard's order.
        entries.sort_by_key(|entry| entry.position);
        Ok(entries)
    }

    fn read_command(&self, wait: Duration, option: Option<&str>) -> Cmd {
        let mut command = redis::cmd("XREAD");
        command.arg(option).arg("COUNT").arg(self.page_size);
        if !wait.is_zero() {
            command.arg("BLOCK").arg(wait.min(LONGEST_BLOCK).as_micros().div_ceil(1000) as u64);
        }
        command.arg("STREAMS");
        for shard in 0..self.positions.len() {
            command.arg(stream_name(shard));
        }
        for position in &self.positions {
            command.arg(position.to_string());
        }
        command
    }

    /// Finds the newest or the oldest position of a shard. The `$` of `XREAD` would not do for the newest, since the
    /// reply tells nothing of the shards that stay quiet.
    async fn find_end(&self, shard: usize, wants_newest: bool) -> Result<Position> {
        let mut info: HashMap<String, Value> =
            self.ask(redis::cmd("XINFO").arg("STREAM").arg(stream_name(shard))).await?;
        let oldest: Position = take_field::<String>(&mut info, "max-deleted-entry-id")?.parse()?;
        let last: Position = take_field::<String>(&mut info, "last-generated-id")?.parse()?;
        let end = if wants_newest { last.max(oldest) } else { oldest };
        let mut command = redis::cmd("XINFO");
        match self.ask::<String>(command.arg("POSITION").arg(stream_name(shard)).arg(end.to_string())).await {
            Err(Error::Invalid(_)) => Ok(end),
            stamped => stamped?.parse(),
        }
    }

    async fn ask<T: FromRedisValue>(&self, command: &Cmd) -> Result<T> {
        let route = self.first_route + self.opened_at.elapsed().as_secs() / FOLLOWER_PERIOD.as_secs();
        parse(
            self.pool
                .send_idempotent(ConnectionKind::Writes, Target::by(route, self.deadline), command)
                .await?
                .reply,
        )
    }
}

const STREAM_PREFIX: &str = "changes:";

fn stream_name(shard: usize) -> String {
    format!("{STREAM_PREFIX}{shard}")
}
