//! Lets the parts of a connection's reads onto the links a few at a time.
//!
//! A follower replies to a link's commands in order, so each of them delays the commands of all other connections. A part stops
//! counting once it has a ticket: a slow shard must not hold up the items of the others. A deep pipeline that this would make late moves
//! to its private link, where it delays nobody. It leaves a follower that sits on a read which another then answers.
//!
//! A follower gives tickets for large hits too, and their answers would fill the link. So the parts that have tickets are limited by the
//! size that their answers are [expected](Expected) to have.
//!
//! Reads take their turns in the order of their replies, and each only while it has [room](super::room).

use std::collections::VecDeque;

use liana_model::Millis;

use super::Connection;
use super::queue::State;
use super::read::{Part, Read};
use super::reads::{read_of, unanswered};
use crate::upstream::{Tried, Upstream, Waiter};

/// The limits on the [weight](super::read::Read::weight) in flight.
const INITIAL_LIMIT: usize = 64;
const MAX_LIMIT: usize = 256;
/// The limit falls to as many items as would fit in this, if all were as large as a recent one.
const ANSWER_BYTES: usize = 8 << 20;
const MAX_PACED_WAIT: Millis = 250;
/// Larger answers take longer to copy than to wait for, and would fill the memory if they were not paced.
const SMALL_ITEM_BYTES: usize = 1 << 10;
/// Until an answer has come, an item is taken to be this large.
const UNKNOWN_ITEM_BYTES: usize = 8 << 10;
/// A ticket for a smaller answer counts for nothing.
const SMALL_PART_BYTES: usize = 256 << 10;
/// Each large ticket that is overdue divides the expected size by this. So one that is merely slow lets only a few more parts go.
const OVERDUE_DIVISOR: usize = 4;
/// As many as a typical round has.
const PREFETCHED_PARTS: usize = 8;

pub struct Pacing {
    /// The numbers of the reads that may have parts left to send, or a round to begin, in order.
    pub backlog: VecDeque<u64>,
    in_flight: usize,
    limit: usize,
    pub is_outrun: bool,
    /// The followers that the rest of a deep pipeline avoids. Each window of its reads would wait there for a second.
    pub shunned: Tried,
    /// A moving average of the size of an item's answer.
    item_bytes: usize,
    expected: Expected,
    /// The expected size of the answers that have tickets.
    ticket_bytes: usize,
}

/// The size of an item in the latest answer to each kind of read. An atomic plan may find far fewer items than it could, and reads
/// that cross regions may be stuck while others are answered.
struct Expected([[usize; 2]; 2]);

impl Expected {
    #[inline]
    fn item_bytes(&mut self, read: &Read) -> &mut usize {
        &mut self.0[usize::from(read.atomic.is_some())][usize::from(read.may_cross_regions)]
    }
}

impl Default for Pacing {
    fn default() -> Pacing {
        Pacing {
            backlog: VecDeque::new(),
            in_flight: 0,
            limit: INITIAL_LIMIT,
            is_outrun: false,
            shunned: Tried::new(),
            item_bytes: 0,
            expected: Expected([[UNKNOWN_ITEM_BYTES; 2]; 2]),
            ticket_bytes: 0,
        }
    }
}

impl Pacing {
    /// Whether no part counts.
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0 && self.ticket_bytes == 0
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.in_flight >= self.limit || self.ticket_bytes >= ANSWER_BYTES
    }

    /// Stops counting the part, if it still counts.
    pub fn release(&mut self, part: &mut Part) {
        self.in_flight -= std::mem::take(&mut part.weight_in_flight);
        self.ticket_bytes -= std::mem::take(&mut part.ticket_bytes);
    }

    fn note_ticket(&mut self, read: &mut Read, at: usize) {
        self.release(&mut read.parts[at]);
        let bytes = read.items_of(at) * *self.expected.item_bytes(read);
        if bytes > SMALL_PART_BYTES && !read.is_private && !read.is_unpaced {
            read.parts[at].ticket_bytes = bytes;
            self.ticket_bytes += bytes;
        }
    }

    /// The part probably waits for a slow shard, and so may those after it. They must not hold up the reads of other shards.
    pub fn note_overdue(&mut self, read: &mut Read, at: usize) {
        if read.parts[at].ticket_bytes > 0 {
            self.release(&mut read.parts[at]);
            *self.expected.item_bytes(read) /= OVERDUE_DIVISOR;
        }
    }

    #[inline]
    pub fn enqueue(&mut self, number: u64) {
        if self.backlog.back().is_none_or(|&last| last < number) {
            self.backlog.push_back(number);
        } else if let Err(at) = self.backlog.binary_search(&number) {
            self.backlog.insert(at, number);
        }
    }

    /// A follower has had no room for an answer, which was therefore large.
    pub fn note_full_link(&mut self, read: &Read) {
        (self.limit, *self.expected.item_bytes(read)) = (1, ANSWER_BYTES);
    }

    #[inline]
    pub fn note_answer(&mut self, read: &Read, at: usize, bytes: usize) {
        *self.expected.item_bytes(read) = bytes / read.items_of(at).max(1);
        self.note_size(read.items_of(at), bytes);
    }

    fn note_size(&mut self, items: usize, bytes: usize) {
        self.limit = (self.limit + 1).min(items * ANSWER_BYTES / bytes).clamp(1, MAX_LIMIT);
        self.item_bytes = (self.item_bytes * (MAX_LIMIT - 1) + bytes / items.max(1)) / MAX_LIMIT;
    }
}

