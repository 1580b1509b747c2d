//! What the replies show of who has made each change.

use std::collections::HashMap;
use std::ops::Range;

use super::graph::{Feed, Graph};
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

    /// Whether a purge may have found the link, as the graph has it, whatever their places in the order. So may one that the graph
    /// has made before the link, if the versions say otherwise.
    ///
    /// If the search had to settle each such race, it would learn of a wrong guess only when the link was next used.
    pub fn has_raced_with_purge(&self, feed: &Feed, graph: &Graph, link: Link) -> bool {
        let last = |side| feed.made(graph, Key::Link(side)).last().copied();
        let set_during =
            link.sides().find_map(|side| self.maker(last(side)?)).map_or(0..u64::MAX, Range::clone);
        let overlaps = |purge: &&Unit| purge.sent < set_during.end && set_during.start < purge.ended;
        let has_lost_its_object = |side: Link| {
            let of_object = feed.made(graph, Key::Object(side.0)).iter().rev();
            let mut later = of_object.take_while(|it| last(side).is_some_and(|set| set.version < it.version));
            later.any(|change| change.value.is_none() && !self.is_claimed(change))
        };
        self.purges.iter().filter(overlaps).any(|purge| purge.keys.has(Key::Link(link)))
            || link.sides().any(has_lost_its_object)
    }
}
