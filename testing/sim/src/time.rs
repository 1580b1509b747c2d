//! Units of virtual time.

/// A duration in microseconds, or a time in microseconds since the start of the run.
pub type Micros = u64;

/// One millisecond.
pub const MS: Micros = 1000;
/// One second.
pub const SECOND: Micros = 1000 * MS;
