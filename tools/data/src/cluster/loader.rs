//! Writes many rows at once, and those that name the same thing in the order given.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Instant;

use liana_client::{Client, Id, Sequence, Window};
use tokio::task::JoinSet;

use crate::row::Row;

const MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, clap::Args)]
pub struct InFlight {
    /// The most writes that may be unanswered. Fewer is gentler on a cluster that is in use
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    in_flight: u32,
}

/// An object, or a link in either direction, since one may be the other's inverse.
type Name = (Id, Option<Id>);

/// A row with its type, and the caller's note of where it came from.
type Write<T> = (String, Row, T);
/// The note, and whether the row was new to the cluster.
pub type Outcome<T> = (T, liana_client::Result<bool>);

pub struct Loader<T> {
    client: Client,
    window: Window,
    most: usize,
    keeps_types: bool,
    /// Each gives its name, its size and its place in the window.
    sent: JoinSet<(Name, usize, Sequence, Outcome<T>)>,
    /// For each name that has a write on its way, those that wait for it. Other names do not wait: many
    /// files give a link and its inverse on lines side by side.
    behind: HashMap<Name, VecDeque<Write<T>>>,
    /// Both count the sent and the waiting.
    rows: usize,
    bytes: usize,
}

impl<T: Send + 'static> Loader<T> {
    pub fn new(client: &Client, limit: InFlight) -> Self {
        let (client, most) = (client.clone(), limit.in_flight as usize);
        let window = Window::new(Instant::now());
        let (sent, behind) = (JoinSet::new(), HashMap::new());
        Loader { client, window, most, keeps_types: false, sent, behind, rows: 0, bytes: 0 }
    }

    /// Whether a row that would replace an object of another type fails with a conflict.
    pub fn keeping_types(self, keeps_types: bool) -> Self {
        Loader { keeps_types, ..self }
    }

    /// No row may be pushed until this gives `None`.
    pub async fn make_room(&mut self) -> Option<Outcome<T>> {
        let is_full =
            self.window.room(Instant::now()) == 0 || self.rows >= self.most || self.bytes >= MAX_BYTES;
        if is_full { self.next().await } else { None }
    }

    pub fn push(&mut self, kind: String, row: Row, note: T) {
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + row.data().len());
        match self.behind.entry(name(&row)) {
            Entry::Occupied(waiting) => waiting.into_mut().push_back((kind, row, note)),
            Entry::Vacant(free) => {
                free.insert(VecDeque::new());
                self.send((kind, row, note));
            }
        }
    }

    /// `None` once every row has been answered.
    pub async fn next(&mut self) -> Option<Outcome<T>> {
        let (name, bytes, sequence, outcome) = self.sent.join_next().await?.expect("a write does not panic");
        (self.rows, self.bytes) = (self.rows - 1, self.bytes - bytes);
        self.window.note_answered(sequence, outcome.1.is_ok(), Instant::now());
        match self.behind.get_mut(&name).and_then(VecDeque::pop_front) {
            Some(write) => self.send(write),
            None => _ = self.behind.remove(&name),
        }
        Some(outcome)
    }

    fn send(&mut self, (kind, row, note): Write<T>) {
        let (client, name, bytes) = (self.client.clone(), name(&row), row.data().len());
        let (sequence, keeps_types) = (self.window.note_sent(Instant::now()), self.keeps_types);
        self.sent.spawn(async move {
            (name, bytes, sequence, (note, write(&client, &kind, row, keeps_types).await))
        });
    }
}

fn name(row: &Row) -> Name {
    match *row {
        Row::Object { id, .. } => (id, None),
        Row::Link { id1, id2, .. } => (id1.min(id2), Some(id1.max(id2))),
    }
}

async fn write(client: &Client, kind: &str, row: Row, keeps_types: bool) -> liana_client::Result<bool> {
    let written = match row {
        Row::Object { id, data } if keeps_types => client.put_object_keeping_type(id, kind, data).await,
        Row::Object { id, data } => client.put_object(id, kind, data).await,
        Row::Link { id1, id2, time, data } => {
            time.into_iter()
                .fold(client.add_link(id1, kind, id2).data(data), |add, time| add.time(time))
                .await
        }
    };
    written.map(|written| written.result)
}
