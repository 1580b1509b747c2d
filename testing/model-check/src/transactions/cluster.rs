//! The shards' environment: the clients, the outboxes, the timers and the faults.

use std::collections::VecDeque;

use stateright::{Model, Property};

use super::graph::Graph;
use super::locks::{Attempt, Locks, Parked, Piece};
use super::program::{BlockId, IDS, Id, MAX_BLOCKS, Pair, SHARDS, ShardId, shard_of};
use super::reads::{self, View};
use super::scenarios::{Faults, Scenario, Strain};
use super::serial::Record;
use super::shard::{Command, Entry, Shard};
use super::{
    AT_MOST_ONCE, EVERY_PIECE_VOTES, NOTHING_STUCK, OLDEST_IS_DECIDED, OWN_WRITES_SHOW, READS_ARE_ANSWERED,
    Rule, SERIALIZABLE, WHOLE_BLOCKS,
};

const MAX_ATTEMPTS: u8 = 2;

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    /// Each shard reads and writes only its own ids.
    pub graph: Graph,
    /// By number.
    pub shards: [Shard; SHARDS],
    /// By source, and then by destination.
    pub outboxes: [[VecDeque<Command>; SHARDS]; SHARDS],
    /// What the clients have seen.
    pub record: Record,
    attempts: [u8; MAX_BLOCKS],
    /// For each link of a purged list, the highest version that a delete has named.
    purge_deletes: [[Option<u8>; IDS]; IDS],
    has_had_fault: bool,
    /// Some shard has been recovered.
    pub has_had_loss: bool,
    /// By source, and then by destination: the next delivery is the first since the source's recovery.
    pub has_new_history: [[bool; SHARDS]; SHARDS],
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A block reaches its opener, perhaps again.
    Send(BlockId),
    /// The first shard's next row is applied on the second. The row is here for the trace.
    Deliver(ShardId, ShardId, Command),
    /// A shard learns that the inverses for which a limit waits have been applied.
    Confirm(ShardId),
    /// The purge of the first id finds its old link to the second.
    Purge(Id, Id),
    /// A decider has waited too long.
    TimeOut(Attempt),
    /// It drops the row of an aborted attempt.
    Forget(Attempt),
    /// A shard has held a lock for too long.
    Ask(ShardId, Attempt),
    /// A piece on the first shard, of the writes that the second orders, has waited too long.
    GiveUp(ShardId, Attempt, ShardId),
    /// A shard logs an entry for the waiters that it has left.
    Serve(ShardId),
    /// A shard is recovered from a copy that lacks its locks, its decisions and its outbox. The flag says whether the other
    /// shards still have the rows that asked for those locks, and so deliver them again.
    Lose(ShardId, bool),
}

impl Cluster {
    /// A shard's locks.
    pub fn locks<'a>(&'a self, scenario: &'a Scenario, shard: ShardId) -> Locks<'a> {
        Locks { scenario, shard, queue: &self.shards[shard].queue }
    }

    /// Whether a piece has its locks, has yet to vote, and limits no list whose inverses are still on their way.
    pub fn can_vote(&self, scenario: &Scenario, shard: ShardId, piece: Piece) -> bool {
        let is_unconfirmed = |list: Id| {
            let is_of_list = |row: &Command| matches!(row, Command::Inverse { work, .. } if work.pair(scenario).is_some_and(|it| it.0 == list));
            scenario.has(Rule::LimitsAwaitInverses) && self.outboxes[shard].iter().flatten().any(is_of_list)
        };
        piece.hold.is_some_and(|hold| !hold.has_voted)
            && !piece.limited_lists(scenario, shard).any(is_unconfirmed)
    }

    /// The delete that a purge would send now, unless it has sent the same one.
    fn purge_delete(&self, scenario: &Scenario, id: Id, other: Id) -> Option<(Pair, u8)> {
        let shard = &self.shards[shard_of(id)];
        self.graph.lists[id][other].filter(|_| shard.link_versions[id][other] < shard.purged_at[id])?;
        let pair = scenario.pair_of(id, other);
        let is_ordered_here = shard_of(pair.0) == shard_of(id);
        let newest = if is_ordered_here { shard.purged_at[id] - 1 } else { shard.cursors[shard_of(pair.0)] };
        (self.purge_deletes[id][other] != Some(newest)).then_some((pair, newest))
    }

    fn ways_to_give_up(&self) -> impl Iterator<Item = Step> {
        self.shards.iter().enumerate().flat_map(|(here, shard)| {
            let waiting = shard.queue.pieces.iter().filter(|piece| piece.hold.is_none());
            waiting.map(move |piece| Step::GiveUp(here, piece.attempt, piece.ordered_by))
        })
    }

