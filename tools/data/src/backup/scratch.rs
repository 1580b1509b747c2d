//! The folder into which a restore or an undo copies a backup. It holds the whole graph, so it must not outlive the command.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use crate::bulk::HANDLES_SIGNALS;

const PREFIX: &str = "liana-backup-copy-";

/// Held while a folder is deleted, so that neither a signal nor the command's own end stops the process half-way through.
static DELETING: Mutex<()> = Mutex::new(());

/// Is private, and is deleted when it is dropped or the process is interrupted. If that is killed, the next command deletes it.
pub struct Scratch {
    folder: TempDir,
    _lock: File,
}

impl Scratch {
    pub fn new(parent: Option<&Path>) -> Result<Scratch> {
        let parent = parent.map_or_else(std::env::temp_dir, Into::into);
        delete_abandoned(&parent);
        let folder = tempfile::Builder::new()
            .prefix(PREFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(&parent);
        let folder =
            folder.with_context(|| format!("cannot make a temporary folder in {}", parent.display()))?;
        let lock = File::open(folder.path())?;
        // Where folders cannot be locked, no other command takes one for abandoned either.
        _ = lock.lock();
        delete_at_signal(folder.path().into())?;
        Ok(Scratch { folder, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _deleting = DELETING.lock();
        _ = fs::remove_dir_all(self.path());
    }
}

/// A folder is locked before it gets its first file.
fn delete_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let is_own =
            |found: fs::Metadata| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && entry.metadata().is_ok_and(is_own)
            && fs::read_dir(entry.path()).is_ok_and(|mut files| files.next().is_some())
            && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok())
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}

/// It has a thread, since the command's own are busy for long stretches.
fn delete_at_signal(folder: PathBuf) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut interrupt, mut terminate) = {
        let _entered = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let watch = async move {
        tokio::select! { _ = interrupt.recv() => {} _ = terminate.recv() => {} }
        let _deleting = DELETING.lock();
        // The other threads would go on to make files under the old name.
        let aside = folder.with_extension("deleted");
        _ = fs::remove_dir_all(if fs::rename(&folder, &aside).is_ok() { aside } else { folder });
        if !HANDLES_SIGNALS.load(Relaxed) {
            eprintln!("error: interrupted");
            std::process::exit(1);
        }
    };
    std::thread::spawn(move || runtime.block_on(watch));
    Ok(())
}
