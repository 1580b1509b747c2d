//! Misses that are put to a near replica off the stream, because there is none. See [`crate::detours`].
//!
//! The answers are neither shared nor kept.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_graph::history::Position;
use liana_graph::{NodeId, Now, Version};
use liana_wire::peer::Message;

use super::replies::Origin;
use crate::job::Read;
use crate::uplink::Uplink;
use crate::view::View;

/// The replica's watermark and last entry, and its answer.
pub type Consulted<'a> = (Version, Position, &'a [Bytes]);

/// By request, each with the replica that was asked.
#[derive(Default)]
pub struct Consults(BTreeMap<u64, (NodeId, Read)>);

impl Consults {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn send(&mut self, replica: NodeId, read: Read, uplink: &mut Uplink) {
        let request = uplink.next_request();
        uplink.links.send(replica, &Message::Consult { request, key: read.key, queries: read.queries() });
        self.0.insert(request, (replica, read));
    }

    /// Gives the read back if it was shed, or the answer will not do. Much may have happened since it was asked for.
    pub fn answered(
        &mut self,
        request: u64,
        (watermark, applied, states): Consulted,
        view: &View,
        uplink: &mut Uplink,
    ) -> Option<Read> {
        let (replica, read) = self.0.remove(&request)?;
        if watermark > view.watermark(read.shard).version || !uplink.detours.allows(&read, watermark) {
            return Some(read);
        }
        uplink.detours.raise(read.shard, watermark);
        uplink.sources[usize::from(read.shard)].note_applied(replica, watermark, applied);
        match states {
            [state] if read.key.is_object() => _ = read.answer_from(state, Origin::StandIn, uplink),
            _ => read.answer_each(states, Origin::StandIn, uplink),
        }
        None
    }

    /// Gives back the reads whose time is up, or whose shard has a stream again.
    pub fn take_stale(&mut self, uplink: &Uplink, now: Now) -> Vec<Read> {
        self.take(|_, read| read.deadline <= now.steady || !uplink.is_stranded(read.shard))
    }

    pub fn take_asked_of(&mut self, replica: NodeId) -> Vec<Read> {
        self.take(|asked, _| asked == replica)
    }

    fn take(&mut self, wanted: impl Fn(NodeId, &Read) -> bool) -> Vec<Read> {
        let all = std::mem::take(&mut self.0).into_iter();
        let (taken, waiting): (BTreeMap<_, _>, _) =
            all.partition(|(_, (replica, read))| wanted(*replica, read));
        self.0 = waiting;
        taken.into_values().map(|(_, read)| read).collect()
    }
}
