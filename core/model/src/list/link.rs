//! A link's bytes: `time, id2, length of the data, data`.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Id, varint};

/// A place in a list. Positions compare in list order: the newest is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkPosition {
    pub time: u64,
    pub id2: Id,
}

impl LinkPosition {
    /// Comes before every link.
    pub const TOP: LinkPosition = LinkPosition::above(u64::MAX);

    /// Comes just before every link of that time.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link<'a> {
    pub position: LinkPosition,
    pub data: &'a [u8],
}

impl Link<'_> {
    pub const MAX_DATA: usize = 64 << 10;

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.position.time.to_le_bytes());
        out.extend_from_slice(&self.position.id2.to_le_bytes());
        varint::put(out, self.data.len() as u64);
        out.extend_from_slice(self.data);
    }
}

/// Encoded links, one after another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Links<'a>(pub &'a [u8]);

impl<'a> Links<'a> {
    /// Takes links from the front while `wanted` says so. Returns how many, and their bytes.
    pub fn split_while(&mut self, mut wanted: impl FnMut(u64, &Link) -> bool) -> (u64, &'a [u8]) {
        let (start, mut taken) = (self.0, 0);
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
