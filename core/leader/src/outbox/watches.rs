//! Lets the client's own region see that a row has arrived, without waiting for the outcome to go round by the primary.
//!
//! The source's replica that waits for a row sends a [`DeliveryWatch`] to the destination's replica in its region, which sends back a
//! [`Report`] once it has applied the row. It learns of the row a whole commit earlier than that, so the watch nearly always comes in
//! time. Nothing is repeated if it does not, or if it is lost: the primary's outcome then answers the client.

use liana_model::command::{Delivered, Report, ReportedOutcome};
use liana_model::{Map, Millis, NodeId, Now, ShardId};
use liana_protocol::peer::{DeliveryWatch, Message};
use liana_store::AppliedDelivery;

use super::channel::ShardPair;
use crate::forwarding::Router;
use crate::recipient::Recipient;
use crate::timeouts::OUTBOX_REPLY_EXPIRY;

/// The watches on one worker's replicas.
#[derive(Default)]
pub struct Watches(Map<ShardPair, Vec<WatchedRow>>);

struct WatchedRow {
    sequence: u64,
    watcher: NodeId,
    since: Millis,
}

impl Watches {
    pub fn receive(&mut self, watcher: NodeId, watch: DeliveryWatch, now: Now) {
        let rows =
            watch.sequences.into_iter().map(|sequence| WatchedRow { sequence, watcher, since: now.steady });
        self.0.entry((watch.source, watch.shard)).or_default().extend(rows);
    }

    pub fn forget_old(&mut self, now: Now) {
        self.0.retain(|_, rows| {
            rows.retain(|row| now.since(row.since) < OUTBOX_REPLY_EXPIRY);
            !rows.is_empty()
        });
    }

    /// Reports a delivery that the shard has just applied. Returns who has watched each row, since a part's receipt follows later.
    pub fn report(
        &mut self,
        shard: ShardId,
        AppliedDelivery { source, last, position }: AppliedDelivery,
        delivered: &Delivered,
        router: &mut Router,
    ) -> Vec<(u64, Recipient)> {
        let Some(rows) = self.0.get_mut(&(source, shard)) else { return Vec::new() };
        // The cursor may be further, but the delivery's position says nothing of where those rows came from.
        let through = delivered.through.min(last);
        fail::fail_point!("watch-answered-early", |_| {
            let delivered = Delivered { through: u64::MAX, ..delivered.clone() };
            let report =
                Report { position, is_from_sender: false, outcome: ReportedOutcome::Delivered(delivered) };
            rows.drain(..).for_each(|row| router.report(row.watcher, (source, shard), report.clone()));
            Vec::new()
        });
        let mut arrived = Vec::from_iter(rows.extract_if(.., |row| row.sequence <= through));
        arrived.sort_unstable_by_key(|row| (row.watcher, row.sequence));
        for rows in arrived.chunk_by(|one, other| one.watcher == other.watcher) {
            let is_watched =
                |&(sequence, _): &(u64, _)| rows.binary_search_by_key(&sequence, |row| row.sequence).is_ok();
            let versions = delivered.versions.iter().copied().filter(is_watched).collect();
            let outcome =
                ReportedOutcome::Delivered(Delivered { through, versions, needs_data: false, ..*delivered });
            router.report(
                rows[0].watcher,
                (source, shard),
                Report { position, is_from_sender: false, outcome },
            );
        }
        arrived
            .iter()
            .map(|row| (row.sequence, Recipient::Watcher { node: row.watcher, source, position }))
            .collect()
    }

    /// Sends the watch to the destination's replica in this region, if there is one.
    pub fn send(&mut self, watch: DeliveryWatch, router: &mut Router, now: Now) {
        let region = router.topology.region_of(router.me);
        let holders = router.topology.placement(watch.shard).holders();
        let nearest = holders
            .filter(|&node| router.topology.region_of(node) == region)
            .min_by_key(|&node| (node != router.me, !router.overlay.standing().contains(&node)));
        match nearest {
            Some(node) if node == router.me && router.store.shards().contains(watch.shard) => {
                self.receive(node, watch, now)
            }
            Some(node) if node == router.me => router.local.push(Message::DeliveryWatch(watch)),
            Some(node) => router.send_watch_by_route(node, watch),
            None => {}
        }
    }
}
