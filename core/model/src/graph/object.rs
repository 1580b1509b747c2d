//! An object's state, whose encoding is `version, length of the type, type, data`.

use crate::Version;

/// The most bytes of data that an object may have.
pub const MAX_DATA: usize = 1 << 20;

/// A decoded object state, which borrows its type and data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Object<'a> {
    /// The version of the last write to the object.
    pub version: Version,
    /// The name of the object's type, such as `post`.
    pub kind: &'a [u8],
    /// The application's bytes.
    pub data: &'a [u8],
}

impl<'a> Object<'a> {
    /// Decodes a state. Returns `None` for the empty string, which is the state of an absent object.
    #[inline]
    pub fn decode(state: &'a [u8]) -> Option<Self> {
        let (version, rest) = state.split_first_chunk()?;
        let (&length, rest) = rest.split_first()?;
        let (kind, data) = rest.split_at_checked(length.into())?;
        Some(Object { version: Version::from_le_bytes(*version), kind, data })
    }

    /// Returns the state's bytes.
    pub fn encode(&self) -> Vec<u8> {
        [&self.version.to_le_bytes()[..], &[self.kind.len() as u8], self.kind, self.data].concat()
    }
}
