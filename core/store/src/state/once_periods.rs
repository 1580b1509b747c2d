//! The periods of a shard's age by which [`ONCE` keys](super::once) are filed.

use liana_model::Millis;

use crate::timeouts::ONCE_KEY_PERIOD;

pub fn period_of(age: Millis) -> u64 {
    fail::fail_point!("once-key-expires-early", |_| age / 60_000);
    age / ONCE_KEY_PERIOD
}

/// The periods whose keys a shard of this age still has, newest first.
pub fn periods_remembered(age: Millis) -> impl Iterator<Item = u64> {
    let period = period_of(age);
    (period.saturating_sub(1)..=period).rev()
}
