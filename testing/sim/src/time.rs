//! Virtual time.

/// From the start of a run.
pub type Micros = u64;

pub const MS: Micros = 1000;
pub const SECOND: Micros = 1000 * MS;
