//! Reads the rows of a CSV or JSON lines file, and says what is wrong with each invalid row.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

use super::columns::{Columns, Parsed};
use super::csv::{ColumnMap, Splitter};
use super::format::{Dialect, Format};
use super::json::Fields;
use super::lines::Lines;
use crate::row::Row;

/// The line on which a row starts, and the row or the reason why it is invalid.
pub type NumberedRow = (u64, Parsed<Row>);

pub struct Reader<'c> {
    lines: Lines,
    is_links: bool,
    columns: &'c Columns,
    csv: Option<(Splitter, ColumnMap)>,
    /// The first row of a CSV file without a header, which was read to count its columns.
    first: Option<NumberedRow>,
}

impl<'c> Reader<'c> {
    /// Detects the format, and reads the header of a CSV file. Fails if the columns cannot be found.
    pub fn new(mut lines: Lines, dialect: &Dialect, is_links: bool, columns: &'c Columns) -> Result<Self> {
        let name = lines.name.clone();
        let mut csv = None;
        let mut first = None;
        let format = dialect.format(Path::new(&name));
        let is_json = format.map_or_else(|| lines.starts_with(b'{'), |format| format == Format::Jsonl);
        ensure!(!is_json || columns.types.is_empty(), "{name}: --types is for CSV; JSON already has types");
        if !is_json && let Some(text) = lines.next()? {
            let line = lines.number;
            let quoting = dialect.quoting(Path::new(&name), columns.quoted, &text);
            let mut splitter = Splitter::new(dialect.delimiter(Path::new(&name)), quoting);
            let location = || format!("{name}:{line}");
            let record =
                splitter.split(text, &mut lines)?.map_err(|reason| anyhow!(reason)).with_context(location)?;
            let column_map =
                ColumnMap::new(&record, !dialect.no_header, is_links, columns).with_context(location)?;
            if dialect.no_header {
                first = Some((line, column_map.row(record).and_then(|row| columns.move_to_id_spaces(row))));
            }
            csv = Some((splitter, column_map));
        }
        Ok(Reader { lines, is_links, columns, csv, first })
    }

    pub fn name(&self) -> &str {
        &self.lines.name
    }

    pub fn describe(&self) -> String {
        self.csv.as_ref().map_or("JSON lines".into(), |(_, column_map)| column_map.describe())
    }

    /// Returns the next row, valid or not. Fails only if the rest of the file cannot be read.
    pub fn next(&mut self) -> Result<Option<NumberedRow>> {
        if self.first.is_some() {
            return Ok(self.first.take());
        }
        let Some(text) = self.lines.next()? else { return Ok(None) };
        let line = self.lines.number;
        let row = match &mut self.csv {
            Some((splitter, column_map)) => {
                splitter.split(text, &mut self.lines)?.and_then(|record| column_map.row(record))
            }
            None => Fields::parse(&text).and_then(|fields| fields.row(self.is_links, self.columns)),
        };
        let row = row.and_then(|row| self.columns.move_to_id_spaces(row));
        let last = self.lines.number;
        let extent =
            |reason| if last > line { format!("{reason} (the row runs to line {last})") } else { reason };
        Ok(Some((line, row.map_err(extent))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(name: &str, is_links: bool, text: &'static str) -> Result<Vec<NumberedRow>> {
        let (lines, columns) = (Lines::new(name, text.as_bytes())?, Columns::default());
        let mut reader = Reader::new(lines, &Dialect::default(), is_links, &columns)?;
        std::iter::from_fn(|| reader.next().transpose()).collect()
    }

    fn bad_lines(text: &'static str) -> Vec<u64> {
        let rows = read("a.csv", true, text).unwrap();
        rows.into_iter().filter(|(_, row)| row.is_err()).map(|(line, _)| line).collect()
    }

    fn object(id: u64, data: &str) -> Parsed<Row> {
        Ok(Row::Object { id, data: data.into(), ttl: None })
    }

    #[test]
    fn a_bad_rows_line_is_exact_after_blank_lines_and_line_breaks_in_quotes() {
        assert_eq!(
            bad_lines("a,b,data\r\n1,2,\"x\r\n\r\ny\"\r\n\r\n-1,2,\r\n3,4\r\n5,6,\"\"\"\"\r\n7,,"),
            [6, 7, 9]
        );
    }

    #[test]
    fn stray_quotes_do_not_swallow_rows_unnoticed() {
        assert_eq!(bad_lines("a,b,data\n1,2,\"x\n3,4,y\n"), [2]);
        assert_eq!(bad_lines("a,b,data\n1,2,\"x\n3,4,\"y\n5,6,z\n"), [2]);
        assert_eq!(bad_lines("a,b\n1,2\r3,4\n"), [2]);
    }

    #[test]
    fn quotes_are_never_dropped_from_a_text() {
        assert_eq!(
            bad_lines("a,b,data\n1,2,\"Hi\" she said\n3,4,5\" nail\n5,6,\"\"x\n7,8,\"\"\"\"\n"),
            [2, 4]
        );
    }

    #[test]
    fn a_byte_order_mark_is_text_except_at_the_start_of_the_file() {
        let mut columns = Columns::default();
        columns.id = Some("id".into());
        let lines = Lines::new("a.csv", "\u{feff}data,id\n\u{feff}text,1\n".as_bytes()).unwrap();
        let mut reader = Reader::new(lines, &Dialect::default(), false, &columns).unwrap();
        assert_eq!(reader.next().unwrap(), Some((2, object(1, "\u{feff}text"))));
    }

    #[test]
    fn a_file_with_tabs_is_taken_for_quoted_only_if_it_begins_with_a_quote() {
        let rows = read("a.tsv", false, "id\tdata\n1\t\"To be\n2\tplain\n3\t5\"\n4\t\"Hi\"\n").unwrap();
        let valid: Vec<_> = rows.into_iter().filter(|(_, row)| row.is_ok()).collect();
        assert_eq!(valid, [(3, object(2, "plain")), (4, object(3, "5\""))]);
        assert_eq!(read("a.tsv", false, "\"id\"\tdata\n1\t\"a\nb\"\n").unwrap(), [(2, object(1, "a\nb"))]);

        let mut columns = Columns::default();
        columns.quoted = Some(false);
        let lines = Lines::new("a.tsv", &b"id\tdata\n1\t\"Hi\" she said\n"[..]).unwrap();
        let mut reader = Reader::new(lines, &Dialect::default(), false, &columns).unwrap();
        assert_eq!(reader.next().unwrap(), Some((2, object(1, "\"Hi\" she said"))));
    }

    #[test]
    fn a_first_row_is_not_mistaken_for_a_header() {
        assert!(format!("{:#}", read("a.csv", true, "1,2\n3,4\n").unwrap_err()).contains("--no-header"));
    }

    #[test]
    fn an_objects_data_is_its_other_columns() {
        let rows = read("a.csv", false, "\u{feff}id,name,city\n7,Ada,\"London, UK\"\n").unwrap();
        assert_eq!(rows, [(2, object(7, r#"{"name":"Ada","city":"London, UK"}"#))]);
        let rows =
            read("-", false, "{\"z\":1.10,\"id\":\"7\",\"a\":[]}\n{\"id\":8,\"data\":\"raw\"}").unwrap();
        assert_eq!(rows, [(1, object(7, r#"{"z":1.10,"a":[]}"#)), (2, object(8, "raw"))]);
    }
}
