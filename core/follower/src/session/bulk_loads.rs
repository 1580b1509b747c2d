//! Keeps each command's answers on one side of a bulk load, and a connection from going back to before one.
//!
//! The partitions hold the reads of a shard that lacks a load. But a load may also arrive between two answers to one `READ`.
//! The first may have been sent by then, so the later one is refused.

use liana_protocol::resp::Error;

use super::state::Session;
use crate::job::{ReplyBytes, ReplyId, error_reply};
use crate::shared::NodeView;

/// The numbers of the bulk loads that concern one connection.
#[derive(Default)]
pub(super) struct ConnectionLoads {
    /// The latest that any answer has come from.
    shown: u64,
    /// The client has asked with `CLIENT LOAD` that every answer come from this one.
    pub pinned: Option<u64>,
    /// The one that the present batch's hits must come from. With `None`, there can be no hits.
    pub of_hits: Option<u64>,
}

impl ConnectionLoads {
    /// The load that a shard must have passed. A client that pins one takes charge of that itself.
    #[inline]
    pub fn floor(&self) -> u64 {
        if self.pinned.is_some() { 0 } else { self.shown }
    }

    #[inline]
    pub fn begin_batch(&mut self, view: &NodeView) {
        let needed = view.shared.bulk_loads.needed_after(self.floor());
        self.of_hits = self.pinned.is_none_or(|pinned| pinned == needed).then_some(needed);
    }

    /// Returns the load that a command's other answers must come from, if that is settled.
    #[inline]
    pub fn note_command(&mut self, has_hits: bool) -> Option<u64> {
        let Some(load) = self.of_hits.filter(|_| has_hits) else { return self.pinned };
        self.shown = load;
        Some(load)
    }
}

impl Session {
    /// Returns the reply, which comes from this load, or else the error that takes its place.
    #[inline]
    pub(super) fn check_load(&mut self, reply_id: ReplyId, load: u64, reply: ReplyBytes) -> ReplyBytes {
        fail::fail_point!("read-spans-load", |_| reply.clone());
        if *self.account.unanswered.command_of(reply_id).bulk_load.get_or_insert(load) != load {
            return error_reply(&Error::other_load(load)).into();
        }
        self.bulk_loads.shown = self.bulk_loads.shown.max(load);
        reply
    }
}
