//! Changes objects and links, and keeps what readers need. The work that takes no locks is here too.

use super::{Command, Entry};
use crate::transactions::Rule;
use crate::transactions::locks::Parked;
use crate::transactions::program::{BlockId, Pair, ShardId, Write, WriteId, shard_of};
use crate::transactions::reads::UNSETTLED;

impl Entry<'_> {
    /// Makes this shard's side of a write. `needs` is its block's, or `None` if that is plain.
    pub(super) fn make(&mut self, name: WriteId, write: Write, needs: Option<u8>) {
        let (here, scenario) = (self.here, self.scenario);
        if write.shards().0 == here {
            self.cluster.record.found[name.block()][name.index()] = self.cluster.graph.found_by(write);
        }
        let items = write.items().into_iter().filter(|item| item.shard() == here);
        let earlier_needs: Vec<_> = items.map(|item| (item, self.needs(item))).collect();
        self.cluster.graph.make(name, write, Some(here));
        for (item, earlier) in earlier_needs {
            self.take_version();
            let kept = if needs.is_some() || scenario.has(Rule::NeedsNeverFalls) { earlier } else { 0 };
            let highest = kept.max(needs.filter(|&it| it != UNSETTLED).unwrap_or(0));
            let is_absent = self.is_absent(item);
            let shard = self.shard();
            if is_absent && scenario.has(Rule::AbsenceNeeds) {
                shard.absent_needs = shard.absent_needs.max(highest);
            }
            let stamps = shard.stamps.get_mut(&item).expect("the item is on this shard");
            stamps.needs = highest;
            stamps.needs_by_block[name.block()] = needs.unwrap_or(0);
            stamps.writes |= name.bit();
        }
        match write {
            Write::Purge(id) => self.shard().purged_at[id] = self.version,
            Write::Add(pair) | Write::AddWithLimit { pair, .. } => self.date_link(pair),
            _ => {}
        }
    }

    /// The first check that fails, if each sees the earlier writes.
    pub(super) fn failed_check(&self, mut writes: impl Iterator<Item = (WriteId, Write)>) -> Option<Write> {
        let mut scratch = self.cluster.graph.clone();
        writes.find_map(|(name, write)| {
            let fails = write.shards().0 == self.here && scratch.fails_check(write);
            scratch.make(name, write, Some(self.here));
            fails.then_some(write)
        })
    }

    pub(super) fn make_parked(&mut self, work: Parked) {
        let mut is_refused = false;
        match work {
            Parked::Write(_) => self.make_side(work, None),
            Parked::PairBlock(block) => {
                is_refused = self.failed_check(self.scenario.writes_of(block)).is_some();
                let record = &mut self.cluster.record;
                record.is_refused[block] = is_refused;
                record.commits[block] += u8::from(!is_refused);
                record.steps_left[block] = 1;
                let needs = if self.scenario.has(Rule::PairBlocksSettle) { UNSETTLED } else { self.version };
                if !is_refused {
                    self.make_side(work, Some(needs));
                }
            }
            Parked::PurgeDelete(pair, newest) => {
                if self.shard().link_versions[pair.0][pair.1] > newest {
                    return;
                }
                self.make_side(work, None);
            }
        }
        // Even a refusal sends an inverse, so that its reply waits for the writes that it has seen.
        match work.pair(self.scenario).map(|pair| shard_of(pair.1)).filter(|&other| other != self.here) {
            Some(other) => {
                let version = self.shard().version;
                self.send(other, Command::Inverse { work, is_refused, version });
            }
            None => self.finish(work),
        }
    }

    pub(super) fn make_inverse(&mut self, from: ShardId, work: Parked, is_refused: bool, version: u8) {
        self.shard().cursors[from] = version;
        if !is_refused {
            let is_isolated = matches!(work, Parked::PairBlock(_));
            self.make_side(work, is_isolated.then_some(version.max(self.version)));
            if let Parked::PairBlock(block) = work {
                self.send(from, Command::Settle { block, version: self.version });
            }
        }
        self.finish(work);
    }

    /// Needs cover the shard's own version too, since two of its items may be read at different watermarks.
    pub(super) fn settle(&mut self, block: BlockId, inverse_version: u8) {
        let version = inverse_version.max(self.take_version());
        for stamps in self.shard().stamps.values_mut().filter(|it| it.needs_by_block[block] == UNSETTLED) {
            stamps.needs_by_block[block] = version;
            stamps.needs = stamps.needs.max(version);
        }
    }

    fn make_side(&mut self, work: Parked, needs: Option<u8>) {
        let scenario = self.scenario;
        match work {
            Parked::Write(name) => self.make(name, scenario.write(name), needs),
            Parked::PairBlock(block) => {
                scenario.writes_of(block).for_each(|(name, it)| self.make(name, it, needs))
            }
            Parked::PurgeDelete(pair, _) => self.cluster.graph.set_link(pair, None, Some(self.here)),
        }
    }

    fn finish(&mut self, work: Parked) {
        match work {
            Parked::Write(name) => self.cluster.record.steps_left[name.block()] -= 1,
            Parked::PairBlock(block) => self.cluster.record.steps_left[block] -= 1,
            Parked::PurgeDelete(..) => {}
        }
    }

    fn date_link(&mut self, Pair(first, second): Pair) {
        for (list, other) in [(first, second), (second, first)] {
            if shard_of(list) == self.here {
                self.shard().link_versions[list][other] = self.version;
            }
        }
    }
}
