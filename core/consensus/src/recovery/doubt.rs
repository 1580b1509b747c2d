//! How far the peers have confirmed a former primary's [own proposals](super::own_proposals).

use std::collections::BTreeMap;

use liana_model::NodeId;

/// The doubt about the entries that the replica has proposed in one term.
#[derive(Default)]
pub struct OwnProposals {
    pub(super) term: u64,
    /// The log's end at the last start or new connection. The doubt ends when a later entry is committed.
    pub(super) doubted_at: u64,
    /// For each peer that has answered on its present connection, the index up to which it had the same entries.
    pub(super) same_through: BTreeMap<NodeId, u64>,
    pub(super) are_refuted: bool,
}
