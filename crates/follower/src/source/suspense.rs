//! When a follower cannot tell whether it is behind.
//!
//! [`Lag`](super::lag) needs an offer, and a replica that is short of CPU may take seconds to make one. Its silence could
//! also be a cut, in which old copies must be served. So for a while, reads are neither answered nor refused, but wait.

use std::ops::Range;

use liana_graph::{Millis, Now};
use liana_wire::peer::{Health, Links};

use super::{OFFER_LASTS, Replica, Source};

/// It begins this long after a start, or after the stream was last current if it now says that it is behind.
const AFTER_START: Millis = 3000;
const AFTER_FALLING_BEHIND: Millis = 2500;
/// A stream that has merely stopped is more often an election. By this time, even a link that is cut one way is down.
const AFTER_STALLING: Millis = 4200;
/// Less than a read may take.
const LASTS: Millis = 4000;

/// When the stream was last current.
#[derive(Clone, Copy)]
pub enum LastWell {
    Never {
        started_at: Millis,
    },
    At(Millis),
    /// It was closed on purpose, and there are no copies to grow old.
    Asleep,
}

impl Source {
    /// When the shard's copies must not be served, unless something is heard before then.
    pub fn unfit_time(&self, links: &Links, now: Now) -> Range<Millis> {
        let suspense = self.suspense(links).filter(|time| time.start.max(now.steady) < time.end);
        match self.lag.too_long_at() {
            Some(at) => suspense.map_or(at, |time| time.start.min(at))..Millis::MAX,
            None => suspense.unwrap_or_default(),
        }
    }

    /// Whether it is known, and not just feared, to have been behind for too long.
    pub fn is_outdated(&self, now: Now) -> bool {
        self.lag.too_long_at().is_some_and(|at| at <= now.steady)
    }

    /// Whether a read that came at that time cannot hope for a cut or for a better stream: a far replica that this follower
    /// is too long behind has answered a later probe, and it is not between two streams.
    pub fn is_surely_outdated(&self, arrived_at: Millis, now: Now) -> bool {
        let is_witness = |replica: &Replica| {
            self.lag.is_overdue_to(replica.node, now)
                && self
                    .offers
                    .get(&replica.node)
                    .is_some_and(|offer| offer.heard_at > arrived_at + replica.round_trip())
        };
        self.peer().is_some() && self.far().iter().any(is_witness)
    }

    fn suspense(&self, links: &Links) -> Option<Range<Millis>> {
        let due = match self.last_well {
            LastWell::Asleep => return None,
            LastWell::Never { started_at } => {
                return Some(started_at + AFTER_START..started_at + AFTER_START + LASTS);
            }
            LastWell::At(at) if self.health == Health::Current => at + AFTER_STALLING,
            LastWell::At(at) => at + AFTER_FALLING_BEHIND,
        };
        let linked = self.far().iter().filter(|replica| links.is_up(replica.node));
        let speaks_until = |node| self.offers.get(&node).map_or(0, |offer| offer.heard_at + OFFER_LASTS);
        let silent_from = linked.map(|replica| speaks_until(replica.node)).min()?;
        Some(due.max(silent_from)..due + LASTS)
    }
}

#[cfg(test)]
mod tests {
    use liana_graph::NodeId;
    use liana_graph::cluster::{ClusterSpec, Survive, Topology};

    use super::*;

    const FAR: NodeId = 2;

    fn at(steady: Millis) -> Now {
        Now { steady, ..Now::default() }
    }

    fn started() -> (Source, Links) {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        (Source::new(&topology, 0, 1, false, at(0)), Links::new(6))
    }

    #[test]
    fn a_follower_that_starts_on_an_old_replica_holds_its_reads_once_and_not_for_long() {
        let (mut source, links) = started();
        source.advanced(Health::InDoubt, at(1500));
        assert_eq!(source.unfit_time(&links, at(1500)), 3000..7000);
        assert!(source.unfit_time(&links, at(7000)).is_empty());
        source.advanced(Health::Current, at(4000));
        assert!(source.unfit_time(&links, at(4000)).is_empty());
    }

    #[test]
    fn one_that_has_fallen_behind_holds_them_only_while_a_linked_replica_does_not_answer() {
        let (mut source, mut links) = started();
        source.advanced(Health::Current, at(10_000));
        source.advanced(Health::Behind, at(10_300));
        assert!(source.unfit_time(&links, at(10_300)).is_empty(), "it is cut off");
        links.set_up(FAR, true);
        assert_eq!(source.unfit_time(&links, at(10_300)), 12_500..16_500);
        source.offered(FAR, 50, Health::Behind, 50, at(12_400));
        assert_eq!(source.unfit_time(&links, at(12_400)), 13_400..16_500);
    }
}
