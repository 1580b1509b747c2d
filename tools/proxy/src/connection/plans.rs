//! Runs `PLAN`. A plan is a [read](super::reads) whose parts are replaced after each round, so it is routed, gathered, hedged
//! and retried as any read is, within one deadline.

use liana_plan::Plan;
use liana_protocol::resp::{ParseError, ReadParser};
use smallvec::SmallVec;

use super::Connection;
use super::input::Step;
use super::queue::DEADLINE;
use super::read::Read;
use super::reads::read_of;
use crate::upstream::Upstream;

impl Connection {
    /// `words` follow the command's name.
    pub(super) fn take_plan(&mut self, words: &[&[u8]], upstream: &mut Upstream) -> Step {
        let mut link_types = SmallVec::new();
        let plan = Plan::parse(words, &mut ReadParser::for_outline(&mut link_types));
        let error = match (plan, self.intake.refusal(true)) {
            (Ok(plan), None) => {
                let is_private = !upstream.knows_types(&link_types);
                let timeout = plan.options.timeout;
                return self.take_read(
                    Read::of_plan(plan, words, &link_types, is_private, self.protocol),
                    timeout,
                    upstream,
                );
            }
            (Err(ParseError::Invalid(error)), _) | (Ok(_), Some(error)) => error,
            (Err(ParseError::UndefinedType(_) | ParseError::NoTokenKey), _) => {
                unreachable!("neither is checked")
            }
        };
        self.refuse(&error, upstream);
        Step::Taken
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
            upstream.gathering.note_read(&mut self.counted);
            upstream.hedges.note_reads(read_of(&mut self.queue, number).items());
            // It goes before the reads that came after it, and demands the bulk load that its earlier rounds did.
            self.pacing.backlog.push_front(number);
            self.send_backlog(upstream);
        }
        true
    }
}
