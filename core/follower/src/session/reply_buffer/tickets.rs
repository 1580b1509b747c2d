//! Numbers the tickets of a connection that accepts its replies in any order.
//!
//! A ticket is a number that is sent at once, in place of a reply that is not ready. The reply follows later
//! as a RESP3 push.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::job::{ReplyId, TICKET_BIT};

#[derive(Default)]
pub(super) struct Tickets {
    /// How many tickets have been given, which is also the number of the last one.
    given: u64,
    /// How many had been given before the present command.
    earlier: u64,
    answered: u64,
    /// The size of each unanswered write, by its ticket.
    writes: BTreeMap<u64, usize>,
}

impl Tickets {
    #[inline]
    pub fn begin(&mut self) {
        self.earlier = self.given;
    }

    /// Takes back the tickets of the present command, which must be a read.
    pub fn rewind(&mut self) {
        self.given = self.earlier;
    }

    /// Returns a new ticket's number for the client, and its id for the job.
    pub fn give(&mut self, written: usize) -> (u64, ReplyId) {
        self.given += 1;
        if written > 0 {
            self.writes.insert(self.given, written);
        }
        (self.given, TICKET_BIT | self.given)
    }

    /// The ids of the present command's tickets.
    #[inline]
    pub fn of_command(&self) -> Range<ReplyId> {
        TICKET_BIT + self.earlier + 1..TICKET_BIT + self.given + 1
    }

    /// If the id is a ticket's, returns the ticket's number and the size of its write.
    pub fn answer(&mut self, reply_id: ReplyId) -> Option<(u64, usize)> {
        let number = reply_id.checked_sub(TICKET_BIT)?;
        self.answered += 1;
        Some((number, self.writes.remove(&number).unwrap_or(0)))
    }

    pub fn open(&self) -> usize {
        (self.given - self.answered) as usize
    }
}
