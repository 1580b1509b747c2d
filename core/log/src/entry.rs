//! Describes entries and snapshots to raft-rs.

use liana_model::cluster::LogPosition;
use raft::eraftpb::{ConfState, Entry, EntryType, Snapshot};

/// Whether the data names new members. They are an option in its second byte, and postcard encodes `Some` as 1.
pub fn changes_members(data: &[u8]) -> bool {
    data.get(1) == Some(&1)
}

/// The library recognizes a membership change by its entry's type. We neither send nor save that type, so this restores
/// it from the entry's data.
pub fn with_entry_type(mut entry: Entry) -> Entry {
    if changes_members(&entry.data) {
        entry.entry_type = EntryType::EntryConfChangeV2;
    }
    entry
}

/// A snapshot as the library sees it: a position and the members, with no data.
pub fn snapshot_at(position: LogPosition, members: ConfState) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    metadata.index = position.index;
    metadata.term = position.term;
    metadata.set_conf_state(members);
    snapshot
}
