//! Checks the change feed: it is the same everywhere, no change is missing or repeated, and changes arrive promptly.
//!
//! The workload's items are new in each run, so a consumer's entries rebuild each item at every version. That copy must
//! agree with every acknowledgment and with every read. Reads cover the changes whose versions no acknowledgment gives:
//! inverse links, and writes whose outcome was unknown.

use std::collections::{BTreeMap, HashMap};

use super::{FIVE_SECONDS, Verdict};
use crate::analysis::Analysis;
use crate::history::{Consumer, ConsumerEnding, FeedEntry, Item, Link, Micros, ReadResult, SECOND, seconds};

/// The items as a consumer would rebuild them from its entries.
#[derive(Default)]
struct Rebuilt {
    /// The value that each entry gave to an id2 of an item, by item, id2 and version.
    values: BTreeMap<(Item, u64, u64), Option<Link>>,
    /// For each version of each item: how many links the item then had, and when the consumer learned of the version.
    versions: BTreeMap<(Item, u64), (u64, Micros)>,
}

impl Rebuilt {
    fn new(consumer: &Consumer) -> Self {
        let mut rebuilt = Self::default();
        let mut counts: HashMap<Item, u64> = HashMap::new();
        for &FeedEntry { item, version, ref values, received, .. } in &consumer.entries {
            let count = counts.entry(item).or_default();
            for &(id2, value) in values {
                match (rebuilt.value(item, id2, version), value) {
                    (None, Some(_)) => *count += 1,
                    (Some(_), None) => *count = count.saturating_sub(1),
                    _ => {}
                }
                rebuilt.values.insert((item, id2, version), value);
            }
            rebuilt.versions.insert((item, version), (*count, received));
        }
        rebuilt
    }

    fn value(&self, item: Item, id2: u64, version: u64) -> Option<Link> {
        *self.values.range((item, id2, 0)..=(item, id2, version)).next_back()?.1
    }

    fn shows(&self, item: Item, result: &ReadResult) -> bool {
        self.versions.get(&(item, result.version)).is_some_and(|&(count, _)| count == result.count)
            && result.links.iter().all(|&link| self.value(item, link.id2, result.version) == Some(link))
    }
}

/// Returns the three verdicts on the feed.
pub fn check(analysis: &Analysis) -> [Verdict; 3] {
    let consumers = &analysis.history.consumers;
    let mut complete = Verdict::new("feed: no change is missing");
    let mut lags = Vec::new();
    for consumer in consumers {
        match &consumer.ending {
            ConsumerEnding::Complete => {
                let rebuilt = Rebuilt::new(consumer);
                check_writes(analysis, &rebuilt, &mut complete, &mut lags);
                check_reads(analysis, &rebuilt, &mut complete);
            }
            ConsumerEnding::Trimmed(text) => {
                complete.measurements.push(format!("a consumer stopped at `{text}`"))
            }
            ConsumerEnding::Failed(reason) => complete.fail(format!("a consumer stopped, because {reason}")),
        }
    }
    [same_everywhere(analysis), complete, promptness(lags)]
}

/// The low bits of an id's `SEQ`, which count a version's changes.
const COUNT_BITS: u32 = 20;

/// Each stream's ids must rise, and count from 0 within a version. All consumers must get the same entries, and no entry
/// may hold the data of a refused write.
fn same_everywhere(analysis: &Analysis) -> Verdict {
    let mut verdict = Verdict::new("feed: one order, no repeats");
    let mut first_seen: HashMap<(u64, usize), &FeedEntry> = HashMap::new();
    for consumer in &analysis.history.consumers {
        // For each shard, the index of its next entry, and the id of its last.
        let mut progress: HashMap<u64, (usize, (u64, u64))> = HashMap::new();
        for entry in &consumer.entries {
            let (index, last) = progress.entry(entry.shard).or_default();
            let first = entry.sequence >> COUNT_BITS << COUNT_BITS;
            let expected_sequence = if entry.version == last.0 { last.1 + 1 } else { first };
            let other = *first_seen.entry((entry.shard, *index)).or_insert(entry);
            if entry.version < last.0 || entry.sequence != expected_sequence {
                verdict.fail(format!("{entry} came after {}-{}", last.0, last.1));
            } else if (other.version, other.sequence, other.item, &other.values)
                != (entry.version, entry.sequence, entry.item, &entry.values)
            {
                verdict.fail(format!("one consumer got {entry} where another got {other}"));
            } else {
                verdict.case(refused_write_in(analysis, entry));
            }
            *index += 1;
            *last = (entry.version, entry.sequence);
        }
    }
    verdict
}

fn refused_write_in(analysis: &Analysis, entry: &FeedEntry) -> Option<String> {
    let mut write_ids = entry.values.iter().filter_map(|(_, value)| value.map(|link| link.write_id));
    let refused = write_ids.find(|id| analysis.writes.get(id).is_some_and(|write| write.sent().is_none()))?;
    Some(format!("{entry} holds write {refused}, which was refused"))
}

/// Each acknowledged change must be in the feed under the version of its acknowledgment. With no fault nearby, the time
/// from the acknowledgment to the entry's arrival is added to `lags`.
fn check_writes(analysis: &Analysis, rebuilt: &Rebuilt, verdict: &mut Verdict, lags: &mut Vec<Micros>) {
    for write in analysis.writes.values() {
        let (Some((op, ack)), Some((item, _))) = (write.acked_change(), write.target()) else { continue };
        let is_recorded = write.effects().iter().all(|effect| match effect.version {
            Some(version) => rebuilt.values.get(&(effect.item, effect.id2, version)) == Some(&effect.value),
            None => true,
        });
        verdict.require(is_recorded, || {
            format!("{op} got version {}, which is missing or different", ack.version)
        });
        if let Some(&(_, received)) = rebuilt.versions.get(&(item, ack.version))
            && analysis.history.is_fault_free(op.sent.saturating_sub(FIVE_SECONDS), op.answered + SECOND)
        {
            lags.push(received.saturating_sub(op.answered));
        }
    }
}

fn check_reads(analysis: &Analysis, rebuilt: &Rebuilt, verdict: &mut Verdict) {
    for read in analysis.answered() {
        if let Some(result) = read.result().filter(|result| result.version > 0) {
            verdict.require(rebuilt.shows(read.query.item, result), || {
                format!("{read}, but the feed does not lead to that state")
            });
        }
    }
}

fn promptness(mut lags: Vec<Micros>) -> Verdict {
    let mut verdict = Verdict::new("feed: 99% arrive in 1 s");
    lags.sort_unstable();
    verdict.cases = lags.len();
    if lags.is_empty() {
        return verdict;
    }
    let at = |percent: usize| seconds(lags[(lags.len() - 1) * percent / 100]);
    let spread = format!("median {}, p99 {}, max {}", at(50), at(99), at(100));
    verdict.measurements.push(format!("time from the acknowledgment to the consumer: {spread}"));
    let late = lags.iter().filter(|&&lag| lag > SECOND).count();
    if late * 100 > lags.len() {
        verdict.add_violation(format!("{late} changes took more than a second"));
    }
    verdict
}
