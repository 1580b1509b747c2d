//! Slows a leader's disk from outside the program, through a preloaded library. See `slow_disk.c`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// The file in a leader's folder that holds its current delay.
const DELAY_FILE: &str = "disk-delay";

/// The compiled library.
pub struct SlowDisk(PathBuf);

impl SlowDisk {
    pub fn compile(dir: &Path) -> Result<SlowDisk> {
        ensure!(cfg!(target_os = "linux"), "--disk-faults works only on Linux");
        let source = std::path::absolute(dir.join("slow-disk.c"))?;
        let library = source.with_extension("so");
        fs::write(&source, include_str!("slow_disk.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-O2", "-shared", "-fPIC"]).arg(&source).args(["-ldl", "-o"]).arg(&library);
        let status = compiler.status().context("--disk-faults needs a C compiler named cc")?;
        ensure!(status.success(), "cannot compile {}", source.display());
        Ok(SlowDisk(library))
    }

    /// Makes `command` preload the library, with no delay at first.
    pub fn attach(&self, command: &mut Command, node_folder: &Path) -> io::Result<()> {
        fs::create_dir_all(node_folder)?;
        command.env("LD_PRELOAD", &self.0).env("LIANA_DISK_DELAY_FILE", node_folder.join(DELAY_FILE));
        self.set_delay(node_folder, Duration::ZERO)
    }

    pub fn set_delay(&self, node_folder: &Path, delay: Duration) -> io::Result<()> {
        // The leader has the file mapped, and would crash if it were truncated.
        let mut file =
            File::options().write(true).create(true).truncate(false).open(node_folder.join(DELAY_FILE))?;
        file.write_all(&u32::try_from(delay.as_micros()).unwrap_or(u32::MAX).to_ne_bytes())
    }
}
