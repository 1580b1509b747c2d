//! Which replicas a follower asks about a shard that has no stream.
//!
//! A follower is a *witness* of each replica that it has heard from. It reminds a replica that has restarted of what it had
//! reported (promise 7), and shows it how far the shard had come (promise 9). For that it must notice the restart.
//!
//! It asks the replicas in its own [cell](liana_model::cluster::cells) every second. If it did so in other cells too, it would
//! end up connected to every leader. But a replica that has reached all that the follower has seen is evidence enough itself,
//! for as long as its process runs. So the follower *rests* while one of its own leaders *vouches* that it has been connected
//! to that process ever since. As soon as none does, the follower dials the replica and asks again.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::Topology;
use liana_model::command::Outcome;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::{Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::Connections;

use crate::heartbeats::HeartbeatRequests;
use crate::replica::{Replica, reaches};
use crate::source::Source;

/// The leaders of the follower's region, as far as one partition needs them when no command does.
#[derive(Default)]
pub struct LocalLeaders {
    /// The follower stays connected to these, so that its own shards need not wait for a connection.
    cell: Vec<NodeId>,
    /// The leaders that are vouched for, each with the directory's number, and the time since which that has stood.
    vouched: BTreeMap<NodeId, (u64, Millis)>,
    /// The leaders of other cells that some shard has had to ask since the last review.
    visited: BTreeSet<NodeId>,
}

impl LocalLeaders {
    /// The leaders of the follower `me`.
    pub fn new(topology: &Topology, me: NodeId) -> LocalLeaders {
        let mut leaders = LocalLeaders::default();
        leaders.reconfigure(topology, me);
        leaders
    }

    /// Takes the follower's cell from a new cluster config.
    pub fn reconfigure(&mut self, topology: &Topology, me: NodeId) {
        self.cell = topology.leaders_of_follower(me).to_vec();
    }

    /// The leaders of the follower's cell.
    pub fn cell(&self) -> &[NodeId] {
        &self.cell
    }

    /// Whether the leader must be told that this follower is working.
    pub fn takes_attendance(&self, leader: NodeId) -> bool {
        self.cell.contains(&leader)
    }

    /// Must be called on every tick, so that a broken connection is dialled again well before the next heartbeat is due.
    pub fn want(&self, connections: &mut Connections) {
        self.cell.iter().chain(&self.visited).for_each(|&leader| _ = connections.want(leader));
    }

    /// Takes the word of the directory of followers on the other cells. Every inactive shard must be polled next.
    pub fn review(&mut self, vouched_for: BTreeMap<NodeId, u64>, now: Now) {
        let since = |(leader, number)| {
            let unchanged = self.vouched.get(&leader).copied().filter(|known| known.0 == number);
            (leader, unchanged.unwrap_or((number, now.steady)))
        };
        self.vouched = vouched_for.into_iter().map(since).collect();
        self.visited.clear();
    }

    /// Whether the process that called the replica sound is still running.
    fn is_still_sound(&self, replica: &Replica) -> bool {
        fail::fail_point!("witness-never-returns", |_| true);
        let since = self.vouched.get(&replica.node).map(|&(_, since)| since);
        since.zip(replica.sound_at).is_some_and(|(since, sound_at)| sound_at >= since)
    }
}

impl Source {
    /// Remembers, for each shard that the outcome names, that the follower has written there.
    pub fn note_writes(sources: &mut [Source], shard: ShardId, outcome: &Outcome) {
        let mut note = |shard: ShardId, version: Version| {
            if let Some(source) = sources.get_mut(usize::from(shard)) {
                source.forks.note_write(version);
            }
        };
        match outcome {
            Outcome::Done(receipt) => {
                note(shard, receipt.version);
                receipt.inverse.into_iter().for_each(|(shard, version)| note(shard, version));
            }
            Outcome::BlockDone(receipt) => {
                receipt.watermarks.iter().for_each(|(&shard, &version)| note(shard, version))
            }
            _ => {}
        }
    }

    /// Takes a position that the follower's previous process has seen.
    pub fn inherit(&mut self, position: ShardPosition) {
        fail::fail_point!("saved-cache-is-no-witness", |_| ());
        if reaches(&position, &self.inherited) {
            self.inherited = position;
        }
    }

    /// The furthest position that this process or an earlier one has seen. A stream passes the inherited one only after its replica
    /// has judged that.
    pub fn furthest_ever(&self) -> ShardPosition {
        if reaches(&self.furthest(), &self.inherited) { self.furthest() } else { self.inherited }
    }

    /// The positions that the follower's cache and its cluster configs come from.
    pub fn own_evidence(&self) -> impl Iterator<Item = ShardPosition> {
        let inherited = Some(self.furthest_ever()).filter(|it| *it != self.furthest());
        let positions = self.config_positions.into_iter().flatten().chain(inherited).chain([self.furthest()]);
        positions.filter(|it| it.version > 0 && it.is_possible())
    }

    /// The positions that restarted voters must have, unless their disks are old.
    pub fn evidence(&self, history: HistoryId) -> Vec<ShardPosition> {
        let reported = self.replicas.iter().map(|it| it.reported).filter(|it| it.history == history);
        let kept = self.replicas.iter().filter_map(|it| it.unsaved_evidence);
        let mut positions =
            Vec::from_iter(reported.chain(kept).chain(self.evidence_of_muted()).chain(self.own_evidence()));
        positions.retain(|it| it.version > 0 && it.is_possible());
        positions.dedup();
        positions
    }

    /// Asks the local replicas that may need this follower as a witness.
    pub fn request_heartbeats_while_inactive(
        &mut self,
        leaders: &mut LocalLeaders,
        requests: &mut HeartbeatRequests,
        connections: &mut Connections,
        now: Now,
    ) {
        let furthest = self.furthest_ever();
        for replica in self.replicas.iter_mut().filter(|replica| replica.is_local()) {
            if !leaders.cell.contains(&replica.node) {
                let holds_all_evidence = reaches(&replica.reported, &furthest)
                    && replica.unsaved_evidence.is_none()
                    && !self.forks.awaits_judgement();
                if furthest.version == 0 || (holds_all_evidence && leaders.is_still_sound(replica)) {
                    replica.has_rested = true;
                    continue;
                }
                leaders.visited.insert(replica.node);
            }
            requests.add(self.shard, replica, connections, now);
        }
    }
}
