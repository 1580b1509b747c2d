//! Reads CSV. The parser gets one line at a time, so that an invalid row's line number is exact, and a stray quote
//! cannot silently swallow the rows after it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv_core::ReadFieldResult;
use serde_json::value::RawValue;

use super::columns::{
    Columns, Parsed, TTL, UNCLEAR_METADATA, is_same_name, link_time, number, places_of, time_left,
    without_zero_fraction,
};
use super::dump::Escapes;
use super::id_columns;
use super::ids::IdParser;
use super::layout::Layout;
use super::lines::Lines;
use crate::row::Row;
use crate::sql::ColumnType;

pub type Record = Vec<Vec<u8>>;
/// A row's values, with `None` for a null.
pub type Cells = Vec<Option<Vec<u8>>>;

/// Splits the text of a record into its fields.
pub struct Splitter {
    parser: csv_core::Reader,
    delimiter: u8,
    is_padded: bool,
    is_aligned: bool,
    quoting: Quoting,
    dump: Option<Escapes>,
    null: Option<Vec<u8>>,
}

/// What a quote means at the start of a field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quoting {
    /// It encloses the field.
    Quoted,
    /// It is part of the text.
    Literal,
    /// It could be either, so the row is invalid.
    Unknown,
}

impl Splitter {
    pub fn new(
        Layout { delimiter, is_padded, is_aligned, .. }: Layout,
        quoting: Quoting,
        columns: &Columns,
    ) -> Splitter {
        let parser =
            csv_core::ReaderBuilder::new().delimiter(delimiter).quoting(quoting == Quoting::Quoted).build();
        let null = columns.null.clone().map(String::into_bytes);
        Splitter { parser, delimiter, is_padded, is_aligned, quoting, dump: columns.dump(), null }
    }

    /// Splits the record that starts with the line `text`, and takes more lines while a quote is open.
    pub fn split(&mut self, mut text: Vec<u8>, lines: &mut Lines) -> Result<Parsed<Cells>> {
        if let Some(escapes) = self.dump {
            return escapes.split(text, lines, self.delimiter, self.null.as_deref());
        }
        if let Some(record) = self.split_plain(&text) {
            return Ok(Ok(record));
        }
        let mut record = Cells::new();
        let mut quotes = Ok(());
        let mut field = Vec::new();
        let (mut field_start, mut text_used, mut field_used) = (0, 0, 0);
        self.parser.reset();
        // The parser skips an empty line, and would drop a byte order mark from the first text that it gets.
        self.parser.read_field(b"\n", &mut [0]);
        loop {
            field.resize(text.len(), 0);
            let (state, read, wrote) = self.parser.read_field(&text[text_used..], &mut field[field_used..]);
            text_used += read;
            field_used += wrote;
            let ReadFieldResult::Field { record_end } = state else {
                if lines.append_to(&mut text)? {
                    continue;
                }
                return Ok(Err("a quote is never closed".into()));
            };
            quotes = quotes.and(self.check_quotes(&field[..field_used], &text[field_start..text_used - 1]));
            if self.is_aligned && text[field_start] != b'"' {
                field_used = field[..field_used].trim_ascii_end().len();
            }
            let (value, is_quoted) = (&field[..field_used], text[field_start] == b'"');
            record.push(if is_quoted { Some(value.to_vec()) } else { self.unless_null(value) });
            if record_end {
                break;
            }
            if self.is_padded {
                text_used += text[text_used..].iter().take_while(|&&byte| byte == b' ').count();
            }
            (field_start, field_used) = (text_used, 0);
        }
        Ok(match &text[text_used..] {
            // Python on Windows ends lines with CR CR LF, unless it is told not to.
            b"" | b"\n" | b"\r\n" => quotes.map(|()| record),
            _ => Err("there is a line break outside quotes, of another kind than the file's first".into()),
        })
    }

