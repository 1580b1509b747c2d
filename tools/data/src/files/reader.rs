//! Reads the rows of a CSV or JSON lines file, and says what is wrong with each invalid row.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use liana_client::Version;

use super::columns::{Columns, Parsed};
use super::csv::{ColumnMap, Quoting, Splitter};
use super::dump::Doubts;
use super::format::{Dialect, Format};
use super::ids::IdParser;
use super::json::Fields;
use super::layout::{self, Layout, SAMPLE_LINES};
use super::lines::{BYTE_ORDER_MARK, Lines};
use super::rounding::Rounding;
use crate::row::Row;
use crate::sql::HashedKey;

/// The line on which a row starts, and the row or the reason why it is invalid.
pub type NumberedRow = (u64, Parsed<Row>);

pub struct Reader<'c> {
    lines: Lines,
    is_links: bool,
    columns: &'c Columns,
    ids: IdParser,
    csv: Option<(Splitter, ColumnMap)>,
    doubts: Doubts,
    rounding: Rounding<'c>,
    /// `None` unless the caller wants the objects' versions.
    version: Option<Version>,
    /// Whether the field `data` of JSON lines is an object's whole data, once a line has shown that.
    is_data_whole: Option<bool>,
    /// The first row of a CSV file without a header, which was read to count its columns.
    first: Option<NumberedRow>,
    /// The header's line, if titles above it were skipped.
    header_line: Option<u64>,
}

impl<'c> Reader<'c> {
    /// Detects the format, and reads the header of a CSV file. Fails if the columns cannot be found.
    pub fn new(lines: Lines, dialect: &Dialect, is_links: bool, columns: &'c Columns) -> Result<Self> {
        let name = lines.name.clone();
        let format = dialect.format(Path::new(&name));
        let ids = IdParser::new(columns.id_spaces());
        let mut reader = Reader {
            lines,
            is_links,
            columns,
            ids,
            csv: None,
            doubts: Doubts::default(),
            rounding: Rounding::new(columns, is_links),
            version: None,
            is_data_whole: None,
            first: None,
            header_line: None,
        };
        if columns.dump().is_some() {
            ensure!(
                columns.quoted != Some(true),
                "a dump has --escapes in place of quotes; leave out --quoted"
            );
            reader.lines.end_only_at_line_feeds();
        }
        let Some(first_line) = reader.lines.peek(1)?.pop() else {
            ensure!(
                format != Some(Format::Csv) || dialect.no_header,
                "{name} is empty, without even a header"
            );
            return Ok(reader);
        };
        let start = first_line.trim_ascii_start();
        if columns.dump().is_some() && format != Some(Format::Jsonl) {
            reader.read_header(
                dialect,
                Layout { delimiter: dialect.delimiter_of_dump(), ..Layout::default() },
            )?;
        } else if format.map_or(start.starts_with(b"{"), |format| format == Format::Jsonl) {
            ensure!(
                columns.dump().is_none() && columns.null.is_none(),
                "{name}: --escapes and --null are not for JSON"
            );
            ensure!(columns.types.is_empty(), "{name}: --types is for CSV; JSON already has types");
            ensure!(
                !start.starts_with(b"["),
                "{name} is a JSON array; write JSON lines instead, with one object on each line"
            );
            reader.check_ttl_field()?;
        } else if let [b's', b'e', b'p', b'=', delimiter, b'\r' | b'\n', ..] = *start {
            reader.lines.next()?;
            reader.find_header(dialect, Some(delimiter))?;
        } else {
            reader.find_header(dialect, None)?;
        }
        Ok(reader)
    }

    /// A line may lack the field of `--ttl`, so a misspelt name would drop every TTL.
    fn check_ttl_field(&mut self) -> Result<()> {
        let Some(field) = &self.columns.ttl else { return Ok(()) };
        let has_it =
            |line: &Vec<u8>| Fields::parse(line).is_ok_and(|it| it.accounts_for_ttl(field, self.columns));
        ensure!(
            self.lines.peek(usize::MAX)?.iter().any(has_it),
            "{}: none of the first lines has the field '{field}' of --ttl; if that is its name, give it to the first line, \
             as null",
            self.lines.name
        );
        Ok(())
    }

