//! Reads CSV. The parser gets one line at a time, so that an invalid row's line number is exact, and a stray quote
//! cannot silently swallow the rows after it.

use anyhow::{Context, Result, bail, ensure};
use csv_core::ReadRecordResult;
use indexmap::IndexMap;
use serde_json::value::RawValue;

use super::columns::{Columns, Parsed, link_time, number};
use super::id_columns;
use super::lines::Lines;
use crate::row::Row;
use crate::sql::ColumnType;

type Record = Vec<Vec<u8>>;

/// Splits the text of a record into its fields.
pub struct Splitter {
    parser: csv_core::Reader,
    delimiter: u8,
    quoting: Quoting,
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
    pub fn new(delimiter: u8, quoting: Quoting) -> Splitter {
        let parser =
            csv_core::ReaderBuilder::new().delimiter(delimiter).quoting(quoting == Quoting::Quoted).build();
        Splitter { parser, delimiter, quoting }
    }

    /// Splits the record that starts with the line `text`, and takes more lines while a quote is open.
    pub fn split(&mut self, mut text: Vec<u8>, lines: &mut Lines) -> Result<Parsed<Record>> {
        let mut bytes = Vec::new();
        let mut ends = Vec::new();
        let mut text_used = 0;
        let mut bytes_used = 0;
        let mut fields = 0;
        self.parser.reset();
        // The parser skips an empty line, and would drop a byte order mark from the first text that it gets.
        self.parser.read_record(b"\n", &mut [0], &mut [0]);
        loop {
            bytes.resize(text.len(), 0);
            ends.resize(text.len(), 0);
            let (state, read, wrote, ended) =
                self.parser.read_record(&text[text_used..], &mut bytes[bytes_used..], &mut ends[fields..]);
            text_used += read;
            bytes_used += wrote;
            fields += ended;
            if state == ReadRecordResult::Record {
                break;
            }
            if !lines.append_to(&mut text)? {
                return Ok(Err("a quote is never closed".into()));
            }
        }
        let starts = std::iter::once(&0).chain(&ends);
        let record: Record =
            starts.zip(&ends[..fields]).map(|(&start, &end)| bytes[start..end].into()).collect();
        Ok(match &text[text_used..] {
            b"" | b"\n" => self.check_quotes(&record, &text).map(|()| record),
            _ => Err("there is a carriage return outside quotes".into()),
        })
    }

    /// The parser tolerates text after a closing quote. It would drop those quotes, and take two stray quotes on different
    /// lines for one long field. So each field must be what the text says, when it is written out again.
    fn check_quotes(&self, record: &Record, mut text: &[u8]) -> Parsed<()> {
        for field in record {
            let rest = match (text.starts_with(b"\""), self.quoting) {
                (true, Quoting::Quoted) => text.strip_prefix(&quoted(field)[..]),
                (true, Quoting::Unknown) => {
                    return Err(
                        "a column begins with a quote; add --quoted true if quotes enclose the columns, \
                                or --quoted false if they are text"
                            .into(),
                    );
                }
                _ => text.strip_prefix(&field[..]),
            };
            text = match rest {
                Some([end, rest @ ..]) if [self.delimiter, b'\r', b'\n'].contains(end) => rest,
                _ => return Err("a quote is not closed where its column ends".into()),
            };
        }
        Ok(())
    }
}

fn quoted(field: &[u8]) -> Vec<u8> {
    let escaped = field.split(|&byte| byte == b'"').collect::<Vec<_>>().join(&b"\"\""[..]);
    [b"\"", &escaped[..], b"\""].concat()
}

/// The index of the column that holds each part of a row.
pub struct ColumnMap {
    names: Vec<String>,
    types: Vec<ColumnType>,
    id: usize,
    /// `None` if the rows are objects.
    id2: Option<usize>,
    time: Option<usize>,
    data: Option<usize>,
}

