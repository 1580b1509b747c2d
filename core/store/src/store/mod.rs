//! All of one worker's replicas.

mod damage;
mod heartbeats;
mod inbound;
mod operator;
mod prefetch;
mod proposal_budget;
mod replicas;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::command::{Command, InverseWrite, Refusal};
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{Connections, Health};

pub use self::damage::DamageCount;
pub use self::operator::OperatorResult;
use self::proposal_budget::ProposalBudget;
use crate::assignment::ShardSet;
use crate::engine::{DiskError, Draft, Engine, Result, Space, keys};
use crate::event::{Event, ReplyAddress};
use crate::reader::Reader;
use crate::replica::{Context, Host, Replica, TICK, fair_share};
use crate::settings::{Settings, StartMode};
use crate::state::PrefetchQueue;

/// Once a turn has written this much, the other replicas wait for the next. Misses are answered between
/// turns, so catching up with a long log must not make one turn long.
const ROWS_PER_TURN: usize = 200;
const TICKS_PER_BEAT: u64 = 3;
const BEATS_PER_IDLE_SYNC: u64 = 8;

pub struct Store {
    host: Arc<Host>,
    shards: ShardSet,
    replicas: BTreeMap<ShardId, Replica>,
    /// The nodes that share a group with this one. Links to them are kept up even when idle, since an
    /// election has no time to dial.
    peers: BTreeSet<NodeId>,
    /// The replicas deleted since the owner last asked.
    deleted: Vec<ShardId>,
    damage: DamageCount,
    /// How many times a replica has been opened.
    opened: u64,
    draft: Draft,
    prefetches: PrefetchQueue,
    proposal_budget: ProposalBudget,
    events: Vec<Event>,
    /// The replicas that the next flush must look at.
    touched: BTreeSet<ShardId>,
    /// The shard that the next flush starts with, so that none is put off for ever.
    resume_at: ShardId,
    awaiting_sync: BTreeSet<ShardId>,
    transferring: BTreeSet<ShardId>,
    receiving: BTreeSet<ShardId>,
    /// The number of the last flush that needs a sync.
    sync: u64,
    /// That number at the last beat.
    sync_at_beat: u64,
    ticks: u64,
    /// The next flush asks the engine what it has found to be unreadable.
    checks_for_damage: bool,
    engine_is_behind: bool,
    /// How many bytes of snapshots may still be sent in this tick.
    allowance: isize,
    is_reading_chunks: bool,
}

impl Store {
    /// `nonce` must be random, and new at every start. The disk may know of a later shape than `topology`.
    pub fn open(
        engine: Arc<dyn Engine>,
        topology: Arc<Topology>,
        (me, shards): (NodeId, ShardSet),
        nonce: u64,
        settings: Settings,
    ) -> Result<Store> {
        let mut store = Store {
            prefetches: PrefetchQueue::new(settings.prefetch_bytes, shards.workers()),
            proposal_budget: ProposalBudget::new(settings.proposal_bytes, shards.workers()),
            host: Arc::new(Host { me, topology, settings, nonce, stopping: false }),
            shards,
            replicas: BTreeMap::new(),
            peers: BTreeSet::new(),
            deleted: Vec::new(),
            damage: DamageCount::default(),
            opened: 0,
            draft: Draft::new(engine),
            events: Vec::new(),
            touched: BTreeSet::new(),
            resume_at: 0,
            awaiting_sync: BTreeSet::new(),
            transferring: BTreeSet::new(),
            receiving: BTreeSet::new(),
            sync: 0,
            sync_at_beat: 0,
            ticks: 0,
            checks_for_damage: true,
            engine_is_behind: false,
            allowance: 0,
            is_reading_chunks: false,
        };
        store.restore().map(|()| store)
    }

    pub fn shards(&self) -> &ShardSet {
        &self.shards
    }