    fn find_header(&mut self, dialect: &Dialect, declared_delimiter: Option<u8>) -> Result<()> {
        let Reader { lines, columns, .. } = self;
        let delimiters = dialect.delimiters(Path::new(&lines.name), declared_delimiter);
        lines.skip_lines_of(|byte| delimiters.contains(byte) || byte.is_ascii_whitespace())?;
        let sample = lines.peek(SAMPLE_LINES)?;
        ensure!(!sample.is_empty(), "{} has neither a header nor a row", lines.name);
        let id_names = (!dialect.no_header).then(|| columns.id_names(self.is_links));
        let layout = layout::find(&sample, &delimiters, id_names.as_deref(), columns.has_hashed_keys());
        for _ in 0..layout.titles {
            lines.next()?;
        }
        self.read_header(dialect, layout)
    }

    fn read_header(&mut self, dialect: &Dialect, layout: Layout) -> Result<()> {
        let Some(text) = self.next_line()? else { return Ok(()) };
        let Reader { lines, columns, .. } = self;
        let (line, location) = (lines.number, format!("{}:{}", lines.name, lines.number));
        let quoting = Quoting::choose(layout.delimiter, columns.quoted, &text, !dialect.no_header);
        self.doubts = Doubts::new(columns, layout.delimiter == b'\t' && quoting != Quoting::Quoted, &text);
        self.doubts.check(&text, lines)?;
        let mut splitter = Splitter::new(layout, quoting, columns);
        let record = splitter.split(text, lines)?.map_err(|reason| anyhow!("{location}: {reason}"))?;
        let column_map =
            ColumnMap::new(&record, !dialect.no_header, self.is_links, columns).context(location.clone())?;
        ensure!(
            !layout.has_rival_header,
            "{location}: this line could be the header, or a title above it; name the ids' columns with {}",
            if self.is_links { "--id1 and --id2" } else { "--id" }
        );
        if dialect.no_header {
            self.first = Some((line, column_map.row(record, &mut self.ids)));
        }
        self.header_line = (layout.titles > 0).then_some(line);
        self.csv = Some((splitter, column_map));
        Ok(())
    }

    /// A blank line of a dump is a row. `pg_dump` ends a table with a marker, and then with blank lines that are not.
    fn next_line(&mut self) -> Result<Option<Vec<u8>>> {
        let mut line = Vec::new();
        if self.columns.dump().is_some()
            && self.lines.append_to(&mut line)?
            && line.trim_ascii_end() != b"\\."
        {
            return Ok(Some(line));
        }
        self.lines.next()
    }

    fn json_line(&mut self, text: &[u8]) -> Result<Parsed<Row>> {
        Ok(match Fields::parse(text) {
            Ok(fields) => self.rounding.check(&fields, &mut self.lines)?.and_then(|()| self.json_row(fields)),
            Err(reason) => Err(reason),
        })
    }

    fn json_row(&mut self, fields: Fields) -> Parsed<Row> {
        self.version = self.version.map(|_| fields.version()).transpose()?;
        let is_whole = (!self.is_links && self.columns.data.is_none())
            .then(|| fields.has_data_alone(self.columns))
            .flatten();
        let row = fields.row(self.is_links, self.columns, &mut self.ids)?;
        if is_whole.is_some_and(|is_whole| *self.is_data_whole.get_or_insert(is_whole) != is_whole) {
            return Err("only some lines have other fields beside 'data'; add --data data if that is an object's whole \
                data, or else move all of the fields into 'data'".into());
        }
        Ok(row)
    }

    pub fn name(&self) -> &str {
        &self.lines.name
    }

    pub fn describe(&self) -> String {
        let titles = self.header_line.map(|line| format!("the header is line {line}; ")).unwrap_or_default();
        self.csv.as_ref().map_or("JSON lines".into(), |(_, column_map)| titles + &column_map.describe())
    }

    /// Makes each row without a version invalid. Only an export to JSON lines has them.
    pub fn require_versions(&mut self) -> Result<()> {
        ensure!(
            self.csv.is_none(),
            "{} is CSV, which has no versions; export JSON lines instead",
            self.name()
        );
        self.version = Some(0);
        Ok(())
    }

    /// The last valid row's version, if versions are required.
    pub fn version(&self) -> Option<Version> {
        self.version
    }

    /// The keys that the last row's ids were hashed from.
    pub fn hashed_keys(&self) -> &[HashedKey] {
        &self.ids.hashed
    }

