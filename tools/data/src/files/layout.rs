//! Finds a CSV file's delimiter and header, by parsing its first lines with each delimiter that it may have.
//!
//! A line is skipped as a title only if it cannot be a row, which has a whole number as its id. Where ids are hashed from any
//! text, a title must have a single cell, so that it cannot be the true header either.

use std::cmp::Reverse;

use super::columns::{is_same_name, number};
use super::csv::Record;

/// The header must be among this many lines that are not blank.
pub const SAMPLE_LINES: usize = 30;

#[derive(Clone, Copy, Default)]
pub struct Layout {
    pub delimiter: u8,
    /// The number of lines above the header, without the blank ones.
    pub titles: usize,
    /// Whether a space follows each of the header's delimiters, and so is no part of any value.
    pub is_padded: bool,
    /// Whether the same goes for a space before each of them.
    pub is_aligned: bool,
    /// Whether another line above the first row could as well be the header.
    pub has_rival_header: bool,
}

/// The first lines, as one delimiter splits them.
struct Table {
    delimiter: u8,
    lines: Vec<Record>,
}

/// `delimiters` are in order of preference. `id_names` are the names of the id columns, or `None` if there is no header.
pub fn find(
    sample: &[Vec<u8>],
    delimiters: &[u8],
    id_names: Option<&[&str]>,
    has_hashed_keys: bool,
) -> Layout {
    // The lines after an open quote are the text of a value, which may look like anything.
    let opens_quote = |line: &Vec<u8>| {
        let quotes = || memchr::memchr_iter(b'"', line);
        // That of `5" nail` opens nothing.
        quotes().count() % 2 == 1 && quotes().any(|at| at == 0 || !line[at - 1].is_ascii_alphanumeric())
    };
    let sample = sample.split_inclusive(opens_quote).next().expect("the sample has a line");
    let table =
        |&delimiter| Table { delimiter, lines: sample.iter().map(|line| split(line, delimiter)).collect() };
    let tables = Vec::from_iter(delimiters.iter().map(table));
    let first_with = |header: &dyn Fn(&Table) -> Option<usize>| {
        tables.iter().find_map(|table| Some((table, header(table)?)))
    };
    // Under a wrong delimiter, the rows above a value such as `a|id|b` would pass for titles.
    let starts_with_number = |index: usize| {
        tables.iter().any(|table| table.lines[index].len() > 1 && is_number(&table.lines[index][0]))
    };
    let is_above_rows = |&header: &usize| !(0..=header).any(starts_with_number);
    let is_title = |index: usize| tables.iter().all(|table| filled_cells(&table.lines[index]) < 2);
    let is_below_titles = |&header: &usize| header == 0 || (!is_title(header) && (0..header).all(is_title));
    let (table, titles) = match id_names {
        _ if has_hashed_keys => first_with(&|table| table.line_naming(id_names?).filter(is_below_titles)),
        Some(names) => first_with(&|table| table.line_naming(names).filter(is_above_rows))
            .or_else(|| first_with(&Table::line_above_rows)),
        None => first_with(&|table| has_number(&table.lines[0]).then_some(0)),
    }
    .or_else(|| first_with(&|table| (table.lines[0].len() > 1).then_some(0)))
    .unwrap_or((&tables[0], 0));
    let later_names = Vec::from_iter(table.lines[titles].iter().skip(1).filter(|name| !name.is_empty()));
    let is_padded = id_names.is_some()
        && !later_names.is_empty()
        && later_names.iter().all(|name| name.starts_with(b" "));
    let is_aligned = is_padded && table.lines[titles].iter().rev().skip(1).all(|name| name.ends_with(b" "));
    let is_guess = !has_hashed_keys && id_names.is_some_and(|names| table.line_naming(names) != Some(titles));
    let has_rival_header = is_guess && table.has_rival(titles);
    Layout { delimiter: table.delimiter, titles, is_padded, is_aligned, has_rival_header }
}

impl Table {
    /// Whether a line between the header and the first row is as wide as the header, and has several names.
    fn has_rival(&self, header: usize) -> bool {
        let below = &self.lines[header + 1..];
        let first_row = below.iter().position(has_number).unwrap_or(0);
        below[..first_row].iter().any(|line| line.len() == self.lines[header].len() && filled_cells(line) > 1)
    }

    /// The first line that has all the names, unless a line above it has ids in those columns.
    fn line_naming(&self, names: &[&str]) -> Option<usize> {
        let columns_in = |line: &Record| -> Option<Vec<usize>> {
            let column = |name: &&str| {
                line.iter().position(|cell| is_same_name(String::from_utf8_lossy(cell).trim(), name))
            };
            names.iter().map(column).collect()
        };
        let (header, columns) =
            self.lines.iter().enumerate().find_map(|(index, line)| Some((index, columns_in(line)?)))?;
        let is_row = |line: &Record| {
            columns.iter().all(|&column| line.get(column).is_some_and(|cell| is_number(cell)))
        };
        // A row may hold such a name as a value.
        (!has_number(&self.lines[header]) && !self.lines[..header].iter().any(is_row)).then_some(header)
    }

    /// The fullest of the lines that stand above the first row and are as wide as it. A spreadsheet pads a title to that width.
    fn line_above_rows(&self) -> Option<usize> {
        let first_row = self.lines.iter().position(has_number)?;
        let width = self.lines[first_row].len();
        (0..first_row)
            .filter(|&index| width > 1 && self.lines[index].len() == width)
            .min_by_key(|&index| Reverse(filled_cells(&self.lines[index])))
    }
}

fn split(line: &[u8], delimiter: u8) -> Record {
    let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(line);
    reader.byte_headers().expect("one record in memory is readable").iter().map(Vec::from).collect()
}

fn filled_cells(line: &Record) -> usize {
    line.iter().filter(|cell| !cell.trim_ascii().is_empty()).count()
}

fn has_number(line: &Record) -> bool {
    line.iter().any(|cell| is_number(cell))
}

fn is_number(cell: &[u8]) -> bool {
    number("", cell).is_ok()
}
