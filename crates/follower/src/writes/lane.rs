//! A shard's writes, kept in the order that they came.
//!
//! All the writes in flight are on one route, which loses some but never reorders them. Before the route
//! may change, or a refused write go again, the lane *drains*: it sends nothing until every write in
//! flight has ended. A refused write that a later one to the same item has overtaken is failed instead.

use std::collections::{BTreeMap, VecDeque};

use liana_graph::command::{Outcome, Receipt, Refusal};
use liana_graph::{Millis, NodeId, Now, ShardId};
use liana_wire::client::{Code, Error};

use super::pending::Pending;
use crate::source::Route;
use crate::uplink::Uplink;
use crate::view::View;

const MAX_BYTES_IN_FLIGHT: usize = 2 << 20;
/// A write is refused rather than sent with less time than this left, since a refusal is a clear answer.
const TIME_TO_COMMIT: Millis = 1400;
/// How long a write on an abandoned route is waited for.
const STRANDED: Millis = 1200;
/// The same, on one that was working when it was left. A mirrored write may need several far round trips.
const OUTDONE: Millis = 2400;
/// A shard that has had no leader for this long is not about to get one, so its writes do not wait.
const LONG_OUTAGE: Millis = 4000;
/// How long a write may hold up the lane while the shard of its mirror has no leader.
const FAR_OUTAGE: Millis = 1000;

pub struct Lane {
    shard: ShardId,
    queue: VecDeque<Pending>,
    route: Option<Route>,
    /// By request, which is the order sent.
    in_flight: BTreeMap<u64, Pending>,
    bytes_in_flight: usize,
    /// They go back to the front of the queue once the lane has drained.
    refused: BTreeMap<u64, Pending>,
}

impl Lane {
    pub fn new(shard: ShardId) -> Lane {
        Lane {
            shard,
            queue: VecDeque::new(),
            route: None,
            in_flight: BTreeMap::new(),
            bytes_in_flight: 0,
            refused: BTreeMap::new(),
        }
    }

    pub fn writes(&self) -> impl Iterator<Item = &Pending> {
        self.queue.iter().chain(self.in_flight.values()).chain(self.refused.values())
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.in_flight.is_empty() && self.refused.is_empty()
    }

    pub fn push(&mut self, write: Pending) {
        self.queue.push_back(write);
    }

    /// How many writes in flight have run out of time.
    pub fn overdue(&self, now: Now) -> usize {
        self.in_flight.values().filter(|write| write.deadline() <= now.steady).count()
    }

