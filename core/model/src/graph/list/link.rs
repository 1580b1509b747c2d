//! One link of a list. Its encoding is `time, id2, length of the data, data`.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::Id;
use crate::graph::varint;

/// A link's place in its list. Positions compare in list order, so the newest link has the least position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkPosition {
    /// The link's time, which the writer may choose.
    pub time: u64,
    /// The id that the link leads to. It orders the links that have the same time, highest first.
    pub id2: Id,
}

impl LinkPosition {
    /// The position before every link.
    pub const TOP: LinkPosition = LinkPosition::above(u64::MAX);

    /// The position just before every link of that time.
    pub const fn above(time: u64) -> LinkPosition {
        LinkPosition { time, id2: Id::MAX }
    }
}

impl Ord for LinkPosition {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.id2).cmp(&(self.time, self.id2))
    }
}

impl PartialOrd for LinkPosition {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A link, without the `id1` and the type that it shares with the rest of its list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link<'a> {
    /// The link's time and destination.
    pub position: LinkPosition,
    /// The application's bytes.
    pub data: &'a [u8],
}

impl Link<'_> {
    /// The most bytes of data that a link may have.
    pub const MAX_DATA: usize = 64 << 10;

    /// Appends the link's encoding to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.position.time.to_le_bytes());
        out.extend_from_slice(&self.position.id2.to_le_bytes());
        varint::put(out, self.data.len() as u64);
        out.extend_from_slice(self.data);
    }
}

/// Encoded links, one after another in list order. Iterating decodes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Links<'a>(pub &'a [u8]);

impl<'a> Links<'a> {
    /// Takes links from the front for as long as `wanted` returns true. It is given the number taken so far, and the
    /// next link. Returns how many links were taken, and their bytes.
    pub(crate) fn split_while(&mut self, mut wanted: impl FnMut(u64, &Link) -> bool) -> (u64, &'a [u8]) {
        let start = self.0;
        let mut taken = 0;
        let mut ahead = *self;
        while ahead.next().is_some_and(|link| wanted(taken, &link)) {
            *self = ahead;
            taken += 1;
        }
        (taken, &start[..start.len() - self.0.len()])
    }
}

impl<'a> Iterator for Links<'a> {
    type Item = Link<'a>;

    #[inline]
    fn next(&mut self) -> Option<Link<'a>> {
        let (time, rest) = self.0.split_first_chunk()?;
        let (id2, rest) = rest.split_first_chunk()?;
        let (length, rest) = varint::take(rest)?;
        let (data, rest) = rest.split_at_checked(length as usize)?;
        self.0 = rest;
        let position = LinkPosition { time: u64::from_le_bytes(*time), id2: Id::from_le_bytes(*id2) };
        Some(Link { position, data })
    }
}
