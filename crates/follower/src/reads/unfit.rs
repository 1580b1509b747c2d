//! What becomes of a read while its shard's copies may be too old. Promise 4 forbids them after a heal, and promise 7
//! demands them during a cut, which takes a while to notice. So a read is held until it is clear which applies.

use crate::job::Read;
use crate::uplink::Uplink;
use crate::view::View;

/// They must leave most of the room for misses to the other shards.
const MAX_HELD: usize = 8192;

pub enum Verdict {
    Serve,
    Hold,
    Refuse,
}

#[inline]
pub fn verdict(read: &Read, held: usize, view: &View, uplink: &Uplink) -> Verdict {
    if !view.is_unfit(read.shard, uplink.now.steady) {
        return Verdict::Serve;
    }
    let source = uplink.source(read.shard);
    match source.is_outdated(uplink.now) {
        true if source.is_surely_outdated(read.arrived_at(), uplink.now) => Verdict::Refuse,
        // One that came before a suspense began might not outlast it, and is owed nothing newer.
        false if !view.is_unfit(read.shard, read.arrived_at()) => Verdict::Serve,
        _ if held < MAX_HELD => Verdict::Hold,
        false if !source.reaches_far(&uplink.links) => Verdict::Serve,
        _ => Verdict::Refuse,
    }
}
