//! Consumers of the change feed. Each reads all shards with `XREAD`, and moves to another follower after any failure,
//! and also every few seconds, with nothing but its positions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::commands::args;
use super::payload::{self, OBJECT_TYPE};
use super::recorder::Recorder;
use super::replies::fields;
use super::request::shard_count;
use super::resp::Value::{self, Nil, Text};
use super::socket::Socket;
use crate::history::{
    BODY, Consumer, ConsumerEnding, FailureCode, FeedEntry, Item, Link, LinkType, MERGED, Micros,
};

/// Each consumer's `COUNT`. The small one often ends a reply between two changes of one version.
const COUNTS: [u64; 2] = [10_000, 50];
const BLOCK_MS: u64 = 500;
const PAUSE: Duration = Duration::from_millis(10);
const STAY_AT_FOLLOWER: Duration = Duration::from_secs(3);
/// With no fault, every follower has every change after this long.
const CONVERGENCE_TIME: Duration = Duration::from_secs(1);
const CATCH_UP_LIMIT: Duration = Duration::from_secs(30);

/// A version and a sequence number.
pub type Position = (u64, u64);

/// The running consumers.
pub struct Consumers {
    tasks: JoinSet<Consumer>,
    is_finishing: Arc<AtomicBool>,
}

struct Reader {
    recorder: Arc<Recorder>,
    count: u64,
    /// For each shard, the id of the last entry received.
    positions: Vec<Position>,
    follower: usize,
    /// The connection, and the time at which to leave it.
    connection: Option<(Socket, Instant)>,
    entries: Vec<FeedEntry>,
}

impl Consumers {
    /// Starts the consumers at the present end of every feed.
    pub async fn start(recorder: &Arc<Recorder>, address: &str) -> anyhow::Result<Consumers> {
        let mut socket = Socket::open(address).await?;
        let shards = shard_count(&mut socket).await?;
        let positions = ends(&mut socket, shards).await?;
        let mut consumers = Consumers { tasks: JoinSet::new(), is_finishing: Arc::default() };
        for (index, count) in COUNTS.into_iter().enumerate() {
            let reader = Reader {
                recorder: recorder.clone(),
                count,
                positions: positions.clone(),
                follower: index * recorder.followers.len() / COUNTS.len(),
                connection: None,
                entries: Vec::new(),
            };
            consumers.tasks.spawn(reader.run(consumers.is_finishing.clone()));
        }
        Ok(consumers)
    }

    /// Lets the consumers reach the end of every feed, and returns what they have received.
    pub async fn finish(self) -> Vec<Consumer> {
        sleep(CONVERGENCE_TIME).await;
        self.is_finishing.store(true, Ordering::Relaxed);
        self.tasks.join_all().await
    }
}

impl Reader {
    async fn run(mut self, is_finishing: Arc<AtomicBool>) -> Consumer {
        let ending = self.read_to_end(&is_finishing).await.err().unwrap_or(ConsumerEnding::Complete);
        Consumer { entries: self.entries, ending }
    }

    async fn read_to_end(&mut self, is_finishing: &AtomicBool) -> Result<(), ConsumerEnding> {
        while !is_finishing.load(Ordering::Relaxed) {
            self.read_once().await?;
        }
        let deadline = Instant::now() + CATCH_UP_LIMIT;
        let mut known_ends: Option<Vec<Position>> = None;
        while Instant::now() < deadline {
            if known_ends.is_none()
                && let Some((socket, _)) = &mut self.connection
            {
                known_ends = ends(socket, self.positions.len()).await.ok();
                // After an error, replies may be left in the socket.
                self.connection = None;
            }
            let has_reached =
                |ends: &Vec<Position>| ends.iter().zip(&self.positions).all(|(end, at)| end <= at);
            if known_ends.as_ref().is_some_and(has_reached) {
                return Ok(());
            }
            self.read_once().await?;
        }
        Err(ConsumerEnding::Failed(format!("it did not reach the end of the feed in {CATCH_UP_LIMIT:?}")))
    }

    /// Sends one `XREAD`. A failure that a fault may cause only drops the connection.
    async fn read_once(&mut self) -> Result<(), ConsumerEnding> {
        let Some((mut socket, leave_at)) = self.take_connection().await else {
            sleep(PAUSE).await;
            return Ok(());
        };
        let mut command = args!["XREAD", "COUNT", self.count, "BLOCK", BLOCK_MS, "STREAMS"];
        command.extend((0..self.positions.len()).map(|shard| format!("changes:{shard}")));
        command.extend(self.positions.iter().map(|(version, sequence)| format!("{version}-{sequence}")));
        socket.send(&[command]).await;
        match socket.receive().await {
            Err(failure) if failure.code == FailureCode::Malformed => {
                return Err(ConsumerEnding::Failed(failure.text));
            }
            Ok(Value::Error(text)) if text.starts_with("TRIMMED ") => {
                return Err(ConsumerEnding::Trimmed(text));
            }
            Ok(Value::Error(text)) if text.starts_with("UNAVAILABLE ") || text.starts_with("OVERLOADED ") => {
            }
            Err(_) => {}
            Ok(reply) => {
                if self.take_reply(&reply).is_none() {
                    let reply: String = format!("{reply:?}").chars().take(300).collect();
                    return Err(ConsumerEnding::Failed(format!("it got the malformed reply {reply}")));
                }
                self.connection = Some((socket, leave_at));
                // A full page means a backlog, which is read without a pause.
                if fields(&reply).iter().any(|stream| fields(&fields(stream)[1]).len() as u64 == self.count) {
                    return Ok(());
                }
            }
        }
        sleep(PAUSE).await;
        Ok(())
    }

