//! Every message between two nodes.
//!
//! A variant's place in its enum is its number on the wire, so new variants go at the end. That is why the messages
//! are not in the order of their topics:
//!
//! | Topic | Follower to leader | Leader to follower |
//! |---|---|---|
//! | Choosing a source | `HeartbeatRequest`, `ContactRequest` | `CatalogWord`, `Heartbeat`, `LastReported`, `Contacts`, `AwaitsUnheardNode` |
//! | Which followers work | `Attendance`, `Vitals` | `Followers`, `FollowersOf` |
//! | Streams | `Subscribe`, `Unsubscribe`, `AwaitWatermark`, `DropSubscription`, `OpenLedger` | `Stream` |
//! | Misses | `Fetch`, `Query`, `Hedge`, `ClosedQuery`, `HasSlack` | `Stream`, `HedgeAnswer` |
//! | Writes | `Propose`, `ProposeAsAdmin`, `ProposeIfHomed` | `Outcome`, `ForwardingFailed` |
//! | Detecting old disks | `LastReported`, `SealedReminder`, `FurthestSeen`, `SeenInEarlierEra`, `FollowerAnswer` | `Seals`, `FurthestSeen`, `FollowerQuestion` |
//! | Scans | `Scan`, `ScanType` | `Scanned`, `TypeScanned` |
//! | The change feed | `ReadFeed` | `FeedPage`, `StampedFeedPage`, `FeedEnd`, `FeedRows` |
//!
//! Leaders send each other `Group`, `SharedHeartbeat`, `DiskSpace`, `FeedAllowance`, `Introduction`, `Mark`, `CursorInquiry`, `CursorAnswer`, `FollowerQuestion`, `FollowerAnswer`, `Relay`, `DeliveryWatch`, `KeepOpen`, `FullDisks`, `Survey`, `SurveyAnswer`, `Propose` and `Outcome`. They send `TokenKeys` and `ConfigDelta` to every
//! peer. Any node may send `Ping`, `Epoch`, `ConfigVersion`, `ClusterConfig`, `ClockRequest` and `ClockReading`.
//! Any node may also send `Certificate`. A leader [enforces](super::authorize_follower) what a follower may send.

use bytes::Bytes;
use liana_model::cluster::ConfigVersion;
use liana_model::command::{Command, Outcome};
use liana_model::feed::{EarlierEnd, FeedPage, FeedQuery, PageStamps};
use liana_model::format::Format;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::incarnation::Mark;
use liana_model::list::List;
use liana_model::query::Query;
use liana_model::scan::{Page, Scan, ScanError};
use liana_model::seal::SealedPosition;
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::token_keys::TokenKey;
use liana_model::type_scan::{TypePage, TypeScan};
use liana_model::{Key, Millis, NodeId, RegionId, ShardId, Version};
use serde::{Deserialize, Serialize};

use super::codec::{few_queries, first_format_of};
use super::config_delta::ConfigDelta;
use super::cursors::{CursorAnswer, CursorInquiry, FollowerAnswer, FollowerQuestion};
use super::introduction::Introduction;
use super::raft::{GroupMessage, SharedHeartbeat};
use super::stream::{Health, StreamEvent};
use super::survey::{AbsenceTimers, Survey, SurveyAnswer};
use crate::resp::Password;

