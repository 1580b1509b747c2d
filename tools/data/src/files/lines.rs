//! Reads a file line by line, and counts the lines. It decompresses gzip and skips a byte order mark.

use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read, empty, stdin};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;

/// Enough for the largest object, even if every byte of it is escaped.
const MAX_ROW: u64 = 16 << 20;
/// Looking ahead stops after this much, since an import opens all of its files at once.
const MAX_PEEK: usize = 64 << 10;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Lines {
    pub name: String,
    /// The number of the last line that was read, counting from 1.
    pub number: u64,
    /// Whether the file has ended without a line break, so that one was added.
    pub lacks_last_break: bool,
    input: Box<dyn BufRead>,
    /// The last byte of each line.
    line_end: u8,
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
        let mut start = Vec::new();
        input.by_ref().take(MAX_PEEK as u64).read_until(b'\n', &mut start)?;
        let line_end = line_end(&start);
        Ok(Lines {
            name: name.into(),
            number: 0,
            lacks_last_break: false,
            input: Box::new(Cursor::new(start).chain(input)),
            line_end,
        })
    }

    /// Makes a carriage return an ordinary byte, wherever it is.
    pub fn end_only_at_line_feeds(&mut self) {
        self.line_end = b'\n';
    }

    /// Returns up to `count` of the lines that `next` will return.
    pub fn peek(&mut self, count: usize) -> Result<Vec<Vec<u8>>> {
        let number = self.number;
        let (mut lines, mut text) = (Vec::new(), Vec::new());
        while lines.len() < count && (lines.is_empty() || text.len() < MAX_PEEK) {
            let start = text.len();
            if !self.append_to(&mut text)? {
                break;
            }
            if !text[start..].trim_ascii().is_empty() {
                lines.push(text[start..].to_vec());
            }
        }
        self.number = number;
        self.put_back(text);
        Ok(lines)
    }

    /// Skips lines for as long as they consist of such bytes.
    pub fn skip_lines_of(&mut self, is_filler: impl Fn(&u8) -> bool) -> Result<()> {
        while let Some(line) = self.next()? {
            if !line.iter().all(&is_filler) {
                self.number -= 1;
                self.put_back(line);
                break;
            }
        }
        Ok(())
    }

    fn put_back(&mut self, text: Vec<u8>) {
        self.input = Box::new(Cursor::new(text).chain(std::mem::replace(&mut self.input, Box::new(empty()))));
    }

    /// The next line that is not blank.
    pub fn next(&mut self) -> Result<Option<Vec<u8>>> {
        let mut line = Vec::new();
        while self.append_to(&mut line)? {
            if !line.trim_ascii().is_empty() {
                return Ok(Some(line));
            }
            line.clear();
        }
        Ok(None)
    }

    /// Adds the next line to a row, always with a line break. Returns false at the end of the file.
    pub fn append_to(&mut self, row: &mut Vec<u8>) -> Result<bool> {
        let location = || format!("{}:{}", self.name, self.number + 1);
        let read = self.input.by_ref().take(MAX_ROW).read_until(self.line_end, row);
        if read.with_context(|| format!("{}: cannot read the rest of the file", location()))? == 0 {
            return Ok(false);
        }
        ensure!(
            (row.len() as u64) < MAX_ROW,
            "{}: a row is over 16 MiB, or a quote is not closed",
            location()
        );
        self.number += 1;
        if !row.ends_with(&[self.line_end]) {
            row.push(self.line_end);
            self.lacks_last_break = true;
        }
        Ok(true)
    }
}

/// Lines end with a carriage return, as some spreadsheets on a Mac save them, if the first break outside quotes is only that.
fn line_end(start: &[u8]) -> u8 {
    let unquoted = start.split(|&byte| byte == b'"').step_by(2).collect::<Vec<_>>().join(&b'"');
    let from_break = unquoted.iter().skip_while(|&&byte| byte != b'\r');
    match from_break.copied().find(|&byte| byte != b'\r') {
        Some(b'\n') | None => b'\n',
        Some(_) => b'\r',
    }
}
