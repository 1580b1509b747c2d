//! Asks another shard, through its log, what its outbox cursor has seen of a shard whose voters may have gone back to old disks.
//!
//! A *probe* is a delivery of no writes, with a number that no cursor expects. The destination changes nothing, and answers as
//! it would any delivery. A primary probes the few cursors that [an inquiry](super::inquiries) has left in doubt: those of a
//! fork, of a history that it may have replaced, or without a position.
//!
//! The catalog's shard has no outbox. What the other shards know of its lost history is the link types that they have
//! stored, so after a recovery its probes ask for the highest of those.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::Role;
use liana_model::command::Command;
use liana_model::history::ShardPosition;
use liana_model::{Millis, Now, ShardId, TypeId};
use liana_protocol::peer::Health;
use liana_store::{Replica, TICK};

use super::channel::{ShardPair, delivery};
use crate::forwarding::{OutboxRequest, Router};
use crate::timeouts::OUTBOX_RESEND;

const PROBES_PER_TICK: usize = 64;
/// A destination's probes cost an entry in its log, and so packets to all of its replicas. After a cold start every leader
/// may probe, while the elections need the network. So the leaders share this many destinations in a tick.
const DESTINATIONS_PER_TICK: usize = 32;
/// A worker's share shrinks no further in a larger cluster, which has more machines to carry the packets.
const MAX_SHARES: usize = 128;

/// The probes of all of a worker's primaries.
#[derive(Default)]
pub struct Probes {
    sources: BTreeMap<ShardId, Progress>,
    /// Each destination comes before its source, so that its probes are sent together and share a log entry.
    unanswered: BTreeSet<(ShardId, ShardId)>,
    /// Where the present pass over `unanswered` goes on.
    next: (ShardId, ShardId),
    next_pass_at: Millis,
    /// The wait after the last pass. It starts short, since the first probes often find no connection yet.
    pause: Millis,
    /// Counts the passes, each of which goes through another replica.
    attempt: u16,
    /// What earlier ticks have left over of this worker's share, which may be less than one destination.
    credit: usize,
}

/// How far one primary has come.
#[derive(Clone, Copy)]
struct Progress {
    term: u64,
    restarts: u64,
    unanswered: usize,
    highest_type: TypeId,
}

impl Probes {
    pub fn tick(&mut self, router: &mut Router, now: Now) {
        self.follow_primaries(router, now);
        if now.steady < self.next_pass_at || self.unanswered.is_empty() {
            return;
        }
        let destinations = self.take_share(router);
        let mut rest = self.unanswered.range(self.next..).copied().peekable();
        let mut probes = 0;
        for _ in 0..destinations {
            let Some(&(destination, _)) = rest.peek() else { break };
            while let Some((_, source)) = rest.next_if(|key| key.0 == destination && probes < PROBES_PER_TICK)
            {
                self.send((source, destination), None, router, now);
                probes += 1;
            }
        }
        let next = rest.next();
        self.next = next.unwrap_or_default();
        if next.is_none() {
            self.pause = (2 * self.pause).clamp(2 * TICK, OUTBOX_RESEND);
            self.next_pass_at = now.steady + self.pause;
            self.attempt = self.attempt.wrapping_add(1);
        }
    }

    /// How many destinations this worker may probe on this tick.
    fn take_share(&mut self, router: &Router) -> usize {
        let leaders = router.topology.present_nodes().filter(|node| node.role == Role::Leader).count();
        let shares = leaders.clamp(1, MAX_SHARES);
        let credit = self.credit + DESTINATIONS_PER_TICK;
        self.credit = credit % shares;
        credit / shares
    }

    /// The destination has answered, and shows no loss. `highest_type` is 0 unless the catalog has asked.
    pub fn settle(&mut self, (source, destination): ShardPair, highest_type: TypeId, router: &mut Router) {
        if !self.unanswered.remove(&(destination, source)) {
            return;
        }
        let progress = self.sources.get_mut(&source).expect("every probe has its source");
        router.store.note_cursor_probed(source, destination);
        progress.unanswered -= 1;
        progress.highest_type = progress.highest_type.max(highest_type);
        if progress.unanswered == 0 {
            progress.finish(source, router);
            self.sources.remove(&source);
        }
    }

    /// Forgets the probes of a replica that is no longer the same primary.
    pub fn abandon(&mut self, source: ShardId) {
        if self.sources.remove(&source).is_some() {
            self.unanswered.retain(|&(_, other)| other != source);
        }
    }

    /// Sends a probe. If it names a `replaced` history, its number is the next, so that it moves the cursor to the present
    /// history while the source can still tell which of the two came first.
    pub fn send(&self, pair: ShardPair, replaced: Option<ShardPosition>, router: &mut Router, now: Now) {
        let (source, destination) = pair;
        let Some(replica) = router.store.replica(source) else { return };
        let settled = replica.outbox_backlog(destination).settled;
        let numbers = if replaced.is_some() { (settled, settled + 1) } else { (0, u64::MAX) };
        let command = match source == router.topology.catalog_shard() {
            true => Command::HighestType,
            false => delivery(replica, destination, numbers, Vec::new(), replaced),
        };
        let request =
            OutboxRequest { source, attempt: self.attempt, probe_round: Some(replica.probe_round()) };
        router.send_from_outbox(destination, request, command, now);
    }

    fn follow_primaries(&mut self, router: &mut Router, now: Now) {
        let term_of = |replica: &Replica| Some(replica.primary().filter(|_| replica.is_primary())?.term);
        for (source, Progress { term, restarts, .. }) in self.sources.clone() {
            let replica = router.store.replica(source).filter(|it| it.restarts_of_voters() == restarts);
            if replica.and_then(term_of) != Some(term) {
                self.abandon(source);
            }
        }
        let is_ready = |replica: &&Replica| {
            let must_probe = match replica.shard() == router.topology.catalog_shard() {
                true => replica.may_reuse_type_numbers(),
                false => replica.must_probe_cursors(),
            };
            must_probe && !replica.members().awaits_voters && replica.health(now) == Health::Current
        };
        let ready =
            router.store.replicas().filter(is_ready).filter_map(|it| Some((it.shard(), term_of(it)?)));
        let new: Vec<_> = ready.filter(|(source, _)| !self.sources.contains_key(source)).collect();
        for (source, term) in new {
            self.begin(source, term, router);
        }
    }

    fn begin(&mut self, source: ShardId, term: u64, router: &mut Router) {
        let topology = &router.topology;
        let catalog = topology.catalog_shard();
        let replica = router.store.replica(source).expect("the source has its primary here");
        let must_probe = |other| source == catalog || replica.must_probe(other);
        let destinations =
            topology.shards().filter(|&other| ![source, catalog].contains(&other) && must_probe(other));
        let before = self.unanswered.len();
        self.unanswered.extend(destinations.map(|destination| (destination, source)));
        let restarts = replica.restarts_of_voters();
        let progress =
            Progress { term, restarts, unanswered: self.unanswered.len() - before, highest_type: 0 };
        if progress.unanswered == 0 {
            return progress.finish(source, router);
        }
        self.sources.insert(source, progress);
        (self.next_pass_at, self.pause) = (0, 0);
    }
}

impl Progress {
    fn finish(self, source: ShardId, router: &mut Router) {
        if source == router.topology.catalog_shard() {
            // If this is refused or lost, the probes begin again.
            _ = router.store.propose(source, Some(self.term), None, Command::ReserveTypes(self.highest_type));
        }
    }
}
