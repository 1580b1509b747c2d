//! One client's connection. Its behaviour is in the sibling modules.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use liana_model::{Millis, Now};
use liana_protocol::resp::{Access, Error, Protocol, Reply};

use super::batch::Batch;
use super::block_order::BlockOrder;
use super::config::{SessionConfig, SizeLimits};
use super::multi::MultiBlock;
use super::pipeline_limits::PipelineLimits;
use super::read_ahead::ReadAheadBuffer;
use super::reply_buffer::ReplyBuffer;
use super::sampler::Sampler;
use super::time_slice::TimeSlice;
use crate::job::{ClientId, HitCounts, PartitionJob, ReadJob, ReplyId};
use crate::monitoring::Activity;
use crate::overload::{ClientLoad, Overload};
use crate::shared::Shared;
use crate::source::seen_versions::{self, SeenVersions};

/// How much is taken from the socket of a session that waits for the catalog.
const READ_AHEAD: usize = 8 << 20;
/// Less input than this can wait for the client to read, and then only this much is kept ready for it.
pub(super) const FEW_COMMANDS: usize = 64 << 10;
const KEPT_READY: usize = 1 << 20;

/// What the sessions of one thread share.
#[derive(Default)]
pub struct ThreadState {
    pub now: Now,
    /// For the partitions, in this order.
    pub jobs: Vec<PartitionJob>,
    pub hit_counts: HitCounts,
    pub sampler: Sampler,
    /// The commands that were shed before they became jobs.
    pub refusals: Activity,
    /// Spreads new objects over their home's shards. It should start at random.
    pub placement_counter: u64,
    pub(super) batch: Batch,
    pub(super) overload: Overload,
    pub pipeline_limits: PipelineLimits,
    pub time_slice: TimeSlice,
}

impl ThreadState {
    /// The input that the session has just been given had waited this long, behind its own earlier input.
    #[inline]
    pub fn note_backlog(&mut self, session: &mut Session, wait: Millis) {
        self.overload.note_backlog(&mut session.load, wait, self.now);
    }

    /// To be called after each turn, with its length. What came just after it began has waited for all of it.
    pub fn note_iteration(&mut self, length: Millis, shared: &Shared) {
        self.overload.note_iteration(length, shared.miss_wait(), self.now);
    }
}

/// Whether the link types that the view's catalog lacks are known to be undefined.
pub(super) enum CatalogCheck {
    None,
    /// It speaks for the input that had come when it began.
    Running,
    /// It still runs, but the input that is now being taken came after it began.
    Outdated,
    Done(Result<(), Error>),
}

impl CatalogCheck {
    #[inline]
    pub(super) fn is_running(&self) -> bool {
        matches!(self, CatalogCheck::Running | CatalogCheck::Outdated)
    }

    #[inline]
    pub(super) fn outdate(&mut self) {
        *self = if self.is_running() { CatalogCheck::Outdated } else { CatalogCheck::None };
    }
}

pub struct Session {
    pub(super) client: ClientId,
    pub(super) protocol: Protocol,
    pub(super) config: Arc<SessionConfig>,
    /// None until the client has logged in, and then its role. The sizes in force change with it.
    pub(super) access: Option<Access>,
    pub(super) size_limits: SizeLimits,
    /// Commands not yet taken, and how long this must be before it is worth looking at again.
    pub(super) input: Vec<u8>,
    pub(super) needed: usize,
    pub(super) arrived_at: Millis,
    pub(super) read_ahead_buffer: ReadAheadBuffer,
    /// There is a whole command in `input` that cannot be taken yet.
    pub(super) paused: bool,
    /// No more input will come. What has come is still answered.
    pub(super) has_hung_up: bool,
    /// No more input will be looked at, even if it has come.
    pub(super) ended: bool,
    /// It has more than [`FEW_COMMANDS`] waiting, and may not read before it has sent the rest.
    pub(super) still_sending: bool,
    /// How many items are answered together. It is one until they have proved small.
    pub(super) batch_items: usize,
    /// With more replies unsent than this, it takes no further command in this turn.
    pub(super) yield_above_bytes: usize,
    /// Once its output's text is longer than this, it passes further items on as if they had missed.
    pub(super) hit_bytes_limit: usize,
    /// How many unanswered items it may have, so that their replies fit even if they are as large as its recent ones.
    pub(super) max_pending_replies: usize,
    /// How much input it takes while it is paused. A command's deadline runs only once the session has taken its bytes.
    pub(super) read_ahead_limit: usize,
    /// It is paused only so that other sessions have their turn.
    pub(super) has_yielded: bool,
    pub(super) load: ClientLoad,
    pub(super) output: ReplyBuffer,
    /// Unanswered writes without `SESSION`. The reads behind them are parked until they are answered.
    pub(super) own_writes: BTreeSet<ReplyId>,
    pub(super) blocked_reads: VecDeque<ReadJob>,
    pub(super) seen_versions: SeenVersions,
    /// Unanswered `LINK.DEFINE`s. Any other command may depend on them, so it waits.
    pub(super) defines: BTreeSet<ReplyId>,
    pub(super) catalog_check: CatalogCheck,
    pub(super) multi: MultiBlock,
    pub(super) block_order: BlockOrder,
    /// When a read may next be answered with `MOVED`. On an ordinary port, that time never comes.
    pub(super) may_redirect_at: Millis,
}

