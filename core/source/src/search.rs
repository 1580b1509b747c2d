//! Decides which replicas are asked for heartbeats.

use std::sync::Mutex;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;

use crate::heartbeats::HeartbeatRequests;
use crate::replica::Replica;
use crate::scouts::Scouts;
use crate::scouts::lock;
use crate::source::Source;
use crate::timeouts::{ASK_PRIMARY_AFTER, FALL_BACK_AFTER, HEARTBEAT_EVERY, SILENT_AFTER};
use crate::timers::Timer;

/// After an election the replicas become current in any order, so one heartbeat does not make a find.
const HEARTBEATS_OF_A_FIND: u32 = 2;

impl Source {
    /// Asks the replicas that are no further away than the nearest current one. So a healthy follower asks
    /// only its own region. In a large cluster, remote replicas may have to wait for a turn among the [`Scouts`].
    pub(crate) fn request_heartbeats(
        &mut self,
        requests: &mut HeartbeatRequests,
        scouts: &Mutex<Scouts>,
        connections: &mut Connections,
        now: Now,
    ) {
        let reach = self.reach(connections, now);
        let current = self.replicas.iter().find(|replica| replica.is_current(now)).copied();
        if current.is_some() {
            self.timers.set(Timer::Current, now.steady);
        }
        if current.is_some() || self.primary().is_none() {
            self.timers.set(Timer::LagsPrimary, now.steady);
        }
        let needed =
            [self.stream.subscribed_to(), current.map(|replica| replica.node), self.overdue_primary(now)];
        // The catalog's source tells all the others whether the region is cut off, so it must not wait for a turn.
        let takes_turns = !self.keeps_remote_connections && !self.is_catalog;
        let mut awaiting_turn = Vec::new();
        for replica in &mut self.replicas {
            if replica.round_trip > reach {
                // A replica that restarts can stream only to the followers that knew it before.
                if self.keeps_remote_connections && replica.reported.version == 0 {
                    requests.add(self.shard, replica, connections, now);
                } else if self.keeps_remote_connections {
                    connections.want(replica.node);
                }
                replica.awaited_since = None;
            } else if replica.is_local()
                || !takes_turns
                || needed.contains(&Some(replica.node))
                || lock(scouts).admit(replica, self.other_regions, now)
            {
                requests.add(self.shard, replica, connections, now);
            } else {
                if !replica.owes_heartbeat(now) {
                    replica.awaited_since = None;
                }
                awaiting_turn.push(*replica);
            }
        }
        match current {
            Some(replica) if takes_turns && is_find(&replica) => lock(scouts).note_find(&replica, now),
            None if takes_turns && reach > 0 => {
                self.learn_from_scouts(&mut lock(scouts), &awaiting_turn, now)
            }
            _ => {}
        }
    }

    /// The longest round trip at which a replica is worth asking.
    fn reach(&self, connections: &Connections, now: Now) -> Millis {
        // Local replicas get one period to answer first. Otherwise every activation would connect to every
        // region.
        let was_just_activated =
            self.awaits_first_stream() && self.timers.since(Timer::Behind, now) < HEARTBEAT_EVERY;
        let may_still_answer = |replica: &Replica| {
            replica.is_local()
                && replica.recent_heartbeat(now).is_none()
                && (connections.is_up(replica.node) || replica.reported.version == 0 || replica.has_rested)
        };
        let is_enough =
            |replica: &&Replica| replica.is_current(now) || (was_just_activated && may_still_answer(replica));
        let stopping = self.stream.ending_from();
        let mut staying = self.replicas.iter().filter(|replica| Some(replica.node) != stopping);
        staying.find(is_enough).map_or(Millis::MAX, |replica| replica.round_trip)
    }

    /// The primary, if the source has reached it for long enough to have become current, and has not. The shard is
    /// then not holding an election, so it does not queue behind those that are.
    fn overdue_primary(&self, now: Now) -> Option<NodeId> {
        let primary = self.primary()?.node;
        let round_trip = self.replicas.iter().find(|replica| replica.node == primary)?.round_trip;
        (self.timers.since(Timer::LagsPrimary, now) >= ASK_PRIMARY_AFTER + 2 * round_trip).then_some(primary)
    }