    /// Keeps at most `window` writes in flight.
    pub fn send(&mut self, window: usize, view: &View, uplink: &mut Uplink, now: Now) {
        let Some(route) = uplink.source(self.shard).route(now) else {
            if uplink.source(self.shard).outage(now) > LONG_OUTAGE {
                self.queue
                    .drain(..)
                    .for_each(|write| write.fail(&no_leader(self.shard, view, uplink), uplink));
            }
            return;
        };
        if !self.refused.is_empty() || (self.route != Some(route) && !self.in_flight.is_empty()) {
            return;
        }
        self.route = Some(route);
        while self.in_flight.len() < window
            && self.bytes_in_flight < MAX_BYTES_IN_FLIGHT
            && !uplink.links.is_congested(route.via)
        {
            let Some(mut write) = self.queue.pop_front() else { break };
            // Half a write could only end in `UNKNOWN`, so it is not begun.
            match write.far.filter(|&far| uplink.source(far).route(now).is_none()) {
                Some(far) if uplink.source(far).outage(now) > FAR_OUTAGE => {
                    write.fail(&no_leader(far, view, uplink), uplink)
                }
                Some(_) => return self.queue.push_front(write),
                None => {
                    let command = write.command(view.watermark(self.shard));
                    let request = uplink.propose(self.shard, Some(route.term), command);
                    write.note_sent(uplink, now);
                    self.bytes_in_flight += write.size();
                    self.in_flight.insert(request, write);
                }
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
        let write = self.in_flight.remove(&request)?;
        self.bytes_in_flight -= write.size();
        if !matches!(outcome, Outcome::Refused(_)) {
            self.fail_overtaken(request, &write, uplink);
        }
        match outcome {
            Outcome::Done(receipt) => return Some((write, receipt)),
            Outcome::Refused(Refusal::NoLeader | Refusal::Overloaded | Refusal::Expired) => {
                _ = self.refused.insert(request, write)
            }
            Outcome::Conflict(version) => {
                write.fail(&Code::Conflict.because(format!("the object's version is {version}")), uplink)
            }
            Outcome::Invalid(reason) => write.fail(&Code::Err.because(reason), uplink),
            Outcome::Unknown | Outcome::Mirrored { .. } => write.give_up(uplink),
        }
        None
    }

    pub fn link_down(&mut self, peer: NodeId, uplink: &mut Uplink) {
        if self.route.is_some_and(|route| route.via == peer) {
            self.give_up_on(|_, _| true, uplink);
        }
    }

    pub fn tick(&mut self, view: &View, uplink: &mut Uplink, now: Now) {
        let route = uplink.source(self.shard).route(now);
        let abandoned = route.is_some() && route != self.route;
        let outdone = uplink.source(self.shard).outdone() == self.route;
        let is_lost = |write: &Pending, uplink: &Uplink| {
            let patience = if outdone && !write.is_held_up(uplink) { OUTDONE } else { STRANDED };
            write.deadline() <= now.steady || (abandoned && now.since(write.sent_at) > patience)
        };
        self.give_up_on(is_lost, uplink);
        if self.in_flight.is_empty() {
            while let Some((_, write)) = self.refused.pop_last() {
                self.queue.push_front(write);
            }
        }
        self.refuse_late(route.is_some() && !abandoned, view, uplink, now);
    }

    /// Fails the writes that are no longer worth sending. `routed` is whether the lane has a route that works.
    fn refuse_late(&mut self, routed: bool, view: &View, uplink: &mut Uplink, now: Now) {
        let too_late = |write: &Pending| write.deadline() <= now.steady + TIME_TO_COMMIT;
        let (late, refused): (BTreeMap<_, _>, _) =
            std::mem::take(&mut self.refused).into_iter().partition(|(_, write)| too_late(write));
        let (also_late, queue): (VecDeque<_>, _) = self.queue.drain(..).partition(too_late);
        (self.refused, self.queue) = (refused, queue);
        for write in late.into_values().chain(also_late) {
            let error = if routed { too_busy(self.shard) } else { no_leader(self.shard, view, uplink) };
            write.fail(&error, uplink);
        }
    }

    fn give_up_on(&mut self, lost: impl Fn(&Pending, &Uplink) -> bool, uplink: &mut Uplink) {
        let lost: Vec<_> = self
            .in_flight
            .iter()
            .filter(|(_, write)| lost(write, uplink))
            .map(|(&request, _)| request)
            .collect();
        lost.into_iter().for_each(|request| _ = self.decided(request, Outcome::Unknown, uplink));
    }

    /// A route keeps its order, so a write's refusal always comes before the outcome of a later one.
    fn fail_overtaken(&mut self, request: u64, later: &Pending, uplink: &mut Uplink) {
        let subject = later.subject();
        let earlier = self
            .refused
            .range(..request)
            .filter(|(_, write)| subject.is_some() && write.subject() == subject);
        for request in earlier.map(|(&request, _)| request).collect::<Vec<_>>() {
            let error = Code::Unavailable
                .because("the write was refused, and a later write to the same item has gone ahead");
            self.refused.remove(&request).expect("it was just listed").fail(&error, uplink);
        }
    }
}

fn too_busy(shard: ShardId) -> Error {
    Code::Overloaded.because(format!("shard {shard} has more writes than it can take; try again later"))
}

fn no_leader(shard: ShardId, view: &View, uplink: &Uplink) -> Error {
    let why = match uplink.source(shard).read_only_replica() {
        Some(node) => format!("{} cannot write to its disk", view.topology.node(node).name),
        None => "no leader can be reached".into(),
    };
    Code::Unavailable
        .because(format!("shard {shard} takes no writes now: {why}; nothing was written, so try again"))
}
