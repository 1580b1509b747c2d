//! Checks that all of a block's writes take effect, or none does.
//!
//! Each write of a block is recorded as an operation of its own, so the other checkers already cover a block that was
//! acknowledged or refused. They let each write with an unknown outcome take effect or not, and this checker adds that
//! the writes of one block must agree.
//!
//! A later write can hide an earlier one. So the workload gives every block a few *witnesses*, which are writes that
//! create an object or a link that nothing else writes. If any read has ever shown any write of the block, the final
//! read-back must show all of its witnesses.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Verdict;
use crate::analysis::{Analysis, LogicalWrite};
use crate::history::{Freshness, Item, Purpose};

pub fn check(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("blocks take effect whole");
    let evidence = Evidence::gather(analysis);
    let mut blocks = BTreeMap::<u64, Vec<&LogicalWrite>>::new();
    for write in analysis.writes.values() {
        if let Some(block) = write.request.block {
            blocks.entry(block).or_default().push(write);
        }
    }

    let mut unknown = 0;
    let mut unknown_and_applied = 0;
    for writes in blocks.values() {
        let is_unknown = writes[0].acked().is_none() && writes[0].sent().is_some();
        if is_unknown {
            unknown += 1;
        }
        let Some(applied) = writes.iter().find(|write| evidence.ever_shown.contains(&write.request.write_id))
        else {
            continue;
        };
        if is_unknown {
            unknown_and_applied += 1;
        }
        let missing = writes.iter().find(|write| evidence.is_missing_witness(write));
        verdict.case(missing.map(|missing| {
            format!(
                "{} took effect, but {} of the same block did not",
                applied.attempts[0], missing.attempts[0]
            )
        }));
    }
    verdict
        .measurements
        .push(format!("{unknown} had an unknown outcome, and {unknown_and_applied} of those took effect"));
    verdict
}

/// What the reads of a history show about its writes.
#[derive(Default)]
struct Evidence {
    /// The ids of the writes that any read has shown.
    ever_shown: HashSet<u64>,
    /// The write ids that the final `FRESH` reads showed, for each item that they answered.
    finally_shown: HashMap<Item, HashSet<u64>>,
    /// How many writes may have changed each register.
    writers: HashMap<(Item, u64), usize>,
}

impl Evidence {
    fn gather(analysis: &Analysis) -> Self {
        let mut evidence = Self::default();
        for read in analysis.answered() {
            let write_ids =
                || read.result().into_iter().flat_map(|result| &result.links).map(|link| link.write_id);
            evidence.ever_shown.extend(write_ids());
            if read.op.purpose == Purpose::ReadBack && read.freshness == Freshness::Fresh {
                evidence.finally_shown.entry(read.query.item).or_default().extend(write_ids());
            }
        }
        for effect in analysis.writes.values().flat_map(LogicalWrite::effects) {
            *evidence.writers.entry((effect.item, effect.id2)).or_default() += 1;
        }
        evidence
    }

    fn is_missing_witness(&self, write: &LogicalWrite) -> bool {
        let Some(register @ (item, _)) = write.request.change.target() else { return false };
        let is_witness = write.request.change.creates() && self.writers.get(&register) == Some(&1);
        is_witness
            && self.finally_shown.get(&item).is_some_and(|shown| !shown.contains(&write.request.write_id))
    }
}