    /// Most lines have nothing for the parser to interpret, and it would set the pace of a bulk import.
    fn split_plain(&self, text: &[u8]) -> Option<Cells> {
        let line = text.strip_suffix(b"\r\n").or_else(|| text.strip_suffix(b"\n"))?;
        let is_plain = !self.is_padded && !line.iter().any(|byte| matches!(byte, b'"' | b'\r' | b'\n'));
        is_plain.then(|| line.split(|&byte| byte == self.delimiter).map(|it| self.unless_null(it)).collect())
    }

    fn unless_null(&self, field: &[u8]) -> Option<Vec<u8>> {
        (self.null.as_deref() != Some(field)).then(|| field.to_vec())
    }

    /// The parser tolerates text after a closing quote. It would drop those quotes, and take two stray quotes on different
    /// lines for one long field. So each field must be what the text says, when it is written out again.
    fn check_quotes(&self, field: &[u8], text: &[u8]) -> Parsed<()> {
        match (text.starts_with(b"\""), self.quoting) {
            (true, Quoting::Quoted) if text != quoted(field) => {
                Err("a quote is not closed where its column ends".into())
            }
            (true, Quoting::Unknown) => {
                Err("a column begins with a quote; add --quoted true if quotes enclose \
                the columns, or --quoted false if they are text"
                    .into())
            }
            _ => Ok(()),
        }
    }
}

fn quoted(field: &[u8]) -> Vec<u8> {
    let escaped = field.split(|&byte| byte == b'"').collect::<Vec<_>>().join(&b"\"\""[..]);
    [b"\"", &escaped[..], b"\""].concat()
}

/// The index of the column that holds each part of a row.
pub struct ColumnMap {
    names: Vec<String>,
    has_header: bool,
    /// Whether a database wrote the file, so that no key has been padded or rounded.
    has_exact_keys: bool,
    types: Vec<ColumnType>,
    id: usize,
    /// Whether an object's JSON has the id's column too, as it does if the id is only a hash of that.
    keeps_key: bool,
    /// `None` if the rows are objects.
    id2: Option<usize>,
    time: Option<usize>,
    ttl: Option<usize>,
    data: Option<usize>,
    left_out: LeftOut,
}

/// The columns without a name that an object's row leaves out, and whose values may matter.
#[derive(Default)]
struct LeftOut {
    /// No flag has chosen the data, so these could be part of it.
    must_be_empty: Vec<usize>,
    /// These stand where an export has its TTLs.
    may_be_ttl: Vec<usize>,
}

impl LeftOut {
    fn new(
        unnamed: impl Iterator<Item = usize>,
        data: Option<usize>,
        ttl: Option<usize>,
        columns: &Columns,
    ) -> LeftOut {
        let mut left_out = LeftOut::default();
        match data {
            Some(_) if columns.data.is_none() => {
                left_out.must_be_empty.extend(unnamed.filter(|&it| Some(it) != ttl))
            }
            Some(data) if ttl.is_none() && columns.metadata != Some(false) => {
                left_out.may_be_ttl.extend(unnamed.filter(|&index| index > data))
            }
            _ => {}
        }
        left_out
    }

    fn check(&self, record: &Cells) -> Parsed<()> {
        let value = |index: usize| record[index].as_deref().unwrap_or_default();
        if let Some(&index) = self.must_be_empty.iter().find(|&&index| !value(index).trim_ascii().is_empty())
        {
            return Err(lacks_name(index));
        }
        match self.may_be_ttl.iter().find(|&&index| matches!(time_left(value(index)), Ok(Some(_)))) {
            Some(index) => Err(format!(
                "column {0} has no name, and may be a TTL; add --ttl {0} if it is, or --metadata false to leave it out",
                index + 1
            )),
            None => Ok(()),
        }
    }
}

