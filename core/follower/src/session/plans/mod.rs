//! Runs `PLAN`. [The interpreter](liana_plan) says what each round reads, and those reads pass the gate as a `READ`'s do.
//!
//! ```text
//!  PLAN --> turn --+--> every read was a hit ---------------------------------> reply
//!            ^     +--> misses --> jobs ... the round's last answer --> ready
//!            |     +--> too much work for one iteration --------------> ready
//!            +------------------- Session::continue_plans ---------------+
//! ```
//!
//! A [turn] goes from round to round for as long as everything is cached, so most plans end in their first. Any other plan
//! becomes *pending*: it has one pending reply, or one ticket, however many jobs it makes. Those jobs' answers come
//! to the plan, since [their ids](read_id) name it.
//!
//! A `READ` with [`ATOMIC`](atomic) is run as a plan, since its reply must be held until all of it is known.
//!
//! A plan is shed only in its first turn. After that it has cost too much to be wasted, and it goes before the connection's
//! new commands. The exception is a large plan, if the node would otherwise have to close connections for lack of memory.

mod atomic;
mod kept;
pub(super) mod pending;
pub(super) mod read_id;
pub(super) mod running;
mod turn;

use std::borrow::Cow;
use std::ops::Range;

use liana_health::Waits;
use liana_plan::{Plan, Room};
use liana_protocol::resp::{Code, CommandId, ParseError, ReadParser};

use self::running::RunningPlan;
use super::accounting::RawCommand;
use super::reads::{not_reading, too_busy};
use super::state::Session;
use super::thread_state::ThreadState;
use crate::gate::Summary;
use crate::job::{ReplyBytes, ReplyId, error_reply};
use crate::monitoring::Trace;
use crate::shared::NodeView;

/// `words` are those of the whole command.
pub(super) fn parse(words: &[&[u8]], view: &NodeView, plan: &mut Plan) -> Result<(), ParseError> {
    plan.parse_from(&words[1..], &mut ReadParser::new(view.catalog(), view.topology(), view.token_keys()))
}