    /// Holds the reads of a shard that is probably behind, as if it had seen the newer replica itself. That is so while the
    /// scouts keep making finds and the shard has heard from no other region. It is also so while the shard waits for a
    /// turn, and is behind a position that it has heard of or [may have missed writes](Source::may_have_missed_writes),
    /// unless the region is cut off.
    fn learn_from_scouts(&mut self, scouts: &mut Scouts, awaiting_turn: &[Replica], now: Now) {
        let is_recent = |at: &Millis| now.since(*at) < FALL_BACK_AFTER;
        let mut remote = self.replicas.iter().filter(|replica| !replica.is_local());
        let heard_at = remote.clone().filter_map(|replica| Some(replica.recent_heartbeat(now)?.dated)).max();
        let Some(round_trip) = remote.next().map(|nearest| nearest.round_trip) else { return };
        scouts.remote_heard_at = scouts
            .remote_heard_at
            .max(heard_at)
            .max(self.timers.get(Timer::PeersReported))
            .max(self.timers.get(Timer::SlowVoter))
            .filter(is_recent);
        if scouts.remote_heard_at.is_none() && now.steady >= self.timers.at(Timer::FallBack) {
            scouts.cut_off_at = Some(now.steady);
        }
        let found_at = scouts.newest_find_at().filter(|at| is_recent(at) && heard_at.is_none());
        let doubted_at =
            scouts.remote_heard_at.filter(|_| self.may_have_missed_writes(awaiting_turn, scouts, now));
        let is_behind = !awaiting_turn.is_empty() && !self.progress.reaches(&self.furthest_heard);
        let behind_at = scouts.remote_heard_at.filter(|_| is_behind);
        if let Some(at) = found_at.max(doubted_at).max(behind_at) {
            self.note_contact(now.steady.saturating_sub(HEARTBEAT_EVERY), round_trip);
            self.timers.raise(Timer::NewerSeen, found_at.max(doubted_at));
            self.timers.raise(Timer::BehindHeard, behind_at);
            self.timers.raise(Timer::RemoteReached, at.saturating_sub(round_trip));
        }
    }

    /// Whether a replica that waits for a turn may have writes that the follower lacks. No partition is too short for
    /// that. A local replica hears from its peers anyway, so its report usually settles the matter without a turn.
    fn may_have_missed_writes(&self, awaiting_turn: &[Replica], scouts: &Scouts, now: Now) -> bool {
        let since = self.timers.at(Timer::Current).max(scouts.cut_off_at.unwrap_or(0));
        let is_unknown = |replica: &Replica| {
            replica.heartbeat.is_none_or(|heartbeat| heartbeat.dated < since)
                && !scouts.has_had_turn_since(replica, since)
        };
        let has_report = self.timers.is_within(Timer::PeersReported, SILENT_AFTER, now);
        !has_report && awaiting_turn.iter().any(is_unknown)
    }

    /// When the follower was last behind a position that it has heard of, unless it has since reached all of those. While
    /// a region is away, nobody within reach need have that position, and promise 4 sets no bound.
    pub(crate) fn behind_heard_at(&self) -> Option<Millis> {
        fail::fail_point!("first-stream-leaves-reads-held", |_| self.timers.get(Timer::BehindHeard));
        self.timers
            .get(Timer::BehindHeard)
            .filter(|_| !self.is_a_region_away && !self.progress.reaches(&self.furthest_heard))
    }
}

