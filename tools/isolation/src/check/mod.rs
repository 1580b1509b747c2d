//! Checks a history. [`search`] finds the serial order, and the checks here follow from that order or need none.

mod claims;
mod graph;
#[cfg(test)]
mod honest_store;
mod search;
mod units;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::history::{Change, History, Outcome, Read};
use crate::write::{GROUP_LIMIT, Item, Key, Kind};

/// A broken promise, with a description for a person.
#[derive(Debug)]
pub enum Violation {
    /// No order of the isolated blocks and single writes explains the replies and the feed.
    NotSerializable(String),
    /// A list whose links were all added with a `LIMIT` had more.
    OverLimit(String),
    /// Two attempts with one `ONCE` key got different answers.
    Once(String),
    /// A read showed what its item never held, or missed a write that it had to see.
    WrongRead(String),
    /// A connection's writes to one object or link did not keep their order.
    PipelineOrder(String),
}

/// The last version that each transaction gave to each item.
type Written = BTreeMap<(usize, Item), u64>;

/// Checks a history whose writes, purges and expiries have all finished, and whose changes are all in it.
pub fn check(history: &History) -> Result<(), Violation> {
    check_retries(history).map_err(Violation::Once)?;
    check_limits(history).map_err(Violation::OverLimit)?;
    let written = search::find_order(history).map_err(Violation::NotSerializable)?;
    let mut changes = BTreeMap::<Item, Vec<&Change>>::new();
    history.changes.iter().for_each(|change| changes.entry(change.key.item()).or_default().push(change));
    for read in &history.reads {
        let changes = changes.get(&read.item).map_or(&[][..], Vec::as_slice);
        check_read(read, changes, &written).map_err(Violation::WrongRead)?;
    }
    check_pipelines(history).map_err(Violation::PipelineOrder)
}

fn check_retries(history: &History) -> Result<(), String> {
    for (number, attempt) in history.attempts() {
        let Some((acked, first)) = history.transactions[number].first_ack() else { continue };
        let differs = match &attempt.outcome {
            Outcome::Acknowledged(acks) => acks != first,
            Outcome::Conflict => attempt.sent > acked,
            _ => false,
        };
        if differs {
            return Err(format!("transaction {number} is {:?}", history.transactions[number]));
        }
    }
    Ok(())
}

/// The serial order shows that each limit was judged rightly. This shows that the list itself never had more.
fn check_limits(history: &History) -> Result<(), String> {
    let mut lists = BTreeMap::<Item, BTreeSet<Key>>::new();
    for &Change { key, version, ref value } in &history.changes {
        let item @ Item::List(_, Kind::Member) = key.item() else { continue };
        let links = lists.entry(item).or_default();
        _ = if value.is_some() { links.insert(key) } else { links.remove(&key) };
        if links.len() > GROUP_LIMIT {
            return Err(format!("{item:?} has {links:?} at version {version}"));
        }
    }
    Ok(())
}

fn check_read(read: &Read, changes: &[&Change], written: &Written) -> Result<(), String> {
    let least = written.get(&(read.after, read.item)).copied().unwrap_or(0);
    let Some(version) = read.version else {
        let was_absent = least == 0 || changes.iter().any(|it| it.version >= least && it.value.is_none());
        return if was_absent { Ok(()) } else { Err(format!("{read:?} misses version {least}")) };
    };
    let earlier = &changes[..changes.partition_point(|change| change.version <= version)];
    let last: BTreeMap<_, _> = earlier.iter().map(|change| (change.key, change.value.as_ref())).collect();
    let expected: BTreeMap<_, _> = last.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
    let shown: BTreeMap<_, _> = read.values.iter().map(|(key, value)| (*key, value)).collect();
    if shown != expected || earlier.last().map_or(0, |change| change.version) != version {
        return Err(format!("{read:?} differs from the feed, which has {expected:?}"));
    }
    if version < least { Err(format!("{read:?} misses version {least}")) } else { Ok(()) }
}

/// The order of a retried transaction proves nothing, because an attempt on another connection may have taken effect.
fn check_pipelines(history: &History) -> Result<(), String> {
    let mut last = BTreeMap::new();
    for (number, transaction) in history.transactions.iter().enumerate() {
        let [attempt] = &transaction.attempts[..] else { continue };
        let Outcome::Acknowledged(acks) = &attempt.outcome else { continue };
        let changing =
            transaction.writes.iter().zip(acks).filter(|(write, ack)| write.changes_its_key(Some(ack)));
        for (key, ack) in changing.filter_map(|(write, ack)| Some((write.key()?, ack))) {
            if let Some((earlier, version)) = last.insert((attempt.connection, key), (number, ack.version))
                && version > ack.version
            {
                return Err(format!("transaction {number} overtook transaction {earlier} at {key:?}"));
            }
        }
    }
    Ok(())
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Violation::NotSerializable(detail) => {
                write!(out, "no serial order explains the history: {detail}")
            }
            Violation::OverLimit(detail) => write!(out, "a list passed its LIMIT: {detail}"),
            Violation::Once(detail) => write!(out, "a retry got another answer: {detail}"),
            Violation::WrongRead(detail) => write!(out, "a read is wrong: {detail}"),
            Violation::PipelineOrder(detail) => write!(out, "a pipeline is out of order: {detail}"),
        }
    }
}
