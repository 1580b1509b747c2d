//! Keeps a connection's blocks and purges in order with its other writes.
//!
//! Two single writes to the same object or link go to the same shard, whose [queue](crate::writes) keeps their order. A
//! block goes by way of its coordinator instead, so it could overtake an earlier write, or be overtaken by a later one.
//!
//! Writes that enter the same log cannot, because that log and its outbox keep their order. So a write or a block that
//! follows an unanswered block is [sent along that block's path](mod@reroute). Together they form a *chain*, which the
//! coordinator's queue keeps in order as it does the writes to one object. So a pipeline takes a few round trips, and
//! not a few for each write.
//!
//! A write that cannot join the chain of an earlier write to one of its objects or links is *held* until that write has
//! been answered. These are held:
//!
//! - a block behind single writes that are in no chain, or behind two chains;
//! - a merge, or a block with conditions, behind a chain of another shard;
//! - a single write behind a chain whose blocks have all been answered, so that a steady flow returns to its own shard.
//!
//! A purge is held like a block that names every link of its id. So it deletes the links that the connection has added
//! before it, and spares those that the connection adds after it, even in a pipeline. Purges form chains only with each
//! other, because a block's links may reach their lists long after its own entry.
//!
//! Nothing else waits, since a client library shares one connection among many users. Liana's own clients order each session's
//! writes themselves, and send `CLIENT UNORDERED`, after which no write comes here.

mod pace;
mod reroute;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use liana_model::access::{Access, Subject};
use liana_model::command::Operation;
use liana_model::{Id, Millis, ShardId};
use smallvec::SmallVec;

use self::pace::Pace;
pub(super) use self::reroute::Cluster;
use self::reroute::reroute;
use crate::charges::{Charge, Charges};
use crate::job::{Path, Placing, ReplyId, WriteJob};

/// A connection's unanswered writes, by the objects and links that they name.
///
/// Of the writes to an object or a link, those that have started come first. They are either all in one chain, or all
/// single writes in none. So a write need only be compared with the one before it.
#[derive(Default)]
pub(super) struct BlockOrder {
    writes: BTreeMap<ReplyId, UnansweredWrite>,
    /// For each subject, its writes in the order sent. Blocks and purges are in both sets.
    queues: BTreeSet<(Subject, ReplyId)>,
    block_queues: BTreeSet<(Subject, ReplyId)>,
    unanswered_purges: usize,
    pace: Pace,
}

/// A write that has been held, and may now start.
pub(super) struct Released {
    pub job: WriteJob,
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
        let is_lists = |subject| matches!(subject, Subject::Lists(_));
        match operation.access() {
            Access::Block(_) => WriteKind::Block,
            Access::Single(write) if write.target.subjects().any(is_lists) => WriteKind::Purge,
            Access::Single(_) => WriteKind::Single,
        }
    }

    /// Whether the write belongs in the subject's queue of blocks. Blocks that only follow the same purge need not wait for
    /// each other.
    fn is_block_on(self, subject: Subject) -> bool {
        match self {
            WriteKind::Single => false,
            WriteKind::Block => !matches!(subject, Subject::Lists(_)),
            WriteKind::Purge => true,
        }
    }
}

struct UnansweredWrite {
    subjects: SmallVec<[Subject; 1]>,
    kind: WriteKind,
    /// The shard whose log the write enters, if the write may be part of a chain.
    via: Option<ShardId>,
    state: State,
    /// When the write has started, plus its round trips.
    due_at: Millis,
}

enum State {
    /// The write has been sent to its partition, in this chain.
    Started(Option<ReplyId>),
    Held(Box<Held>),
}

struct Held {
    /// `None` while the block's own coordinator is being asked to delegate it.
    job: Option<WriteJob>,
    round_trips: Millis,
    /// Counts the job while it is held. Afterwards its partition counts it.
    _charge: Charge,
}

impl BlockOrder {
    /// About how much memory the queues take, without the held jobs.
    #[inline]
    pub fn bytes(&self) -> usize {
        (2 * self.queues.len() + self.block_queues.len()) * size_of::<(Subject, ReplyId)>()
    }

