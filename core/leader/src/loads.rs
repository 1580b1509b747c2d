//! Ends a [bulk load](liana_model::load) whose tool has gone, so that no shard stays closed.
//!
//! The tool sends shard 0 a command every second. Once those stop, that shard's primary does what the tool would have done:
//! it abandons the load, or takes every shard through the rest of it if it is committed. The other shards ask shard 0 whether
//! the load has been abandoned. Shard 0's log orders the commit and the abandonment, so a tool that was only slow does no harm.
//!
//! A recovery may have taken the decision from shard 0. Every shard is then asked whether the load was committed.

use std::collections::BTreeMap;

use liana_model::command::{Command, Operation, Outcome, Write};
use liana_model::load::{Load, LoadCommand, LoadStatus, Phase};
use liana_model::{Millis, Now, ShardId};
use liana_store::Replica;

use crate::forwarding::{OutboxRequest, Router};
use crate::timeouts::{LOAD_POLL, LOAD_RESEND, LOAD_UNATTENDED, STAGING_UNATTENDED};

/// Each command may make every replica of its shard build tables of several megabytes.
const CONCURRENT_COMMANDS: usize = 32;

/// Watches the loads of the shards whose primaries are on this worker.
#[derive(Default)]
pub struct LoadWatchdog {
    watches: BTreeMap<ShardId, Watch>,
    last_request: u32,
}

struct Watch {
    shard: ShardId,
    number: u64,
    /// When this primary began to watch, and when its last round ended.
    since: Millis,
    rested_at: Millis,
    round: Option<Round>,
    /// The shards that have yet to finish the round.
    pending: BTreeMap<ShardId, Request>,
}

#[derive(Clone, Copy)]
enum Round {
    AskFirstShard,
    AskAll,
    Abandon,
    Ingest,
    OpenOthers,
    OpenFirstShard,
}

struct Request {
    command: LoadCommand,
    /// It tells the answers to this command from late ones to an earlier command.
    id: Option<u32>,
    attempt: u16,
    due_at: Millis,
}

impl Request {
    fn new(command: LoadCommand, attempt: u16) -> Request {
        Request { command, id: None, attempt, due_at: 0 }
    }
}

impl LoadWatchdog {
    pub fn tick(&mut self, router: &mut Router, now: Now) {
        self.watches.retain(|&shard, watch| {
            router.store.replica(shard).is_some_and(|replica| {
                let status = replica.load_status();
                status.phase.is_under_way() && replica.is_primary() && status.number == watch.number
            })
        });
        for replica in router.store.replicas() {
            let Some(number) = load_to_watch(replica) else { continue };
            let (shard, since) = (replica.shard(), now.steady);
            let new = Watch { shard, number, since, rested_at: since, round: None, pending: BTreeMap::new() };
            self.watches.entry(shard).or_insert(new).begin_if_unattended(replica, router, now);
        }
        for (from, request, outcome) in std::mem::take(&mut router.load_outcomes) {
            if let Some(watch) = self.watches.get_mut(&request.source)
                && let Some(status) = status_in(outcome, watch.number)
                && watch.pending.get(&from).is_some_and(|pending| pending.id == request.load_request())
            {
                watch.receive(from, status, router, now);
            }
        }
        for watch in self.watches.values_mut() {
            watch.send_due(&mut self.last_request, router, now);
        }
    }
}

/// `None` if the command has been refused.
fn status_in(outcome: Outcome, number: u64) -> Option<LoadStatus> {
    match outcome {
        Outcome::Done(receipt) => LoadStatus::from_reply(receipt.result, receipt.version),
        // This is the answer to a step of a check that has failed.
        Outcome::Invalid(_) => Some(LoadStatus { number, phase: Phase::Rejected, ..LoadStatus::default() }),
        _ => None,
    }
}

fn load_to_watch(replica: &Replica) -> Option<u64> {
    let status = replica.load_status();
    (status.phase.is_under_way() && replica.is_primary()).then_some(status.number)
}

impl Watch {
    fn unattended_for(&self, replica: &Replica, now: Now) -> Millis {
        now.since(self.since.max(replica.load_attended_at()))
    }

    fn begin_if_unattended(&mut self, replica: &Replica, router: &Router, now: Now) {
        let phase = replica.load_status().phase;
        let patience = match (self.shard, phase.is_closed()) {
            (0, false) => STAGING_UNATTENDED,
            (0, true) => LOAD_UNATTENDED,
            _ => LOAD_POLL,
        };
        let rest = if phase.is_closed() { LOAD_POLL } else { LOAD_UNATTENDED };
        if self.round.is_some()
            || self.unattended_for(replica, now) < patience
            || now.since(self.rested_at) < rest
        {
            return;
        }
        if self.shard > 0 {
            self.begin(Round::AskFirstShard, router);
        } else if phase.must_finish() {
            self.begin(Round::Ingest, router);
        } else if replica.is_recovered() {
            self.begin(Round::AskAll, router);
        } else {
            self.abandon(0);
        }
    }

