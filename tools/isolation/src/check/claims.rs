//! What the replies show of who has made each change.

use std::collections::HashMap;
use std::ops::Range;

use super::graph::Feed;
use super::units::{Told, Unit};
use crate::history::Change;
use crate::write::{Item, Key, Link};

pub struct Claims<'a> {
    /// For each version that an acknowledged write has given, the time from that write's sending to its answer.
    makers: HashMap<(Item, u64), Range<u64>>,
    purges: Vec<Unit<'a>>,
}

impl<'a> Claims<'a> {
    pub fn of(units: &[Unit<'a>]) -> Claims<'a> {
        let mut makers = HashMap::new();
        for unit in units {
            let Told::Acknowledged(acks) = unit.told else { continue };
            for (write, ack) in
                unit.writes.iter().zip(acks).filter(|(write, ack)| write.changes_its_key(Some(ack)))
            {
                makers.extend(write.key().map(|key| ((key.item(), ack.version), unit.sent..unit.ended)));
            }
        }
        Claims { makers, purges: units.iter().filter(|unit| unit.writes[0].is_purge()).copied().collect() }
    }

    /// Whether an acknowledged write has made the change, so that no other step can have.
    pub fn is_claimed(&self, change: &Change) -> bool {
        self.maker(change).is_some()
    }

    fn maker(&self, change: &Change) -> Option<&Range<u64>> {
        self.makers.get(&(change.key.item(), change.version))
    }

    /// Whether a purge or an expiry may have found the link, as its first `made` changes left it, whatever their places in the order.
    ///
    /// If the search had to settle each such race, it would learn of a wrong guess only when the link was next used.
    pub fn has_raced_with_purge(&self, feed: &Feed, link: Link, made: usize) -> bool {
        let changes_of = |side| feed.changes(Key::Link(side)).get(made - 1..).unwrap_or_default();
        let maker = link.sides().find_map(|side| self.maker(changes_of(side).first()?));
        let set_during = maker.map_or(0..u64::MAX, Range::clone);
        let overlaps = |purge: &&Unit| purge.sent < set_during.end && set_during.start < purge.ended;
        let has_lost_its_object = |side: Link| {
            let [set, deleted, ..] = changes_of(side) else { return false };
            let of_object = feed.changes(Key::Object(side.0));
            let later = of_object[of_object.partition_point(|it| it.version < set.version)..].iter();
            let mut deletes =
                later.take_while(|it| it.version <= deleted.version).filter(|it| it.value.is_none());
            deletes.any(|delete| !self.is_claimed(delete))
        };
        self.purges.iter().filter(overlaps).any(|purge| purge.keys.has(Key::Link(link)))
            || link.sides().any(has_lost_its_object)
    }
}
