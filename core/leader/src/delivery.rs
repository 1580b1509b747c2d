//! Delivers the inverse writes in the replicas' outboxes, and holds each client's answer until its write has arrived.
//!
//! Inverse writes are numbered, so delivering one twice, or from two nodes at once, does no harm. The shard's primary
//! delivers them. So does a former primary, while it still has clients to answer. A channel between two shards exists
//! only while the source has a backlog for the destination.

use std::collections::VecDeque;

use liana_model::command::{Command, InverseWrite, Outcome, Receipt};
use liana_model::recovery::Loss;
use liana_model::{Map, Millis, Now, ShardId, Version};
use liana_protocol::peer::Proposal;
use liana_store::engine::{DiskError, Result};
use liana_store::{PendingInverse, Replica, ReplyAddress, Store};

use crate::routing::{Router, attempt_of_inverse, inverse_request, source_of_inverse};

/// How many inverse writes may be unconfirmed, and how many bytes of them go in one proposal.
const WINDOW: u64 = 8192;
const BATCH_BYTES: usize = 256 << 10;
/// With no progress for this long, delivery starts again after the last confirmed write.
const RESEND_AFTER: Millis = 1200;
/// By now the follower has stopped waiting.
const GIVE_UP_AFTER: Millis = 5000;

/// The source and the destination.
type Pair = (ShardId, ShardId);

#[derive(Default)]
struct Channel {
    sent: u64,
    confirmed: u64,
    progress_at: Millis,
    /// Counts the restarts. The count selects the replica to send through, and distinguishes a new refusal from an old one.
    attempt: u16,
    /// Refused a moment ago, so nothing is sent before the next tick.
    resting: bool,
    /// The last call of [`Channel::send`] left nothing that the window allowed.
    has_sent_all: bool,
    /// In the order of their sequence numbers.
    clients: VecDeque<Client>,
}

struct Client {
    ticket: ReplyAddress,
    waiting: PendingInverse,
    since: Millis,
}

#[derive(Default)]
pub struct Delivery {
    channels: Map<Pair, Channel>,
    /// The channels that may have something to send. A pair may be here twice.
    due: Vec<Pair>,
}

impl Delivery {
    pub fn hold(&mut self, shard: ShardId, ticket: ReplyAddress, waiting: PendingInverse, now: Now) {
        let pair = (shard, waiting.to);
        // With many shards, a channel usually carries one write and is then dropped.
        let new = || Channel { clients: VecDeque::with_capacity(1), ..Channel::default() };
        let channel = self.channels.entry(pair).or_insert_with(new);
        channel.clients.push_back(Client { ticket, waiting, since: now.steady });
        self.due.push(pair);
    }

    /// The shard's replica has been replaced, so its sequence numbers may no longer mean what they did.
    pub fn abandon(&mut self, shard: ShardId, router: &mut Router) {
        for (_, channel) in self.channels.extract_if(|pair, _| pair.0 == shard) {
            for client in channel.clients {
                router.answer(shard, client.ticket, Outcome::Unknown);
            }
        }
    }

    pub fn tick(&mut self, beat: bool, router: &mut Router, now: Now) {
        for (&pair, channel) in &mut self.channels {
            channel.expire(pair.0, router, now);
            if !channel.has_sent_all {
                self.due.push(pair);
            }
        }
        // Settling can wait for the beat, when it shares an entry with the tick.
        if beat {
            self.review_backlogs(&mut router.store);
        }
    }