/// What one node sends to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Keeps an idle connection from timing out.
    Ping,

    /// A follower asks how far the leader's replicas have come, and how healthy they are.
    HeartbeatRequest {
        /// A timestamp from the follower's monotonic clock. The reply echoes it, so the follower knows how old the
        /// reply is.
        stamp: Millis,
        /// The shards to report on.
        shards: Vec<ShardId>,
    },
    /// The reply to a `HeartbeatRequest`. Each of a leader's workers replies for its own shards.
    Heartbeat {
        /// The request's stamp.
        stamp: Millis,
        /// One entry for each shard that this reply covers.
        replicas: Vec<HeartbeatEntry>,
    },

    /// A follower asks for a shard's stream, which will begin with [`StreamEvent::Opened`].
    Subscribe {
        /// The shard to stream.
        shard: ShardId,
        /// A number by which the follower tells the new stream from its earlier ones.
        stream: u64,
        /// How far the follower's cache has come. The leader replays the changes after this if it can.
        from: ShardPosition,
        /// The stream opens only once the replica has reached this version. If it is beyond `from`, the follower knew the
        /// replica before its restart and has found it intact, so the replica need not have caught up.
        at_least: Version,
        /// Covers every item of the shard that the follower may have cached. Only their changes are sent.
        subscriptions: Subscriptions,
    },
    /// A follower asks to be sent the watermark as soon as it reaches a version, because a client waits for it.
    AwaitWatermark {
        /// The shard whose watermark is awaited.
        shard: ShardId,
        /// The version that the client needs.
        version: Version,
    },
    /// A follower closes a stream.
    Unsubscribe {
        /// The shard whose stream ends.
        shard: ShardId,
    },
    /// A follower asks for an item to cache. The reply is a [`StreamEvent::Fill`].
    Fetch {
        /// The item that was missed.
        key: Key,
        /// For a list, the least number of its newest links to send.
        depth: u64,
    },
    /// A follower asks about links that lie too deep to cache. The reply is a [`StreamEvent::Answer`].
    Query {
        /// The follower's number for the request, which the reply repeats.
        request: u64,
        /// The list to read.
        key: Key,
        /// What to read of the list. All are answered from one version.
        #[serde(deserialize_with = "few_queries")]
        queries: Vec<Query>,
        /// The answer may be truncated once its links take more bytes than this.
        max_bytes: u32,
    },
    /// The next event of a shard's stream, from a leader to a follower.
    Stream {
        /// The shard whose stream this is.
        shard: ShardId,
        /// What the follower is told.
        event: StreamEvent,
    },

    /// A command for a shard's log. The reply is an `Outcome`.
    Propose(Proposal),
    /// What came of a proposal. It travels back along the path that the proposal took.
    Outcome {
        /// The proposal's shard.
        shard: ShardId,
        /// The node that made the proposal, and to which the outcome must be passed on.
        origin: NodeId,
        /// The origin's number for the proposal.
        request: u64,
        /// Whether the command took effect, and its result.
        outcome: Outcome,
    },

    /// A message between two members of a Raft group.
    Group {
        /// The shard that the group replicates.
        shard: ShardId,
        /// The message for that shard's replica.
        message: GroupMessage,
    },

    /// A follower asks any replica for one page of a scan. This needs no stream.
    Scan {
        /// The follower's number for the request, which the reply repeats.
        request: u64,
        /// Which page to read.
        scan: Scan,
    },
    /// The reply to a `Scan`.
    Scanned {
        /// The request's number.
        request: u64,
        /// The page, or why there is none.
        page: Result<Page, ScanError>,
    },

    /// The epoch of the sender's cluster config.
    Epoch(u64),
    /// The sender's encoded cluster config, for a peer that has named an earlier epoch.
    ClusterConfig(Bytes),

    /// A leader tells its followers that the proposals which it had forwarded to another leader will get no outcome.
    ForwardingFailed {
        /// The leader to which the sender's connection broke.
        leader: NodeId,
    },

    /// A follower asks to be sent no more changes to some items. The reply is [`StreamEvent::SubscriptionDropped`].
    DropSubscription {
        /// The shard whose stream carries the changes.
        shard: ShardId,
        /// The item or slot to drop.
        subscription: Subscription,
    },

    /// A follower reminds a restarted replica of what the replica reported before the restart. The replica may have
    /// forgotten that so much was committed. If its log still reaches that far, it may answer reads again.
    ///
    /// From format 10, a replica without a primary sends one to its region's followers before each heartbeat, with the furthest position
    /// that its peers in other regions have reported.
    LastReported {
        /// The replica's shard.
        shard: ShardId,
        /// The last position that this same replica reported to the follower.
        reported: ShardPosition,
    },
    /// A follower tells a replica how far it has seen the shard, so that the replica notices if writes were lost.
    /// From format 10 on, a read-only leader also sends one to its followers, who keep the evidence that it cannot save.
    /// A leader that no longer holds the shard sends one to the holders, for a copy that has forked.
    FurthestSeen {
        /// The replica's shard.
        shard: ShardId,
        /// The furthest position that any replica has shown to the follower.
        position: ShardPosition,
    },

    /// One heartbeat between two leaders, for all the idle shards that they share.
    SharedHeartbeat(SharedHeartbeat),

    /// A follower asks a replica other than its source about one item. This needs no stream.
    Hedge(Hedge),
    /// The reply to a `Hedge`.
    HedgeAnswer(HedgeAnswer),

    /// The working followers of the leader's cell. It is sent to them, and to its counterparts in other cells.
    Followers(Vec<NodeId>),

    /// A follower asks a replica for a page of its change feed. The replica answers at once, and remembers nothing.
    ReadFeed {
        /// The follower's number for the request, which the reply repeats.
        request: u64,
        /// The shard whose feed to read.
        shard: ShardId,
        /// Which entries to read.
        query: FeedQuery,
    },
    /// The reply to a `ReadFeed`.
    FeedPage {
        /// The request's number.
        request: u64,
        /// The page, or `None` if the replica is too busy, or may not answer reads yet.
        page: Option<FeedPage>,
    },

    /// A leader's keys for signing tokens. They are sent first on each connection, and again whenever they change.
    TokenKeys(Vec<TokenKey>),

    /// A node asks a peer for the time.
    ClockRequest {
        /// A timestamp from the sender's steady clock, which the reply echoes.
        stamp: Millis,
    },
    /// The reply to a `ClockRequest`.
    ClockReading {
        /// The request's stamp.
        stamp: Millis,
        /// The sender's Unix time, in microseconds.
        wall_us: u64,
    },

    /// A follower passes on a command that only an admin may give. The reply is an `Outcome`.
    ProposeAsAdmin(Box<AdminProposal>),

    /// The sender has a new certificate. The connection then outlives the revocation of the one that it began with.
    /// The driver handles this message, and the logic never sees it.
    Certificate(Box<CertificateProof>),

    /// A leader tells the other leaders whether its disk is nearly full. A new connection assumes that it is not.
    DiskSpace {
        /// Whether the room that is left must be kept for deletes.
        is_nearly_full: bool,
    },

    /// A leader tells another which process it is, so that an earlier process of the same name is fenced.
    Introduction(Box<Introduction>),

    /// Comes before a `Heartbeat` to a follower of the leader's region, and seals the positions of the replicas that may
    /// answer.
    Seals(Vec<(ShardId, SealedPosition)>),
    /// `LastReported` with a proof, which replaces it from [`Format::SAFEGUARDS`](liana_model::format::Format::SAFEGUARDS) on.
    SealedReminder {
        /// The replica's shard.
        shard: ShardId,
        /// The furthest position that this same replica sealed for the follower.
        reported: SealedPosition,
    },

    /// `FeedPage` for a query from the end of the feed, which replaces it from
    /// [`Format::SAFEGUARDS`](liana_model::format::Format::SAFEGUARDS) on.
    FeedEnd {
        /// The request's number.
        request: u64,
        /// The page, which has no entries.
        page: Box<FeedPage>,
        /// Where the feed has lately ended, oldest first.
        earlier: Vec<EarlierEnd>,
    },

    /// `FurthestSeen` for a replica of a later [era](liana_model::cluster::VoterChanges), which needs the position's age
    /// to tell a loss from a fork. Only [`Format::SAFEGUARDS`](liana_model::format::Format::SAFEGUARDS) has eras.
    SeenInEarlierEra {
        /// The replica's shard.
        shard: ShardId,
        /// The furthest position of that era that any replica has shown to the follower, or a learner's own.
        position: ShardPosition,
        /// How long ago the follower was first shown it. A learner, which cannot tell, sends the greatest age.
        age: Millis,
    },

    /// Comes before each batch of a leader's messages to a leader with which it shares a shard.
    Mark(Mark),

    /// `FeedPage` for a page that has stamps, which only [`Format::SAFEGUARDS`](liana_model::format::Format::SAFEGUARDS) keeps.
    StampedFeedPage {
        /// The request's number.
        request: u64,
        /// The page.
        page: Box<FeedPage>,
        /// The stamps of the query's position, and of the page's entries.
        stamps: PageStamps,
    },

    /// A leader asks another what its outbox cursors have seen of some shards.
    CursorInquiry(CursorInquiry),
    /// One worker's reply to one question of a `CursorInquiry`.
    CursorAnswer(CursorAnswer),
    /// No node sends this. It keeps the numbers of the later variants.
    Retired41,
    /// Nor this.
    Retired42,

    /// A follower tells each leader of its [cell](liana_model::cluster::cells) that it is working, once a second.
    Attendance {
        /// Whether its misses are answered promptly, so that it can take more slots.
        keeps_up: bool,
    },
    /// A leader passes on the `Followers` that a leader of another cell has sent it.
    FollowersOf {
        /// The leader whose list this is.
        leader: NodeId,
        /// `None` withdraws the list. That comes between the lists of two connections, and so of two processes.
        followers: Option<Vec<NodeId>>,
    },
    /// A delivery or its outcome, on its way between two leaders that stay unconnected.
    Relay(Box<Relay>),
    /// A leader still needs this connection, although it has no work to send.
    KeepOpen,
    /// The leaders whose disks are said to be nearly full, each with the age in ticks of its own last word.
    FullDisks(Vec<(NodeId, u64)>),
    /// `ClusterConfig` for a peer whose config the sender has lately had.
    ConfigDelta(Box<ConfigDelta>),
    /// The controller asks how a leader is.
    Survey(Survey),
    /// The reply, which returns by the way that the question came.
    SurveyAnswer(Box<SurveyAnswer>),

    /// The reply to a `ReadFeed` that asks for rows.
    FeedRows {
        /// The request's number.
        request: u64,
        /// The encoded [page](liana_model::feed_row::RowPage), or `None` if the replica may not answer reads yet.
        page: Option<Bytes>,
    },
    /// A replica of the catalog tells its counterparts, and they tell their followers, whether those need its stream.
    CatalogWord {
        /// The leader that has the replica.
        leader: NodeId,
        /// It stays the same only while the link types do. A replica that is not current has none.
        mark: Option<(HistoryId, u64)>,
    },
    /// A leader wants to hear when a nearby replica has applied some rows of an outbox.
    DeliveryWatch(DeliveryWatch),
    /// A restarted voter asks a follower what it has seen.
    FollowerQuestion(FollowerQuestion),
    /// The reply, which returns by the way that the question came.
    FollowerAnswer(Box<FollowerAnswer>),
    /// The controller tells the catalog's other replicas what it has counted.
    AbsenceTimers(Vec<AbsenceTimers>),
    /// A follower asks which regions a leader hears.
    ContactRequest {
        /// A timestamp from the follower's monotonic clock, which the reply echoes.
        stamp: Millis,
    },
    /// The reply, which does not wait for the leader's workers.
    Contacts {
        /// The request's stamp.
        stamp: Millis,
        /// For how long the leader has been reading its connections without a stall.
        listened_for: Millis,
        /// Each region that the leader has heard from since it started, and how long ago it last did.
        silences: Vec<(RegionId, Millis)>,
    },
    /// A hedge to the follower's own source, which a bulk load may have closed. The
    /// answer [may be truncated](may_be_truncated).
    ClosedQuery {
        /// What to read.
        hedge: Box<Hedge>,
        /// If this is set, the replica refuses unless that very load has closed it.
        load: Option<u64>,
    },
    /// `SurveyAnswer`, with its [details](SurveyAnswer::details).
    DetailedSurveyAnswer(Box<SurveyAnswer>, super::SurveyDetails),
    /// Takes the place of `Epoch` for a cluster config that names its history, which takes [`Format::EXACT`].
    ConfigVersion(ConfigVersion),
    /// A follower asks its source for one page of `OBJ.SCAN` or `LINK.SCAN`.
    ScanType {
        /// The follower's number for the request.
        request: u64,
        /// What to read.
        scan: Box<TypeScan>,
        /// The follower's position, which the replica must have passed through.
        from: ShardPosition,
    },
    /// The reply to a `ScanType`.
    TypeScanned {
        /// The follower's number for the request.
        request: u64,
        /// The page, or why there is none.
        page: Result<TypePage, ScanError>,
    },
    /// What a follower has measured of its machine. It goes with each `Attendance`, from [`Format::EXACT`] on.
    Vitals(liana_model::cluster::Vitals),
    /// For how many milliseconds the controller has heard nothing of each node that it may forget. It goes with `AbsenceTimers`.
    UnheardTimers(Vec<(NodeId, Millis)>),
    /// A leader tells the other leaders how many bytes of each shard's change feed its disk has room for.
    FeedAllowance(u64),
    /// A follower asks its source for the shard's [ledger](liana_model::ledger), for as long as the stream lasts.
    OpenLedger {
        /// The stream's shard.
        shard: ShardId,
    },
    /// Follows a `Heartbeat`. The shard's restarted voters cannot go on without some node that this one has not heard.
    AwaitsUnheardNode {
        /// The voter's shard.
        shard: ShardId,
    },
    /// A follower says whether nearly all of its requests come from clients that can wait, so that the leader need not wake
    /// for each packet. A new connection assumes that they do not. The driver handles this message, and the logic never sees it.
    HasSlack(bool),
    /// As `Propose`, for a write with new ids. A leader refuses it if its own config shows that the homes are outdated.
    ProposeIfHomed(Box<Proposal>, Box<super::AssumedHomes>),
    /// From a leader, the proof of a position that it is about to name. From a follower, `FurthestSeen` with that proof.
    Vouched {
        /// The position's shard.
        shard: ShardId,
        /// The position, sealed with the leaders' common key.
        sealed: SealedPosition,
    },
}

