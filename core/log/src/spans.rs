//! What a replica keeps in memory about its log: the entries' terms, sizes and ages, in bounded space.
//!
//! The index is a series of *spans*, each a run of entries of one term. A new entry is a span of its own. From time to
//! time the applied spans are merged, as long as none exceeds a small fraction of the log. The merged spans are the
//! *summary*. The summary is saved in the log's header, so that a restart reads only the entries after it, however long
//! the log is. Terms stay exact. The log is truncated only at the end of a span.

use std::collections::VecDeque;

use liana_model::Millis;
use liana_model::cluster::LogPosition;
use serde::{Deserialize, Serialize};

/// A merged span holds at most one part in this many of the log, so a summary has a few hundred spans at most, and one
/// more for each term.
const PARTS: u64 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// The index of its last entry.
    pub last: u64,
    pub term: u64,
    /// The size of all entries up to its last, from an arbitrary origin.
    end: u64,
    /// The shard's age when the span was last merged. Its entries are at least that old.
    pub merged_at: Option<Millis>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Size {
    pub entries: usize,
    pub bytes: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SpanIndex {
    /// This span ends with the last entry that was truncated.
    base: Span,
    spans: VecDeque<Span>,
}

impl SpanIndex {
    /// The index of an empty log that begins after the entry `base`.
    pub fn after(base: LogPosition) -> SpanIndex {
        SpanIndex {
            base: Span { last: base.index, term: base.term, ..Span::default() },
            spans: VecDeque::new(),
        }
    }

    pub fn base(&self) -> u64 {
        self.base.last
    }

    pub fn last(&self) -> u64 {
        self.newest().last
    }

    /// Returns `None` unless the index is that of the base, or of an entry in the log.
    pub fn term(&self, index: u64) -> Option<u64> {
        match index.checked_sub(self.base.last)? {
            0 => Some(self.base.term),
            _ => self.spans.get(self.span_of(index)).map(|span| span.term),
        }
    }

    /// The size of the log from the start of the span that holds this index.
    pub fn size_from(&self, index: u64) -> Size {
        self.size_after(self.before(self.span_of(index)))
    }

    pub fn size_after(&self, span: &Span) -> Size {
        let newest = self.newest();
        Size { entries: (newest.last - span.last) as usize, bytes: (newest.end - span.end) as usize }
    }

    pub fn push(&mut self, term: u64, bytes: usize) {
        let Span { last, end, .. } = *self.newest();
        self.spans.push_back(Span { last: last + 1, term, end: end + bytes as u64, merged_at: None });
    }

    pub fn remove_last_entry(&mut self) {
        let removed = self.spans.pop_back();
        assert!(removed.is_some_and(|span| span.merged_at.is_none()), "an applied entry is never replaced");
    }

    /// Removes the oldest spans for as long as they satisfy the condition.
    pub fn truncate_while(&mut self, is_unwanted: impl Fn(&Span, Size) -> bool) {
        while let Some(&span) = self.spans.front().filter(|span| is_unwanted(span, self.size_after(span))) {
            self.base = span;
            self.spans.pop_front();
        }
    }

    pub fn oldest(&self) -> Option<&Span> {
        self.spans.front()
    }

    /// The size of the entries that are applied, and not yet in the summary.
    pub fn unsummarized(&self, applied: u64) -> Size {
        let start = self.before(self.summary_length());
        let end = self.before(self.span_of(applied + 1));
        Size { entries: (end.last - start.last) as usize, bytes: (end.end - start.end) as usize }
    }

    /// Merges the applied spans. `age` is the shard's age. A merged span expires only when its newest entry does, so
    /// spans from different periods are not merged. Otherwise merging could put off an entry's expiry again and again.
    pub fn summarize(&mut self, applied: u64, age: Millis, period: Millis) {
        let period_of = |span: &Span| span.merged_at.unwrap_or(age) / period;
        let whole = self.size_after(&self.base);
        let most_entries = whole.entries as u64 / PARTS;
        let most_bytes = whole.bytes as u64 / PARTS;
        let unapplied = self.spans.split_off(self.span_of(applied + 1));
        for span in std::mem::take(&mut self.spans) {
            let start = self.before(self.spans.len().saturating_sub(1));
            let fits = span.last - start.last <= most_entries && span.end - start.end <= most_bytes;
            if fits
                && self.spans.back().is_some_and(|previous| {
                    previous.term == span.term && period_of(previous) == period_of(&span)
                })
            {
                self.spans.pop_back();
            }
            self.spans.push_back(Span { merged_at: span.merged_at.or(Some(age)), ..span });
        }
        self.spans.extend(unapplied);
    }

    /// The index of the log as far as it has been summarized.
    pub fn summary(&self) -> SpanIndex {
        SpanIndex { base: self.base, spans: self.spans.range(..self.summary_length()).copied().collect() }
    }

    fn summary_length(&self) -> usize {
        self.spans.partition_point(|span| span.merged_at.is_some())
    }

    /// The offset of the span that holds an entry.
    ///
    /// Nearly every entry that is asked for lies before the log, or among the newest spans, which have one entry each.
    /// With thousands of logs, a binary search would miss the processor's cache at each step.
    fn span_of(&self, index: u64) -> usize {
        if index <= self.base.last {
            return 0;
        }
        let Some(later_entries) = self.last().checked_sub(index) else { return self.spans.len() };
        if let Some(guess) = self.spans.len().checked_sub(later_entries as usize + 1)
            && self.spans[guess].last == index
        {
            return guess;
        }
        self.spans.partition_point(|span| span.last < index)
    }

    /// The span before the one at this offset.
    fn before(&self, offset: usize) -> &Span {
        offset.checked_sub(1).map_or(&self.base, |offset| &self.spans[offset])
    }

    fn newest(&self) -> &Span {
        self.before(self.spans.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_entries_take_a_few_hundred_spans_and_keep_their_terms() {
        let term_of = |index: u64| 1 + index / 77_777;
        let mut spans = SpanIndex::default();
        for index in 1..=1_000_000 {
            spans.push(term_of(index), if index % 50_000 < 1000 { 10_000 } else { 20 });
            if index % 1000 == 0 {
                spans.summarize(index - 3, index, 250_000);
                assert!(spans.spans.len() < 300, "{} spans", spans.spans.len());
            }
        }
        assert!((1..=1_000_000).all(|index| spans.term(index) == Some(term_of(index))));
        assert_eq!((spans.summary().last(), spans.term(1_000_001)), (999_997, None));

        spans.truncate_while(|_, rest| rest.entries >= 500_000);
        assert!((500_000..516_000).contains(&spans.size_from(0).entries));
        assert_eq!(spans.term(spans.base()), Some(term_of(spans.base())));
        assert_eq!(spans.term(spans.base() - 1), None);
    }
}
