//! Tracks which values each register of an item can hold, while a replay visits the item's versions in order.
//!
//! Every write to a register is a *candidate* for the register's value. A candidate is opened at the lowest
//! version that its write can have had. It is closed once another write has certainly overwritten it. A read
//! at some version is correct if it matches one of the candidates that are open at that version.

use std::collections::BTreeMap;

use crate::history::{Link, Micros, Operation};

/// The upper bound of a version about which nothing is known.
pub const UNBOUNDED: u64 = u64::MAX;

/// A value that one write may have left in a register, and the versions at which the register can hold it.
#[derive(Clone)]
pub struct Candidate<'h> {
    /// The write's id, or `None` for the empty value with which every register starts.
    pub write_id: Option<u64>,
    pub id2: u64,
    pub value: Option<Link>,
    pub sent: Micros,
    pub acked: Option<&'h Operation>,
    /// The lowest version that the write can have had, if it took effect.
    pub earliest: u64,
    /// The version by which the write has certainly taken effect.
    pub latest: u64,
    /// The highest version at which the register can still hold this value.
    pub valid_until: u64,
}

impl Candidate<'_> {
    fn initial(id2: u64) -> Self {
        Self {
            write_id: None,
            id2,
            value: None,
            sent: 0,
            acked: None,
            earliest: 0,
            latest: 0,
            valid_until: UNBOUNDED,
        }
    }

    /// Whether this write is certainly ordered before the other write, by version or by real time.
    fn precedes(&self, other: &Candidate) -> bool {
        self.latest < other.earliest || self.acked.is_some_and(|op| op.answered < other.sent)
    }
}

/// The registers of one item, with the candidates for each.
pub struct Registers<'h> {
    pub candidates: Vec<Candidate<'h>>,
    /// For each id2, the indices of the open candidates.
    open: BTreeMap<u64, Vec<usize>>,
    /// For each candidate, the last version at which a read showed a different value.
    ruled_out_at: Vec<Option<u64>>,
}

impl<'h> Registers<'h> {
    /// Starts with every register empty. The given candidates keep their indices, and none of them is open
    /// yet.
    pub fn new(mut candidates: Vec<Candidate<'h>>) -> Self {
        let mut open = BTreeMap::new();
        for index in 0..candidates.len() {
            let id2 = candidates[index].id2;
            open.entry(id2).or_insert_with(|| {
                candidates.push(Candidate::initial(id2));
                vec![candidates.len() - 1]
            });
        }
        Self { ruled_out_at: vec![None; candidates.len()], candidates, open }
    }

    /// Every id2 that was ever written.
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.open.keys().copied()
    }

    pub fn is_written(&self, id2: u64) -> bool {
        self.open.contains_key(&id2)
    }

    /// The candidates that the register can hold at this version.
    pub fn possible(&self, id2: u64, version: u64) -> impl Iterator<Item = &Candidate<'h>> {
        let open = self.open.get(&id2).into_iter().flatten();
        open.filter(move |&&index| self.ruled_out_at[index] != Some(version))
            .map(|&index| &self.candidates[index])
    }

    /// Opens a candidate, because the replay has reached the lowest version that its write can have had.
    pub fn open_candidate(&mut self, index: usize) {
        self.open.entry(self.candidates[index].id2).or_default().push(index);
    }

    /// Records that a write has taken effect by this version, and closes the candidates that it overwrote.
    pub fn mark_applied(&mut self, index: usize, version: u64) {
        self.candidates[index].latest = self.candidates[index].latest.min(version);
        let applied = self.candidates[index].clone();
        self.close(applied.id2, version, |other, candidate| other != index && candidate.precedes(&applied));
    }

    /// Records that at this version the register holds a value for which `fits` is true.
    ///
    /// If no candidate fits, nothing changes, so that one wrong answer does not make later correct answers
    /// look wrong.
    pub fn narrow(&mut self, id2: u64, version: u64, fits: impl Fn(&Candidate) -> bool) {
        let Some(open) = self.open.get(&id2) else { return };
        if open.len() <= 1 {
            return;
        }
        let (fitting, others): (Vec<usize>, Vec<usize>) = (open.iter())
            .partition(|&&index| self.ruled_out_at[index] != Some(version) && fits(&self.candidates[index]));
        if fitting.is_empty() {
            return;
        }
        for &other in &others {
            self.ruled_out_at[other] = Some(version);
            // A write that is ordered after every fitting write cannot have taken effect yet.
            if fitting.iter().all(|&index| self.candidates[index].precedes(&self.candidates[other])) {
                self.candidates[other].earliest =
                    self.candidates[other].earliest.max(version.saturating_add(1));
            }
        }
        self.close(id2, version, |index, candidate| candidate.latest <= version && !fitting.contains(&index));
        if let [only] = fitting[..] {
            self.mark_applied(only, version);
        }
    }

    fn close(&mut self, id2: u64, version: u64, is_over: impl Fn(usize, &Candidate) -> bool) {
        let Some(open) = self.open.get_mut(&id2) else { return };
        open.retain(|&index| {
            let over = is_over(index, &self.candidates[index]);
            if over {
                self.candidates[index].valid_until = version.saturating_sub(1);
            }
            !over
        });
    }
}