impl From<SurveyAnswer> for Message {
    fn from(mut answer: SurveyAnswer) -> Message {
        match answer.details.take() {
            None => Message::SurveyAnswer(Box::new(answer)),
            Some(details) => Message::DetailedSurveyAnswer(Box::new(answer), details),
        }
    }
}

impl Message {
    /// The message that gives a proposal to the leader `to`. One of the last release is not told the `homes`.
    #[inline]
    pub fn proposing(
        proposal: Proposal,
        homes: Option<Box<super::AssumedHomes>>,
        to: NodeId,
        connections: &super::Connections,
    ) -> Message {
        match homes.filter(|_| connections.knows(to, Format::BOUNDED)) {
            Some(homes) => Message::ProposeIfHomed(proposal.into(), homes),
            None => Message::Propose(proposal),
        }
    }

    /// The message by which a node announces this config, or asks for a later one.
    pub fn announcing(version: ConfigVersion) -> Message {
        match version.history {
            HistoryId::NONE => Message::Epoch(version.epoch),
            _ => Message::ConfigVersion(version),
        }
    }

    /// The config that the message announces, if any.
    pub fn announced_config(&self) -> Option<ConfigVersion> {
        match *self {
            Message::Epoch(epoch) => Some(ConfigVersion { history: HistoryId::NONE, epoch }),
            Message::ConfigVersion(version) => Some(version),
            _ => None,
        }
    }

