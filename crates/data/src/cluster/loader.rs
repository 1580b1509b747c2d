//! Writes many rows at once, and those that name the same thing in the order given.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use liana_client::{Client, Id};
use tokio::task::JoinSet;

use crate::row::Row;

const MAX_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, clap::Args)]
pub struct Window {
    /// How many writes may be unanswered. More is faster across regions, and fewer is gentler
    #[arg(long, value_name = "N", default_value_t = 8192, value_parser = clap::value_parser!(u32).range(1..=100_000))]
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
    window: usize,
    sent: JoinSet<(Name, usize, Outcome<T>)>,
    /// For each name that has a write on its way, those that wait for it. Other names do not wait: many
    /// files give a link and its inverse on lines side by side.
    behind: HashMap<Name, VecDeque<Write<T>>>,
    /// Both count the sent and the waiting.
    rows: usize,
    bytes: usize,
}

impl<T: Send + 'static> Loader<T> {
    pub fn new(client: &Client, window: Window) -> Self {
        let (client, window) = (client.clone(), window.in_flight as usize);
        Loader { client, window, sent: JoinSet::new(), behind: HashMap::new(), rows: 0, bytes: 0 }
    }

    /// No row may be pushed until this gives `None`.
    pub async fn make_room(&mut self) -> Option<Outcome<T>> {
        if self.rows >= self.window || self.bytes >= MAX_BYTES { self.next().await } else { None }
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
        let (name, bytes, outcome) = self.sent.join_next().await?.expect("a write does not panic");
        (self.rows, self.bytes) = (self.rows - 1, self.bytes - bytes);
        match self.behind.get_mut(&name).and_then(VecDeque::pop_front) {
            Some(write) => self.send(write),
            None => _ = self.behind.remove(&name),
        }
        Some(outcome)
    }

    fn send(&mut self, (kind, row, note): Write<T>) {
        let client = self.client.clone();
        self.sent
            .spawn(async move { (name(&row), row.data().len(), (note, write(&client, &kind, row).await)) });
    }
}

fn name(row: &Row) -> Name {
    match *row {
        Row::Object { id, .. } => (id, None),
        Row::Link { id1, id2, .. } => (id1.min(id2), Some(id1.max(id2))),
    }
}

async fn write(client: &Client, kind: &str, row: Row) -> liana_client::Result<bool> {
    let written = match row {
        Row::Object { id, data } => client.put_object(id, kind, data).await,
        Row::Link { id1, id2, time, data } => {
            time.into_iter()
                .fold(client.add_link(id1, kind, id2).data(data), |add, time| add.time(time))
                .await
        }
    };
    written.map(|written| written.result)
}
