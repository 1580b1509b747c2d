//! Turns a time into a place in each shard's log. That is all that the shards' clocks decide in a restore or an undo. The rest
//! goes by log indexes, versions and ages, as it did in the cluster.
//!
//! A shard's [times](liana_model::origin) rise, unless its clock is set back by over ten seconds. It can then pass a time twice.

use std::time::Duration;

use anyhow::Result;
use liana_model::Millis;
use liana_model::feed_row::Mark;
use liana_model::origin::MAX_LEAD_US;

use super::history::{BEYOND_HISTORY, History};
use super::records::{Event, What};
use super::time::Time;
use crate::cluster::Shard;

/// A log entry that has left a row in the feed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    pub index: u64,
    pub time: Time,
    pub age: Option<Millis>,
}

/// Two consecutive entries of a shard, between which its clock has passed some time.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    pub last: Entry,
    /// `None` at the end of the history.
    pub next: Option<Entry>,
}

/// Divides the history into what had happened by some time, and the rest.
pub struct Boundary {
    pub time: Time,
    /// By shard.
    pub passes: Vec<Pass>,
}

impl Pass {
    /// Every pass since the full backup, in order. There is at least one.
    pub fn all(history: &History, shard: Shard, time: Time) -> Result<Vec<Pass>> {
        let view = history.base.views[usize::from(shard)];
        let (mut passes, mut last) = (Vec::new(), Some(Entry { index: view, ..Entry::default() }));
        history.events(shard, |event| {
            let entry = Entry { index: event.index.max(view), time: event.made, age: event.age };
            if event.index <= view || event.made <= time {
                last = Some(entry);
            } else {
                passes.extend(last.take().map(|last| Pass { last, next: Some(entry) }));
            }
            Ok(())
        })?;
        passes.extend(last.map(|last| Pass { last, next: None }));
        Ok(passes)
    }

    /// Whether the clock may have jumped over the time, and never have shown it.
    pub fn may_be_jump(&self) -> bool {
        self.next.is_some_and(|next| next.time.since(self.last.time) > Duration::from_micros(MAX_LEAD_US))
    }
}

impl Boundary {
    /// If a clock has shown the time twice, this takes the later pass, which lacks no write that the earlier has.
    pub fn latest(history: &History, time: Time) -> Result<Boundary> {
        let of_shard = |shard| {
            let passes = Pass::all(history, shard, time)?.into_iter();
            Ok(passes.max_by_key(|pass| !pass.may_be_jump()).expect("there is a pass"))
        };
        Boundary::new(history, time, history.for_each_shard(of_shard)?)
    }

    pub fn new(history: &History, time: Time, passes: Vec<Pass>) -> Result<Boundary> {
        let mut boundary = Boundary { time, passes };
        while boundary.take_in_causes(history)? {}
        Ok(boundary)
    }

    /// Whether the shard had made the event.
    pub fn has_made(&self, shard: Shard, event: &Event) -> bool {
        event.index <= self.passes[usize::from(shard)].last.index
    }

    /// Whether the event's origin had decided it. The coordinator of a block need not have left a row of its own.
    pub fn has_decided(&self, event: &Event) -> bool {
        let (Pass { last, next }, index) = (self.passes[usize::from(event.origin.shard)], event.origin.index);
        index <= last.index || (next.is_none_or(|next| index < next.index) && event.decided() <= self.time)
    }

    /// A shard whose clock is behind can have made the part of a block, or have spared a link, that its sender dates later.
    /// This moves the sender's boundary past those writes, and returns whether any has moved.
    fn take_in_causes(&mut self, history: &History) -> Result<bool> {
        let causes = history.for_each_shard(|shard| {
            let (mut indexes, mut versions, mut inverse) = (Vec::new(), Vec::new(), None);
            history.events(shard, |event| {
                match event.what {
                    _ if !self.has_made(shard, &event) || event.origin.index == BEYOND_HISTORY => {}
                    _ if !self.has_decided(&event) => indexes.push((event.origin.shard, event.origin.index)),
                    What::Mark(Mark::Inverse(from, version)) => inverse = Some((from, version)),
                    What::Spared(..) => versions.extend(inverse.take()),
                    _ => {}
                }
                Ok(())
            })?;
            Ok((indexes, versions))
        })?;
        let (mut indexes, mut versions) = (vec![0; causes.len()], vec![0; causes.len()]);
        let raise = |highest: &mut [u64], (shard, number): (Shard, u64)| {
            highest[usize::from(shard)] = number.max(highest[usize::from(shard)])
        };
        for (of_parts, of_links) in causes {
            of_parts.into_iter().for_each(|cause| raise(&mut indexes, cause));
            of_links.into_iter().for_each(|cause| raise(&mut versions, cause));
        }
        let needed = history.for_each_shard(|shard| {
            let (mut index, highest) = (indexes[usize::from(shard)], versions[usize::from(shard)]);
            if highest > 0 {
                history.events(shard, |event| {
                    if matches!(event.what, What::Change { version: Some(version), .. } if version <= highest)
                    {
                        index = index.max(event.index);
                    }
                    Ok(())
                })?;
            }
            Ok(index)
        })?;
        let mut has_moved = false;
        for (pass, index) in self.passes.iter_mut().zip(needed) {
            has_moved |= index > pass.last.index;
            pass.last.index = pass.last.index.max(index);
        }
        Ok(has_moved)
    }
}
