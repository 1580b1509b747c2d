//! Passes each of the store's events to the parts of the leader that it concerns.

use liana_model::Now;
use liana_model::command::Outcome;
use liana_store::{CommandResult, Event};

use super::Leader;
use crate::streams::Outlet;

impl Leader {
    /// The cache and the streams learn of a change in one step, so a fill from the cache is always
    /// true at the point of the stream where it is sent.
    pub(super) fn publish(&mut self, event: Event, now: Now) {
        match event {
            Event::Advanced { shard, changes } => {
                changes.iter().for_each(|change| self.fills.apply(shard, change));
                let replica = self.router.store.replica(shard).expect("it advanced");
                let out = &mut Outlet { links: &mut self.router.links, cache: &self.fills.cache };
                self.streams.advance(replica, changes, out, now);
                self.admit_subscribers(shard, now);
            }
            Event::Confirmed { shard, watermark } => {
                if let Some(replica) = self.router.store.replica(shard) {
                    self.streams.confirm(shard, watermark, replica.health(now));
                    self.admit_subscribers(shard, now);
                }
            }
            Event::SnapshotInstalled { shard } => {
                self.snapshots_installed += 1;
                self.fills.distrust(shard);
                let replica = self.router.store.replica(shard).expect("it was replaced");
                self.streams.restart(replica, &mut self.router.links);
                self.admit_subscribers(shard, now);
            }
            Event::Reset { shard } => {
                self.delivery.abandon(shard, &mut self.router);
                self.stop_serving(shard);
            }
            Event::Lost { shard } => self.stop_serving(shard),
            Event::Pinned { shard, pin, pinned } => self.scans.keep(shard, pin, pinned, now),
            Event::PrimaryChanged { shard } => self.announce_lead(shard),
            Event::Decided { shard, reply_to: ticket, result: CommandResult::Final(outcome) } => {
                // The follower acknowledges a write once its watermark covers it, so it would ask for that next.
                if let Outcome::Done(receipt) = &outcome {
                    let (streams, mut out) = self.streams();
                    streams.awaits(shard, ticket.via, receipt.watermark, &mut out);
                }
                self.router.answer(shard, ticket, outcome)
            }
            Event::Decided { shard, reply_to: ticket, result: CommandResult::AwaitsInverse(write) } => {
                self.delivery.hold(shard, ticket, write, now)
            }
        }
    }
}