    /// Returns the next row, valid or not. Fails only if the rest of the file cannot be read.
    pub fn next(&mut self) -> Result<Option<NumberedRow>> {
        if self.first.is_some() {
            return Ok(self.first.take());
        }
        self.ids.hashed.clear();
        let (line, row) = loop {
            let Some(text) = self.next_line()? else { return Ok(None) };
            self.doubts.check(&text, &self.lines)?;
            let line = self.lines.number;
            // A dump has no quotes in which to put a value that begins so.
            let unmarked = match text.starts_with(BYTE_ORDER_MARK) && self.columns.dump().is_none() {
                true => Err("it begins with a byte order mark, as if files had been joined".to_owned()),
                false => Ok(()),
            };
            let Some((splitter, column_map)) = &mut self.csv else {
                break (line, unmarked.map_or_else(|reason| Ok(Err(reason)), |()| self.json_line(&text))?);
            };
            let record = match splitter.split(text, &mut self.lines)? {
                Ok(record) => record,
                Err(reason) => break (line, Err(reason)),
            };
            if let Some(is_in_order) = column_map.compare_as_header(&record) {
                ensure!(
                    is_in_order,
                    "{}:{line}: this is a header with another order of columns; import each file by itself",
                    self.lines.name
                );
                break (line, Err("it repeats the header".into()));
            }
            // A spreadsheet saves an empty row as its delimiters.
            if self.columns.dump().is_some() || record.iter().flatten().any(|it| !it.trim_ascii().is_empty())
            {
                break (line, unmarked.and_then(|()| column_map.row(record, &mut self.ids)));
            }
        };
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
    fn a_byte_order_mark_is_text_except_at_the_start_of_a_line() {
        let mut columns = Columns::default();
        columns.id = Some("id".into());
        let lines =
            Lines::new("a.csv", "\u{feff}data,id\n\"\u{feff}text\",1\n\u{feff}text,2\n".as_bytes()).unwrap();
        let mut reader = Reader::new(lines, &Dialect::default(), false, &columns).unwrap();
        assert_eq!(reader.next().unwrap(), Some((2, object(1, "\u{feff}text"))));
        assert!(reader.next().unwrap().unwrap().1.unwrap_err().contains("byte order mark"));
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

    fn rows(is_links: bool, text: &'static str) -> Vec<Parsed<Row>> {
        read("a.csv", is_links, text).expect(text).into_iter().map(|(_, row)| row).collect()
    }

    #[test]
    fn every_ordinary_form_of_a_file_gives_the_same_links() {
        let link =
            |id1, id2, time, data: &str| Ok(Row::Link { id1, id2, time: Some(time), data: data.into() });
        for text in [
            "id1,id2,time,data\n1,2,5,\"a, b\"\n3,4,6,é\n",
            "id1;id2;time;data\r\n1;2;5;a, b\r\n3;4;6;é",
            "who\twhat\ttime\tdata\n1\t2\t5\ta, b\n3\t4\t6\té\n",
            "Data|TIME|Id2|ID1\na, b|5|2|1\né|6|4|3\n",
            "\"id1\",\"id2\",\"time\",\"data\"\r\"1\",2,5,\"a, b\"\r\r3,4,6,é\r",
            "sep=^\nid1^id2^time^data\n1^2^5^a, b\n3^4^6^é\n",
            "id1, id2, time, data\n1, 2, 5, \"a, b\"\n3, 4,  6,é\n",
            ",,,\nid1,id2,time,data\n  \n1,2,5,\"a, b\"\n,,,\n3,4,6,é\n, ,\n",
            "id1,id2,time,data,\n1.0,2.00,5.0,\"a, b\",\n3,4,6,é,\n",
            "Likes\n# Saved on March 1, 2024\n\nid1,id2,time,data\n1,2,5,\"a, b\"\n3,4,6,é\n",
            "id1,id2,time,data\r\r\n1,2,5,\"a, b\"\r\r\n3,4,6,é\r\r\n",
            "# time,id1,id2,data\n5,1,2,\"a, b\"\n6,3,4,é\n",
            "id1 | data | id2 | time\n1   | a, b | 2   | 5\n3   | é    | 4   | 6\n",
            "The 5\" list\nid1,id2,time,data\n1,2,5,\"a, b\"\n3,4,6,é\n",
            (",,,\n".repeat(40) + "id1,id2,time,data\n1,2,5,\"a, b\"\n3,4,6,é\n").leak(),
            "Likes, by day;;;\n;;;\nwho;what;time;data\n1;2;5;a, b\n3;4;6;é\n",
        ] {
            assert_eq!(rows(true, text), [link(1, 2, 5, "a, b"), link(3, 4, 6, "é")], "{text}");
        }
    }

    #[test]
    fn no_row_is_taken_for_a_title_or_a_header() {
        for text in ["id,name\nx,Bo\n7,Ada\n", "user,name\nx,y,z\n7,Ada\n", "user,name\n8\n7,Ada\n"] {
            let rows = rows(false, text);
            assert!(rows[0].is_err() && rows[1..] == [object(7, r#"{"name":"Ada"}"#)], "{text}");
        }
        assert_eq!(rows(false, "user,name\n7,id\n"), [object(7, r#"{"name":"id"}"#)]);
        assert_eq!(rows(false, "user,a|b|c\n7,1|2|3\n"), [object(7, r#"{"a|b|c":"1|2|3"}"#)]);
        assert_eq!(rows(false, "user,tags\n7,a|id|b\n"), [object(7, r#"{"tags":"a|id|b"}"#)]);
        assert_eq!(bad_lines("a,b\n1,2\nid1,id2\n3,4\n"), [3]);
    }

    #[test]
    fn of_two_lines_that_could_be_the_header_only_a_flag_chooses() {
        for text in [
            "Report,March\nuser,name\n7,Ada\n",
            "Report,2024\nuser,name\n7,Ada\n",
            "user,name\nx,Bo\n7,Ada\n",
        ] {
            assert!(read("a.csv", false, text).unwrap_err().to_string().contains("or a title"), "{text}");
            let mut columns = Columns::default();
            columns.id = Some("user".into());
            let lines = Lines::new("a.csv", text.as_bytes()).unwrap();
            let mut reader = Reader::new(lines, &Dialect::default(), false, &columns).unwrap();
            assert!(!text.contains("Bo") || reader.next().unwrap().unwrap().1.is_err());
            assert_eq!(reader.next().unwrap(), Some((3, object(7, r#"{"name":"Ada"}"#))), "{text}");
        }
        assert!(read("a.csv", true, "Likes,by,day\nwho,what,time\n7,8,5\n").is_err());
    }

    #[test]
    fn neither_padding_nor_a_repeated_header_nor_a_float_becomes_a_key() {
        let csv =
            keys("a.csv", "id,a\n bo,1\nbo  ,1\nid,a\n7.00,1\n1.13E17,1\nid,1\nb o,1\ne.e,1\n").unwrap();
        assert_eq!(Vec::from_iter(csv.into_iter().flatten()), ["u:id", "u:b o", "u:e.e"]);
    }

    #[test]
    fn a_column_without_a_name_is_left_out_only_if_it_is_empty() {
        let rows = rows(false, "id,name,,\n7,Ada,,\n8,Bo,,x\n");
        assert_eq!(rows[0], object(7, r#"{"name":"Ada"}"#));
        assert_eq!(rows[1], Err("column 4 has a value, but no name in the header".into()));
    }

    #[test]
    fn what_is_in_doubt_is_refused_with_its_cause() {
        for (text, cause) in [
            ("a,b,time\n1,2,01/02/2024\n", "day and month"),
            ("a,b\n1,1.13E+17\n", "rounded"),
            ("a,b\n1,113000000000000000.0\n", "rounded"),
            ("a;b\n1;2.000\n", "whole number"),
        ] {
            assert!(rows(true, text)[0].as_ref().is_err_and(|reason| reason.contains(cause)), "{text}");
        }
        for (name, text, cause) in [("a.csv", "\n", "empty"), ("a.json", "[{\"id\":1}]", "JSON array")] {
            assert!(read(name, false, text).unwrap_err().to_string().contains(cause));
        }
        assert_eq!(read("a.jsonl", false, "").unwrap(), []);
    }

    #[test]
    fn the_order_of_columns_or_fields_does_not_change_an_object() {
        for text in ["id,a,b\n7,x,y", "b,id,a\ny,7,x", r#"{"b":"y","ID":7,"a":"x"}"#] {
            assert_eq!(read("-", false, text).unwrap()[0].1, object(7, r#"{"a":"x","b":"y"}"#), "{text}");
        }
        let mut columns = Columns::default();
        columns.types.push(("userName".into(), crate::sql::ColumnType::Text));
        let lines = Lines::new("a.csv", &b"ID,USERNAME\n7,x"[..]).unwrap();
        let mut reader = Reader::new(lines, &Dialect::default(), false, &columns).unwrap();
        assert_eq!(reader.next().unwrap(), Some((2, object(7, r#"{"userName":"x"}"#))));
    }

    #[test]
    fn a_links_time_and_data_are_found_in_any_letter_case_unless_two_match() {
        let rows = read("-", true, r#"{"id1":1,"id2":2,"Time":5,"DATA":"a"}"#).unwrap();
        assert_eq!(rows[0].1, Ok(Row::Link { id1: 1, id2: 2, time: Some(5), data: "a".into() }));
        assert!(read("-", true, r#"{"id1":1,"id2":2,"Time":5,"TIME":6}"#).unwrap()[0].1.is_err());
        assert!(read("-", true, "id1,id2,Time,TIME\n1,2,5,6").is_err());
    }

    /// The key of each row of objects in a named id space, or why the row is invalid.
    fn keys(name: &str, text: &'static str) -> Result<Vec<Parsed<String>>> {
        let mut columns = Columns::default();
        columns.id_space = "u".parse().ok();
        let mut reader =
            Reader::new(Lines::new(name, text.as_bytes())?, &Dialect::default(), false, &columns)?;
        let mut keys = Vec::new();
        while let Some((_, row)) = reader.next()? {
            keys.push(row.map(|_| reader.hashed_keys()[0].text.to_string()));
        }
        Ok(keys)
    }

    #[test]
    fn a_row_with_a_text_key_is_never_taken_for_a_title_or_a_header() {
        for text in ["id,lang\nann,en\nbudi,id\n", "People;\n\nLang;ID\nen;ann\nid;budi\n", "id\nann\nbudi"] {
            assert_eq!(keys("a.csv", text).unwrap(), [Ok("u:ann".into()), Ok("u:budi".into())], "{text}");
        }
        for text in ["handle,lang\nann,en\nbudi,id\n", "handle\nann\nid\nbo\n", "ann,en\nbo,7\n"] {
            assert!(format!("{:#}", keys("a.csv", text).unwrap_err()).contains("give --id"), "{text}");
        }
    }

    #[test]
    fn a_null_or_a_rounded_number_is_not_hashed() {
        let csv = keys("a.csv", "id,a\n,1\n\\N,1\nNULL,1\n11.0,1\n1.13E+17,1\n12e45,1\n").unwrap();
        assert_eq!(Vec::from_iter(csv.into_iter().flatten()), ["u:12e45"]);
        let json =
            keys("-", "{\"id\":null}\n{\"id\":1.0}\n{\"id\":[]}\n{\"id\":\"1.0\"}\n{\"id\":-7}").unwrap();
        assert_eq!(Vec::from_iter(json.into_iter().flatten()), ["u:1.0", "u:-7"]);
    }

    #[test]
    fn the_field_data_has_one_meaning_throughout_a_file() {
        let (whole, part) = (r#"{"id":1,"data":"x"}"#, r#"{"id":2,"data":"x","k":1}"#);
        for text in [format!("{whole}\n{part}"), format!("{part}\n{whole}")] {
            let rows = read("-", false, text.leak()).unwrap();
            assert!(rows[1].1.as_ref().is_err_and(|reason| reason.contains("--data data")), "{rows:?}");
        }
    }

    #[test]
    fn a_version_and_a_ttl_are_about_the_object_only_beside_its_whole_data() {
        let expiring = Ok(Row::Object { id: 7, data: "x".into(), ttl: Some(500) });
        for (text, expected) in [
            (r#"{"id":"7","version":"3","ttl_ms":500,"data":"x"}"#, &expiring),
            (r#"{"id":7,"version":1798776000000001,"ttl_ms":500.0,"data_base64":"eA=="}"#, &expiring),
            (r#"{"id":7,"ttl_ms":500,"data":null,"data_base64":"eA=="}"#, &expiring),
            (r#"{"id":7,"data":"x","data_base64":null}"#, &object(7, "x")),
            ("id,data,ttl_ms\n7,x,500", &expiring),
            ("TTL_MS;Id;Data;\n500;7;x;", &expiring),
            (r#"{"id":"7","version":"3","ttl_ms":null,"data":"x"}"#, &object(7, "x")),
            ("id,data,ttl_ms\n7,x,", &object(7, "x")),
            (r#"{"id":7,"version":3,"data":"x"}"#, &object(7, r#"{"data":"x","version":3}"#)),
            (r#"{"id":7,"version":"3","name":"x"}"#, &object(7, r#"{"name":"x","version":"3"}"#)),
        ] {
            assert_eq!(&read("-", false, text).unwrap()[0].1, expected, "{text}");
        }
        for text in [r#"{"id":7,"ttl_ms":0,"data":"x"}"#, "id,data,ttl_ms\n7,x,-1", "id,data,ttl_ms\n7,x,1h"]
        {
            assert!(
                read("-", false, text).unwrap()[0].1.as_ref().is_err_and(|it| it.contains("TTL")),
                "{text}"
            );
        }
    }

    #[test]
    fn an_export_that_has_gained_a_field_is_refused_until_a_flag_says_what_its_data_is() {
        let json = r#"{"id":"7","version":"1798776000000001","ttl_ms":500,"data":"x","note":1}"#;
        let csv = "id,data,ttl_ms,note\n7,x,500,1";
        assert!(read("-", false, json).unwrap()[0].1.as_ref().is_err_and(|it| it.contains("--data data")));
        assert!(format!("{:#}", read("-", false, csv).unwrap_err()).contains("--data data"));
        let mut columns = Columns::default();
        columns.data = Some("data".into());
        for text in [json, csv] {
            let lines = Lines::new("-", text.as_bytes()).unwrap();
            let row =
                Reader::new(lines, &Dialect::default(), false, &columns).unwrap().next().unwrap().unwrap().1;
            assert_eq!(row, Ok(Row::Object { id: 7, data: "x".into(), ttl: Some(500) }), "{text}");
        }
    }

    #[test]
    fn a_ttl_or_an_exports_version_beside_other_data_is_refused_until_a_flag_says_whose_it_is() {
        let version = r#""version":"1798776000000001""#;
        for (text, data_of_export, own_data) in [
            (r#"{"id":"7","ttl_ms":500,"a":"x"}"#.into(), r#"{"a":"x"}"#, r#"{"a":"x","ttl_ms":500}"#.into()),
            (
                r#"{"id":"7","ttl_ms":500,"a":1,"data":"x"}"#.into(),
                r#"{"a":1,"data":"x"}"#,
                r#"{"a":1,"data":"x","ttl_ms":500}"#.into(),
            ),
            (
                format!(r#"{{"id":"7",{version},"a":"x"}}"#),
                r#"{"a":"x"}"#,
                format!(r#"{{"a":"x",{version}}}"#),
            ),
            ("id,a,ttl_ms\n7,x,500".into(), r#"{"a":"x"}"#, r#"{"a":"x","ttl_ms":"500"}"#.into()),
        ] {
            let text: &str = text.leak();
            let row = |metadata| {
                let mut columns = Columns::default();
                columns.metadata = metadata;
                first_row(text, &columns)
            };
            assert!(row(None).is_err_and(|it| it.contains("--metadata")), "{text}");
            let ttl = text.contains("ttl_ms").then_some(500);
            assert_eq!(
                row(Some(true)),
                Ok(Row::Object { id: 7, data: data_of_export.into(), ttl }),
                "{text}"
            );
            assert_eq!(row(Some(false)), object(7, &own_data), "{text}");
        }
    }

    #[test]
    fn an_export_whose_names_have_become_capitals_keeps_its_data_and_its_ttl() {
        for (text, ttl) in [
            (r#"{"ID":"7","TTL_MS":500,"DATA":"x"}"#, Some(500)),
            (r#"{"ID":"7","VERSION":"1798776000000001","DATA":"x"}"#, None),
        ] {
            let expected = Ok(Row::Object { id: 7, data: "x".into(), ttl });
            let mut columns = Columns::default();
            assert_eq!(first_row(text, &columns), expected);
            columns.metadata = Some(true);
            assert_eq!(first_row(text, &columns), expected);
            columns.data = Some("data".into());
            assert_eq!(first_row(text, &columns), expected);
        }
    }

    #[test]
    fn an_export_whose_data_has_left_its_field_is_refused_until_a_flag_keeps_its_ttl() {
        for text in
            [r#"{"id":"7","version":"1798776000000001","ttl_ms":500,"body":"x"}"#, "id,body,ttl_ms\n7,x,500"]
        {
            let mut columns = Columns::default();
            columns.data = Some("body".into());
            assert!(first_row(text, &columns).is_err_and(|it| it.contains("--metadata")));
            columns.metadata = Some(true);
            assert_eq!(
                first_row(text, &columns),
                Ok(Row::Object { id: 7, data: "x".into(), ttl: Some(500) })
            );
        }
    }

    #[test]
    fn a_ttl_of_ones_own_beside_data_can_stay_in_the_json() {
        let mut columns = Columns::default();
        columns.metadata = Some(false);
        for text in [r#"{"id":7,"ttl_ms":"5","data":"x"}"#, "id,data,ttl_ms\n7,x,5"] {
            assert_eq!(first_row(text, &columns), object(7, r#"{"data":"x","ttl_ms":"5"}"#));
        }
        assert_eq!(first_row(r#"{"id":7,"data":"x"}"#, &columns), object(7, "x"));
    }

    fn first_row(text: &'static str, columns: &Columns) -> Parsed<Row> {
        let reader =
            Reader::new(Lines::new("-", text.as_bytes()).unwrap(), &Dialect::default(), false, columns);
        reader.map_err(|error| format!("{error:#}"))?.next().unwrap().unwrap().1
    }

    #[test]
    fn a_flag_takes_the_ttl_from_any_column() {
        let mut columns = Columns::default();
        columns.ttl = Some("left".into());
        for (text, data) in [
            ("id,left,a\n7,500,x", r#"{"a":"x"}"#),
            (r#"{"id":7,"left":500,"a":"x"}"#, r#"{"a":"x"}"#),
            ("id,left,data\n7,500,x", "x"),
            (r#"{"id":7,"left":500,"data":"x"}"#, "x"),
        ] {
            let lines = Lines::new("-", text.as_bytes()).unwrap();
            let mut reader = Reader::new(lines, &Dialect::default(), false, &columns).unwrap();
            let row = reader.next().unwrap().unwrap().1;
            assert_eq!(row, Ok(Row::Object { id: 7, data: data.into(), ttl: Some(500) }), "{text}");
        }
    }

    #[test]
    fn a_number_that_looks_rounded_is_refused_unless_the_file_has_an_exact_one() {
        let refusals = |ids: &[&str]| {
            let lines =
                ids.iter().map(|id| format!(r#"{{"id1":1,"id2":{id}}}"#)).collect::<Vec<_>>().join("\n");
            let rows = read("-", true, lines.leak()).unwrap();
            assert_eq!(rows.len(), ids.len());
            rows.iter().filter(|(_, row)| row.as_ref().is_err_and(|it| it.contains("rounded"))).count()
        };
        let (rounded, exact) = ("8831546838943883000", "8831546838943883096");
        assert_eq!(refusals(&["7", rounded, "4611686018427387904", "4611686018427388000"]), 2);
        assert_eq!(refusals(&[rounded, "7", exact, rounded]), 0);
        assert_eq!(refusals(&["\"8831546838943883000\"", "1000000000000000000", "9007199254740993"]), 0);
        let time = read("-", true, r#"{"id1":"1","id2":"2","time":1798776000123456800}"#).unwrap();
        assert!(time[0].1.as_ref().is_err_and(|reason| reason.starts_with("time is")));
    }

    #[test]
    fn a_first_row_is_not_mistaken_for_a_header() {
        assert!(format!("{:#}", read("a.csv", true, "1,2\n3,4\n").unwrap_err()).contains("--no-header"));
    }

    #[test]
    fn an_objects_data_is_its_other_columns() {
        let rows = read("a.csv", false, "\u{feff}id,name,city\n7,Ada,\"London, UK\"\n").unwrap();
        assert_eq!(rows, [(2, object(7, r#"{"city":"London, UK","name":"Ada"}"#))]);
        let rows =
            read("-", false, "{\"z\":1.10,\"id\":\"7\",\"a\":[]}\n{\"id\":8,\"data\":\"raw\"}").unwrap();
        assert_eq!(rows, [(1, object(7, r#"{"a":[],"z":1.10}"#)), (2, object(8, "raw"))]);
    }
}