impl Session {
    /// Parses a plan, and gives it its first turn.
    #[inline(never)]
    pub(super) fn start_plan(
        &mut self,
        command: RawCommand,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> Result<(), ParseError> {
        let mut running = thread.spare_plans.take();
        let outcome = parse(command.words, view, &mut running.plan);
        running.plan.options.command = CommandId::PLAN;
        match outcome {
            Ok(()) => self.run_plan(running, &command.input[command.start..command.end], view, thread),
            Err(_) => thread.spare_plans.give(running),
        }
        outcome
    }

    /// The same, for the `READ` that has just been parsed from that part of the input.
    #[inline(never)]
    pub(super) fn start_atomic_read(
        &mut self,
        input: &[u8],
        span: Range<usize>,
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) {
        let mut running = thread.spare_plans.take();
        running.plan.take_read(thread.batch.next_request_buffer());
        self.end_batch(input, view, thread);
        self.run_plan(running, &input[span], view, thread);
    }

    #[inline]
    fn run_plan(
        &mut self,
        mut running: Box<RunningPlan>,
        text: &[u8],
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) {
        if self.take_first_turn(&mut running, text, view, thread) {
            self.suspend_plan(running, thread);
        } else {
            thread.spare_plans.give(running);
        }
    }

    /// Returns whether the plan has become pending. Otherwise it has been answered.
    #[inline]
    fn take_first_turn(
        &mut self,
        running: &mut RunningPlan,
        text: &[u8],
        view: &mut NodeView,
        thread: &mut ThreadState,
    ) -> bool {
        let command = running.plan.options.command;
        self.account.note_taken(1, command);
        self.output.begin();
        let (priority, steps) = (running.plan.options.priority, running.plan.steps());
        if thread.overload.refuses_hit(priority, &self.load, thread.now) {
            thread.activity.shed.saturated += steps as u64;
            self.shed_plan(command, steps, thread);
            return false;
        }
        running.start(self, thread.now);
        let hits = self.take_turn(running, view, thread);
        if !running.deferred.is_empty() && thread.overload.refuses_miss(priority, &self.load, thread.now) {
            thread.activity.shed.misses += steps as u64;
            self.shed_plan(command, steps, thread);
            return false;
        }
        thread.hit_counts.hits += hits;
        if !running.has_ended() {
            let reserved = self.output.reserve();
            debug_assert_eq!(reserved, running.place);
            self.await_replies(command, text, 0, Summary::default(), thread.stall);
            return true;
        }
        running.write_reply(self.output.buffer());
        match running.has_errors() {
            true => thread.commands.count(command, true, None),
            false => thread.commands.count_immediate_read(command),
        }
        self.log_hit_if_slow(text, thread);
        false
    }

    /// Whether the plan must wait for the connection's earlier writes.
    #[inline]
    fn blocks(&self, running: &RunningPlan) -> bool {
        fail::fail_point!("plan-overtakes-writes", |_| false);
        fail::fail_point!(
            "later-turn-overtakes-writes",
            running.place < self.output.id_of_next_reservation() && running.deferred.is_empty(),
            |_| false
        );
        self.past.blocks(&running.plan.options.freshness, running.place)
    }

    fn shed_plan(&mut self, command: CommandId, steps: usize, thread: &mut ThreadState) {
        self.reply().error(&too_busy());
        thread.activity.read(steps, &Waits::default(), Some(Code::Overloaded));
        thread.commands.count(command, true, None);
    }

    fn suspend_plan(&mut self, mut running: Box<RunningPlan>, thread: &mut ThreadState) {
        let is_blocked = self.blocks(&running);
        self.plans.reads += running.deferred.iter().map(|read| read.parts.len()).sum::<usize>();
        self.pass_on(&mut running.deferred, is_blocked, &mut thread.jobs, thread.now);
        self.note_waiting_commands();
        self.plans.insert(running);
    }

    /// The memory of the session's largest pending plan.
    pub fn largest_plan_bytes(&self) -> usize {
        self.plans.largest().map_or(0, |(_, bytes)| bytes)
    }

    /// Frees that memory. The plan is answered with `OVERLOADED` when the session's plans are next continued.
    pub fn shed_largest_plan(&mut self) {
        if let Some((place, _)) = self.plans.largest() {
            self.plans.change(place, RunningPlan::shed);
        }
    }

    /// Whether [`Session::continue_plans`] has work. The caller must ask after each answer, each send and each tick.
    #[inline]
    pub fn can_continue_plans(&self, thread: &ThreadState) -> bool {
        self.plans.has_ready() && self.next_plan(thread).is_some()
    }

    /// The oldest plan that is ready, if it has [room](Room).
    fn next_plan(&self, thread: &ThreadState) -> Option<ReplyId> {
        let (running, is_oldest) = self.plans.first_ready()?;
        let room = Room { reads: thread.pipeline_limits.pending_replies, bytes: self.size_limits.replies };
        let has_room = room.is_ample(self.plans.reads, self.plans.answer_bytes + self.output.bytes());
        (is_oldest || has_room || running.deadline <= thread.now.steady).then_some(running.place)
    }

    /// Gives a turn to the plans that no longer wait for any answer, until they have done one iteration's work. New jobs are
    /// left in [`ThreadState::jobs`].
    pub fn continue_plans(&mut self, view: &mut NodeView, thread: &mut ThreadState) {
        self.plans.begin_iteration(false);
        while !self.plans.has_done_its_share()
            && let Some(place) = self.next_plan(thread)
        {
            let mut running = self.plans.remove(place);
            if running.is_shed {
                self.fill_reply(place, error_reply(&too_busy()).into(), &running.trace, thread);
                continue;
            }
            thread.hit_counts.hits += self.take_turn(&mut running, view, thread);
            if running.has_ended() {
                self.finish_plan(running, thread);
            } else {
                self.suspend_plan(running, thread);
            }
            if thread.time_slice.is_over() {
                break;
            }
        }
    }

    fn finish_plan(&mut self, running: Box<RunningPlan>, thread: &mut ThreadState) {
        self.note_reply_size(running.run.answer_bytes());
        self.account_for_reply(running.place, running.has_errors(), &running.trace, thread);
        self.output.fill_with(running.place, |out| running.write_reply(out));
        thread.spare_plans.give(running);
    }

    /// Takes a partition's reply to one of a plan's reads.
    pub(super) fn deliver_to_plan(
        &mut self,
        id: ReplyId,
        reply: ReplyBytes,
        summary: Summary,
        trace: &Trace,
    ) {
        let room = Room { reads: usize::MAX, bytes: self.size_limits.replies };
        let has_room = room.takes_answer(self.output.bytes() + self.plans.answer_bytes, reply.len());
        let place = read_id::place_of(id);
        self.plans.reads -= 1;
        self.plans.change(place, |running| {
            let verdict = match has_room {
                true => self.bulk_loads.fold(&mut running.summary, summary, place).map_err(|it| it.error()),
                false => Err(not_reading()),
            };
            let RunningPlan { plan, run, atomic, .. } = &mut *running;
            let index = read_id::number_of(id) - read_id::first_number(run);
            let reply = match (verdict, reply.pieces()) {
                (Ok(()), [whole]) => Cow::Borrowed(&whole[..]),
                (Ok(()), pieces) => pieces.concat().into(),
                (Err(error), _) => error_reply(&error).into(),
            };
            atomic.note_reply(&run.reads()[index], &reply);
            run.answer_from_reply(plan, index, &reply);
            if run.is_round_answered() {
                running.trace = Trace { waits: running.trace.waits.followed_by(trace.waits), ..*trace };
            }
        });
    }
}
