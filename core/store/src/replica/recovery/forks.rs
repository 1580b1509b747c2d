//! Decides whether a [fork](liana_model::cluster::VoterChanges) of the shard's former voters is a [loss](super::loss).
//!
//! A replica that finds itself on a fork is quarantined and starts again empty, and no other shard takes the fork's
//! deliveries. The fork's own position shows nothing, since even an idle group commits entries. What counts is the
//! position of its *last write*. If the present history does not pass through that, a client was told of a write that the
//! shard lacks, and the shard stops. Whether that branch was written before or after the change of voters makes no
//! difference, so no clock is asked. Either way, only an operator deletes the copy.

use liana_model::cluster::TERMS_PER_ERA;
use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::raft::{GroupMessage, RaftMessageKind};

use crate::copies::Traces;
use crate::replica::Replica;

/// A version that is this far in the future came from a wrong clock.
const MAX_VERSION_LEAD_US: u64 = 2_000_000;

impl Replica {
    pub(crate) fn is_fork(&self, position: &ShardPosition) -> bool {
        self.node.topology.is_fork(self.shard, position)
    }

    /// Takes the last write of each forked copy as evidence. The replica's status passes that on, so the present voters judge
    /// it before this replica is rebuilt, and even if this node no longer holds the shard.
    pub(crate) fn judge_forked_copies(&mut self) {
        let last_writes = self.inventory.quarantined().iter().filter_map(|copy| {
            let traces = self.recovery.unreviewed_copies.get(&copy.number)?;
            let is_forked = copy.position.history == self.history() && self.is_fork(&copy.position);
            is_forked.then(|| last_write(copy.position, traces))
        });
        for position in last_writes.collect::<Vec<_>>() {
            fail::fail_point!("forks-writes-ignored", |_| ());
            if self.is_fork(&position) {
                self.recovery.evidence.set_proof(position);
                self.mark_diverged();
            } else {
                self.observe_position(position);
            }
        }
    }

    /// Judges a follower's position that the config takes for a fork, and that is known to have existed for `age`.
    ///
    /// A follower knows only of the writes that it has acknowledged itself, and then claims the greatest age. Other writes
    /// may have been lost with their disks, so a position that may be older than the change of voters is a loss too. A fork
    /// begins with an election, so its primary is none of this history's, and only a wrong clock dates it in the future.
    pub(crate) fn doubt_fork(&mut self, position: &ShardPosition, age: Millis, now: Now) {
        fail::fail_point!("loss-taken-for-fork", |_| ());
        let present = now.wall_us.max(self.watermark().version);
        let seen_at = present.saturating_sub(age.saturating_mul(1000));
        let may_be_older = !self.is_fork(&ShardPosition { version: seen_at, ..*position })
            || self.state.failover_log().has_ended_before(position)
            || position.version > seen_at.saturating_add(MAX_VERSION_LEAD_US);
        if self.is_fork(position) && position.history == self.history() && may_be_older {
            self.recovery.evidence.set_proof(*position);
            self.mark_diverged();
        }
    }

    /// Whether the message is from a fork, or comes from a later era to a replica that may yet turn out to be on one. The
    /// sender's config, which settles that, is then on its way. Until it comes, the replica gives no vote, acknowledges no
    /// entry that it has not compared, and judges no position.
    pub(crate) fn may_cross_fork(&self, from: NodeId, message: &GroupMessage) -> bool {
        let term = match message {
            GroupMessage::Status(status) if self.is_fork(&status.position) => return true,
            GroupMessage::Status(status) => status.position.entry.term,
            GroupMessage::Raft(message) => match message.kind {
                RaftMessageKind::Append if message.index >= self.consensus.raft().commit_index() => {
                    return false;
                }
                RaftMessageKind::Heartbeat => return false,
                _ => message.term,
            },
            _ => return false,
        };
        let known_era =
            self.node.topology.epoch().max(self.members().epoch).max(self.applied().term / TERMS_PER_ERA);
        term / TERMS_PER_ERA > known_era && !self.node.leaders_not_ahead.contains(&from)
    }
}

/// A point on the branch of a copy that is at `end`, after which the copy surely has no client's write. It is `end` itself if
/// damage hides the answer, or if the log has a write that may have been acknowledged just before a crash.
fn last_write(end: ShardPosition, traces: &Traces) -> ShardPosition {
    fail::fail_point!("idle-fork-taken-for-loss", |_| end);
    if traces.is_damaged || traces.last_write.is_some() {
        return end;
    }
    traces.failover_log.rewind(end, traces.last_applied_write)
}
