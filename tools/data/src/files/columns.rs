//! The flags that say which column holds each part of a row, and the parsing of numbers.

use liana_client::Id;

use super::dump::Escapes;
use crate::sql::{ColumnType, IdSpace, parse_link_time};

/// The error says why a row is invalid.
pub type Parsed<T> = Result<T, String>;

/// The column or field in which an export gives the milliseconds that an object has left.
pub const TTL: &str = "ttl_ms";
/// Either guess would lose something: the TTLs of an edited export, or the objects of a table that has such a column.
pub const UNCLEAR_METADATA: &str = "'ttl_ms' or 'version' may be an export's, or your own; add --data data if that is the whole \
    data, or else --metadata true if they are an export's, or --metadata false if they are not";

/// A column is a name from the header, or a number from 1. In JSON lines, it is a field's name.
#[derive(Default, clap::Args)]
#[command(next_help_heading = "Columns, by name or by number from 1")]
pub struct Columns {
    /// The id that a link starts from [default: `id1`, or else the first column]
    #[arg(long, value_name = "COLUMN", conflicts_with = "objects")]
    pub id1: Option<String>,
    /// The id that a link points to [default: `id2`, or else the second column]
    #[arg(long, value_name = "COLUMN", conflicts_with = "objects")]
    pub id2: Option<String>,
    /// A link's time, as a whole number or a timestamp [default: `time` if there is one, or else now]
    #[arg(long, value_name = "COLUMN", conflicts_with = "objects")]
    pub time: Option<String>,
    /// An object's id [default: `id`, or else the first column]
    #[arg(long, value_name = "COLUMN", conflicts_with = "links")]
    pub id: Option<String>,
    /// The data [default: for a link, `data` if there is one; for an object, the other columns as JSON, unless the
    /// only one is `data`]
    #[arg(long, value_name = "COLUMN")]
    pub data: Option<String>,
    /// The milliseconds that an object has left to live, or nothing if it does not expire [default: `ttl_ms`, if the data is
    /// `data`]
    #[arg(long, value_name = "COLUMN", conflicts_with = "links")]
    pub ttl: Option<String>,
    /// Whether `ttl_ms` and `version` are about the object, as in an export, or are fields like any other [default: true if the
    /// data is `data`; otherwise they stop the import]
    #[arg(long, value_name = "BOOL", conflicts_with = "links")]
    pub metadata: Option<bool>,
    /// The types of the CSV columns that become an object's JSON: integer, number, boolean, json, timestamp or text,
    /// with [] for an array. An empty value is then null, unless it is text [default: text]
    #[arg(long, value_name = "COLUMN=TYPE,...", value_delimiter = ',', value_parser = typed_column)]
    #[arg(conflicts_with_all = ["links", "data"])]
    pub types: Vec<(String, ColumnType)>,
    /// The first line is a header. A named id space needs this if its id columns are given only by number
    #[arg(long, conflicts_with = "no_header")]
    pub(super) header: bool,
    /// Whether quotes enclose the CSV columns, or are text like any other [default: true, but with tabs only if the file
    /// begins with a quote]
    #[arg(long, value_name = "BOOL")]
    pub quoted: Option<bool>,
    /// The database whose tab-separated dump this is, with backslash escapes [default: none, but a backslash stops the
    /// import of a file with tabs and without quotes]
    #[arg(long, value_name = "DATABASE")]
    pub(super) escapes: Option<Escapes>,
    /// The text of a null, outside quotes: '' for PostgreSQL's CSV, or NULL for mysql --batch [default: \N in a dump]
    #[arg(long, value_name = "TEXT")]
    pub(super) null: Option<String>,
    /// Add N x 10^12 to each object's id. Give each table its own N, from 1 to 1000, so that their ids do not collide.
    /// With a name instead, the keys are hashed, and may be UUIDs, any text, or numbers of any size
    #[arg(long, value_name = "N|NAME", conflicts_with = "links")]
    pub(super) id_space: Option<IdSpace>,
    /// The id space of the objects that id1 refers to
    #[arg(long, value_name = "N|NAME", conflicts_with = "objects")]
    id1_space: Option<IdSpace>,
    /// The id space of the objects that id2 refers to
    #[arg(long, value_name = "N|NAME", conflicts_with = "objects")]
    id2_space: Option<IdSpace>,
}

