//! Carries out `OBJ.SCAN` and `LINK.SCAN`, which bypass the cache. Each page takes two steps:
//!
//! 1. A read without parts takes the shard through [the gate](crate::gate). A scan enters a shard with `FRESH`. Its cursor then
//!    keeps the watermark as a floor, so the shard's further pages cross no region, whichever follower serves them. The
//!    connection's own writes are a floor too, and a shard that has fallen back below what the connection has seen must wait.
//! 2. The source reads the page, at that position or a later one.
//!
//! A command goes on to further pages and shards while it has room and time.
//!
//! Pages are large, so only a few commands may be *running*: awaiting a page, or holding one. The others wait between the two
//! steps, where connections take turns.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::scan::ScanError;
use liana_model::type_scan::{ScannedItem, TypePage, TypeScan};
use liana_model::{Key, Millis, NodeId, ShardId, Version};
use liana_protocol::peer::Message;
use liana_protocol::resp::{Code, Error, Protocol, Reply, ScanCursor, TypeScanRequest};

use super::scans::busy;
use crate::context::PartitionContext;
use crate::fair_queue::FairQueue;
use crate::fallback::SeenVersion;
use crate::gate::{RequiredFreshness, ShardFloors, Summary};
use crate::job::{AnswerContent, ClientId, JobKind, PartitionJob, ReadJob, ReplyId, error_reply};
use crate::shared::PartitionView;
use crate::timeouts::{READ_TIMEOUT, SCAN_GOES_ON_FOR, TICK};

/// A command takes no further page once its items have this much data.
const REPLY_BYTES: usize = 512 << 10;
/// How many commands may be running, and how many may be unanswered, in all partitions together.
const MAX_RUNNING: usize = 48;
const MAX_UNANSWERED: usize = 16_384;

/// One command, whose cursor moves on as its pages arrive.
pub(crate) struct TypeScanJob {
    pub client: ClientId,
    pub protocol: Protocol,
    pub reply_id: ReplyId,
    pub request: TypeScanRequest,
    pub arrived_at: Millis,
    pub own_writes: ShardFloors,
    /// What the connection has seen of the command's first shard. Any other is entered with `FRESH`, which covers that.
    pub seen: SeenVersion,
    /// The unstable versions in `items`.
    pub shown: Vec<(Key, SeenVersion)>,
    /// The watermark at which the last page was asked for.
    pub asked_at: Version,
    /// See [`Demand::sees_all_writes`](crate::gate::Demand::sees_all_writes).
    pub sees_all_writes: bool,
    /// The last bulk load that the connection has been shown, or that these pages show.
    pub load: u64,
    /// `None` until the first page has come.
    pub items: Option<Vec<ScannedItem>>,
}

#[derive(Default)]
pub struct TypeScans {
    /// By the number of the request that each awaits.
    waiting: BTreeMap<u64, (Box<TypeScanJob>, Step)>,
    /// The requests in `waiting` whose commands are running.
    running: BTreeSet<u64>,
    /// The commands that have passed the gate, and await their turn to run.
    queued: FairQueue<Box<TypeScanJob>>,
    queue_length: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    AtGate,
    /// The request shares the fate of the stream that was opened at that time.
    Sent(NodeId, Millis),
    /// It starts again on the next tick.
    TurnedAway {
        was_busy: bool,
    },
}

impl TypeScanJob {
    pub fn shard(&self) -> ShardId {
        self.request.cursor.expect("a scan that has ended is answered").shard
    }

    fn cursor(&mut self) -> &mut ScanCursor {
        self.request.cursor.as_mut().expect("a scan that has ended is answered")
    }

    fn last_own_write(&self) -> Version {
        fail::fail_point!("scan-ignores-own-writes", |_| 0);
        self.own_writes.of(self.shard())
    }

    /// A connection has also seen its own recent writes, so a scan that ignores those must ignore this too.
    fn seen_of_shard(&self) -> Option<SeenVersion> {
        fail::fail_point!("scan-ignores-own-writes", |_| None);
        Some(self.seen).filter(|seen| seen.shard == self.shard())
    }

