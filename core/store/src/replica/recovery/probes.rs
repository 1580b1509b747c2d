//! How far a primary has come in probing other shards' [cursors](super::cursors).

use std::collections::BTreeMap;

use liana_model::ShardId;
use liana_protocol::peer::SeenCursor;

/// The cursors that a primary has yet to probe, and those that it has.
#[derive(Default)]
pub struct Probes {
    /// The cursors that the leaders have reported, and that could not be accepted.
    pub(super) doubtful: Vec<SeenCursor>,
    /// The shards that have answered, each with the count of the voters' restarts for which its answer holds.
    pub(super) probed: BTreeMap<ShardId, u64>,
}
