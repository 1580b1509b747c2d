//! The periods of a shard's age by which [`ONCE` keys](super::once) are filed.

use liana_model::Millis;

/// A shard remembers a `ONCE` key for at least this much of its age: the five minutes in which a retry may be sent,
/// the minute that the retry may take to expire, and some slack.
pub const ONCE_KEY_PERIOD: Millis = 7 * 60_000;
/// A recovery may lose keys, so its shard first stays stopped for this long: those five minutes, and that one.
pub const LOST_KEYS_OUTLIVED_AFTER: Millis = 6 * 60_000;

pub fn period_of(age: Millis) -> u64 {
    fail::fail_point!("once-key-expires-early", |_| age / 60_000);
    age / ONCE_KEY_PERIOD
}

/// The periods whose keys a shard of this age still has, newest first.
pub fn periods_remembered(age: Millis) -> impl Iterator<Item = u64> {
    let period = period_of(age);
    (period.saturating_sub(1)..=period).rev()
}
