//! Checks that isolated blocks and single writes are strictly serializable, and that no lock outlives its block.

use super::Verdict;
use crate::history::{ContestRecord, History};

/// A cluster that has no isolated blocks yet gets no verdict.
pub fn check(history: &History) -> Option<Verdict> {
    let mut verdict = Verdict::new("isolated blocks are serializable");
    let mut total = liana_isolation::Summary::default();
    for ContestRecord { history, is_free } in &history.contests {
        total.add(history.summary());
        let ids = &history.ids;
        verdict.extend(liana_isolation::check(history).err().map(|it| format!("for the ids {ids:?}, {it}")));
        verdict.extend(
            (!is_free)
                .then(|| format!("with no fault, a write was never decided: one of {ids:?} may be locked")),
        );
    }
    verdict.cases = (total.acknowledged + total.conflicts) as usize;
    verdict.measurements.push(total.to_string());
    (!history.contests.is_empty()).then_some(verdict)
}
