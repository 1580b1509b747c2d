//! Keeps the evidence of a [fork](liana_model::cluster::VoterChanges) of the shard's former voters.
//!
//! A fork with a client's write is a loss, and so are writes that a fast clock had dated before the voters changed, which
//! look like a fork in the config. This follower may be their only witness, so it keeps their position for the replicas.

use liana_model::cluster::TERMS_PER_ERA;
use liana_model::history::ShardPosition;
use liana_model::{Millis, Now, Version};
use liana_protocol::peer::Health;

/// A current replica has the config that reveals a fork within this time.
const SHOW_FORK_FOR: Millis = 10_000;

#[derive(Default)]
pub struct Forks {
    /// The highest version that a write through this follower has got.
    last_written: Version,
    /// The last fork that the follower has left, until a replica has judged it.
    supposed: Option<SupposedFork>,
}

#[derive(Clone, Copy)]
struct SupposedFork {
    position: ShardPosition,
    /// It is `None` if this follower has acknowledged a write on the fork, which is then a loss at any age.
    seen_at: Option<Millis>,
    /// When a current replica was first shown it.
    shown_at: Option<Millis>,
}

impl Forks {
    pub fn note_write(&mut self, version: Version) {
        fail::fail_point!("follower-forgets-write-on-fork", |_| ());
        self.last_written = self.last_written.max(version);
    }

    /// What the follower keeps as it starts afresh. It had come to its `furthest` position at that time.
    pub fn after_leaving(
        &self,
        (furthest, at): (ShardPosition, Millis),
        is_fork: impl Fn(&ShardPosition) -> bool,
    ) -> Forks {
        let has_write = is_fork(&ShardPosition { version: self.last_written, ..furthest });
        let left = SupposedFork { position: furthest, seen_at: (!has_write).then_some(at), shown_at: None };
        Forks { last_written: 0, supposed: if is_fork(&furthest) { Some(left) } else { self.supposed } }
    }

    pub fn awaits_judgement(&self) -> bool {
        self.supposed.is_some()
    }

    /// What to show a replica that is at `theirs`: the positions that the follower has seen in earlier eras, and how long ago.
    /// This includes a branch that the follower has not left, since it may follow the replica before it has the config.
    pub fn seen_in_earlier_eras(
        &self,
        (furthest, at): (ShardPosition, Millis),
        theirs: &ShardPosition,
        now: Now,
    ) -> impl Iterator<Item = (ShardPosition, Millis)> {
        let left = self.supposed.map(|fork| (fork.position, fork.seen_at));
        let seen = left.into_iter().chain([(furthest, Some(at))]);
        seen.filter(|(position, _)| is_of_earlier_era(position, theirs) && position.is_possible())
            .map(move |(position, seen_at)| (position, seen_at.map_or(Millis::MAX, |at| now.since(at))))
    }

    /// Forgets the fork once it has been judged, since any later step back of the clocks would make it look like a loss.
    pub fn note_shown(&mut self, theirs: &ShardPosition, health: Health, now: Now) {
        self.supposed.take_if(|fork| {
            let can_judge = health == Health::Current && is_of_earlier_era(&fork.position, theirs);
            can_judge && now.since(*fork.shown_at.get_or_insert(now.steady)) > SHOW_FORK_FOR
        });
    }
}

fn is_of_earlier_era(position: &ShardPosition, other: &ShardPosition) -> bool {
    position.history == other.history
        && position.entry.term / TERMS_PER_ERA < other.entry.term / TERMS_PER_ERA
}