    fn begin(&mut self, round: Round, router: &Router) {
        let end = router.topology.catalog_shard();
        let (shards, command) = match round {
            Round::AskFirstShard => (0..1, LoadCommand::Status),
            Round::AskAll => (0..end, LoadCommand::Status),
            Round::Abandon => return self.abandon(0),
            Round::Ingest => {
                tracing::warn!(load = self.number, "finishing a bulk load whose command has gone");
                (0..end, LoadCommand::Commit)
            }
            Round::OpenOthers if end > 1 => (1..end, LoadCommand::Open),
            Round::OpenOthers | Round::OpenFirstShard => (0..1, LoadCommand::Open),
        };
        self.round = Some(round);
        self.pending = shards.map(|shard| (shard, Request::new(command.clone(), 0))).collect();
    }

    fn abandon(&mut self, shard: ShardId) {
        tracing::warn!(load = self.number, shard, "abandoning a bulk load whose command has gone");
        self.round = Some(Round::Abandon);
        self.pending = [(shard, Request::new(LoadCommand::Abandon, 0))].into();
    }

    fn receive(&mut self, from: ShardId, status: LoadStatus, router: &Router, now: Now) {
        let (Some(round), Some(answered)) = (self.round, self.pending.remove(&from)) else { return };
        let phase = (status.number == self.number).then_some(status.phase);
        let is_stuck =
            |own: &Replica| own.is_closed_for_load() && self.unattended_for(own, now) >= LOAD_UNATTENDED;
        match (round, phase) {
            (Round::AskFirstShard, Some(Phase::Absent)) => return self.abandon(self.shard),
            (Round::AskFirstShard, Some(Phase::Staging))
                if router.store.replica(self.shard).is_some_and(is_stuck) =>
            {
                return self.begin(Round::AskAll, router);
            }
            (Round::AskFirstShard, None) => return self.begin(Round::AskAll, router),
            (Round::AskFirstShard, Some(Phase::Done | Phase::Incomplete)) => {
                return self.begin(Round::Ingest, router);
            }
            (Round::AskAll, Some(phase)) if phase >= Phase::Ingesting => {
                return self.begin(Round::Ingest, router);
            }
            // A later load has replaced this one on shard 0, which can therefore never commit it.
            (Round::Abandon, None) if from != self.shard && status.number > self.number => {
                return self.abandon(self.shard);
            }
            (Round::Ingest, _) => {
                let next = status.next_to_ingest(self.number);
                self.pending.extend(next.map(|command| (from, Request::new(command, answered.attempt))));
            }
            // The shard has gone back in a recovery.
            (Round::OpenOthers, Some(phase)) if phase.is_closed() => {
                return self.begin(Round::Ingest, router);
            }
            _ => {}
        }
        match round {
            _ if !self.pending.is_empty() => {}
            Round::AskAll => self.begin(Round::Abandon, router),
            Round::Ingest => self.begin(Round::OpenOthers, router),
            Round::OpenOthers => self.begin(Round::OpenFirstShard, router),
            Round::AskFirstShard | Round::Abandon | Round::OpenFirstShard => {
                (self.round, self.rested_at) = (None, now.steady)
            }
        }
    }

    fn send_due(&mut self, last_request: &mut u32, router: &mut Router, now: Now) {
        let window = self.pending.iter_mut().take(CONCURRENT_COMMANDS);
        for (&shard, request) in window.filter(|(_, request)| request.due_at <= now.steady) {
            request.attempt = request.attempt.wrapping_add(request.id.is_some().into());
            request.due_at = now.steady + LOAD_RESEND;
            *last_request = last_request.wrapping_add(1);
            let id = *request.id.get_or_insert(*last_request);
            // A question must not pass for a sign of life from the tool.
            let number = if request.command == LoadCommand::Status { 0 } else { self.number };
            let operation = Operation::Load(Load { shard, number, command: request.command.clone() });
            let command = Command::Write(Write { operation, once: None, expires: Millis::MAX });
            let sent = OutboxRequest::of_load(self.shard, request.attempt, id);
            request.id = sent.load_request();
            router.send_from_outbox(shard, sent, command, now);
        }
    }
}
