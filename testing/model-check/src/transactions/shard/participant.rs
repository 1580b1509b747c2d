//! A shard's part in the commit of an isolated block: it locks, votes, judges limits, and applies.

use super::{Command, Entry, Verdict};
use crate::transactions::Rule;
use crate::transactions::locks::{Attempt, Hold, Piece};
use crate::transactions::program::{IDS, Id, ShardId, shard_of};

impl Entry<'_> {
    pub(super) fn enqueue(&mut self, attempt: Attempt, ordered_by: ShardId) {
        let pieces = &mut self.shard().queue.pieces;
        // A recovered shard may send a `Prepare` again.
        if let Err(place) =
            pieces.binary_search_by_key(&(attempt, ordered_by), |it| (it.attempt, it.ordered_by))
        {
            pieces.insert(place, Piece { attempt, ordered_by, hold: None });
        }
    }

    /// The piece will never vote. If it is the first, no other shard has heard of its attempt.
    pub(super) fn give_up(&mut self, attempt: Attempt, ordered_by: ShardId) {
        let block = &self.scenario.blocks[attempt.block];
        if !block.is_eager && (block.opener(), ordered_by) == (self.here, self.here) {
            return self.release(attempt);
        }
        self.shard().queue.pieces.retain(|piece| (piece.attempt, piece.ordered_by) != (attempt, ordered_by));
        self.tell_decider(attempt, Command::Cancel(attempt));
    }

    pub(super) fn grant_locks(&mut self) {
        for place in 0..self.shard().queue.pieces.len() {
            let piece = self.shard().queue.pieces[place];
            if piece.hold.is_none() && !self.locks().keeps_waiting(piece) && self.may_serve() {
                if self.is_refused_by_opener(piece) {
                    self.cluster.record.is_refused[piece.attempt.block] = true;
                    self.release(piece.attempt);
                    return self.grant_locks();
                }
                let writes = piece.writes(self.scenario, self.here).any(|(_, it)| !it.items().is_empty());
                let since = if writes { self.take_version() } else { 0 };
                let parked_earlier = self.shard().queue.parked.len();
                self.shard().queue.pieces[place].hold =
                    Some(Hold { since, parked_earlier, ..Hold::default() });
                self.prepare_next_pieces(piece);
                self.vote_if_ready(place);
            }
        }
    }

    /// Whether it is the opener's own piece, and its first check that fails names nothing with an inverse on another shard.
    fn is_refused_by_opener(&self, piece: Piece) -> bool {
        let block = &self.scenario.blocks[piece.attempt.block];
        let failed = self.failed_check(piece.writes(self.scenario, self.here));
        !block.is_eager
            && (block.opener(), piece.ordered_by) == (self.here, self.here)
            && failed.is_some_and(|check| check.shards().1 == self.here)
    }

    /// The opener asks only once it has its own locks, so blocks with one opener queue there and never wound each other.
    fn prepare_next_pieces(&mut self, Piece { attempt, ordered_by: holder, .. }: Piece) {
        let (block, here) = (&self.scenario.blocks[attempt.block], self.here);
        let is_chained = self.scenario.has(Rule::PrepareFollowsInverses);
        for (ordered_by, shard) in block.pieces() {
            let sender = if ordered_by != shard && is_chained { ordered_by } else { block.opener() };
            let is_asked = block.is_eager && ordered_by == shard;
            if (holder, sender) == (here, here) && (ordered_by, shard) != (here, here) && !is_asked {
                self.send(shard, Command::Prepare { attempt, ordered_by });
            }
        }
    }

    pub(super) fn prepare_ordering_shards(&mut self, attempt: Attempt) {
        for (ordered_by, shard) in self.scenario.blocks[attempt.block].pieces() {
            if ordered_by == shard && shard != self.here {
                self.send(shard, Command::Prepare { attempt, ordered_by });
            }
        }
    }

    pub(super) fn vote_where_ready(&mut self) {
        (0..self.shard().queue.pieces.len()).for_each(|place| self.vote_if_ready(place));
    }

    fn vote_if_ready(&mut self, place: usize) {
        let piece = self.shard().queue.pieces[place];
        let Some(hold) = piece.hold.filter(|_| self.cluster.can_vote(self.scenario, self.here, piece)) else {
            return;
        };
        self.shard().queue.pieces[place].hold = Some(Hold { has_voted: true, ..hold });
        let verdict = if self.failed_check(piece.writes(self.scenario, self.here)).is_some() {
            Verdict::Refuse
        } else if self.scenario.has(Rule::LimitsAreJudgedLast) {
            Verdict::Accept
        } else {
            self.verdict_on_limits(piece.attempt)
        };
        self.tell_decider(
            piece.attempt,
            Command::Vote {
                attempt: piece.attempt,
                ordered_by: piece.ordered_by,
                verdict,
                version: hold.since,
            },
        );
    }

    pub(super) fn raise_peaks(&mut self) {
        for place in 0..self.shard().queue.pieces.len() {
            let piece = self.shard().queue.pieces[place];
            let Some(mut hold) = piece.hold else { continue };
            for list in piece.limited_lists(self.scenario, self.here) {
                hold.peaks[list] = hold.peaks[list].max(self.cluster.graph.count(list));
            }
            self.shard().queue.pieces[place].hold = Some(hold);
        }
    }

    pub(super) fn wound(&mut self) {
        let locks = self.locks();
        let waiting = locks.queue.pieces.iter().filter(|piece| piece.hold.is_none());
        let wounded: Vec<_> = waiting.flat_map(|&piece| locks.wounded_by(piece)).collect();
        for attempt in wounded.into_iter().filter(|_| self.scenario.has(Rule::OlderBlocksWound)) {
            if self.cluster.shards[self.here].queue.begin_asking(attempt) {
                self.tell_decider(attempt, Command::Cancel(attempt));
            }
        }
    }

    pub(super) fn judge(&mut self, attempt: Attempt) {
        let has_locks = self.shard().queue.pieces.iter().any(|piece| piece.attempt == attempt);
        let verdict = if has_locks { self.verdict_on_limits(attempt) } else { Verdict::TryAgain };
        self.tell_decider(attempt, Command::Judgment(attempt, verdict));
    }

    /// A refusal is true now. An acceptance must have been true when the last lock was taken, which this shard cannot date.
    fn verdict_on_limits(&self, attempt: Attempt) -> Verdict {
        let graph = &self.cluster.graph;
        let pieces = self.locks().queue.pieces.iter().filter(|piece| piece.attempt == attempt);
        let mut fallen = [0; IDS];
        for hold in
            pieces.filter_map(|piece| piece.hold).filter(|_| self.scenario.has(Rule::LimitsKeepThePeak))
        {
            for (list, fall) in fallen.iter_mut().enumerate() {
                *fall = hold.peaks[list].saturating_sub(graph.count(list)).max(*fall);
            }
        }
        let passes_a_limit = |extra: [u8; IDS]| {
            let mut scratch = graph.clone();
            self.scenario.writes_of(attempt.block).any(|(name, write)| {
                let is_here = |&list: &Id| shard_of(list) == self.here;
                let passes = write
                    .limited_list()
                    .filter(is_here)
                    .is_some_and(|it| scratch.passes_limit(write, extra[it]));
                scratch.make(name, write, Some(self.here));
                passes
            })
        };
        if passes_a_limit([0; IDS]) {
            Verdict::Refuse
        } else if passes_a_limit(fallen) {
            Verdict::TryAgain
        } else {
            Verdict::Accept
        }
    }

    pub(super) fn commit_here(&mut self, from: ShardId, attempt: Attempt, needs: u8, version: u8) {
        let (scenario, here) = (self.scenario, self.here);
        if from != here {
            self.shard().cursors[from] = version;
        }
        let is_due = |piece: &mut Piece| {
            let is_whole = scenario.has(Rule::OneEntryOnEachShard);
            piece.attempt == attempt && (is_whole || piece.ordered_by == here || piece.ordered_by == from)
        };
        let pieces: Vec<_> = self.shard().queue.pieces.extract_if(.., is_due).collect();
        let is_writer =
            scenario.writes_of(attempt.block).any(|(_, it)| it.shards().0 == here && !it.items().is_empty());
        let has_own_writes = pieces.iter().any(|piece| piece.ordered_by == here && piece.hold.is_some());
        if self.cluster.has_had_loss && is_writer && !has_own_writes && !pieces.is_empty() {
            if scenario.has(Rule::InversesNeedOwnWrites) {
                return;
            }
            self.cluster.record.shows_inverses_alone = true;
        }
        let mut writes: Vec<_> = pieces.iter().flat_map(|piece| piece.writes(scenario, here)).collect();
        writes.sort_by_key(|&(name, _)| name);
        for (name, write) in writes {
            self.make(name, write, Some(needs));
        }
        let steps_left = &mut self.cluster.record.steps_left[attempt.block];
        *steps_left = steps_left.saturating_sub(pieces.len() as u8);
        let block = &scenario.blocks[attempt.block];
        // The decider's own commit takes the same way.
        let has_inverses_to_tell = pieces.iter().any(|it| it.ordered_by == here) && here != block.decider();
        for (ordered_by, other) in block.pieces() {
            if has_inverses_to_tell
                && ordered_by == here
                && other != here
                && scenario.has(Rule::CommitIsPassedOn)
            {
                let version = self.shard().version;
                self.send(other, Command::Commit { attempt, needs, version });
            }
        }
    }

    pub(super) fn release(&mut self, attempt: Attempt) {
        let shard = self.shard();
        let pieces: Vec<_> = shard.queue.pieces.extract_if(.., |piece| piece.attempt == attempt).collect();
        // A late question is answered with an abort too, which follows the commit and finds nothing.
        if !pieces.is_empty() && shard.opened.get(&attempt.block) == Some(&attempt) {
            shard.opened.remove(&attempt.block);
        }
        // The caches must hear that the items are free, although their data has not changed.
        if pieces.iter().any(|piece| piece.hold.is_some_and(|hold| hold.since != 0)) {
            self.take_version();
        }
    }

    fn tell_decider(&mut self, attempt: Attempt, command: Command) {
        self.send(self.scenario.blocks[attempt.block].decider(), command);
    }
}