    /// Whether the message is sent on every open connection, and so does not show that the connection is needed.
    pub fn is_periodic(&self) -> bool {
        use Message::*;
        matches!(
            self,
            Ping | ClockRequest { .. }
                | ClockReading { .. }
                | Epoch(_)
                | ConfigVersion(_)
                | FullDisks(_)
                | FeedAllowance(_)
                | Contacts { .. }
        )
    }

    /// The format that a peer must know in order to decode this kind of message.
    pub fn first_format(&self) -> Format {
        match self {
            Message::Query { queries, .. } | Message::Hedge(Hedge { queries, .. }) => {
                first_format_of(queries.iter())
            }
            Message::ClosedQuery { hedge, .. } => first_format_of(hedge.queries.iter()),
            Message::Propose(proposal) => proposal.command.format().max(Format::EXACT),
            Message::Outcome { outcome, .. } => outcome.format().max(Format::EXACT),
            Message::Relay(relay) => match &relay.message {
                Relayed::Propose(proposal) => proposal.command.format().max(Format::EXACT),
                Relayed::Outcome { outcome, .. } => outcome.format().max(Format::EXACT),
                Relayed::DeliveryWatch(_) => Format::EXACT,
            },
            Message::ProposeIfHomed(proposal, _) => proposal.command.format().max(Format::BOUNDED),
            Message::HasSlack(_) | Message::AwaitsUnheardNode { .. } => Format::BOUNDED,
            _ => Format::EXACT,
        }
    }
}

