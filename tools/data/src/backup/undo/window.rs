//! Finds the part of each shard's log that an undo takes back.

use anyhow::{Context, Result, ensure};

use crate::backup::boundary::{Boundary, Pass};
use crate::backup::history::History;
use crate::backup::records::Event;
use crate::backup::time::Time;
use crate::cluster::Shard;

/// The changes that were decided after `from`, and up to `to`.
pub struct Window {
    pub from: Boundary,
    pub to: Boundary,
}

impl Window {
    /// Fails unless the history shows for certain which writes came after the window.
    pub fn find(history: &History, from: Time, to: Time) -> Result<Window> {
        let of_shard = |shard| {
            let unclear = |time| {
                format!(
                    "the clock of shard {shard} has gone back, so it cannot be told when it was {time}; restore that \
                     moment into another server instead"
                )
            };
            let start = start_among(Pass::all(history, shard, from)?).with_context(|| unclear(from))?;
            let mut ends = Pass::all(history, shard, to)?;
            ends.retain(|end| end.last.index >= start.last.index);
            let end = end_among(ends).with_context(|| unclear(to))?;
            ensure!(
                end.last.age.is_some(),
                "shard {shard} was not yet in format 12 at {to}, so it has no record of the later writes that found \
                 nothing; restore {from} into another server instead, and finalise the upgrade if that is still to do"
            );
            Ok((start, end))
        };
        let (starts, ends) = history.for_each_shard(of_shard)?.into_iter().unzip();
        Ok(Window { from: Boundary::new(history, from, starts)?, to: Boundary { time: to, passes: ends } })
    }

    pub fn contains(&self, event: &Event) -> bool {
        self.to.has_decided(event) && !self.from.has_decided(event)
    }

    /// Whether the event was decided before the window, and made in it or after it.
    pub fn is_late(&self, shard: Shard, event: &Event) -> bool {
        self.from.has_decided(event) && !self.from.has_made(shard, event)
    }
}

/// A clock that is behind at present has yet to pass the time again.
fn completed(mut passes: Vec<Pass>) -> Vec<Pass> {
    if passes.len() > 1 {
        passes.pop_if(|pass| pass.next.is_none());
    }
    passes
}

/// The wrong start would take back writes that nobody has meant.
fn start_among(passes: Vec<Pass>) -> Option<Pass> {
    let mut passes = completed(passes);
    if passes.len() > 1 {
        passes.retain(|pass| !pass.may_be_jump());
    }
    passes.pop().filter(|_| passes.is_empty())
}

/// Once the clock has shown the window's end, every write is a later one, however it is dated.
fn end_among(passes: Vec<Pass>) -> Option<Pass> {
    let passes = completed(passes);
    passes.first().copied().filter(|first| passes.len() == 1 || !first.may_be_jump())
}
