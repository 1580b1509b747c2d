//! The [evidence of a loss](crate::replica) that a store has only in memory.
//!
//! A store that can write soon turns its evidence into a saved verdict. A read-only one cannot, so its caller keeps the
//! evidence outside the engine, and gives it back when the store is opened again. The disk may take no write at all, so the
//! store also tells its peers, and [its followers](crate::Replica::evidence_in_memory).

use liana_engine::Result;
use liana_model::ShardId;
use liana_model::history::ShardPosition;
use liana_protocol::peer::Connections;
use serde::{Deserialize, Serialize};

use super::Store;

/// One piece of evidence about a shard's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsavedEvidence {
    shard: ShardId,
    /// A position that another node has seen, or the replica's own if it has diverged.
    position: ShardPosition,
    diverged: bool,
}

impl UnsavedEvidence {
    /// Whether `other` is this piece, or a later position that has taken its place.
    pub fn is_continued_by(&self, other: &UnsavedEvidence) -> bool {
        (self.shard, self.position.nonce) == (other.shard, other.position.nonce)
    }
}

impl Store {
    /// What a restart would make this store forget.
    pub fn unsaved_evidence(&self) -> Vec<UnsavedEvidence> {
        let mut evidence = Vec::new();
        for replica in self.replicas() {
            let piece = |position, diverged| UnsavedEvidence { shard: replica.shard(), position, diverged };
            if !replica.inventory().diverged {
                evidence.extend(replica.unreached_positions().map(|position| piece(position, false)));
            } else if !self.is_writable() {
                evidence.push(piece(replica.position(), true));
            }
        }
        evidence
    }

    pub(super) fn pass_on_unsaved_evidence(&self, connections: &mut Connections) {
        for replica in self.replicas().filter(|replica| replica.unsaved_witness().is_some()) {
            replica.send_status(|_| true, connections);
        }
    }

    /// Takes back what an earlier store on this disk has returned. A verdict is durable after the next sync.
    pub fn restore_evidence(&mut self, evidence: &[UnsavedEvidence]) -> Result<()> {
        let is_writable = self.is_writable();
        for &UnsavedEvidence { shard, position, diverged } in evidence {
            let Some(replica) = self.replicas.get_mut(&shard).filter(|it| it.history() == position.history)
            else {
                continue;
            };
            if diverged {
                replica.mark_diverged();
            } else {
                replica.observe_position(position);
            }
            if is_writable {
                replica.inventory().save(&mut self.batch);
                self.needs_flush.insert(shard);
            }
        }
        if is_writable { self.batch.write() } else { Ok(()) }
    }
}
