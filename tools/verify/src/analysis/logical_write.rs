//! Groups the attempts of a write, and works out which registers the write changes.

use std::collections::BTreeMap;

use crate::history::{Ack, BODY, Change, Edge, Exchange, Item, Link, MERGED, Micros, Operation, Write};

/// One write as the application means it. A client may send it several times, each time as a new operation.
pub struct LogicalWrite<'h> {
    pub request: &'h Write,
    /// The operations that carried this write. There is always at least one.
    pub attempts: Vec<&'h Operation>,
}

/// A change that a write makes to one register, which is one id2 of one item.
#[derive(Clone, Copy)]
pub struct Effect {
    pub item: Item,
    pub id2: u64,
    pub value: Option<Link>,
    /// The version of the change. It is known only if the write was acknowledged and its command named this
    /// item.
    pub version: Option<u64>,
}

impl<'h> LogicalWrite<'h> {
    /// Groups the write operations by their write id.
    pub fn gather(operations: impl IntoIterator<Item = &'h Operation>) -> BTreeMap<u64, Self> {
        let mut writes = BTreeMap::new();
        for op in operations {
            if let Exchange::Write(request, _) = &op.exchange {
                writes
                    .entry(request.write_id)
                    .or_insert(Self { request, attempts: Vec::new() })
                    .attempts
                    .push(op);
            }
        }
        writes
    }

    /// The earliest time at which the write can have taken effect, or `None` if every attempt was refused.
    pub fn sent(&self) -> Option<Micros> {
        self.attempts.iter().filter(|op| !op.was_refused()).map(|op| op.sent).min()
    }

    /// The attempt that was acknowledged first, and its acknowledgment.
    pub fn acked(&self) -> Option<(&'h Operation, &'h Ack)> {
        let acks = self.attempts.iter().filter_map(|&op| Some((op, op.ack()?)));
        acks.min_by_key(|(op, _)| op.answered)
    }

    /// Whether the write was acknowledged but changed nothing, because its target was absent.
    pub fn is_no_op(&self) -> bool {
        !self.request.change.creates() && self.acked().is_some_and(|(_, ack)| ack.result == 0)
    }

    /// The first acknowledgment, unless the write changed nothing.
    pub fn acked_change(&self) -> Option<(&'h Operation, &'h Ack)> {
        if self.is_no_op() { None } else { self.acked() }
    }

    /// Whether the write's result says that its target existed before the write.
    pub fn target_existed(&self) -> Option<bool> {
        let (_, ack) = self.acked()?;
        Some(match self.request.change {
            Change::Add(_) => false,
            // A result of 1 means "created" for a write that can create its target, and "found" for other
            // writes.
            ref change if change.creates() => ack.result == 0,
            _ => ack.result != 0,
        })
    }

    /// The version at which a no-op found its target absent, if the contract says that the reply gives it.
    ///
    /// The reply for an absent object has no version. A link with an inverse may have been found absent in
    /// the inverse list, whose version the reply does not give.
    pub fn no_op_version(&self, item: Item) -> Option<u64> {
        if matches!(item, Item::Object(_)) || item.has_inverse() {
            return None;
        }
        self.acked().map(|(_, ack)| ack.version)
    }

    /// The register that the reply's result and version refer to. For `OBJ.ADD`, the reply names the object.
    pub fn target(&self) -> Option<(Item, u64)> {
        self.request.change.target().or_else(|| Some((Item::Object(self.acked()?.1.result), BODY)))
    }

    /// The changes that the write makes if it takes effect. A refused write and a no-op make none.
    pub fn effects(&self) -> Vec<Effect> {
        let Some((named, _)) = self.target() else { return Vec::new() };
        if self.sent().is_none() || self.is_no_op() {
            return Vec::new();
        }
        let write_id = self.request.write_id;
        let set = |id2| (named, id2, Some(Link { id2, time: 0, write_id }));
        let clear = |id2| (named, id2, None);
        let registers = match self.request.change {
            Change::Add(_) | Change::Put(_) | Change::Update(_) => vec![set(BODY), clear(MERGED)],
            Change::Merge(_) => vec![set(MERGED)],
            Change::Delete(_) => vec![clear(BODY), clear(MERGED)],
            Change::Link { edge, time } => both_sides(edge, Some((time, write_id))).collect(),
            Change::Unlink(edge) => both_sides(edge, None).collect(),
            Change::Retype { edge, to, time, write_id } => both_sides(edge, None)
                .chain(both_sides(Edge { kind: to, ..edge }, Some((time, write_id))))
                .collect(),
        };
        let version = self.acked().map(|(_, ack)| ack.version);
        let effect = |(item, id2, value)| {
            let version = if item == named { version } else { None };
            Effect { item, id2, value, version }
        };
        registers.into_iter().map(effect).collect()
    }
}

/// The new value of a link's register and of its inverse's register. `content` is a time and a write id.
fn both_sides(edge: Edge, content: Option<(u64, u64)>) -> impl Iterator<Item = (Item, u64, Option<Link>)> {
    [edge].into_iter().chain(edge.inverse()).map(move |side| {
        (side.list(), side.id2, content.map(|(time, write_id)| Link { id2: side.id2, time, write_id }))
    })
}
