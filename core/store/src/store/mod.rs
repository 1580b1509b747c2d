//! All of one worker's replicas, and what they share: one write batch, one sync, and the node's memory and bandwidth.
//!
//! Inputs only mark a replica as needing a flush. [`Store::flush`] then visits the marked replicas, so the cost of an
//! event-loop iteration does not grow with the number of idle shards.
//!
//! - [`inbound`], [`heartbeats`], [`tick`]: messages and time.
//! - [`replicas`]: opens and deletes replicas as the cluster config changes.
//! - [`mod@format`]: records a new format on the disk before anything of that format is stored.
//! - [`incarnations`]: saves which processes are fenced.
//! - [`damage`], [`operator`], [`recover`]: quarantines copies, and carries out `liana bootstrap` and `liana recover`.
//! - [`reminders`]: what followers tell a restarted replica, and the key that shows it to be true.
//! - [`synced_states`]: what lets the next process vote at once.
//! - [`outsiders`]: has the leaders confirm the cluster config after a restart.
//! - [`inquiries`], [`roll_calls`]: asks the leaders and the followers what they have seen of a shard whose voters have restarted.
//! - [`disk_space`]: refuses new data when the disks are nearly full.
//! - [`held_proposals`]: lets commands gather while their entry could not be sent anyway.
//! - [`probes`]: holds writes back until another shard's cursor has been checked.
//! - [`read_waits`]: how long the node has been waiting for its reads.
//! - [`prefetch`], [`snapshots`], [`proposal_budget`]: work for other threads, and the limits that all shards share.

mod damage;
mod damage_count;
mod disk_space;
mod disk_wait;
mod format;
mod full_disks;
pub(crate) mod heartbeats;
mod held_proposals;
mod inbound;
mod incarnations;
mod inquiries;
mod load_steps;
pub(crate) mod operator;
mod outsiders;
mod prefetch;
mod probes;
mod proposal_budget;
mod proposal_memory;
mod read_probe;
mod read_waits;
pub(crate) mod recover;
mod reminders;
mod replicas;
mod roll_calls;
pub(crate) mod snapshots;
mod synced_states;
mod tick;
pub(crate) mod unsaved_evidence;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use liana_consensus::LocalNode;
use liana_consensus::election::disk_waits::Wait;
use liana_consensus::recovery::resume::SyncedState;
use liana_engine::{CopyPrefix, DiskError, Engine, Result, WriteBatch};
use liana_log::LogMemory;
use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::command::{Command, LinkAssignment, Operation, OutboxWrite, Refusal};
use liana_model::format::Format;
use liana_model::{Key, Millis, NodeId, Now, ShardId};
use liana_protocol::peer::Connections;
use liana_state::PrefetchQueue;
use liana_state::large_entries::{LargeEntryQueue, LargeEntryTurn};
use liana_state::read::{Reader, states_from_memory};

pub use self::damage_count::DamageCount;
use self::disk_wait::DiskWait;
use self::full_disks::DiskSpace;
use self::proposal_memory::ProposalBudget;
use self::read_probe::ReadWait;
pub use self::read_probe::{NodeReadWaits, ReadProbe};
use crate::assignment::ShardSet;
use crate::event::{Event, ReplyAddress};
use crate::lock_budget::LockBudget;
use crate::replica::{Context, Replica};
use crate::settings::{Settings, StartMode};

/// Once a flush has written this many rows or bytes, the other replicas wait for the next flush. Cache misses are answered
/// between flushes, so catching up with a long log must not make one flush long.
const ROWS_PER_FLUSH: usize = 200;
const BYTES_PER_FLUSH: usize = 4 << 20;

