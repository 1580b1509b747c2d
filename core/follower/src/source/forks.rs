//! Leaves a [fork](liana_model::cluster::VoterChanges) of the shard's former voters.
//!
//! A fork with a client's write is a loss, and so are writes that a fast clock had dated before the voters changed, which
//! look like a fork in the config. This follower may be their only witness, so it keeps their position for the replicas.

use liana_model::cluster::{TERMS_PER_ERA, Topology};
use liana_model::command::Outcome;
use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::{Connections, Health, Message};

use super::Source;

/// A current replica has the config that reveals a fork within this time.
const SHOW_FORK_FOR: Millis = 10_000;

#[derive(Clone, Copy)]
pub(super) struct SupposedFork {
    position: ShardPosition,
    /// It is `None` if this follower has acknowledged a write on the fork, which is then a loss at any age.
    seen_at: Option<Millis>,
    /// When a current replica was first shown it.
    shown_at: Option<Millis>,
}

impl Source {
    /// Remembers, for each shard that the outcome names, that the follower has written there.
    pub fn note_writes(sources: &mut [Source], shard: ShardId, outcome: &Outcome) {
        fail::fail_point!("follower-forgets-write-on-fork", |_| ());
        let mut note = |shard: ShardId, version: Version| {
            if let Some(source) = sources.get_mut(usize::from(shard)) {
                source.last_written = source.last_written.max(version);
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

    /// Closes the stream, and starts afresh, if any replica has shown a position that the config reveals to be on a fork.
    /// Returns whether it did.
    pub fn leave_fork(
        &mut self,
        topology: &Topology,
        me: NodeId,
        connections: &mut Connections,
        now: Now,
    ) -> bool {
        let shard = self.shard;
        let is_fork = |position: &ShardPosition| topology.is_fork(shard, position);
        let mut seen =
            self.replicas.iter().map(|replica| replica.reported).chain([self.position, self.furthest]);
        if !seen.any(|position| is_fork(&position)) {
            return false;
        }
        if is_fork(&self.furthest) {
            let has_write = is_fork(&ShardPosition { version: self.last_written, ..self.furthest });
            let seen_at = (!has_write).then_some(self.furthest_at);
            self.supposed_fork = Some(SupposedFork { position: self.furthest, seen_at, shown_at: None });
        }
        self.close(connections);
        let fresh = Source::new(topology, shard, me, self.keeps_remote_connections, now);
        *self = Source { streams_opened: self.streams_opened, supposed_fork: self.supposed_fork, ..fresh };
        true
    }

    /// Shows a replica that is at `theirs` what the follower has seen in earlier eras, and when. This includes a branch that
    /// the follower has not left, since it may follow the replica before it has the config.
    pub(super) fn send_earlier_eras(
        &self,
        replica: NodeId,
        theirs: &ShardPosition,
        connections: &mut Connections,
        now: Now,
    ) {
        let left = self.supposed_fork.map(|fork| (fork.position, fork.seen_at));
        for (position, seen_at) in left.into_iter().chain([(self.furthest, Some(self.furthest_at))]) {
            if is_of_earlier_era(&position, theirs) && position.is_possible() {
                let age = seen_at.map_or(Millis::MAX, |at| now.since(at));
                connections.send(replica, &Message::SeenInEarlierEra { shard: self.shard, position, age });
            }
        }
    }

    /// Forgets the fork once it has been judged, since any later step back of the clocks would make it look like a loss.
    pub(super) fn note_fork_shown(&mut self, theirs: &ShardPosition, health: Health, now: Now) {
        self.supposed_fork.take_if(|fork| {
            let can_judge = health == Health::Current && is_of_earlier_era(&fork.position, theirs);
            can_judge && now.since(*fork.shown_at.get_or_insert(now.steady)) > SHOW_FORK_FOR
        });
    }
}

fn is_of_earlier_era(position: &ShardPosition, other: &ShardPosition) -> bool {
    position.history == other.history
        && position.entry.term / TERMS_PER_ERA < other.entry.term / TERMS_PER_ERA
}
