//! What passes between sessions and partitions.

mod reply_bytes;

use liana_model::block::BlockReceipt;
use liana_model::command::Receipt;
use liana_model::query::Query;
use liana_model::{Key, Millis, NodeId, ShardId, Version, Watermark};
use liana_protocol::resp::{Code, Error, FeedRequest, Protocol, Reply, ScanRequest, WriteRequest};
use smallvec::SmallVec;

pub(crate) use self::reply_bytes::ReplyBytes;
use crate::source::seen_versions::SeenVersion;
use crate::timeouts::READ_TIMEOUT;

/// Names a session. It is never used twice.
pub type ClientId = u64;
/// Names a gap in a session's replies.
pub(crate) type ReplyId = u64;
/// A hole with this bit is a ticket. Tickets therefore sort after all other holes, which is the order in which they are made.
pub(crate) const TICKET_BIT: ReplyId = 1 << 63;

pub struct PartitionJob(pub(crate) JobKind);

impl PartitionJob {
    /// Whether its client's later replies must wait for it. They need not if it was answered with a ticket.
    pub fn blocks_its_client(&self) -> bool {
        let reply_id = match &self.0 {
            JobKind::Read(read) => read.parts.first().map(|part| part.0),
            JobKind::Write(write) => Some(write.reply_id),
            JobKind::Scan(scan) => Some(scan.reply_id),
            JobKind::Feed(feed) => Some(feed.reply_id),
            JobKind::Acknowledge(_, committed) => Some(committed.0.sequence()),
            JobKind::AcknowledgeBlock(_, block) => Some(block.write.sequence()),
            JobKind::Activate(_) | JobKind::AwaitWatermark(..) | JobKind::Retry { .. } => return false,
        };
        reply_id.is_none_or(|reply_id| reply_id & TICKET_BIT == 0)
    }
}

pub(crate) enum JobKind {
    Read(ReadJob),
    Write(WriteJob),
    Scan(Box<ScanJob>),
    Feed(Box<FeedJob>),
    /// The rest pass between partitions, for a write whose inverse belongs to that shard. Its stream is wanted.
    Activate(ShardId),
    /// The write will wait for this version.
    AwaitWatermark(ShardId, Version),
    /// The write is visible in its ordering shard, and is to be acknowledged once it is visible in this one.
    Acknowledge(ShardId, Box<(PendingWrite, Receipt)>),
    /// The block must next become visible in the partition that owns this shard.
    AcknowledgeBlock(ShardId, Box<CommittedBlock>),
    /// Another partition's shard has a new route, which the writes that were held may have been waiting for.
    Retry {
        partition: usize,
    },
}

/// All that one command asks of one item. It is answered from one version.
pub(crate) struct ReadJob {
    pub client: ClientId,
    pub protocol: Protocol,
    pub shard: ShardId,
    pub key: Key,
    /// None, for a check of the catalog.
    pub parts: SmallVec<[(ReplyId, Query); 1]>,
    pub required: RequiredFreshness,
    /// What its connection's [record](crate::source::seen_versions) had for the item. The answer must not be older.
    pub seen: SeenVersion,
    /// Nor may it be older than any write that this follower has acknowledged.
    pub sees_all_writes: bool,
    /// It has had its one chance of a [hedge](crate::reads::hedges).
    pub is_hedged: bool,
    pub deadline: Millis,
    /// The leader whose [window](crate::admission::Admission) it counts against, and when it began to wait for room there.
    pub admitted_to: Option<NodeId>,
    pub queued_at: Option<Millis>,
}

impl ReadJob {
    /// It has no parts yet, and any copy is fresh enough for it.
    #[inline]
    pub fn new(
        client: ClientId,
        protocol: Protocol,
        shard: ShardId,
        key: Key,
        arrived_at: Millis,
    ) -> ReadJob {
        ReadJob {
            client,
            protocol,
            shard,
            key,
            parts: SmallVec::new(),
            required: RequiredFreshness::default(),
            seen: SeenVersion::default(),
            sees_all_writes: false,
            deadline: arrived_at + READ_TIMEOUT,
            is_hedged: false,
            admitted_to: None,
            queued_at: None,
        }
    }

    pub fn queries(&self) -> Vec<Query> {
        self.parts.iter().map(|part| part.1.clone()).collect()
    }

    /// The most links that a leader would walk to answer it.
    pub fn links_walked(&self) -> u64 {
        Query::links_walked(self.parts.iter().map(|part| &part.1))
    }

