//! What the parts of the state machine share while they apply one entry.

use std::collections::BTreeMap;

use liana_model::change::Change;
use liana_model::cluster::Topology;
use liana_model::command::{InverseWrite, Outcome, Receipt};
use liana_model::history::HistoryId;
use liana_model::{Id, ShardId, Version, Watermark};
use serde::{Deserialize, Serialize};

use super::ids::UpcomingIds;
use super::members::Members;
use super::outbox::OutboxBacklog;
use super::prefetch::Rows;
use crate::engine::CopyPrefix;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub history: HistoryId,
    /// The nonce of the primary that proposed the last entry with any content.
    pub nonce: u32,
    pub index: u64,
    pub term: u64,
    pub watermark: Watermark,
    /// The last id that `OBJ.ADD` handed out.
    pub last_id: Id,
    pub shape_epoch: u64,
    /// In this history, the sequence numbers of the inverse writes to each shard start after this one.
    pub outbox_start: u64,
    /// The highest sequence number that an inverse write has had.
    pub last_sequence: u64,
}

/// What came of a command on the shard that ordered it.
#[derive(Debug)]
pub enum CommandResult {
    Final(Outcome),
    AwaitsInverse(PendingInverse),
}

/// A write that is saved here, and may be acknowledged once another shard has applied its inverse write.
#[derive(Debug)]
pub struct PendingInverse {
    pub receipt: Receipt,
    pub to: ShardId,
    pub sequence: u64,
    /// If it asks for a report, the receipt's version must come from that.
    pub write: InverseWrite,
}

pub struct Writer<'a> {
    pub area: CopyPrefix,
    pub progress: &'a mut Progress,
    pub members: &'a Members,
    pub backlogs: &'a mut BTreeMap<ShardId, OutboxBacklog>,
    pub topology: &'a Topology,
    pub rows: Rows<'a>,
    pub ids: &'a mut UpcomingIds,
    pub changes: &'a mut Vec<Change>,
    /// How many bytes of stored data the entry's commands have gone through.
    pub effort: &'a mut usize,
}

impl Writer<'_> {
    pub fn next_version(&mut self) -> Version {
        let version = &mut self.progress.watermark.version;
        *version = version.saturating_add(1);
        *version
    }

    pub fn receipt(&self, result: u64, version: Version) -> Receipt {
        Receipt { result, version, watermark: self.progress.watermark.version, inverse: None }
    }

    pub fn is_local(&self, id: Id) -> bool {
        self.topology.shard_of(id) == self.area.shard
    }
}

impl From<Outcome> for CommandResult {
    fn from(outcome: Outcome) -> CommandResult {
        CommandResult::Final(outcome)
    }
}

impl From<Receipt> for CommandResult {
    fn from(receipt: Receipt) -> CommandResult {
        CommandResult::Final(Outcome::Done(receipt))
    }
}
