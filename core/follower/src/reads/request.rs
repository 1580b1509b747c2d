//! Tracks a miss's request to its source, and picks the error for a miss that times out.

use liana_model::ShardId;
use liana_protocol::peer::Message;
use liana_protocol::resp::{Code, Error};

use crate::context::PartitionContext;
use crate::gate::Wait;
use crate::job::ReadJob;
use crate::timeouts::READ_TIMEOUT;

/// What has become of a request to the shard's source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestStatus {
    Sent,
    /// The source is silent, so only the [second copy](super::hedges) has been asked.
    Diverted,
    /// There was no stream to send it on. It is sent when a stream opens.
    Unsent,
    /// The leader was too busy, or there was no memory for another page. It is sent again on the next tick at
    /// the latest.
    Shed,
}

pub(super) fn send(shard: ShardId, message: &Message, context: &mut PartitionContext) -> RequestStatus {
    if context.send(shard, message) { RequestStatus::Sent } else { RequestStatus::Unsent }
}

/// The error for a read that has timed out although its shard has a stream. Clients back off when they are told of a load,
/// so the leader is blamed only if it has had most of the read's time, or if the follower has spent it in catching up.
pub fn unanswered(shard: ShardId, context: &PartitionContext) -> Error {
    let (source, now) = (context.source(shard), context.now);
    if now.since(source.opened_at()) > READ_TIMEOUT / 2
        || (source.is_remote() && source.has_lately_held_reads(now))
    {
        Code::Overloaded.because(format!("the leader of shard {shard} is too busy; try again later"))
    } else {
        Code::Unavailable.because(format!("a copy of shard {shard} was reached too late; try again"))
    }
}

/// Fails a read that can wait no longer.
pub(super) fn fail_unanswered(read: &ReadJob, status: RequestStatus, context: &mut PartitionContext) {
    let (source, now) = (context.source(read.shard), context.now);
    // A deep pipeline gives up early, perhaps before the connection to a source that is out of reach has timed out.
    let is_reached =
        if read.deadline <= now.steady { source.node().is_some() } else { source.hears_from_source(now) };
    if status != RequestStatus::Unsent && is_reached {
        read.fail(&unanswered(read.shard, context), context)
    } else {
        read.deny(if source.is_catching_up(now) { Wait::Stream } else { Wait::Source }, context)
    }
}