    fn lose(&mut self, scenario: &Scenario, lost: ShardId, is_prepared_again: bool) {
        self.outboxes[lost] = Default::default();
        self.shards[lost].decisions.clear();
        self.has_had_loss = true;
        self.has_new_history[lost] = std::array::from_fn(|to| to != lost);
        for Piece { attempt, ordered_by, .. } in std::mem::take(&mut self.shards[lost].queue).pieces {
            let sender =
                if ordered_by == lost { scenario.blocks[attempt.block].opener() } else { ordered_by };
            if is_prepared_again && sender != lost {
                self.outboxes[sender][lost].push_front(Command::Prepare { attempt, ordered_by });
            }
        }
        // A holder asks again and again.
        let pieces = self.shards.iter_mut().flat_map(|shard| &mut shard.queue.pieces);
        pieces.filter_map(|piece| piece.hold.as_mut()).for_each(|hold| hold.has_asked = false);
    }

    fn histories(&self) -> [&[View]; SHARDS] {
        self.shards.each_ref().map(|shard| &shard.history[..])
    }
}

impl Scenario {
    /// The steps that happen sooner or later.
    fn due_steps(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        let unsent = (0..self.blocks.len()).filter(|&block| cluster.attempts[block] == 0);
        steps.extend(unsent.map(Step::Send));
        for (here, shard) in cluster.shards.iter().enumerate() {
            for (to, outbox) in cluster.outboxes[here].iter().enumerate() {
                let is_taken = |row: &&Command| {
                    let queue = &cluster.shards[to].queue;
                    let meets_lock = |work| cluster.locks(self, to).keeps_parked(work, queue.parked.len());
                    self.has(Rule::WritesAreParked)
                        || !matches!(row, Command::Make(work) if meets_lock(*work))
                };
                steps.extend(outbox.front().filter(is_taken).map(|&row| Step::Deliver(here, to, row)));
            }
            if shard.queue.pieces.iter().any(|&piece| cluster.can_vote(self, here, piece)) {
                steps.push(Step::Confirm(here));
            }
            if self.strain == Strain::Paced
                && self.has(Rule::PutOffWorkIsTakenUp)
                && cluster.locks(self, here).has_free_waiter()
            {
                steps.push(Step::Serve(here));
            }
        }
        if self.has_purge() {
            let links = (0..IDS).flat_map(|id| (0..IDS).map(move |other| (id, other)));
            let found = links.filter(|&(id, other)| cluster.purge_delete(self, id, other).is_some());
            steps.extend(found.map(|(id, other)| Step::Purge(id, other)));
        }
        if cluster.has_had_fault {
            self.timers(cluster, steps);
        }
        // No other wait may need this to end.
        if steps.is_empty() && self.strain == Strain::Overflowing && self.has(Rule::WaitersGiveUp) {
            steps.extend(cluster.ways_to_give_up());
        }
    }

    fn timers(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        for (here, shard) in cluster.shards.iter().enumerate() {
            for (&attempt, row) in &shard.decisions {
                steps.push(if row.is_aborted { Step::Forget(attempt) } else { Step::TimeOut(attempt) });
            }
            let silent = shard.queue.pieces.iter().filter(|piece| piece.hold.is_some_and(|it| !it.has_asked));
            steps.extend(silent.filter(|_| self.has(Rule::HoldersAsk)).map(|it| Step::Ask(here, it.attempt)));
        }
    }

    fn has_ended(&self, cluster: &Cluster) -> bool {
        let mut steps = vec![];
        self.due_steps(cluster, &mut steps);
        steps.is_empty()
    }

    /// An accepted loss gives up writes, and so all that is promised of them.
    fn has_ended_whole(&self, cluster: &Cluster) -> bool {
        self.faults != Faults::Loss && self.has_ended(cluster)
    }

    fn may_retry(&self, cluster: &Cluster, block: BlockId) -> bool {
        let sent = &self.blocks[block];
        let is_open = cluster.shards[sent.opener()].opened.contains_key(&block);
        (1..MAX_ATTEMPTS).contains(&cluster.attempts[block])
            && sent.is_isolated
            && !sent.is_of_one_pair()
            && !cluster.record.is_refused[block]
            && self.faults != Faults::Loss
            && (!is_open || self.faults == Faults::Failover)
    }
}

