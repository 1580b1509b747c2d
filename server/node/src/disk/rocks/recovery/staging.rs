//! Builds a replacement for the store's folder beside that folder, and then swaps the two atomically.
//!
//! The staging folder is filled with hard links to the good files and with corrected copies of the others, so the
//! work is proportional to the damage. Three renames then swap the folders:
//!
//! ```text
//! 1. scratch-A  → store.next     the commit point
//! 2. store      → scratch-B      deleted once no snapshot reads from it
//! 3. store.next → store
//! ```
//!
//! A crash before step 1 leaves the old store untouched. After step 1, the next start finds `store.next` and finishes
//! the swap.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::disk::bad_sectors;
use crate::disk::data_folder::{DAMAGED_PREFIX, NEXT_STORE, STORE};
use crate::disk::rocks::format::files::if_present;
use crate::disk::scratch::ScratchFolder;

/// A new store that is being built. It is deleted if it is dropped before [`Self::commit`].
pub struct StagingFolder<'a> {
    data: &'a Path,
    scratch: ScratchFolder,
}

impl StagingFolder<'_> {
    pub fn create(data: &Path) -> io::Result<StagingFolder<'_>> {
        Ok(StagingFolder { data, scratch: ScratchFolder::create(data)? })
    }

    pub fn path(&self) -> &Path {
        self.scratch.path()
    }

    /// Adds a hard link to one of the current store's files.
    pub fn link(&self, name: &str) -> io::Result<()> {
        fs::hard_link(self.data.join(STORE).join(name), self.path().join(name))
    }

    /// Adds a copy of one of the current store's tables, with zeros for what cannot be read. The copy is not synced.
    pub fn copy_readable(&self, name: &str, size: u64) -> io::Result<()> {
        bad_sectors::copy_readable(&self.data.join(STORE).join(name), &self.path().join(name), size)
    }

    /// Adds a copy of the first `length` bytes of one of the current store's files, and returns it unsynced.
    pub fn copy(&self, name: &str, length: u64) -> io::Result<File> {
        let mut copy = File::create_new(self.path().join(name))?;
        io::copy(&mut File::open(self.data.join(STORE).join(name))?.take(length), &mut copy)?;
        Ok(copy)
    }

    pub fn sync(&self, name: &str) -> io::Result<()> {
        sync(&self.path().join(name))
    }

    /// Adds a new file, and syncs it.
    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.path().join(name), bytes)?;
        self.sync(name)
    }

    /// Makes this folder the store, and returns the old store's folder.
    pub fn commit(self) -> io::Result<ScratchFolder> {
        sync(self.path())?;
        fs::rename(self.path(), self.data.join(NEXT_STORE))?;
        sync(self.data)?;
        swap(self.data)
    }
}

/// Completes a commit that a crash has interrupted, if there is one.
pub fn finish_interrupted_swap(data: &Path) -> io::Result<()> {
    if fs::exists(data.join(NEXT_STORE))? {
        swap(data)?;
    }
    Ok(())
}

fn swap(data: &Path) -> io::Result<ScratchFolder> {
    let old = ScratchFolder::reserve(data);
    if_present(fs::rename(data.join(STORE), old.path()))?;
    fs::rename(data.join(NEXT_STORE), data.join(STORE))?;
    sync(data)?;
    Ok(old)
}

/// Links the named files of the store into a new `damaged-*` folder, which only an operator deletes. Returns that
/// folder, or `None` if none of the files exists.
pub fn keep_originals(data: &Path, names: &[String]) -> io::Result<Option<PathBuf>> {
    let store = data.join(STORE);
    let kept = data.join(format!("{DAMAGED_PREFIX}{}", crate::clock::now().wall_us));
    let mut is_created = false;
    for name in names {
        if fs::exists(store.join(name))? {
            fs::create_dir_all(&kept)?;
            fs::hard_link(store.join(name), kept.join(name))?;
            is_created = true;
        }
    }
    if !is_created {
        return Ok(None);
    }
    sync(&kept)?;
    sync(data)?;
    Ok(Some(kept))
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
