//! Sends a write to the shards that its key shard has [chosen for its new ids](liana_model::once).

use liana_model::ShardId;
use liana_model::block::BlockWrite;
use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::once::{Placement, strong_digest};

use crate::job::{Path, Placing, WriteJob};

impl WriteJob {
    /// The operation to propose next: the write itself, or else the question of where it goes.
    pub(super) fn next_operation(&self) -> Operation {
        let operation = &self.request.operation;
        if let Some(fence) = self.request.fence {
            let write = BlockWrite::new(operation.clone()).expect("only a plain write takes a fence");
            return Operation::Fenced { fence, write: Box::new(write) };
        }
        let (once, shards, delegate) = match (self.request.once, &self.placing, self.path) {
            (Some(once), Placing::Proposed(shards), _) => (once, shards.to_vec(), None),
            (Some(once), _, Path::Delegating(delegate)) => (once, Vec::new(), Some(delegate)),
            _ => return operation.clone(),
        };
        let key = strong_digest(once, operation);
        Operation::Place(Placement { key_shard: self.shard, key, shards, delegate })
    }

    /// Moves the new ids to these shards, or leaves them if there are none. Returns false if that makes no sense.
    pub(super) fn place(&mut self, shards: &[ShardId], topology: &Topology) -> bool {
        let fits = (shards.is_empty() || shards.len() == self.request.operation.new_ids())
            && shards.iter().all(|&shard| shard < topology.catalog_shard());
        if std::mem::replace(&mut self.placing, Placing::Decided) == Placing::Decided || !fits {
            return false;
        }
        let Operation::Block(block) = &mut self.request.operation else {
            self.shard = shards.first().copied().unwrap_or(self.shard);
            return true;
        };
        for (write, &chosen) in block.0.iter_mut().filter(|write| write.is_new_id()).zip(shards) {
            if let BlockWrite::Add { shard, .. } | BlockWrite::NewId { shard } = write {
                *shard = chosen;
            }
        }
        self.shard = block.coordinator(topology).expect("a block is not empty");
        self.block_shards = block.shards(topology).into();
        true
    }
}
