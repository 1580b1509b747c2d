//! A shard's writes, from their arrival to their outcome.
//!
//! A write that was sent is waited for as long as its outcome can still come: until its time is up, or a link
//! of its route breaks. Meanwhile others go by whatever route is best, as far as their [`Order`] allows.

use std::collections::{BTreeMap, VecDeque};

use liana_model::command::{Outcome, Receipt, Refusal};
use liana_model::{Millis, Now, ShardId};
use liana_protocol::resp::{Code, Error};

use super::order::Order;
use super::throttle::Throttle;
use crate::job::Pending;
use crate::outage::Outage;
use crate::partitions::shared::Standing;
use crate::source::Route;
use crate::uplink::Uplink;
use crate::view::View;

/// A write is refused rather than sent with less time than this left, since a refusal is a clear answer.
const TIME_TO_COMMIT: Millis = 1400;
/// A shard that has had no leader for this long is not about to get one, so its writes do not wait.
const LONG_OUTAGE: Millis = 4000;

pub struct Lane {
    shard: ShardId,
    queue: VecDeque<Pending>,
    /// By request, which is the order sent.
    in_flight: BTreeMap<u64, (Route, Pending)>,
    bytes_in_flight: usize,
    order: Order,
    throttle: Throttle,
    /// A write was refused a moment ago, so nothing is sent before the next tick, or a new route.
    resting: bool,
}

impl Lane {
    pub fn new(shard: ShardId) -> Lane {
        let (queue, in_flight, order, throttle) = Default::default();
        Lane { shard, queue, in_flight, bytes_in_flight: 0, order, throttle, resting: false }
    }

    pub fn writes(&self) -> impl Iterator<Item = &Pending> {
        self.queue.iter().chain(self.in_flight.values().map(|(_, write)| write)).chain(self.order.held())
    }

    pub fn is_empty(&self) -> bool {
        self.writes().next().is_none()
    }

