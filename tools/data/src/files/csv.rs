//! Reads CSV. It is fed a line at a time, so that a bad row's line is known exactly, and a stray quote
//! cannot swallow the rows after it unnoticed.

use anyhow::{Context, Result, bail, ensure};
use csv_core::ReadRecordResult;
use indexmap::IndexMap;

use super::columns::{Columns, Parsed, number};
use super::lines::Lines;
use crate::row::Row;

type Record = Vec<Vec<u8>>;

pub struct Splitter(csv_core::Reader);

impl Splitter {
    pub fn new(delimiter: u8) -> Splitter {
        Splitter(csv_core::ReaderBuilder::new().delimiter(delimiter).build())
    }

    /// Splits the record that starts with the line `text`, and takes more lines while a quote is open.
    pub fn split(&mut self, mut text: Vec<u8>, lines: &mut Lines) -> Result<Parsed<Record>> {
        let (mut bytes, mut ends, mut used) = (Vec::new(), Vec::new(), (0, 0, 0));
        self.0.reset();
        loop {
            bytes.resize(text.len(), 0);
            ends.resize(text.len(), 0);
            let (state, read, wrote, ended) =
                self.0.read_record(&text[used.0..], &mut bytes[used.1..], &mut ends[used.2..]);
            used = (used.0 + read, used.1 + wrote, used.2 + ended);
            if state == ReadRecordResult::Record {
                break;
            }
            if !lines.append_to(&mut text)? {
                return Ok(Err("a quote is never closed".into()));
            }
        }
        let starts = std::iter::once(&0).chain(&ends);
        let record: Record =
            starts.zip(&ends[..used.2]).map(|(&start, &end)| bytes[start..end].into()).collect();
        Ok(match &text[used.0..] {
            b"" | b"\n" if record.iter().all(|field| is_soundly_quoted(field, &text)) => Ok(record),
            b"" | b"\n" => Err("a quote is not closed where its column ends".into()),
            _ => Err("there is a carriage return outside quotes".into()),
        })
    }
}

/// The parser forgives text after a closing quote. That is what two stray quotes, lines apart, look like.
fn is_soundly_quoted(field: &[u8], text: &[u8]) -> bool {
    let escaped = || field.split(|&byte| byte == b'"').collect::<Vec<_>>().join(&b"\"\""[..]);
    !field.contains(&b'\n') || memchr::memmem::find(text, &[b"\"", &escaped()[..], b"\""].concat()).is_some()
}

/// Which column holds what.
pub struct Layout {
    names: Vec<String>,
    id: usize,
    /// For links.
    id2: Option<usize>,
    time: Option<usize>,
    data: Option<usize>,
}

impl Layout {
    pub fn new(first: &Record, is_header: bool, is_links: bool, columns: &Columns) -> Result<Layout> {
        let name = |(at, name): (usize, &Vec<u8>)| match is_header {
            true => String::from_utf8_lossy(name).trim().to_owned(),
            false => (at + 1).to_string(),
        };
        let names: Vec<String> = first.iter().enumerate().map(name).collect();
        let named = |name: &str| names.iter().position(|other| other == name);
        let find =
            |column: &Option<String>| column.as_deref().map(|column| locate(column, &names)).transpose();
        let (id, id2, time, data);
        if is_links {
            ensure!(names.len() >= 2, "there is only one column, '{}'; is --delimiter right?", names[0]);
            (id, id2) = (find(&columns.id1)?.unwrap_or(0), find(&columns.id2)?.or(Some(1)));
            (time, data) = (find(&columns.time)?.or(named("time")), find(&columns.data)?.or(named("data")));
        } else {
            (id, id2, time) = (find(&columns.id)?.unwrap_or(0), None, None);
            data = find(&columns.data)?.or(named("data").filter(|_| names.len() == 2));
            let repeated = names.iter().enumerate().find(|&(at, name)| named(name) != Some(at));
            if let Some((_, name)) = repeated.filter(|_| data.is_none()) {
                bail!("two columns are called '{name}', so they cannot both go into the data");
            }
        }
        let is_row = is_header && [id].iter().chain(&id2).all(|&at| number("", &first[at]).is_ok());
        ensure!(!is_row, "this looks like a row, not a header; if it is one, give --no-header");
        Ok(Layout { names, id, id2, time, data })
    }

    pub fn row(&self, mut record: Record) -> Parsed<Row> {
        if record.len() != self.names.len() {
            return Err(format!("it should have {} columns, and has {}", self.names.len(), record.len()));
        }
        let Some(id2) = self.id2 else {
            let id = number("the id", &record[self.id])?;
            let data = self.data.map_or_else(|| self.rest_as_json(&record), |at| Ok(record[at].clone()))?;
            return Ok(Row::Object { id, data });
        };
        Ok(Row::Link {
            id1: number("id1", &record[self.id])?,
            id2: number("id2", &record[id2])?,
            time: self.time.map(|at| number("the time", &record[at])).transpose()?,
            data: self.data.map_or(Vec::new(), |at| record.swap_remove(at)),
        })
    }

    /// Tells the user which columns are used, and which are not.
    pub fn describe(&self) -> String {
        let first = if self.id2.is_some() { "id1" } else { "id" };
        let parts = [(first, Some(self.id)), ("id2", self.id2), ("time", self.time), ("data", self.data)];
        let used = parts.iter().filter_map(|&(part, at)| Some(format!("{part} is '{}'", self.names[at?])));
        let is_spare = |&(at, _): &(usize, &String)| parts.iter().all(|part| part.1 != Some(at));
        let spare: Vec<_> =
            self.names.iter().enumerate().filter(is_spare).map(|(_, name)| format!("'{name}'")).collect();
        let fate = if self.id2.or(self.data).is_some() { "left out:" } else { "data is JSON of" };
        let rest = (!spare.is_empty()).then(|| format!("{fate} {}", spare.join(", ")));
        used.chain(rest).collect::<Vec<_>>().join("; ")
    }

    fn rest_as_json(&self, record: &Record) -> Parsed<Vec<u8>> {
        let mut fields = IndexMap::new();
        for (_, (name, value)) in self.names.iter().zip(record).enumerate().filter(|(at, _)| *at != self.id) {
            fields.insert(name, str::from_utf8(value).map_err(|_| format!("'{name}' is not UTF-8"))?);
        }
        serde_json::to_vec(&fields).map_err(|error| error.to_string())
    }
}

fn locate(column: &str, names: &[String]) -> Result<usize> {
    let mut named = (0..names.len()).filter(|&at| names[at] == column);
    let numbered =
        column.parse::<usize>().ok().and_then(|number| number.checked_sub(1)).filter(|&at| at < names.len());
    let found = named.next().or(numbered);
    ensure!(named.next().is_none(), "two columns are called '{column}'; give a number instead");
    found.with_context(|| format!("there is no column '{column}' among: {}", names.join(", ")))
}