    pub fn arrived_at(&self) -> Millis {
        self.deadline.saturating_sub(READ_TIMEOUT)
    }
}

pub(crate) struct WriteJob {
    pub client: ClientId,
    pub reply_id: ReplyId,
    pub request: Box<WriteRequest>,
    /// The shard that orders it, and the shard of its inverse.
    pub shard: ShardId,
    pub inverse_shard: Option<ShardId>,
    /// For a block, every shard that it writes to, in order. `shard` is then its coordinator.
    pub block_shards: Box<[ShardId]>,
    /// It is small, and its connection has few other writes unanswered.
    pub is_light: bool,
    pub deadline: Millis,
}

/// A write that a partition has taken, and not yet answered.
pub(crate) struct PendingWrite {
    pub write: WriteJob,
    pub shard: ShardId,
    /// The shard that must mirror it.
    pub inverse_shard: Option<ShardId>,
    /// The memory that the write takes. Every tick adds these up, which is quicker if it need not follow a pointer.
    pub footprint: usize,
    pub sent_at: Millis,
    /// What its session must record before the client is told.
    pub unstable: Vec<(Key, SeenVersion)>,
}

/// A block that every one of its shards has committed, and that is not yet visible at this follower.
pub(crate) struct CommittedBlock {
    pub write: PendingWrite,
    pub receipt: BlockReceipt,
    /// The watermarks that belong to the partitions which the block has not left yet.
    pub awaited: Vec<(ShardId, Version)>,
}

#[derive(Clone, Copy)]
pub(crate) struct ScanJob {
    pub client: ClientId,
    pub protocol: Protocol,
    pub reply_id: ReplyId,
    pub request: ScanRequest,
    pub deadline: Millis,
}

/// A read of the change feed. It goes to the partition of its first stream, which reads the other streams too.
pub(crate) struct FeedJob {
    pub client: ClientId,
    pub protocol: Protocol,
    pub reply_id: ReplyId,
    pub request: FeedRequest,
    pub arrived_at: Millis,
}

/// How fresh a copy of one shard must be for a read.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RequiredFreshness {
    /// A version that the shard has committed. Nothing will do but a watermark that has reached it.
    pub version: Version,
    /// These are met by a watermark that has reached them, or else by a barrier, which covers every
    /// acknowledged write whatever the clocks say.
    pub floor: Version,
    pub wall_us: u64,
}

impl RequiredFreshness {
    /// A floor that no watermark reaches, so that only a barrier meets it.
    pub const FRESH: Version = Version::MAX;

    #[inline]
    pub fn is_met(&self, watermark: &Watermark) -> bool {
        self.version <= watermark.version && !self.wants_barrier(watermark)
    }

    #[inline]
    pub fn wants_barrier(&self, watermark: &Watermark) -> bool {
        self.floor > watermark.version || self.wall_us > watermark.wall_us
    }
}

pub struct Answer {
    pub client: ClientId,
    pub(crate) content: AnswerContent,
}

impl Answer {
    /// The size of the reply to a read, if that is what it holds.
    #[inline]
    pub fn read_bytes(&self) -> usize {
        if let AnswerContent::Read(_, bytes) = &self.content { bytes.len() } else { 0 }
    }

    /// Puts a refusal in place of the reply to a read.
    pub fn refuse_read(&mut self) {
        if let AnswerContent::Read(_, bytes) = &mut self.content {
            let error = Code::Overloaded.because("too many large replies are unread; try again later");
            *bytes = error_reply(&error).into();
        }
    }
}

pub(crate) enum AnswerContent {
    Read(ReplyId, ReplyBytes),
    Write(ReplyId, Vec<u8>),
    /// Comes before an answer that tells of a version which is not yet stable.
    Seen(Key, SeenVersion),
    /// One of the connection's reads has waited this long behind its own earlier ones.
    Queued(Millis),
    /// The view's catalog now has every type defined before the check began; or why that is unknown.
    Catalog(Result<(), Error>),
}

/// Counts items read.
#[derive(Clone, Copy, Debug, Default)]
pub struct HitCounts {
    pub hits: u64,
    pub misses: u64,
}

pub(crate) fn error_reply(error: &Error) -> Vec<u8> {
    let mut bytes = Vec::new();
    Reply::new(&mut bytes, Protocol::Resp2).error(error);
    bytes
}
