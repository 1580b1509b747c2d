//! The values of a list's rows. [`super::lists`] says which rows a list has.
//!
//! Only a [purge](liana_model::purge) needs a link's version or a list's inverse type, so the caches have neither. In a
//! head they follow the state that the caches use, so that a fill is just the start of the row:
//!
//! ```text
//!   | the list's state | the version of each link that it holds, 8 bytes each | the inverse type or 0, 2 bytes |
//! ```

use bytes::Bytes;
use liana_model::list::{Link, LinkPosition, List};
use liana_model::{Key, TypeId, Version};
use serde::{Deserialize, Serialize};

const VERSION_BYTES: usize = size_of::<Version>();
const INVERSE_BYTES: usize = size_of::<TypeId>();

/// A decoded head, which borrows its row.
#[derive(Clone, Copy, Default)]
pub struct Head<'a> {
    pub list: List<'a>,
    /// The inverse of the list's type.
    pub inverse: Option<TypeId>,
    versions: &'a [[u8; VERSION_BYTES]],
}

/// The row by which a long list's link is found. It repeats the inverse type, in case damage takes the head.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LinkTime {
    pub time: u64,
    /// The version of the write that last set the link.
    pub version: Version,
    pub inverse: Option<TypeId>,
}

impl<'a> Head<'a> {
    /// The empty string gives a list that was never written.
    pub fn decode(row: &'a [u8]) -> Head<'a> {
        let (state, trailer) = row.split_at(state_length(row));
        let Some((versions, inverse)) = trailer.split_last_chunk() else { return Head::default() };
        let inverse = match TypeId::from_le_bytes(*inverse) {
            0 => None,
            kind => Some(kind),
        };
        Head { list: List::decode(state), inverse, versions: versions.as_chunks().0 }
    }

    /// The links that the head holds, each with its version.
    pub fn links(&self) -> impl Iterator<Item = (Link<'a>, Version)> + use<'a> {
        self.list.links.zip(self.versions.iter().map(|bytes| Version::from_le_bytes(*bytes)))
    }

    /// Returns the row that replaces this one. `state` is this head's state after the link at `removed` has gone, and
    /// the link at `added` has come.
    pub fn encode_successor(
        &self,
        mut state: Vec<u8>,
        removed: Option<LinkPosition>,
        mut added: Option<(LinkPosition, Version)>,
    ) -> Vec<u8> {
        let versions_end = state.len() + List::decode(&state).held as usize * VERSION_BYTES;
        state.reserve_exact(versions_end + VERSION_BYTES + INVERSE_BYTES - state.len());
        for (link, version) in self.links().filter(|(link, _)| Some(link.position) != removed) {
            if let Some((_, new_version)) = added.take_if(|(position, _)| *position < link.position) {
                state.extend(new_version.to_le_bytes());
            }
            state.extend(version.to_le_bytes());
        }
        if let Some((_, new_version)) = added {
            state.extend(new_version.to_le_bytes());
        }
        // A state always holds the newest links, so the versions of any that it has no room for are at the end.
        debug_assert!(state.len() >= versions_end, "every link that a head holds has a version");
        state.truncate(versions_end);
        state.extend(self.inverse.unwrap_or(0).to_le_bytes());
        state
    }
}

/// The state that a cache holds for the item whose first row this is.
pub fn cached_state(key: Key, mut row: Bytes) -> Bytes {
    if !key.is_object() {
        row.truncate(state_length(&row));
    }
    row
}

fn state_length(head: &[u8]) -> usize {
    let versions = (List::decode(head).held as usize).saturating_mul(VERSION_BYTES);
    head.len().saturating_sub(versions).saturating_sub(INVERSE_BYTES)
}