    /// Must come after the store's flush.
    pub fn deliver(&mut self, router: &mut Router, now: Now) -> Result<()> {
        for (to, request, outcome) in std::mem::take(&mut router.outcomes) {
            let (pair, attempt) = ((source_of_inverse(request), to), attempt_of_inverse(request));
            let Some(channel) = self.channels.get_mut(&pair) else { continue };
            match outcome {
                Outcome::InversesApplied { through, watermark, versions: reports } => {
                    channel.confirm(pair, through, watermark, &reports, router, now);
                    self.due.push(pair);
                }
                _ if attempt == channel.attempt => channel.restart(),
                _ => {}
            }
        }
        self.due.sort_unstable();
        self.due.dedup();
        for pair in self.due.drain(..) {
            if let Some(channel) = self.channels.get_mut(&pair).filter(|channel| !channel.resting) {
                match channel.send(pair, router, now) {
                    // The store sets the replica aside on its next tick, and the next primary delivers these.
                    Err(DiskError::Damaged(_)) => channel.restart(),
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Settles what has been confirmed, takes on what an earlier primary left, and drops the channels that are done.
    fn review_backlogs(&mut self, store: &mut Store) {
        let (mut former, mut settlements) = (std::mem::take(&mut self.channels), Vec::new());
        self.channels.reserve(former.len());
        for replica in store.replicas().filter(|replica| replica.is_primary()) {
            for (&to, backlog) in replica.outbox_backlogs() {
                let pair = (replica.shard(), to);
                let channel = former.remove(&pair).unwrap_or_default();
                if channel.confirmed > backlog.settled {
                    settlements.push((pair.0, Command::TrimOutbox { to, through: channel.confirmed }));
                }
                if channel.sent < backlog.issued {
                    self.due.push(pair);
                }
                self.channels.insert(pair, channel);
            }
        }
        self.channels.extend(former.into_iter().filter(|(_, channel)| !channel.clients.is_empty()));
        for (shard, settle) in settlements {
            _ = store.propose(shard, None, None, settle);
        }
    }
}

impl Channel {
    fn send(&mut self, (from, to): Pair, router: &mut Router, now: Now) -> Result<()> {
        // A replica that has diverged may have applied writes that the shard's true history does not have.
        let is_sound = |replica: &&Replica| replica.loss(now) != Some(Loss::Divergence);
        let Some(replica) = router.store.replica(from).filter(is_sound) else { return Ok(()) };
        let backlog = replica.outbox_backlog(to);
        self.confirmed = self.confirmed.max(backlog.settled);
        self.sent = self.sent.max(self.confirmed);
        let (first, last) = (self.sent + 1, backlog.issued.min(self.confirmed + WINDOW));
        if self.sent == self.confirmed && first <= last {
            self.progress_at = now.steady;
        }
        let (mut writes, mut bytes) = (Vec::new(), 0);
        while self.sent < last && bytes < BATCH_BYTES {
            self.sent += 1;
            let write = self.find(&router.store, replica, to, self.sent)?;
            bytes += write.size();
            writes.push(write);
        }
        self.has_sent_all = self.sent >= last;
        if !writes.is_empty() {
            let request = inverse_request(from, self.attempt);
            let command = Command::InverseWrites { from, confirmed: self.confirmed, first, writes };
            router.send_inverse(Proposal { shard: to, origin: router.me, request, term: None, command }, now);
        }
        Ok(())
    }

    /// Only a write that no client waits for here has to be read from the outbox.
    fn find(&self, store: &Store, replica: &Replica, to: ShardId, sequence: u64) -> Result<InverseWrite> {
        match self.clients.binary_search_by_key(&sequence, |client| client.waiting.sequence) {
            Ok(at) => Ok(self.clients[at].waiting.write.clone()),
            Err(_) => store.inverse_write(replica, to, sequence),
        }
    }

    fn confirm(
        &mut self,
        (from, to): Pair,
        through: u64,
        watermark: Version,
        reports: &[(u64, Version)],
        router: &mut Router,
        now: Now,
    ) {
        let through =
            through.min(router.store.replica(from).map_or(0, |replica| replica.outbox_backlog(to).issued));
        if through > self.confirmed {
            (self.confirmed, self.progress_at) = (through, now.steady);
        }
        let mut unreported = Vec::new();
        for _ in 0..self.clients.partition_point(|client| client.waiting.sequence <= through) {
            let client = self.clients.pop_front().expect("it was counted");
            let PendingInverse { receipt, sequence, ref write, .. } = client.waiting;
            let report =
                reports.binary_search_by_key(&sequence, |report| report.0).ok().map(|at| reports[at].1);
            match if write.version_request.is_some() { report } else { Some(receipt.version) } {
                Some(version) => {
                    let receipt = Receipt { version, inverse: Some((to, watermark)), ..receipt };
                    router.answer(from, client.ticket, Outcome::Done(receipt));
                }
                // Only the delivery that applies a write gets its report, and that answer may still be coming by a slower route.
                None => unreported.push(client),
            }
        }
        unreported.into_iter().rev().for_each(|client| self.clients.push_front(client));
    }

    fn restart(&mut self) {
        (self.sent, self.attempt) = (self.confirmed, self.attempt.wrapping_add(1));
        (self.resting, self.has_sent_all) = (true, false);
    }

    fn expire(&mut self, shard: ShardId, router: &mut Router, now: Now) {
        if self.sent > self.confirmed && now.since(self.progress_at) > RESEND_AFTER {
            self.restart();
        }
        self.resting = false;
        // A report that was lost, or went to another leader, will never come.
        let is_hopeless = |client: &&Client| {
            let is_confirmed = client.waiting.sequence <= self.confirmed;
            (is_confirmed && now.since(self.progress_at) > RESEND_AFTER)
                || now.since(client.since) > GIVE_UP_AFTER
        };
        let count = self.clients.iter().take_while(is_hopeless).count();
        self.clients.drain(..count).for_each(|client| router.answer(shard, client.ticket, Outcome::Unknown));
    }
}
