//! Passes each of the store's events to the parts of the leader that it concerns.

use liana_model::change::Change;
use liana_model::command::Outcome;
use liana_model::isolation::Ticket;
use liana_model::ledger::Note;
use liana_model::{Key, Now, ShardId};
use liana_store::{Applied, AppliedDelivery, Asker, CommandKind, CommandResult, Event, ReplyAddress};

use super::Leader;
use crate::blocks::NewCollection;
use crate::forwarding::OutboxRequest;
use crate::outbox::{Row, Waiter, overdue};
use crate::recipient::Recipient;
use crate::streams::SendContext;

impl Leader {
    pub(super) fn handle_store_event(&mut self, event: Event, now: Now) {
        let has_new_types = match &event {
            Event::Advanced { shard, changes, .. } => {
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
            Event::Advanced { shard, changes, notes } => {
                self.publish_changes(shard, changes, notes, now);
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
            Event::CachesOutdated { shard } => self.restart_stream(shard, now),
            Event::Reset { shard } => {
                self.outbox.abandon(shard, &mut self.router);
                self.inquiries.note_new_copy();
                self.blocks.abandon(shard, &mut self.router);
                self.deferred.abandon(shard, &mut self.router);
                self.stop_serving(shard);
            }
            Event::Lost { shard } => self.stop_serving(shard),
            Event::ReadViewOpened { shard, id, view } => self.scans.open(shard, id, view, now),
            Event::PrimaryChanged { shard } => {
                self.outbox.reports.note_new_primary(shard, now);
                self.announce_primary(shard);
            }
            Event::Decided { shard, command } => self.reply_or_hold(shard, command, now),
        }
    }

    /// The replica skips changes, so neither the leader's cache nor the stream can continue.
    fn restart_stream(&mut self, shard: ShardId, now: Now) {
        self.fills.invalidate_shard(shard);
        let replica = self.router.store.replica(shard).expect("the replica has just reported an event");
        self.streams.restart(replica, &mut self.router.connections);
        self.open_pending_streams(shard, now);
    }

    fn reply_or_hold(&mut self, shard: ShardId, command: Applied, now: Now) {
        let Applied { asker, kind, result } = command;
        let recipient = asker.map(|asker| match asker {
            Asker::Proposer(reply_to) => Recipient::Proposer(reply_to),
            Asker::Follower { origin, request } => Recipient::Follower { origin, request },
        });
        let (outcome, parts) = match (kind, result) {
            (CommandKind::Resumed { ticket, is_relayed }, result) => {
                return self.take_deferred_result(shard, ticket, is_relayed, result, now);
            }
            (_, CommandResult::Final(outcome)) => (outcome, Vec::new()),
            (_, CommandResult::AppliedParts(outcome, parts)) => (outcome, parts),
            (_, result) => return self.hold(shard, recipient.map(Waiter::Recipient), kind, result, now),
        };
        let watchers = match (kind, &outcome, asker) {
            (CommandKind::Delivery(delivery), Outcome::Delivered(delivered), _) => {
                self.outbox.watches.report(shard, delivery, delivered, &mut self.router)
            }
            (_, Outcome::Delivered(delivered), Some(Asker::Proposer(reply_to))) => {
                self.answer_if_about_results(shard, reply_to, delivered.through, now);
                Vec::new()
            }
            _ => Vec::new(),
        };
        if let Some(recipient) = recipient {
            self.answer(shard, recipient, outcome);
        }
        let CommandKind::Delivery(AppliedDelivery { source, .. }) = kind else { return };
        for (sequence, block) in parts {
            let watchers =
                watchers.iter().filter(|&&(watched, _)| watched == sequence).map(|&(_, watcher)| watcher);
            let recipients = recipient.into_iter().chain(watchers).collect();
            let part = NewCollection {
                shard,
                recipients,
                part: Some((source, shard, sequence)),
                block,
                row: Row::Part,
            };
            self.blocks.begin(
                part,
                now.steady,
                (&mut self.outbox, &mut self.deferred),
                &mut self.router,
                now,
            );
        }
    }

    fn take_deferred_result(
        &mut self,
        shard: ShardId,
        ticket: Ticket,
        is_relayed: bool,
        result: CommandResult,
        now: Now,
    ) {
        let mut waiters = self.deferred.take(shard, ticket).into_iter().map(|(waiter, _)| waiter);
        let CommandResult::Final(outcome) = result else {
            let kind = if is_relayed { CommandKind::Relayed } else { CommandKind::Other };
            return self.hold(shard, waiters.next(), kind, result, now);
        };
        for waiter in waiters {
            match waiter {
                Waiter::Recipient(recipient) => self.answer(shard, recipient, outcome.clone()),
                Waiter::Block(..) => waiter.answer(shard, outcome.clone(), &mut self.router),
            }
        }
    }

    /// Tells the outbox of the rows of a result that is not final, and holds its reply.
    fn hold(
        &mut self,
        shard: ShardId,
        waiter: Option<Waiter>,
        kind: CommandKind,
        result: CommandResult,
        now: Now,
    ) {
        let recipient = if let Some(Waiter::Recipient(recipient)) = waiter { Some(recipient) } else { None };
        match result {
            CommandResult::Deferred(ticket) => {
                waiter.into_iter().for_each(|it| self.deferred.wait(shard, ticket, it, now))
            }
            CommandResult::AwaitsInverse(inverse) => {
                let interest = match waiter {
                    Some(Waiter::Block(id, _)) => self.blocks.interest_of(id, &self.router),
                    _ => self.router.interest_of(recipient.as_slice()),
                };
                self.outbox.note_row(
                    (shard, inverse.to),
                    inverse.sequence,
                    Row::Inverse,
                    interest,
                    &self.router,
                    now,
                );
                if let Some(waiter) = waiter {
                    self.outbox.hold_reply(shard, waiter, inverse, now.steady);
                }
            }
            CommandResult::AwaitsBlock(block) => {
                let row = match kind {
                    CommandKind::Relayed => Row::Relayed,
                    CommandKind::Steps => Row::Step,
                    _ => Row::Part,
                };
                let block = NewCollection {
                    shard,
                    recipients: recipient.into_iter().collect(),
                    part: None,
                    block,
                    row,
                };
                self.blocks.begin(
                    block,
                    now.steady,
                    (&mut self.outbox, &mut self.deferred),
                    &mut self.router,
                    now,
                );
            }
            CommandResult::Final(_) | CommandResult::AppliedParts(..) => {
                unreachable!("the caller answers these")
            }
        }
    }

    /// `shard` has applied an empty delivery, and its sender's rows up to `applied`.
    fn answer_if_about_results(&mut self, shard: ShardId, reply_to: ReplyAddress, applied: u64, now: Now) {
        let request = OutboxRequest::decode(reply_to.request);
        if request.is_about_results() {
            let through = self.blocks.receipts_sent_through((request.source, shard), applied);
            overdue::answer(shard, reply_to, through, &mut self.router, now);
        }
    }

    /// A follower acknowledges a write only once its own watermark covers it. Sending that watermark ahead of the outcome saves
    /// the follower a round trip.
    fn answer(&mut self, shard: ShardId, recipient: Recipient, outcome: Outcome) {
        if let Recipient::Proposer(ReplyAddress { via: follower, .. })
        | Recipient::Follower { origin: follower, .. } = recipient
            && let Outcome::Done(receipt) = &outcome
        {
            let (streams, mut context) = self.streams_and_context();
            streams.await_watermark(shard, follower, receipt.watermark, &mut context);
        }
        self.router.answer(shard, recipient, outcome);
    }

    /// The cache and the stream learn of the changes in one step. So a fill from the cache is always the item's
    /// state at the point of the stream where the fill is sent.
    fn publish_changes(&mut self, shard: ShardId, changes: Vec<Change>, notes: Vec<Note>, now: Now) {
        for change in &changes {
            self.fills.apply(shard, change);
        }
        let replica = self.router.store.replica(shard).expect("the replica has just applied these changes");
        self.lag_meters[usize::from(shard)].note_changes(&changes, &replica.watermark(), now);
        let context =
            &mut SendContext { connections: &mut self.router.connections, cache: &self.fills.cache };
        self.streams.advance(replica, changes, notes, context, now);
    }
}
