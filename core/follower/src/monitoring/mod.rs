//! What a follower reports to its operator: counters for the metrics, the status of its shards, its slow commands and its
//! clients.

mod activity;
mod clients;
mod commands;
mod slow_log;
mod status;

use std::sync::Arc;

use liana_model::Now;

pub(crate) use activity::micros;
pub use activity::{Activity, HedgeCounts, ShedCounts};
pub(crate) use clients::{ClientIdentity, ClientList, ClientListing, ClientRecord, printable_name};
pub use commands::{CommandCounters, CommandCounts};
pub use slow_log::SlowLogThresholds;
pub(crate) use slow_log::{CommandText, SlowCommand, SlowLog, Trace};
pub use status::Status;

/// The slow log and the list of clients. All of a follower's sessions must be given clones of the same value.
#[derive(Clone, Debug, Default)]
pub struct Diagnostics {
    pub(crate) thresholds: SlowLogThresholds,
    pub(crate) slow_log: Arc<SlowLog>,
    pub(crate) clients: Arc<ClientList>,
}

impl Diagnostics {
    /// Creates an empty slow log and an empty list.
    pub fn new(thresholds: SlowLogThresholds) -> Diagnostics {
        Diagnostics { thresholds, ..Diagnostics::default() }
    }

    /// Must be called regularly, so that the slow log of an idle follower forgets its old entries too.
    pub fn tick(&self, now: Now) {
        self.slow_log.expire(now.wall_us / 1_000_000);
    }
}
