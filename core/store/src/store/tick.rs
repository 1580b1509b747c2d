//! What the store does as time passes: it ticks its replicas, renews the shared limits, and tests its disk.

use liana_consensus::replication::retention::{LogSpace, fair_share};
use liana_consensus::timeouts::{HEARTBEATS_PER_IDLE_SYNC, TICK, TICKS_PER_HEARTBEAT};
use liana_engine::{Space, keys};
use liana_model::Now;
use liana_protocol::peer::{Connections, Health};

use super::Store;
use crate::replica::{Context, Replica};

const TICKS_PER_SECOND: usize = 1000 / TICK as usize;

impl Store {
    /// Must be called every [`TICK`], and missed ticks must not be made up. Returns whether this is a *heartbeat tick*,
    /// on which idle shards show that they are current.
    pub fn tick(&mut self, connections: &mut Connections, now: Now) -> bool {
        self.checks_for_damage = true;
        self.ticks += 1;
        let is_heartbeat = self.ticks.is_multiple_of(TICKS_PER_HEARTBEAT);
        if is_heartbeat {
            self.spread_full_disks(connections);
        }
        self.seeking_evidence.clear();
        if !self.is_writable() {
            self.seeking_evidence.extend(self.replicas.keys());
            if is_heartbeat {
                self.pass_on_unsaved_evidence(connections);
            }
            return false;
        }
        let per_tick = self.settings.snapshot_bytes_per_second / TICKS_PER_SECOND;
        self.shards.snapshot_allowance().renew(per_tick, self.shards.workers());
        self.renew_prefetch_share();
        self.dial_other_voters(connections);
        for &peer in &self.peers {
            _ = if is_heartbeat { connections.keep(peer) } else { connections.want(peer) };
        }
        let oldest_connection = self.connected_since.values().min().copied();
        let sync_wait = self.sync_wait.tick(self.synced, self.sync);
        let read_wait = self.count_read_wait(is_heartbeat);
        self.disk_wait.tick(sync_wait.max(read_wait));
        let mut context = Context { now, connections, batch: &mut self.batch, events: &mut self.events };
        for (&shard, replica) in &mut self.replicas {
            replica.consensus_mut().count_disk_waits(sync_wait, read_wait);
            replica.tick(is_heartbeat, &mut context);
            if replica.consensus_mut().note_oldest_connection(oldest_connection) {
                self.may_have_synced.insert(shard);
            }
            if replica.seeks_evidence() {
                self.seeking_evidence.push(shard);
            }
            // Between heartbeat ticks, a healthy replica has only counted the time, and needs no flush.
            if (is_heartbeat && !replica.consensus().is_idle())
                || replica.is_busy()
                || replica.consensus().raft().log().has_deferred_send()
                || replica.health(now) != Health::Current
            {
                self.needs_flush.insert(shard);
            }
        }
        self.seek_outsiders(connections);
        self.call_rolls(connections, now);
        if is_heartbeat {
            self.limit_logs(connections, now);
            self.begin_round(connections, now);
            self.probe_disk();
        }
        is_heartbeat
    }

    fn limit_logs(&mut self, connections: &mut Connections, now: Now) {
        // A log may grow to five quarters of its share before it is truncated, so only four fifths of the limit is
        // shared out.
        let budget = self.settings.log_bytes / self.shards.workers() / 5 * 4;
        let share = fair_share(self.replicas.values().map(Replica::log_bytes).collect(), budget);
        let excesses = self.replicas.values().map(|replica| replica.log_bytes().saturating_sub(share));
        let spare = fair_share(excesses.collect(), self.room_for_rebuilds() / self.shards.workers());
        let space = LogSpace { share, spare };
        let mut context = Context { now, connections, batch: &mut self.batch, events: &mut self.events };
        for replica in self.replicas.values_mut() {
            replica.limit_log(space, &mut context);
        }
    }

    /// Idle shards write nothing, but a disk that is full or has failed must be noticed before a client's write meets
    /// it. Some probes are also synced, which tests the sync and saves the last writes that needed none, such as a
    /// truncation.
    fn probe_disk(&mut self) {
        let has_asked_for_sync = self.sync != self.sync_at_last_heartbeat;
        self.sync_at_last_heartbeat = self.sync;
        if has_asked_for_sync || self.engine_is_behind {
            return;
        }
        self.batch.delete(Space::Log, keys::disk_probe());
        if self.ticks.is_multiple_of(HEARTBEATS_PER_IDLE_SYNC * TICKS_PER_HEARTBEAT) {
            self.sync += 1;
        }
    }
}