impl ColumnMap {
    pub fn new(first: &Record, is_header: bool, is_links: bool, columns: &Columns) -> Result<ColumnMap> {
        let name = |(index, name): (usize, &Vec<u8>)| {
            if is_header { String::from_utf8_lossy(name).trim().to_owned() } else { (index + 1).to_string() }
        };
        let names: Vec<String> = first.iter().enumerate().map(name).collect();
        let named = |name: &str| names.iter().position(|other| other == name);
        let find =
            |column: &Option<String>| column.as_deref().map(|column| locate(column, &names)).transpose();
        let (id, id2, time, data);
        if is_links {
            ensure!(names.len() >= 2, "there is only one column, '{}'; is --delimiter right?", names[0]);
            time = find(&columns.time)?.or(named("time"));
            data = find(&columns.data)?.or(named("data"));
            let flagged = [("id1", find(&columns.id1)?), ("id2", find(&columns.id2)?)];
            let ids = id_columns::choose(&names, flagged, &[time, data])?;
            (id, id2) = (ids[0], Some(ids[1]));
            ensure!(id2 != Some(id), "id1 and id2 are both the column '{}'; give --id1 and --id2", names[id]);
        } else {
            id2 = None;
            time = None;
            data = find(&columns.data)?
                .or(named("data").filter(|_| names.len() == 2 && columns.types.is_empty()));
            [id] = id_columns::choose(&names, [("id", find(&columns.id)?)], &[data])?;
            let repeated = names.iter().enumerate().find(|&(index, name)| named(name) != Some(index));
            if data.is_none()
                && let Some((_, name)) = repeated
            {
                bail!("two columns are called '{name}', so they cannot both go into the data");
            }
        }
        let is_row = is_header && [id].iter().chain(&id2).all(|&index| number("", &first[index]).is_ok());
        ensure!(
            !is_row,
            "the first line looks like a row, not a header; if the file has no header, add --no-header"
        );
        let mut types = vec![ColumnType::Text; names.len()];
        for (column, column_type) in &columns.types {
            types[locate(column, &names)?] = column_type.clone();
        }
        Ok(ColumnMap { names, types, id, id2, time, data })
    }

    pub fn row(&self, mut record: Record) -> Parsed<Row> {
        if record.len() != self.names.len() {
            return Err(format!("it should have {} columns, and has {}", self.names.len(), record.len()));
        }
        let Some(id2) = self.id2 else {
            let id = number("the id", &record[self.id])?;
            let data =
                self.data.map_or_else(|| self.rest_as_json(&record), |index| Ok(record[index].clone()))?;
            return Ok(Row::Object { id, data, ttl: None });
        };
        Ok(Row::Link {
            id1: number("id1", &record[self.id])?,
            id2: number("id2", &record[id2])?,
            time: self.time.map(|index| link_time(&record[index])).transpose()?,
            data: self.data.map_or(Vec::new(), |index| record.swap_remove(index)),
        })
    }

    /// Describes which columns are used, and which are not.
    pub fn describe(&self) -> String {
        let first = if self.id2.is_some() { "id1" } else { "id" };
        let parts = [(first, Some(self.id)), ("id2", self.id2), ("time", self.time), ("data", self.data)];
        let used =
            parts.iter().filter_map(|&(part, index)| Some(format!("{part} is '{}'", self.names[index?])));
        let is_unused = |&(index, _): &(usize, &String)| parts.iter().all(|part| part.1 != Some(index));
        let unused: Vec<_> =
            self.names.iter().enumerate().filter(is_unused).map(|(_, name)| format!("'{name}'")).collect();
        let label = if self.id2.or(self.data).is_some() { "left out:" } else { "data is JSON of" };
        let mut phrases: Vec<_> = used.collect();
        if !unused.is_empty() {
            phrases.push(format!("{label} {}", unused.join(", ")));
        }
        phrases.join("; ")
    }

    fn rest_as_json(&self, record: &Record) -> Parsed<Vec<u8>> {
        let mut fields = IndexMap::new();
        for (index, (name, value)) in
            self.names.iter().zip(record).enumerate().filter(|(index, _)| *index != self.id)
        {
            let text = str::from_utf8(value).map_err(|_| format!("'{name}' is not UTF-8"))?;
            let json = if text.is_empty() && self.types[index] != ColumnType::Text {
                "null".to_owned()
            } else {
                self.types[index].to_json(text).map_err(|reason| format!("in '{name}', {reason}"))?
            };
            fields.insert(name, RawValue::from_string(json).map_err(|error| error.to_string())?);
        }
        serde_json::to_vec(&fields).map_err(|error| error.to_string())
    }
}

fn locate(column: &str, names: &[String]) -> Result<usize> {
    let mut named = (0..names.len()).filter(|&index| names[index] == column);
    let numbered = column
        .parse::<usize>()
        .ok()
        .and_then(|number| number.checked_sub(1))
        .filter(|&index| index < names.len());
    let found = named.next().or(numbered);
    ensure!(named.next().is_none(), "two columns are called '{column}'; give a number instead");
    found.with_context(|| format!("there is no column '{column}' among: {}", names.join(", ")))
}
