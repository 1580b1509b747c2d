//! Tells a network partition from leaders that are only slow.
//!
//! Heartbeats stop in both cases. But a region that is cut off must answer from its own copies (promise 7), and one whose
//! peers lack CPU or bandwidth must not (promise 4). So while a shard has no current replica, the follower asks the
//! leaders within reach when they last heard from each region. Their network threads answer, and any message counts. The
//! followers of a region whose leaders hang turn to the other regions, so that region is still heard.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use liana_model::cluster::{Role, Topology};
use liana_model::{Millis, NodeId, Now, RegionId};
use liana_protocol::peer::timing::HANDSHAKE_TIMEOUT;
use liana_protocol::peer::{Connections, Health, Message};

use crate::replica::{Heartbeat, Replica};
use crate::source::Source;
use crate::timeouts::{FALL_BACK_AFTER, HEARTBEAT_EVERY, SILENT_AFTER, UNHEARD_IS_DOWN_AFTER};
use crate::timers::Timer;

/// What one cache partition knows of which regions and leaders are within reach.
#[derive(Default)]
pub struct Contacts {
    /// The latest period in which the follower's region heard from each region, with no gap long enough for a fallback.
    heard_here: BTreeMap<RegionId, Range<Millis>>,
    /// When any node within reach last heard from each region.
    heard_anywhere: BTreeMap<RegionId, Millis>,
    /// The latest period in which each leader is known to have been listening.
    listening: BTreeMap<NodeId, Range<Millis>>,
    /// The latest period in which dials to each region have kept getting no answer.
    unanswered: BTreeMap<RegionId, Range<Millis>>,
    /// The leaders whose machines have lately accepted no connection.
    unreachable: BTreeSet<NodeId>,
    /// The number of the period in which each leader was last asked.
    asked_in: BTreeMap<NodeId, u64>,
}

impl Contacts {
    /// Notes whether the leader's machine accepts connections, which its kernel does even if the process gets no CPU.
    pub fn note_dial(&mut self, leader: NodeId, accepts: bool) {
        match accepts {
            true => self.unreachable.remove(&leader),
            false => self.unreachable.insert(leader),
        };
    }

    /// Notes that a message from the region reached the follower's region at that time.
    pub fn note_heard(&mut self, region: RegionId, at: Millis) {
        extend(&mut self.heard_here, region, at);
        self.note_heard_anywhere(region, at);
    }

    /// Notes that a dial to the region has now timed out, with no answer at all.
    pub fn note_unanswered_in(&mut self, region: RegionId, now: Now) {
        extend(&mut self.unanswered, region, now.steady.saturating_sub(HANDSHAKE_TIMEOUT));
        extend(&mut self.unanswered, region, now.steady);
    }

    /// Whether the region's machines are off or cut off. A leader that is starting would refuse a dial, or accept it.
    fn drops_dials(&self, region: RegionId, now: Now) -> bool {
        let recent = self.unanswered.get(&region).filter(|it| now.since(it.end) < FALL_BACK_AFTER);
        recent.is_some_and(|period| self.was_long_silent(region, period))
    }

    fn was_long_silent(&self, region: RegionId, period: &Range<Millis>) -> bool {
        let heard_at = self.heard_anywhere.get(&region).copied().unwrap_or(0);
        period.end >= period.start.max(heard_at) + FALL_BACK_AFTER
    }

    fn note_heard_anywhere(&mut self, region: RegionId, at: Millis) {
        let known = self.heard_anywhere.entry(region).or_default();
        *known = at.max(*known);
    }

    /// Handles the answer of a leader, which is `round_trip` away, to the request that was sent at `asked_at`.
    pub fn note_report(
        &mut self,
        (leader, round_trip): (NodeId, Millis),
        asked_at: Millis,
        listened_for: Millis,
        silences: &[(RegionId, Millis)],
        now: Now,
    ) {
        let dated = asked_at.saturating_add(round_trip).min(now.steady);
        for &(region, silence) in silences {
            match dated.checked_sub(silence) {
                Some(at) if round_trip == 0 => self.note_heard(region, at),
                Some(at) => self.note_heard_anywhere(region, at),
                None => {}
            }
        }
        if now.since(dated) < 2 * HEARTBEAT_EVERY {
            self.listening.insert(leader, dated.saturating_sub(listened_for)..dated);
        }
    }

    fn ask(&mut self, leader: NodeId, connections: &mut Connections, now: Now) {
        let round = now.steady / HEARTBEAT_EVERY;
        if connections.is_up(leader) && self.asked_in.insert(leader, round) != Some(round) {
            connections.send(leader, &Message::ContactRequest { stamp: now.steady });
        }
    }

    /// Whether a leader has just listened for the region in vain, and nobody else has heard it either. That shows a fault only
    /// if the region has a follower, and if followers stay connected to every leader, since a leader that is opening its
    /// store is silent too.
    fn is_away(&self, region: RegionId, topology: &Topology, now: Now) -> bool {
        let mut recent = self.listening.values().filter(|it| now.since(it.end) < SILENT_AFTER);
        recent.any(|it| self.was_long_silent(region, it))
            && topology.present_in(region, Role::Follower).any(|node| !topology.node(node).seat)
    }
}

/// Extends the region's period to that time, or begins another after a gap that is long enough for a fallback.
fn extend(periods: &mut BTreeMap<RegionId, Range<Millis>>, region: RegionId, at: Millis) {
    let period = periods.entry(region).or_insert(at..at);
    if at > period.end + FALL_BACK_AFTER {
        period.start = at;
    }
    period.end = period.end.max(at);
}

