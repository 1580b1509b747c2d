//! Gathers the pages of one command, and decides when the command is answered.
//!
//! A command waits for a page from each of its streams, so that a near shard with many changes cannot starve a far
//! one. It waits for [`FEED_STRAGGLER_WAIT`] at most, and then leaves out the streams that it could not reach. But a
//! reply without entries says that the consumer has caught up, so that leaves out no stream whose source is only busy.
//!
//! The streams first share the reply's bytes equally. If that leaves most of the bytes unused, the streams that have
//! more entries share the rest in a second round, so one busy shard among many idle ones is still read in large pages.

use std::collections::BTreeMap;

use liana_model::feed::{EarlierEnd, FeedEntry, FeedPage, FeedQuery, PageStamps};
use liana_model::{Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::Message;
use liana_protocol::resp::{Code, Error, FeedCommand, MAX_BLOCK, stream_name};

use super::reply;
use super::stream::{Progress, Stream};
use crate::context::PartitionContext;
use crate::job::{CheckedCatalog, FeedJob};
use crate::reads::catalog_check;
use crate::timeouts::{FEED_STRAGGLER_WAIT, READ_TIMEOUT};

/// For each request that awaits its page, its barrier or the catalog: the number of its command, and the index of its stream in it.
pub(super) type Requests = BTreeMap<u64, (u64, usize)>;

pub(super) struct PendingCommand {
    number: u64,
    pub job: FeedJob,
    /// When the first requests were due. A command may have waited in its session before then.
    started_at: Now,
    streams: Vec<Stream>,
    /// How many streams have a request that is due or unanswered.
    unanswered: usize,
    /// Whether any stream has ever been answered.
    has_reached_any: bool,
    /// The size of all the streams' entries.
    held_bytes: usize,
    /// How many bytes each request asks for.
    page_bytes: usize,
    is_in_second_round: bool,
    refusal: Option<Error>,
}

impl PendingCommand {
    pub fn new(number: u64, job: FeedJob, context: &mut PartitionContext) -> PendingCommand {
        let new_stream = |&(shard, start)| Stream::new(shard, start, context.route_status(shard).version);
        let mut streams: Vec<_> = job.request.streams.iter().map(new_stream).collect();
        for (stream, &stamp) in streams.iter_mut().zip(job.request.stamps.iter().flatten()) {
            stream.stamp = stamp;
        }
        for stream in &streams {
            context.need_stream(stream.shard);
        }
        PendingCommand {
            number,
            unanswered: streams.len(),
            has_reached_any: false,
            held_bytes: 0,
            page_bytes: job.reply_bytes / streams.len(),
            started_at: context.now,
            is_in_second_round: false,
            refusal: None,
            streams,
            job,
        }
    }

    pub fn entries(&self) -> usize {
        self.streams.iter().map(|stream| stream.entries.len()).sum()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Asks for every page that is needed and has not been asked for, or whose request may have been lost.
    pub fn send_due_requests(&mut self, requests: &mut Requests, context: &mut PartitionContext) {
        let is_waiting = self.is_waiting_for_entries(context.now);
        // Very large entries can end a command before every page has come, so no stream may always be asked last.
        let first = self.number.wrapping_mul(0x9e37_79b9) as usize % self.streams.len();
        for index in (first..self.streams.len()).chain(0..first) {
            let stream = &mut self.streams[index];
            let route = context.route_status(stream.shard);
            let Some(to) = route.source else { continue };
            if !stream.needs_request(&route, is_waiting, context.now) {
                continue;
            }
            match stream.progress {
                Progress::Due => {}
                Progress::Sent { request, .. } => _ = requests.remove(&request),
                Progress::Answered { .. } => self.unanswered += 1,
            }
            // The source may only be slow, so a repeated request keeps its number, and the first page to come is taken.
            let (request, first_at) = match std::mem::replace(&mut stream.progress, Progress::Due) {
                Progress::Sent { request, to: asked, first_at, .. } if asked == to => (request, first_at),
                _ => (context.next_request(), context.now.steady),
            };
            let query = stream.next_query(&self.job.request, self.page_bytes);
            if context.connections.send(to, &Message::ReadFeed { request, shard: stream.shard, query }) {
                stream.progress = Progress::Sent { request, to, first_at, at: context.now.steady };
                requests.insert(request, (self.number, index));
            }
        }
    }

    /// Takes the reply to the request of the stream at `index`. After a refusal, the next tick asks again.
    pub fn take_page(
        &mut self,
        index: usize,
        page: Option<FeedPage>,
        stamps: PageStamps,
        earlier: &[EarlierEnd],
        requests: &mut Requests,
        context: &mut PartitionContext,
    ) {
        self.streams[index].progress = Progress::Due;
        let Some(mut page) = page else { return };
        let command = self.job.request.command;
        let stream = &mut self.streams[index];
        if stream.may_lack(self.job.own_versions[index], &page) {
            let request = stream.barrier.send_if_due(stream.shard, context);
            return requests.extend(request.map(|request| (request, (self.number, index))));
        }
        if command == FeedCommand::Position && !stream.name_start(&page, earlier, self.started_at, context) {
            let reason = format!(
                "{} has just changed, from an unknown position; try again",
                stream_name(stream.shard)
            );
            self.refusal = Some(Code::Unavailable.because(reason));
            return;
        }
        let blocks = matches!(command, FeedCommand::Read { block: 1.. });
        if blocks && stream.start_before(&page, earlier, self.started_at, context) {
            return self.send_due_requests(requests, context);
        }
        // The position that stands for `$` need not be that of a change.
        page.is_position_lost &= stream.version_at_start.is_none();
        page.is_position_lost |= stream.has_other_stamp_than(&stamps, &page);
        // An `XRANGE` has no second round, so its one page cannot have a gap in the middle.
        if matches!(command, FeedCommand::Read { .. }) && stream.has_gap_before(&page) {
            self.refusal = Some(Code::Trimmed.because(format!(
                "{} has kept only the changes after {}; start again from an export",
                stream_name(stream.shard),
                page.info.trimmed_through
            )));
            return;
        }
        if matches!(command, FeedCommand::Read { .. }) && page.is_position_lost {
            if stream.may_be_ahead_of(&page) {
                let request = stream.barrier.send_if_due(stream.shard, context);
                return requests.extend(request.map(|request| (request, (self.number, index))));
            }
            self.refusal = Some(Code::Trimmed.because(format!(
                "{} has been recovered or replaced, and has no change at that position; start again from an export",
                stream_name(stream.shard)
            )));
            return;
        }
        let nameable = stream.type_names.nameable_entries(&page.entries, &context.shared.schema().catalog);
        if nameable < page.entries.len() && (nameable == 0 || command == FeedCommand::Info) {
            if stream.type_names.check.is_none() {
                let request = catalog_check::begin(self.job.client, self.job.arrived_at, context);
                stream.type_names.check = page.entries.last().map(|last| (request, last.id.version));
                requests.insert(request, (self.number, index));
            }
            return;
        }
        page.entries.truncate(nameable);

        let next_version = page.watermark.saturating_add(1);
        let shard = stream.shard;
        self.held_bytes += page.entries.iter().map(FeedEntry::size).sum::<usize>();
        stream.append(page, stamps);
        self.unanswered -= 1;
        self.has_reached_any = true;
        if self.is_waiting_for_entries(context.now) {
            context.await_watermark(shard, next_version);
        }
        if self.unanswered == 0 && self.begin_second_round() {
            self.send_due_requests(requests, context);
        }
    }

    /// Takes the version of the barrier of the stream at `index`. The next tick asks for the page again.
    pub fn barrier_committed(&mut self, index: usize, version: Version) {
        self.streams[index].barrier.committed(version);
    }

    pub fn catalog_checked(&mut self, index: usize, catalog: CheckedCatalog) {
        self.streams[index].type_names.end_check(catalog);
    }

    /// Returns whether any stream must be asked again.
    fn begin_second_round(&mut self) -> bool {
        if self.is_in_second_round || self.streams.len() == 1 || self.held_bytes > self.job.reply_bytes / 2 {
            return false;
        }
        for stream in self.streams.iter_mut().filter(|stream| stream.has_more(&self.job.request)) {
            stream.progress = Progress::Due;
            self.unanswered += 1;
        }
        if self.unanswered == 0 {
            return false;
        }
        self.is_in_second_round = true;
        self.page_bytes = (self.job.reply_bytes - self.held_bytes) / self.unanswered;
        true
    }

    pub fn is_ready(&self, context: &PartitionContext) -> bool {
        let now = context.now;
        if self.refusal.is_some() || now.since(self.job.arrived_at) >= READ_TIMEOUT {
            return true;
        }
        let may_leave_out = self.has_reached_any
            && now.since(self.started_at.steady) >= FEED_STRAGGLER_WAIT
            && (self.held_bytes > 0
                || self.streams.iter().all(|stream| stream.wait_at_live_source(context).is_none()));
        let has_heard_enough = self.unanswered == 0 || may_leave_out;
        has_heard_enough && !self.is_waiting_for_entries(now)
    }

    /// Whether the command has no entry yet, and may still block.
    fn is_waiting_for_entries(&self, now: Now) -> bool {
        self.held_bytes == 0
            && now.since(self.started_at.steady) < self.block()
            && now.since(self.job.arrived_at) < MAX_BLOCK
    }

    fn block(&self) -> Millis {
        match self.job.request.command {
            FeedCommand::Read { block } => block,
            FeedCommand::Range { .. } | FeedCommand::Info | FeedCommand::Position => 0,
        }
    }

    pub fn cancel_requests(&self, requests: &mut Requests, context: &mut PartitionContext) {
        for stream in &self.streams {
            if let Progress::Sent { request, to, .. } = stream.progress {
                requests.remove(&request);
                withdraw(request, stream.shard, to, context);
            }
            stream.type_names.check.inspect(|(request, _)| _ = requests.remove(request));
            stream.barrier.requests.iter().for_each(|request| _ = requests.remove(request));
        }
    }

    pub fn reply(&self, context: &PartitionContext) -> Result<Vec<u8>, Error> {
        if let Some(error) = &self.refusal {
            return Err(error.clone());
        }
        if self.held_bytes == 0
            && let Some(stream) = self.streams.iter().find(|stream| stream.waits_for_busy_source(context))
        {
            let name = stream_name(stream.shard);
            return Err(
                Code::Overloaded.because(format!("the leader of {name} is too busy; try again later"))
            );
        }
        if !self.has_reached_any {
            let name = stream_name(self.streams[0].shard);
            let others = if self.streams.len() > 1 { ", nor can the other streams" } else { "" };
            return Err(Code::Unavailable.because(format!("{name} cannot be reached now{others}; try again")));
        }
        reply::render(&self.job, &self.streams, &context.shared.schema().catalog)
    }
}

/// Large entries end a command after a few of its pages. The leader would read the others too, ahead of the next command's.
fn withdraw(request: u64, shard: ShardId, leader: NodeId, context: &mut PartitionContext) {
    fail::fail_point!("abandoned-pages-stay-queued", |_| ());
    if context.connections.is_up(leader) {
        context.connections.send(leader, &Message::ReadFeed { request, shard, query: FeedQuery::NOTHING });
    }
}
