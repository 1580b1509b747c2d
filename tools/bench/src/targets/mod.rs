//! The systems under test, behind one interface.

pub mod liana;
mod lookaside;
mod process;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use liana::{Fleet, Liana, Requests, Shape, StockCluster};
pub use lookaside::LookAside;
pub use process::{ProcessMetrics, process_tree_usage};

use crate::graph::{Id, Payloads};
use crate::op::{Answers, MAX_READS, Plan, Read, Write};

/// The caller's identifier for a round of reads or for a write, while it is in flight.
pub type RequestId = usize;

/// A running system.
pub trait Target: Sync {
    type Client<'a>: Client;

    /// Whether the system makes Liana's promises: sessions see their own writes, a reply shows one version of an
    /// item, versions never go back on a connection, and caches converge.
    const CONSISTENT: bool;

    /// How long before the load begins the threads start to connect.
    const TIME_TO_CONNECT: Duration = Duration::from_millis(200);

    /// The regions to offer load in.
    fn regions(&self) -> Vec<String>;

    /// Whether that region is offered renders. If not, it is offered only the writes that would come with them.
    fn has_renders(&self, _region: &str) -> bool {
        true
    }

    /// Whether each render is sent as one plan.
    fn takes_plans(&self) -> bool {
        false
    }

    /// Creates the link types or tables that loading needs.
    fn prepare(&self) -> anyhow::Result<()>;

    /// Waits until every region must be able to see what was loaded.
    fn settle(&self) -> anyhow::Result<()>;

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<Self::Client<'a>>;

    /// The counters of every server process, by name. A server that does not answer has `None`.
    fn sample(&self) -> BTreeMap<String, Option<ProcessMetrics>>;
}

/// One thread's connections to one region. Requests are queued, and [`Client::send`] sends them together.
pub trait Client {
    /// Queues a round at the server that `route` picks. Returns false if none is up.
    fn read(&mut self, request_id: RequestId, route: usize, reads: &[Read], token: &[u8]) -> bool;

    /// Queues a whole render. Returns false if the client cannot.
    fn plan(&mut self, _request_id: RequestId, _plan: &Plan, _token: &[u8]) -> bool {
        false
    }

    /// Queues a write. Returns false if no server is up.
    fn write(&mut self, request_id: RequestId, write: Write, session: Option<WriteSession>) -> bool;

    fn send(&mut self);

    /// Passes the replies that have arrived to `replies`, after waiting at most `timeout` for the first.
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
    /// The items that were read, those that were also sent to a second follower, and those that were sent again
    /// because an answer was too old.
    pub reads: u64,
    pub hedged: u64,
    pub discarded: u64,
    /// The ids that were routed, and those that were routed away from a slow follower.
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

/// A write's `SESSION` token and `ONCE` key.
#[derive(Clone, Copy)]
pub struct WriteSession<'a> {
    pub token: &'a [u8],
    pub once: u64,
}

/// Receives the outcomes of a client's requests.
pub trait Replies {
    /// A hint that the read is about to be answered.
    fn prefetch(&self, _request_id: RequestId) {}
    fn read(&mut self, request_id: RequestId, reply: Result<ReadReply, Failure>);
    /// The reply has an answer for each step, and `ids` has the id that it names for that step, if any.
    fn planned(&mut self, _request_id: RequestId, _reply: Result<(ReadReply, &[Option<Id>]), Failure>) {}
    fn written(&mut self, request_id: RequestId, reply: Result<WriteReply, Failure>);
}

pub struct ReadReply<'a> {
    pub answers: &'a Answers,
    pub bytes: &'a [u8],
    /// Identifies the connection that carried each read.
    pub connection_ids: [u64; MAX_READS],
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
