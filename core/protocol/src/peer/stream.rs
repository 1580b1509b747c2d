//! The events of a stream, which carries one shard from a leader to a follower.

use bytes::Bytes;
use liana_model::change::Change;
use liana_model::gaps::VersionGaps;
use liana_model::history::ShardPosition;
use liana_model::ledger::{Notes, Opening};
use liana_model::seal::SealedPosition;
use liana_model::subscriptions::Subscription;
use liana_model::{Key, NodeId, Version, Watermark};
use serde::{Deserialize, Serialize};

/// What a leader tells a follower about one shard, all in one order.
///
/// A fill is the item's state at the watermark of the last `Opened` or `Advance` before it. So a follower that
/// applies the events in order always holds the shard's state at one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StreamEvent {
    /// The first event of a stream.
    Opened {
        /// The number from the follower's `Subscribe`.
        stream: u64,
        /// Where the stream begins.
        watermark: Watermark,
        /// The entry that brought the replica to that watermark.
        applied: ShardPosition,
        /// The changes that bring the follower's cache up to the watermark. If they cannot be replayed, this is
        /// `None`, and the follower must drop its cache of the shard.
        missed: Option<Vec<Change>>,
        /// The replica's health at that moment.
        health: Health,
    },
    /// Moves the follower's watermark forward. While the shard is idle, only the watermark's wall time advances.
    Advance {
        /// The version of the previous watermark on this stream.
        follows: Version,
        /// The new watermark.
        watermark: Watermark,
        /// The entry that brought the replica to that watermark.
        applied: ShardPosition,
        /// Every change between the two watermarks to the items that the follower subscribes to.
        changes: Vec<Change>,
        /// The replica's health at that moment.
        health: Health,
    },
    /// The primary to which this leader would forward a write, or `None` if it can reach none.
    Primary(Option<Primary>),
    /// The reply to a `Fetch`. From here on, the follower is subscribed to the item.
    Fill {
        /// The item that was fetched.
        key: Key,
        /// The depth that the fetch asked for.
        depth: u64,
        /// The item's state at the stream's watermark.
        state: Bytes,
    },
    /// The reply to a `Query`. Unlike a fill, it may be older than the stream's watermark, though it is no older than
    /// the watermark was when the query arrived.
    Answer {
        /// The query's number.
        request: u64,
        /// One state for each query, all of one version.
        states: Vec<Bytes>,
        /// The answer reached its `max_bytes`. The last state may lack its last links, and later queries have no state.
        is_truncated: bool,
    },
    /// A `Fetch` or a `Query` was shed, and may be sent again.
    Busy {
        /// The item that was asked for.
        key: Key,
        /// The query's number, or `None` for a fetch.
        request: Option<u64>,
    },
    /// The stream has ended, and the follower must subscribe again, here or elsewhere.
    Closed,
    /// No more changes to these items will come, so the follower must drop their entries from its cache.
    SubscriptionDropped(Subscription),
    /// Comes before the `Opened` or `Advance` that takes the follower into a new primary's versions.
    Gaps {
        /// The follower keeps the terms that ended before this version, and replaces the others.
        after: Version,
        /// The terms from that version on.
        gaps: VersionGaps,
    },
    /// Comes before the `Opened` or `Advance` that reports this position, so that the follower can prove all that it
    /// has been told.
    Sealed(SealedPosition),
    /// The reply to a `Fetch` or a `Query` while a bulk load has closed the shard.
    Loading,
    /// The number of the last bulk load that the replica has finished. Unless there is none, it comes before `Opened`, and again
    /// whenever it changes.
    Loaded(u64),
    /// The leader is stopping and will soon close the stream, so the follower should look for another source now.
    Ending,
    /// The reply to an `OpenLedger`. It is of the stream's watermark.
    LedgerOpened(Box<Opening>),
    /// From then on, comes before each `Advance` that the ledger would not otherwise cover.
    Notes(Box<Notes>),
}

/// How good a source a replica is, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// The shard may lack acknowledged writes, so the replica refuses to serve until an operator recovers it.
    Lost,
    /// The node cannot write to its disk, so the replica takes no part in its group.
    ReadOnly,
    /// The replica has not caught up since it started, so its disk may be old.
    Recovering,
    /// The replica is not known to have what its group committed a moment ago.
    Behind,
    /// The replica has lately confirmed, with a majority, that it lacks no committed write.
    Current,
}

/// The replica that orders a shard's writes, which Raft calls the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Primary {
    /// The leader node that holds the replica.
    pub node: NodeId,
    /// The Raft term in which it was elected.
    pub term: u64,
}