/// A message that leaders pass on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    /// The leaders that the message passes, from its sender to its receiver.
    pub route: Vec<NodeId>,
    /// What the receiver is told.
    pub message: Relayed,
}

/// The messages that may be relayed. Each may be lost or repeated, and none takes part in Raft, so no fence is passed by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relayed {
    /// [`Message::Propose`], for a delivery or a probe.
    Propose(Proposal),
    /// [`Message::Outcome`], whose origin is the receiver.
    Outcome {
        /// The proposal's shard.
        shard: ShardId,
        /// The origin's number for the proposal.
        request: u64,
        /// Whether the command took effect, and its result.
        outcome: Outcome,
    },
    /// [`Message::DeliveryWatch`].
    DeliveryWatch(DeliveryWatch),
}

/// Asks a replica for a [report](liana_model::command::Report) of each of these rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliveryWatch {
    /// The rows' destination.
    pub shard: ShardId,
    /// The shard whose outbox has them.
    pub source: ShardId,
    /// Their sequence numbers.
    pub sequences: Vec<u64>,
}

/// A second request for an item that the follower's source has been slow to supply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hedge {
    /// The follower's number for the request, which the reply repeats.
    pub request: u64,
    /// The item that was missed.
    pub key: Key,
    /// What to read of the item, if it is a list.
    #[serde(deserialize_with = "few_queries")]
    pub queries: Vec<Query>,
    /// The follower's position. A replica that has not reached it refuses.
    pub from: ShardPosition,
}