    /// Returns the present connection if it is still wanted, and otherwise connects to the next follower.
    async fn take_connection(&mut self) -> Option<(Socket, Instant)> {
        if let Some((socket, leave_at)) = self.connection.take()
            && Instant::now() < leave_at
        {
            return Some((socket, leave_at));
        }
        self.follower = (self.follower + 1) % self.recorder.followers.len();
        let address = self.recorder.followers[self.follower].client_address.as_ref()?;
        Some((Socket::open(address).await.ok()?, Instant::now() + STAY_AT_FOLLOWER))
    }

    /// Returns `None` if the reply is malformed.
    fn take_reply(&mut self, reply: &Value) -> Option<()> {
        if *reply != Nil && fields(reply).is_empty() {
            return None;
        }
        let received = self.recorder.clock.now();
        for stream in fields(reply) {
            let [Text(name), entries] = fields(stream) else { return None };
            let shard: usize = name.strip_prefix("changes:")?.parse().ok()?;
            for entry in fields(entries) {
                let [Text(id), change] = fields(entry) else { return None };
                let position = parse_position(id)?;
                *self.positions.get_mut(shard)? = position;
                self.entries.extend(parse_entry(shard as u64, position, change, received)?);
            }
        }
        Some(())
    }
}

/// The position at the end of each shard's feed.
pub async fn ends(socket: &mut Socket, shards: usize) -> anyhow::Result<Vec<Position>> {
    let commands: Vec<_> =
        (0..shards).map(|shard| args!["XINFO", "STREAM", format!("changes:{shard}")]).collect();
    socket.send(&commands).await;
    let mut ends = Vec::new();
    for _ in 0..shards {
        let reply = socket.receive().await;
        let end = reply.iter().flat_map(|info| fields(info).chunks(2)).find_map(|pair| match pair {
            [Text(name), Text(id)] if name == "last-generated-id" => parse_position(id),
            _ => None,
        });
        ends.push(end.with_context(|| format!("XINFO STREAM answered {reply:?}"))?);
    }
    Ok(ends)
}

pub fn parse_position(id: &str) -> Option<Position> {
    let (version, sequence) = id.split_once('-')?;
    Some((version.parse().ok()?, sequence.parse().ok()?))
}

/// Returns `None` if the entry is malformed, and `Some(None)` if it is another application's.
fn parse_entry(
    shard: u64,
    (version, sequence): Position,
    change: &Value,
    received: Micros,
) -> Option<Option<FeedEntry>> {
    let words =
        fields(change).iter().map(|word| if let Text(word) = word { Some(word.as_str()) } else { None });
    let words: Vec<&str> = words.collect::<Option<_>>()?;
    let ["op", op, "id", id, "type", kind, ref others @ ..] = words[..] else { return None };
    let id = id.parse().ok()?;
    let link_type = LinkType::ALL.into_iter().find(|link_type| link_type.name() == kind);
    let (item, values) = match (op, others, link_type) {
        ("put" | "del", ..) if kind != OBJECT_TYPE => return Some(None),
        ("link" | "unlink", _, None) => return Some(None),
        ("put", ["data", data], _) => (Item::Object(id), object_values(&payload::parse_object(data)?)),
        ("del", [], _) => (Item::Object(id), object_values(&[])),
        ("link", ["id2", id2, "time", time, "data", data], Some(kind)) => {
            let link = Link {
                id2: id2.parse().ok()?,
                time: time.parse().ok()?,
                write_id: payload::parse_link(data)?,
            };
            (Item::List(id, kind), vec![(link.id2, Some(link))])
        }
        ("unlink", ["id2", id2], Some(kind)) => (Item::List(id, kind), vec![(id2.parse().ok()?, None)]),
        _ => return None,
    };
    Some(Some(FeedEntry { shard, version, sequence, item, values, received }))
}

fn object_values(links: &[Link]) -> Vec<(u64, Option<Link>)> {
    [BODY, MERGED].map(|id2| (id2, links.iter().find(|link| link.id2 == id2).copied())).into()
}
