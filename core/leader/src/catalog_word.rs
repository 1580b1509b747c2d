//! Tells the followers of other cells that the catalog is unchanged, so that they need no stream of it.
//!
//! Every follower needs the link types, and they almost never change. If each streamed them, a region's two replicas of the catalog
//! would have a connection to every follower. So a replica that is current sends a *mark* to its counterparts once a second, and
//! they pass it on to their followers. The mark changes with the types, with the history, and whenever the replica is opened.
//! A follower opens its stream whenever the mark changes or stops, so any fault is handled as if the stream had never closed.

use liana_model::history::HistoryId;
use liana_model::{Millis, Now};
use liana_protocol::peer::timing::CATALOG_WORD_EVERY;
use liana_protocol::peer::{Health, Message};

use crate::forwarding::Router;

/// What a worker says of its replica of the catalog, if it has one.
pub struct CatalogWord {
    /// It starts at random, so that a restart changes it too.
    changes: u64,
    sent: Option<(HistoryId, u64)>,
    sent_at: Millis,
}

impl CatalogWord {
    pub fn new(nonce: u64) -> CatalogWord {
        CatalogWord { changes: nonce, sent: None, sent_at: 0 }
    }

    /// The link types have changed, or may have.
    pub fn note_change(&mut self) {
        fail::fail_point!("new-type-leaves-catalog-mark", |_| ());
        self.changes = self.changes.wrapping_add(1);
    }

    pub fn tick(&mut self, router: &mut Router, now: Now) {
        let replica = router.store.replica(router.topology.catalog_shard());
        let current = replica.filter(|it| it.health(now) == Health::Current && it.may_answer(now));
        let mark = current.map(|replica| (replica.history(), self.changes));
        let is_due = mark.is_some() && now.since(self.sent_at) >= CATALOG_WORD_EVERY;
        if std::mem::replace(&mut self.sent, mark) != mark || is_due {
            self.sent_at = now.steady;
            let message = Message::CatalogWord { leader: router.me, mark };
            router.connections.broadcast(router.overlay.counterparts().iter().copied(), &message);
        }
    }
}
