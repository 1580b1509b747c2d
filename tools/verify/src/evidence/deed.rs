//! A write with all of its attempts, and what it does if it takes effect.

use std::collections::BTreeMap;

use crate::history::{Ack, BODY, Call, Change, Edge, Exchange, Item, Link, MERGED, Micros, Write};

pub struct Deed<'h> {
    pub write: &'h Write,
    /// Never empty.
    pub attempts: Vec<&'h Call>,
}

/// A change to one cell: one id2 of one item.
#[derive(Clone, Copy)]
pub struct Effect {
    pub item: Item,
    pub id2: u64,
    pub value: Option<Link>,
    /// Known if the write was acknowledged and named this item.
    pub version: Option<u64>,
}

impl<'h> Deed<'h> {
    pub fn gather(calls: impl IntoIterator<Item = &'h Call>) -> BTreeMap<u64, Self> {
        let mut deeds = BTreeMap::new();
        for call in calls {
            if let Exchange::Write(write, _) = &call.exchange {
                deeds.entry(write.mark).or_insert(Self { write, attempts: Vec::new() }).attempts.push(call);
            }
        }
        deeds
    }

    /// The first moment at which it can have taken effect: never, if every attempt was refused.
    pub fn sent(&self) -> Option<Micros> {
        self.attempts.iter().filter(|call| !call.was_refused()).map(|call| call.sent).min()
    }

    /// The first acknowledgment.
    pub fn acked(&self) -> Option<(&'h Call, &'h Ack)> {
        let acks = self.attempts.iter().filter_map(|&call| Some((call, call.ack()?)));
        acks.min_by_key(|(call, _)| call.answered)
    }

    pub fn found_nothing(&self) -> bool {
        !self.write.change.creates() && self.acked().is_some_and(|(_, ack)| ack.result == 0)
    }

    /// The acknowledgment, if it tells of a change.
    pub fn landed(&self) -> Option<(&'h Call, &'h Ack)> {
        self.acked().filter(|_| !self.found_nothing())
    }

    /// Whether the target was there beforehand, by the write's result.
    pub fn found(&self) -> Option<bool> {
        let (_, ack) = self.acked()?;
        Some(match self.write.change {
            Change::Add(_) => false,
            ref change => (ack.result == 0) == change.creates(),
        })
    }

    /// The version at which a write that found nothing looked, where the contract ties the two.
    /// An absent object tells none, and a link with an inverse may have been missed on its other side.
    pub fn version_found(&self, item: Item) -> Option<u64> {
        let is_tied = matches!(item, Item::List(..)) && !item.has_inverse();
        self.acked().filter(|_| is_tied).map(|(_, ack)| ack.version)
    }

    /// The cell that the result and the version speak of.
    pub fn target(&self) -> Option<(Item, u64)> {
        self.write.change.target().or_else(|| Some((Item::Object(self.acked()?.1.result), BODY)))
    }

    pub fn effects(&self) -> Vec<Effect> {
        let Some((named, _)) = self.target() else { return Vec::new() };
        if self.sent().is_none() || self.found_nothing() {
            return Vec::new();
        }
        let mark = self.write.mark;
        let field = |id2, set: bool| (named, id2, set.then_some(Link { id2, time: 0, mark }));
        let cells = match self.write.change {
            Change::Add(_) | Change::Put(_) | Change::Update(_) => {
                vec![field(BODY, true), field(MERGED, false)]
            }
            Change::Merge(_) => vec![field(MERGED, true)],
            Change::Delete(_) => vec![field(BODY, false), field(MERGED, false)],
            Change::Link { edge, time } => both_sides(edge, Some((time, mark))).collect(),
            Change::Unlink(edge) => both_sides(edge, None).collect(),
            Change::Retype { edge, to, time, mark } => both_sides(edge, None)
                .chain(both_sides(Edge { kind: to, ..edge }, Some((time, mark))))
                .collect(),
        };
        let version = self.acked().map(|(_, ack)| ack.version);
        let effect =
            |(item, id2, value)| Effect { item, id2, value, version: version.filter(|_| item == named) };
        cells.into_iter().map(effect).collect()
    }
}

fn both_sides(edge: Edge, content: Option<(u64, u64)>) -> impl Iterator<Item = (Item, u64, Option<Link>)> {
    [edge].into_iter().chain(edge.mirror()).map(move |side| {
        (side.list(), side.id2, content.map(|(time, mark)| Link { id2: side.id2, time, mark }))
    })
}
