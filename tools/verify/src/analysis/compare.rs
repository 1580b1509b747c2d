//! Compares the result of one read with what its item can have held at the version that the read reports.

use std::ops::RangeInclusive;

use super::registers::Registers;
use super::window::Window;
use crate::history::{Link, ReadResult};

/// Describes the first link that the reply wrongly shows or omits, if there is such a link.
pub fn wrong_links(registers: &Registers, result: &ReadResult, window: &Window) -> Option<String> {
    if let Some(problem) = window.structural_error() {
        return Some(problem.into());
    }
    let never_written = result.links.iter().map(|link| link.id2).filter(|&id2| !registers.is_written(id2));
    let fits =
        |id2| registers.possible(id2, result.version).any(|candidate| window.fits(id2, candidate.value));
    if let Some(id2) = never_written.chain(registers.ids().filter(|&id2| !fits(id2))).next() {
        let expected: Vec<String> =
            registers.possible(id2, result.version).map(|candidate| describe(candidate.value)).collect();
        let expected = if expected.is_empty() { describe(None) } else { expected.join(" or ") };
        return Some(format!(
            "the reply has {} for id2 {id2}, but that version has {expected}",
            describe(window.shown(id2))
        ));
    }
    let (skipped, first) = window.skipped()?;
    let above = count_bounds(registers, result, window, |link| window.precedes(link, first));
    if above.contains(&skipped) {
        return None;
    }
    Some(format!("the reply starts after {above:?} links, but the offset was {skipped}"))
}

/// Describes what is wrong with the count of a reply whose links are correct, if anything is wrong.
pub fn wrong_count(registers: &Registers, result: &ReadResult, window: &Window) -> Option<String> {
    let expected = count_bounds(registers, result, window, |_| true);
    if !expected.contains(&result.count) {
        return Some(format!(
            "the reply's count is {}, but that version has {expected:?} links",
            result.count
        ));
    }
    if let Some(((time, max), newer)) = window.since().zip(result.newer) {
        let (fewest, most) = count_bounds(registers, result, window, |link| link.time > time).into_inner();
        if !(fewest.min(max)..=most.min(max)).contains(&newer) {
            return Some(format!(
                "the reply counts {newer} new links, but that version has {fewest} to {most}"
            ));
        }
    }
    if !window.agrees_with_count() {
        return Some(format!(
            "the reply's count is {}, but it has {} links",
            result.count,
            result.links.len()
        ));
    }
    None
}

/// The smallest and the largest number of links in the list for which `test` can have been true.
fn count_bounds(
    registers: &Registers,
    result: &ReadResult,
    window: &Window,
    test: impl Fn(Link) -> bool,
) -> RangeInclusive<u64> {
    let mut fewest = 0;
    let mut most = 0;
    for id2 in registers.ids() {
        let mut all = true;
        let mut any = false;
        for candidate in
            registers.possible(id2, result.version).filter(|candidate| window.fits(id2, candidate.value))
        {
            let passes = candidate.value.is_some_and(&test);
            all &= passes;
            any |= passes;
        }
        if all {
            fewest += 1;
        }
        if any {
            most += 1;
        }
    }
    fewest..=most
}

fn describe(value: Option<Link>) -> String {
    value.map_or("nothing".into(), |link| format!("write {} (time {})", link.write_id, link.time))
}
