//! A private ext4 file system on a loop device, whose power can be cut.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

const IMAGE_BYTES: u64 = 2 << 30;
/// `EXT4_IOC_SHUTDOWN`, with which xfstests imitates a power cut.
const SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
/// `EXT4_GOING_FLAGS_NOLOGFLUSH`: neither the journal nor any data is written first.
const NO_LOG_FLUSH: u32 = 2;
const UNMOUNT_ATTEMPTS: usize = 100;

/// A mounted ext4 image with the default options. It is unmounted when it is dropped.
pub struct Volume {
    image: PathBuf,
    pub root: PathBuf,
}

impl Volume {
    pub fn create(folder: &Path) -> Result<Volume> {
        let volume = Volume { image: folder.join("image"), root: folder.join("volume") };
        File::create(&volume.image)?.set_len(IMAGE_BYTES)?;
        fs::create_dir(&volume.root)?;
        run(Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).arg(&volume.image))?;
        volume.mount()?;
        Ok(volume)
    }

    /// Shuts the file system down. Nothing more reaches the disk, and every later write and sync fails.
    #[allow(unsafe_code)]
    pub fn cut_power(&self) -> Result<()> {
        let root = File::open(&self.root)?;
        ensure!(root.metadata()?.dev() != self.image.metadata()?.dev(), "the image is not mounted");
        // SAFETY: this request reads one u32 through its pointer, although its number says that it writes
        // one.
        unsafe { ioctl(&root, Setter::<SHUTDOWN, u32>::new(NO_LOG_FLUSH)) }.context("cannot shut ext4 down")
    }

    /// Drops the page cache and replays ext4's journal, as a reboot would.
    pub fn restore_power(&self) -> Result<()> {
        self.unmount()?;
        self.mount()
    }

    fn mount(&self) -> Result<()> {
        run(Command::new("mount").args(["-o", "loop"]).arg(&self.image).arg(&self.root))
    }

    /// Retries for a while, because a child process that another trial is spawning briefly inherits this
    /// process's open files.
    fn unmount(&self) -> Result<()> {
        let unmount = || run(Command::new("umount").arg(&self.root));
        for _ in 0..UNMOUNT_ATTEMPTS {
            if unmount().is_ok() {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        unmount()
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = run(Command::new("umount").arg("--lazy").arg(&self.root));
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
