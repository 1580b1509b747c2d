//! Delivers duties to the shards that must mirror them, and holds each write's answer until then.
//!
//! Duties are numbered, so delivering one twice, or from two nodes at once, does no harm. The shard's
//! leader delivers them; so does a deposed one, while it still has writers to answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use liana_graph::command::{Command, Outcome, Receipt};
use liana_graph::{Millis, Now, ShardId, Version};
use liana_store::disk::{DiskError, Result};
use liana_store::{Account, Ticket, Waiting};
use liana_wire::peer::Proposal;

use crate::routing::{Router, attempt_of_inverse, inverse_request, source_of_inverse};

/// How many duties may be unconfirmed, and how many bytes of them go in one proposal.
const WINDOW: u64 = 8192;
const BATCH_BYTES: usize = 256 << 10;
/// With no progress for this long, delivery starts again from the last confirmed duty.
const RESEND_AFTER: Millis = 1200;
/// By now the follower has stopped waiting.
const GIVE_UP_AFTER: Millis = 5000;

/// The shard that owes the duties, and the shard that is owed.
type Pair = (ShardId, ShardId);

#[derive(Default)]
struct Channel {
    sent: u64,
    confirmed: u64,
    progress_at: Millis,
    /// Counts the restarts. It picks the way to go, and tells a new refusal from an old one.
    attempt: u16,
    /// Refused a moment ago, so nothing is sent before the next tick.
    resting: bool,
    writers: VecDeque<(Ticket, Waiting, Millis)>,
}

#[derive(Default)]
pub struct Mirrors {
    channels: BTreeMap<Pair, Channel>,
    /// The channels that may have something to send.
    due: BTreeSet<Pair>,
}

impl Mirrors {
    pub fn hold(&mut self, shard: ShardId, ticket: Ticket, write: Waiting, now: Now) {
        self.due.insert((shard, write.to));
        self.channels.entry((shard, write.to)).or_default().writers.push_back((ticket, write, now.steady));
    }

    /// The shard's replica has been replaced, so its sequence numbers may no longer mean what they did.
    pub fn abandon(&mut self, shard: ShardId, router: &mut Router) {
        self.channels.retain(|pair, channel| {
            if pair.0 == shard {
                channel
                    .writers
                    .iter()
                    .for_each(|(ticket, ..)| router.answer(shard, *ticket, Outcome::Unknown));
            }
            pair.0 != shard
        });
    }

    pub fn tick(&mut self, beat: bool, router: &mut Router, now: Now) {
        if beat {
            self.adopt_unsettled(router);
        }
        self.channels.retain(|&pair, channel| {
            channel.expire(pair.0, router, now);
            let leads = router.store.replica(pair.0).is_some_and(|replica| replica.leads());
            let account = account(router, pair);
            // Settling can wait for the beat, when it shares an entry with the tick.
            if beat && leads && channel.confirmed > account.settled {
                let settle = Command::Settle { to: pair.1, through: channel.confirmed };
                _ = router.store.propose(pair.0, None, None, settle);
            }
            (leads && account.settled < account.issued) || !channel.writers.is_empty()
        });
        self.due.extend(self.channels.keys());
    }

    /// Must come after the store's flush.
    pub fn deliver(&mut self, router: &mut Router, now: Now) -> Result<()> {
        for (to, request, outcome) in std::mem::take(&mut router.outcomes) {
            let (pair, attempt) = ((source_of_inverse(request), to), attempt_of_inverse(request));
            let Some(channel) = self.channels.get_mut(&pair) else { continue };
            match outcome {
                Outcome::Mirrored { through, watermark, reports } => {
                    channel.confirm(pair, through, watermark, &reports, router, now);
                    self.due.insert(pair);
                }
                _ if attempt == channel.attempt => channel.restart(),
                _ => {}
            }
        }
        for pair in std::mem::take(&mut self.due) {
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

    /// Takes on the duties that an earlier leader left.
    fn adopt_unsettled(&mut self, router: &Router) {
        for replica in router.store.replicas().filter(|replica| replica.leads()) {
            for (&to, _) in replica.accounts().iter().filter(|(_, account)| account.settled < account.issued)
            {
                self.channels.entry((replica.shard(), to)).or_default();
            }
        }
    }
}

fn account(router: &Router, (shard, to): Pair) -> Account {
    router.store.replica(shard).and_then(|replica| replica.accounts().get(&to).copied()).unwrap_or_default()
}

impl Channel {
    fn send(&mut self, pair: Pair, router: &mut Router, now: Now) -> Result<()> {
        let Account { issued, settled, .. } = account(router, pair);
        self.confirmed = self.confirmed.max(settled);
        self.sent = self.sent.max(self.confirmed);
        let (first, last) = (self.sent + 1, issued.min(self.confirmed + WINDOW));
        let Some(replica) = router.store.replica(pair.0).filter(|_| first <= last) else { return Ok(()) };
        if self.sent == self.confirmed {
            self.progress_at = now.steady;
        }
        let (mut duties, mut bytes) = (Vec::new(), 0);
        while self.sent < last && bytes < BATCH_BYTES {
            self.sent += 1;
            let duty = router.store.duty(replica, pair.1, self.sent)?;
            bytes += duty.size();
            duties.push(duty);
        }
        let request = inverse_request(pair.0, self.attempt);
        let command = Command::Mirror { from: pair.0, confirmed: self.confirmed, first, duties };
        router.send_inverse(Proposal { shard: pair.1, origin: router.me, request, term: None, command }, now);
        Ok(())
    }

    fn confirm(
        &mut self,
        pair: Pair,
        through: u64,
        watermark: Version,
        reports: &[(u64, Version)],
        router: &mut Router,
        now: Now,
    ) {
        let through = through.min(account(router, pair).issued);
        if through > self.confirmed {
            (self.confirmed, self.progress_at) = (through, now.steady);
        }
        let mut unreported = Vec::new();
        for _ in 0..self.writers.partition_point(|(_, write, _)| write.duty <= through) {
            let writer = self.writers.pop_front().expect("it was counted");
            let (ticket, Waiting { receipt, duty, needs_report, .. }, _) = writer;
            let report = reports.binary_search_by_key(&duty, |report| report.0).ok().map(|at| reports[at].1);
            match if needs_report { report } else { Some(receipt.version) } {
                Some(version) => {
                    let receipt = Receipt { version, mirror: Some((pair.1, watermark)), ..receipt };
                    router.answer(pair.0, ticket, Outcome::Done(receipt));
                }
                // A duty reports only to the delivery that does it, whose answer may be coming a longer way.
                None => unreported.push(writer),
            }
        }
        unreported.into_iter().rev().for_each(|writer| self.writers.push_front(writer));
    }

    fn restart(&mut self) {
        (self.sent, self.attempt, self.resting) = (self.confirmed, self.attempt.wrapping_add(1), true);
    }

    fn expire(&mut self, shard: ShardId, router: &mut Router, now: Now) {
        if self.sent > self.confirmed && now.since(self.progress_at) > RESEND_AFTER {
            self.restart();
        }
        self.resting = false;
        // A report that was lost, or went to another leader, will never come.
        let hopeless = |(_, write, since): &(Ticket, Waiting, Millis)| {
            let quiet = write.duty <= self.confirmed && now.since(self.progress_at) > RESEND_AFTER;
            quiet || now.since(*since) > GIVE_UP_AFTER
        };
        let count = self.writers.iter().take_while(|writer| hopeless(writer)).count();
        self.writers.drain(..count).for_each(|(ticket, ..)| router.answer(shard, ticket, Outcome::Unknown));
    }
}
