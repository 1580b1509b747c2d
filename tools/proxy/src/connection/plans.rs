//! Runs `PLAN`. A plan is a [read](super::reads) whose parts are replaced after each round, so it is routed, gathered, hedged
//! and retried as any read is, within one deadline.
//!
//! A round can take hundreds of times the memory of the answers that lead to it. So it is made only when [its turn](super::pacing) has come.

use liana_model::Millis;
use liana_plan::Plan;
use liana_protocol::resp::{Error, ParseError, ReadParser};
use smallvec::SmallVec;

use super::Connection;
use super::input::{MAX_BACKLOG_WAIT_OF_READ, Step};
use super::plan_items::PlanItems;
use super::queue::{DEADLINE, State};
use super::read::Read;
use super::reads::read_of;
use super::room::waited_too_long;
use crate::relay::UPKEEP_EVERY;
use crate::upstream::Upstream;

/// A round of more ids than this takes over 64 KiB, so it must have room in [the thread's memory](crate::budget) too.
const WIDE_ROUND: usize = 200;
/// A plan that has waited less for its round may still be answered in time, however slow its earlier rounds were.
const LONG_WAIT: Millis = 500;

type TypeNames<'w> = SmallVec<[&'w [u8]; 4]>;

/// Parses the words that follow the command's name. Also returns the names of the plan's link types.
pub(super) fn parse<'w>(words: &[&'w [u8]]) -> Result<(Plan, TypeNames<'w>), Error> {
    let mut link_types = SmallVec::new();
    match Plan::parse(words, &mut ReadParser::for_outline(&mut link_types)) {
        Ok(plan) => Ok((plan, link_types)),
        Err(ParseError::Invalid(error) | ParseError::NotInConfig(error)) => Err(error),
        Err(ParseError::UndefinedType(_) | ParseError::NoTokenKey) => unreachable!("neither is checked"),
    }
}

impl Connection {
    pub(super) fn take_plan(&mut self, words: &[&[u8]], upstream: &mut Upstream) -> Step {
        match (parse(&words[1..]), self.intake.refusal(true)) {
            (Ok((plan, link_types)), None) if plan.options.is_atomic => {
                let is_private = !upstream.knows_types(&link_types);
                self.take_atomic(
                    words,
                    (&plan.options, vec![plan.first_id()]),
                    plan.most_reads(),
                    is_private,
                    upstream,
                )
            }
            (Ok((plan, link_types)), None) => {
                let (timeout, checks_types) = (plan.options.timeout, !upstream.knows_types(&link_types));
                let items = PlanItems::new(
                    plan,
                    &link_types,
                    checks_types,
                    upstream.room_in_command(),
                    self.protocol,
                );
                self.take_read(Read::of_plan(items, words), timeout, upstream)
            }
            (Err(error), _) | (Ok(_), Some(error)) => {
                self.refuse(&error, upstream);
                Step::Taken
            }
        }
    }

    /// For a plan whose parts have all been answered. The caller must then [send the backlog](Connection::send_backlog).
    pub(super) fn end_round(&mut self, number: u64, upstream: &mut Upstream) {
        let read = read_of(&mut self.queue, number);
        read.round_ended_at = Some(upstream.now);
        let items = read.plan_mut();
        items.wide_round = None;
        if !items.has_later_steps() {
            return self.advance_plan(number, upstream);
        }
        self.pacing.enqueue(number);
    }

    /// Replaces a plan's parts with those of its next round, if there is room for them. Returns whether there was.
    pub(super) fn begin_round(&mut self, number: u64, upstream: &mut Upstream) -> bool {
        if !self.may_begin_round(number) {
            return false;
        }
        let items = read_of(&mut self.queue, number).plan_mut();
        let ids = items.most_ids_in_next_round();
        if ids > WIDE_ROUND {
            items.wide_round = upstream.memory.admit_wide_round(ids);
            if items.wide_round.is_none() {
                return false;
            }
        }
        self.advance_plan(number, upstream);
        true
    }

    /// The next round demands the bulk load that the earlier ones did.
    fn advance_plan(&mut self, number: u64, upstream: &mut Upstream) {
        if !self.replace_parts(number, upstream, Read::advance_plan) {
            return self.finish_read(number, None, upstream);
        }
        let age = upstream.now - self.queue.arrived_at(number);
        if age >= DEADLINE {
            self.hurry_read(number, age, upstream);
        } else {
            upstream.gathering.note_later_round(&mut self.counted);
            upstream.hedges.note_reads(read_of(&mut self.queue, number).items());
        }
    }

    /// A plan that waits for its client, or for another plan, must not keep the thread's wide rounds waiting for itself.
    pub(super) fn give_way_if_stuck(&mut self) {
        for &number in self.pacing.backlog.iter().filter(|_| self.pacing.is_idle()) {
            if let Some(State::Read(read)) = self.queue.get(number)
                && read.is_plan()
            {
                read.plan_mut().wide_round = None;
            }
        }
    }

    /// Refuses the whole of a plan that has waited `since` then to begin a round, once too little of its time is left.
    pub(super) fn shed_plan_if_late(
        &mut self,
        number: u64,
        age: Millis,
        since: Millis,
        upstream: &mut Upstream,
    ) {
        let waited = upstream.now - since;
        if waited >= UPKEEP_EVERY
            && (age >= DEADLINE || (age >= MAX_BACKLOG_WAIT_OF_READ && waited >= LONG_WAIT))
        {
            self.finish_read(number, Some(&waited_too_long()), upstream);
        }
    }
}
