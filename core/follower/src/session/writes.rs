//! Turns a session's writes into jobs, and takes their replies.

use std::collections::VecDeque;

use liana_health::Stage;
use liana_model::Now;
use liana_model::access::Access;
use liana_protocol::resp::{Code, Error, WriteRequest};

use super::block_order::{Cluster, Released};
use super::new_ids::NewIds;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::job::{JobKind, PartitionJob, Path, ReplyId, WriteDeadline, WriteJob, error_reply};
use crate::monitoring::Trace;
use crate::shared::{Gauge, NodeView};
use crate::timeouts::{HANDOVER_PAUSE, SHED_BACKLOG_FOR, TIME_TO_COMMIT, WRITE_TIMEOUT};

/// A connection with no more than this in unanswered writes is not the cause of a full queue of writes.
const FEW_PENDING_BYTES: usize = 16 << 10;

impl Session {
    pub(super) fn sheds_write(&mut self, write: &WriteRequest, thread: &mut ThreadState) -> bool {
        let is_shed = thread.overload.refuses_write(write.priority, &self.load, thread.now);
        if is_shed {
            thread.activity.wrote(0, Some(Code::Overloaded));
            thread.activity.shed.writes += 1;
        }
        is_shed
    }

    /// `blocks_later_reads` says whether the connection's later reads without `SESSION` must see the write.
    pub(super) fn submit_write(
        &mut self,
        request: Box<WriteRequest>,
        blocks_later_reads: bool,
        mut new_ids: NewIds,
        view: &NodeView,
        thread: &mut ThreadState,
    ) {
        let may_be_old = self.may_have_old_input || thread.now.steady > self.lease_ends_at;
        if may_be_old || (self.may_have_old_keys && request.once.is_some()) {
            self.ended = true;
            return;
        }
        if thread.now.steady < self.sheds_backlog_until {
            thread.activity.wrote(0, Some(Code::Overloaded));
            self.reply().error(&too_deep());
            return;
        }
        let has_few_pending_writes =
            self.output.unanswered_writes() + request.operation.size() <= FEW_PENDING_BYTES;
        // A write that waits behind this connection's earlier ones is not seen by any partition, which could shed it.
        let may_be_held = self.output.unanswered_writes() > 0;
        if may_be_held
            && !view.shared.has_room_for_write(has_few_pending_writes, view.total(Gauge::WriteBytes))
        {
            thread.activity.wrote(0, Some(Code::Overloaded));
            self.reply().error(&WriteJob::has_no_room());
            return;
        }
        let (shard, inverse_shard) = match view.topology().shards_for(&request.operation) {
            Some(shards) => shards,
            None => (new_ids.place(request.place, request.once.map(|once| once.digest), view, thread), None),
        };
        // A write with a key may be a retry, which only its key shard can tell.
        if new_ids.lacks_home && request.once.is_none() {
            thread.activity.wrote(0, Some(Code::Unavailable));
            self.reply().error(&WriteJob::has_no_home());
            return;
        }
        let reply_id = self.output.reserve_for_write(request.operation.size());
        if request.operation.access().defines_type() {
            self.defines.insert(reply_id);
        } else if blocks_later_reads {
            self.own_writes.insert(reply_id);
        }
        let block_shards = match request.operation.access() {
            Access::Block(block) => block.shards(view.topology()).into(),
            Access::Single(_) => Box::default(),
        };
        let mut job = WriteJob {
            client: self.client,
            reply_id,
            placing: new_ids.placing(&request.operation),
            homes: new_ids.homes.into(),
            admin_password: self.admin_password_for(&request.operation),
            request,
            shard,
            inverse_shard,
            block_shards,
            chain: None,
            path: Path::Direct,
            has_few_pending_writes,
            last_chance: None,
            deadline: WriteDeadline {
                arrived_at: self.arrived_at,
                waiting_since: self.waiting_since.clone(),
            },
        };
        job.propose_if_away(view.topology());
        self.start_in_order(job, view, thread);
    }