impl Connection {
    /// Whether the read that is being taken, and the rest of its backlog, must go on the private link.
    pub(super) fn outruns_pacing(&mut self, upstream: &Upstream) -> bool {
        self.pacing.is_outrun |= self.intake.has_backlog()
            && !self.pacing.backlog.is_empty()
            && upstream.now >= self.intake.arrived_at + MAX_PACED_WAIT;
        let is_shunned = |link| self.pacing.shunned.contains(&(upstream.links[link].follower as u16));
        self.pacing.is_outrun
            && self.pacing.item_bytes <= SMALL_ITEM_BYTES
            && !self.private_link.is_some_and(is_shunned)
    }

    /// Sends as many parts as the limit allows, in the order of their reads.
    pub(super) fn send_backlog(&mut self, upstream: &mut Upstream) {
        while let Some(&number) = self.pacing.backlog.front() {
            let read = match self.queue.peek(number) {
                Some(State::Read(read)) => Some(read),
                _ => None,
            };
            let is_paced = self.pacing.is_full();
            if read.is_some_and(|read| read.round_ended_at.is_some()) {
                if is_paced || !self.begin_round(number, upstream) {
                    return;
                }
            } else if let Some(at) = read.and_then(Read::next_unsent_part) {
                if is_paced || !self.may_send(number) {
                    return;
                }
                let read = read_of(&mut self.queue, number);
                if at == 0 {
                    for part in read.parts.iter().take(PREFETCHED_PARTS) {
                        upstream.floors.prefetch(part.slot);
                        // These loads overlap here, and would not between the parts' commands.
                        let routes = &upstream.followers.routes;
                        std::hint::black_box((routes.owner(part.id), routes.is_hot(part.id)));
                    }
                }
                read.sent_parts = at + 1;
                read.parts[at].weight_in_flight = read.weight(at);
                self.pacing.in_flight += read.parts[at].weight_in_flight;
                self.send_first_attempt(number, at, upstream);
            } else {
                self.pacing.backlog.pop_front();
                // Tickets can empty the backlog, and no reply then wakes the connection.
                if self.pacing.backlog.is_empty() && !self.wants_input() {
                    self.port.wake();
                }
            }
        }
    }

    /// Learns that a follower will answer later.
    pub fn take_ticket(&mut self, waiter: Waiter, upstream: &mut Upstream) {
        let Some((read, at)) = unanswered(&mut self.queue, waiter) else { return };
        self.pacing.note_ticket(read, at);
        self.send_backlog(upstream);
    }
}

#[cfg(test)]
mod tests {
    use liana_protocol::resp::ReadRequest;

    use super::*;
    use crate::connection::atomic::Atomic;

    fn atomic_read(items: usize, may_cross_regions: bool) -> Read {
        let mut atomic = Box::<Atomic>::default();
        atomic.items = items;
        let mut read = Read::whole(&[b"READ"], &ReadRequest::default(), 1, atomic, false);
        read.may_cross_regions = may_cross_regions;
        read
    }

    /// Sends `FRESH` reads, each of which gets a ticket, until the pacing is full or a thousand have gone.
    fn fill_with_tickets(pacing: &mut Pacing, items: usize) -> Vec<Read> {
        let mut reads = Vec::new();
        while !pacing.is_full() && reads.len() < 1000 {
            let mut read = atomic_read(items, true);
            read.parts[0].weight_in_flight = read.weight(0);
            pacing.in_flight += read.weight(0);
            pacing.note_ticket(&mut read, 0);
            reads.push(read);
        }
        reads
    }

    #[test]
    fn tickets_count_by_the_size_of_the_answers_to_reads_of_their_kind() {
        let mut pacing = Pacing::default();
        pacing.note_answer(&atomic_read(300, true), 0, 300 << 10);
        pacing.note_answer(&atomic_read(1, false), 0, 1 << 20);
        assert_eq!(fill_with_tickets(&mut pacing, 300).len(), ANSWER_BYTES.div_ceil(300 << 10));
    }

    #[test]
    fn one_overdue_ticket_lets_a_few_more_reads_go_and_several_let_all() {
        let mut pacing = Pacing::default();
        pacing.note_answer(&atomic_read(1000, true), 0, ANSWER_BYTES + 4000);
        for expected in [1, OVERDUE_DIVISOR, 1000] {
            let mut reads = fill_with_tickets(&mut pacing, 1000);
            assert_eq!(reads.len(), expected);
            reads.iter_mut().for_each(|read| pacing.note_overdue(read, 0));
        }
    }

    #[test]
    fn only_a_connection_whose_recent_answers_are_small_may_go_unpaced() {
        let mut pacing = Pacing::default();
        (0..INITIAL_LIMIT).for_each(|_| pacing.note_size(1, 20_000));
        assert!(pacing.item_bytes > SMALL_ITEM_BYTES);
        (0..1000).for_each(|_| pacing.note_size(1, 500));
        assert!(pacing.item_bytes <= SMALL_ITEM_BYTES);
    }
}