impl Model for Scenario {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        let shards = std::array::from_fn(|shard| Shard::new(shard, self.clocks[shard]));
        vec![Cluster { graph: self.graph.clone(), shards, ..Cluster::default() }]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        self.due_steps(cluster, steps);
        steps.extend((0..self.blocks.len()).filter(|&block| self.may_retry(cluster, block)).map(Step::Send));
        if self.faults == Faults::Failover {
            steps.extend(cluster.ways_to_give_up());
        }
        match self.faults {
            Faults::Failover if !cluster.has_had_fault => self.timers(cluster, steps),
            Faults::Loss if !cluster.has_had_fault => {
                steps.extend((0..SHARDS).flat_map(|lost| [false, true].map(|again| Step::Lose(lost, again))))
            }
            _ => {}
        }
    }

    fn next_state(&self, before: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = before.clone();
        cluster.has_had_fault |= self.faults != Faults::None
            && matches!(
                step,
                Step::TimeOut(_) | Step::Forget(_) | Step::Ask(..) | Step::GiveUp(..) | Step::Lose(..)
            );
        let decider = |attempt: Attempt| self.blocks[attempt.block].decider();
        let (from, to, command) = match step {
            Step::Send(block) => {
                cluster.record.send(block);
                cluster.attempts[block] += 1;
                let opener = self.blocks[block].opener();
                (opener, opener, Command::Open(Attempt { block, number: cluster.attempts[block] }))
            }
            Step::Deliver(from, to, _) => (from, to, cluster.outboxes[from][to].pop_front()?),
            Step::Confirm(shard) => (shard, shard, Command::Confirm),
            Step::Purge(id, other) => {
                let (pair, newest) = cluster.purge_delete(self, id, other)?;
                cluster.purge_deletes[id][other] = Some(newest);
                (shard_of(id), shard_of(pair.0), Command::Make(Parked::PurgeDelete(pair, newest)))
            }
            Step::TimeOut(attempt) => (decider(attempt), decider(attempt), Command::Cancel(attempt)),
            Step::Ask(shard, attempt) => {
                cluster.shards[shard].queue.begin_asking(attempt);
                (shard, decider(attempt), Command::Cancel(attempt))
            }
            Step::Forget(attempt) => {
                cluster.shards[decider(attempt)].decisions.remove(&attempt);
                return Some(cluster);
            }
            Step::GiveUp(shard, attempt, ordered_by) => {
                (shard, shard, Command::GiveUp { attempt, ordered_by })
            }
            Step::Serve(shard) => (shard, shard, Command::Serve),
            Step::Lose(lost, is_prepared_again) => {
                cluster.lose(self, lost, is_prepared_again);
                return Some(cluster);
            }
        };
        if from == to || matches!(step, Step::Deliver(..)) {
            Entry::apply(self, &mut cluster, from, to, command);
        } else {
            cluster.outboxes[from][to].push_back(command);
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let invariants: [Property<Self>; 8] = [
            Property::always(SERIALIZABLE, |model: &Scenario, cluster: &Cluster| {
                !model.has_ended_whole(cluster) || cluster.record.is_serializable(model, &cluster.graph)
            }),
            Property::always(NOTHING_STUCK, |model: &Scenario, cluster: &Cluster| {
                !model.has_ended(cluster) || cluster.shards.iter().all(|it| it.queue == Default::default())
            }),
            Property::always(OLDEST_IS_DECIDED, |model: &Scenario, cluster: &Cluster| {
                // Only a limit on two shards can ask for another attempt, and only if a list changes meanwhile.
                let has_limit = !model.blocks[0].limiting_shards().is_empty();
                cluster.has_had_fault
                    || has_limit
                    || model.strain == Strain::Overflowing
                    || !model.has_ended(cluster)
                    || cluster.record.is_decided(0)
            }),
            Property::always(AT_MOST_ONCE, |_, cluster: &Cluster| {
                cluster.record.commits.iter().all(|&it| it <= 1)
            }),
            Property::always(EVERY_PIECE_VOTES, |_, cluster: &Cluster| !cluster.record.lacks_vote),
            Property::always(OWN_WRITES_SHOW, |_, cluster: &Cluster| !cluster.record.shows_inverses_alone),
            Property::always(WHOLE_BLOCKS, |model: &Scenario, cluster: &Cluster| {
                !model.has_ended_whole(cluster) || !reads::has_torn_read(model, cluster.histories())
            }),
            Property::always(READS_ARE_ANSWERED, |model: &Scenario, cluster: &Cluster| {
                !model.has_ended_whole(cluster) || reads::last_states_pass(cluster.histories())
            }),
        ];
        invariants.into_iter().filter(|it| self.only.is_none_or(|name| name == it.name)).collect()
    }
}
