//! What a new volume already holds.

/// The folders of ext4, NTFS, NetApp over SMB, and Synology. Other systems hide theirs, as in `.snapshot` and `.zfs`.
const SYSTEM_FOLDERS: [&str; 7] = [
    "lost+found",
    "System Volume Information",
    "$RECYCLE.BIN",
    "~snapshot",
    "#recycle",
    "#snapshot",
    "@eaDir",
];

/// Whether a folder with an entry of this name still counts as empty. Liana never reads, writes or deletes such an entry.
pub fn is_system_entry(name: &str) -> bool {
    name.starts_with('.') || SYSTEM_FOLDERS.contains(&name)
}
