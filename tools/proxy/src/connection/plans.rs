//! Runs `PLAN`. A plan is a [read](super::reads) whose parts are replaced after each round, so it is routed, gathered, hedged
//! and retried as any read is, within one deadline.

use liana_plan::Plan;
use liana_protocol::resp::{Error, ParseError, ReadParser};
use smallvec::SmallVec;

use super::Connection;
use super::input::Step;
use super::plan_items::PlanItems;
use super::queue::DEADLINE;
use super::read::Read;
use super::reads::read_of;
use crate::upstream::Upstream;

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
                self.take_atomic(words, (&plan.options, vec![plan.first_id()]), is_private, upstream)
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

    /// Sends the next round of a read whose parts have all been answered. Returns false if it has none.
    pub(super) fn continue_plan(&mut self, number: u64, upstream: &mut Upstream) -> bool {
        if !read_of(&mut self.queue, number).is_plan() || !self.replace_parts(number, Read::advance_plan) {
            return false;
        }
        let age = upstream.now - self.queue.arrived_at(number);
        if age >= DEADLINE {
            self.hurry_read(number, age, upstream);
        } else {
            upstream.gathering.note_later_round(&mut self.counted);
            upstream.hedges.note_reads(read_of(&mut self.queue, number).items());
            // It goes before the reads that came after it, and demands the bulk load that its earlier rounds did.
            self.pacing.backlog.push_front(number);
            self.send_backlog(upstream);
        }
        true
    }
}
