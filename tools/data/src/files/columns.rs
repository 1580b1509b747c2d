//! The flags that say which column holds each part of a row, and the parsing of numbers.

use liana_client::Id;

/// The error says why a row is invalid.
pub type Parsed<T> = Result<T, String>;

/// A column is a name from the header, or a number from 1. In JSON lines, it is a field's name.
#[derive(Default, clap::Args)]
#[command(next_help_heading = "Columns, by name or by number from 1")]
pub struct Columns {
    /// The id that a link starts from [default: the first column, or the field `id1`]
    #[arg(long, value_name = "COLUMN", conflicts_with = "objects")]
    pub id1: Option<String>,
    /// The id that a link points to [default: the second column, or the field `id2`]
    #[arg(long, value_name = "COLUMN", conflicts_with = "objects")]
    pub id2: Option<String>,
    /// A link's time, as a whole number [default: `time` if there is one, or else now]
    #[arg(long, value_name = "COLUMN", conflicts_with = "objects")]
    pub time: Option<String>,
    /// An object's id [default: the first column, or the field `id`]
    #[arg(long, value_name = "COLUMN", conflicts_with = "links")]
    pub id: Option<String>,
    /// The data [default: for a link, `data` if there is one; for an object, the other columns as JSON, unless the
    /// only one is `data`]
    #[arg(long, value_name = "COLUMN")]
    pub data: Option<String>,
}

/// Parses an id or a time. `what` names the value in the error.
pub fn number(what: &str, text: &[u8]) -> Parsed<u64> {
    let digits = str::from_utf8(text.trim_ascii()).ok().filter(|text| !text.starts_with('+'));
    let number = digits.and_then(|digits| digits.parse().ok()).filter(|&number| number <= i64::MAX as Id);
    let shown = &text[..text.len().min(40)];
    number.ok_or_else(|| {
        format!("{what} must be a whole number from 0 to 2^63-1, not '{}'", shown.escape_ascii())
    })
}
