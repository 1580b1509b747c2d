//! The checkers. Each checker examines a history for one promise, and returns a [`Verdict`].
//!
//! A checker counts its *cases*, which are the operations that could have violated the promise. A verdict
//! with no cases is "untested", so a workload that never exercises a promise cannot pass it by accident.
//! Promises 1 to 8 are checked here. Promise 9 is checked by `liana-disk-trials`.
//!
//! Apart from the verdicts, `timing` measures how long the cluster took to recover from each fault.

mod answers;
mod blocks;
mod convergence;
mod count_and_range;
mod feed;
mod freshness;
mod if_version;
mod inverses;
mod isolation;
mod new_ids;
mod no_going_back;
mod once;
mod one_leader;
mod one_order;
mod outlive_the_wan;
mod own_writes;
mod pipelines;
mod purges;
mod saved;
mod timing;
mod verdict;

use crate::analysis::Analysis;
use crate::history::{History, Micros, SECOND};

pub use verdict::{Report, Verdict};

/// The contract's limit for an answer, for a failover and for convergence.
const FIVE_SECONDS: Micros = 5 * SECOND;

/// Bounds that the contract leaves open and that a client cannot measure, so the user must supply them.
#[derive(Debug, Clone, Copy)]
pub struct Tolerances {
    /// How far the nodes' clocks may differ, for `MAXAGE`.
    pub clock_skew: Micros,
    /// How long nodes need to catch up after a fault heals. A failover that starts sooner need not meet
    /// promise 6, because the cluster may then be missing two voters.
    pub catch_up: Micros,
    /// The round trip between the checker and its most distant follower, which does not count against an answer.
    pub round_trip: Micros,
}

/// Runs every checker on the history.
pub fn check(history: &History, tolerances: Tolerances) -> Report {
    let analysis = &Analysis::gather(history);
    let mut verdicts = vec![
        saved::kept(analysis),
        saved::refusals(analysis),
        own_writes::by_token(analysis),
        own_writes::by_joined_tokens(analysis),
        own_writes::by_connection(analysis),
        one_order::reads(analysis),
        one_order::writes(analysis),
        convergence::visibility(analysis),
        convergence::after_faults(analysis),
        count_and_range::check(analysis),
        one_leader::single(analysis),
        one_leader::failover(analysis, tolerances.catch_up),
        outlive_the_wan::check(analysis, tolerances.catch_up),
        no_going_back::check(analysis),
        freshness::fresh(analysis),
        freshness::max_age(analysis, tolerances.clock_skew),
        once::check(analysis),
        inverses::check(analysis),
        if_version::check(analysis),
        new_ids::check(analysis),
        pipelines::check(analysis),
        blocks::check(analysis),
        purges::check(history),
        answers::on_time(history, tolerances.round_trip),
        answers::well_formed(history),
    ];
    verdicts.extend(answers::plans(history));
    verdicts.extend(isolation::check(history));
    verdicts.extend(isolation::whole_blocks(history));
    verdicts.extend(feed::check(analysis));
    if history.setup.uses_tickets {
        verdicts.push(answers::tickets(history, tolerances.round_trip));
    }
    Report { summary: summary(analysis), verdicts, timings: timing::of_faults(analysis) }
}

fn summary(analysis: &Analysis) -> String {
    let writes = || analysis.writes.values();
    let acked = writes().filter(|write| write.acked().is_some()).count();
    let refused = writes().filter(|write| write.sent().is_none()).count();
    let answered = analysis.answered().count();
    format!(
        "{} faults; {answered} reads answered and {} failed; {acked} writes acknowledged, {refused} refused and {} with an unknown outcome",
        analysis.history.faults.len(),
        analysis.observations.len() - answered,
        writes().count() - acked - refused,
    )
}