impl Hedge {
    /// A larger answer is refused, or truncated for a [`Message::ClosedQuery`].
    pub const MAX_BYTES: usize = 1 << 20;
}

/// The store stops reading an answer once its links take more than `max_bytes`, so such an answer may be incomplete.
pub fn may_be_truncated(states: &[Bytes], max_bytes: usize) -> bool {
    states.iter().map(|state| List::decode(state).links.0.len()).sum::<usize>() > max_bytes
}

/// The reply to a [`Hedge`]. It is not part of a stream, so the follower must not cache it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HedgeAnswer {
    /// The item's shard.
    pub shard: ShardId,
    /// The request's number.
    pub request: u64,
    /// An object's state, or one state for each query of a list, all of one version. A refusal has no states.
    pub states: Vec<Bytes>,
    /// The states were read at this version of the shard, or earlier.
    pub watermark: Version,
}

/// One replica's part of a [`Message::Heartbeat`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatEntry {
    /// The replica's shard.
    pub shard: ShardId,
    /// How far the replica has applied its log.
    pub position: ShardPosition,
    /// How good a source the replica is.
    pub health: Health,
    /// Whether the replica would open a stream to any follower. After a restart, it does not until it has caught up.
    pub may_answer: bool,
}

/// A command on its way to a shard's primary, through at most one other replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    /// The shard whose log should order the command.
    pub shard: ShardId,
    /// The node that awaits the outcome.
    pub origin: NodeId,
    /// The origin's number for the proposal, which the outcome repeats.
    pub request: u64,
    /// If set, only the primary of this term may take the command. That keeps a follower's writes on one path, and
    /// so in one order.
    pub term: Option<u64>,
    /// What to put in the log.
    pub command: Command,
}

/// A proposal with the evidence that an admin asked for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdminProposal {
    /// The password with which the client logged in. The first leader checks it and drops it, so it reaches no log.
    pub password: Password,
    /// What the admin asked for.
    pub proposal: Proposal,
}

/// A certificate, with the proof that the other end of this very connection holds its private key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CertificateProof {
    /// The certificate, in DER.
    pub certificate: Bytes,
    /// Signs a value that TLS derives from the connection's secrets, so it is of no use on another connection.
    pub signature: Bytes,
}