/// One worker's replicas. The crate's documentation shows how to drive it.
///
/// After any method has returned an error, the store must be dropped, because its memory may be ahead of its disk.
pub struct Store {
    node: Arc<LocalNode>,
    settings: Settings,
    /// A random number that is new at every start of the node.
    nonce: u64,
    shards: ShardSet,
    replicas: BTreeMap<ShardId, Replica>,
    /// The nodes that share a group with this node. Connections to them are kept open even when idle, since an election
    /// has no time to connect.
    peers: BTreeSet<NodeId>,
    /// The shards whose replicas had questions for other leaders on the last tick. There are usually none, and a further pass over
    /// thousands of replicas would miss the CPU's cache at each.
    seeking_evidence: Vec<ShardId>,
    /// The replicas that have been deleted since the store's caller last asked.
    deleted: Vec<ShardId>,
    damage: DamageCount,
    disk_space: DiskSpace,
    /// How many times a replica has been opened, which makes each replica's boot nonce different.
    opened: u64,
    batch: WriteBatch,
    /// The engine is known to record this format, or a newer one.
    recorded_format: Format,
    is_seal_key_saved: bool,
    prefetches: PrefetchQueue,
    proposal_budget: ProposalBudget,
    lock_budget: LockBudget,
    holds_proposals: bool,
    /// The replicas that may have [held proposals](held_proposals).
    holding: BTreeSet<ShardId>,
    large_entry_turn: LargeEntryTurn,
    events: Vec<Event>,
    /// The replicas that the next flush must visit.
    needs_flush: BTreeSet<ShardId>,
    /// The shard that the next flush starts with, so that none is put off for ever.
    resume_at: ShardId,
    awaiting_sync: BTreeSet<ShardId>,
    /// The replicas whose [`SyncedState`] may differ from the one that was last reported.
    may_have_synced: BTreeSet<ShardId>,
    reported_states: BTreeMap<ShardId, Option<SyncedState>>,
    /// When each present connection came up.
    connected_since: BTreeMap<NodeId, Millis>,
    sending_snapshots: BTreeSet<ShardId>,
    receiving_snapshots: BTreeSet<ShardId>,
    awaiting_step_build: BTreeSet<ShardId>,
    awaiting_log_memory: BTreeSet<ShardId>,
    /// The number of the latest sync that the store has asked for.
    sync: u64,
    /// The number of the latest sync that is done, and the wait for those that are not.
    synced: u64,
    sync_wait: Wait,
    read_wait: ReadWait,
    disk_wait: DiskWait,
    /// What `sync` was on the last heartbeat tick.
    sync_at_last_heartbeat: u64,
    ticks: u64,
    /// The next flush asks the engine what it has found to be unreadable.
    checks_for_damage: bool,
    engine_is_behind: bool,
    /// The node's other workers have been told that this one is sending snapshots.
    has_chunks_in_flight: bool,
    is_reading_chunks: bool,
}

impl Store {
    /// Opens the worker's replicas, from the disk or empty. `nonce` must be random, and new at every start. If the disk
    /// holds a later cluster config than `topology`, the store uses that.
    pub fn open(
        engine: Arc<dyn Engine>,
        topology: Arc<Topology>,
        (me, shards): (NodeId, ShardSet),
        nonce: u64,
        settings: Settings,
    ) -> Result<Store> {
        let mut store = Store {
            prefetches: PrefetchQueue::new(
                settings.prefetch_bytes,
                settings.once_filter_bytes,
                shards.workers(),
            ),
            proposal_budget: ProposalBudget::new(settings.proposal_bytes, shards.workers()),
            node: Arc::new(LocalNode {
                id: me,
                topology,
                settings: settings.of_log(),
                log_memory: LogMemory::new(settings.unapplied_bytes / shards.workers()),
                is_stopping: false,
                leaders_not_ahead: BTreeSet::new(),
                excused: BTreeSet::new(),
            }),
            settings,
            nonce,
            shards,
            replicas: BTreeMap::new(),
            peers: BTreeSet::new(),
            seeking_evidence: Vec::new(),
            deleted: Vec::new(),
            damage: DamageCount::default(),
            disk_space: DiskSpace::default(),
            opened: 0,
            batch: WriteBatch::new(engine),
            recorded_format: Format::FIRST,
            is_seal_key_saved: false,
            lock_budget: LockBudget::default(),
            holds_proposals: false,
            holding: BTreeSet::new(),
            large_entry_turn: LargeEntryTurn::default(),
            events: Vec::new(),
            needs_flush: BTreeSet::new(),
            resume_at: 0,
            awaiting_sync: BTreeSet::new(),
            may_have_synced: BTreeSet::new(),
            reported_states: BTreeMap::new(),
            connected_since: BTreeMap::new(),
            sending_snapshots: BTreeSet::new(),
            receiving_snapshots: BTreeSet::new(),
            awaiting_step_build: BTreeSet::new(),
            awaiting_log_memory: BTreeSet::new(),
            sync: 0,
            synced: 0,
            sync_wait: Wait::default(),
            read_wait: ReadWait::default(),
            disk_wait: DiskWait::default(),
            sync_at_last_heartbeat: 0,
            ticks: 0,
            checks_for_damage: true,
            engine_is_behind: false,
            has_chunks_in_flight: false,
            is_reading_chunks: false,
        };
        store.restore()?;
        let saved = store.saved_incarnations()?;
        store.adopt_excuses(&saved);
        Ok(store)
    }

    /// The shards that are assigned to this store's worker, whether or not the node has replicas of them.
    pub fn shards(&self) -> &ShardSet {
        &self.shards
    }

    /// Returns `None` if the node has no replica of the shard, or if another worker has it.
    pub fn replica(&self, shard: ShardId) -> Option<&Replica> {
        self.replicas.get(&shard)
    }

