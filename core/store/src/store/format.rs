//! Keeps the disk's [format](liana_model::format) at least as new as anything that the disk holds.
//!
//! A newer format reaches a store in a cluster config, a log entry or a snapshot, and any of the three can come first.
//! The store records the format before it acts on any of them. So an older program, which looks only at that record,
//! never opens a disk that it would misread.

use liana_engine::{DiskError, Result};
use liana_model::format::Format;
use liana_protocol::peer::raft::GroupMessage;
use liana_state::EntryPayload;

use super::Store;

impl Store {
    /// Prepares the disk for data of this format. It fails if the node does not know the format, which stops the node.
    pub(super) fn require_format(&mut self, format: Format, subject: &str) -> Result<()> {
        let known = self.settings.formats;
        known
            .check(format.migrated())
            .map_err(|unknown| DiskError::Invalid(format!("{subject} {unknown}")))?;
        self.record_format(format)
    }

    /// Prepares the disk for what the message carries. Returns false if the node does not know its format, in which
    /// case the message must be dropped.
    pub(super) fn admit_format(&mut self, message: &GroupMessage) -> Result<bool> {
        fail::fail_point!("format-of-entries-not-recorded", |_| Ok(true));
        let Some(format) = newest_format_in(message) else { return Ok(true) };
        if !self.settings.formats.contains(format.migrated()) {
            return Ok(false);
        }
        self.record_format(format).map(|()| true)
    }

    fn record_format(&mut self, format: Format) -> Result<()> {
        if format > self.recorded_format && self.is_writable() {
            self.batch.engine().raise_format(format)?;
            self.recorded_format = format;
        }
        Ok(())
    }
}

/// Returns `None` if the message carries nothing that would be stored.
fn newest_format_in(message: &GroupMessage) -> Option<Format> {
    match message {
        GroupMessage::Snapshot(chunk) => Some(chunk.format),
        _ => message.entries().iter().filter_map(|(_, data)| EntryPayload::format_of(data)).max(),
    }
}