    pub fn push(&mut self, write: Pending) {
        self.queue.push_back(write);
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// How many writes in flight have run out of time.
    pub fn overdue(&self, now: Now) -> usize {
        self.in_flight.values().filter(|(_, write)| write.deadline() <= now.steady).count()
    }

    /// Keeps at most `window` writes in flight.
    pub fn send(&mut self, window: usize, view: &View, uplink: &mut Uplink, now: Now) {
        let Some(route) = uplink.source(self.shard).route(now) else {
            let source = uplink.source(self.shard);
            if source.outage(now) > LONG_OUTAGE || source.is_lost() {
                self.queue
                    .drain(..)
                    .for_each(|write| write.fail(&no_leader(self.shard, view, uplink), uplink));
            }
            return;
        };
        let most_bytes = uplink.shared.write_window.lane_bytes(now.steady);
        while !self.resting
            && self.in_flight.len() < window
            && self.bytes_in_flight < most_bytes
            && !uplink.links.is_congested(route.via)
        {
            let Some(mut write) = self.queue.pop_front() else { break };
            // Half a write could only end in `UNKNOWN`, so it is not begun.
            let far = write.far.map(|far| (far, uplink.standing(far)));
            match far.filter(|(_, standing)| !standing.has_route) {
                Some((far, Standing { outage: Some(outage), .. })) => {
                    write.fail(&outage.error(far, view), uplink)
                }
                None if self.throttle.admits(write.client()) && self.order.depart(&write, route) => {
                    let command = write.command(view.watermark(self.shard));
                    let request = uplink.propose(self.shard, Some(route.lead.term), command);
                    write.sent_at = now.steady;
                    self.bytes_in_flight += write.size();
                    self.in_flight.insert(request, (route, write));
                }
                _ => self.order.hold(write),
            }
        }
    }

    /// Returns the write if it is committed.
    pub fn decided(
        &mut self,
        request: u64,
        outcome: Outcome,
        uplink: &mut Uplink,
    ) -> Option<(Pending, Receipt)> {
        let (_, write) = self.in_flight.remove(&request)?;
        self.order.arrive(&write);
        self.bytes_in_flight -= write.size();
        if !matches!(outcome, Outcome::Refused(_)) {
            self.fail_overtaken(&write, uplink);
        }
        match outcome {
            Outcome::Done(receipt) => return Some((write, receipt)),
            Outcome::Refused(Refusal::NoPrimary | Refusal::Overloaded | Refusal::Expired) => {
                self.resting = true;
                self.order.hold(write)
            }
            Outcome::Refused(Refusal::Costly) => {
                self.throttle.note_refusal(write.client());
                self.order.hold(write)
            }
            Outcome::Conflict(version) => {
                write.fail(&Code::Conflict.because(format!("the object's version is {version}")), uplink)
            }
            Outcome::OtherType(kind) => {
                write.fail(&Code::Conflict.because(format!("the object's type is '{kind}'")), uplink)
            }
            Outcome::Invalid(reason) => write.fail(&Code::Err.because(reason), uplink),
            Outcome::Unknown | Outcome::InversesApplied { .. } => write.give_up(uplink),
        }
        None
    }

    /// `later` may have taken effect, so to resend an earlier write to the same item would reverse their order.
    fn fail_overtaken(&mut self, later: &Pending, uplink: &mut Uplink) {
        fail::fail_point!("overtaken-write-resent", |_| ());
        for write in self.order.take_overtaken(later) {
            write.fail(&overtaken(), uplink);
        }
    }

    /// No outcome can come back by a route that is `broken`.
    pub fn lose(&mut self, broken: impl Fn(Route) -> bool, uplink: &mut Uplink) {
        self.give_up_on(|route, _| broken(route), uplink);
    }

    /// Lets the writes that were held try again.
    pub fn stir(&mut self) {
        self.resting = false;
        // With one write more than its rate, the throttle sees that the client wants more.
        let released = self.order.release(|client| self.throttle.each_tick(client).saturating_add(1));
        released.into_iter().rev().for_each(|write| self.queue.push_front(write));
    }

    pub fn tick(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        self.give_up_on(|_, write| write.deadline() <= now.steady, uplink);
        self.refuse_late(view, uplink, now);
        self.throttle.tick();
        self.stir();
    }

    /// Fails the writes that are no longer worth sending.
    fn refuse_late(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        let too_late = |write: &Pending| write.deadline() <= now.steady + TIME_TO_COMMIT;
        let mut late = self.order.take_held(too_late);
        if self.queue.iter().any(too_late) {
            // The queue can be megabytes long, so it keeps its memory.
            let mut queue = Vec::from(std::mem::take(&mut self.queue));
            late.extend(queue.extract_if(.., |write| too_late(write)));
            self.queue = queue.into();
        }
        let route = uplink.source(self.shard).route(now);
        let is_routed = route.is_some_and(|route| self.in_flight.values().all(|(taken, _)| *taken == route));
        for write in late {
            let error = if is_routed { too_busy(self.shard) } else { no_leader(self.shard, view, uplink) };
            write.fail(&error, uplink);
        }
    }

    fn give_up_on(&mut self, is_lost: impl Fn(Route, &Pending) -> bool, uplink: &mut Uplink) {
        let lost = self.in_flight.iter().filter(|(_, (route, write))| is_lost(*route, write));
        for request in lost.map(|(&request, _)| request).collect::<Vec<_>>() {
            self.decided(request, Outcome::Unknown, uplink);
        }
    }
}

fn overtaken() -> Error {
    Code::Unavailable.because("the write was refused, and a later write to the same item has gone ahead")
}

fn too_busy(shard: ShardId) -> Error {
    Code::Overloaded.because(format!("shard {shard} has more writes than it can take; try again later"))
}

fn no_leader(shard: ShardId, view: &View, uplink: &Uplink) -> Error {
    Outage::of(uplink.source(shard), uplink.now).error(shard, view)
}
