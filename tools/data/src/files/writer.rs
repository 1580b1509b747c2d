//! Writes rows in the formats that `reader` reads.

use std::fs::{self, File, TryLockError};
use std::io::{BufWriter, Error, Result, Write, stdout};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::write::GzEncoder;
use liana_client::Version;

use super::columns::TTL;
use super::format::Dialect;
use super::json;
use crate::row::Row;

/// A file that is written under a temporary name, and renamed once it is complete and synced. It is compressed if its
/// name ends with `.gz`. Only its owner can read it.
pub struct OutputFile {
    destination: Box<dyn Write + Send>,
    gzip: Option<GzEncoder<Vec<u8>>>,
    /// The locked file, its temporary path and its final path. `None` for a pipe or a device, and once it is renamed.
    partial: Option<(File, PathBuf, PathBuf)>,
}

impl OutputFile {
    /// The suffix of the temporary name.
    pub const PARTIAL_SUFFIX: &str = ".partial";

    /// Creates a file, or uses standard output if the path is `-`.
    pub fn create(path: &Path) -> Result<BufWriter<OutputFile>> {
        let (destination, partial): (Box<dyn Write + Send>, _) = match replaceable_file(path) {
            _ if path == Path::new("-") => (Box::new(stdout()), None),
            None => (Box::new(File::create(path)?), None),
            Some(target) => {
                let mut partial = target.as_os_str().to_owned();
                partial.push(OutputFile::PARTIAL_SUFFIX);
                let file = create_locked(partial.as_ref())?;
                (Box::new(file.try_clone()?), Some((file, partial.into(), target)))
            }
        };
        let is_zipped = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"));
        let gzip = if is_zipped { Some(GzEncoder::new(Vec::new(), Compression::fast())) } else { None };
        Ok(BufWriter::with_capacity(128 << 10, OutputFile { destination, gzip, partial }))
    }

    /// Whether nobody sees what has been written until it is finished.
    pub fn can_start_over(&self) -> bool {
        self.partial.is_some()
    }

    pub fn finish(buffered: BufWriter<OutputFile>) -> Result<()> {
        let mut output = buffered.into_inner()?;
        if let Some(gzip) = output.gzip.take() {
            output.destination.write_all(&gzip.finish()?)?;
        }
        output.flush()?;
        let Some((file, partial, path)) = &output.partial else { return Ok(()) };
        file.sync_all()?;
        ensure_still_at(file, partial)?;
        fs::rename(partial, path)?;
        let path = std::path::absolute(path)?;
        // The temporary name may now be another command's.
        output.partial = None;
        File::open(path.parent().unwrap_or(&path))?.sync_all()
    }
}

/// The file that a path leads to, through any symbolic links. `None` for a pipe, a device or an open descriptor.
fn replaceable_file(path: &Path) -> Option<PathBuf> {
    if fs::symlink_metadata(path).is_err() {
        return Some(path.into());
    }
    let target = fs::canonicalize(path).ok().filter(|target| target.is_file())?;
    // That succeeded, so the links have an end.
    let mut links = std::iter::successors(Some(path.to_owned()), |link| {
        Some(link.parent()?.join(link.read_link().ok()?))
    });
    (!links.any(|link| link.starts_with("/dev/fd") || link.starts_with("/proc"))).then_some(target)
}

/// Keeps other commands from writing a file or a folder, until it is closed or the process dies.
pub fn lock_for_writing(file: &File) -> Result<()> {
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::other("another command is writing it"),
        TryLockError::Error(error) => error,
    })
}

/// A lock guards a file or a folder and not its name, under which another command may by now be writing a new one.
pub fn ensure_still_at(locked: &File, path: &Path) -> Result<()> {
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    if fs::metadata(path).map(identity).ok() != Some(identity(locked.metadata()?)) {
        return Err(Error::other(format!("{} has been moved or replaced meanwhile", path.display())));
    }
    Ok(())
}

fn create_locked(path: &Path) -> Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    lock_for_writing(&file)?;
    // The last holder of the lock may have finished the file, and renamed it, since it was opened.
    ensure_still_at(&file, path)?;
    file.set_len(0)?;
    Ok(file)
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        let Some(gzip) = &mut self.gzip else { return self.destination.write(bytes) };
        let taken = gzip.write(bytes)?;
        self.destination.write_all(&std::mem::take(gzip.get_mut())).map(|()| taken)
    }

    fn flush(&mut self) -> Result<()> {
        self.destination.flush()
    }
}

impl Drop for OutputFile {
    fn drop(&mut self) {
        if let Some((file, partial, _)) = &self.partial
            && ensure_still_at(file, partial).is_ok()
        {
            _ = fs::remove_file(partial);
        }
    }
}

pub enum Writer {
    /// CSV holds the data's bytes unchanged, even if they are not UTF-8.
    Csv {
        csv: Box<csv::Writer<BufWriter<OutputFile>>>,
        has_ttls: bool,
    },
    Json(Box<BufWriter<OutputFile>>),
}

impl Writer {
    /// `has_ttls` says whether a CSV file of objects gets a column for them.
    pub fn new(
        output: BufWriter<OutputFile>,
        path: &Path,
        dialect: &Dialect,
        is_links: bool,
        has_ttls: bool,
    ) -> Result<Writer> {
        let delimiter = dialect.delimiter(path);
        if !dialect.writes_csv(path) {
            return Ok(Writer::Json(Box::new(output)));
        }
        let csv = |output, quotes_all| {
            let style = if quotes_all { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
            csv::WriterBuilder::new().delimiter(delimiter).quote_style(style).from_writer(output)
        };
        // A file with tabs is read as quoted only if it begins with a quote.
        let mut first = csv(output, delimiter == b'\t');
        if dialect.no_header {
            return Ok(Writer::Csv { csv: Box::new(first), has_ttls });
        }
        let names = if is_links { &["id1", "id2", "time", "data"][..] } else { &["id", "data"] };
        first.write_record(names.iter().chain(has_ttls.then_some(&TTL)))?;
        let output = first.into_inner().map_err(|error| error.into_error())?;
        Ok(Writer::Csv { csv: Box::new(csv(output, false)), has_ttls })
    }

    pub fn write(&mut self, row: &Row, version: Option<Version>) -> Result<()> {
        let (csv, has_ttls) = match self {
            Writer::Json(output) => return json::write_exported(output, row, version),
            Writer::Csv { csv, has_ttls } => (csv, *has_ttls),
        };
        let numbers = match *row {
            Row::Object { id, .. } => [Some(id), None, None],
            Row::Link { id1, id2, time, .. } => [Some(id1), Some(id2), time],
        };
        numbers.iter().flatten().try_for_each(|number| csv.write_field(number.to_string()))?;
        csv.write_field(row.data())?;
        Ok(csv.write_record(has_ttls.then(|| row.ttl().map(|ttl| ttl.to_string()).unwrap_or_default()))?)
    }

    pub fn finish(self) -> Result<()> {
        OutputFile::finish(match self {
            Writer::Csv { csv, .. } => csv.into_inner().map_err(|error| error.into_error())?,
            Writer::Json(output) => *output,
        })
    }
}
