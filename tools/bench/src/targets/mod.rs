//! The systems that can be driven, behind one interface.

pub mod liana;
mod lookaside;
mod process;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use liana::{Liana, Requests, StockCluster};
pub use lookaside::LookAside;
pub use process::{Process, family_usage};

use crate::graph::Payloads;
use crate::op::{Answers, MOST_READS, Read, Write};

/// Names a round or a write while it is in flight.
pub type Flight = usize;

/// A running system.
pub trait Target: Sync {
    type Client<'a>: Client;

    /// Whether it makes Liana's promises: sessions see their writes, a reply is of one version, no
    /// version goes back on a connection, and copies converge.
    const CONSISTENT: bool;

    /// The regions to offer load in.
    fn regions(&self) -> Vec<String>;

    /// Makes it ready to be loaded.
    fn prepare(&self) -> anyhow::Result<()>;

    /// Returns once every region must have what was loaded.
    fn settle(&self) -> anyhow::Result<()>;

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<Self::Client<'a>>;

    /// The counters of every server process, by name; nothing for one that does not answer.
    fn sample(&self) -> BTreeMap<String, Option<Process>>;
}

/// One thread's connections to one region. Requests are queued, and leave together.
pub trait Client {
    /// Queues a round at the server that `route` picks. Returns false if none is up.
    fn read(&mut self, flight: Flight, route: usize, reads: &[Read], token: &[u8]) -> bool;

    /// Queues a write. Returns false if no server is up.
    fn write(&mut self, flight: Flight, write: Write, session: Option<WriteSession>) -> bool;

    fn send(&mut self);

    /// Hands over what has arrived, after waiting at most `timeout` for the first of it.
    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()>;

    /// Waits until the client has something to do, or until the next render is due. By default the caller polls.
    fn await_work(&mut self, _until_next_render: Duration) {}

    fn hedges(&self) -> Hedges {
        Hedges::default()
    }
}

/// What hedging has done since a client connected.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Hedges {
    /// Items read. Of those, the ones sent to a second follower, and the ones sent again because an answer was too old.
    pub reads: u64,
    pub hedged: u64,
    pub discarded: u64,
    /// Ids routed, and those of them that avoided a slow follower.
    pub ids: u64,
    pub ids_moved: u64,
}

impl Hedges {
    pub fn add(&mut self, other: Hedges) {
        self.reads += other.reads;
        self.hedged += other.hedged;
        self.discarded += other.discarded;
        self.ids += other.ids;
        self.ids_moved += other.ids_moved;
    }
}

#[derive(Clone, Copy)]
pub struct WriteSession<'a> {
    pub token: &'a [u8],
    pub once: u64,
}

pub trait Replies {
    fn read(&mut self, flight: Flight, reply: Result<ReadReply, Failure>);
    fn written(&mut self, flight: Flight, reply: Result<WriteReply, Failure>);
}

pub struct ReadReply<'a> {
    pub answers: &'a Answers,
    pub bytes: &'a [u8],
    /// The one that carried each read.
    pub connections: [u64; MOST_READS],
}

pub struct WriteReply<'a> {
    pub version: u64,
    pub token: &'a [u8],
}

#[derive(Clone, Copy)]
pub enum Failure<'a> {
    /// The connection broke.
    Lost,
    /// The server's error message.
    Refused(&'a [u8]),
}

impl Failure<'_> {
    pub fn message(&self) -> String {
        match self {
            Failure::Lost => "the connection was lost".into(),
            Failure::Refused(message) => String::from_utf8_lossy(message).into(),
        }
    }
}