impl ColumnMap {
    pub fn new(cells: &Cells, is_header: bool, is_links: bool, columns: &Columns) -> Result<ColumnMap> {
        let first: Record = cells.iter().cloned().map(Option::unwrap_or_default).collect();
        let name = |(index, name): (usize, &Vec<u8>)| {
            if is_header {
                str::from_utf8(name).map(|name| without_comment_sign(name.trim()).to_owned())
            } else {
                Ok((index + 1).to_string())
            }
        };
        let names = first.iter().enumerate().map(name).collect::<Result<Vec<_>, _>>();
        let mut names = names.context("the header is not UTF-8; save the file in that encoding")?;
        let find =
            |column: &Option<String>| column.as_deref().map(|column| locate(column, &names)).transpose();
        let has_hashed_keys = columns.has_hashed_keys();
        if is_header && has_hashed_keys {
            check_header_of_keys(&names, is_links, columns)?;
        }
        let (id, id2, time, ttl, data);
        if is_links {
            ensure!(names.len() >= 2, "there is only one column, '{}'; is --delimiter right?", names[0]);
            time = find_or(&columns.time, "time", &names)?;
            ttl = None;
            data = find_or(&columns.data, "data", &names)?;
            let flagged = [("id1", find(&columns.id1)?), ("id2", find(&columns.id2)?)];
            let ids = id_columns::choose(&names, flagged, &[time, data])?;
            (id, id2) = (ids[0], Some(ids[1]));
            ensure!(id2 != Some(id), "id1 and id2 are both the column '{}'; give --id1 and --id2", names[id]);
        } else {
            id2 = None;
            time = None;
            (data, ttl) = locate_data_and_ttl(&names, columns)?;
            [id] = id_columns::choose(&names, [("id", find(&columns.id)?)], &[data, ttl])?;
            if data.is_none() {
                check_names_differ(&names)?;
            }
        }
        let is_row = is_header && [id].iter().chain(&id2).all(|&index| number("", &first[index]).is_ok());
        ensure!(
            !is_row,
            "the first line looks like a row, not a header; if the file has no header, add --no-header"
        );
        let mut types = vec![ColumnType::Text; names.len()];
        for (column, column_type) in &columns.types {
            let index = locate(column, &names)?;
            types[index] = column_type.clone();
            // The flag's spelling gives the same JSON for files whose headers differ in case.
            if is_same_name(&names[index], column) {
                names[index].clone_from(column);
            }
        }
        let (has_header, has_exact_keys) = (is_header, columns.dump().is_some());
        let keeps_key = has_hashed_keys && id2.or(data).is_none();
        let unnamed =
            (0..names.len()).filter(|&index| index != id && (!is_header || names[index].is_empty()));
        let left_out = LeftOut::new(unnamed, data.filter(|_| !is_links), ttl, columns);
        Ok(ColumnMap {
            names,
            has_header,
            has_exact_keys,
            types,
            id,
            keeps_key,
            id2,
            time,
            ttl,
            data,
            left_out,
        })
    }

    /// If the record is the header of another file that was joined on, says whether its columns are in this file's order.
    pub fn compare_as_header(&self, record: &Cells) -> Option<bool> {
        let has_name = |cell: &Option<Vec<u8>>, name: &str| {
            let text = str::from_utf8(cell.as_deref().unwrap_or_default()).unwrap_or_default();
            // A byte order mark keeps the parser from seeing the quotes behind it.
            is_same_name(
                without_comment_sign(text.trim_start_matches('\u{feff}').trim().trim_matches('"')),
                name,
            )
        };
        // Most rows have a number here, and no header has.
        let may_be_name = record.get(self.id)?.as_ref()?.iter().any(|byte| !byte.is_ascii_digit());
        let named = || self.names.iter().enumerate().filter(|(_, name)| !name.is_empty());
        let is_header = self.has_header
            && may_be_name
            && named().all(|(_, name)| record.iter().any(|it| has_name(it, name)));
        is_header.then(|| named().all(|(index, name)| record.get(index).is_some_and(|it| has_name(it, name))))
    }

