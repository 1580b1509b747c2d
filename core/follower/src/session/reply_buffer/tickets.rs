//! What stands in for holes, on a connection that takes its replies in any order.
//!
//! A ticket is a number that goes out at once, in place of a reply that must wait. The reply is pushed when it comes.

use std::collections::BTreeMap;

use crate::job::{ReplyId, TICKET_BIT};

#[derive(Default)]
pub(super) struct Tickets {
    /// How many have been given, how many of those before the present command, and how many answered.
    given: u64,
    earlier: u64,
    answered: u64,
    /// The size of the write that each is for, if it is for one.
    writes: BTreeMap<u64, usize>,
}

impl Tickets {
    #[inline]
    pub fn begin(&mut self) {
        self.earlier = self.given;
    }

    /// Takes back those of the present command, which is a read.
    pub fn rewind(&mut self) {
        self.given = self.earlier;
    }

    /// Returns its number, and its name as a hole.
    pub fn give(&mut self, written: usize) -> (u64, ReplyId) {
        self.given += 1;
        if written > 0 {
            self.writes.insert(self.given, written);
        }
        (self.given, TICKET_BIT | self.given)
    }

    /// If the hole is a ticket, returns its number and the size of its write.
    pub fn answer(&mut self, reply_id: ReplyId) -> Option<(u64, usize)> {
        let number = reply_id.checked_sub(TICKET_BIT)?;
        self.answered += 1;
        Some((number, self.writes.remove(&number).unwrap_or(0)))
    }

    pub fn open(&self) -> usize {
        (self.given - self.answered) as usize
    }
}
