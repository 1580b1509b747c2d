//! The recent reports of the [peers' positions](super::peer_positions).

use std::collections::BTreeMap;

use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now};

use crate::timeouts::MEMBER_SILENT_AFTER;

/// What each peer has last reported.
#[derive(Default)]
pub struct PeerPositions(pub(super) BTreeMap<NodeId, Report>);

impl PeerPositions {
    /// Returns for how long the peer has been reporting.
    pub fn note(&mut self, peer: NodeId, position: ShardPosition, now: Now) -> Millis {
        let since =
            self.0.get(&peer).filter(|last| last.is_recent(now)).map_or(now.steady, |last| last.since);
        self.0.insert(peer, Report { position, at: now.steady, since });
        now.since(since)
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    /// The peer's position, if it has been reporting for at least this long.
    pub fn lasting(&self, peer: NodeId, time: Millis, now: Now) -> Option<ShardPosition> {
        let report = self.0.get(&peer)?;
        (report.is_recent(now) && now.since(report.since) >= time).then_some(report.position)
    }
}

pub(super) struct Report {
    pub(super) position: ShardPosition,
    pub(super) at: Millis,
    /// When the peer began to report without a break.
    pub(super) since: Millis,
}

impl Report {
    pub(super) fn is_recent(&self, now: Now) -> bool {
        now.since(self.at) < MEMBER_SILENT_AFTER
    }
}
