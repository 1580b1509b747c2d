//! What a stream borrows from the rest of the leader while it sends.

use liana_cache::Cache;
use liana_protocol::peer::Connections;

pub struct SendContext<'a> {
    pub connections: &'a mut Connections,
    /// The leader's cache, which supplies the state that replaces a hot item's changes when they are merged.
    pub cache: &'a Cache,
}
