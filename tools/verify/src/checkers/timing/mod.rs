//! Measures, for every fault, how long writes took to resume and followers took to converge.
//!
//! The promises limit these times only for some faults, and the other checkers judge those. This module times all of
//! them: those with many targets, those that are short, and those that overlap. It gives no verdict.

mod convergence;
mod failover;

use super::FIVE_SECONDS;
use crate::analysis::Analysis;
use crate::history::{Fault, History};
use convergence::BadReads;
use failover::Failovers;

/// Returns a paragraph for each fault, in the order in which the faults began.
pub fn of_faults(analysis: &Analysis) -> Vec<String> {
    let history = analysis.history;
    let failovers = Failovers::gather(analysis);
    let bad_reads = BadReads::gather(analysis);
    let mut faults: Vec<&Fault> = history.faults.iter().collect();
    faults.sort_by_key(|fault| fault.inject_started);
    let paragraph = |fault: &Fault| {
        let mut lines = vec![fault.to_string()];
        lines.extend(failovers.describe(fault));
        lines.push(bad_reads.describe(fault, history));
        lines.extend(note_on_overlaps(fault, history));
        lines.join("\n    ")
    };
    faults.into_iter().map(paragraph).collect()
}

fn note_on_overlaps(fault: &Fault, history: &History) -> Option<String> {
    let until = fault.healed.saturating_add(FIVE_SECONDS);
    let others =
        history.faults.iter().filter(|other| other.may_overlap(fault.inject_started, until)).count() - 1;
    (others > 0).then(|| format!("these times include the effects of other faults ({others})"))
}
