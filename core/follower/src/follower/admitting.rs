//! Lets each read that is fresh enough wait for its connection's turn: at the leader, or at this thread if it is a large hit.

use std::collections::VecDeque;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::resp::Code;

use super::{Follower, is_plain_hit};
use crate::job::{Content, Read};
use crate::partitions::usage::Use;
use crate::reads::LARGE_ANSWER;
use crate::view::View;

/// Once a turn has made this many bytes of answers, large hits wait for the next.
const TURN_BYTES: usize = 1 << 20;
/// With this many reads queued in all partitions, further ones are shed, unless their connection has only a few queued.
/// With twice as many, all are.
const MAX_QUEUED: usize = 65_536;
const FEW_QUEUED: usize = 64;
/// The fullest queues are failed in 16 turns, which is well within the time between a read's deadline and its five seconds.
const FAILED_IN_A_TURN: usize = 2 * MAX_QUEUED / 16;

impl Follower {
    /// Gives the read back if it may go on at once.
    #[inline]
    pub(super) fn admit(&mut self, mut read: Read, view: &View) -> Option<Read> {
        let uplink = &mut self.uplink;
        if uplink.answer_bytes > TURN_BYTES && is_large_hit(&read, view, uplink.now) {
            self.put_off(read);
            return None;
        }
        let is_held = view.shard(read.shard).reads_held.contains(&uplink.now.steady);
        // A read that cannot be sent now would only take the room of those that can.
        let leader = uplink.source(read.shard).peer().filter(|_| read.admitted_to.is_none() && !is_held);
        let Some(leader) = leader else { return Some(read) };
        let round_trip = || view.topology.distance(view.me, leader);
        if uplink.admission.admit(&mut read, leader, round_trip) || is_plain_hit(&read, view, uplink.now) {
            return Some(read);
        }
        self.queue(read, leader, round_trip);
        None
    }

    /// The count is for this partition alone.
    pub(super) fn queued(&self) -> usize {
        self.uplink.admission.queued() + self.large_hits.len() + self.overdue.len()
    }

    /// The watermark may have fallen while a read was queued, so the read passes its gate again.
    pub(super) fn admit_queued(&mut self, view: &View, now: Now) {
        let mut last = None;
        while let Some(read) = self.uplink.admission.next(now.steady) {
            if last.replace(read.client) != Some(read.client) {
                self.uplink
                    .answer(read.client, Content::Queued(read.queued_at.map_or(0, |at| now.since(at))));
            }
            self.pass_gate(read, view);
        }
        // The large hits that were put off get some of every turn, however much else the turn has answered.
        self.uplink.answer_bytes = self.uplink.answer_bytes.min(TURN_BYTES);
        while self.uplink.answer_bytes <= TURN_BYTES
            && let Some(read) = self.large_hits.pop()
        {
            self.pass_gate(read, view);
        }
    }

    /// Takes out the queued reads whose time is up, and moves those whose shard has another source by now.
    pub(super) fn review_queued(&mut self, view: &View, now: Now) {
        let (sources, is_late) = (&self.uplink.sources, |read: &Read| read.deadline <= now.steady);
        for read in self.uplink.admission.tick(|shard| sources[usize::from(shard)].peer(), now.steady) {
            if is_late(&read) {
                self.overdue.push_back(read);
            } else {
                self.pass_gate(*read, view);
            }
        }
        self.large_hits.take_if(is_late).iter().for_each(|read| self.shed(read));
    }

    /// A pipeline's reads all run out of time together, and to fail 65,536 of them would take one turn 50 ms.
    pub(super) fn fail_some_overdue(&mut self) {
        if self.overdue.is_empty() {
            return;
        }
        for read in self.overdue.drain(..self.overdue.len().min(FAILED_IN_A_TURN)) {
            let reason = format!("the leader of shard {} is too busy; try again later", read.shard);
            read.fail(&Code::Overloaded.because(reason), &mut self.uplink);
        }
        if self.overdue.is_empty() {
            self.overdue = VecDeque::new();
        }
    }

    fn queue(&mut self, read: Read, leader: NodeId, round_trip: impl Fn() -> Millis) {
        let has_few = self.uplink.admission.queued_for(read.client, leader) < FEW_QUEUED;
        match self.has_queued(if has_few { 2 * MAX_QUEUED } else { MAX_QUEUED }) {
            true => self.shed(&read),
            false => self.uplink.admission.queue(read, leader, round_trip, self.uplink.now.steady),
        }
    }

    #[cold]
    fn put_off(&mut self, mut read: Read) {
        if self.has_queued(MAX_QUEUED) {
            return self.shed(&read);
        }
        self.uplink.admission.release(&read, None);
        read.admitted_to = None;
        self.large_hits.push(read);
    }

    fn has_queued(&self, count: usize) -> bool {
        self.queued() + self.uplink.usage.others(Use::Queued) >= count
    }
}

#[cold]
fn is_large_hit(read: &Read, view: &View, now: Now) -> bool {
    let is_large = |state: &[u8]| state.len() * read.parts.len() > LARGE_ANSWER;
    view.cache.peek(read.shard, read.key).is_some_and(is_large) && is_plain_hit(read, view, now)
}
