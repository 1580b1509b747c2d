//! What a recovery has kept of a shard, by which a repair tells a lost delete from a lost add.
//!
//! One shard orders a link's writes, and delivers them to the other in that order. So each surviving copy has a prefix of them, and
//! the outbox delivers again what the other had not confirmed. The other's cursor has the position of the last delivery. If the
//! ordering shard's copy has come as far, its prefix is the longer, and otherwise the other's is. No clock is asked.
//!
//! That says nothing of the writes since. A side may lose one of those in a later recovery, so the shorter prefix counts as
//! outdated only for a link that has not been written since the copy ended.
//!
//! A shard that has not been recovered is compared too, as it is now. It may have gone back to old disks with no witness.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::history::{FailoverLog, Relation, ShardPosition};
use crate::{ShardId, Version};

const MAX_EARLIER: usize = 8;

/// The intact copy from which a shard was first recovered since the last repair. It is stored, from format 14 on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    /// Where it ended.
    pub end: ShardPosition,
    /// The terms before that.
    pub terms: FailoverLog,
    /// The same of the copies from which the last few earlier histories began.
    pub earlier: Vec<(ShardPosition, FailoverLog)>,
    /// The number of the last bulk load, which writes both sides of a link with no delivery. `None` if the copy has only a part of one.
    pub load: Option<u64>,
    /// The position of the last delivery from each shard that has made one. A cursor of an old format has none.
    pub deliveries: BTreeMap<ShardId, Option<ShardPosition>>,
}

/// The copy that lacks some of the other's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outdated {
    /// Whether it is that of the ordering shard.
    pub is_ordering: bool,
    /// A link with a higher version has been written since, or on a branch of which the other copy knows nothing.
    pub end: Version,
}

impl Survivor {
    /// What the next survivor keeps of this one.
    pub fn into_earlier(mut self) -> Vec<(ShardPosition, FailoverLog)> {
        self.earlier.insert(0, (self.end, self.terms));
        self.earlier.truncate(MAX_EARLIER);
        self.earlier
    }

    /// Compares this copy of the shard `own` with another shard's, for the links that `own` orders. Returns `None` if they show nothing.
    pub fn compare(&self, own: ShardId, other: &Survivor) -> Option<Outdated> {
        let relation = match other.deliveries.get(&own) {
            Some(&position) => self.relation(&position?),
            None => Relation::Reached,
        };
        match relation {
            _ if !self.has_load_of(other) => None,
            Relation::Reached => Some(Outdated { is_ordering: false, end: other.end.version }),
            Relation::NotReached | Relation::Diverged => {
                Some(Outdated { is_ordering: true, end: self.last_shared(own, other) })
            }
            Relation::Obsolete | Relation::Forgotten => None,
        }
    }

    /// Whether both copies have the whole of the same bulk load.
    pub fn has_load_of(&self, other: &Survivor) -> bool {
        self.load.is_some() && self.load == other.load
    }

    /// If an earlier recovery has lost the delivery, nothing shows whether this copy is from after its repair.
    fn relation(&self, delivery: &ShardPosition) -> Relation {
        let has_kept = |(end, terms): &(_, FailoverLog)| terms.relation(end, delivery) == Relation::Reached;
        let relation = self.terms.relation(&self.end, delivery);
        if relation == Relation::Obsolete && self.earlier.iter().any(has_kept) {
            Relation::Reached
        } else {
            relation
        }
    }

    /// A version up to which this copy of the shard `own` has all that the other shard has had from it. An old disk may have gone on in
    /// terms of its own, so no term counts that could have begun after the lost ones.
    fn last_shared(&self, own: ShardId, other: &Survivor) -> Version {
        let Some(&Some(delivery)) = other.deliveries.get(&own) else { return 0 };
        if delivery.nonce == self.end.nonce
            || self.terms.relation(&self.end, &delivery) == Relation::NotReached
        {
            return self.end.version.min(delivery.version);
        }
        self.terms.last_end_before(delivery.version).unwrap_or(0)
    }
}

/// The reply to `SHARD.HISTORY ... BESIDE`.
pub fn encode(survivor: Option<&Survivor>) -> Vec<u8> {
    postcard::to_stdvec(&survivor).expect("a survivor always encodes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Format;
    use crate::history::HistoryId;

    fn position(history: u64, nonce: u32, version: Version) -> ShardPosition {
        ShardPosition { history: HistoryId(history), nonce, version, ..ShardPosition::default() }
    }

    /// The ordering shard's copy has ended its first term at 100, and has then gone on by itself up to 300.
    #[test]
    fn the_ordering_copy_is_outdated_only_if_the_other_has_had_a_delivery_that_it_lacks() {
        let mut terms = FailoverLog::default();
        terms.end_term(1, 100, Format::BOUNDED);
        let earlier = vec![(position(3, 1, 40), FailoverLog::default())];
        let ordering =
            Survivor { end: position(5, 2, 300), terms, earlier, load: Some(0), deliveries: [].into() };
        let is_outdated = |delivery| {
            let other = Survivor { deliveries: [(0, delivery)].into(), ..ordering.clone() };
            ordering.compare(0, &other).map(|outdated| outdated.is_ordering)
        };
        for (history, nonce, version, expected) in [
            (5, 1, 100, Some(false)),
            (5, 2, 300, Some(false)),
            (5, 1, 101, Some(true)),
            (5, 2, 301, Some(true)),
            (6, 3, 400, Some(true)),
            (4, 1, 50, None),
            (3, 1, 40, Some(false)),
            (3, 1, 41, None),
        ] {
            assert_eq!(
                is_outdated(Some(position(history, nonce, version))),
                expected,
                "{nonce} at {version}"
            );
        }
        assert_eq!(is_outdated(None), None);
        for (nonce, version, end) in [(1, 150, 100), (7, 250, 100), (2, 350, 300)] {
            let other =
                Survivor { deliveries: [(0, Some(position(5, nonce, version)))].into(), ..ordering.clone() };
            assert_eq!(ordering.compare(0, &other), Some(Outdated { is_ordering: true, end }), "{nonce}");
        }
        let loaded = Survivor { load: Some(1), ..ordering.clone() };
        assert_eq!([&ordering, &loaded].map(|other| ordering.compare(0, other).is_some()), [true, false]);
    }
}
