//! Turns a history's transactions into the steps of a serial order.

use std::collections::HashSet;

use super::graph::Keys;
use crate::history::{Ack, Change, History, Outcome};
use crate::write::{Key, Link, Write};

/// What takes one place in the order: an isolated block, a single write, or one write of a plain block.
#[derive(Clone, Copy)]
pub struct Unit<'a> {
    pub transaction: usize,
    pub writes: &'a [Write],
    pub told: Told<'a>,
    /// When the transaction was first sent. A retry may join an earlier attempt, so that is the earliest time for any of them.
    pub sent: u64,
    /// When the client was told, or the greatest number if it never was.
    pub ended: u64,
    /// All that the writes can read or change.
    pub keys: Keys,
    /// What the unit changes wherever its place is.
    pub surely_changed: Keys,
}

/// What the client knows of a unit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Told<'a> {
    Acknowledged(&'a [Ack]),
    Conflict,
    /// The order may have the unit or not.
    Nothing,
}

/// The units, in the order of their sending.
pub fn of(history: &History) -> Vec<Unit<'_>> {
    let in_feed: HashSet<_> =
        history.changes.iter().filter_map(|it| Some(&it.value.as_ref()?.data)).collect();
    let has_left_no_trace = |write: &Write| match write {
        Write::Put { data, .. } | Write::Add { data, if_absent: false, .. } => !in_feed.contains(data),
        _ => false,
    };
    let mut units = Vec::new();
    for (number, transaction) in history.transactions.iter().enumerate() {
        let sent = transaction.attempts[0].sent;
        let unit = |writes, told, ended| Unit {
            transaction: number,
            writes,
            told,
            sent,
            ended,
            keys: Keys::of(writes),
            surely_changed: surely_changed(writes, told),
        };
        let writes = &transaction.writes[..];
        let conflicts = transaction.attempts.iter().filter(|attempt| attempt.outcome == Outcome::Conflict);
        units.extend(conflicts.map(|attempt| unit(writes, Told::Conflict, attempt.ended)));
        let length = if transaction.is_isolated { writes.len() } else { 1 };
        if let Some((ended, acks)) = transaction.first_ack() {
            let parts = writes.chunks(length).zip(acks.chunks(length));
            units.extend(parts.map(|(writes, acks)| unit(writes, Told::Acknowledged(acks), ended)));
        } else if transaction.is_in_doubt() && !writes.iter().any(has_left_no_trace) {
            units.extend(writes.chunks(length).map(|writes| unit(writes, Told::Nothing, u64::MAX)));
        }
    }
    units
}

impl Unit<'_> {
    pub fn has_cap(&self) -> bool {
        self.writes.iter().any(|write| matches!(write, Write::Add { keep: Some(_), .. }))
    }

    /// Whether one of its writes has the link's `id1` as its own.
    pub fn names_id_of(&self, key: Key) -> bool {
        let mut named = self.writes.iter().filter_map(Write::key);
        named.any(|named| matches!((named, key), (Key::Link(ours), Key::Link(link)) if ours.0 == link.0))
    }

    /// The links by which its writes go, if no reply shows whether they have found those or a purge had deleted them.
    pub fn links_in_doubt(&self) -> impl Iterator<Item = Link> {
        let of_write = |write: &Write| match (write, write.key(), self.told) {
            // A conflict does not say which condition has failed, and any link may have helped to fill a list.
            (&Write::Retype { link, to }, _, Told::Conflict) => vec![link, Link(link.0, to, link.2)],
            (_, Some(Key::Link(link)), Told::Conflict) => vec![link],
            (&(Write::Retype { link, .. } | Write::Add { link, if_absent: true, .. }), _, Told::Nothing) => {
                vec![link]
            }
            _ => Vec::new(),
        };
        self.writes.iter().flat_map(of_write)
    }

    /// The link of a purge's delete, if the unit may need it to be still there.
    pub fn link_that_outlasts_it(&self, delete: &Change) -> Option<Link> {
        let Key::Link(link) = delete.key else { return None };
        let ack =
            |place: usize| if let Told::Acknowledged(acks) = self.told { Some(acks[place]) } else { None };
        let is_named = |(place, write): (usize, &Write)| {
            // A retype that has found nothing leaves its target to the later writes.
            let target = if let &Write::Retype { link: Link(id1, _, id2), to } = write
                && ack(place).is_none_or(|ack| ack.result != 0)
            {
                Some(Link(id1, to, id2))
            } else {
                None
            };
            link.sides().any(|side| write.key() == Some(Key::Link(side)) || target == Some(side))
        };
        // The later writes see what the first has done.
        let first = self.writes.iter().enumerate().position(is_named);
        let is_found = match first.map(|place| (&self.writes[place], ack(place))) {
            Some((&Write::CheckLink { exists, .. }, _)) => exists && self.told != Told::Conflict,
            Some((Write::Add { if_absent: true, .. }, Some(ack))) => ack.result == 0,
            // It can only help to fill a list.
            None => self.told == Told::Conflict,
            Some(_) => false,
        };
        let is_counted = |(place, write): (usize, &Write)| {
            matches!(write, &Write::Add { link, keep: Some(_), .. } if Key::Link(link).item() == delete.key.item())
                && ack(place)
                    .is_some_and(|ack| write.changes_its_key(Some(&ack)) && ack.version < delete.version)
        };
        (is_found || self.writes.iter().enumerate().any(is_counted)).then_some(link)
    }
}

fn surely_changed(writes: &[Write], told: Told) -> Keys {
    let mut keys = Keys::default();
    for (place, write) in writes.iter().enumerate() {
        let ack = if let Told::Acknowledged(acks) = told { Some(&acks[place]) } else { None };
        if told != Told::Conflict && write.changes_its_key(ack) {
            keys.add_named_by(write);
        }
    }
    keys
}
