//! Keeps a connection's blocks and purges in order with its other writes.
//!
//! Two *plain* writes, which are single and in no chain, go to the same shard if they name the same object or link. That
//! shard's [queue](crate::writes) keeps their order. A block goes by way of its coordinator instead, so it could overtake an
//! earlier write, or be overtaken by a later one.
//!
//! Writes that enter the same log cannot, because that log and its outbox keep their order. So dependent writes are
//! [sent along one path](mod@reroute), as a [`Chain`]. A pipeline then takes a few round trips, and not a few for each write. Blocks that
//! have conditions on different shards can form a [line](mod@line).
//!
//! One rule keeps the order. **A write is *held* until each of its [predecessors](queues) has been answered, or has started in
//! the write's own chain.** Plain writes count as one chain. The [choice of chains](plan) affects only how long writes wait.
//! A retry of a block that is known to be made changes nothing, so it is not held. It is in no chain, so nothing passes with it.
//!
//! Nothing else waits, since a client library shares one connection among many users. Liana's own clients order each session's
//! writes themselves, and send `CLIENT UNORDERED`, after which no write comes here.

mod line;
mod pace;
mod plan;
mod queues;
mod reroute;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use liana_model::access::{Access, SingleAccess, Subject, Target};
use liana_model::command::Operation;
use liana_model::{Id, Millis};
use smallvec::SmallVec;

use self::pace::Pace;
use self::queues::{Places, Predecessor, Queues};
pub(super) use self::reroute::Cluster;
use crate::charges::Charge;
use crate::job::{Chain, OrderGroup, Path, ReplyId, WriteJob};

/// A connection's unanswered writes.
#[derive(Default)]
pub(super) struct BlockOrder {
    writes: BTreeMap<ReplyId, UnansweredWrite>,
    queues: Queues,
    /// The held writes that have a chain.
    held: BTreeSet<(OrderGroup, ReplyId)>,
    /// A write, and a held one that must be looked at again when the first starts, changes its chain or is answered.
    waiters: BTreeSet<(ReplyId, ReplyId)>,
    last_chain_id: u64,
    pace: Pace,
    /// See [`SessionConfig::forms_no_lines`](crate::SessionConfig::forms_no_lines).
    forms_no_lines: bool,
}

/// A write that has been held, and may now go to its partition.
pub(super) struct Released {
    pub job: WriteJob,
    pub round_trips: Millis,
    /// With less than this left before its deadline, the write would probably end in `UNKNOWN`.
    pub time_needed: Millis,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteKind {
    Single,
    Block,
    Purge,
}

impl WriteKind {
    fn of(operation: &Operation) -> WriteKind {
        match operation.access() {
            Access::Block(_) => WriteKind::Block,
            Access::Single(write) if matches!(write.target, Target::Purge(_)) => WriteKind::Purge,
            Access::Single(_) => WriteKind::Single,
        }
    }
}

struct UnansweredWrite {
    places: Places,
    /// A block has none if it may yet be sent to other shards, or takes locks.
    chain: Option<Chain>,
    /// `None` once the write has started.
    held: Option<Box<Held>>,
    /// When the write has started, plus its round trips.
    due_at: Millis,
    object_bytes: ObjectBytes,
}

/// The most that each object is expected to hold after a write. One that may keep data that has not been seen is left out.
type ObjectBytes = SmallVec<[(Id, usize); 1]>;

impl UnansweredWrite {
    /// A block may write an object more than once.
    fn bytes_of(&self, object: Id) -> Option<usize> {
        self.object_bytes.iter().filter(|&&(id, _)| id == object).map(|&(_, bytes)| bytes).max()
    }

    fn is_plain(&self) -> bool {
        self.places.kind == WriteKind::Single && self.chain.is_none()
    }
}

struct Held {
    /// `None` while the block's own coordinator is being asked to delegate it.
    job: Option<WriteJob>,
    /// Counts the job while it is held. Afterwards its partition counts it.
    _charge: Charge,
}

/// The held writes to look at, each with whether its chain must be chosen again.
type Candidates = BTreeMap<ReplyId, bool>;

impl BlockOrder {
    pub fn new(forms_no_lines: bool) -> BlockOrder {
        BlockOrder { forms_no_lines, ..BlockOrder::default() }
    }

    /// About how much memory this takes, without the held jobs.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.queues.bytes()
    }

    /// Returns the job if it may go to its partition now. Otherwise it is held, and released later.
    pub fn admit(&mut self, mut job: WriteJob, cluster: &Cluster) -> Option<WriteJob> {
        let reply_id = job.reply_id;
        let places = self.queues.insert(job.group, reply_id, &job.request.operation, cluster.topology);
        let earlier = self.queues.predecessors(&places);
        let object_bytes = self.object_bytes(job.request.operation.access(), &earlier);
        if earlier.is_empty() {
            job.chain = self.own_chain(&job, places.kind, cluster);
            let due_at = cluster.now + job.round_trips(cluster.topology, cluster.shared.me);
            self.writes.insert(
                reply_id,
                UnansweredWrite { places, chain: job.chain.clone(), held: None, due_at, object_bytes },
            );
            return Some(job);
        }
        self.writes
            .insert(reply_id, UnansweredWrite { places, chain: None, held: None, due_at: 0, object_bytes });
        self.resume(job, cluster).pop().map(|released| released.job)
    }

