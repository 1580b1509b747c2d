//! Chooses a file's format and delimiter, from the flags or from the file's name.

use std::path::Path;

use super::csv::Quoting;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Csv,
    Jsonl,
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Dialect {
    /// The file's format [default: chosen by the file's extension]
    #[arg(long)]
    format: Option<Format>,
    /// The CSV delimiter: one character, or `tab` [default: a comma, or a tab for .tsv; an import also finds ; and |]
    #[arg(long, value_name = "CHAR", value_parser = delimiter)]
    delimiter: Option<u8>,
    /// The CSV file has no header line
    #[arg(long)]
    pub(super) no_header: bool,
}

impl Dialect {
    /// Whether an export to this path is CSV.
    pub fn writes_csv(&self, path: &Path) -> bool {
        self.format(path) != Some(Format::Jsonl)
    }

    pub(super) fn format(&self, path: &Path) -> Option<Format> {
        self.format.or(match extension(path).as_str() {
            "csv" | "tsv" => Some(Format::Csv),
            "jsonl" | "ndjson" | "json" => Some(Format::Jsonl),
            _ => None,
        })
    }

    pub(super) fn delimiter(&self, path: &Path) -> u8 {
        self.delimiter.unwrap_or(if extension(path) == "tsv" { b'\t' } else { b',' })
    }

    pub(super) fn delimiter_of_dump(&self) -> u8 {
        self.delimiter.unwrap_or(b'\t')
    }

    /// The delimiters that a file may have, in order of preference. Excel declares one in a first line, such as `sep=;`.
    pub(super) fn delimiters(&self, path: &Path, declared: Option<u8>) -> Vec<u8> {
        match self.delimiter.or(declared) {
            Some(delimiter) => vec![delimiter],
            None => vec![self.delimiter(path), b'\t', b';', b'|', b','],
        }
    }
}

impl Quoting {
    /// Databases write files with tabs without quoting, and spreadsheets with it. A file that `liana export` has written
    /// shows its quoting by its first field. Without a header, that could be a text in quotes, so the last must agree.
    pub(super) fn choose(delimiter: u8, quoted: Option<bool>, first_line: &[u8], is_header: bool) -> Quoting {
        let looks_quoted =
            first_line.starts_with(b"\"") && (is_header || first_line.trim_ascii_end().ends_with(b"\""));
        match quoted {
            Some(false) => Quoting::Literal,
            None if delimiter == b'\t' && !looks_quoted => Quoting::Unknown,
            _ => Quoting::Quoted,
        }
    }
}

/// The file's extension, ignoring a final `.gz`.
fn extension(path: &Path) -> String {
    let name = path.to_string_lossy().to_lowercase();
    name.trim_end_matches(".gz").rsplit_once('.').map_or("", |(_, extension)| extension).into()
}

fn delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("it must be one character, other than a quote or a line break"),
    }
}
