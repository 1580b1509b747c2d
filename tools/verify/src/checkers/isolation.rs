//! Checks that isolated blocks and single writes are strictly serializable, that no lock outlives its block, and promise 11.

use super::Verdict;
use crate::history::{ContestRecord, History};

/// A cluster that has no isolated blocks yet gets no verdict.
pub fn check(history: &History) -> Option<Verdict> {
    let mut verdict = Verdict::new("isolated blocks are serializable");
    let mut total = liana_isolation::Summary::default();
    for ContestRecord { history, is_free, .. } in &history.contests {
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

/// Each reply was judged when it came.
pub fn whole_blocks(history: &History) -> Option<Verdict> {
    let mut verdict = Verdict::new("atomic reads see whole blocks");
    let findings = || history.contests.iter().map(|contest| &contest.findings);
    verdict.extend(findings().flat_map(|it| it.violations.clone()));
    verdict.cases = findings().map(|it| it.answered).sum::<u64>() as usize;
    verdict.measurements.push(format!("{} were refused", findings().map(|it| it.refused).sum::<u64>()));
    (findings().any(|it| *it != Default::default())).then_some(verdict)
}
