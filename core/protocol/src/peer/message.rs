//! The messages.

use bytes::Bytes;
use liana_model::change::Change;
use liana_model::command::{Command, Outcome};
use liana_model::history::ShardPosition;
use liana_model::query::Query;
use liana_model::scan::{Page, Scan, ScanError};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Millis, NodeId, ShardId, Version, Watermark};
use serde::{Deserialize, Serialize};

use super::raft::{GroupMessage, SharedHeartbeat};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Breaks the silence on an idle link.
    Ping,

    /// A follower asks for the status of the leader's replicas of these shards. `stamp` is the follower's own clock.
    HeartbeatRequest {
        stamp: Millis,
        shards: Vec<ShardId>,
    },
    /// Echoes the request's stamp, and has a status for each of its shards.
    Heartbeat {
        stamp: Millis,
        replicas: Vec<HeartbeatEntry>,
    },

    /// Asks for the shard's stream, continuing after `from` if it can. The stream opens once the replica has reached
    /// the version `at_least`. `subscriptions` has every item of the shard that the follower may hold, and it is sent only
    /// their changes.
    Subscribe {
        shard: ShardId,
        stream: u64,
        from: ShardPosition,
        at_least: Version,
        subscriptions: Subscriptions,
    },
    /// Asks to be told at once, and not on the next beat, when the watermark comes to this version.
    AwaitWatermark {
        shard: ShardId,
        version: Version,
    },
    Unsubscribe {
        shard: ShardId,
    },
    /// Asks for a fill that holds at least `depth` links.
    Fetch {
        key: Key,
        depth: u64,
    },
    /// Asks about links that lie too deep to cache.
    Query {
        request: u64,
        key: Key,
        queries: Vec<Query>,
        /// The answer may be cut short once its links take more bytes than this.
        max_bytes: u32,
    },
    Stream {
        shard: ShardId,
        event: StreamEvent,
    },

    Propose(Proposal),
    /// Travels back the way that the proposal came.
    Outcome {
        shard: ShardId,
        origin: NodeId,
        request: u64,
        outcome: Outcome,
    },

    /// Between the replicas of a shard.
    Group {
        shard: ShardId,
        message: GroupMessage,
    },

    /// Asks any replica for a page of a pinned shard. It needs no stream.
    Scan {
        request: u64,
        scan: Scan,
    },
    Scanned {
        request: u64,
        page: Result<Page, ScanError>,
    },

    /// The epoch of the sender's shape.
    Epoch(u64),
    ClusterConfig(Bytes),

    /// The sender's link to that leader broke, so no proposal that it had passed on to it will be answered.
    ForwardingFailed {
        leader: NodeId,
    },

    /// Asks to hear no more of these items.
    DropSubscription {
        shard: ShardId,
        subscription: Subscription,
    },

    /// Tells a restarted replica the position that it had last reported. It may have forgotten that so much was committed,
    /// and if its log still reaches that far, it may answer again.
    LastReported {
        shard: ShardId,
        reported: ShardPosition,
    },
    /// Tells a replica the furthest position that the follower has seen, so that it notices if its history has lost it.
    FurthestSeen {
        shard: ShardId,
        position: ShardPosition,
    },

    /// Between two leaders, for the idle shards that they share.
    SharedHeartbeat(SharedHeartbeat),

    /// Asks a replica that is not the follower's source about one item. It needs no stream.
    Hedge(Hedge),
    HedgeAnswer(HedgeAnswer),

    /// The followers of the receiver's region that the leader is linked to. It is sent whenever they change.
    Followers(Vec<NodeId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hedge {
    pub request: u64,
    pub key: Key,
    pub queries: Vec<Query>,
    /// The follower's position. A replica that has not passed through it refuses.
    pub from: ShardPosition,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HedgeAnswer {
    pub shard: ShardId,
    pub request: u64,
    /// An object's state, or one state for each query of a list, all of one version. A refusal has none.
    pub states: Vec<Bytes>,
    /// The states were read at this version of the shard, or earlier.
    pub watermark: Version,
}

/// One replica's part of a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatEntry {
    pub shard: ShardId,
    pub position: ShardPosition,
    pub health: Health,
    /// Whether it would open a stream. One that has restarted would not until it has caught up.
    pub may_answer: bool,
}

/// What a leader tells a follower about a shard, all in one order. Whatever an event says about an
/// item is true at the watermark of the last `Opened` or `Advance` before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StreamEvent {
    /// If `missed` is `None`, the gap is too long to replay, and what the follower holds is worthless.
    Opened {
        stream: u64,
        watermark: Watermark,
        applied: ShardPosition,
        missed: Option<Vec<Change>>,
        health: Health,
    },
    /// Every change after the version `follows`, up to `watermark`, to the items that the follower holds. While the
    /// shard is idle, only the watermark's wall time advances.
    Advance {
        follows: Version,
        watermark: Watermark,
        /// The entry that brought the replica to that watermark.
        applied: ShardPosition,
        changes: Vec<Change>,
        health: Health,
    },
    Primary(Option<Primary>),
    Fill {
        key: Key,
        depth: u64,
        state: Bytes,
    },
    /// One state for each query, all of one version. Unlike a fill, it may be older than the stream's watermark, though no older than the question.
    Answer {
        request: u64,
        states: Vec<Bytes>,
        /// The room ran out. The last state may lack its last links, and the queries after it have no states.
        is_truncated: bool,
    },
    /// The fetch, or the numbered question, was shed. It may be sent again.
    Busy {
        key: Key,
        request: Option<u64>,
    },
    Closed,
    /// No more of these items' changes will come, so their entries must go.
    SubscriptionDropped(Subscription),
}

/// How good a source a replica is, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// The shard has lost more than its voters can make up for, and refuses until an operator recovers it.
    Lost,
    /// Its node cannot write to its disk, and takes no part in the group.
    ReadOnly,
    /// It has not caught up since it started, so its disk may be old.
    Recovering,
    /// It is not known to have what the group committed a moment ago.
    Behind,
    Current,
}

/// Who orders a shard's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Primary {
    pub node: NodeId,
    pub term: u64,
}

/// A command on its way to a shard's log, through at most one other replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub shard: ShardId,
    pub origin: NodeId,
    pub request: u64,
    /// If set, only the leader of this term may take it. That keeps a follower's writes on one path,
    /// and so in one order.
    pub term: Option<u64>,
    pub command: Command,
}
