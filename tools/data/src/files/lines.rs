//! Reads a file line by line, and counts the lines. It decompresses gzip and skips a byte order mark.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, stdin};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;

/// Enough for the largest object, even if every byte of it is escaped.
const MAX_ROW: u64 = 16 << 20;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Lines {
    pub name: String,
    /// The number of the last line that was read, counting from 1.
    pub number: u64,
    input: Box<dyn BufRead>,
}

impl Lines {
    /// Opens a file, or standard input if the path is `-`. The bar advances by the bytes that are read from the file.
    pub fn open(path: &Path, bar: &ProgressBar) -> Result<Lines> {
        let name = path.display().to_string();
        let open = || match name.as_str() {
            "-" => Lines::new(&name, bar.wrap_read(stdin())),
            _ => Lines::new(&name, bar.wrap_read(File::open(path)?)),
        };
        open().with_context(|| format!("cannot read {name}"))
    }

    pub fn new(name: &str, input: impl Read + 'static) -> std::io::Result<Lines> {
        let mut input: Box<dyn BufRead> = Box::new(BufReader::new(input));
        if input.fill_buf()?.starts_with(GZIP_MAGIC) {
            input = Box::new(BufReader::new(MultiGzDecoder::new(input)));
        }
        if input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
            input.consume(BYTE_ORDER_MARK.len());
        }
        Ok(Lines { name: name.into(), number: 0, input })
    }

    pub fn starts_with(&mut self, byte: u8) -> bool {
        self.input.fill_buf().is_ok_and(|bytes| bytes.trim_ascii_start().first() == Some(&byte))
    }

    /// The next line that is not empty.
    pub fn next(&mut self) -> Result<Option<Vec<u8>>> {
        let mut line = Vec::new();
        while self.append_to(&mut line)? {
            if !matches!(&line[..], b"\n" | b"\r\n") {
                return Ok(Some(line));
            }
            line.clear();
        }
        Ok(None)
    }

    /// Adds the next line to a row, always with a line break. Returns false at the end of the file.
    pub fn append_to(&mut self, row: &mut Vec<u8>) -> Result<bool> {
        let location = || format!("{}:{}", self.name, self.number + 1);
        let read = self.input.by_ref().take(MAX_ROW).read_until(b'\n', row);
        if read.with_context(|| format!("{}: cannot read the rest of the file", location()))? == 0 {
            return Ok(false);
        }
        ensure!(
            (row.len() as u64) < MAX_ROW,
            "{}: a row is over 16 MiB, or a quote is not closed",
            location()
        );
        self.number += 1;
        if !row.ends_with(b"\n") {
            row.push(b'\n');
        }
        Ok(true)
    }
}
