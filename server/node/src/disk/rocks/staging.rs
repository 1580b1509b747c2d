//! A replacement for the store's folder, which is built beside it and then takes its place.
//!
//! A repair never changes a file of the store. It fills a scratch folder with hard links to the good files and
//! with corrected copies of the others, opens that, and writes down the damage. Three renames then swap the
//! folders. The first, to `store.next`, is the commit point: a start that finds that name finishes the swap.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::files::if_present;
use crate::disk::folder::{DAMAGED, NEXT_STORE, STORE};
use crate::disk::scratch::Scratch;

pub struct Staging<'a> {
    data: &'a Path,
    scratch: Scratch,
}

impl Staging<'_> {
    pub fn create(data: &Path) -> io::Result<Staging<'_>> {
        Ok(Staging { data, scratch: Scratch::create(data)? })
    }

    pub fn path(&self) -> &Path {
        self.scratch.path()
    }

    pub fn link(&self, name: &str) -> io::Result<()> {
        fs::hard_link(self.data.join(STORE).join(name), self.path().join(name))
    }

    /// Copies the start of one of the store's files.
    pub fn copy(&self, name: &str, length: u64) -> io::Result<()> {
        super::table::copy_readable(&self.data.join(STORE).join(name), &self.path().join(name), length)
    }

    pub fn sync(&self, name: &str) -> io::Result<()> {
        sync(&self.path().join(name))
    }

    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.path().join(name), bytes)?;
        self.sync(name)
    }

    /// Returns the old store's folder.
    pub fn commit(self) -> io::Result<Scratch> {
        sync(self.path())?;
        fs::rename(self.path(), self.data.join(NEXT_STORE))?;
        sync(self.data)?;
        swap(self.data)
    }
}

pub fn finish_interrupted_swap(data: &Path) -> io::Result<()> {
    if fs::exists(data.join(NEXT_STORE))? {
        swap(data)?;
    }
    Ok(())
}

fn swap(data: &Path) -> io::Result<Scratch> {
    let old = Scratch::reserve(data);
    if_present(fs::rename(data.join(STORE), old.path()))?;
    fs::rename(data.join(NEXT_STORE), data.join(STORE))?;
    sync(data).map(|()| old)
}

/// Links those of the store's files that exist into a new folder, which only an operator deletes.
pub fn keep_originals(data: &Path, names: &[String]) -> io::Result<Option<PathBuf>> {
    let (store, kept) = (data.join(STORE), data.join(format!("{DAMAGED}{}", crate::clock::now().wall_us)));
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
    sync(data).map(|()| Some(kept))
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
