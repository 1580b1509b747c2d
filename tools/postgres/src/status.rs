//! The actions that ask about a migration from another process, or end it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use liana_data::Cluster;
use pg_walstream::format_lsn;

use crate::changes::Lsn;
use crate::follow::{Migration, check_slot};
use crate::monitor::{REWRITTEN, check_schema};
use crate::origin::Validity;
use crate::source::{Postgres, Slot};
use crate::target::{Checkpoint, CheckpointStore, Progress};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A slot that nobody streams from for this long is not merely between two connections.
const INACTIVE_TIMEOUT: Duration = Duration::from_secs(5);
const NOT_RUNNING: &str = "`liana follow` is not running";

impl Migration {
    /// Prints the lag as JSON. It fails unless changes are being followed.
    pub async fn print_status(&self) -> Result<()> {
        let mut postgres = Postgres::connect(&self.server)?;
        let Some((slot, progress)) = self.read_progress(&mut postgres).await? else {
            bail!("the copy has not finished");
        };
        let lag_bytes = postgres.current_lsn()?.saturating_sub(progress.saved.lsn);
        let status = serde_json::json!({
            "running": slot.is_active,
            "saved_lsn": format_lsn(progress.saved.lsn),
            "lag_bytes": lag_bytes,
            "retained_log_bytes": slot.retained_bytes,
            "keys_left_out": progress.left_out.count(),
        });
        println!("{status}");
        ensure!(
            slot.is_active,
            "{NOT_RUNNING}, and PostgreSQL keeps {} of log for it",
            ByteSize(slot.retained_bytes)
        );
        ensure!(self.is_copy_valid(&mut postgres, &progress)?, "the tables need a new copy: {REWRITTEN}");
        progress.left_out.ensure_none()
    }

    /// Waits until Liana has saved every transaction that has committed so far.
    pub async fn wait(&self) -> Result<()> {
        let started_at = Instant::now();
        let mut postgres = Postgres::connect(&self.server)?;
        // After a rewrite, the running command copies the tables again as soon as it notices.
        loop {
            let mark = postgres.mark_log()?;
            let progress = self.await_saved(&mut postgres, mark).await?.context(NOT_RUNNING)?;
            if self.is_copy_valid(&mut postgres, &progress)? {
                progress.left_out.ensure_none()?;
                break;
            }
        }
        println!("Liana caught up in {:.2} s", started_at.elapsed().as_secs_f64());
        Ok(())
    }

    /// Returns the progress once it has reached `lsn`, or `None` if no process is running that could get it there.
    ///
    /// It goes by the slot, which is never ahead of the checkpoint. The checkpoint alone could be a position in a log
    /// that PostgreSQL has lost.
    pub async fn await_saved(&self, postgres: &mut Postgres, lsn: Lsn) -> Result<Option<Progress>> {
        let mut running_at = Instant::now();
        while running_at.elapsed() < INACTIVE_TIMEOUT {
            if let Some((slot, progress)) = self.read_progress(postgres).await?
                && slot.confirmed >= lsn
            {
                return Ok(Some(progress));
            }
            if postgres.is_locked(&self.mapping.name)? {
                running_at = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    /// Removes the slot, so that PostgreSQL stops keeping log for it, and then the publication.
    pub async fn finish(&self) -> Result<()> {
        let name = &self.mapping.name;
        let mut postgres = Postgres::connect(&self.server)?;
        postgres.lock(name)?;
        let (mut checkpoints, checkpoint) = CheckpointStore::open(&self.client, name).await?;
        ensure!(
            matches!(checkpoint, Some(Checkpoint::Copying { .. } | Checkpoint::Following(_)))
                || postgres.read_slot(name)?.is_none(),
            "this cluster has no checkpoint for the slot '{name}', which may feed another cluster. To remove the slot \
             anyway, run in PostgreSQL: SELECT pg_drop_replication_slot('{name}')"
        );
        postgres.drop_slot(name)?;
        // A late write must not overwrite what the application writes from now on.
        if checkpoint.is_some() {
            checkpoints.save(&Checkpoint::Finished).await?;
            checkpoints.raise_fence(&Cluster::new(self.client.clone()).await?).await?;
        }
        let copied = match checkpoint {
            Some(Checkpoint::Following(last) | Checkpoint::Copying { former: Some(last), .. }) => {
                last.origins
            }
            _ => Vec::new(),
        };
        if postgres.drop_publication(name, &self.mapping.rules, &copied)? {
            println!("Removed the replication slot and the publication '{name}'");
        } else {
            println!(
                "Removed the replication slot '{name}'. The publication stays, since somebody else has made or altered it. \
                 If no subscriber needs it, run: DROP PUBLICATION \"{name}\""
            );
        }
        Ok(())
    }

    fn is_copy_valid(&self, postgres: &mut Postgres, progress: &Progress) -> Result<bool> {
        // This release never streams from such a checkpoint, and the release that does will never copy again.
        ensure!(
            progress.origins.iter().any(|origin| !origin.unique_by.is_empty()),
            "the running `liana follow` is of an earlier release, whose copy cannot be checked for lost rows; restart it \
             with this release, which copies the tables again"
        );
        let schema = postgres.read_schema(&self.mapping)?;
        Ok(check_schema(postgres, &self.mapping.name, &schema, progress)? == Validity::Valid)
    }

    /// Returns `None` until the copy has finished.
    async fn read_progress(&self, postgres: &mut Postgres) -> Result<Option<(Slot, Progress)>> {
        let name = &self.mapping.name;
        // The slot is read between two readings of the checkpoint. A position is confirmed only after the checkpoint has
        // it, and a new copy replaces the slot only after the checkpoint says so.
        let Some(earlier) = self.read_checkpoint().await? else { return Ok(None) };
        let slot = postgres.read_slot(name)?;
        match self.read_checkpoint().await? {
            Some(progress) if progress.copy_id == earlier.copy_id => {
                Ok(Some((check_slot(postgres, name, slot, &progress)?, progress)))
            }
            _ => Ok(None),
        }
    }

    pub async fn read_checkpoint(&self) -> Result<Option<Progress>> {
        match CheckpointStore::open(&self.client, &self.mapping.name).await? {
            (_, Some(Checkpoint::Following(progress))) => Ok(Some(progress)),
            _ => Ok(None),
        }
    }
}
