//! Keeps on the disk which process the node takes each leader to be, so that a restart lifts no fence.

use liana_model::format::Format;
use liana_model::incarnation::Incarnations;

use super::Store;
use crate::engine::{DiskError, Result, Space, decode, keys};

impl Store {
    /// What all of the node's workers have saved. If that is damaged, the node's peers tell it again before it stops
    /// recovering, as they would after it had lost its disk.
    pub fn saved_incarnations(&mut self) -> Result<Incarnations> {
        let mut rows = Vec::new();
        let scanned =
            self.batch.engine().scan(Space::Log, keys::borrow(&keys::incarnations()), &mut |_, row| {
                rows.push(row.to_vec());
                true
            });
        match scanned {
            Err(DiskError::Damaged(_)) if self.is_writable() => {
                self.batch.clear(Space::Log, keys::incarnations());
                self.batch.write()?;
            }
            Err(DiskError::Damaged(_)) => {}
            scanned => scanned?,
        }
        let mut saved = Incarnations::default();
        for row in rows {
            decode::<Incarnations>(&row)?
                .iter()
                .for_each(|(node, incarnation)| _ = saved.raise(node, incarnation));
        }
        Ok(saved)
    }

    /// Writes are kept in order, so the record is durable before any entry that arrives later is acknowledged.
    pub fn save_incarnations(&mut self, incarnations: &Incarnations) -> Result<()> {
        fail::fail_point!("fence-forgotten-at-restart", |_| Ok(()));
        if self.is_writable() {
            self.require_format(Format::SAFEGUARDS, "the cluster")?;
            self.batch.save(Space::Log, keys::incarnations_of(self.shards.worker() as u16), incarnations);
            self.sync += 1;
        }
        Ok(())
    }
}
