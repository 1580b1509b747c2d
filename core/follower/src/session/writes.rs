//! Turns a session's writes into jobs, and takes their replies.

use std::collections::VecDeque;

use liana_health::Stage;
use liana_model::access::Access;
use liana_model::{Now, ShardId};
use liana_protocol::resp::{Code, WriteRequest};
use liana_protocol::send_times::{MAX_BACKLOG_WAIT, backlog_refusal};

use super::block_order::{Cluster, Released};
use super::new_ids::NewIds;
use super::reads::too_busy;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::job::{JobKind, PartitionJob, Path, ReplyId, TakenAt, WriteDeadline, WriteJob, error_reply};
use crate::monitoring::Trace;
use crate::shared::{Gauge, NodeView, Shared};
use crate::timeouts::{COMMIT_SLACK, HANDOVER_PAUSE, TIME_TO_COMMIT};

/// A connection with no more than this in unanswered writes is not the cause of a full queue of writes.
const FEW_PENDING_BYTES: usize = 16 << 10;

impl Session {
    fn sheds_write(
        &self,
        write: &WriteRequest,
        shard: ShardId,
        shared: &Shared,
        thread: &mut ThreadState,
    ) -> bool {
        let is_shed =
            thread.overload.refuses_write(write.priority, &self.load, shared.sources([shard]), thread.now)
                && !write.operation.access().needs_admin();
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
        if self.backlogged_at >= self.sent_at + MAX_BACKLOG_WAIT {
            thread.activity.wrote(0, Some(Code::Overloaded));
            self.reply().error(&backlog_refusal());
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
        if self.sheds_write(&request, shard, view.shared, thread) {
            self.reply().error(&too_busy());
            return;
        }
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
            self.past.begin_write(reply_id);
        }
        let block_shards = match request.operation.access() {
            Access::Block(block) => block.shards(view.topology()).into(),
            Access::Single(_) => Box::default(),
        };
        let mut job = WriteJob {
            client: self.client,
            reply_id,
            placing: new_ids.placing(&request),
            homes: new_ids.homes.into(),
            admin_password: self.admin_password_for(&request.operation),
            taken_at: request.once.map(|_| taken_now(shard, view.shared, thread.now)),
            request,
            shard,
            inverse_shard,
            block_shards,
            group: self.order_group,
            chain: None,
            has_asked: false,
            is_made: false,
            was_returned: false,
            has_waited: false,
            path: Path::Direct,
            has_few_pending_writes,
            last_chance: None,
            deadline: WriteDeadline { arrived_at: self.sent_at, waiting_since: self.waiting_since.clone() },
        };
        job.propose_if_away(view.topology());
        self.start_in_order(job, view, thread);
    }

    fn start_in_order(&mut self, job: WriteJob, view: &NodeView, thread: &mut ThreadState) {
        if !self.orders_writes {
            return thread.jobs.push(PartitionJob(JobKind::Write(job)));
        }
        let cluster = Cluster { topology: view.topology(), shared: view.shared, now: thread.now.steady };
        if let Some(job) = self.block_order.admit(job, &cluster) {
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
        shared: &Shared,
        thread: &mut ThreadState,
    ) {
        // These writes have failed for lack of time. One that was refused for what it found has been served.
        let is_given_up = matches!(error, Some(Code::Unknown | Code::Unavailable | Code::Overloaded));
        self.fill_write_reply(reply_id, reply, trace, thread);
        if self.block_order.is_awaited(reply_id) {
            let cluster = Cluster { topology: &shared.schema().topology, shared, now: thread.now.steady };
            let released = match is_given_up {
                true => self.block_order.cancel(reply_id, &cluster),
                false => self.block_order.finish(reply_id, &cluster),
            };
            self.start_released(released, &cluster, thread);
        } else {
            self.block_order.forget(reply_id);
            self.release_reads(thread);
        }
    }

    /// Takes back a write that has not been made, and whose path must be chosen again.
    pub(super) fn resume_write(&mut self, job: WriteJob, shared: &Shared, thread: &mut ThreadState) {
        let cluster = Cluster { topology: &shared.schema().topology, shared, now: thread.now.steady };
        let released = self.block_order.resume(job, &cluster);
        self.start_released(released, &cluster, thread);
    }

    fn start_released(&mut self, released: Vec<Released>, cluster: &Cluster, thread: &mut ThreadState) {
        let mut released = VecDeque::from(released);
        while let Some(Released { mut job, round_trips, time_needed }) = released.pop_front() {
            let deadline = job.deadline.current();
            if thread.now.steady + time_needed < deadline {
                let has_waited_long =
                    job.deadline.earliest() < thread.now.steady + HANDOVER_PAUSE + TIME_TO_COMMIT;
                let least_time = time_needed.min(round_trips + COMMIT_SLACK);
                job.last_chance = has_waited_long.then_some(deadline.saturating_sub(least_time));
                thread.jobs.push(PartitionJob(JobKind::Write(WriteJob { has_waited: true, ..job })));
                continue;
            }
            // A partition would refuse this write only on its next tick, so a long chain of them would be answered late.
            thread.activity.wrote(0, Some(Code::Overloaded));
            let mut trace = Trace { shard: Some(job.shard), ..Trace::default() };
            trace.waits.enter(Stage::WriteQueue, 0);
            let reply = error_reply(&WriteJob::waited_too_long(Code::Overloaded));
            self.fill_write_reply(job.reply_id, reply, &trace, thread);
            released.extend(self.block_order.cancel(job.reply_id, cluster));
        }
        self.release_reads(thread);
    }

    fn release_reads(&mut self, thread: &mut ThreadState) {
        self.release_blocked_reads(thread);
        self.release_blocked_feed_reads(thread);
        self.note_waiting_commands();
    }

    /// Tells the unanswered writes how long they may take.
    #[inline]
    pub(super) fn note_waiting_commands(&self) {
        let read = self.blocked_reads.front().map(|read| read.arrived_at);
        let feed_read = self.blocked_feed_reads.front().map(|job| job.arrived_at);
        let untaken = self.paused.then_some(self.sent_at);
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
        self.past.end_write(reply_id);
    }
}

fn taken_now(shard: ShardId, shared: &Shared, now: Now) -> Box<TakenAt> {
    let status = shared.route_status(shard);
    Box::new(TakenAt { wall_us: now.wall_us, shard, history: status.history, age: status.age })
}
