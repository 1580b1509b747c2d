//! Names the writes of a connection that keep their order by entering one log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use liana_model::ShardId;
use liana_model::access::Target;

/// The session submits a chain's writes without waiting for their replies, and the queue of `via` keeps their order.
#[derive(Clone)]
pub(crate) struct Chain {
    /// Rises with each chain that the session begins.
    pub id: u64,
    pub via: ShardId,
    /// If the chain is a [line](liana_model::pipeline), what each of its blocks writes. No other write may join it.
    pub line: Option<Target>,
    is_dissolved: Arc<AtomicBool>,
}

impl Chain {
    pub fn new(id: u64, via: ShardId) -> Chain {
        Chain { id, via, line: None, is_dissolved: Arc::default() }
    }

    /// One of the writes must leave for another shard, and the rest would overtake it. So from now on, the queue returns each
    /// of them to its session instead of sending it. Only that queue calls this.
    pub fn dissolve(&self) {
        fail::fail_point!("chain-overtakes-retry", |_| ());
        self.is_dissolved.store(true, Ordering::Relaxed);
    }

    pub fn is_dissolved(&self) -> bool {
        self.is_dissolved.load(Ordering::Relaxed)
    }
}

impl PartialEq for Chain {
    fn eq(&self, other: &Chain) -> bool {
        self.id == other.id
    }
}
