//! A test of `commit_guard.h`: an edit reaches the MANIFEST, but its sync fails.
#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rocksdb::{DB, Options};

fn open(folder: &Path) -> DB {
    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_env(&super::environment().unwrap());
    DB::open(&options, folder).unwrap()
}

/// Runs `commit` while RocksDB's descriptor of the MANIFEST leads to a pipe, which takes writes and refuses syncs. What
/// was written is then added to the real file.
fn with_failing_sync(folder: &Path, commit: impl FnOnce()) {
    let paths = |folder: &Path| fs::read_dir(folder).unwrap().flatten().map(|entry| entry.path());
    let manifest = folder.join(fs::read_to_string(folder.join("CURRENT")).unwrap().trim());
    let identity = |path: &PathBuf| fs::metadata(path).map(|file| (file.dev(), file.ino())).ok();
    let link = paths(Path::new("/proc/self/fd")).find(|link| identity(link) == identity(&manifest)).unwrap();
    let number = link.file_name().unwrap().to_str().unwrap().parse().unwrap();
    // SAFETY: the database keeps the descriptor open until the commit fails, and this value never closes it.
    let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number) });
    let (mut reader, writer) = io::pipe().unwrap();
    rustix::io::dup2(writer, &mut descriptor).unwrap();
    commit();
    let mut edit = [0; 4096];
    let length = io::Read::read(&mut reader, &mut edit).unwrap();
    File::options().append(true).open(manifest).unwrap().write_all(&edit[..length]).unwrap();
}

#[test]
fn a_flush_whose_commit_failed_keeps_its_table_although_an_option_is_changed() {
    let folder = tempfile::tempdir().unwrap();
    let db = open(folder.path());
    db.put("key", "value").unwrap();
    with_failing_sync(folder.path(), || assert!(db.flush().is_err()));
    _ = db.set_options(&[("level0_file_num_compaction_trigger", "9")]);
    drop(db);
    assert_eq!(open(folder.path()).get("key").unwrap().unwrap(), b"value");
}
