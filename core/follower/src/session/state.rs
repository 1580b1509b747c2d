//! One client's connection. Its behaviour is in the sibling modules.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use liana_model::{Millis, Now};
use liana_protocol::resp::{Access, Error, Protocol, Reply};

use super::ahead::Ahead;
use super::allowance::Allowance;
use super::batch::Batch;
use super::block::Block;
use super::output::Output;
use super::sampler::Sampler;
use super::terms::{Sizes, Terms};
use super::time_slice::TimeSlice;
use crate::activity::Activity;
use crate::job::{ClientId, Hole, Job, Read, Tally};
use crate::overload::{ClientLoad, Overload};
use crate::partitions::Shared;
use crate::record::{self, Record};

/// How much is taken from the socket of a session that waits for the catalog.
const READ_AHEAD: usize = 8 << 20;
/// Less input than this can wait for the client to read, and then only this much is kept ready for it.
pub(super) const FEW_COMMANDS: usize = 64 << 10;
const KEPT_READY: usize = 1 << 20;

/// What the sessions of one thread share.
#[derive(Default)]
pub struct Desk {
    pub now: Now,
    /// For the partitions, in this order.
    pub jobs: Vec<Job>,
    pub tally: Tally,
    pub sampler: Sampler,
    /// The commands that were shed before they became jobs.
    pub refusals: Activity,
    /// Spreads new objects over their home's shards. It should start at random.
    pub added: u64,
    pub(super) batch: Batch,
    pub(super) overload: Overload,
    pub allowance: Allowance,
    pub time_slice: TimeSlice,
}

impl Desk {
    /// The input that the session has just been given had waited this long, behind its own earlier input.
    #[inline]
    pub fn note_backlog(&mut self, session: &mut Session, wait: Millis) {
        self.overload.note_backlog(&mut session.load, wait, self.now);
    }

    /// To be called after each turn, with its length. What came just after it began has waited for all of it.
    pub fn note_turn(&mut self, length: Millis, shared: &Shared) {
        self.overload.note_turn(length, shared.miss_wait(), self.now);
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
    pub(super) terms: Arc<Terms>,
    /// None until the client has logged in, and then its role. The sizes in force change with it.
    pub(super) access: Option<Access>,
    pub(super) sizes: Sizes,
    /// Commands not yet taken, and how long this must be before it is worth looking at again.
    pub(super) input: Vec<u8>,
    pub(super) needed: usize,
    pub(super) arrived_at: Millis,
    pub(super) ahead: Ahead,
    /// There is a whole command in `input` that cannot be taken yet.
    pub(super) paused: bool,
    /// No more input will come. What has come is still answered.
    pub(super) hung_up: bool,
    /// No more input will be looked at, even if it has come.
    pub(super) ended: bool,
    /// It has more than [`FEW_COMMANDS`] waiting, and may not read before it has sent the rest.
    pub(super) still_sending: bool,
    /// How many items are answered together. It is one until they have proved small.
    pub(super) batch_items: usize,
    /// With more replies unsent than this, it takes no further command in this turn.
    pub(super) turn_ends_at: usize,
    /// Once its output's text is longer than this, it passes further items on as if they had missed.
    pub(super) hits_end_at: usize,
    /// How many unanswered items it may have, so that their replies fit even if they are as large as its recent ones.
    pub(super) most_holes: usize,
    /// How much input it takes while it is paused. A command's deadline runs only once the session has taken its bytes.
    pub(super) read_ahead: usize,
    /// It is paused only so that other sessions have their turn.
    pub(super) has_yielded: bool,
    pub(super) load: ClientLoad,
    pub(super) output: Output,
    /// Unanswered writes without `SESSION`. The reads behind them are parked until they are answered.
    pub(super) own_writes: BTreeSet<Hole>,
    pub(super) parked: VecDeque<Read>,
    pub(super) record: Record,
    /// Unanswered `LINK.DEFINE`s. Any other command may depend on them, so it waits.
    pub(super) defines: BTreeSet<Hole>,
    pub(super) catalog_check: CatalogCheck,
    pub(super) block: Block,
    /// When a read may next be answered with `MOVED`. On an ordinary port, that time never comes.
    pub(super) may_redirect_at: Millis,
}

impl Session {
    /// For a client that needs no password.
    pub fn new(client: ClientId) -> Session {
        Session::on_terms(client, Arc::default())
    }

    pub fn on_terms(client: ClientId, terms: Arc<Terms>) -> Session {
        Session {
            access: terms.users.is_none().then_some(Access::Admin),
            sizes: if terms.users.is_none() { terms.sizes } else { Sizes::STRANGER },
            may_redirect_at: if terms.is_cluster_port { 0 } else { Millis::MAX },
            terms,
            client,
            protocol: Protocol::default(),
            input: Vec::new(),
            needed: 0,
            arrived_at: 0,
            ahead: Ahead::default(),
            paused: false,
            hung_up: false,
            ended: false,
            still_sending: false,
            batch_items: 1,
            turn_ends_at: 0,
            hits_end_at: 0,
            most_holes: usize::MAX,
            read_ahead: FEW_COMMANDS,
            has_yielded: false,
            load: ClientLoad::new(client),
            output: Output::default(),
            own_writes: BTreeSet::new(),
            parked: VecDeque::new(),
            record: Record::new(record::CONNECTION_ITEMS),
            defines: BTreeSet::new(),
            catalog_check: CatalogCheck::None,
            block: Block::default(),
        }
    }

    /// While this is false, the client's bytes should be left in its socket.
    pub fn wants_input(&self) -> bool {
        let awaits_catalog = || self.catalog_check.is_running() || !self.defines.is_empty();
        let has_room = || match awaits_catalog() {
            true => self.ahead.bytes() < READ_AHEAD,
            false => self.input.len() + self.ahead.bytes() < self.read_ahead,
        };
        self.is_open() && (!self.paused || has_room())
    }

    /// Whether the next command should wait for the client to read. Replies that nobody reads cost the
    /// thread's time, but a client that sends a long pipeline before it reads must not be left stuck.
    #[inline]
    pub(super) fn is_too_far_ahead(&self) -> bool {
        let unsent = self.output.bytes();
        unsent > self.sizes.replies / 3
            || (unsent > KEPT_READY && !self.still_sending && self.output.holes() == 0)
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
        self.hung_up = true;
    }

    #[inline]
    pub(super) fn is_open(&self) -> bool {
        !self.hung_up && !self.ended
    }

    pub fn is_finished(&self) -> bool {
        !self.is_open() && !self.paused && self.output.holes() == 0 && self.output.bytes() == 0
    }

    pub fn awaits_answers(&self) -> bool {
        self.output.holes() > 0 || self.catalog_check.is_running()
    }

    /// About how much memory its unanswered commands, its unsent replies and its record take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.input.len()
            + self.ahead.bytes()
            + self.record.bytes()
            + self.output.kept_bytes()
            + self.output.holes() * size_of::<Read>()
    }

    /// The room that its buffers keep for later commands.
    #[inline]
    pub fn spare_bytes(&self) -> usize {
        self.input.capacity().saturating_sub(2 * self.input.len()) + self.output.spare_bytes()
    }

    pub fn free_spare_bytes(&mut self) {
        self.input.shrink_to(2 * self.input.len());
        self.parked.shrink_to_fit();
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

    /// Frees the memory of its [record](crate::record), and returns whether there was any. After a fallback, the
    /// connection may then be refused more than it must be.
    pub fn collapse_record(&mut self) -> bool {
        self.record.collapse()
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
