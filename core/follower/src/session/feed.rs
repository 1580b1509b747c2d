//! Admits a connection's reads of the change feed.
//!
//! A full page takes milliseconds to read and to render, and shares the leader's connection with every cache miss. So a
//! connection may have only a few of these commands unanswered, and the more it has, the smaller their pages are. A deep
//! pipeline then has about as many bytes in flight as one consumer has.

use liana_protocol::resp::{Code, FeedCommand, FeedRequest, FeedStart};

use super::reads::too_busy;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::job::{FeedJob, JobKind, PartitionJob};

const MAX_UNANSWERED: usize = 64;
/// The streams that the commands which wait for writes may name together. No partition counts their memory yet.
const MAX_BLOCKED_STREAMS: usize = 8 * MAX_UNANSWERED;
/// The size of the entries that a connection's only unanswered command asks for.
const REPLY_BYTES: usize = 512 << 10;

impl Session {
    /// Returns false if the session must pause. The command waits for the connection's own writes, which it must show.
    pub(super) fn read_feed(&mut self, request: FeedRequest, thread: &mut ThreadState) -> bool {
        if (!self.own_writes.is_empty() && !self.may_be_overtaken(&request))
            || self.feed_reads.len() >= MAX_UNANSWERED
        {
            return false;
        }
        if thread.overload.refuses_feed_read(thread.now) {
            thread.activity.read_feed(Err(Code::Overloaded));
            self.reply().error(&too_busy());
            return true;
        }
        let reply_id = self.output.reserve();
        self.feed_reads.insert(reply_id);
        let job = FeedJob {
            client: self.client,
            protocol: self.protocol,
            reply_id,
            request,
            reply_bytes: REPLY_BYTES / self.feed_reads.len(),
            arrived_at: self.arrived_at,
        };
        self.blocked_feed_reads.push_back(job);
        self.release_blocked_feed_reads(thread);
        true
    }

    /// Turns into jobs the reads of the feed that no longer have an unanswered write before them.
    pub(super) fn release_blocked_feed_reads(&mut self, thread: &mut ThreadState) {
        let oldest = self.own_writes.first().copied();
        let is_free = |job: &FeedJob| oldest.is_none_or(|write| job.reply_id < write);
        while self.blocked_feed_reads.front().is_some_and(is_free)
            && let Some(job) = self.blocked_feed_reads.pop_front()
        {
            thread.jobs.push(PartitionJob(JobKind::Feed(Box::new(job))));
        }
    }

    /// Whether the connection's later commands may go ahead while this one waits. A read that blocks at `$` would skip
    /// their writes. One that does not block finds nothing after `$`, whenever it runs.
    fn may_be_overtaken(&self, request: &FeedRequest) -> bool {
        let blocked: usize = self.blocked_feed_reads.iter().map(|job| job.request.streams.len()).sum();
        let blocks_at_end = matches!(request.command, FeedCommand::Read { block: 1.. })
            && request.streams.iter().any(|&(_, start)| start == FeedStart::Now);
        blocked + request.streams.len() <= MAX_BLOCKED_STREAMS && !blocks_at_end
    }
}
