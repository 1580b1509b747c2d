//! The values that each cell of an item can hold, as a replay climbs through its versions.

use std::collections::BTreeMap;

use crate::history::{Call, Link, Micros};

pub const UNBOUNDED: u64 = u64::MAX;

/// The versions over which one write can be the last to have changed a cell.
#[derive(Clone)]
pub struct Span<'h> {
    /// Of the write; `None` for the absence that every cell starts with.
    pub mark: Option<u64>,
    pub id2: u64,
    pub value: Option<Link>,
    pub sent: Micros,
    pub acked: Option<&'h Call>,
    /// The write's version, if it takes effect, is at least this.
    pub earliest: u64,
    /// It has certainly taken effect by this version.
    pub latest: u64,
    /// It has certainly been overwritten after this version.
    pub last: u64,
}

impl Span<'_> {
    fn initial(id2: u64) -> Self {
        Self { mark: None, id2, value: None, sent: 0, acked: None, earliest: 0, latest: 0, last: UNBOUNDED }
    }

    fn precedes(&self, other: &Span) -> bool {
        self.latest < other.earliest || self.acked.is_some_and(|call| call.answered < other.sent)
    }
}

pub struct Cells<'h> {
    pub spans: Vec<Span<'h>>,
    /// For each id2, the spans that have begun and are not known to be over.
    open: BTreeMap<u64, Vec<usize>>,
    /// For each span, the last version at which a read showed another value.
    ruled_out_at: Vec<Option<u64>>,
}

impl<'h> Cells<'h> {
    /// The given spans keep their indices, and none of them has begun.
    pub fn new(mut spans: Vec<Span<'h>>) -> Self {
        let mut open = BTreeMap::new();
        for index in 0..spans.len() {
            let id2 = spans[index].id2;
            open.entry(id2).or_insert_with(|| {
                spans.push(Span::initial(id2));
                vec![spans.len() - 1]
            });
        }
        Self { ruled_out_at: vec![None; spans.len()], spans, open }
    }

    /// Every id2 that was ever written.
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.open.keys().copied()
    }

    pub fn is_written(&self, id2: u64) -> bool {
        self.open.contains_key(&id2)
    }

    pub fn possible(&self, id2: u64, version: u64) -> impl Iterator<Item = &Span<'h>> {
        let open = self.open.get(&id2).into_iter().flatten();
        open.filter(move |&&index| self.ruled_out_at[index] != Some(version)).map(|&index| &self.spans[index])
    }

    pub fn begin(&mut self, index: usize) {
        self.open.entry(self.spans[index].id2).or_default().push(index);
    }

    /// The write has taken effect by this version, so all that went before it is overwritten.
    pub fn land(&mut self, index: usize, version: u64) {
        self.spans[index].latest = self.spans[index].latest.min(version);
        let landed = self.spans[index].clone();
        self.close(landed.id2, version, |other, span| other != index && span.precedes(&landed));
    }

    /// Learns that at this version the cell holds a value that `fits`. If none does, nothing is
    /// learnt, so that one wrong answer does not make the right ones after it look wrong.
    pub fn narrow(&mut self, id2: u64, version: u64, fits: impl Fn(&Span) -> bool) {
        let Some(open) = self.open.get(&id2).filter(|open| open.len() > 1) else { return };
        let (fitting, others): (Vec<usize>, Vec<usize>) = (open.iter())
            .partition(|&&index| self.ruled_out_at[index] != Some(version) && fits(&self.spans[index]));
        if fitting.is_empty() {
            return;
        }
        for &other in &others {
            self.ruled_out_at[other] = Some(version);
            if fitting.iter().all(|&index| self.spans[index].precedes(&self.spans[other])) {
                self.spans[other].earliest = self.spans[other].earliest.max(version.saturating_add(1));
            }
        }
        self.close(id2, version, |index, span| span.latest <= version && !fitting.contains(&index));
        if let [only] = fitting[..] {
            self.land(only, version);
        }
    }

    fn close(&mut self, id2: u64, version: u64, is_over: impl Fn(usize, &Span) -> bool) {
        let Some(open) = self.open.get_mut(&id2) else { return };
        open.retain(|&index| {
            let over = is_over(index, &self.spans[index]);
            if over {
                self.spans[index].last = version.saturating_sub(1);
            }
            !over
        });
    }
}
