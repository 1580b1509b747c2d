//! The ids that a plan's reads have in their jobs, in the place of pending replies.
//!
//! Such an id holds the id of the plan's one pending reply, which is its *place*, and the read's index in its round. It keeps
//! the bit that marks a ticket, so a partition can still tell whether other replies wait for the job.

use crate::job::{ReplyId, TICKET_BIT};

const PLAN_BIT: ReplyId = TICKET_BIT >> 1;
/// That leaves 47 bits for the place, which a connection would need years of a million misses a second to use up.
const INDEX_BITS: u32 = liana_plan::MAX_ITEMS.ilog2() + 1;

#[inline]
pub fn new(place: ReplyId, index: u16) -> ReplyId {
    place & TICKET_BIT | PLAN_BIT | place << INDEX_BITS | ReplyId::from(index)
}

#[inline]
pub fn is_of_plan(id: ReplyId) -> bool {
    id & PLAN_BIT != 0
}

/// The pending reply for which a job's part is read, whether or not that is a plan's.
#[inline]
pub fn place_of(id: ReplyId) -> ReplyId {
    if is_of_plan(id) { id & TICKET_BIT | (id & (PLAN_BIT - 1)) >> INDEX_BITS } else { id }
}

#[inline]
pub fn index_of(id: ReplyId) -> usize {
    (id & ((1 << INDEX_BITS) - 1)) as usize
}
