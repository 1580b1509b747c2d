//! The values of a list's rows. [`super::lists`] says which rows a list has.
//!
//! Only a [purge](liana_model::purge) needs a link's version or a list's inverse type, so the caches have neither. In a
//! head they follow the state that the caches use, so that a fill is just the start of the row:
//!
//! ```text
//!   | the list's state | the version of each link that it holds, 8 bytes each | the inverse type or 0, 2 bytes |
//! ```
//!
//! A capped list has no inverse. If it is long, its [tail](super::list_tails) and a marker take the place of the last field.

use std::ops::Range;

use bytes::{Buf, Bytes};
use liana_model::list::{Link, LinkPosition, List};
use liana_model::{Key, TypeId, Version, expiry};
use serde::{Deserialize, Serialize};

use super::list_tails::Tail;

const VERSION_BYTES: usize = size_of::<Version>();
const INVERSE_BYTES: usize = size_of::<TypeId>();

/// It is also the highest type's number. Such a head has no bytes between its versions and the marker.
const TAIL_MARKER: [u8; INVERSE_BYTES] = TypeId::MAX.to_le_bytes();

/// A decoded head, which borrows its row.
#[derive(Clone, Copy, Default)]
pub struct Head<'a> {
    pub list: List<'a>,
    /// The inverse of the list's type.
    pub inverse: Option<TypeId>,
    versions: &'a [[u8; VERSION_BYTES]],
    /// The encoded [`Tail`].
    pub tail: &'a [u8],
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
        let list = List::decode(state);
        let (versions, tail) = versions.split_at(versions_length(&list).min(versions.len()));
        let inverse = Some(TypeId::from_le_bytes(*inverse)).filter(|&kind| kind != 0 && tail.is_empty());
        Head { list, inverse, versions: versions.as_chunks().0, tail }
    }

    /// The row of a list whose links all have the list's own version.
    pub fn encode_uniform(list: List, inverse: Option<TypeId>) -> Vec<u8> {
        let versions = vec![list.version.to_le_bytes(); list.held as usize];
        Head { list, inverse, versions: &versions, tail: &[] }.encode_successor(list.encode(), None, None)
    }

    /// The links that the head holds, each with its version.
    pub fn links(&self) -> impl Iterator<Item = (Link<'a>, Version)> + use<'a> {
        self.list.links.zip(self.versions.iter().map(|bytes| Version::from_le_bytes(*bytes)))
    }

    /// The most room that [`Head::encode_successor`] needs behind the state.
    pub fn next_trailer_bytes(&self) -> usize {
        (self.versions.len() + 2) * VERSION_BYTES + INVERSE_BYTES
    }

    /// Returns the row that replaces this one, without a tail. `state` is this head's state after the link at `removed` has gone, and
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
    let state = state_range(key, &row);
    row.truncate(state.end);
    row.advance(state.start);
    row
}

/// Where that state lies in the row.
pub fn state_range(key: Key, row: &[u8]) -> Range<usize> {
    if key.is_object() { row.len() - expiry::split(row).1.len()..row.len() } else { 0..state_length(row) }
}

/// Adds the tail to a head that has none. A list that fits in its head needs none.
pub(crate) fn with_tail(mut head: Vec<u8>, tail: &Tail) -> Vec<u8> {
    if tail.bytes() > 0 && !List::decode(&head).is_whole() {
        head.reserve_exact(tail.bytes());
        head.truncate(head.len() - INVERSE_BYTES);
        tail.encode(&mut head);
        head.extend(TAIL_MARKER);
    }
    head
}

fn versions_length(list: &List) -> usize {
    (list.held as usize).saturating_mul(VERSION_BYTES)
}

fn state_length(head: &[u8]) -> usize {
    let mut list = List::decode(head);
    if head.ends_with(&TAIL_MARKER) {
        list.links.by_ref().take(list.held as usize).for_each(drop);
        return head.len() - list.links.0.len();
    }
    head.len().saturating_sub(versions_length(&list)).saturating_sub(INVERSE_BYTES)
}
