//! Compares one reply with what its item can have held at the version that it reports.

use std::ops::RangeInclusive;

use super::cells::Cells;
use super::window::Window;
use crate::history::{Link, View};

/// What is wrong with the links that a reply shows or leaves out.
pub fn wrong_links(cells: &Cells, view: &View, window: &Window) -> Option<String> {
    if let Some(fault) = window.misshapen() {
        return Some(fault.into());
    }
    let strays = view.links.iter().map(|link| link.id2).filter(|&id2| !cells.is_written(id2));
    let fits = |id2| cells.possible(id2, view.version).any(|span| window.fits(id2, span.value));
    if let Some(id2) = strays.chain(cells.ids().filter(|&id2| !fits(id2))).next() {
        let due: Vec<String> = cells.possible(id2, view.version).map(|span| describe(span.value)).collect();
        let due = if due.is_empty() { describe(None) } else { due.join(" or ") };
        return Some(format!(
            "for id2 {id2} it has {}, where that version has {due}",
            describe(window.shown(id2))
        ));
    }
    let (skipped, first) = window.skipped()?;
    let above = tally(cells, view, window, |link| link.position() > first.position());
    (!above.contains(&skipped)).then(|| format!("it starts after {above:?} links, not after {skipped}"))
}

/// What is wrong with the count of a reply whose links are right.
pub fn wrong_count(cells: &Cells, view: &View, window: &Window) -> Option<String> {
    let due = tally(cells, view, window, |_| true);
    if !due.contains(&view.count) {
        return Some(format!("it counts {}, where that version has {due:?} links", view.count));
    }
    (!window.agrees_with_count())
        .then(|| format!("it counts {}, yet has {} links", view.count, view.links.len()))
}

/// The fewest and the most links that can have passed the test.
fn tally(cells: &Cells, view: &View, window: &Window, test: impl Fn(Link) -> bool) -> RangeInclusive<u64> {
    let (mut fewest, mut most) = (0, 0);
    for id2 in cells.ids() {
        let (mut all, mut any) = (true, false);
        for span in cells.possible(id2, view.version).filter(|span| window.fits(id2, span.value)) {
            let passes = span.value.is_some_and(&test);
            (all, any) = (all && passes, any || passes);
        }
        fewest += u64::from(all);
        most += u64::from(any);
    }
    fewest..=most
}

fn describe(value: Option<Link>) -> String {
    value.map_or("nothing".into(), |link| format!("mark {} (time {})", link.mark, link.time))
}
