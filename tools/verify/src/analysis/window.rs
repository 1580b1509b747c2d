//! Decides which links a reply had to contain, given the part of the list that was requested.

use std::collections::HashMap;

use crate::history::{Link, ReadResult, Selection};

/// The part of a list that a reply covers. Inside the window, a link that the reply omits is claimed to be
/// absent. Outside the window, the reply claims nothing.
pub struct Window<'h> {
    selection: &'h Selection,
    result: &'h ReadResult,
    shown: HashMap<u64, Link>,
}

impl<'h> Window<'h> {
    pub fn new(selection: &'h Selection, result: &'h ReadResult) -> Self {
        Self { selection, result, shown: result.links.iter().map(|&link| (link.id2, link)).collect() }
    }

    pub fn shown(&self, id2: u64) -> Option<Link> {
        self.shown.get(&id2).copied()
    }

    /// Whether the reply is consistent with the register holding this value.
    pub fn fits(&self, id2: u64, value: Option<Link>) -> bool {
        match self.shown(id2) {
            Some(link) => value == Some(link),
            None => !value.is_some_and(|link| self.would_show(link)),
        }
    }

    /// Whether the first link comes before the second, in the order of the reply.
    pub fn precedes(&self, first: Link, second: Link) -> bool {
        match self.selection {
            Selection::RevRange { .. } | Selection::RevPage { .. } => first.position() < second.position(),
            _ => first.position() > second.position(),
        }
    }

    /// The time after which the reply has counted links, and the most that it would count.
    pub fn since(&self) -> Option<(u64, u64)> {
        if let Selection::Since { time, max } = *self.selection { Some((time, max)) } else { None }
    }

    /// The number of links that the reply skipped, and the first link that it returned.
    pub fn skipped(&self) -> Option<(u64, Link)> {
        Some((self.offset()?, *self.result.links.first()?))
    }

    /// Describes a defect of the reply that is wrong whatever the list holds.
    pub fn structural_error(&self) -> Option<&'static str> {
        let links = &self.result.links;
        if !links.is_sorted_by(|&a, &b| self.precedes(a, b)) || self.shown.len() < links.len() {
            Some("the reply's links are out of order or repeated")
        } else if links.len() as u64 > self.limit() {
            Some("the reply has more links than its limit")
        } else if !links.iter().all(|&link| self.was_asked_for(link)) {
            Some("the reply has a link that was not requested")
        } else {
            None
        }
    }

    /// Whether the number of links in a range follows from the reply's own count, offset and limit.
    pub fn agrees_with_count(&self) -> bool {
        let expected = |offset| self.result.count.saturating_sub(offset).min(self.limit());
        self.offset().is_none_or(|offset| expected(offset) == self.result.links.len() as u64)
    }

    fn would_show(&self, link: Link) -> bool {
        let links = &self.result.links;
        let after_start = self.offset().is_none_or(|offset| offset == 0)
            || links.first().is_some_and(|&first| self.precedes(first, link));
        let before_end = (links.len() as u64) < self.limit()
            || links.last().is_some_and(|&last| self.precedes(link, last));
        self.was_asked_for(link) && after_start && before_end
    }

    fn was_asked_for(&self, link: Link) -> bool {
        match *self.selection {
            Selection::Whole | Selection::Range { .. } | Selection::RevRange { .. } => true,
            Selection::Count | Selection::Since { .. } => false,
            Selection::RevPage { time, id2, .. } => link.position() > (time, id2),
            Selection::TimeRange { high, low, .. } => (low..=high).contains(&link.time),
            Selection::Page { time, id2, .. } => link.position() < (time, id2),
            Selection::Get(ref ids) => ids.contains(&link.id2),
        }
    }

    fn offset(&self) -> Option<u64> {
        match *self.selection {
            Selection::Whole => Some(0),
            Selection::Range { offset, .. } | Selection::RevRange { offset, .. } => Some(offset),
            _ => None,
        }
    }

    fn limit(&self) -> u64 {
        match *self.selection {
            Selection::Range { limit, .. }
            | Selection::TimeRange { limit, .. }
            | Selection::RevRange { limit, .. }
            | Selection::RevPage { limit, .. }
            | Selection::Page { limit, .. } => limit,
            Selection::Whole | Selection::Count | Selection::Since { .. } | Selection::Get(_) => {
                Selection::HIGHEST_LIMIT
            }
        }
    }
}