    /// Returns the job if it may go to its partition now. Otherwise adds it to `held`, and [`BlockOrder::finish`] returns
    /// it later.
    pub fn admit(&mut self, mut job: WriteJob, cluster: &Cluster, held: &Charges) -> Option<WriteJob> {
        let reply_id = job.reply_id;
        let kind = WriteKind::of(&job.request.operation);
        let subjects = self.subjects_with_purges(&job.request.operation);
        let wanted = self.path_to_follow(&job, kind, &subjects);
        if let Some(via) = wanted {
            reroute(&mut job, via, cluster);
        }
        let via = match job.path {
            Path::Delegating(delegate) => Some(delegate),
            _ if kind == WriteKind::Single => wanted.filter(|&via| via == job.shard),
            _ => coordinator_of(&job),
        };
        let round_trips = job.round_trips(cluster.topology, cluster.me);
        let mut write = UnansweredWrite {
            subjects,
            kind,
            via,
            state: State::Started(None),
            due_at: cluster.now + round_trips,
        };
        let is_delegating = matches!(job.path, Path::Delegating(_));
        let ready = match self.chain_for(&write, reply_id) {
            Ok(chain) if !is_delegating => {
                write.state = State::Started(chain);
                Some(WriteJob { chain, ..job })
            }
            _ => {
                let _charge = held.add(job.request.operation.footprint());
                let (ready, job) = if is_delegating { (Some(job), None) } else { (None, Some(job)) };
                write.state = State::Held(Box::new(Held { job, round_trips, _charge }));
                ready
            }
        };
        self.unanswered_purges += usize::from(kind == WriteKind::Purge);
        for &subject in &write.subjects {
            self.queues.insert((subject, reply_id));
            if kind.is_block_on(subject) {
                self.block_queues.insert((subject, reply_id));
            }
        }
        self.writes.insert(reply_id, write);
        ready
    }

    /// Takes back a block whose coordinator has answered. An earlier attempt may have fixed another shard than was proposed.
    pub fn resume(&mut self, job: WriteJob, now: Millis) -> Vec<Released> {
        let reply_id = job.reply_id;
        let Some(UnansweredWrite { via, state: State::Held(held), .. }) = self.writes.get_mut(&reply_id)
        else {
            unreachable!("a block is held while it is being delegated")
        };
        *via = coordinator_of(&job);
        held.job = Some(job);
        let released = self.release(BTreeSet::from([reply_id]), now);
        self.with_time_needed(released)
    }

    /// Forgets a write that has been answered. Returns the jobs that may now start, in their order.
    pub fn finish(&mut self, reply_id: ReplyId, now: Millis) -> Vec<Released> {
        let due_at = self.writes.get(&reply_id).map(|write| write.due_at);
        let released = self.remove(reply_id, now);
        if let Some(due_at) = due_at.filter(|_| !released.is_empty()) {
            self.pace.note_turn(now.saturating_sub(due_at));
        }
        self.with_time_needed(released)
    }

    /// The same, for a write that an outage or a timeout has ended. That is a warning for the writes that have waited for
    /// it, but says nothing of the shards of those further behind.
    pub fn give_up(&mut self, reply_id: ReplyId, now: Millis) -> Vec<Released> {
        let pace = self.pace;
        let released = self.finish(reply_id, now);
        self.pace = pace;
        released
    }

    /// The same, for a write that was never sent, and so shows nothing of how long writes take.
    pub fn cancel(&mut self, reply_id: ReplyId, now: Millis) -> Vec<Released> {
        let released = self.remove(reply_id, now);
        self.with_time_needed(released)
    }

    fn with_time_needed(&self, jobs: Vec<(WriteJob, Millis)>) -> Vec<Released> {
        let estimate = |(job, round_trips)| Released { job, time_needed: self.pace.time_needed(round_trips) };
        jobs.into_iter().map(estimate).collect()
    }

    fn remove(&mut self, reply_id: ReplyId, now: Millis) -> Vec<(WriteJob, Millis)> {
        let Some(finished) = self.writes.remove(&reply_id) else { return Vec::new() };
        self.unanswered_purges -= usize::from(finished.kind == WriteKind::Purge);
        let mut candidates = BTreeSet::new();
        for subject in finished.subjects {
            self.queues.remove(&(subject, reply_id));
            let was_block = self.block_queues.remove(&(subject, reply_id));
            let is_held = |later: &ReplyId| matches!(self.writes[later].state, State::Held(_));
            candidates.extend(later_in(&self.queues, subject, reply_id).next().filter(is_held));
            if was_block && matches!(subject, Subject::Lists(_)) {
                let is_link = |later: &ReplyId| self.writes[later].kind != WriteKind::Purge;
                candidates.extend(later_in(&self.queues, subject, reply_id).take_while(is_link));
            }
        }
        self.release(candidates, now)
    }

    /// Starts those of the writes that need no longer wait, and then those that waited only for them to start. Returns
    /// each job with its round trips.
    fn release(&mut self, mut candidates: BTreeSet<ReplyId>, now: Millis) -> Vec<(WriteJob, Millis)> {
        let mut released = Vec::new();
        while let Some(reply_id) = candidates.pop_first() {
            let write = &self.writes[&reply_id];
            if !matches!(&write.state, State::Held(held) if held.job.is_some()) {
                continue;
            }
            let verdict = self.chain_for(write, reply_id);
            let write = self.writes.get_mut(&reply_id).expect("the write has just been read");
            let chain = match verdict {
                Ok(chain) => chain,
                // Looking at the obstacle first spares a large block from being searched again at every reply.
                Err(obstacle) => {
                    write.subjects.rotate_left(obstacle);
                    continue;
                }
            };
            if let State::Held(held) = std::mem::replace(&mut write.state, State::Started(chain)) {
                write.due_at = now + held.round_trips;
                released.extend(held.job.map(|job| (WriteJob { chain, ..job }, held.round_trips)));
            }
            let next_of = |&subject: &Subject| later_in(&self.queues, subject, reply_id).next();
            candidates.extend(write.subjects.iter().filter_map(next_of));
        }
        released
    }

