//! Rows as CSV and as JSON lines, gzipped or not.

mod columns;
mod csv;
mod dump;
mod format;
mod id_columns;
mod ids;
pub mod json;
mod layout;
mod lines;
mod reader;
mod rounding;
#[cfg(test)]
mod tests;
mod writer;

pub use columns::Columns;
pub use format::Dialect;
pub use lines::Lines;
pub use reader::{NumberedRow, Reader};
pub use writer::{OutputFile, Writer, ensure_still_at, lock_for_writing};