    fn room(&self) -> usize {
        self.request.count.saturating_sub(self.items.as_ref().map_or(0, Vec::len))
    }

    fn deadline(&self) -> Millis {
        self.arrived_at + if self.items.is_some() { SCAN_GOES_ON_FOR } else { READ_TIMEOUT }
    }

    /// A command that has made progress answers with that, and its next call meets the error.
    fn fail(&self, error: &Error, context: &mut PartitionContext) {
        match self.items {
            Some(_) => self.answer(context),
            None => {
                context.answer(self.client, AnswerContent::Read(self.reply_id, error_reply(error).into()))
            }
        }
    }

    /// A page does not say how new it is, and a link has no version. But no reader is [judged](crate::gate) by a version beyond
    /// the stream, so the watermark is the most that can be noted.
    fn note_shown(&mut self, items: &[ScannedItem], context: &PartitionContext) {
        let (shard, source) = (self.shard(), context.source(self.shard()));
        let watermark = self.asked_at.max(source.position().version);
        for item in items {
            let (id, version) = match *item {
                ScannedItem::Object { id, version, .. } => (id, version.min(watermark)),
                ScannedItem::Link { id1, .. } => (id1, watermark),
            };
            if version > source.stable() {
                let shown = (self.request.kind.key_of(id), SeenVersion::written(shard, version));
                self.shown.extend((self.shown.last() != Some(&shown)).then_some(shown));
            }
        }
    }

    fn answer(&self, context: &mut PartitionContext) {
        for &(key, seen) in &self.shown {
            context.answer(self.client, AnswerContent::Shown(self.reply_id, key, seen));
        }
        let mut bytes = Vec::new();
        self.request.reply(self.items.as_deref().unwrap_or_default(), Reply::new(&mut bytes, self.protocol));
        context.answer_query(self.client, self.reply_id, bytes.into(), Summary { load: Some(self.load) });
    }
}

impl TypeScans {
    pub fn running(&self) -> usize {
        self.running.len()
    }

    pub fn submit(&mut self, job: Box<TypeScanJob>, context: &mut PartitionContext) {
        let holds_page = job.items.is_some();
        let is_full = self.waiting.len() + self.queue_length >= MAX_UNANSWERED / context.shared.partitions();
        if is_full || (holds_page && !self.has_room(context)) {
            return job.fail(&busy(), context);
        }
        self.ask_gate(job, holds_page, context);
    }

    /// Whether another command may run. No command is queued while this holds.
    fn has_room(&self, context: &PartitionContext) -> bool {
        self.running.len() < MAX_RUNNING.div_ceil(context.shared.partitions())
    }

    /// The shard may have changed while a command was queued, so it passes the gate again.
    fn run_queued(&mut self, context: &mut PartitionContext) {
        while self.has_room(context)
            && let Some(job) = self.queued.pop(|_| 1, |_| true)
        {
            self.queue_length -= 1;
            self.ask_gate(job, true, context);
        }
    }

    /// Removes the command that awaits this request, and gives its turn to the next.
    fn take(&mut self, request: u64, context: &mut PartitionContext) -> Option<Box<TypeScanJob>> {
        let (job, _) = self.waiting.remove(&request)?;
        self.running.remove(&request);
        self.run_queued(context);
        Some(job)
    }

    fn ask_gate(&mut self, mut job: Box<TypeScanJob>, is_running: bool, context: &mut PartitionContext) {
        let request = context.next_request();
        if is_running {
            self.running.insert(request);
        }
        let mut read = ReadJob::new(job.client, job.protocol, job.shard(), Key::object(0), job.arrived_at);
        read.demand.required.floor = floor_of(job.cursor()).max(job.last_own_write());
        if let Some(seen) = job.seen_of_shard() {
            read.demand.seen = seen;
        }
        read.demand.sees_all_writes = job.sees_all_writes;
        read.demand.shown_load = job.load;
        read.for_request = Some(request);
        context.jobs.push(PartitionJob(JobKind::Read(read)));
        self.waiting.insert(request, (job, Step::AtGate));
    }

