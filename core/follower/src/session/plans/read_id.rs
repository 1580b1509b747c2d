//! The ids that a plan's reads have in their jobs, in the place of pending replies.
//!
//! Such an id holds the id of the plan's one pending reply, which is its *place*, and the read's number among all of the plan's. A partition
//! finds the read of a late hedge by its id, so two rounds must not share one. The id keeps the bit that marks a ticket, so a
//! partition can still tell whether other replies wait for the job.

use liana_plan::Run;

use crate::job::{ReplyId, TICKET_BIT};

const PLAN_BIT: ReplyId = TICKET_BIT >> 1;
/// That leaves 47 bits for the place, which a connection would need years of a million misses a second to use up.
const NUMBER_BITS: u32 = liana_plan::MAX_ITEMS.ilog2() + 1;

#[inline]
pub fn new(place: ReplyId, number: usize) -> ReplyId {
    place & TICKET_BIT | PLAN_BIT | place << NUMBER_BITS | number as ReplyId
}

#[inline]
pub fn is_of_plan(id: ReplyId) -> bool {
    id & PLAN_BIT != 0
}

/// The pending reply for which a job's part is read, whether or not that is a plan's.
#[inline]
pub fn place_of(id: ReplyId) -> ReplyId {
    if is_of_plan(id) { id & TICKET_BIT | (id & (PLAN_BIT - 1)) >> NUMBER_BITS } else { id }
}

#[inline]
pub fn number_of(id: ReplyId) -> usize {
    (id & ((1 << NUMBER_BITS) - 1)) as usize
}

/// The number of the first read of the run's present round.
#[inline]
pub fn first_number(run: &Run) -> usize {
    fail::fail_point!("plan-rounds-share-ids", |_| 0);
    run.earlier_reads()
}