    /// A merge adds to the earlier data, and any other conditional write may leave it there.
    fn object_bytes(&self, access: Access, earlier: &[Predecessor]) -> ObjectBytes {
        let is_conditional = access.writes().any(|write| write.is_conditional);
        let kept_bytes = |id| match (access, earlier) {
            _ if !is_conditional => Some(0),
            (Access::Single(_), [last]) => self.writes[&last.reply_id].bytes_of(id),
            _ => None,
        };
        let after = |write: SingleAccess| {
            write.target.subjects().find_map(|subject| match subject {
                Subject::Object(id) => Some((id, kept_bytes(id)? + write.cost.bytes)),
                Subject::Link(..) | Subject::Lists(_) => None,
            })
        };
        access.writes().filter_map(after).collect()
    }

    /// Takes back a write that has not been made: a block that has learnt of its delegate, or a write of a dissolved chain.
    pub fn resume(&mut self, job: WriteJob, cluster: &Cluster) -> Vec<Released> {
        let reply_id = job.reply_id;
        let _charge = cluster.shared.held_writes.add(job.request.operation.footprint());
        self.write(reply_id).held =
            Some(Box::new(Held { job: Some(WriteJob { chain: None, ..job }), _charge }));
        self.release(Candidates::from([(reply_id, true)]), cluster)
    }

    /// Forgets a write that its shard has decided. Returns the jobs that may now start, in their order.
    pub fn finish(&mut self, reply_id: ReplyId, cluster: &Cluster) -> Vec<Released> {
        if self.is_awaited(reply_id) {
            self.pace.note_turn(self.writes[&reply_id].due_at, cluster.now);
        }
        self.cancel(reply_id, cluster)
    }

    /// The same, for a write that was refused or has timed out, and so shows nothing of how long writes take.
    pub fn cancel(&mut self, reply_id: ReplyId, cluster: &Cluster) -> Vec<Released> {
        self.forget(reply_id);
        let mut candidates = Candidates::new();
        self.wake_waiters(reply_id, false, &mut candidates);
        self.release(candidates, cluster)
    }

    /// Whether the write's answer may release another. If not, [`BlockOrder::forget`] is enough.
    pub fn is_awaited(&self, reply_id: ReplyId) -> bool {
        self.first_waiter(reply_id).is_some()
    }

    fn first_waiter(&self, reply_id: ReplyId) -> Option<ReplyId> {
        self.waiters.range((reply_id, 0)..=(reply_id, ReplyId::MAX)).next().map(|&(_, waiter)| waiter)
    }

    pub fn forget(&mut self, reply_id: ReplyId) {
        if let Some(write) = self.writes.remove(&reply_id) {
            self.queues.remove(&write.places);
            self.held.remove(&(write.places.group, reply_id));
        }
    }

    /// Starts those of the writes that need no longer wait, and then those that waited only for them to start.
    fn release(&mut self, mut candidates: Candidates, cluster: &Cluster) -> Vec<Released> {
        let mut released = Vec::new();
        while let Some((reply_id, must_plan)) = candidates.pop_first() {
            let job = self.writes.get_mut(&reply_id).and_then(|write| write.held.as_mut()?.job.take());
            let Some(mut job) = job else { continue };
            let write = &self.writes[&reply_id];
            let earlier = self.queues.predecessors(&write.places);
            if must_plan || write.chain.as_ref().is_some_and(Chain::is_dissolved) {
                let chain = self.plan(&mut job, &earlier, cluster);
                match chain {
                    Some(_) => self.held.insert((job.group, reply_id)),
                    None => self.held.remove(&(job.group, reply_id)),
                };
                if self.write(reply_id).chain != chain {
                    self.write(reply_id).chain = chain;
                    self.wake_waiters(reply_id, true, &mut candidates);
                }
            }
            let round_trips = job.round_trips(cluster.topology, cluster.shared.me);
            // To ask for a delegate changes no item, so it need not wait.
            if !matches!(job.path, Path::Delegating(_)) {
                let write = &self.writes[&reply_id];
                if !job.is_made
                    && let Some(obstacle) =
                        self.last_obstacle(&earlier, write.places.kind, write.chain.as_ref())
                {
                    self.waiters.insert((obstacle, reply_id));
                    self.write(reply_id).held.as_mut().expect("the job was held").job = Some(job);
                    continue;
                }
                let write = self.write(reply_id);
                (write.held, write.due_at, job.chain) =
                    (None, cluster.now + round_trips, write.chain.clone());
                self.held.remove(&(job.group, reply_id));
                self.wake_waiters(reply_id, false, &mut candidates);
            }
            released.push(Released { job, round_trips, time_needed: self.pace.time_needed(round_trips) });
        }
        released
    }

    /// The newest predecessor for which a write would have to wait, if it were in that chain.
    fn last_obstacle(
        &self,
        earlier: &[Predecessor],
        kind: WriteKind,
        chain: Option<&Chain>,
    ) -> Option<ReplyId> {
        let is_obstacle = |predecessor: &&Predecessor| {
            let write = &self.writes[&predecessor.reply_id];
            let is_in_chain = match chain {
                Some(chain) => write.chain.as_ref() == Some(chain),
                None => kind == WriteKind::Single && write.is_plain(),
            };
            write.held.is_some() || !is_in_chain || predecessor.must_be_answered
        };
        earlier.iter().rfind(is_obstacle).map(|predecessor| predecessor.reply_id)
    }

    fn wake_waiters(&mut self, reply_id: ReplyId, must_plan: bool, candidates: &mut Candidates) {
        while let Some(waiter) = self.first_waiter(reply_id) {
            self.waiters.remove(&(reply_id, waiter));
            *candidates.entry(waiter).or_default() |= must_plan;
        }
    }

    fn write(&mut self, reply_id: ReplyId) -> &mut UnansweredWrite {
        self.writes.get_mut(&reply_id).expect("the write is unanswered")
    }
}