    pub fn replica(&self, shard: ShardId) -> Option<&Replica> {
        self.replicas.get(&shard)
    }

    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values()
    }

    /// Matches the replicas' watermarks and areas, if it is taken straight after a flush.
    pub fn reader(&self) -> Reader {
        Reader(self.draft.engine().snapshot())
    }

    /// An inverse write that the replica has issued to the shard `to`, and not yet settled.
    pub fn inverse_write(&self, replica: &Replica, to: ShardId, sequence: u64) -> Result<InverseWrite> {
        let write = self.draft.load(replica.prefix().inverse_write(to, sequence))?;
        write
            .ok_or_else(|| DiskError::Invalid(format!("shard {} has lost an inverse write", replica.shard())))
    }

    /// Takes a command if this node leads the shard, and in `term` if that is given.
    pub fn propose(
        &mut self,
        shard: ShardId,
        term: Option<u64>,
        ticket: Option<ReplyAddress>,
        command: Command,
    ) -> std::result::Result<(), Refusal> {
        if !self.reserve_for_proposal(shard, &command) {
            return Err(Refusal::Overloaded);
        }
        self.replicas.get_mut(&shard).ok_or(Refusal::NoPrimary)?.propose(term, ticket, command)?;
        self.touched.insert(shard);
        Ok(())
    }

    fn write_and_sync(&mut self) -> Result<()> {
        self.sync += 1;
        self.draft.write()
    }

    fn takes_part(&self) -> bool {
        self.host.settings.start != StartMode::ReadOnly
    }

    /// To be called every [`TICK`]; missed ticks must not be made up. Returns whether this one is a
    /// *beat*, on which idle shards show that they are current.
    pub fn tick(&mut self, links: &mut Connections, now: Now) -> bool {
        self.checks_for_damage = true;
        if !self.takes_part() {
            return false;
        }
        self.ticks += 1;
        let beat = self.ticks.is_multiple_of(TICKS_PER_BEAT);
        let per_second = self.host.settings.snapshot_bytes_per_second / self.shards.workers();
        let share = (per_second / (1000 / TICK as usize)) as isize;
        self.allowance = (self.allowance + share).min(share);
        self.peers.iter().for_each(|&peer| _ = links.want(peer));
        let mut context = Context { now, links, draft: &mut self.draft, events: &mut self.events };
        for (&shard, replica) in &mut self.replicas {
            replica.tick(beat, &mut context);
            // Between beats, a healthy replica has only counted the time.
            if (beat && !replica.is_idle()) || replica.is_busy() || replica.health(now) != Health::Current {
                self.touched.insert(shard);
            }
        }
        if beat {
            // A log is cut when it is a quarter over its share.
            let budget = self.host.settings.log_bytes / self.shards.workers() / 5 * 4;
            let share = fair_share(self.replicas.values().map(Replica::log_bytes).collect(), budget);
            self.replicas.values_mut().for_each(|replica| replica.limit_log(share, &mut context));
            self.begin_round(links, now);
            self.probe_disk();
        }
        beat
    }

    /// Idle shards write nothing, but a disk that is full or has failed must be noticed before a client's write meets it.
    /// Some probes are also synced, which tests the sync and saves the last writes that needed none, such as a truncation.
    fn probe_disk(&mut self) {
        if std::mem::replace(&mut self.sync_at_beat, self.sync) == self.sync && !self.engine_is_behind {
            self.draft.delete(Space::Log, keys::disk_probe());
            if self.ticks.is_multiple_of(BEATS_PER_IDLE_SYNC * TICKS_PER_BEAT) {
                self.sync += 1;
            }
        }
    }

    /// A number that rises whenever the engine needs a sync. Pass it to [`Store::synced`] once a sync that
    /// began after this call has finished.
    pub fn sync_wanted(&self) -> u64 {
        self.sync
    }

    pub fn synced(&mut self, sync: u64, links: &mut Connections) {
        self.touched.extend(&self.awaiting_sync);
        self.awaiting_sync
            .retain(|shard| self.replicas.get_mut(shard).is_some_and(|replica| replica.synced(sync, links)));
    }

    /// Whether another flush would find work, with no further input.
    pub fn is_busy(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Whether a flush has left work that followers may be waiting for. A recovering replica has
    /// just started, and they will not turn to it until it has caught up.
    pub fn has_apply_backlog(&self) -> bool {
        self.touched.iter().filter_map(|shard| self.replicas.get(shard)).any(|it| !it.is_recovering())
    }

    /// While the engine is behind with its writes, a flush leaves the replicas' work for later, and so gives it
    /// almost nothing more. Peers and followers then see the replicas fall behind, as they would if the node were slow.
    pub fn set_engine_is_behind(&mut self, is_behind: bool) {
        self.engine_is_behind = is_behind;
    }

    /// Ends a turn. The events describe what the engine now holds.
    pub fn flush(&mut self, links: &mut Connections, now: Now) -> Result<Vec<Event>> {
        self.proposal_budget.end_turn();
        if std::mem::take(&mut self.checks_for_damage) {
            self.confine_reported_damage()?;
        }
        if self.engine_is_behind {
            return self.draft.write().map(|()| std::mem::take(&mut self.events));
        }
        let next_sync = self.sync + 1;
        // A replica that is still busy afterwards is touched again, and comes last.
        for _ in 0..self.touched.len() {
            let next = self.touched.range(self.resume_at..).next().or(self.touched.first());
            let Some(&shard) = next.filter(|_| self.draft.len() <= ROWS_PER_TURN) else { break };
            self.touched.remove(&shard);
            self.resume_at = shard + 1;
            let result = self.flush_replica(shard, next_sync, links, now);
            self.confine(shard, result)?;
        }
        self.draft.write()?;
        Ok(std::mem::take(&mut self.events))
    }

    fn flush_replica(&mut self, shard: ShardId, sync: u64, links: &mut Connections, now: Now) -> Result<()> {
        let replica = self.replicas.get_mut(&shard).expect("only replicas are touched");
        let context = &mut Context { now, links, draft: &mut self.draft, events: &mut self.events };
        if replica.flush(sync, &mut self.prefetches, context)? {
            self.sync = self.sync.max(sync);
        }
        if !replica.is_rebuilding() {
            self.damage.note_intact(shard);
        }
        for (shards, belongs) in [
            (&mut self.awaiting_sync, replica.awaits_sync()),
            (&mut self.transferring, replica.is_transferring()),
            (&mut self.receiving, replica.is_receiving()),
            (&mut self.touched, replica.is_busy()),
        ] {
            if belongs {
                shards.insert(shard);
            }
        }
        Ok(())
    }
}
