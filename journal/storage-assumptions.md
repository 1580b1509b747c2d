# What the store assumes of the kernel, RocksDB and raft-rs

We read the code that syncs against `fsync(2)`, the sources of RocksDB 11.8.1, and the documentation and sources of raft-rs 0.7.0. We found no way to lose an acknowledged write on Linux.

| Assumption | What we read |
|---|---|
| A failed sync of the log is never retried as if nothing had happened. | RocksDB's file writer remembers the error, and fails each later sync. With `paranoid_checks`, the default, it stops all writes too. The leader then opens the store again, which writes the log's contents to new tables. |
| A new file of the log is in its folder before its writes are acknowledged. | `fsync` does not cover a file's name. `SyncWalImpl` syncs the folder after a new file. |
| No table is ahead of the log after a power cut. | A flush first syncs the closed logs, but only because the database has several column families. |
| The MANIFEST's last sequence number is that of a table. | An edit raises it to the largest number of the files that it adds. |
| `fdatasync` is enough for a file that has grown. | It includes the length. |
| A vote or an append's answer waits for its sync. | `Ready::must_sync` covers a new term, a vote, entries and a snapshot. It does not cover the commit index, which we do not save. |
| The applied index may stand in for the commit index. | raft-rs warns that this can hide a lost log. Here both are in one write-ahead log, and [the synced position](synced-position.md) shows a loss. |
| A candidate may ask for votes before its sync. | raft-rs assumes otherwise, and asserts that a new primary's log is durable. That holds because votes are counted only after the candidate's own has been synced, and syncs are in order. |
| A late sync does not vouch for entries that have been replaced. | `maybe_persist` checks the term, and that the index is below the unwritten entries. |

## Two experiments

Our tests make a sync fail without the kernel's knowledge, so the pages are still written later. To get real errors of write-back, we put a standalone server on ext4 in a sparse image, and kept taking away the room under that image.
After every three such faults we killed the server, ran `e2fsck`, and mounted the image again. In 12 rounds the leader stopped its writes 30 times. It resumed by itself, and no restart found a write missing or reported damage.
So it was in 8 rounds with [a copy of the log's end](bugs/serial-syncs.md#one-sync-for-a-commit) in every sync.

A preloaded library also failed syncs, writes, truncations, renames, links, deletions and `mkdir` at random, with `EIO` or `ENOSPC`. In 24 rounds the process never ended, and no restart found a write missing.

## Three syncs that were missing

These were found by reading, and are fixed.

| Missing | Fix | Test |
|---|---|---|
| If the data folder's parent was new too, only the data folder's own name was synced. | A folder without an identity syncs every folder above it on its file system. It cannot know which are new, since an earlier start may have made them and failed. | `a_start_syncs_every_new_folder_above_its_data_and_the_identity_that_it_finds` |
| `Identity::save_as` skipped a file that had the right contents, even if an earlier sync had failed. So did a raise of the format. | It writes the bytes again: after a failed sync Linux marks the pages clean, so a second sync alone would do nothing. That adds four syncs to a start. | The same, and `a_raise_of_the_format_that_has_failed_is_made_again_although_a_file_shows_it` |
| `ConfigRecord::update` did the same. Only its folder's sync can have failed, since the file is synced before its rename. | It syncs the folder before it relies on the record. | `a_record_does_not_count_while_its_folder_cannot_be_synced` |
| The build of RocksDB did not define `HAVE_FULLFSYNC`, so on macOS its syncs did not flush the disk's cache. | `.cargo/config.toml` defines it for those targets. | None. It has not been built or run on macOS. |
