//! Which replicas a node has: those that its shape gives it.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::history::{HistoryId, ShardPosition};

use super::Store;
use crate::copies::Inventory;
use crate::engine::{DiskError, ReadableRows, Result, Space, keys};
use crate::replica::{Host, Replica};
use crate::settings::StartMode;
use crate::state::Machine;

impl Store {
    pub fn topology(&self) -> &Arc<Topology> {
        &self.host.topology
    }

    /// A later shape that this node's replica of the catalog has committed. To be called after a flush.
    pub fn committed_config(&self) -> Result<Option<Topology>> {
        let catalog = self.replica(self.topology().catalog_shard());
        let Some(catalog) = catalog.filter(|catalog| catalog.shape_epoch() > self.topology().epoch()) else {
            return Ok(None);
        };
        let bytes = match self.draft.get(catalog.prefix().shape()) {
            // The next tick sets the replica aside, and the shape still spreads from the other nodes.
            Err(DiskError::Damaged(_)) => return Ok(None),
            bytes => bytes?,
        };
        // A shape of any other epoch would be adopted again on every turn.
        match bytes.map(|bytes| decode(&bytes)).transpose()? {
            Some(shape) if shape.epoch() == catalog.shape_epoch() => Ok(Some(shape)),
            _ => Err(DiskError::Invalid("the catalog's shape is not of the epoch that it names".into())),
        }
    }

    /// Opens the replicas that the shape adds, and deletes those that it lets go. The shape is saved in the same
    /// write, since it is what keeps a replica that was deleted and is begun again from voting for a stale log.
    pub fn adopt_config(&mut self, topology: Arc<Topology>) -> Result<()> {
        self.set_host(Host { topology: topology.clone(), ..(*self.host).clone() });
        if topology.epoch() > 0 && self.host.settings.start != StartMode::ReadOnly {
            let unwanted = self.replicas.values().filter(|replica| replica.is_unwanted());
            unwanted.map(Replica::shard).collect::<Vec<_>>().into_iter().for_each(|shard| self.delete(shard));
            self.draft.put(Space::Log, keys::adopted_shape(self.shards.worker() as u16), topology.encode());
            self.write_and_sync()?;
        }
        let (me, holders) = (self.host.me, |shard| topology.placement(shard).holders());
        for shard in topology.shards().filter(|&shard| holders(shard).any(|node| node == me)) {
            if self.shards.contains(shard) && !self.replicas.contains_key(&shard) && self.takes_part() {
                self.open_replica(Inventory::empty(shard))?;
            }
        }
        self.peers =
            self.replicas.keys().flat_map(|&shard| holders(shard)).filter(|&node| node != me).collect();
        Ok(())
    }

    /// Whether adopting the same shape again would delete a replica that was kept when the shape arrived, for example
    /// for a damaged copy that has been deleted since. A replica that still votes may be needed to finish a recovery.
    pub fn has_replica_to_delete(&self) -> bool {
        self.replicas().any(|replica| replica.is_unwanted() && !replica.members().is_voter(self.host.me))
    }

    /// The replicas deleted since the last call. The engine frees their room sooner if it is told.
    pub fn take_deleted(&mut self) -> Vec<ShardId> {
        std::mem::take(&mut self.deleted)
    }

    /// From now on the node hands over whatever it leads.
    pub fn begin_stopping(&mut self) {
        self.set_host(Host { stopping: true, ..(*self.host).clone() });
    }

    /// Whether it leads a shard that another could.
    pub fn has_primary_to_hand_over(&self) -> bool {
        self.replicas().any(|replica| replica.heir().is_some())
    }

    /// Opens every replica that is on the disk, and goes on from the later of the disk's shape and the given one.
    pub(super) fn restore(&mut self) -> Result<()> {
        let given = self.topology().clone();
        let saved = match self.latest_saved_shape() {
            Err(DiskError::Damaged(_)) if self.takes_part() => {
                // The node's peers tell it the shape again, as they would after it had lost its disk. The range is
                // cleared at once, since another worker may soon save a shape there.
                self.draft.clear(Space::Log, keys::adopted_shapes());
                self.draft.write()?;
                None
            }
            Err(DiskError::Damaged(_)) => None,
            saved => saved?,
        };
        let topology = saved.filter(|saved| saved.epoch() > given.epoch()).map_or(given, Arc::new);
        self.set_host(Host { topology: topology.clone(), ..(*self.host).clone() });
        self.open_saved_replicas()?;
        self.adopt_config(topology)
    }

    fn latest_saved_shape(&self) -> Result<Option<Topology>> {
        let (range, mut rows) = (keys::adopted_shapes(), BTreeSet::new());
        self.draft.engine().scan(Space::Log, &range.start[..]..&range.end[..], &mut |_, row| {
            rows.insert(row.to_vec());
            true
        })?;
        let shapes = rows.iter().map(|row| decode(row)).collect::<Result<Vec<_>>>()?;
        Ok(shapes.into_iter().max_by_key(Topology::epoch))
    }

    pub(super) fn is_holder(&self, shard: ShardId) -> bool {
        self.topology().placement(shard).holders().any(|node| node == self.host.me)
    }

    pub(super) fn open_replica(&mut self, inventory: Inventory) -> Result<()> {
        self.opened += 1;
        let (shard, nonce) = (inventory.shard(), self.host.nonce.wrapping_add(self.opened));
        match Replica::open(inventory.clone(), self.host.clone(), nonce, self.draft.engine()) {
            Ok(replica) => {
                self.replicas.insert(shard, replica);
                Ok(())
            }
            Err(DiskError::Damaged(reason)) => {
                let machine = ReadableRows::with(&**self.draft.engine(), |rows| {
                    Machine::open(rows, inventory.live(), self.topology())
                })?;
                let position = ShardPosition { history: inventory.history, ..machine.position() };
                let has_history = inventory.history != HistoryId::NONE;
                self.set_aside_damaged(inventory, has_history.then_some(position), &reason)
            }
            Err(error) => Err(error),
        }
    }

    pub(super) fn remove(&mut self, shard: ShardId) -> Replica {
        for shards in
            [&mut self.touched, &mut self.awaiting_sync, &mut self.transferring, &mut self.receiving]
        {
            shards.remove(&shard);
        }
        self.prefetches.note_held(shard, Default::default());
        self.replicas.remove(&shard).expect("only a replica that is open is removed")
    }

    fn delete(&mut self, shard: ShardId) {
        self.remove(shard);
        self.draft.clear_shard(shard);
        self.deleted.push(shard);
        tracing::info!(shard, "deleted a replica that has moved away");
    }

    fn set_host(&mut self, host: Host) {
        self.host = Arc::new(host);
        self.replicas.values_mut().for_each(|replica| replica.set_host(self.host.clone()));
    }
}

fn decode(bytes: &[u8]) -> Result<Topology> {
    Topology::decode(bytes).map_err(|error| DiskError::Invalid(format!("the cluster's shape: {error}")))
}
