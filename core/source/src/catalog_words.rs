//! Decides whether the follower needs a stream of the catalog.
//!
//! The catalog's replicas in other cells send their [word](liana_protocol::peer::Message::CatalogWord) through the follower's own
//! leaders. Any new mark counts as a job for the catalog, and so does every tick without a word. So the stream closes only after
//! it has been current, with the same marks, for as long as an idle stream lingers.

use std::collections::BTreeMap;

use liana_model::history::HistoryId;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::timing::CATALOG_WORD_EVERY;

/// A word counts until two more should have come.
const WORD_EXPIRY: Millis = 2 * CATALOG_WORD_EVERY + 100;

/// What the catalog's replicas have lately said.
#[derive(Default)]
pub struct CatalogWords {
    /// Each replica's last mark, and when it came.
    marks: BTreeMap<NodeId, ((HistoryId, u64), Millis)>,
    has_new_mark: bool,
}

impl CatalogWords {
    /// Notes a replica's word. With no mark, it has withdrawn its word.
    pub fn note(&mut self, leader: NodeId, mark: Option<(HistoryId, u64)>, now: Now) {
        let Some(mark) = mark else {
            self.marks.remove(&leader);
            return;
        };
        self.has_new_mark |=
            self.marks.insert(leader, (mark, now.steady)).is_none_or(|(last, _)| last != mark);
    }

    /// Must be called on each tick. Returns whether the catalog must have a stream for the next few seconds.
    pub fn take_need(&mut self, now: Now) -> bool {
        fail::fail_point!("catalog-rests-without-word", !self.has_new_mark, |_| false);
        self.marks.retain(|_, (_, at)| now.since(*at) <= WORD_EXPIRY);
        std::mem::take(&mut self.has_new_mark) || self.marks.is_empty()
    }
}
