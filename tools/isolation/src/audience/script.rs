//! The values that each object and link has had, and the search for states of them that explain a reply.

use std::collections::BTreeMap;

/// An object, or one side of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Object(u64),
    /// An object that may be absent after any write.
    Expiring(u64),
    Link(u64, &'static str, u64),
}

#[derive(Clone, Copy)]
struct Line {
    /// The number of the author's write. A cell is absent before its first.
    write: u64,
    value: Option<u64>,
    is_isolated: bool,
}

#[derive(Default)]
pub struct Script(BTreeMap<Cell, Vec<Line>>);

impl Script {
    /// Of a block's writes to one cell, only the last may be seen.
    pub fn add(&mut self, cell: Cell, write: u64, value: Option<u64>, is_isolated: bool) {
        let lines = self.0.entry(cell).or_default();
        lines.pop_if(|last| last.write == write);
        lines.push(Line { write, value, is_isolated });
    }

    fn lines(&self, cell: Cell) -> &[Line] {
        self.0.get(&cell).map_or(&[], Vec::as_slice)
    }

    /// The earliest write, from the cell's last one up to `least` on, after which the cell can have this value.
    fn earliest(&self, cell: Cell, value: Option<u64>, least: u64) -> Option<u64> {
        let lines = self.lines(cell);
        let first = lines.partition_point(|line| line.write <= least).checked_sub(1);
        let fits =
            |line: &&Line| line.value == value || (value.is_none() && matches!(cell, Cell::Expiring(_)));
        match first {
            None if value.is_none() => Some(0),
            _ => lines[first.unwrap_or(0)..].iter().find(fits).map(|line| line.write),
        }
    }

    /// The last isolated block, up to the write `through`, that writes both cells.
    fn last_shared(&self, cell: Cell, through: u64, other: Cell) -> Option<u64> {
        let (ours, theirs) = (self.lines(cell), self.lines(other));
        let shown = ours[..ours.partition_point(|line| line.write <= through)].iter().rev();
        let is_shared = |write: &u64| theirs.binary_search_by_key(write, |line| line.write).is_ok();
        shown.filter(|line| line.is_isolated).map(|line| line.write).find(is_shared)
    }

    /// An absence may be any of a cell's deletes, so each cell begins at the earliest state that fits, and moves on only as far as
    /// a block forces it. `must_see` has a write for each author.
    pub fn judge(
        &self,
        seen: &[(Cell, Option<u64>)],
        author_of: impl Fn(Cell) -> usize,
        must_see: &[u64],
    ) -> Result<(), String> {
        let first = |&(cell, value): &(Cell, _)| {
            self.earliest(cell, value, must_see[author_of(cell)]).ok_or_else(|| {
                format!("{cell:?} is {value:?}, which is too old for the read's options, or was never so")
            })
        };
        let mut states = seen.iter().map(first).collect::<Result<Vec<_>, _>>()?;
        let mut moved = Vec::from_iter(0..seen.len());
        while let Some(at) = moved.pop() {
            let (cell, state) = (seen[at].0, states[at]);
            for (place, &(other, value)) in seen.iter().enumerate() {
                let is_behind = states[place] < state && author_of(other) == author_of(cell);
                let shared = is_behind.then(|| self.last_shared(cell, state, other)).flatten();
                if let Some(block) = shared.filter(|&block| block > states[place]) {
                    states[place] = self.earliest(other, value, block).ok_or_else(|| {
                        format!("{cell:?} shows the isolated block {block}, and {other:?}, which is {value:?}, does not")
                    })?;
                    moved.push(place);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_state_or_a_delete_shows_a_block_too() {
        let ([a, b], mut script) = ([1, 2].map(Cell::Object), Script::default());
        script.add(b, 1, Some(1), false);
        [(a, Some(2)), (b, None)].into_iter().for_each(|(cell, value)| script.add(cell, 2, value, true));
        script.add(a, 3, Some(3), false);
        script.add(b, 4, Some(4), false);
        let passes = |x, y, least| script.judge(&[(a, x), (b, y)], |_| 0, &[least]).is_ok();
        assert!(passes(None, Some(1), 0) && passes(Some(3), None, 0) && passes(Some(2), Some(4), 0));
        assert!(!passes(Some(2), Some(1), 0) && !passes(Some(3), Some(1), 0) && !passes(None, Some(4), 0));
        assert!(passes(None, None, 0) && !passes(None, None, 1) && !passes(Some(5), None, 0));
    }
}
