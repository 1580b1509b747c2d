//! Units of virtual time.

/// A duration in microseconds, or a time in microseconds since the start of the run.
pub type Micros = u64;

/// One millisecond.
pub const MS: Micros = 1000;
/// One second.
pub const SECOND: Micros = 1000 * MS;
/// The largest error that a wall clock is given.
pub const YEAR: Micros = 365 * 86_400 * SECOND;
/// The true wall time at which every run starts.
pub const EPOCH: Micros = 1_800_000_000_000_000;
