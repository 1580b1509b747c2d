//! Passes each of the store's events to the parts of the leader that it concerns.

use liana_model::change::Change;
use liana_model::command::Outcome;
use liana_model::{Key, Now, ShardId};
use liana_store::{CommandResult, Event, ReplyAddress};

use super::Leader;
use crate::outbox::{HeldSince, Waiter};
use crate::streams::SendContext;

impl Leader {
    pub(super) fn handle_store_event(&mut self, event: Event, now: Now) {
        let has_new_types = match &event {
            Event::Advanced { shard, changes } => {
                *shard == self.topology.catalog_shard() && changes.iter().any(|it| it.key == Key::CATALOG)
            }
            Event::SnapshotInstalled { shard } | Event::Reset { shard } => {
                *shard == self.topology.catalog_shard()
            }
            _ => false,
        };
        if has_new_types {
            self.catalog_word.note_change();
        }
        match event {
            Event::Advanced { shard, changes } => {
                self.publish_changes(shard, changes, now);
                self.open_pending_streams(shard, now);
            }
            Event::Confirmed { shard, watermark } => {
                if let Some(replica) = self.router.store.replica(shard) {
                    self.streams.confirm_idle(shard, watermark, replica.health(now));
                    self.open_pending_streams(shard, now);
                }
            }
            Event::SnapshotInstalled { shard } => {
                self.snapshots_installed += 1;
                self.restart_stream(shard, now);
            }
            Event::ClosedForLoad { shard } => self.restart_stream(shard, now),
            Event::Reset { shard } => {
                self.outbox.abandon(shard, &mut self.router);
                self.inquiries.note_new_copy();
                self.blocks.abandon(shard, &mut self.router);
                self.stop_serving(shard);
            }
            Event::Lost { shard } => self.stop_serving(shard),
            Event::ReadViewOpened { shard, id, view } => self.scans.open(shard, id, view, now),
            Event::PrimaryChanged { shard } => self.announce_primary(shard),
            Event::Decided { shard, reply_to, result, old_format_term } => self.reply_or_hold(
                shard,
                reply_to,
                result,
                HeldSince { old_format_term, applied: now.steady },
            ),
        }
    }

    /// The replica skips changes, so neither the leader's cache nor the stream can continue.
    fn restart_stream(&mut self, shard: ShardId, now: Now) {
        self.fills.invalidate_shard(shard);
        let replica = self.router.store.replica(shard).expect("the replica has just reported an event");
        self.streams.restart(replica, &mut self.router.connections);
        self.open_pending_streams(shard, now);
    }

    fn reply_or_hold(
        &mut self,
        shard: ShardId,
        reply_to: ReplyAddress,
        result: CommandResult,
        since: HeldSince,
    ) {
        match result {
            CommandResult::Final(outcome) => {
                // A follower acknowledges a write only once its own watermark covers it. Sending that watermark
                // ahead of the outcome saves the follower a round trip.
                if let Outcome::Done(receipt) = &outcome {
                    let (streams, mut context) = self.streams_and_context();
                    streams.await_watermark(shard, reply_to.via, receipt.watermark, &mut context);
                }
                self.router.reply(shard, reply_to, outcome);
            }
            CommandResult::AwaitsInverse(inverse) => {
                self.outbox.hold_reply(shard, Waiter::Proposer(reply_to), inverse, since);
            }
            CommandResult::AwaitsBlock(block) => {
                self.blocks.begin((shard, reply_to), None, block, &mut self.outbox, &mut self.router, since);
            }
            CommandResult::AppliedParts(outcome, parts) => {
                self.router.reply(shard, reply_to, outcome);
                for (sequence, part) in parts {
                    let (outbox, router) = (&mut self.outbox, &mut self.router);
                    self.blocks.begin((shard, reply_to), Some(sequence), part, outbox, router, since);
                }
            }
        }
    }

    /// The cache and the stream learn of the changes in one step. So a fill from the cache is always the item's
    /// state at the point of the stream where the fill is sent.
    fn publish_changes(&mut self, shard: ShardId, changes: Vec<Change>, now: Now) {
        for change in &changes {
            self.fills.apply(shard, change);
        }
        let replica = self.router.store.replica(shard).expect("the replica has just applied these changes");
        self.lag_meters[usize::from(shard)].note_changes(&changes, &replica.watermark(), now);
        let context =
            &mut SendContext { connections: &mut self.router.connections, cache: &self.fills.cache };
        self.streams.advance(replica, changes, context, now);
    }
}
