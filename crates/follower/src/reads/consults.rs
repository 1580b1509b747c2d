//! Misses that are put to a near replica off the stream, because there is none. See [`crate::detours`].
//!
//! The answers are neither shared nor kept.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_graph::{NodeId, Now, Version};
use liana_wire::peer::Message;

use super::replies::Origin;
use crate::job::Read;
use crate::uplink::Uplink;
use crate::view::View;

/// By request.
#[derive(Default)]
pub struct Consults(BTreeMap<u64, Read>);

impl Consults {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn send(&mut self, replica: NodeId, read: Read, uplink: &mut Uplink) {
        let request = uplink.next_request();
        uplink.links.send(replica, &Message::Consult { request, key: read.key, queries: read.queries() });
        self.0.insert(request, read);
    }

    /// Gives the read back if the answer will not do. Much may have happened since it was asked for.
    pub fn answered(
        &mut self,
        request: u64,
        (watermark, states): (Version, &[Bytes]),
        view: &View,
        uplink: &mut Uplink,
    ) -> Option<Read> {
        let read = self.0.remove(&request)?;
        if watermark > view.watermark(read.shard).version || !uplink.detours.allows(&read, watermark) {
            return Some(read);
        }
        uplink.detours.raise(read.shard, watermark);
        match states {
            [state] if read.key.is_object() => _ = read.answer_from(state, Origin::StandIn, uplink),
            _ => read.answer_each(states, Origin::StandIn, uplink),
        }
        None
    }

    /// Gives back the reads whose time is up, or whose shard has a stream again.
    pub fn take_stale(&mut self, uplink: &Uplink, now: Now) -> impl Iterator<Item = Read> + use<> {
        let is_stale =
            |(_, read): &(u64, Read)| read.deadline <= now.steady || !uplink.is_stranded(read.shard);
        let (stale, waiting): (BTreeMap<_, _>, _) =
            std::mem::take(&mut self.0).into_iter().partition(is_stale);
        self.0 = waiting;
        stale.into_values()
    }
}