    pub fn row(&self, mut record: Cells, ids: &mut IdParser) -> Parsed<Row> {
        if record.len() != self.names.len() {
            let (wanted, found) = (self.names.len(), record.len());
            let hint = if self.names[wanted - 1].is_empty()
                == record[found - 1].as_ref().is_none_or(Vec::is_empty)
            {
                ""
            } else {
                "; only one of it and the header ends with a delimiter"
            };
            return Err(format!("it should have {wanted} columns, and has {found}{hint}"));
        }
        self.left_out.check(&record)?;
        let mut id = |end, what: &str, column: usize| match &record[column] {
            None => Err(format!("{what} is null")),
            Some(key) if self.has_exact_keys => ids.parse(end, what, key),
            Some(key) => ids.parse_untyped(end, what, key),
        };
        let Some(id2) = self.id2 else {
            let hint =
                if record.len() == 1 { "; there is only one column, so is --delimiter right?" } else { "" };
            let id = id(0, "the id", self.id).map_err(|reason| reason + hint)?;
            let data = self.data.map_or_else(
                || self.rest_as_json(&record),
                |index| Ok(record[index].clone().unwrap_or_default()),
            )?;
            let ttl = self.ttl.and_then(|index| record[index].as_deref()).map_or(Ok(None), time_left)?;
            return Ok(Row::Object { id, data, ttl });
        };
        Ok(Row::Link {
            id1: id(0, "id1", self.id)?,
            id2: id(1, "id2", id2)?,
            time: self.time.map(|index| record[index].as_deref().map_or(Ok(0), link_time)).transpose()?,
            data: self.data.and_then(|index| record.swap_remove(index)).unwrap_or_default(),
        })
    }

    /// Describes which columns are used, and which are not.
    pub fn describe(&self) -> String {
        let first = if self.id2.is_some() { "id1" } else { "id" };
        let parts = [
            (first, Some(self.id)),
            ("id2", self.id2),
            ("time", self.time),
            ("TTL", self.ttl),
            ("data", self.data),
        ];
        let used =
            parts.iter().filter_map(|&(part, index)| Some(format!("{part} is '{}'", self.names[index?])));
        let is_unused = |&(index, name): &(usize, &String)| {
            let is_kept_key = self.keeps_key && index == self.id;
            !name.is_empty() && (is_kept_key || parts.iter().all(|part| part.1 != Some(index)))
        };
        let unused: Vec<_> =
            self.names.iter().enumerate().filter(is_unused).map(|(_, name)| format!("'{name}'")).collect();
        let label = if self.id2.or(self.data).is_some() { "left out:" } else { "data is JSON of" };
        let mut phrases: Vec<_> = used.collect();
        if !unused.is_empty() {
            phrases.push(format!("{label} {}", unused.join(", ")));
        }
        phrases.join("; ")
    }

    fn rest_as_json(&self, record: &Cells) -> Parsed<Vec<u8>> {
        // The fields are in order of their names, so that the order of the columns does not matter.
        let mut fields = BTreeMap::new();
        let is_data = |index| (self.keeps_key || index != self.id) && Some(index) != self.ttl;
        for (index, (name, value)) in self.names.iter().zip(record).enumerate().filter(|it| is_data(it.0)) {
            let text = str::from_utf8(value.as_deref().unwrap_or_default())
                .map_err(|_| format!("'{name}' is not UTF-8"))?;
            // A delimiter at the end of each line makes such a column.
            if name.is_empty() {
                if text.trim().is_empty() {
                    continue;
                }
                return Err(lacks_name(index));
            }
            let text = match self.types[index] {
                ColumnType::Text => text,
                ColumnType::Integer => without_zero_fraction(text.trim()),
                _ => text.trim(),
            };
            let json = if value.is_none() || (text.is_empty() && self.types[index] != ColumnType::Text) {
                "null".to_owned()
            } else {
                self.types[index].to_json(text).map_err(|reason| format!("in '{name}', {reason}"))?
            };
            fields.insert(name, RawValue::from_string(json).map_err(|error| error.to_string())?);
        }
        serde_json::to_vec(&fields).map_err(|error| error.to_string())
    }
}