    fn start_in_order(&mut self, job: WriteJob, view: &NodeView, thread: &mut ThreadState) {
        if !self.orders_writes {
            return thread.jobs.push(PartitionJob(JobKind::Write(job)));
        }
        let has_no_outage = |shard| view.shared.route_status(shard).outage.is_none();
        let cluster = Cluster {
            topology: view.topology(),
            me: view.me(),
            now: thread.now.steady,
            may_reroute: &has_no_outage,
        };
        if let Some(job) = self.block_order.admit(job, &cluster, &view.shared.held_writes) {
            thread.jobs.push(PartitionJob(JobKind::Write(job)));
        }
    }

    /// Takes a write's reply, and starts the writes and the reads that were waiting for it.
    pub(super) fn finish_write(
        &mut self,
        reply_id: ReplyId,
        reply: Vec<u8>,
        error: Option<Code>,
        trace: &Trace,
        thread: &mut ThreadState,
    ) {
        // These writes have failed for lack of time. One that was refused for what it found has been served.
        let is_given_up = matches!(error, Some(Code::Unknown | Code::Unavailable | Code::Overloaded));
        if trace.waits.total() >= WRITE_TIMEOUT - TIME_TO_COMMIT && is_given_up {
            self.shed_backlog(thread.now);
        }
        self.fill_write_reply(reply_id, reply, trace, thread);
        let released = match is_given_up {
            true => self.block_order.give_up(reply_id, thread.now.steady),
            false => self.block_order.finish(reply_id, thread.now.steady),
        };
        self.start_released(released, thread);
    }

    /// Takes back a block that now knows which shard decides it.
    pub(super) fn resume_block(&mut self, job: WriteJob, thread: &mut ThreadState) {
        let released = self.block_order.resume(job, thread.now.steady);
        self.start_released(released, thread);
    }

    fn start_released(&mut self, released: Vec<Released>, thread: &mut ThreadState) {
        let mut released = VecDeque::from(released);
        while let Some(Released { mut job, time_needed }) = released.pop_front() {
            let last_chance = job.deadline.current().saturating_sub(time_needed);
            if (self.sheds_backlog_until..last_chance).contains(&thread.now.steady) {
                let has_waited_long =
                    job.deadline.earliest() < thread.now.steady + HANDOVER_PAUSE + TIME_TO_COMMIT;
                job.last_chance = has_waited_long.then_some(last_chance);
                thread.jobs.push(PartitionJob(JobKind::Write(job)));
                continue;
            }
            self.shed_backlog(thread.now);
            // A partition would refuse this write only on its next tick, so a long chain of them would be answered late.
            thread.activity.wrote(0, Some(Code::Overloaded));
            let mut trace = Trace { shard: Some(job.shard), ..Trace::default() };
            trace.waits.enter(Stage::WriteQueue, 0);
            let reply = error_reply(&WriteJob::waited_too_long(Code::Overloaded));
            self.fill_write_reply(job.reply_id, reply, &trace, thread);
            released.extend(self.block_order.cancel(job.reply_id, thread.now.steady));
        }
        self.release_blocked_reads(thread);
        self.release_blocked_feed_reads(thread);
        self.note_waiting_commands();
    }

    /// Called when a write has run out of time. No deadline runs for input that the session has left unread, so each
    /// further part of a deep pipeline would get five seconds of its own.
    fn shed_backlog(&mut self, now: Now) {
        let is_full = self.paused && !self.has_yielded && self.untaken_bytes() >= self.read_ahead_limit;
        if is_full && !self.has_too_much_unsent() {
            self.sheds_backlog_until = now.steady + SHED_BACKLOG_FOR;
        }
    }

    /// Tells the unanswered writes how long they may take.
    #[inline]
    pub(super) fn note_waiting_commands(&self) {
        let read = self.blocked_reads.front().map(|read| read.arrived_at());
        let feed_read = self.blocked_feed_reads.front().map(|job| job.arrived_at);
        let untaken = self.paused.then_some(self.arrived_at);
        self.waiting_since.set([read, feed_read, untaken].into_iter().flatten().min());
    }

    fn fill_write_reply(
        &mut self,
        reply_id: ReplyId,
        reply: Vec<u8>,
        trace: &Trace,
        thread: &mut ThreadState,
    ) {
        self.fill_reply(reply_id, reply.into(), trace, thread);
        self.defines.remove(&reply_id);
        self.own_writes.remove(&reply_id);
    }
}

fn too_deep() -> Error {
    Code::Overloaded
        .because("the write waited too long behind this connection's earlier writes; keep fewer unanswered")
}
