//! Writes many rows at once, and those that name the same thing in the order given.

use std::collections::HashSet;

use liana_client::{Client, Id};
use tokio::task::JoinSet;

use crate::row::Row;

const MAX_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, clap::Args)]
pub struct Window {
    /// How many writes may be unanswered. Fewer is gentler on a cluster that is in use
    #[arg(long, value_name = "N", default_value_t = 8192, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    in_flight: u32,
}

/// An object, or a link in either direction, since one may be the other's inverse.
type Name = (Id, Option<Id>);

/// `T` is the caller's note of where a row came from.
pub struct Loader<T> {
    client: Client,
    window: usize,
    writes: JoinSet<(Name, usize, Outcome<T>)>,
    names: HashSet<Name>,
    bytes: usize,
}

/// The note, and whether the row was new to the cluster.
pub type Outcome<T> = (T, liana_client::Result<bool>);

impl<T: Send + 'static> Loader<T> {
    pub fn new(client: &Client, window: Window) -> Self {
        let (client, window) = (client.clone(), window.in_flight as usize);
        Loader { client, window, writes: JoinSet::new(), names: HashSet::new(), bytes: 0 }
    }

    /// Until this gives `None`, the row must not be sent.
    pub async fn make_room(&mut self, row: &Row) -> Option<Outcome<T>> {
        let is_full = self.writes.len() >= self.window || self.bytes >= MAX_BYTES;
        if is_full || self.names.contains(&name(row)) { self.next().await } else { None }
    }

    pub fn send(&mut self, kind: String, row: Row, note: T) {
        let (client, name, bytes) = (self.client.clone(), name(&row), row.data().len());
        self.names.insert(name);
        self.bytes += bytes;
        self.writes.spawn(async move { (name, bytes, (note, write(&client, &kind, row).await)) });
    }

    /// `None` once every row has been answered.
    pub async fn next(&mut self) -> Option<Outcome<T>> {
        let (name, bytes, outcome) = self.writes.join_next().await?.expect("a write does not panic");
        self.names.remove(&name);
        self.bytes -= bytes;
        Some(outcome)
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
