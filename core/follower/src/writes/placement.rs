//! Follows the [placements](liana_model::once) of a write's new ids, and adds one if their shards have left home.

use liana_model::ShardId;
use liana_model::access::Access;
use liana_model::block::{BlockWrite, digest_at_delegate};
use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::once::{Once, Placement, strong_digest};
use liana_protocol::peer::{AssumedHomes, Primary};

use crate::context::PartitionContext;
use crate::job::{Path, Placing, WantedHome, WriteJob};

impl WriteJob {
    /// The operation to propose next: the write itself, or else the question of where it goes.
    pub(super) fn next_operation(&self) -> Operation {
        let operation = &self.request.operation;
        if let Some(fence) = self.request.fence {
            let write = BlockWrite::new(operation.clone()).expect("only a plain write takes a fence");
            return Operation::Fenced { fence, write: Box::new(write) };
        }
        if let Some(watch) = self.request.watch {
            let write = BlockWrite::new(operation.clone()).expect("only a plain write takes a watch");
            return Operation::Watched { watch, write: Box::new(write) };
        }
        let (once, shards, delegate) = match (self.request.once, &self.placing, self.path) {
            (Some(once), Placing::Proposed(shards), _) => (once, shards.to_vec(), None),
            (Some(once), _, Path::Delegating(delegate)) => (once, Vec::new(), Some(delegate)),
            (Some(once), _, Path::Inquiring) => (once, Vec::new(), None),
            _ => return operation.clone(),
        };
        let key = strong_digest(once, operation);
        let key = if matches!(self.path, Path::Inquiring | Path::Delegated) {
            digest_at_delegate(key)
        } else {
            key
        };
        Operation::Place(Placement { key_shard: self.shard, key, shards, delegate })
    }

    /// If a new id of a write with a key is bound for a shard that has left its region, proposes shards that are at home, and returns true.
    pub(crate) fn propose_if_away(&mut self, topology: &Topology) -> bool {
        if self.homes.is_empty() || self.request.once.is_none() {
            return false;
        }
        if self.homes.iter().flatten().any(|home| home.lacks_shard(topology)) {
            self.placing = Placing::Proposed(Box::default());
            return true;
        }
        let shards = match self.request.operation.access() {
            Access::Block(block) => {
                let new_ids = block.0.iter().filter(|write| write.is_new_id());
                new_ids.map(|write| write.shards(topology).0).collect()
            }
            Access::Single(_) => vec![self.shard],
        };
        for (&shard, home) in shards.iter().zip(&mut self.homes) {
            home.iter_mut().for_each(|home| home.assumed = (shard, topology.home(shard)));
        }
        let at_home = |(&shard, home): (&ShardId, &Option<WantedHome>)| {
            home.map_or(shard, |home| topology.shard_at_home(home.region, shard, home.choice))
        };
        let proposed = Vec::from_iter(shards.iter().zip(&self.homes).map(at_home));
        let is_away = proposed != shards;
        if is_away {
            self.placing = Placing::Proposed(proposed.into());
        }
        is_away
    }

    /// What the leaders must check, if the primary of a new id's shard is away from the home for which that was chosen. Fails
    /// with a shard of which the follower itself knows by now that it has left.
    #[inline]
    pub(super) fn homes_in_doubt(
        &self,
        topology: &Topology,
        context: &PartitionContext,
    ) -> Result<Option<Box<AssumedHomes>>, ShardId> {
        let mut homes = Vec::new();
        for (shard, home) in self.homes.iter().flatten().map(|home| home.assumed) {
            let is_away = |primary: Primary| {
                usize::from(primary.node) >= topology.nodes().len()
                    || topology.region_of(primary.node) != home
            };
            if context.route_status(shard).primary.is_some_and(is_away) {
                if topology.home(shard) != home {
                    return Err(shard);
                }
                homes.push((shard, home));
            }
        }
        Ok((!homes.is_empty()).then(|| AssumedHomes { config: topology.version(), homes }.into()))
    }

    /// Moves the new ids to these shards. With none, an earlier attempt has fixed them where they are. Returns false if the
    /// answer makes no sense.
    pub(super) fn place(&mut self, shards: &[ShardId], topology: &Topology) -> bool {
        let has_proposed = matches!(self.placing, Placing::Proposed(_));
        self.placing = Placing::Direct;
        if shards.is_empty() {
            return has_proposed;
        }
        if shards.len() != self.request.operation.new_ids()
            || shards.iter().any(|&shard| shard >= topology.catalog_shard())
        {
            return false;
        }
        self.request.once = self.request.once.map(Once::after_placement);
        if let Operation::Block(block) | Operation::Isolated(block) = &mut self.request.operation {
            for (shard, &chosen) in block.0.iter_mut().filter_map(BlockWrite::shard_of_new_id).zip(shards) {
                *shard = chosen;
            }
            self.block_shards = block.shards(topology).into();
            // A delegate goes on deciding the block, which so keeps its place in its chain.
            if self.path == Path::Direct {
                (self.shard, _) = topology.shards_for(&self.request.operation).expect("a block is not empty");
            }
        } else {
            self.shard = shards[0];
        }
        self.propose_if_away(topology);
        true
    }
}
