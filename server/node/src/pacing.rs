//! Keeps a minimum gap between the packets of a busy connection, and between the syncs and the log entries of a busy leader.
//!
//! The fixed cost of a packet, a sync or an entry is larger than the cost of its contents, so fewer and fuller ones save CPU.
//! Pacing applies only across regions, where the gap is small beside the round trip that a write makes anyway.
//!
//! Each series of events has a token bucket, which gains one token at each *beat*. Beats are multiples of the gap on the
//! node's clock, so all of a node's series keep step, and one wait does not come on top of another:
//!
//! ```text
//!   ... sync ....... entries, packets ....... sync ....... entries, packets ...
//! ```

use liana_model::cluster::{Role, Survive, Topology};
use liana_model::{Millis, NodeId};

/// The gap is the round trip divided by this number, and at most [`MAX_GAP`].
const GAPS_PER_ROUND_TRIP: Millis = 4;
const MAX_GAP: Millis = 20;
/// This many events may follow the first without a gap, so that a single write never waits.
const BURST: Millis = 3;
/// How long the workers are allowed for their part of a beat, before the packets leave without it.
const WORKER_TIME: Millis = 2;
/// What a sync is allowed beyond twice its first step, for the clock's resolution and three threads' wake-ups.
const SYNC_MARGIN: Millis = 3;

/// Paces one series of events. The default has no gap, and never delays an event.
#[derive(Default)]
pub struct Pacer {
    gap: Millis,
    /// How long before those of the packets its beats come.
    lead: Millis,
    /// When the bucket will be full again, with the lead added.
    full_at: Millis,
}

impl Pacer {
    /// Paces the packets to a peer, if both nodes are leaders.
    pub fn between(topology: &Topology, me: NodeId, peer: NodeId) -> Pacer {
        if (topology.node(me).role, topology.node(peer).role) != (Role::Leader, Role::Leader) {
            return Pacer::default();
        }
        let gap = gap_for(topology.distance(me, peer));
        Pacer { gap: round_down(gap, commit_gap(topology, me)), ..Pacer::default() }
    }

    /// Paces a leader's syncs, if every commit has to cross regions. They begin early enough to end before the packets leave.
    pub fn for_syncs(topology: &Topology, me: NodeId) -> Pacer {
        let gap = commit_gap(topology, me);
        Pacer { gap, lead: gap / 2, full_at: 0 }
    }

    /// Paces a worker's entries, if every commit has to cross regions.
    pub fn for_entries(topology: &Topology, me: NodeId) -> Pacer {
        Pacer { gap: commit_gap(topology, me), ..Pacer::default() }
    }

    pub fn has_gap(&self) -> bool {
        self.gap > 0
    }

    /// Like [`Pacer::wait`], but while the workers are still making this beat's entries, the packet waits a little for them.
    pub fn wait_for_packet(&self, now: Millis, expects_more: bool) -> Millis {
        let wait = self.wait(now);
        if wait == 0 && expects_more { self.wait(now.saturating_sub(WORKER_TIME)) } else { wait }
    }

    /// Returns how long the next event must be delayed.
    pub fn wait(&self, now: Millis) -> Millis {
        self.full_at.saturating_sub(now + self.lead + BURST * self.gap)
    }

    /// Records how long a sync's first step took. The second takes about as long. A sync that ends after the packets have left
    /// costs a whole gap, so the lead rises at once and falls slowly.
    pub fn note_sync_time(&mut self, first_step: Millis) {
        self.lead = (2 * first_step + SYNC_MARGIN).max(self.lead.saturating_sub(1)).min(self.gap / 2);
    }

    /// Records that an event has happened.
    pub fn note(&mut self, now: Millis) {
        let beat = round_down(now + self.lead, self.gap);
        self.full_at = self.full_at.clamp(beat, beat + BURST * self.gap) + self.gap;
    }
}

fn gap_for(round_trip: Millis) -> Millis {
    MAX_GAP.min(round_trip / GAPS_PER_ROUND_TRIP)
}

/// The gap for the nearest other region, or 0 if a commit need not leave the node's own.
fn commit_gap(topology: &Topology, me: NodeId) -> Millis {
    if topology.spec().survive != Survive::Region {
        return 0;
    }
    let round_trips = (0..topology.nodes().len() as NodeId).map(|node| topology.distance(me, node));
    gap_for(round_trips.filter(|&round_trip| round_trip > 0).min().unwrap_or(0))
}

/// A step of 0 leaves the time as it is.
fn round_down(time: Millis, step: Millis) -> Millis {
    time - time.checked_rem(step).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a packet at each of these times, and returns the times at which the pacer let one through.
    fn send(mut pacer: Pacer, times: impl Iterator<Item = Millis>) -> Vec<Millis> {
        let sends = |&now: &Millis| {
            let sends = pacer.wait(now) == 0;
            if sends {
                pacer.note(now);
            }
            sends
        };
        times.filter(sends).collect()
    }

    #[test]
    fn between_regions_a_quiet_connection_sends_at_once_and_a_busy_connection_keeps_a_gap() {
        let sent = send(Pacer { gap: gap_for(100), ..Pacer::default() }, (0..70).chain(500..502));
        assert_eq!(sent, [0, 1, 2, 3, 20, 40, 60, 500, 501]);
    }

    #[test]
    fn busy_series_keep_step_whenever_they_began() {
        let paced = |lead, start| send(Pacer { gap: 20, lead, full_at: 0 }, start..90).split_off(4);
        assert_eq!([paced(0, 0), paced(0, 13)], [[20, 40, 60, 80]; 2]);
        assert_eq!(paced(2, 7), [18, 38, 58, 78]);
    }

    #[test]
    fn a_packet_whose_beat_has_come_waits_briefly_for_the_workers_and_a_quiet_connections_does_not() {
        let mut pacer = Pacer { gap: 20, ..Pacer::default() };
        assert_eq!(pacer.wait_for_packet(100, true), 0);
        (0..=BURST).for_each(|_| pacer.note(105));
        let waits = |expects_more| [119, 120, 121, 122].map(|now| pacer.wait_for_packet(now, expects_more));
        assert_eq!([waits(false), waits(true)], [[1, 0, 0, 0], [1, 2, 1, 0]]);
    }

    #[test]
    fn syncs_begin_closer_to_the_packets_while_the_disk_is_fast() {
        let mut pacer = Pacer { gap: 20, lead: 10, full_at: 0 };
        let lead_after = |first_step| {
            pacer.note_sync_time(first_step);
            pacer.lead
        };
        assert_eq!([0, 0, 0, 0, 0, 0, 0, 0, 2, 50].map(lead_after), [9, 8, 7, 6, 5, 4, 3, 3, 7, 10]);
    }
}