/// `nearest_current` must be the nearest of its shard's current replicas.
fn is_find(nearest_current: &Replica) -> bool {
    !nearest_current.is_local()
        && nearest_current.heartbeat.is_some_and(|heartbeat| heartbeat.current_streak >= HEARTBEATS_OF_A_FIND)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use liana_model::cluster::{ClusterSpec, Survive, Topology};
    use liana_model::history::ShardPosition;
    use liana_protocol::peer::Primary;

    use super::*;
    use crate::timeouts::{HOLD_READS_AFTER, SCOUT_TURN};
    use crate::{Choice, Contacts};

    const TICK: Millis = 50;

    /// A follower with a source for each of 60 shards, none of whose replicas answers.
    struct Fixture {
        sources: Vec<Source>,
        scouts: Mutex<Scouts>,
        now: Now,
    }

    impl Fixture {
        fn new() -> Fixture {
            let spec = ClusterSpec { shards: 60, ..ClusterSpec::uniform(3, 20, 1, Survive::Region) };
            let (topology, now) = (Topology::new(spec).unwrap(), Now { steady: 10_000, wall_us: 0 });
            let sources = (0..60).map(|shard| Source::new(&topology, shard, 20, false, now)).collect();
            Fixture { sources, scouts: Mutex::default(), now }
        }

        /// Polls every source on each tick, and returns the remote leaders that were dialled.
        fn run_for(&mut self, time: Millis) -> BTreeSet<NodeId> {
            let mut connections = Connections::new(63);
            for _ in 0..time / TICK {
                self.now.steady += TICK;
                for source in &mut self.sources {
                    source.request_heartbeats(
                        &mut Default::default(),
                        &self.scouts,
                        &mut connections,
                        self.now,
                    );
                }
            }
            connections.take_wanted().split_off(&21)
        }
    }

    #[test]
    fn eight_remote_leaders_are_asked_at_a_time_and_each_gets_a_turn() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_for(SCOUT_TURN).len(), 8);
        assert_eq!(fixture.run_for(6 * SCOUT_TURN).len(), 40);
    }

    #[test]
    fn a_primary_that_the_source_reaches_in_vain_needs_no_turn() {
        let mut fixture = Fixture::new();
        let node = fixture.sources[59].replicas[1].node;
        assert!(
            !fixture.run_for(HEARTBEAT_EVERY).contains(&node),
            "other shards' leaders are the first scouts"
        );
        let local = Choice { node: fixture.sources[59].replicas[0].node, at_least: 0 };
        let number = fixture.sources[59].stream.subscribe(local);
        assert!(fixture.sources[59].on_opened(local.node, number, &ShardPosition::default(), fixture.now));
        fixture.sources[59].set_primary(Some(Primary { node, term: 1 }), fixture.now);
        assert!(!fixture.run_for(ASK_PRIMARY_AFTER).contains(&node));
        assert!(fixture.run_for(HEARTBEAT_EVERY).contains(&node));
    }

    #[test]
    fn a_shard_that_awaits_its_turn_holds_its_reads_only_while_the_scouts_keep_making_finds() {
        let mut fixture = Fixture::new();
        let is_held = |fixture: &Fixture| fixture.sources[59].reads_held().contains(&fixture.now.steady);
        fixture.run_for(10_000);
        for shard in [0, 3, 6] {
            assert!(!is_held(&fixture), "the region was cut off, and has had no time to catch up");
            lock(&fixture.scouts).note_find(&fixture.sources[shard].replicas[1], fixture.now);
            fixture.run_for(HOLD_READS_AFTER / 3);
        }
        assert!(is_held(&fixture));
        fixture.run_for(FALL_BACK_AFTER);
        assert!(!is_held(&fixture));
    }

    #[test]
    fn a_position_that_was_only_heard_of_holds_no_reads_while_a_region_drops_every_dial() {
        let topology = Topology::new(ClusterSpec::uniform(3, 20, 1, Survive::Region)).unwrap();
        let (mut fixture, mut contacts) = (Fixture::new(), Contacts::default());
        let mut is_held_after = |seconds, drops_dials| {
            for _ in 0..seconds {
                let heard = ShardPosition { version: 1, ..ShardPosition::default() };
                fixture.sources[59].on_peers_position(heard, fixture.now);
                fixture.run_for(1000);
                if drops_dials {
                    contacts.note_unanswered_in(2, fixture.now);
                }
                fixture.sources[59].review_contacts(&contacts, &topology, fixture.now);
            }
            fixture.sources[59].reads_held().contains(&fixture.now.steady)
        };
        assert_eq!(
            [is_held_after(4, false), is_held_after(3, true), is_held_after(3, false)],
            [true, false, true]
        );
    }
}
