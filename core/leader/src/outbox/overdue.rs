//! Finds out that a row's result has been lost, so that its client gets `UNKNOWN` then, and not at its deadline.
//!
//! A *result* is a part's receipt, or the version of an inverse write. The destination's primary sends it once, from memory, so it
//! is lost with that leader or with any on the way. To deliver the row again only confirms it. Nor does a timeout tell, since a
//! part's receipt may rightly wait for a third shard.
//!
//! So a leader whose result is overdue asks the destination, with a delivery of no rows. Its primary adds an
//! [`Outcome::PartApplied`] without a receipt to the usual outcome. That names the row up to which it has no result left to send.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::command::Outcome;
use liana_model::{Millis, Now, ShardId};
use liana_store::{Replica, ReplyAddress};

use super::channel::{ShardPair, delivery, may_deliver};
use crate::forwarding::{OutboxRequest, Router};
use crate::timeouts::{RESULT_IN_TRANSIT, RESULT_QUESTION_EVERY};

/// In an overload every result is overdue, and the questions must not add much to it.
const QUESTIONS_PER_TICK: usize = 256;

/// One worker's questions. It has one for each pair of shards between which a result is overdue.
#[derive(Default)]
pub struct Questions(BTreeMap<ShardPair, Question>);

#[derive(Default)]
struct Question {
    repeat_at: Millis,
    /// Each goes through another replica.
    repetitions: u16,
    /// The row that the destination has named, and when that came.
    answer: Option<(u64, Millis)>,
}

impl Questions {
    /// Asks about the `overdue` pairs. `attempt_of` gives the attempt whose route has last worked for a pair. Returns the pairs
    /// whose results are lost, each with the row up to which they are.
    pub fn tick(
        &mut self,
        overdue: &BTreeSet<ShardPair>,
        attempt_of: impl Fn(ShardPair) -> u16,
        router: &mut Router,
        now: Now,
    ) -> Vec<(ShardPair, u64)> {
        self.0.retain(|pair, _| overdue.contains(pair));
        let (mut lost, mut asked) = (Vec::new(), 0);
        for &pair in overdue {
            let question = self.0.entry(pair).or_default();
            if let Some((through, _)) = question.answer.take_if(|(_, at)| now.since(*at) >= RESULT_IN_TRANSIT)
            {
                lost.push((pair, through));
            } else if question.answer.is_none()
                && now.steady >= question.repeat_at
                && asked < QUESTIONS_PER_TICK
            {
                ask(pair, attempt_of(pair).wrapping_add(question.repetitions), router, now);
                question.repetitions = question.repetitions.wrapping_add(1);
                question.repeat_at = now.steady + RESULT_QUESTION_EVERY;
                asked += 1;
            }
        }
        lost
    }

    pub fn note_outcome(&mut self, pair: ShardPair, outcome: &Outcome, now: Now) {
        if let (Some(question), &Outcome::PartApplied { sequence, .. }) = (self.0.get_mut(&pair), outcome) {
            question.answer.get_or_insert((sequence, now.steady));
        }
    }
}

fn ask((source, destination): ShardPair, attempt: u16, router: &mut Router, now: Now) {
    fail::fail_point!("lost-result-awaited", |_| ());
    if let Some(replica) = router.store.replica(source).filter(|replica| may_deliver(replica, now)) {
        // No cursor expects that number, so the destination changes nothing.
        let command = delivery(replica, destination, (0, u64::MAX), Vec::new(), None);
        router.send_from_outbox(destination, OutboxRequest::about_results(source, attempt), command, now);
    }
}

/// Answers a question that `shard` has just applied. This leader has sent all the results of the rows up to `through`.
pub fn answer(shard: ShardId, reply_to: ReplyAddress, through: u64, router: &mut Router, now: Now) {
    if !router.store.replica(shard).is_some_and(|replica| may_be_sent_by_predecessor(replica, now)) {
        router.reply(shard, reply_to, Outcome::PartApplied { sequence: through, receipt: None });
    }
}

/// After a handover, the former primary still sends the results that it owes.
fn may_be_sent_by_predecessor(replica: &Replica, now: Now) -> bool {
    fail::fail_point!("predecessors-result-given-up", |_| false);
    replica.predecessor(now).is_some()
}
