//! The actions that ask about a migration from another process, or end it.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use pg_walstream::format_lsn;

use crate::changes::Lsn;
use crate::follow::{Migration, check_slot};
use crate::monitor::check_schema;
use crate::source::{Postgres, Slot};
use crate::target::{Checkpoint, CheckpointStore, Progress};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A slot that nobody streams from for this long is not merely between two connections.
const INACTIVE_TIMEOUT: Duration = Duration::from_secs(5);
const NOT_RUNNING: &str = "`liana follow` is not running";

impl Migration {
    /// Prints the lag as JSON. It fails unless changes are being followed.
    pub async fn print_status(&self) -> Result<()> {
        let mut postgres = Postgres::connect(&self.connection_string)?;
        let Some((slot, progress)) = self.read_progress(&mut postgres).await? else {
            bail!("the copy has not finished");
        };
        let lag_bytes = postgres.current_lsn()?.saturating_sub(progress.saved.lsn);
        let status = serde_json::json!({
            "running": slot.is_active,
            "saved_lsn": format_lsn(progress.saved.lsn),
            "lag_bytes": lag_bytes,
            "retained_log_bytes": slot.retained_bytes,
        });
        println!("{status}");
        ensure!(
            slot.is_active,
            "{NOT_RUNNING}, and PostgreSQL keeps {} of log for it",
            ByteSize(slot.retained_bytes)
        );
        Ok(())
    }

    /// Waits until Liana has saved every transaction that has committed so far.
    pub async fn wait(&self) -> Result<()> {
        let started_at = Instant::now();
        let mut postgres = Postgres::connect(&self.connection_string)?;
        let mark = postgres.mark_log()?;
        ensure!(self.await_saved(&mut postgres, mark).await?, NOT_RUNNING);
        let schema = postgres.read_schema(&self.mapping)?;
        if let Some((_, progress)) = self.read_progress(&mut postgres).await? {
            check_schema(&mut postgres, &self.mapping.name, &schema, &progress.fingerprints)?;
        }
        println!("Liana caught up in {:.2} s", started_at.elapsed().as_secs_f64());
        Ok(())
    }

    /// Returns true once the checkpoint has reached `lsn`, or false if no process is running that could get it there.
    pub async fn await_saved(&self, postgres: &mut Postgres, lsn: Lsn) -> Result<bool> {
        let mut running_at = Instant::now();
        while running_at.elapsed() < INACTIVE_TIMEOUT {
            if self.read_progress(postgres).await?.is_some_and(|(_, progress)| progress.saved.lsn >= lsn) {
                return Ok(true);
            }
            if postgres.is_locked(&self.mapping.name)? {
                running_at = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }

    /// Removes the slot, so that PostgreSQL stops keeping log for it, and then the publication and the checkpoint.
    pub async fn finish(&self) -> Result<()> {
        let name = &self.mapping.name;
        let mut postgres = Postgres::connect(&self.connection_string)?;
        postgres.lock(name)?;
        let (checkpoints, checkpoint) = CheckpointStore::open(&self.client, name).await?;
        ensure!(
            checkpoint.is_some() || postgres.read_slot(name)?.is_none(),
            "this cluster has no checkpoint for the slot '{name}', which may feed another cluster. To remove the slot \
             anyway, run in PostgreSQL: SELECT pg_drop_replication_slot('{name}')"
        );
        postgres.drop_slot(name)?;
        checkpoints.delete().await?;
        postgres.drop_publication(name)?;
        println!("Removed the replication slot, the publication and the checkpoint '{name}'");
        Ok(())
    }

    /// Returns `None` until the copy has finished.
    async fn read_progress(&self, postgres: &mut Postgres) -> Result<Option<(Slot, Progress)>> {
        let name = &self.mapping.name;
        // The slot is read first, since a position is confirmed only after the checkpoint has it.
        let slot = postgres.read_slot(name)?;
        let (_, Some(Checkpoint::Following(progress))) = CheckpointStore::open(&self.client, name).await?
        else {
            return Ok(None);
        };
        Ok(Some((check_slot(name, slot, &progress)?, progress)))
    }
}
