//! The stretch of a list that a reply speaks for, both by what it shows and by what it leaves out.

use std::collections::HashMap;

use crate::history::{Link, Part, View};

pub struct Window<'h> {
    part: &'h Part,
    view: &'h View,
    shown: HashMap<u64, Link>,
}

impl<'h> Window<'h> {
    pub fn new(part: &'h Part, view: &'h View) -> Self {
        Self { part, view, shown: view.links.iter().map(|&link| (link.id2, link)).collect() }
    }

    pub fn shown(&self, id2: u64) -> Option<Link> {
        self.shown.get(&id2).copied()
    }

    /// Whether the reply is what a cell with this value would have given.
    pub fn fits(&self, id2: u64, value: Option<Link>) -> bool {
        match self.shown(id2) {
            Some(link) => value == Some(link),
            None => !value.is_some_and(|link| self.would_show(link)),
        }
    }

    /// The number of links that the reply skipped, and the first that it did not.
    pub fn skipped(&self) -> Option<(u64, Link)> {
        Some((self.offset()?, *self.view.links.first()?))
    }

    /// What is wrong with the links, whatever the list holds.
    pub fn misshapen(&self) -> Option<&'static str> {
        let links = &self.view.links;
        if !links.is_sorted_by(|a, b| a.position() > b.position()) || self.shown.len() < links.len() {
            Some("its links are out of order or repeated")
        } else if links.len() as u64 > self.limit() {
            Some("it has more links than its limit")
        } else if !links.iter().all(|&link| self.was_asked_for(link)) {
            Some("it has a link that was not asked for")
        } else {
            None
        }
    }

    /// Whether a range is as long as its own count says.
    pub fn agrees_with_count(&self) -> bool {
        let due = |offset| self.view.count.saturating_sub(offset).min(self.limit());
        self.offset().is_none_or(|offset| due(offset) == self.view.links.len() as u64)
    }

    fn would_show(&self, link: Link) -> bool {
        let links = &self.view.links;
        let after_start = self.offset().is_none_or(|offset| offset == 0)
            || links.first().is_some_and(|first| link.position() < first.position());
        let before_end = (links.len() as u64) < self.limit()
            || links.last().is_some_and(|last| link.position() > last.position());
        self.was_asked_for(link) && after_start && before_end
    }

    fn was_asked_for(&self, link: Link) -> bool {
        match *self.part {
            Part::Whole | Part::Range { .. } => true,
            Part::Count => false,
            Part::TimeRange { high, low, .. } => (low..=high).contains(&link.time),
            Part::Page { time, id2, .. } => link.position() < (time, id2),
            Part::Get(ref ids) => ids.contains(&link.id2),
        }
    }

    fn offset(&self) -> Option<u64> {
        match *self.part {
            Part::Whole => Some(0),
            Part::Range { offset, .. } => Some(offset),
            _ => None,
        }
    }

    fn limit(&self) -> u64 {
        match *self.part {
            Part::Range { limit, .. } | Part::TimeRange { limit, .. } | Part::Page { limit, .. } => limit,
            Part::Whole | Part::Count | Part::Get(_) => Part::HIGHEST_LIMIT,
        }
    }
}
