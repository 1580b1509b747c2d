//! Small operations on raw keys.

use std::ops::Range;

use liana_store::engine::{RawKey, Space};

/// Nothing ever sets this key, so deleting it makes a write that changes no row.
pub const UNUSED_KEY: (Space, &[u8]) = (Space::Log, &[0xff; 34]);

/// Returns the least key that is greater than `key`.
pub fn just_after(key: &[u8]) -> RawKey {
    key.iter().copied().chain([0]).collect()
}

/// Returns a range that contains every key of the store. The engine's own rows have longer keys, which sort after it.
pub fn all_store_keys() -> Range<RawKey> {
    RawKey::new()..[0xff; 32].into()
}

pub fn hex(key: &[u8]) -> String {
    key.iter().map(|byte| format!("{byte:02x}")).collect()
}