impl Columns {
    /// What the flags call the columns of the ids, or else their usual names.
    pub fn id_names(&self, is_links: bool) -> Vec<&str> {
        let ids =
            if is_links { vec![(&self.id1, "id1"), (&self.id2, "id2")] } else { vec![(&self.id, "id")] };
        ids.into_iter().map(|(flag, name)| flag.as_deref().unwrap_or(name)).collect()
    }

    /// The space of an object's id or of id1, and that of id2.
    pub fn id_spaces(&self) -> [IdSpace; 2] {
        [self.id_space.clone().or(self.id1_space.clone()), self.id2_space.clone()]
            .map(Option::unwrap_or_default)
    }

    /// The escapes, if the file is a database's dump.
    pub(super) fn dump(&self) -> Option<Escapes> {
        self.escapes.filter(|&escapes| escapes != Escapes::None)
    }

    pub fn has_hashed_keys(&self) -> bool {
        self.id_spaces().iter().any(IdSpace::is_named)
    }
}

/// Whether two columns or fields have one name. Every comparison of names goes by this.
pub fn is_same_name(one: &str, other: &str) -> bool {
    one.chars().flat_map(char::to_lowercase).eq(other.chars().flat_map(char::to_lowercase))
}

/// The places of those among `names` that have this name. Letter case counts only if it tells them apart.
pub fn places_of<'n>(
    name: &str,
    names: impl Iterator<Item = &'n String> + Clone,
) -> impl Iterator<Item = usize> {
    let is_exact = names.clone().any(|other| other == name);
    let is_called = move |other: &str| if is_exact { other == name } else { is_same_name(other, name) };
    names.enumerate().filter(move |(_, other)| is_called(other)).map(|(place, _)| place)
}

fn typed_column(text: &str) -> Parsed<(String, ColumnType)> {
    let (column, type_name) = text.rsplit_once('=').ok_or("write it as COLUMN=TYPE, such as age=integer")?;
    Ok((column.to_owned(), type_name.parse()?))
}

pub fn link_time(text: &[u8]) -> Parsed<u64> {
    let parse = || parse_link_time(without_zero_fraction(String::from_utf8_lossy(text).trim()));
    plain_number(text).map_or_else(parse, Ok)
}

/// Parses a TTL. An empty value means that the object does not expire.
pub fn time_left(text: &[u8]) -> Parsed<Option<u64>> {
    if text.trim_ascii().is_empty() {
        return Ok(None);
    }
    let millis = number("", text).ok().filter(|&millis| millis > 0);
    let shown = text[..text.len().min(40)].escape_ascii();
    millis
        .map(Some)
        .ok_or_else(|| format!("the TTL must be a whole number of ms from 1 to 2^63-1, not '{shown}'"))
}

/// The quick way for the usual text, which is only digits, and too few of them to overflow.
fn plain_number(text: &[u8]) -> Option<u64> {
    let is_plain = (1..=18).contains(&text.len()) && text.iter().all(u8::is_ascii_digit);
    is_plain.then(|| text.iter().fold(0, |number, digit| number * 10 + u64::from(digit - b'0')))
}

/// Turns `11.0` into `11`. Such a number has been a float, so one that a float may have rounded is left to be refused.
pub fn without_zero_fraction(text: &str) -> &str {
    let is_exact = |&(whole, fraction): &(&str, &str)| {
        (1..=f64::DIGITS as usize).contains(&whole.len()) && matches!(fraction, "0" | "00")
    };
    // With three zeros, the point may be a separator of thousands.
    text.split_once('.').filter(is_exact).map_or(text, |(whole, _)| whole)
}

/// Parses an id. `what` names the value in the error.
pub fn number(what: &str, text: &[u8]) -> Parsed<u64> {
    if let Some(number) = plain_number(text) {
        return Ok(number);
    }
    let digits = str::from_utf8(text.trim_ascii()).ok().filter(|text| !text.starts_with('+'));
    let number = digits
        .and_then(|digits| without_zero_fraction(digits).parse().ok())
        .filter(|&number| number <= i64::MAX as Id);
    let shown = &text[..text.len().min(40)];
    number.ok_or_else(|| {
        let is_float =
            digits.is_some_and(|text| text.contains(['.', 'e', 'E']) && text.parse::<f64>().is_ok());
        let hint = if is_float { ", which may have been rounded; save the ids as text" } else { "" };
        format!("{what} must be a whole number from 0 to 2^63-1, not '{}'{hint}", shown.escape_ascii())
    })
}
