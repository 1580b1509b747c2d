//! Writes rows as the reader reads them.

use std::fs::{self, File};
use std::io::{BufWriter, Result, Write, stdout};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::write::GzEncoder;

use super::format::{Dialect, Format};
use super::json;
use crate::row::Row;

/// A file that gets its name only once it is whole and on the disk. It is gzipped if the name says so.
pub struct Sink {
    plain: Box<dyn Write>,
    zipper: Option<GzEncoder<Vec<u8>>>,
    /// Absent for a pipe or a device.
    draft: Option<(PathBuf, PathBuf)>,
}

impl Sink {
    /// What a file's name ends with until it is whole.
    pub const DRAFT: &str = ".partial";

    /// `-` is standard output.
    pub fn create(path: &Path) -> Result<BufWriter<Sink>> {
        let mut draft = path.as_os_str().to_owned();
        draft.push(Sink::DRAFT);
        let (plain, draft): (Box<dyn Write>, _) = match fs::symlink_metadata(path) {
            _ if path == Path::new("-") => (Box::new(stdout()), None),
            Ok(found) if !found.is_file() => (Box::new(File::create(path)?), None),
            _ => (Box::new(File::create(&draft)?), Some((draft.into(), path.into()))),
        };
        let is_zipped = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"));
        let zipper = is_zipped.then(|| GzEncoder::new(Vec::new(), Compression::fast()));
        Ok(BufWriter::with_capacity(128 << 10, Sink { plain, zipper, draft }))
    }

    pub fn finish(buffered: BufWriter<Sink>) -> Result<()> {
        let mut sink = buffered.into_inner()?;
        if let Some(zipper) = sink.zipper.take() {
            sink.plain.write_all(&zipper.finish()?)?;
        }
        sink.flush()?;
        let Some((draft, path)) = &sink.draft else { return Ok(()) };
        File::open(draft)?.sync_all()?;
        fs::rename(draft, path)?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        let Some(zipper) = &mut self.zipper else { return self.plain.write(bytes) };
        let taken = zipper.write(bytes)?;
        self.plain.write_all(&std::mem::take(zipper.get_mut())).map(|()| taken)
    }

    fn flush(&mut self) -> Result<()> {
        self.plain.flush()
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.draft.iter().for_each(|(draft, _)| _ = fs::remove_file(draft));
    }
}

pub enum Writer {
    /// Data goes in as it is, whatever its bytes.
    Csv(Box<csv::Writer<BufWriter<Sink>>>),
    Json(Box<BufWriter<Sink>>),
}

impl Writer {
    pub fn create(path: &Path, dialect: &Dialect, is_links: bool) -> Result<Writer> {
        let sink = Sink::create(path)?;
        if dialect.format(path) == Some(Format::Jsonl) {
            return Ok(Writer::Json(Box::new(sink)));
        }
        let mut csv = csv::WriterBuilder::new().delimiter(dialect.delimiter(path)).from_writer(sink);
        if !dialect.no_header {
            csv.write_record(if is_links { &["id1", "id2", "time", "data"][..] } else { &["id", "data"] })?;
        }
        Ok(Writer::Csv(Box::new(csv)))
    }

    pub fn write(&mut self, row: &Row) -> Result<()> {
        let csv = match self {
            Writer::Json(sink) => return json::write(sink, None, row),
            Writer::Csv(csv) => csv,
        };
        let numbers = match *row {
            Row::Object { id, .. } => [Some(id), None, None],
            Row::Link { id1, id2, time, .. } => [Some(id1), Some(id2), time],
        };
        numbers.iter().flatten().try_for_each(|number| csv.write_field(number.to_string()))?;
        Ok(csv.write_record([row.data()])?)
    }

    pub fn finish(self) -> Result<()> {
        Sink::finish(match self {
            Writer::Csv(csv) => csv.into_inner().map_err(|error| error.into_error())?,
            Writer::Json(sink) => *sink,
        })
    }
}
