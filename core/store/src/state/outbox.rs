//! The transactional outbox, which carries the inverse half of a link to the shard of its other end.
//!
//! The entry that writes a link also saves an *inverse write* in the shard's outbox, with a sequence number. The
//! primary delivers it, perhaps more than once. The destination keeps a *cursor* for each source, so it applies the
//! inverse writes in order, each once. A later entry at the source then *settles* them, which deletes them.
//!
//! Thousands of shards make millions of pairs, so a pair with nothing on its way costs no memory and no work:
//!
//! - A source knows only its [`OutboxBacklog`] for each destination that has one, and finds those at a start by scanning
//!   the outbox. A new backlog is numbered from above every number that the shard has used. So numbers rise, and are
//!   consecutive within a backlog. Each delivery says which number is the last confirmed, and the cursor jumps there.
//! - A cursor is a row like any other, and is prefetched when a delivery needs it.

use std::collections::BTreeMap;

use liana_model::command::{InverseWrite, Outcome, Receipt, VersionRequest};
use liana_model::{ShardId, Version};
use serde::{Deserialize, Serialize};

use super::Machine;
use super::writer::{CommandResult, PendingInverse, Writer};
use crate::engine::{CopyPrefix, Read, Result, Space, keys};

/// The inverse writes to one shard that are not settled have the numbers `settled + 1..=issued`.
#[derive(Clone, Copy, Debug)]
pub struct OutboxBacklog {
    pub settled: u64,
    pub issued: u64,
}

/// How far a shard has applied the inverse writes of one source.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OutboxCursor {
    pub received: u64,
    /// What `received` was when the source's numbers last jumped.
    pub received_before_jump: u64,
}

impl OutboxBacklog {
    fn empty_at(sequence: u64) -> OutboxBacklog {
        OutboxBacklog { settled: sequence, issued: sequence }
    }

    pub fn count(&self) -> u64 {
        self.issued - self.settled
    }
}

pub fn read_backlogs(engine: &dyn Read, area: CopyPrefix) -> Result<BTreeMap<ShardId, OutboxBacklog>> {
    let (range, mut backlogs) = (area.outbox(), BTreeMap::new());
    engine.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |key, _| {
        let (to, sequence) = keys::place_in_outbox(key);
        backlogs.entry(to).or_insert(OutboxBacklog::empty_at(sequence.saturating_sub(1))).issued = sequence;
        true
    })?;
    Ok(backlogs)
}

impl Machine {
    /// The backlogs that are not empty, by destination.
    pub fn outbox_backlogs(&self) -> &BTreeMap<ShardId, OutboxBacklog> {
        &self.backlogs
    }

    pub fn outbox_backlog(&self, to: ShardId) -> OutboxBacklog {
        self.backlogs.get(&to).copied().unwrap_or(OutboxBacklog::empty_at(self.progress.last_sequence))
    }

    pub fn last_sequence(&self) -> u64 {
        self.progress.last_sequence
    }
}

impl Writer<'_> {
    pub fn issue(&mut self, to: ShardId, write: InverseWrite, receipt: Receipt) -> CommandResult {
        let backlog = self.backlogs.entry(to).or_insert(OutboxBacklog::empty_at(self.progress.last_sequence));
        backlog.issued = backlog.issued.saturating_add(1);
        let sequence = backlog.issued;
        self.progress.last_sequence = self.progress.last_sequence.max(sequence);
        self.rows.save(self.area.inverse_write(to, sequence), &write);
        CommandResult::AwaitsInverse(PendingInverse { receipt, to, sequence, write })
    }

    pub fn settle(&mut self, to: ShardId, through: u64) {
        let Some(backlog) = self.backlogs.get_mut(&to) else { return };
        while backlog.settled < through.min(backlog.issued) {
            backlog.settled += 1;
            self.rows.delete(self.area.inverse_write(to, backlog.settled));
        }
        if backlog.count() == 0 {
            self.backlogs.remove(&to);
        }
    }

    /// Skips the writes that are applied already, and applies none if some before `first` are missing.
    pub fn receive(
        &mut self,
        from: ShardId,
        confirmed: u64,
        first: u64,
        writes: Vec<InverseWrite>,
    ) -> Result<Outcome> {
        let mut cursor: OutboxCursor = self.rows.load(self.area.cursor(from))?.unwrap_or_default();
        if confirmed > cursor.received {
            cursor = OutboxCursor { received: confirmed, received_before_jump: cursor.received };
        }
        let mut reports = Vec::new();
        if let Some(applied) = cursor.received.saturating_add(1).checked_sub(first) {
            for write in writes.into_iter().skip(applied as usize) {
                cursor.received = cursor.received.saturating_add(1);
                // A source that was recovered from an old copy does not know that this one has arrived. To apply it
                // again would undo the later writes to the link, of which this shard may have the last copy.
                if write.first_number.is_none_or(|number| number > cursor.received_before_jump) {
                    reports.extend(self.apply_inverse(write)?.map(|version| (cursor.received, version)));
                }
            }
            self.rows.save(self.area.cursor(from), &cursor);
        }
        Ok(Outcome::InversesApplied {
            through: cursor.received,
            watermark: self.progress.watermark.version,
            versions: reports,
        })
    }

    fn apply_inverse(&mut self, write: InverseWrite) -> Result<Option<Version>> {
        let version = self.next_version();
        for assignment in write.assignments {
            self.assign(assignment, version)?;
        }
        Ok(match write.version_request {
            None => None,
            Some(VersionRequest::Replay(digest)) => {
                self.recall(Some(digest))?.map(|(_, (_, version))| version)
            }
            Some(VersionRequest::Version { list, once }) => {
                let version = self.list_version(list)?;
                self.remember(once, 0, version);
                Some(version)
            }
        })
    }
}
