//! The one thing that the log knows of an entry's data.

use raft::eraftpb::{Entry, EntryType};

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
