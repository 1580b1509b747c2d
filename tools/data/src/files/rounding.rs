//! Notices ids and times in JSON lines that have been through a float, as they have if JavaScript has rewritten the file.
//!
//! A float prints as the fewest digits that identify it, padded with zeros: 8831546838943883096 becomes 8831546838943883000. But one
//! true id in a thousand looks like that too. So it counts only in a file that has no number which a float cannot produce.

use anyhow::Result;

use super::columns::{Columns, Parsed};
use super::json::Fields;
use super::lines::Lines;

/// So many lines after the first doubtful number are searched for an exact one.
const LOOKAHEAD: usize = 1000;
/// A float prints every shorter whole number exactly.
const FEWEST_DIGITS: usize = 17;

pub struct Rounding<'c> {
    /// The fields that hold ids and times.
    names: Vec<&'c str>,
    is_exact: bool,
    has_looked_ahead: bool,
}

#[derive(PartialEq)]
enum Look {
    Rounded,
    Exact,
}

impl<'c> Rounding<'c> {
    pub fn new(columns: &'c Columns, is_links: bool) -> Self {
        let mut names = columns.id_names(is_links);
        names.extend(is_links.then(|| columns.time.as_deref().unwrap_or("time")));
        Rounding { names, is_exact: false, has_looked_ahead: false }
    }

    /// Takes the line that has just been read from `lines`, and says why it is invalid, if it is.
    pub fn check(&mut self, fields: &Fields, lines: &mut Lines) -> Result<Parsed<()>> {
        self.is_exact = self.is_exact || self.find(fields, Look::Exact).is_some();
        let doubtful = if self.is_exact { None } else { self.find(fields, Look::Rounded) };
        let Some(name) = doubtful else { return Ok(Ok(())) };
        if !std::mem::replace(&mut self.has_looked_ahead, true) {
            let is_exact =
                |line: &Vec<u8>| Fields::parse(line).is_ok_and(|it| self.find(&it, Look::Exact).is_some());
            self.is_exact = lines.peek(LOOKAHEAD)?.iter().any(is_exact);
        }
        Ok(self.is_exact.then_some(()).ok_or_else(|| {
            format!(
                "{name} is {}, which looks as if it had been rounded, as by JavaScript; if it is exact, write it as a string",
                fields.json(name).unwrap_or_default()
            )
        }))
    }

    fn find(&self, fields: &Fields, wanted: Look) -> Option<&'c str> {
        self.names.iter().copied().find(|name| fields.json(name).and_then(look).as_ref() == Some(&wanted))
    }
}

/// Returns `None` unless the JSON is a whole number that no float holds.
fn look(json: &str) -> Option<Look> {
    let number: u128 = (json.len() >= FEWEST_DIGITS).then(|| json.parse().ok())??;
    let float = number as f64;
    (float as u128 != number).then(|| if float.to_string() == json { Look::Rounded } else { Look::Exact })
}
