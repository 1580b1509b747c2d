//! Which replicas a store has: those that the cluster config gives to its node and its worker.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_consensus::LocalNode;
use liana_engine::{DiskError, ReadableRows, Result, Space, keys, read_each};
use liana_model::ShardId;
use liana_model::cluster::{ConfigVersion, Succession, Topology};
use liana_model::history::{HistoryId, ShardPosition};

use super::Store;
use crate::copies::{self, Inventory};
use crate::replica::Replica;
use crate::settings::StartMode;

impl Store {
    /// The cluster config that the store has adopted.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.node.topology
    }

    /// A cluster config that this store's replica of the catalog has committed, if it is later than the adopted one.
    /// Call this after a flush.
    pub fn committed_config(&self) -> Result<Option<Topology>> {
        let catalog = self.replica(self.topology().catalog_shard());
        let ConfigVersion { history, epoch } = self.topology().version();
        let Some(catalog) = catalog.filter(|it| it.config_epoch() > epoch && it.history() >= history) else {
            return Ok(None);
        };
        let bytes = match self.batch.get(catalog.prefix().cluster_config()) {
            // The next tick quarantines the copy, and the config still spreads from the other nodes.
            Err(DiskError::Damaged(_)) => return Ok(None),
            bytes => bytes?,
        };
        // A config of any other epoch would be adopted again on every event-loop iteration.
        match bytes.map(|bytes| decode_config(&bytes)).transpose()? {
            Some(config) if config.epoch() == catalog.config_epoch() => Ok(Some(config)),
            _ => Err(DiskError::Invalid(
                "the catalog's cluster config is not of the epoch that it names".into(),
            )),
        }
    }

    /// Opens the replicas that a cluster config adds, and deletes those that it removes. The config is saved in the
    /// same write. If a deleted replica is created again, only the log position in that config keeps it from voting for
    /// a stale log.
    pub fn adopt_config(&mut self, topology: Arc<Topology>) -> Result<()> {
        self.require_format(topology.format(), "the cluster")?;
        self.set_node(LocalNode { topology: topology.clone(), ..(*self.node).clone() });
        self.save_seal_key();
        topology.shards().try_for_each(|shard| self.quarantine_if_forked(shard))?;
        self.replicas
            .values_mut()
            .for_each(|replica| replica.consensus_mut().distrust_election_by_former_voters());
        if topology.epoch() > 0 && self.is_writable() {
            let unwanted = self.replicas.values().filter(|replica| replica.should_be_deleted());
            for shard in unwanted.map(Replica::shard).collect::<Vec<_>>() {
                self.delete(shard);
            }
            self.batch.put(Space::Log, keys::adopted_config(self.shards.worker() as u16), topology.encode());
            self.write_and_sync()?;
        }
        let me = self.node.id;
        let holders = |shard| topology.placement(shard).holders();
        for shard in topology.shards().filter(|&shard| holders(shard).any(|node| node == me)) {
            if self.shards.contains(shard) && !self.replicas.contains_key(&shard) && self.is_writable() {
                self.open_replica(Inventory::empty(shard))?;
            }
        }
        self.peers =
            self.replicas.keys().flat_map(|&shard| holders(shard)).filter(|&node| node != me).collect();
        if let Some(position) = topology.catalog_position() {
            self.observe_position(topology.catalog_shard(), position);
        }
        for (shard, &floor) in topology.shards().zip(&topology.absentees().floors) {
            self.observe_position(shard, floor);
        }
        Ok(())
    }

    /// Whether adopting the same config again would delete a replica that was kept when the config arrived, for example
    /// for a quarantined copy that has been deleted since.
    pub fn has_replica_to_delete(&self) -> bool {
        self.replicas().any(Replica::should_be_deleted)
    }

    /// The shards of the replicas that have been deleted since the last call. The engine frees their space sooner if it
    /// is told.
    pub fn take_deleted(&mut self) -> Vec<ShardId> {
        std::mem::take(&mut self.deleted)
    }

    /// Begins a graceful shutdown. From now on each primary hands its role over, and no replica accepts a handover.
    pub fn begin_stopping(&mut self) {
        self.set_node(LocalNode { is_stopping: true, ..(*self.node).clone() });
    }

    /// Whether the store still has a primary whose role another voter could take over.
    pub fn has_primary_to_hand_over(&self) -> bool {
        self.replicas().any(|replica| replica.consensus().best_successor().is_some())
    }

    /// Opens every replica that is on the disk, and adopts the later of the disk's cluster config and the given one.
    pub(super) fn restore(&mut self) -> Result<()> {
        let given = self.topology().clone();
        // The folder's identity refuses this first, but it may have been lost.
        if let Ok(Some(_)) = Inventory::load(&**self.batch.engine(), given.shards().end) {
            let reason = format!(
                "it has more than {} shards; delete its new identity files, and give the --shards that it was made with",
                given.catalog_shard()
            );
            return Err(DiskError::Invalid(reason));
        }
        let saved = match self.latest_saved_config() {
            Err(DiskError::Damaged(_)) if self.is_writable() => {
                // The node's peers tell it the config again, as they would after it had lost its disk. The range is
                // cleared at once, since another worker may soon save a config there.
                self.batch.clear(Space::Log, keys::adopted_configs());
                self.batch.write()?;
                None
            }
            Err(DiskError::Damaged(_)) => None,
            saved => saved?,
        };
        let topology = match saved {
            Some(saved) if saved.version().follows(given.version()) => Arc::new(saved),
            saved => match saved.map(|saved| saved.succession(&given, self.node.id)) {
                Some(Succession::CarryOver(carried)) => carried.into(),
                _ => given,
            },
        };
        let node = LocalNode { topology: topology.clone(), ..(*self.node).clone() };
        if let Some(key) = self.saved_seal_key()? {
            self.settings.seal_key = key;
            self.is_seal_key_saved = true;
        }
        self.set_node(node);
        self.open_saved_replicas()?;
        if self.settings.start == StartMode::Reverted {
            Vec::from_iter(self.replicas.keys().copied())
                .into_iter()
                .try_for_each(|shard| self.drop_own_proposals(shard))?;
        }
        self.adopt_config(topology)
    }

    /// Opens the replica again without [the entries that it had proposed](liana_consensus::recovery::own_proposals), if it has any.
    pub(super) fn drop_own_proposals(&mut self, shard: ShardId) -> Result<()> {
        if !self
            .replicas
            .get_mut(&shard)
            .is_some_and(|replica| replica.consensus_mut().drop_own_proposals(&mut self.batch))
        {
            return Ok(());
        }
        tracing::warn!(
            shard,
            "this former primary drops its last proposals, which its peers may have other entries for"
        );
        let (inventory, _) = self.close(shard);
        inventory.save(&mut self.batch);
        self.batch.write()?;
        self.open_replica(inventory)
    }

    fn latest_saved_config(&self) -> Result<Option<Topology>> {
        let range = keys::adopted_configs();
        let mut rows = BTreeSet::new();
        self.batch.engine().scan(Space::Log, keys::borrow(&range), &mut |_, row| {
            rows.insert(row.to_vec());
            true
        })?;
        let configs = rows.iter().map(|row| decode_config(row)).collect::<Result<Vec<_>>>()?;
        Ok(configs.into_iter().max_by_key(Topology::epoch))
    }

    pub(super) fn is_holder(&self, shard: ShardId) -> bool {
        self.topology().placement(shard).holders().any(|node| node == self.node.id)
    }

    /// Opens the inventory's live copy. If that is damaged, it is quarantined, and an empty replica is opened instead.
    pub(super) fn open_replica(&mut self, inventory: Inventory) -> Result<()> {
        self.opened += 1;
        let boot_nonce = self.nonce.wrapping_add(self.opened);
        match Replica::open(
            inventory.clone(),
            self.node.clone(),
            self.settings,
            boot_nonce,
            self.batch.engine(),
        ) {
            Ok(replica) => self.insert(replica),
            Err(DiskError::Damaged(reason)) => {
                let position = ReadableRows::with(&**self.batch.engine(), |rows| {
                    copies::read_position(rows, inventory.live(), self.topology())
                })?;
                let position = ShardPosition { history: inventory.history, ..position };
                let has_history = inventory.history != HistoryId::NONE;
                self.quarantine_damaged(inventory, has_history.then_some(position), &reason)
            }
            Err(error) => Err(error),
        }
    }

    /// Opens the saved replicas of these shards concurrently, since each needs many reads in a row. Returns the shards whose
    /// reads have failed, and changes nothing for those.
    pub(super) fn open_intact_replicas(&mut self, shards: &[ShardId]) -> Result<Vec<ShardId>> {
        let (engine, node) = (self.batch.engine(), &self.node);
        let inventories = read_each(&**engine, shards, |_, &shard| Inventory::load(&**engine, shard));
        let mut failed = Vec::new();
        let mut saved = Vec::new();
        for (&shard, inventory) in shards.iter().zip(inventories) {
            match inventory {
                Ok(inventory) => saved.extend(inventory),
                Err(_) => failed.push(shard),
            }
        }
        let first_nonce = self.nonce.wrapping_add(self.opened + 1);
        let replicas = read_each(&**engine, &saved, |at, inventory| {
            Replica::open(
                inventory.clone(),
                node.clone(),
                self.settings,
                first_nonce.wrapping_add(at as u64),
                engine,
            )
        });
        self.opened += saved.len() as u64;
        for (inventory, replica) in saved.iter().zip(replicas) {
            match replica {
                Ok(replica) => self.insert(replica)?,
                Err(_) => failed.push(inventory.shard()),
            }
        }
        Ok(failed)
    }

    fn insert(&mut self, replica: Replica) -> Result<()> {
        // The disk's own record of its format may have been lost to damage.
        self.require_format(replica.format(), "a replica")?;
        self.replicas.insert(replica.shard(), replica);
        Ok(())
    }

    /// Takes a replica out of the store, and leaves its rows alone.
    pub(super) fn remove(&mut self, shard: ShardId) -> Replica {
        for shards in [
            &mut self.needs_flush,
            &mut self.awaiting_sync,
            &mut self.sending_snapshots,
            &mut self.receiving_snapshots,
        ] {
            shards.remove(&shard);
        }
        self.may_have_synced.insert(shard);
        self.prefetches.note_memory(shard, Default::default());
        self.replicas.remove(&shard).expect("only a replica that is open is removed")
    }

    fn delete(&mut self, shard: ShardId) {
        self.remove(shard);
        self.batch.clear_shard(shard);
        self.deleted.push(shard);
        tracing::info!(shard, "deleted a replica that has moved away");
    }

    pub(super) fn set_node(&mut self, node: LocalNode) {
        self.node = Arc::new(node);
        self.replicas.values_mut().for_each(|replica| replica.set_node(self.node.clone()));
    }
}

fn decode_config(bytes: &[u8]) -> Result<Topology> {
    Topology::decode(bytes).map_err(|error| DiskError::Invalid(format!("the cluster config: {error}")))
}
