//! Objects with a `TTL`, which are purged when it has passed.
//!
//! A *deadline* is an age of the object's shard. The age is a sum of monotonic times, so no wall clock can bring a deadline
//! closer. It stands still while the shard has no primary, or an [isolated block](crate::isolation) holds an object that
//! would otherwise be overdue.
//!
//! The primary finds the deadlines that have passed, and proposes them. Every replica checks
//! each again, since a put may have come in between, and then does what `OBJ.PURGE` does. So caches and the change feed see
//! an ordinary delete, and need no clock.
//!
//! Any number of objects may be due at once, so those deletes have no bound in time. From format 12 on, an object that is
//! [*overdue*](is_overdue) is therefore absent, whether or not it has been deleted. A follower hides it, by the deadline in its
//! state and the age in the shard's watermark. A write that names its id purges it first. Both depend on the log alone.

use serde::{Deserialize, Serialize};

use crate::object::Object;
use crate::{Id, Key, Millis, Version};

/// It stands in the place of an object's version, which is never 0.
const MARKER: [u8; size_of::<Version>()] = [0; _];

/// By then an object has normally been deleted. It leaves time for an entry to bring the age to every follower.
pub const OVERDUE_AFTER: Millis = 2500;
/// An undo takes two deadlines for the same if they are closer than this, since a TTL begins a little after it was worked out.
pub const SAME_DEADLINE: Millis = 5_000;

/// Whether an object with this deadline is absent from a shard of this age.
#[inline]
pub fn is_overdue(deadline: Millis, age: Millis) -> bool {
    age.saturating_sub(deadline) > OVERDUE_AFTER
}

/// Whether the item is an object that a follower must show as absent, although it has this state at a watermark of this age.
#[inline]
pub fn is_hidden(key: Key, state: &[u8], age: Millis) -> bool {
    key.is_object() && Object::deadline_in(state).is_some_and(|deadline| is_overdue(deadline, age))
}

/// An object's deadline. The earliest sorts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry {
    /// The object expires once its shard is older than this.
    pub deadline: Millis,
    /// The object's id.
    pub id: Id,
}

/// Puts a time before an object's state. In a row, that is its deadline. In a scan's page, it is the time that is left.
///
/// The shard's present `age` goes with it, so that no damage can leave a deadline without the clock that it is measured by.
pub fn join(time: Millis, age: Millis, state: &[u8]) -> Vec<u8> {
    [&MARKER, &time.to_le_bytes(), &age.to_le_bytes(), state].concat()
}

/// Undoes [`join`], but for the age. An object that does not expire has only its state.
#[inline]
pub fn split(row: &[u8]) -> (Option<Millis>, &[u8]) {
    parse(row).map_or((None, row), |(time, _, state)| (Some(time), state))
}

/// The shard's age when the row was written, if its object expires.
pub fn age_in(row: &[u8]) -> Option<Millis> {
    parse(row).map(|(_, age, _)| age)
}

#[inline]
fn parse(row: &[u8]) -> Option<(Millis, Millis, &[u8])> {
    let (time, rest) = row.strip_prefix(&MARKER)?.split_first_chunk()?;
    let (age, state) = rest.split_first_chunk()?;
    Some((Millis::from_le_bytes(*time), Millis::from_le_bytes(*age), state))
}