    /// The chain in which the write may start now, or else the index of a subject for which it must wait.
    fn chain_for(&self, write: &UnansweredWrite, reply_id: ReplyId) -> Result<Option<ReplyId>, usize> {
        let is_plain = |write: &UnansweredWrite| write.kind == WriteKind::Single && write.via.is_none();
        let is_purge = |write: &UnansweredWrite| write.kind == WriteKind::Purge;
        let mut found = None;
        for (index, &subject) in write.subjects.iter().enumerate() {
            let only_follows_purges = matches!(subject, Subject::Lists(_)) && !is_purge(write);
            let queues = if only_follows_purges { &self.block_queues } else { &self.queues };
            let Some(last) = last_before(queues, subject, reply_id) else { continue };
            let earlier = &self.writes[&last];
            let can_follow = match earlier.state {
                State::Held(_) => false,
                State::Started(None) => is_plain(earlier) && is_plain(write),
                State::Started(Some(chain)) => {
                    earlier.via == write.via
                        && is_purge(earlier) == is_purge(write)
                        && *found.get_or_insert(chain) == chain
                }
            };
            if !can_follow {
                return Err(index);
            }
        }
        Ok(write.via.map(|_| found.unwrap_or(reply_id)))
    }

    /// The shard by way of which the write would have to wait least. A held write will be answered later than one that has
    /// started, so its path counts for more.
    fn path_to_follow(&self, job: &WriteJob, kind: WriteKind, subjects: &[Subject]) -> Option<ShardId> {
        let path_on = |&subject: &Subject| {
            let last = last_before(&self.queues, subject, job.reply_id)?;
            let earlier = &self.writes[&last];
            let via = earlier.via.filter(|_| earlier.kind != WriteKind::Purge)?;
            let is_worth_it = kind == WriteKind::Block
                || via == job.shard
                || last_before(&self.block_queues, subject, job.reply_id).is_some();
            is_worth_it.then_some((matches!(earlier.state, State::Held(_)), last, via))
        };
        let items = subjects.iter().filter(|subject| !matches!(subject, Subject::Lists(_)));
        items.filter(|_| kind != WriteKind::Purge).filter_map(path_on).max().map(|(.., via)| via)
    }

    /// The operation's own subjects, and those that keep it in order with purges.
    fn subjects_with_purges(&self, operation: &Operation) -> SmallVec<[Subject; 1]> {
        fail::fail_point!("write-overtakes-block", |_| SmallVec::new());
        let mut subjects = operation.access().subjects();
        if let Some(&Subject::Lists(id)) = subjects.last() {
            // An earlier purge of the id waits for the links before it, and those after it are in its queue.
            if !self.is_being_purged(id) {
                subjects.extend(self.unanswered_links_of(id));
            }
        } else if self.unanswered_purges > 0 {
            subjects.extend(self.purged_ends_of(&subjects));
        }
        subjects
    }

    fn is_being_purged(&self, id: Id) -> bool {
        last_before(&self.block_queues, Subject::Lists(id), ReplyId::MAX).is_some()
    }

    /// The links from or to `id` that have unanswered writes. Searching here keeps an index off every other write's path.
    fn unanswered_links_of(&self, id: Id) -> BTreeSet<Subject> {
        let links = self.queues.range((Subject::Link(0, 0), 0)..=(Subject::Link(id, Id::MAX), ReplyId::MAX));
        let has_id =
            |subject: &Subject| matches!(*subject, Subject::Link(low, high) if low == id || high == id);
        links.map(|&(subject, _)| subject).filter(has_id).collect()
    }

    /// The ends of the links among `subjects` whose lists an unanswered purge is clearing.
    fn purged_ends_of(&self, subjects: &[Subject]) -> BTreeSet<Subject> {
        let ends_of = |subject: &Subject| match *subject {
            Subject::Link(low, high) => Some([low, high]),
            Subject::Object(_) | Subject::Lists(_) => None,
        };
        let ends = subjects.iter().filter_map(ends_of).flatten();
        ends.filter(|&id| self.is_being_purged(id)).map(Subject::Lists).collect()
    }
}

/// A block that may yet be sent to other shards cannot rely on its coordinator's queue for its order.
fn coordinator_of(job: &WriteJob) -> Option<ShardId> {
    (job.placing == Placing::Direct).then_some(job.shard)
}

fn last_before(queues: &BTreeSet<(Subject, ReplyId)>, subject: Subject, write: ReplyId) -> Option<ReplyId> {
    queues.range((subject, 0)..(subject, write)).next_back().map(|&(_, reply_id)| reply_id)
}

fn later_in(
    queues: &BTreeSet<(Subject, ReplyId)>,
    subject: Subject,
    write: ReplyId,
) -> impl Iterator<Item = ReplyId> {
    queues.range((subject, write + 1)..=(subject, ReplyId::MAX)).map(|&(_, reply_id)| reply_id)
}
