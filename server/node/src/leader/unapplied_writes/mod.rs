//! Saves the writes that a recovery does not apply, as a file of JSON lines for the operator.

mod json;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use liana_model::recovery::UnappliedWrite;

use crate::clock;

const WARNING: &str = "`liana recover` did not apply these writes. Some were acknowledged. Others may have been refused, may never \
    have been committed, or may be in the graph already, and later writes may have replaced any of them. Check each before you make it again.";

/// A file that is created by its first write, so that a recovery with nothing to list leaves none.
pub struct UnappliedFile {
    folder: PathBuf,
    path: PathBuf,
    /// Becomes the first error, after which nothing more is written.
    writer: io::Result<Option<BufWriter<File>>>,
}

impl UnappliedFile {
    /// The time in the file's name keeps one attempt from overwriting another's, which may have read more of the log.
    pub fn new(folder: PathBuf, subject: &str) -> UnappliedFile {
        let path = folder.join(format!("{}-{subject}.jsonl", clock::now().wall_us));
        UnappliedFile { folder, path, writer: Ok(None) }
    }

    pub fn add(&mut self, write: UnappliedWrite) {
        let Some(line) = json::line(write) else { return };
        if let Ok(None) = self.writer {
            self.writer = self.create().map(Some);
        }
        if let Ok(Some(writer)) = &mut self.writer
            && let Err(error) = writeln!(writer, "{line}")
        {
            // The disk may be full, and the log still has all that the file had.
            _ = fs::remove_file(&self.path);
            self.writer = Err(error);
        }
    }

    /// Returns whether every write is durable, and otherwise logs why not.
    pub fn save(&mut self) -> bool {
        let result = self.sync();
        if let Err(error) = &result {
            tracing::error!("cannot write {}: {error}", self.path.display());
        }
        result.is_ok()
    }

    fn create(&self) -> io::Result<BufWriter<File>> {
        fs::create_dir_all(&self.folder)?;
        let mut writer = BufWriter::new(File::create_new(&self.path)?);
        writeln!(writer, "{}", serde_json::json!({ "warning": WARNING }))?;
        Ok(writer)
    }

    fn sync(&mut self) -> io::Result<()> {
        let Some(writer) = std::mem::replace(&mut self.writer, Ok(None))? else { return Ok(()) };
        writer.into_inner()?.sync_all()?;
        File::open(&self.folder)?.sync_all()?;
        // The folder itself may be new.
        File::open(self.folder.join(".."))?.sync_all()?;
        tracing::warn!("saved the writes that a recovery does not apply in {}", self.path.display());
        Ok(())
    }
}
