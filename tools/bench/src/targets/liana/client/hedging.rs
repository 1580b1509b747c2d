//! Applies the hedging policy to the client's connections.

use std::time::Instant;

use liana_client::hedging::{Progress, TICK};

use super::{LianaClient, ReadState};
use crate::targets::liana::protocol;
use crate::targets::liana::rounds::Part;
use crate::targets::{Failure, ReadReply, Replies};

impl LianaClient<'_> {
    /// Gives the monitor its tick if one is due, and follows its advice.
    pub(super) fn watch_followers(&mut self) {
        let now = Instant::now();
        let Some(hedger) = &mut self.read_state.hedger else { return };
        if now < hedger.next_tick {
            return;
        }
        hedger.next_tick = now + TICK;
        hedger.monitor.tick(|follower| {
            let mut progress = Progress { overloaded: hedger.overloaded[follower], ..Progress::default() };
            for connection in self.pool.all[follower..self.readers].iter().step_by(self.followers) {
                progress.sent += connection.sent;
                progress.replied += connection.replied();
                progress.is_awaited |= connection.awaited().next().is_some();
            }
            progress
        });
        let advice: Vec<_> = (0..self.followers).map(|follower| hedger.monitor.advice(follower)).collect();
        for (follower, advice) in advice.into_iter().enumerate() {
            if advice.hedge {
                self.hedge_reads_at(follower);
            }
            if advice.ping
                && let Some(connection) =
                    self.readers_of(follower).find(|&connection| self.pool.all[connection].is_up())
            {
                self.pool.all[connection].request(Part::default()).extend(protocol::PING);
            }
        }
    }

    fn hedge_reads_at(&mut self, follower: usize) {
        let waiting: Vec<_> = self
            .readers_of(follower)
            .flat_map(|connection| self.pool.all[connection].awaited())
            .copied()
            .collect();
        for part in waiting {
            if part.is_fresh || !self.read_state.rounds.is_awaited(part) {
                continue;
            }
            let indexes = self.read_state.rounds.indexes_of_command(part);
            let second = self.reader_again(Part { indexes, ..part }, follower);
            let (Some(connection), Some(hedger)) = (second, &mut self.read_state.hedger) else { return };
            let advice = hedger.monitor.advice(connection % self.followers);
            if advice.avoid || advice.spare {
                continue;
            }
            if !hedger.budget.try_hedge(indexes.len()) {
                return;
            }
            hedger.counts.hedged += indexes.len() as u64;
            let hedge = self.read_state.rounds.assign(part.request_id, indexes);
            self.request(connection, hedge);
        }
    }
}

impl ReadState {
    /// Adds a reply to its round. A reply that a hedge has superseded is ignored, and an answer that is too old is
    /// queued to be read again.
    pub(super) fn take(
        &mut self,
        part: Part,
        reply: Result<ReadReply, Failure>,
        follower: usize,
        replies: &mut impl Replies,
    ) {
        if let (Some(hedger), Err(Failure::Refused(message))) = (&mut self.hedger, &reply)
            && message.starts_with(b"OVERLOADED")
        {
            hedger.overloaded[follower] += 1;
        }
        if !self.rounds.is_awaited(part) {
            return;
        }
        if let (Some(hedger), Some(routes), Ok(reply)) = (&mut self.hedger, &self.routes, &reply)
            && let Err(older) =
                hedger.admit(self.rounds.round(part), part, reply.answers, follower as u64, routes)
        {
            let indexes = self.rounds.indexes_of_command(part);
            let is_fresh = hedger.note_discard(self.rounds.round(part), indexes);
            let again = Part { is_fresh, ..self.rounds.assign(part.request_id, indexes) };
            return self.to_repeat.push((again, older.follower as usize));
        }
        self.rounds.add(part, reply, replies);
    }
}
