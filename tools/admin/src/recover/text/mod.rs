//! Formats an assessment and a plan for a terminal.

mod listing;
mod phrases;
mod steps;

pub use self::listing::listing;
pub use self::phrases::time;
pub use self::steps::{steps, summary};
