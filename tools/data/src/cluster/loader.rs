//! Writes many rows concurrently, while keeping the writes to the same object or link in their given order.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use liana_client::{Client, Error, Id, Sequence, Version, Window, item};
use liana_model::command::link_digest;
use tokio::task::JoinSet;

use super::ConditionArgs;
use crate::row::Row;

const MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, clap::Args)]
pub struct InFlightArgs {
    /// The maximum number of unanswered writes. Lower it to put less load on a cluster that is in use
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    in_flight: u32,
}

impl InFlightArgs {
    pub fn limit(self) -> usize {
        self.in_flight as usize
    }
}

/// What a row may replace.
#[derive(Clone, Copy)]
pub enum Overwrite {
    Anything,
    /// A row that would replace an object of another type fails with a conflict.
    SameType,
    /// As `SameType`, but a row whose object or link already exists is skipped.
    Nothing(ConditionArgs),
    /// As `SameType`, but only the object with this version. Any other is skipped.
    Version(Version),
}

/// Identifies what a row writes. A link and its reverse have the same key, since one may be the other's inverse.
type Key = (Id, Option<Id>);

/// A row's type, the row, what it may replace, and a tag by which the caller recognizes it, such as a line number.
type Write<T> = (String, Row, Overwrite, T);
/// A row's tag, and what has become of the row.
pub type Outcome<T> = (T, liana_client::Result<Effect>);

#[derive(Clone, Copy)]
pub enum Effect {
    Added,
    Replaced,
    Skipped,
}

/// The writes in flight, and the writes that wait for them.
pub struct Loader<T> {
    client: Client,
    /// Adapts the number of writes in flight to what the cluster can take.
    window: Window,
    max_rows: usize,
    /// Each task returns its row's key and size, its sequence number in the window, and its outcome.
    in_flight: JoinSet<(Key, usize, Sequence, Outcome<T>)>,
    /// For each key with a write in flight, the later writes to that key. Writes to other keys overtake them, which
    /// matters because many files have a link and its inverse on adjacent lines.
    queued: HashMap<Key, VecDeque<Write<T>>>,
    /// The number and the size of the rows that are in flight or queued.
    rows: usize,
    bytes: usize,
}

impl<T: Send + 'static> Loader<T> {
    pub fn new(client: &Client, in_flight: InFlightArgs) -> Self {
        Loader {
            client: client.clone(),
            window: Window::new(Instant::now()),
            max_rows: in_flight.limit(),
            in_flight: JoinSet::new(),
            queued: HashMap::new(),
            rows: 0,
            bytes: 0,
        }
    }

    /// If the loader is full, waits for one outcome and returns it. Call this until it returns `None` before each
    /// `push`.
    pub async fn wait_if_full(&mut self) -> Option<Outcome<T>> {
        let is_full =
            self.window.room(Instant::now()) == 0 || self.rows >= self.max_rows || self.bytes >= MAX_BYTES;
        if is_full { self.next().await } else { None }
    }

    pub fn push(&mut self, kind: String, row: Row, overwrite: Overwrite, tag: T) {
        self.rows += 1;
        self.bytes += row.data().len();
        match self.queued.entry(key(&row)) {
            Entry::Occupied(waiting) => waiting.into_mut().push_back((kind, row, overwrite, tag)),
            Entry::Vacant(vacant) => {
                vacant.insert(VecDeque::new());
                self.send((kind, row, overwrite, tag));
            }
        }
    }

    /// Waits for the next outcome. Returns `None` once every row has been answered.
    pub async fn next(&mut self) -> Option<Outcome<T>> {
        let (key, bytes, sequence, outcome) =
            self.in_flight.join_next().await?.expect("a write does not panic");
        self.rows -= 1;
        self.bytes -= bytes;
        self.window.note_answered(sequence, outcome.1.is_ok(), Instant::now());
        let queue = self.queued.get_mut(&key).expect("every write in flight has a queue");
        match queue.pop_front() {
            Some(write) => self.send(write),
            None => _ = self.queued.remove(&key),
        }
        Some(outcome)
    }

    fn send(&mut self, (kind, row, overwrite, tag): Write<T>) {
        let client = self.client.clone();
        let key = key(&row);
        let bytes = row.data().len();
        let sequence = self.window.note_sent(Instant::now());
        self.in_flight
            .spawn(async move { (key, bytes, sequence, (tag, write(&client, &kind, row, overwrite).await)) });
    }
}

fn key(row: &Row) -> Key {
    match *row {
        Row::Object { id, .. } => (id, None),
        Row::Link { id1, id2, .. } => (id1.min(id2), Some(id1.max(id2))),
    }
}

async fn write(client: &Client, kind: &str, row: Row, overwrite: Overwrite) -> liana_client::Result<Effect> {
    let written = match row {
        Row::Object { id, data, ttl } => {
            let mut put = match overwrite {
                Overwrite::Anything => client.put_object(id, kind, data),
                Overwrite::SameType => client.put_object_keeping_type(id, kind, data),
                Overwrite::Nothing(_) => client.put_object(id, kind, data).if_version(0),
                Overwrite::Version(version) => {
                    client.put_object_keeping_type(id, kind, data).if_version(version)
                }
            };
            if let Some(ttl) = ttl {
                put = put.ttl(Duration::from_millis(ttl));
            }
            match put.await {
                Err(Error::Conflict(_)) if !matches!(overwrite, Overwrite::SameType) => {
                    return skip_unless_of_other_type(client, id, kind, overwrite).await;
                }
                outcome => outcome,
            }
        }
        Row::Link { id1, id2, time, data } => {
            let mut add = client.add_link(id1, kind, id2).data(data);
            if let Some(time) = time {
                add = add.time(time);
            }
            if let Overwrite::Nothing(conditions) = overwrite {
                // The condition is checked on one side, which a recovery may have lost while the named side is there.
                if client.read(item::link(id1, kind, id2)).fresh().await?.is_some() {
                    return Ok(Effect::Skipped);
                }
                if conditions.are_needed() {
                    add = add.if_link([link_digest(None); 2]);
                }
            }
            match add.await {
                Err(Error::Conflict(_)) => return Ok(Effect::Skipped),
                outcome => outcome,
            }
        }
    };
    written.map(|written| if written.result { Effect::Added } else { Effect::Replaced })
}

/// Follows a put that has not found the version that it asked for, or has found another type.
async fn skip_unless_of_other_type(
    client: &Client,
    id: Id,
    kind: &str,
    overwrite: Overwrite,
) -> liana_client::Result<Effect> {
    let is_written_since = |found| matches!(overwrite, Overwrite::Version(version) if version != found);
    match client.read(item::object(id)).fresh().await? {
        Some(object) if object.kind != kind && !is_written_since(object.version) => {
            Err(Error::Conflict(format!("the object's type is '{}'", object.kind)))
        }
        _ => Ok(Effect::Skipped),
    }
}
