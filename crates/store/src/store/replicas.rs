//! Which replicas a node has: those that its shape gives it.

use std::sync::Arc;

use liana_graph::ShardId;
use liana_graph::cluster::Topology;

use super::Store;
use crate::disk::{DiskError, Result, Space, keys};
use crate::replica::{Host, Log, Replica};
use crate::settings::Start;

impl Store {
    pub fn topology(&self) -> &Arc<Topology> {
        &self.host.topology
    }

    /// A later shape that this node's replica of the catalog has committed. To be called after a flush.
    pub fn committed_shape(&self) -> Result<Option<Topology>> {
        let catalog = self.replica(self.topology().catalog_shard());
        let Some(catalog) = catalog.filter(|catalog| catalog.shape_epoch() > self.topology().epoch()) else {
            return Ok(None);
        };
        // A shape of any other epoch would be adopted again on every turn.
        match self.draft.get(catalog.area().shape())?.map(|bytes| decode(&bytes)).transpose()? {
            Some(shape) if shape.epoch() == catalog.shape_epoch() => Ok(Some(shape)),
            _ => Err(DiskError::Damaged("the catalog's shape is not of the epoch that it names".into())),
        }
    }

    /// Opens the replicas that the shape adds, and deletes those that it lets go. The shape is saved in the same
    /// write, since it is what keeps a replica that was deleted and is begun again from voting for a stale log.
    pub fn adopt(&mut self, topology: Arc<Topology>) -> Result<()> {
        self.set_host(Host { topology: topology.clone(), ..(*self.host).clone() });
        if topology.epoch() > 0 && self.host.settings.start != Start::ReadOnly {
            let unwanted = self.replicas.values().filter(|replica| replica.is_unwanted());
            unwanted.map(Replica::shard).collect::<Vec<_>>().into_iter().for_each(|shard| self.delete(shard));
            self.draft.put(Space::Log, keys::adopted_shape(), topology.encode());
            self.draft.write()?;
            self.sync += 1;
        }
        let (me, holders) = (self.host.me, |shard| topology.placement(shard).holders());
        for shard in topology.shards().filter(|&shard| holders(shard).any(|node| node == me)) {
            self.hold(shard)?;
        }
        self.peers =
            self.replicas.keys().flat_map(|&shard| holders(shard)).filter(|&node| node != me).collect();
        Ok(())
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
    pub fn has_lead_to_pass(&self) -> bool {
        self.replicas().any(|replica| replica.heir().is_some())
    }

    /// Opens every replica that is on the disk, and goes on from the later of the disk's shape and the given one.
    pub(super) fn recover(&mut self) -> Result<()> {
        let (engine, given) = (self.draft.engine().clone(), self.topology().clone());
        for shard in given.shards() {
            if Log::exists(&*engine, shard)? {
                self.hold(shard)?;
            }
        }
        let saved =
            engine.get(Space::Log, &keys::adopted_shape())?.map(|bytes| decode(&bytes)).transpose()?;
        let later = saved.filter(|saved| saved.epoch() > given.epoch());
        self.adopt(later.map_or(given, Arc::new))
    }

    fn hold(&mut self, shard: ShardId) -> Result<()> {
        if !self.replicas.contains_key(&shard) {
            self.replicas.insert(shard, Replica::open(shard, self.host.clone(), self.draft.engine())?);
        }
        Ok(())
    }

    fn delete(&mut self, shard: ShardId) {
        self.replicas.remove(&shard);
        for shards in
            [&mut self.touched, &mut self.gathering, &mut self.awaiting_sync, &mut self.transferring]
        {
            shards.remove(&shard);
        }
        [Space::Graph, Space::Log]
            .into_iter()
            .for_each(|space| self.draft.clear(space, keys::replica(shard)));
        self.deleted.push(shard);
        tracing::info!(shard, "deleted a replica that has moved away");
    }

    fn set_host(&mut self, host: Host) {
        self.host = Arc::new(host);
        self.replicas.values_mut().for_each(|replica| replica.set_host(self.host.clone()));
    }
}

fn decode(bytes: &[u8]) -> Result<Topology> {
    Topology::decode(bytes).map_err(|error| DiskError::Damaged(format!("the cluster's shape: {error}")))
}
