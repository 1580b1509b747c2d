//! Times how long after a heal the followers went on refusing reads, or missing writes from before the heal.

use crate::analysis::Analysis;
use crate::checkers::FIVE_SECONDS;
use crate::history::{Fault, History, Micros, Operation, seconds};

/// The plain reads that failed or missed an acknowledged write.
#[derive(Default)]
pub struct BadReads<'h> {
    failed: Vec<&'h Operation>,
    /// Each with the time at which the first write that it missed was acknowledged.
    stale: Vec<(&'h Operation, Micros)>,
    /// When the last plain read of any kind was sent.
    last_read: Micros,
}

impl<'h> BadReads<'h> {
    pub fn gather(analysis: &Analysis<'h>) -> Self {
        let mut reads = Self::default();
        for read in analysis.observations.iter().filter(|read| read.is_plain()) {
            reads.last_read = reads.last_read.max(read.op.sent);
            if read.answer.is_err() {
                if !was_follower_stopped(analysis.history, read.op) {
                    reads.failed.push(read.op);
                }
            } else if let Some(missed) = analysis.timeline(read).acked.first_above(analysis.max_version(read))
                && missed.op.answered < read.op.sent
            {
                reads.stale.push((read.op, missed.op.answered));
            }
        }
        reads
    }

    pub fn describe(&self, fault: &Fault, history: &History) -> String {
        let healed = fault.healed;
        if self.last_read <= healed {
            return "convergence was not timed, because no read followed the heal".into();
        }
        // A fault that begins within the promised five seconds does not end the measurement, or a rolling restart
        // would never show a slow recovery.
        let starts = history.faults.iter().map(|other| other.inject_started);
        let next_fault = starts.filter(|&start| start > healed.saturating_add(FIVE_SECONDS)).min();
        let since_heal = |op: &Operation| {
            if next_fault.is_none_or(|start| op.answered < start) {
                op.sent.saturating_sub(healed)
            } else {
                0
            }
        };
        let stale = self.stale.iter().filter(|&&(_, missed_at)| missed_at < healed);
        let stale = stale.map(|(op, _)| since_heal(op)).max().unwrap_or(0);
        let failed = self.failed.iter().map(|op| since_heal(op)).max().unwrap_or(0);
        format!(
            "followers converged {} after the heal: reads were stale for {} and failed for {}",
            seconds(stale.max(failed)),
            seconds(stale),
            seconds(failed)
        )
    }
}

/// Whether the read went to a follower that some fault had stopped, so that its failure says nothing of convergence.
fn was_follower_stopped(history: &History, op: &Operation) -> bool {
    let mut active = history.faults.iter().filter(|fault| fault.may_overlap(op.sent, op.answered));
    active.any(|fault| fault.kind.stops_process() && history.setup.affects(fault, &op.follower))
}
