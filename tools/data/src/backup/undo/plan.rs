//! Decides what an undo does with each object and link that has changed in its window.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use liana_client::Id;
use liana_model::catalog::Catalog;
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;
use liana_model::{Key, TypeId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::backup::history::{History, Slice};
use crate::backup::moment::Moment;
use crate::backup::records::{Event, Item, What, item_of};
use crate::backup::time::Time;
use crate::cluster::{KeyRegistry, Shard};
use crate::row::Row;
use crate::sql::FIRST_HASHED_ID;

/// A TTL that an undo writes begins a little after it was worked out.
const SAME_EXPIRY: Duration = Duration::from_secs(5);

/// The changes that were decided after `from`, and up to `to`.
#[derive(Clone, Copy)]
pub struct Window {
    pub from: Time,
    pub to: Time,
}

/// A block's shard, log index and number.
type BlockId = (Shard, u64, u32);

pub struct Plan {
    window: Window,
    pub items: BTreeMap<Item, Planned>,
    /// The ids whose objects and links must not come back.
    erased: HashSet<Id>,
    /// The lists that have been purged after the window, where `None` stands for an object and all of its lists. Such a purge
    /// finds nothing that the window has deleted, but must not be undone.
    purged_since: HashSet<(Id, Option<TypeId>)>,
    /// The hashed ids that have been given an object or a link after the window. Their keys' records must stay, so that the
    /// ids still lead to their keys.
    used_since: HashSet<Id>,
}

pub struct Planned {
    /// The row at the window's start, with its type.
    pub earlier: Option<(String, Row)>,
    earlier_value: Value,
    present_value: Value,
    pub is_of_type: bool,
    is_written_since: bool,
    pub is_undone: bool,
    blocks: Vec<(BlockId, Time)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Undo,
    Undone,
    /// It has its earlier state, as after an earlier run.
    AsBefore,
    WrittenSince,
    StaysErased,
    OtherType,
}

/// Enough of an item's state to compare it.
#[derive(Clone, Copy, Default)]
struct Value {
    hash: Option<u128>,
    expires: Option<Time>,
}

impl Value {
    fn of(change: &FeedChange, expires: Option<Time>) -> Value {
        let hash = match change {
            FeedChange::Put { kind, data, .. } => Some(xxh3_128_with_seed(data, xxh3_64(kind))),
            FeedChange::Link { time, data, .. } => Some(xxh3_128_with_seed(data, *time)),
            FeedChange::Delete { .. } | FeedChange::Unlink { .. } => None,
        };
        Value { hash, expires }
    }

    fn of_row(kind: &str, row: &Row, moment: Time) -> Value {
        let (seed, ttl) = match *row {
            Row::Object { ttl, .. } => (xxh3_64(kind.as_bytes()), ttl),
            Row::Link { time, .. } => (time.unwrap_or(0), None),
        };
        Value {
            hash: Some(xxh3_128_with_seed(row.data(), seed)),
            expires: ttl.map(|ttl| moment.plus_millis(ttl)),
        }
    }

    fn is_like(self, other: Value) -> bool {
        let [a, b] = [self, other].map(|it| it.expires.unwrap_or(Time::END));
        self.hash == other.hash && a.max(b).since(a.min(b)) < SAME_EXPIRY
    }
}

impl Plan {
    pub fn new(history: &History, window: Window, kind: Option<&str>, erased: HashSet<Id>) -> Result<Plan> {
        let moment = Moment::new(history, window.from)?;
        let of_shard = |shard| {
            let mut plan = Plan::empty(window, HashSet::new());
            history.events(shard, |event| {
                plan.note_effect_on_others(&event);
                Ok(())
            })?;
            history.for_each_slice(shard, |slice| plan.add_slice(slice, &moment, kind, &history.catalog))?;
            Ok(plan)
        };
        let mut plan = Plan::empty(window, erased);
        for part in history.for_each_shard(of_shard)? {
            plan.items.extend(part.items);
            plan.erased.extend(part.erased);
            plan.purged_since.extend(part.purged_since);
            plan.used_since.extend(part.used_since);
        }
        Ok(plan)
    }

    fn empty(window: Window, erased: HashSet<Id>) -> Plan {
        let (items, purged_since, used_since) = Default::default();
        Plan { window, items, erased, purged_since, used_since }
    }

    fn add_slice(
        &mut self,
        slice: &Slice,
        moment: &Moment,
        kind: Option<&str>,
        catalog: &Catalog,
    ) -> Result<()> {
        let is_wanted = |name: &[u8]| kind.is_none_or(|kind| kind.as_bytes() == name);
        let mut items = BTreeMap::<Item, Planned>::new();
        slice.events(|event| {
            let What::Change { change, .. } = &event.what else { return Ok(()) };
            if self.window.from < event.decided() && event.decided() <= self.window.to {
                let planned = items.entry(item_of(change)).or_insert_with(Planned::new);
                planned.is_of_type |= match change {
                    FeedChange::Put { kind, .. } | FeedChange::Delete { kind, .. } => is_wanted(kind),
                    FeedChange::Link { list, .. } | FeedChange::Unlink { list, .. } => {
                        let names = [catalog.name(list.kind), catalog.inverse_name(list.kind)];
                        names.into_iter().flatten().any(|name| is_wanted(name.as_bytes()))
                    }
                };
                let origin = event.origin;
                planned.blocks.extend(
                    (origin.block > 0).then(|| ((origin.shard, origin.index, origin.block), event.decided())),
                );
            }
            Ok(())
        })?;
        if items.is_empty() {
            return Ok(());
        }
        // A write from after the window can precede a block's part from within it.
        slice.events(|event| {
            note_change(&mut items, &event, self.window);
            Ok(())
        })?;
        let now = Time::now();
        moment.rows(slice, |kind, row| {
            let Some(planned) = moment.item_of_row(kind, &row).and_then(|item| items.get_mut(&item)) else {
                return Ok(());
            };
            planned.earlier_value = Value::of_row(kind, &row, self.window.from);
            if let Row::Object { id, .. } = row {
                planned.is_of_type |= is_wanted(kind.as_bytes());
                self.erased
                    .extend(planned.earlier_value.expires.filter(|&expires| expires <= now).map(|_| id));
            }
            planned.earlier = Some((kind.into(), row));
            Ok(())
        })?;
        // A key's guard is never deleted, because a tool that has seen it may write to the id at any later time.
        items.retain(|(key, _), planned| {
            let is_guard = key.id < FIRST_HASHED_ID && catalog.name(key.kind) == Some(KeyRegistry::LINK_TYPE);
            !is_guard || planned.earlier.is_some()
        });
        self.items.extend(
            items.into_iter().filter(|(_, planned)| planned.is_of_type || !planned.blocks.is_empty()),
        );
        Ok(())
    }

    /// Takes an event that has happened since the plan was made.
    pub fn note(&mut self, event: &Event) {
        self.note_effect_on_others(event);
        note_change(&mut self.items, event, self.window);
    }

    fn note_effect_on_others(&mut self, event: &Event) {
        match &event.what {
            _ if event.decided() <= self.window.to => {}
            What::Mark(Mark::PurgeBegun(_, target)) => _ = self.purged_since.insert((target.id, target.kind)),
            What::Change { change: change @ (FeedChange::Put { .. } | FeedChange::Link { .. }), .. } => {
                let (key, id2) = item_of(change);
                self.used_since.extend([key.id, id2].into_iter().filter(|&id| id >= FIRST_HASHED_ID));
            }
            _ => {}
        }
    }

    pub fn verdict(&self, item @ (key, id2): Item, catalog: &Catalog) -> Verdict {
        let planned = &self.items[&item];
        let inverse = catalog.inverse_name(key.kind).and_then(|name| catalog.find(name.as_bytes()));
        let mut lists =
            [Some((key.id, key.kind)), inverse.map(|inverse| (id2, inverse.id))].into_iter().flatten();
        let is_erased = self.erased.contains(&key.id) || (!key.is_object() && self.erased.contains(&id2));
        let is_purged = lists
            .any(|(id, kind)| [None, Some(kind)].iter().any(|&kind| self.purged_since.contains(&(id, kind))));
        let is_needed_record = planned.earlier.is_none()
            && catalog.name(key.kind) == Some(KeyRegistry::LINK_TYPE)
            && self.used_since.contains(&key.id);
        match planned {
            Planned { is_undone: true, .. } => Verdict::Undone,
            _ if planned.present_value.is_like(planned.earlier_value) => Verdict::AsBefore,
            Planned { is_of_type: false, .. } => Verdict::OtherType,
            _ if is_needed_record => Verdict::WrittenSince,
            Planned { is_written_since: true, .. } => Verdict::WrittenSince,
            Planned { earlier: Some(_), .. } if is_erased || is_purged => Verdict::StaysErased,
            _ => Verdict::Undo,
        }
    }

    /// The blocks of which some items have their earlier state, or are to get it, and others do not. Each has those others.
    pub fn partial_blocks(&self, catalog: &Catalog) -> Vec<(Time, Vec<Item>)> {
        let mut blocks = HashMap::<_, (bool, Vec<Item>)>::new();
        for (&item, planned) in &self.items {
            let verdict = self.verdict(item, catalog);
            for &block in &planned.blocks {
                let (has_undone, left) = blocks.entry(block).or_default();
                *has_undone |= verdict <= Verdict::AsBefore && planned.is_of_type;
                left.extend((verdict > Verdict::AsBefore && left.last() != Some(&item)).then_some(item));
            }
        }
        let partial = blocks.into_iter().filter(|(_, (has_undone, left))| *has_undone && !left.is_empty());
        let mut partial: Vec<_> = partial.map(|((_, time), (_, left))| (time, left)).collect();
        partial.sort_unstable();
        partial
    }
}

fn note_change(items: &mut BTreeMap<Item, Planned>, event: &Event, window: Window) {
    if let What::Change { change, ttl, .. } = &event.what
        && let Some(planned) = items.get_mut(&item_of(change))
    {
        planned.present_value = Value::of(change, ttl.map(|ttl| event.made.plus_millis(ttl)));
        planned.is_written_since |= event.decided() > window.to;
    }
}

impl Planned {
    fn new() -> Planned {
        Planned {
            earlier: None,
            earlier_value: Value::default(),
            present_value: Value::default(),
            is_of_type: false,
            is_written_since: false,
            is_undone: false,
            blocks: Vec::new(),
        }
    }

    /// The milliseconds that the earlier object has left to live, if it expires.
    pub fn ttl(&self) -> Option<u64> {
        self.earlier_value.expires.map(|expires| (expires.since(Time::now()).as_millis() as u64).max(1))
    }
}

/// Names an item, as in `object 7` or `link 7 follows 9`.
pub fn describe((Key { id, kind }, id2): Item, catalog: &Catalog) -> impl fmt::Display {
    catalog.name(kind).map_or_else(|| format!("object {id}"), |name| format!("link {id} {name} {id2}"))
}
