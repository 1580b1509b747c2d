//! What the consumers of the change feed received.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Item, Link, Micros};

/// One consumer, which read every shard's feed from the start of the run, and moved between followers meanwhile.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Consumer {
    /// The changes to the workload's items, in the order of their arrival.
    pub entries: Vec<FeedEntry>,
    /// Why the consumer stopped.
    pub ending: ConsumerEnding,
}

/// Why a consumer stopped.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConsumerEnding {
    /// After the run, it reached the end of every shard's feed.
    Complete,
    /// It got `TRIMMED`, with this text. The checker does not know the retention, so it cannot judge that.
    Trimmed(String),
    /// It got a reply that the contract does not allow, or could not reach the end after the faults had healed.
    Failed(String),
}

/// One entry of a shard's feed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// The shard whose stream held the entry.
    pub shard: u64,
    /// The first number of the entry's id.
    pub version: u64,
    /// The second number of the entry's id.
    pub sequence: u64,
    /// The object or the list that changed.
    pub item: Item,
    /// The new value of each id2 that changed. An object's entry has both of its pseudo-links.
    pub values: Vec<(u64, Option<Link>)>,
    /// When the reply that held the entry arrived.
    pub received: Micros,
}

impl fmt::Display for FeedEntry {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "entry {}-{} of changes:{} ({})", self.version, self.sequence, self.shard, self.item)
    }
}