fn check_names_differ(names: &[String]) -> Result<()> {
    match names.iter().enumerate().find(|&(index, name)| !name.is_empty() && names[..index].contains(name)) {
        Some((_, name)) => bail!("two columns are called '{name}', so they cannot both go into the data"),
        None => Ok(()),
    }
}

fn lacks_name(column: usize) -> String {
    format!("column {} has a value, but no name in the header", column + 1)
}

/// The column that the flag gives, or else the one with the usual name, if there is one.
fn find_or(flag: &Option<String>, usual: &str, names: &[String]) -> Result<Option<usize>> {
    let column = flag.as_deref().or(places_of(usual, names.iter()).next().map(|_| usual));
    column.map(|column| locate(column, names)).transpose()
}

/// The columns of an object's whole data and of its TTL, if it has such.
fn locate_data_and_ttl(names: &[String], columns: &Columns) -> Result<(Option<usize>, Option<usize>)> {
    let is_own = columns.ttl.is_none() && columns.metadata == Some(false);
    let ttl = if is_own { None } else { find_or(&columns.ttl, TTL, names)? };
    // The id's column counts even without a name, as a data frame's index has none.
    let id = match &columns.id {
        Some(flag) => locate(flag, names)?,
        None => places_of("id", names.iter()).next().unwrap_or(0),
    };
    let named = (0..names.len()).filter(|&index| index == id || !names[index].is_empty()).count();
    let is_export = ttl.is_some() && named == 3;
    let may_be_raw = (named == 2 || is_export) && columns.types.is_empty();
    let data =
        if may_be_raw || columns.data.is_some() { find_or(&columns.data, "data", names)? } else { None };
    let is_exported = data.is_some_and(|index| is_same_name(&names[index], "data"));
    let is_told = columns.ttl.is_some() || columns.metadata.is_some();
    ensure!(ttl.is_none() || is_exported || is_told, UNCLEAR_METADATA);
    Ok((data, ttl))
}

/// NumPy and others write the header as a comment, as in `# time,id1,id2`.
fn without_comment_sign(name: &str) -> &str {
    let is_usual = |rest: &&str| ["id", "id1", "id2", "time", "data"].iter().any(|it| is_same_name(rest, it));
    name.strip_prefix('#').map(str::trim).filter(is_usual).unwrap_or(name)
}

/// Any text can be a key, so only a name shows that a line is the header, and that a column holds keys.
fn check_header_of_keys(names: &[String], is_links: bool, columns: &Columns) -> Result<()> {
    let flags = if is_links { "--id1 and --id2" } else { "--id" };
    let (mut is_named, mut are_called_id) = (false, true);
    for name in columns.id_names(is_links) {
        let index = locate(name, names).map_err(|error| anyhow!("{error}; give {flags}, or --no-header"))?;
        is_named |= name.parse::<usize>().is_err();
        are_called_id &= is_same_name(&names[index], "id");
    }
    // `SELECT a.id, b.id` gives two columns that no name can tell apart.
    ensure!(
        columns.header || is_named || (is_links && are_called_id),
        "the first line could be a row; add --no-header, or else --header"
    );
    Ok(())
}

fn locate(column: &str, names: &[String]) -> Result<usize> {
    let mut named = places_of(column, names.iter());
    let numbered = column
        .parse::<usize>()
        .ok()
        .and_then(|number| number.checked_sub(1))
        .filter(|&index| index < names.len());
    let found = named.next().or(numbered);
    ensure!(named.next().is_none(), "two columns are called '{column}'; give a number instead");
    found.with_context(|| format!("there is no column '{column}' among: {}", names.join(", ")))
}
