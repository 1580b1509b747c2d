//! Admits a connection's reads of the change feed.
//!
//! A full page takes milliseconds to read and to render, and shares the leader's connection with every cache miss. So a
//! connection may have only a few of these commands started, and the more it has, the smaller their pages are. A deep
//! pipeline then has about as many bytes in flight as one consumer has.

use liana_model::{Millis, ShardId};
use liana_protocol::resp::{Code, Error, FeedCommand, FeedRequest, FeedStart};

use super::reads::too_busy;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::job::{FeedJob, JobKind, PartitionJob, error_reply};
use crate::monitoring::Trace;
use crate::shared::Shared;
use crate::timeouts::{BLOCKING_READ_HOLDS_WRITES, READ_TIMEOUT};

const MAX_STARTED: usize = 64;
/// The size of the entries that a connection's only started command asks for.
const REPLY_BYTES: usize = 512 << 10;

impl FeedJob {
    fn bytes(&self) -> usize {
        size_of::<FeedJob>() + 2 * size_of_val(&self.request.streams[..])
    }

    /// Such a read would skip the writes that overtook it. One that does not block finds nothing after `$`, whenever it runs.
    fn blocks_at_end(&self) -> bool {
        matches!(self.request.command, FeedCommand::Read { block: 1.. })
            && self.request.streams.iter().any(|&(_, start)| start == FeedStart::Now)
    }
}

impl Session {
    /// Returns false if the session must pause. The command waits for the connection's own writes, which it must show.
    pub(super) fn read_feed(
        &mut self,
        request: FeedRequest,
        shared: &Shared,
        thread: &mut ThreadState,
    ) -> bool {
        if self.blocked_feed_bytes > thread.pipeline_limits.query_bytes {
            self.backlogged_at = thread.now.steady;
            return false;
        }
        // A reply that has been reserved cannot be filled before its command has been accounted for.
        let is_late = is_late(self.sent_at, thread);
        let leaders = shared.sources(request.streams.iter().map(|&(shard, _)| shard));
        if is_late || thread.overload.refuses_background_read(leaders, thread.now) {
            thread.activity.read_feed(Err(Code::Overloaded));
            self.reply().error(&if is_late { waited_too_long() } else { too_busy() });
            return true;
        }
        let reply_id = self.output.reserve();
        let (client, protocol) = (self.client, self.protocol);
        let job = FeedJob {
            client,
            protocol,
            reply_id,
            request,
            own_versions: Vec::new(),
            reply_bytes: 0,
            arrived_at: self.sent_at,
        };
        self.blocked_feed_bytes += job.bytes();
        if job.blocks_at_end() {
            self.reads_blocking_at_end.push_back(reply_id);
        }
        self.blocked_feed_reads.push_back(job);
        self.release_blocked_feed_reads(thread);
        true
    }

    /// Turns into jobs the reads of the feed that no longer have an unanswered write before them.
    pub(super) fn release_blocked_feed_reads(&mut self, thread: &mut ThreadState) {
        while self.feed_reads.len() < MAX_STARTED
            && self.blocked_feed_reads.front().is_some_and(|job| !self.past.has_write_before(job.reply_id))
            && let Some(job) = self.blocked_feed_reads.pop_front()
        {
            self.blocked_feed_bytes -= job.bytes();
            if job.blocks_at_end() {
                self.reads_blocking_at_end.pop_front();
            }
            // A partition would refuse it only on its next tick, so a long queue of them would be answered late.
            if is_late(job.arrived_at, thread) {
                let error = waited_too_long();
                thread.activity.read_feed(Err(error.code));
                self.fill_reply(job.reply_id, error_reply(&error).into(), &Trace::default(), thread);
                continue;
            }
            self.feed_reads.insert(job.reply_id);
            let floor = |&(shard, _): &(ShardId, _)| self.past.shard_floors().of(shard);
            let own_versions = job.request.streams.iter().map(floor).collect();
            let job = FeedJob { own_versions, reply_bytes: REPLY_BYTES / self.feed_reads.len(), ..job };
            thread.jobs.push(PartitionJob(JobKind::Feed(Box::new(job))));
        }
    }

    /// Whether a write must wait for earlier reads that block at `$` to begin. Once it has waited too long, those reads stop
    /// blocking instead, as if they had timed out. They then name no position, and so skip nothing.
    pub(super) fn write_awaits_feed_reads(&mut self, thread: &ThreadState) -> bool {
        if thread.now.since(self.sent_at) < BLOCKING_READ_HOLDS_WRITES {
            return !self.reads_blocking_at_end.is_empty();
        }
        for reply_id in self.reads_blocking_at_end.drain(..) {
            let index = self.blocked_feed_reads.partition_point(|job| job.reply_id < reply_id);
            self.blocked_feed_reads[index].request.command = FeedCommand::Read { block: 0 };
        }
        false
    }
}

fn is_late(sent_at: Millis, thread: &ThreadState) -> bool {
    thread.now.since(sent_at) >= READ_TIMEOUT
}

fn waited_too_long() -> Error {
    Code::Overloaded
        .because("the read waited too long behind this connection's earlier commands; keep fewer unanswered")
}