    /// The gate has found the shard fit for the scan, or else held for now.
    pub fn judged(
        &mut self,
        request: u64,
        is_fit: bool,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let may_run = self.running.contains(&request) || self.has_room(context);
        let Some((job, step)) = self.waiting.get_mut(&request) else { return };
        *step = Step::TurnedAway { was_busy: false };
        let (shard, source) = (job.shard(), context.source(job.shard()));
        let Some(node) = source.node().filter(|_| is_fit) else { return };
        if job.cursor().floor == 0 {
            job.cursor().floor = view.watermark(shard).version;
        }
        if !may_run {
            let (job, _) = self.waiting.remove(&request).expect("it was found above");
            self.queue_length += 1;
            return self.queued.push_back(job.client, job);
        }
        self.running.insert(request);
        job.load = job.load.max(view.shard(shard).bulk_load);
        let scan = TypeScan {
            shard,
            kind: job.request.kind.clone(),
            from: job.cursor().position,
            limit: job.room(),
        };
        let (sent, from) = (Step::Sent(node, source.opened_at()), source.position());
        job.asked_at = from.version;
        if context.connections.send(node, &Message::ScanType { request, scan: scan.into(), from }) {
            *step = sent;
        }
    }

    pub fn refused(&mut self, request: u64, error: &Error, context: &mut PartitionContext) {
        if let Some(job) = self.take(request, context) {
            job.fail(error, context);
        }
    }

    pub fn scanned(
        &mut self,
        request: u64,
        page: Result<TypePage, ScanError>,
        context: &mut PartitionContext,
    ) {
        let Some((_, step)) = self.waiting.get_mut(&request) else { return };
        let TypePage { items, next } = match page {
            Ok(page) => page,
            Err(reason) => return *step = Step::TurnedAway { was_busy: reason == ScanError::Busy },
        };
        let mut job = self.take(request, context).expect("it was found above");
        job.note_shown(&items, context);
        match next {
            Some(position) => job.cursor().position = position,
            None => job.request.cursor = job.request.after(job.shard()),
        }
        let found = job.items.get_or_insert_default();
        found.extend(items);
        let has_room =
            found.iter().map(|item| item.data().len()).sum::<usize>() < REPLY_BYTES && job.room() > 0;
        if job.request.cursor.is_some() && has_room && context.now.steady < job.deadline() {
            context.jobs.push(PartitionJob(JobKind::TypeScan(job)));
        } else {
            job.answer(context);
        }
    }

    pub fn tick(&mut self, context: &mut PartitionContext) {
        for (request, (job, step)) in std::mem::take(&mut self.waiting) {
            let source = context.source(job.shard());
            let is_awaited = step == Step::AtGate
                || source.node().is_some_and(|node| step == Step::Sent(node, source.opened_at()));
            // The gate's own refusal names the cause, and is due at the same time.
            let grace = if step == Step::AtGate && job.items.is_none() { 2 * TICK } else { 0 };
            if job.deadline() + grace <= context.now.steady {
                self.running.remove(&request);
                job.fail(&timeout(job.shard(), step), context);
            } else if is_awaited {
                self.waiting.insert(request, (job, step));
            } else {
                // A command that holds no page gives up its turn, so a shard that cannot answer delays no other.
                self.running.remove(&request);
                let holds_page = job.items.is_some();
                self.ask_gate(job, holds_page, context);
            }
        }
        for job in self.queued.take(|job| job.deadline() <= context.now.steady) {
            self.queue_length -= 1;
            job.fail(&busy(), context);
        }
        self.run_queued(context);
    }
}

fn floor_of(cursor: &ScanCursor) -> u64 {
    fail::fail_point!("scan-starts-stale", |_| cursor.floor);
    if cursor.floor == 0 {
        return RequiredFreshness::FRESH;
    }
    fail::fail_point!("scan-forgets-floor", |_| 0);
    cursor.floor
}

fn timeout(shard: ShardId, step: Step) -> Error {
    match step {
        Step::TurnedAway { was_busy: true } => busy(),
        _ => Code::Unavailable
            .because(format!("no copy of shard {shard} has answered in time; try again with this cursor")),
    }
}
