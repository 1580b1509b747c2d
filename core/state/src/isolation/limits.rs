//! Judges the limits on a shard's lists with inverses.
//!
//! A single write of a link takes effect on two shards at two moments, and a limit can count either list. Three rules keep it from
//! seeing such a write on one shard, while a later block misses it on the other:
//!
//! 1. A limit votes only when the inverses of its list's earlier writes have been applied.
//! 2. It is judged when all of its block's locks are held.
//! 3. It must hold for the highest length since its list was locked, because this shard cannot date the last of those locks.

use liana_engine::Result;
use liana_model::command::InverseWrite;
use liana_model::isolation::{Attempt, LinkSides, Share, Verdict};
use liana_model::pipeline::Rejection;
use liana_model::{Key, Map};

use super::lock_table::PieceId;
use super::locks::{Mode, Resource};
use crate::applier::Applier;

impl Applier<'_> {
    pub(super) fn awaits_inverses(&mut self, id: PieceId) -> Result<bool> {
        fail::fail_point!("isolation-limit-awaits-no-inverse", |_| Ok(false));
        let lists: Vec<Key> = match &self.isolation.pieces[&id].share {
            Share::Writes(writes) => writes.iter().filter_map(|(_, write)| write.judged_list()).collect(),
            Share::Inverses(all) => all.iter().filter_map(|sides| sides.limit.and(sides.named)).collect(),
        };
        if lists.iter().all(|list| !self.is_local(list.id)) {
            return Ok(false);
        }
        self.isolation.unconfirmed.catch_up(self.prefix, self.backlogs, &self.rows)?;
        Ok(lists.into_iter().any(|list| self.isolation.unconfirmed.has_any_of(list, self.backlogs)))
    }

    /// Must precede each inverse write of no block.
    #[inline]
    pub fn note_peaks(&mut self, inverse: &InverseWrite) -> Result<()> {
        if !self.isolation.has_locks() {
            return Ok(());
        }
        for list in inverse.assignments.iter().filter(|it| it.value.is_none()).map(|it| it.list) {
            for id in Vec::from_iter(self.isolation.locks.holders((Resource::Item(list), Mode::Shared))) {
                let length = self.list_length(list)?;
                let hold = self.isolation.hold_of(id);
                match hold.peaks.iter_mut().find(|(limited, _)| *limited == list) {
                    Some((_, peak)) => *peak = length.max(*peak),
                    None => hold.peaks.push((list, length)),
                }
            }
        }
        Ok(())
    }

    /// A refusal is true now. An acceptance has been true ever since the lists were locked.
    pub(super) fn judge_limits(&self, attempt: Attempt) -> Result<Verdict> {
        let Some(all) = self.own_sides(attempt)? else { return Ok(Verdict::TryAgain) };
        let (mut written, mut growth) = (Map::default(), Map::<Key, i64>::default());
        let mut verdict = Verdict::Accept;
        for sides in all {
            for link in &sides.assignments {
                let stored = self.link_version(link.list, link.id2)?.is_some();
                let existed = written.insert((link.list, link.id2), link.value.is_some()).unwrap_or(stored);
                let growth = growth.entry(link.list).or_default();
                if let Some(limit) = sides.limit.filter(|_| sides.named == Some(link.list) && !existed) {
                    let is_full = |length: u64| length.saturating_add_signed(*growth) >= limit;
                    if is_full(self.list_length(link.list)?) {
                        return Ok(Verdict::Refuse(Rejection::CheckFailed(sides.index)));
                    }
                    if self.peak_of(attempt, link.list).is_some_and(is_full) {
                        verdict = Verdict::TryAgain;
                    }
                }
                *growth += i64::from(link.value.is_some()) - i64::from(existed);
            }
        }
        Ok(verdict)
    }

    /// What the attempt does to this shard's lists with inverses, in its order. It is `None` if a recovery has taken its locks.
    fn own_sides(&self, attempt: Attempt) -> Result<Option<Vec<LinkSides>>> {
        let mut all = Vec::new();
        for share in self.isolation.shares_of(attempt) {
            match share {
                Share::Inverses(sides) => all.extend(sides.iter().cloned()),
                Share::Writes(writes) => {
                    let sides = self.sides_of(writes)?.unwrap_or_default().into_iter();
                    all.extend(
                        sides.filter(|(shard, _)| *shard == self.prefix.shard).map(|(_, sides)| sides),
                    );
                }
            }
        }
        all.sort_by_key(|sides| sides.index);
        Ok((!all.is_empty()).then_some(all))
    }

    fn peak_of(&self, attempt: Attempt, list: Key) -> Option<u64> {
        let holds = self.isolation.pieces.range(PieceId::all_of(attempt)).flat_map(|(_, piece)| &piece.hold);
        holds
            .flat_map(|hold| &hold.peaks)
            .filter(|(limited, _)| *limited == list)
            .map(|&(_, peak)| peak)
            .max()
    }
}
