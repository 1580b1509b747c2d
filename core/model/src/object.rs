//! An object's state: `version, length of the type, type, data`.

use crate::Version;

pub const MAX_DATA: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Object<'a> {
    pub version: Version,
    pub kind: &'a [u8],
    pub data: &'a [u8],
}

impl<'a> Object<'a> {
    /// Returns `None` for an absent object.
    #[inline]
    pub fn decode(state: &'a [u8]) -> Option<Self> {
        let (version, rest) = state.split_first_chunk()?;
        let (&length, rest) = rest.split_first()?;
        let (kind, data) = rest.split_at_checked(length.into())?;
        Some(Object { version: Version::from_le_bytes(*version), kind, data })
    }

    pub fn encode(&self) -> Vec<u8> {
        [&self.version.to_le_bytes()[..], &[self.kind.len() as u8], self.kind, self.data].concat()
    }
}
