//! An assessment and its steps, laid out for a terminal.

mod listing;
mod phrases;
mod steps;

pub use self::listing::listing;
pub use self::steps::{epilogue, steps};