impl Session {
    /// For a client that needs no password.
    pub fn new(client: ClientId) -> Session {
        Session::with_config(client, Arc::default())
    }

    pub fn with_config(client: ClientId, config: Arc<SessionConfig>) -> Session {
        Session {
            access: config.users.is_none().then_some(Access::Admin),
            size_limits: if config.users.is_none() {
                config.size_limits
            } else {
                SizeLimits::UNAUTHENTICATED
            },
            may_redirect_at: if config.is_cluster_port { 0 } else { Millis::MAX },
            config,
            client,
            protocol: Protocol::default(),
            input: Vec::new(),
            needed: 0,
            arrived_at: 0,
            read_ahead_buffer: ReadAheadBuffer::default(),
            paused: false,
            has_hung_up: false,
            ended: false,
            still_sending: false,
            batch_items: 1,
            yield_above_bytes: 0,
            hit_bytes_limit: 0,
            max_pending_replies: usize::MAX,
            read_ahead_limit: FEW_COMMANDS,
            has_yielded: false,
            load: ClientLoad::new(client),
            output: ReplyBuffer::default(),
            own_writes: BTreeSet::new(),
            blocked_reads: VecDeque::new(),
            seen_versions: SeenVersions::new(seen_versions::CONNECTION_ITEMS),
            defines: BTreeSet::new(),
            catalog_check: CatalogCheck::None,
            multi: MultiBlock::default(),
            block_order: BlockOrder::default(),
        }
    }

    /// While this is false, the client's bytes should be left in its socket.
    pub fn wants_input(&self) -> bool {
        let awaits_catalog = || self.catalog_check.is_running() || !self.defines.is_empty();
        let has_room = || match awaits_catalog() {
            true => self.read_ahead_buffer.bytes() < READ_AHEAD,
            false => self.input.len() + self.read_ahead_buffer.bytes() < self.read_ahead_limit,
        };
        self.is_open() && (!self.paused || has_room())
    }

    /// Whether the next command should wait for the client to read. Replies that nobody reads cost the
    /// thread's time, but a client that sends a long pipeline before it reads must not be left stuck.
    #[inline]
    pub(super) fn has_too_much_unsent(&self) -> bool {
        let unsent = self.output.bytes();
        unsent > self.size_limits.replies / 3
            || (unsent > KEPT_READY && !self.still_sending && self.output.pending_replies() == 0)
    }

    /// Such a session needs [`Session::resume`] after it has been sent from or answered, and on each tick.
    pub fn is_paused(&self) -> bool {
        self.paused
    }

    /// Whether it is paused only until the next turn.
    pub fn has_yielded(&self) -> bool {
        self.has_yielded
    }

    /// The client has stopped sending. What it sent before is still answered.
    pub fn end_input(&mut self) {
        self.has_hung_up = true;
    }

    #[inline]
    pub(super) fn is_open(&self) -> bool {
        !self.has_hung_up && !self.ended
    }

    pub fn is_finished(&self) -> bool {
        !self.is_open() && !self.paused && self.output.pending_replies() == 0 && self.output.bytes() == 0
    }

    pub fn awaits_answers(&self) -> bool {
        self.output.pending_replies() > 0 || self.catalog_check.is_running()
    }

    /// About how much memory its unanswered commands, its unsent replies and its record take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.input.len()
            + self.read_ahead_buffer.bytes()
            + self.seen_versions.bytes()
            + self.multi.bytes()
            + self.output.kept_bytes()
            + self.output.pending_replies() * size_of::<ReadJob>()
    }

    /// The room that its buffers keep for later commands.
    #[inline]
    pub fn spare_bytes(&self) -> usize {
        self.input.capacity().saturating_sub(2 * self.input.len()) + self.output.spare_bytes()
    }

    pub fn free_spare_bytes(&mut self) {
        self.input.shrink_to(2 * self.input.len());
        self.blocked_reads.shrink_to_fit();
        self.output.free_spare_bytes();
    }

    /// How many bytes of replies it has made itself, from the start.
    #[inline]
    pub fn replied_bytes(&self) -> usize {
        self.output.text_bytes()
    }

    /// The memory of its unanswered writes, which the partitions hold.
    #[inline]
    pub fn write_bytes(&self) -> usize {
        self.output.unanswered_writes()
    }

    /// Frees the memory of its [record](crate::source::seen_versions), and returns whether there was any. After a fallback, the
    /// connection may then be refused more than it must be.
    pub fn collapse_seen_versions(&mut self) -> bool {
        self.seen_versions.collapse()
    }

    /// The replies that may go out now, in pieces.
    pub fn sendable(&self) -> impl Iterator<Item = &[u8]> {
        self.output.sendable()
    }

    /// The first `count` sendable bytes have gone.
    pub fn consume(&mut self, count: usize) {
        self.output.consume(count);
    }

    #[inline]
    pub(super) fn reply(&mut self) -> Reply<'_> {
        Reply::new(self.output.buffer(), self.protocol)
    }
}
