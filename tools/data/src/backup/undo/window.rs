//! Finds the part of each shard's log that an undo takes back.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use liana_client::{Id, Version};
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;
use liana_model::origin::Origin;

use crate::backup::boundary::{Boundary, Pass};
use crate::backup::history::History;
use crate::backup::records::{Event, What};
use crate::backup::time::Time;
use crate::cluster::Shard;

/// The changes that were decided after `from`, and up to `to`. A later expiry is one of them, with its purge, if the object's last
/// write is.
pub struct Window {
    pub from: Boundary,
    pub to: Boundary,
    /// Those expiries by their ids, each with its origin and the version of its purge.
    expiries: HashMap<Id, (Origin, Version)>,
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
        let (from, to) = (Boundary::new(history, from, starts)?, Boundary { time: to, passes: ends });
        let window = Window { from, to, expiries: HashMap::new() };
        let expiries = history.for_each_shard(|shard| window.later_expiries(history, shard))?;
        Ok(Window { expiries: expiries.into_iter().flatten().collect(), ..window })
    }

    fn later_expiries(&self, history: &History, shard: Shard) -> Result<Vec<(Id, (Origin, Version))>> {
        let (mut expiring, mut last_purge, mut expiries) = (HashSet::new(), 0, Vec::new());
        history.events(shard, |event| {
            match event.what {
                What::Change { change: FeedChange::Put { id, .. }, ttl, .. } => {
                    _ = if ttl.is_some() && self.contains(shard, &event) {
                        expiring.insert(id)
                    } else {
                        expiring.remove(&id)
                    }
                }
                What::Mark(Mark::PurgeBegun(version, _)) => last_purge = version,
                What::Mark(Mark::Expired(id)) if expiring.remove(&id) && self.precedes(shard, &event) => {
                    expiries.push((id, (event.origin, last_purge)))
                }
                _ => {}
            }
            Ok(())
        })?;
        Ok(expiries)
    }

    pub fn contains(&self, shard: Shard, event: &Event) -> bool {
        !self.precedes(shard, event) && !self.from.has_decided(event)
    }

    /// Whether the event was decided after the window.
    pub fn precedes(&self, shard: Shard, event: &Event) -> bool {
        !self.to.has_decided(event) && !self.is_of_expiry(shard, event)
    }

    /// Whether one of the window's expiries purges the links of this id.
    pub fn has_expiry_of(&self, id: Id) -> bool {
        self.expiries.contains_key(&id)
    }

    /// The clients' plain writes in the expiry's log entry have its origin too, but its purge deletes links only in later ones.
    pub fn is_of_expiry(&self, shard: Shard, event: &Event) -> bool {
        let purge_of = |id| self.expiries.get(&id).filter(|it| it.0 == event.origin).map(|it| it.1);
        match event.what {
            What::Change { change: FeedChange::Delete { id, .. }, .. } | What::Mark(Mark::Expired(id)) => {
                purge_of(id).is_some()
            }
            What::Change { change: FeedChange::Unlink { list, id2 }, .. } => {
                (shard, event.index) != (event.origin.shard, event.origin.index)
                    && purge_of(list.id).or(purge_of(id2)).is_some()
            }
            What::Mark(Mark::PurgeBegun(version, target)) => purge_of(target.id) == Some(version),
            _ => false,
        }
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
