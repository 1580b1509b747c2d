//! The checkpoint, which is an object in Liana. Kept there, it is as durable as the data that it describes, and any
//! machine can resume from it.

use anyhow::{Context, Result, bail};
use liana_client::{Client, Error, Id, Version, item};
use liana_data::sql::IdRange;
use liana_data::{Cluster, Fence};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::changes::{Lsn, StreamPosition};
use crate::continuity::Commit;
use crate::left_out::LeftOut;
use crate::origin::Origin;
use crate::retry::Temporary;

const OBJECT_TYPE: &str = "postgres_checkpoint";

#[derive(Serialize, Deserialize)]
#[serde(tag = "phase", rename_all = "lowercase")]
pub enum Checkpoint {
    /// A copy has begun, so Liana may hold any part of it.
    Copying {
        /// When PostgreSQL had started, if no operator has asked for the copy. Without a slot, nothing else shows that it has not
        /// gone back to an earlier state since.
        #[serde(default)]
        server_started: Option<String>,
        /// Describes the last whole copy. One that no operator has asked for must have the same columns.
        #[serde(default)]
        former: Option<Progress>,
    },
    Following(Progress),
    /// The application may since have written to Liana. Without this, a command that returns would take itself for the first.
    Finished,
}

/// How far the stream has been applied, since the copy ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    /// A random number that sets the `ONCE` keys of this copy and its stream apart from those of any other.
    pub copy_id: u64,
    /// The schema that the tables were copied with.
    pub fingerprints: Vec<u64>,
    /// What the catalog said of each projection at the copy. An earlier release did not record that.
    #[serde(default)]
    pub origins: Vec<Origin>,
    /// Where the copy's slot began. A slot before this position is that of an earlier copy.
    #[serde(default)]
    pub copied_at: Lsn,
    /// The last transaction that changed a mapped table, up to `writing`.
    #[serde(default)]
    pub last_commit: Option<Commit>,
    /// The last transaction of any kind up to `writing`, which the slot never passes. An earlier release did not record that.
    #[serde(default)]
    pub witness: Option<Commit>,
    /// When the server had started that has last shown the witness.
    #[serde(default)]
    pub server_started: Option<String>,
    /// The keys that the copy and the stream have found to collide.
    #[serde(default)]
    pub left_out: LeftOut,
    /// Liana has saved every change up to this position.
    pub saved: StreamPosition,
    /// No change after this position has been sent to Liana.
    pub writing: StreamPosition,
}

/// The two parts of a copy or a batch. An item may be written in both.
#[derive(Clone, Copy)]
pub enum Step {
    /// The deletes that make room.
    Clear,
    Write,
}

/// Reads and writes the checkpoint of one name.
pub struct CheckpointStore {
    client: Client,
    id: Id,
    /// The version that was last read or written. A write fails if another process has written since.
    version: Version,
    /// Once every shard is known to have the fence, the highest number to which a write is known to raise it on any.
    fence_reach: Option<u64>,
}

impl CheckpointStore {
    pub async fn open(client: &Client, name: &str) -> Result<(CheckpointStore, Option<Checkpoint>)> {
        let id = IdRange::TOOLS
            .id(u64::from(xxh3_64(name.as_bytes()) as u32))
            .expect("32 bits fit in an id space");
        let mut store = CheckpointStore { client: client.clone(), id, version: 0, fence_reach: None };
        let Some(object) = client.read(item::object(id)).fresh().await.context("Liana")? else {
            return Ok((store, None));
        };
        store.version = object.version;
        match serde_json::from_slice(&object.data) {
            Ok(checkpoint) if object.kind == OBJECT_TYPE => Ok((store, Some(checkpoint))),
            _ => bail!("the object {id} is not a checkpoint; delete it, or give the mapping another name"),
        }
    }

    pub async fn save_progress(&mut self, progress: &Progress) -> Result<()> {
        self.save(&Checkpoint::Following(progress.clone())).await
    }

    pub async fn save(&mut self, checkpoint: &Checkpoint) -> Result<()> {
        let write = self.client.put_object(self.id, OBJECT_TYPE, serde_json::to_vec(checkpoint)?);
        match write.if_version(self.version).await {
            Ok(written) => self.version = written.version,
            Err(Error::Conflict(_)) => {
                bail!(Temporary("another process has written the checkpoint".to_owned()))
            }
            Err(error) => return Err(error).context("Liana did not save the checkpoint"),
        }
        Ok(())
    }

    /// Makes every shard refuse the writes that were sent before the checkpoint was last saved.
    /// Each write also raises the fence on its own shard.
    pub async fn raise_fence(&mut self, cluster: &Cluster) -> Result<()> {
        let lowest_version = cluster.raise_fence(self.id, self.fence_number(Step::Clear)).await?;
        self.fence_reach = Some(lowest_version.saturating_add(Fence::MAX_LEAD));
        Ok(())
    }

    /// Whether the writes that follow the last save will raise the fence themselves. They cannot on a shard whose
    /// versions are far behind those of the checkpoint's shard.
    pub fn do_writes_raise_fence(&self) -> bool {
        self.fence_reach >= Some(self.fence_number(Step::Write))
    }

    /// The name and the number of the fence for the writes that follow the last save.
    pub fn fence(&self, step: Step) -> Option<(u64, u64)> {
        self.fence_reach.map(|_| (self.id, self.fence_number(step)))
    }

    /// Two saves are in two log entries, and each entry takes a version of its own, so the steps fit between them.
    fn fence_number(&self, step: Step) -> u64 {
        self.version + step as u64
    }
}