impl Source {
    /// Asks the leaders of the shard's replicas whom they hear, if none is current, and the answer may soon matter.
    pub(crate) fn request_contacts(&self, contacts: &mut Contacts, connections: &mut Connections, now: Now) {
        let has_copy =
            !self.awaits_first_stream() || self.replicas.iter().any(|replica| replica.may_answer(now));
        let is_in_doubt = |replica: &Replica| {
            let is_unusable_ahead =
                |it: Heartbeat| !it.may_stream() && !self.progress.reaches(&it.status.position);
            (!replica.is_local() && replica.has_been_awaited(2 * HEARTBEAT_EVERY, now))
                || (has_copy && replica.heartbeat.is_some_and(is_unusable_ahead))
                || (has_copy && is_recovering_voter(replica, now))
        };
        if !self.knows_current_replica(now)
            && now.since(self.catching_up_since()) >= SILENT_AFTER
            && self.replicas.iter().any(is_in_doubt)
        {
            self.replicas.iter().for_each(|replica| contacts.ask(replica.node, connections, now));
        }
    }

    /// Judges why the shard has no current replica, if it has none.
    ///
    /// A remote voter is *slow* if it owes a heartbeat, although its machine accepts connections and its region is heard. It
    /// may have writes that the follower lacks. Acceptance alone shows nothing, because it may come from a proxy on this
    /// side of a network partition.
    pub fn review_contacts(&mut self, contacts: &Contacts, topology: &Topology, now: Now) {
        self.timers.clear(Timer::SlowVoter);
        self.is_a_region_away = false;
        if self.knows_current_replica(now) {
            return;
        }
        let is_away = |region| match self.keeps_remote_connections {
            true => contacts.is_away(region, topology, now),
            false => contacts.drops_dials(region, now),
        };
        self.is_a_region_away = (0..topology.regions().len() as RegionId).any(is_away);
        // The region is cut off from the shard's majority, whether or not another voter is cut off with it.
        let voters = self.replicas.iter().filter(|replica| replica.is_voter);
        if 2 * voters.clone().filter(|voter| is_away(voter.region)).count() > voters.count() {
            return;
        }
        fail::fail_point!("slow-voter-taken-for-partition", |_| ());
        let slow = self.replicas.iter().filter(|replica| {
            let may_run = !contacts.unreachable.contains(&replica.node);
            replica.is_voter && !replica.is_local() && replica.owes_heartbeat(now) && may_run
        });
        let heard = slow.filter_map(|it| Some((contacts.heard_here.get(&it.region)?, it.round_trip)));
        if let Some((heard, round_trip)) = heard.max_by_key(|(heard, _)| heard.end) {
            self.timers.set(Timer::SlowVoter, heard.end);
            // A heartbeat would have come a round trip after the first message.
            self.note_contact((heard.start + round_trip).min(now.steady), round_trip);
            self.timers.raise(Timer::Contact, heard.end);
            self.timers.raise(Timer::RemoteReached, heard.end.saturating_sub(SILENT_AFTER));
        }
        if !self.review_awaited_nodes(contacts, topology, now) && self.awaits_election(contacts, now) {
            self.timers.set(Timer::SlowVoter, now.steady);
        }
    }

    /// Notes a voter's word that it awaits a node which it has not heard.
    pub fn note_unheard_node(&mut self, now: Now) {
        if !self.timers.is_within(Timer::NodeAwaited, FALL_BACK_AFTER, now) {
            self.timers.set(Timer::FirstNodeAwaited, now.steady);
        }
        self.timers.set(Timer::NodeAwaited, now.steady);
    }

    /// Returns whether a node that restarted voters await seems to be down, so that no election is coming. They await every node, and
    /// the follower dials only leaders, so for the others it needs the voters' word.
    fn review_awaited_nodes(&mut self, contacts: &Contacts, topology: &Topology, now: Now) -> bool {
        fail::fail_point!("reads-held-for-absent-node", |_| false);
        // A follower that does not keep dialling a leader would not learn of its return.
        if self.keeps_remote_connections
            && !contacts.unreachable.is_empty()
            && topology.possible_witnesses().any(|node| contacts.unreachable.contains(&node))
        {
            // Once it has been started, it needs time to open its store.
            self.timers.set(Timer::FirstNodeAwaited, now.steady);
            return true;
        }
        self.timers.is_within(Timer::NodeAwaited, FALL_BACK_AFTER, now)
            && self.timers.since(Timer::FirstNodeAwaited, now) >= UNHEARD_IS_DOWN_AFTER
    }

    /// Whether every fault seems to have healed, and only an election is missing. A restarted voter may have lost its commit
    /// index, so until then no position shows which writes were acknowledged.
    fn awaits_election(&self, contacts: &Contacts, now: Now) -> bool {
        fail::fail_point!("restarted-voters-position-trusted", |_| false);
        let seems_to_run = |voter: &Replica| {
            let is_heard = |period: &Range<Millis>| now.since(period.end) < SILENT_AFTER;
            !contacts.unreachable.contains(&voter.node)
                && contacts.heard_here.get(&voter.region).is_some_and(is_heard)
        };
        !self.is_a_region_away
            && self.replicas.iter().any(|replica| is_recovering_voter(replica, now))
            && self.replicas.iter().filter(|replica| replica.is_voter).all(seems_to_run)
    }
}

fn is_recovering_voter(replica: &Replica, now: Now) -> bool {
    replica.is_voter && replica.recent_heartbeat(now).is_some_and(|it| it.status.health == Health::Recovering)
}
