//! A verdict on each promise of the contract: its eight numbered ones, then the rest.

mod answers;
mod convergence;
mod count_and_range;
mod freshness;
mod if_version;
mod inverses;
mod new_ids;
mod no_going_back;
mod once;
mod one_leader;
mod one_order;
mod outlive_the_wan;
mod own_writes;
mod pipelines;
mod saved;
mod verdict;

use crate::evidence::Evidence;
use crate::history::{History, Micros, SECOND};

pub use verdict::{Report, Verdict};

/// The contract's time for an answer, for a failover and for convergence.
const FIVE_SECONDS: Micros = 5 * SECOND;

/// What the contract leaves open, and a client cannot observe.
#[derive(Debug, Clone, Copy)]
pub struct Allowances {
    /// How far the nodes' clocks may differ, for `MAXAGE`.
    pub clock_skew: Micros,
    /// How long after a fault its nodes are taken to have caught up. A loss that comes sooner is
    /// not timed, because it may be a second one.
    pub catch_up: Micros,
}

pub fn check(history: &History, allowances: Allowances) -> Report {
    let evidence = &Evidence::gather(history);
    let mut verdicts = vec![
        saved::kept(evidence),
        saved::refusals(evidence),
        own_writes::by_token(evidence),
        own_writes::by_joined_tokens(evidence),
        own_writes::by_connection(evidence),
        one_order::reads(evidence),
        one_order::writes(evidence),
        convergence::visibility(evidence),
        convergence::after_faults(evidence),
        count_and_range::check(evidence),
        one_leader::single(evidence),
        one_leader::failover(evidence, allowances.catch_up),
        outlive_the_wan::check(evidence, allowances.catch_up),
        no_going_back::check(evidence),
        freshness::fresh(evidence),
        freshness::max_age(evidence, allowances.clock_skew),
        once::check(evidence),
        inverses::check(evidence),
        if_version::check(evidence),
        new_ids::check(evidence),
        pipelines::check(evidence),
        answers::on_time(history),
        answers::well_formed(history),
    ];
    verdicts.extend(history.setup.takes_tickets.then(|| answers::tickets(history)));
    Report { summary: summary(evidence), verdicts }
}

fn summary(evidence: &Evidence) -> String {
    let deeds = || evidence.deeds.values();
    let acked = deeds().filter(|deed| deed.acked().is_some()).count();
    let refused = deeds().filter(|deed| deed.sent().is_none()).count();
    let answered = evidence.answered().count();
    format!(
        "{} faults; {answered} reads answered and {} failed; {acked} writes acknowledged, {refused} refused and {} unknown",
        evidence.history.faults.len(),
        evidence.sights.len() - answered,
        deeds().count() - acked - refused,
    )
}