    /// The store's replicas, in the order of their shards.
    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values()
    }

    /// A view for reads. If it is taken straight after a flush, it matches the replicas' watermarks and prefixes.
    pub fn reader(&self) -> Reader {
        Reader::new(self.batch.engine().snapshot())
    }

    /// Like a [`Store::reader`], but on this thread, for those items that can be read without waiting for the disk. `visit` is
    /// given an item's index and its state, which lacks all but the first links of a long list, and says whether to go on.
    pub fn states_from_memory(&self, wanted: &[(CopyPrefix, Key)], visit: impl FnMut(usize, &[u8]) -> bool) {
        states_from_memory(self.batch.engine().as_ref(), wanted, visit);
    }

    /// Reads an inverse write from the replica's outbox. `sequence` must lie in the replica's backlog for the shard
    /// `to`.
    pub fn outbox_write(&self, replica: &Replica, to: ShardId, sequence: u64) -> Result<OutboxWrite> {
        let write = self.batch.load(replica.prefix().outbox_write(to, sequence))?;
        write.ok_or_else(|| {
            DiskError::Invalid(format!("shard {} has lost a row of its outbox", replica.shard()))
        })
    }

    /// The replica's own side of a link that its outbox carries, as of the last flush.
    pub fn own_side(&self, replica: &Replica, side: &LinkAssignment) -> Result<Option<(u64, Bytes)>> {
        self.reader().other_side(replica.prefix(), side)
    }

    /// Whether the operation would define a new link type whose number may be that of a lost one. To define a type again
    /// changes nothing, and applications do so whenever they start.
    pub fn may_reuse_type_number(&self, shard: ShardId, operation: &Operation) -> bool {
        let Operation::Define { name, .. } = operation else { return false };
        self.replica(shard).filter(|replica| replica.may_reuse_type_numbers()).is_some_and(|replica| {
            let state =
                self.batch.get(replica.prefix().item(Key::CATALOG)).ok().flatten().unwrap_or_default();
            Catalog::decode(&state).find(name.as_bytes()).is_none()
        })
    }

    /// Accepts a command if this node has the shard's primary, and in `term` if that is given. The command's result
    /// comes later, as an [`Event::Decided`] if it has a reply address. A refusal means that the command has had no
    /// effect.
    pub fn propose(
        &mut self,
        shard: ShardId,
        term: Option<u64>,
        reply_to: Option<ReplyAddress>,
        mut command: Command,
    ) -> std::result::Result<(), Refusal> {
        self.check_disk_space(shard, &command)?;
        if !self.reserve_for_proposal(shard, &command) {
            return Err(Refusal::Overloaded);
        }
        let replicas_on_node = self.replicas.len() * self.shards.workers();
        let replica = self.replicas.get_mut(&shard).ok_or(Refusal::NoPrimary)?;
        let lock_memory =
            replica.admit_locks(&mut command, &self.lock_budget, replicas_on_node, &**self.batch.engine())?;
        let is_held = replica.propose(term, reply_to, command, self.holds_proposals, &self.batch);
        if lock_memory > 0 && is_held.is_ok() {
            replica.reserve_lock_memory(lock_memory, &self.lock_budget);
        }
        match is_held {
            Ok(true) => _ = self.holding.insert(shard),
            // A replica that is pacing its new ids reads the clock only in a flush.
            Ok(false) | Err(Refusal::Overloaded) => _ = self.needs_flush.insert(shard),
            Err(_) => {}
        }
        is_held.map(drop)
    }

    /// Writes the batch now, and asks for a sync. It does not wait for that sync.
    fn write_and_sync(&mut self) -> Result<()> {
        self.sync += 1;
        self.batch.write()
    }

    /// Whether the store was opened for writing, which it is unless the disk has failed.
    pub fn is_writable(&self) -> bool {
        self.settings.start != StartMode::ReadOnly
    }

    /// A number that rises whenever the engine needs a sync. Pass it to [`Store::synced`] once a sync that
    /// began after this call has finished.
    pub fn sync_wanted(&self) -> u64 {
        self.sync
    }

    /// Tells the store that the writes of this sync are durable, although the engine could not yet tell if damage took
    /// them away. That is enough for a vote. The call is optional, and [`Store::synced`] must still follow.
    pub fn logged(&mut self, sync: u64, connections: &mut Connections) {
        for shard in &self.awaiting_sync {
            if self
                .replicas
                .get_mut(shard)
                .is_some_and(|replica| replica.consensus_mut().logged(sync, connections))
            {
                self.needs_flush.insert(*shard);
                self.may_have_synced.insert(*shard);
            }
        }
    }

    /// Tells the store that the sync with this number is done. Acknowledgments and votes that waited for it are sent.
    pub fn synced(&mut self, sync: u64, connections: &mut Connections) {
        self.synced = sync;
        self.needs_flush.extend(&self.awaiting_sync);
        self.may_have_synced.extend(&self.awaiting_sync);
        self.awaiting_sync.retain(|shard| {
            self.replicas
                .get_mut(shard)
                .is_some_and(|replica| replica.consensus_mut().synced(sync, connections))
        });
    }

    /// Whether another flush would find work, with no further input.
    pub fn is_busy(&self) -> bool {
        !self.needs_flush.is_empty() || self.large_entry_turn.is_queued()
    }

    /// Makes the store take turns at large entries with the node's other workers. It must come before the first flush.
    pub fn share_large_entry_queue(&mut self, queue: LargeEntryQueue, worker: usize) {
        self.large_entry_turn = LargeEntryTurn::new(queue, worker);
    }

    /// Makes the store draw on the same memory for locks as the node's other workers. It must come before the first flush.
    pub fn share_lock_budget(&mut self, budget: LockBudget) {
        self.lock_budget = budget;
    }

    /// Whether all the work that is left waits for another worker's large entry, so that the next flush may be put off.
    pub fn awaits_turn(&self) -> bool {
        !self.needs_flush.is_empty() && self.needs_flush.is_subset(&self.large_entry_turn.waiting)
    }

    /// Whether a flush has left work that followers may be waiting for. A recovering replica does not count: it has
    /// just started, and followers will not use it until it has caught up.
    pub fn has_apply_backlog(&self) -> bool {
        self.needs_flush
            .difference(&self.large_entry_turn.waiting)
            .filter_map(|shard| self.replicas.get(shard))
            .map(Replica::consensus)
            .any(|member| !member.is_recovering() && !member.is_behind_since_resuming())
    }

    /// While the engine is behind with its writes, a flush leaves the replicas' work for later, and so gives the engine
    /// almost nothing more. Peers and followers then see the replicas fall behind, as they would if the node were slow.
    pub fn set_engine_is_behind(&mut self, is_behind: bool) {
        self.engine_is_behind = is_behind;
    }

    /// Ends an event-loop iteration: does the replicas' pending work, and writes one batch. The events describe what
    /// the engine now holds.
    pub fn flush(&mut self, connections: &mut Connections, now: Now) -> Result<Vec<Event>> {
        self.proposal_budget.end_iteration();
        if std::mem::take(&mut self.checks_for_damage) {
            self.quarantine_reported_damage()?;
        }
        if self.engine_is_behind {
            self.batch.write()?;
            return Ok(std::mem::take(&mut self.events));
        }
        self.large_entry_turn.waiting.retain(|shard| self.needs_flush.contains(shard));
        self.large_entry_turn.pass_on();
        let next_sync = self.sync + 1;
        // A replica that is still busy afterwards is marked again, and comes last.
        for _ in 0..self.needs_flush.len() {
            if self.batch.pending_keys() > ROWS_PER_FLUSH || self.batch.bytes_put() > BYTES_PER_FLUSH {
                break;
            }
            let next = self.needs_flush.range(self.resume_at..).next().or(self.needs_flush.first());
            let Some(&shard) = next else { break };
            self.needs_flush.remove(&shard);
            self.resume_at = shard + 1;
            let result = self.flush_replica(shard, next_sync, connections, now);
            self.quarantine_if_damaged(shard, result)?;
            self.quarantine_if_forked(shard)?;
        }
        if self.node.log_memory.has_room_to_load() {
            let waiting = std::mem::take(&mut self.awaiting_log_memory);
            self.needs_flush.extend(waiting.into_iter().filter(|shard| self.replicas.contains_key(shard)));
        }
        self.batch.write()?;
        Ok(std::mem::take(&mut self.events))
    }

    fn flush_replica(
        &mut self,
        shard: ShardId,
        sync: u64,
        connections: &mut Connections,
        now: Now,
    ) -> Result<()> {
        let replica = self.replicas.get_mut(&shard).expect("only an open replica needs a flush");
        let context = &mut Context { now, connections, batch: &mut self.batch, events: &mut self.events };
        self.large_entry_turn.waiting.remove(&shard);
        self.may_have_synced.insert(shard);
        let allowances = &self.disk_space.feed_allowances;
        if replica.flush(sync, &mut self.prefetches, &mut self.large_entry_turn, allowances, context)? {
            self.sync = self.sync.max(sync);
        }
        replica.report_lock_memory(&self.lock_budget);
        if !replica.is_rebuilding() {
            self.damage.note_intact(shard);
        }
        for (shards, belongs) in [
            (&mut self.awaiting_sync, replica.consensus().awaits_sync()),
            (&mut self.sending_snapshots, replica.is_transferring()),
            (&mut self.receiving_snapshots, replica.is_receiving_snapshot()),
            (&mut self.awaiting_step_build, replica.awaits_step_build()),
            (&mut self.awaiting_log_memory, replica.awaits_log_memory()),
            (&mut self.needs_flush, replica.is_busy()),
        ] {
            if belongs {
                shards.insert(shard);
            }
        }
        Ok(())
    }
}
