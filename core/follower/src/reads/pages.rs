//! Takes a large answer from a leader in pages.
//!
//! An answer may be 64 MiB. In one piece it would hold up the leader's thread, the link and the follower's thread for a
//! quarter of a second, and take several times its size in memory. So a question names the room that its answer may take,
//! and the leader cuts the answer short there. The follower turns each page into its part of the reply, and asks for the rest.
//!
//! The leader keeps nothing between pages. The pages make one answer only if they are all of one version of the list. If the
//! list has changed, the follower starts again with more room, so a list that keeps changing is in the end read in one piece.

use bytes::Bytes;
use liana_model::list::List;
use liana_model::query::{MAX_ANSWER, Query};
use liana_model::{Millis, Version};
use liana_protocol::resp::Reply;

use crate::job::{ReadJob, ReplyBytes};

/// A far leader's pages get one more page's room for each multiple of this time in the round trip.
const ROOM_TIME: u64 = 4;
/// The room doubles each time that the leader has taken this long over the pages, so that a slow one still finishes in time.
const DOUBLING_TIME: Millis = 400;
/// A link takes about this many more bytes in a reply than in a list.
const ENCODING_BYTES: usize = 64;

#[derive(Default)]
pub struct Pages {
    /// How often the list has changed between two pages, and how long the leader has taken over them all.
    restarts: u32,
    taken: Millis,
    version: Version,
    /// The size of the links so far.
    bytes: usize,
    /// The replies to the first parts of the read.
    replies: Vec<ReplyBytes>,
    /// The next part, if it was cut short.
    unfinished: Option<Unfinished>,
}

struct Unfinished {
    links: u64,
    /// The encoded links of each page so far.
    pieces: Vec<Vec<u8>>,
    rest: Query,
}

pub enum Paging {
    Done(Vec<ReplyBytes>),
    More,
    TooLarge,
}

impl Pages {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn room(&self, page_bytes: usize, round_trip: u64) -> usize {
        let first = page_bytes * (1 + round_trip / ROOM_TIME) as usize;
        // Many questions may be asked at once before any is known to be large.
        let first = if self.bytes == 0 && self.restarts == 0 { first / 4 } else { first };
        let doublings = 2 * self.restarts + (self.taken / DOUBLING_TIME) as u32;
        first.saturating_mul(2usize.saturating_pow(doublings)).min(MAX_ANSWER)
    }

    /// What is still to be asked.
    pub fn queries(&self, read: &ReadJob) -> Vec<Query> {
        let mut queries: Vec<_> =
            read.parts[self.replies.len()..].iter().map(|part| part.1.clone()).collect();
        if let Some(unfinished) = &self.unfinished {
            queries[0] = unfinished.rest.clone();
        }
        queries
    }

    /// Takes a leader's answer to [`Pages::queries`], which took that long.
    pub fn add(&mut self, read: &ReadJob, states: &[Bytes], is_truncated: bool, took: Millis) -> Paging {
        self.taken += took;
        let Some(version) = states.first().map(|state| List::decode(state).version) else {
            return Paging::TooLarge;
        };
        if self.bytes > 0 && version != self.version {
            *self = Pages { restarts: self.restarts + 1, taken: self.taken, ..Pages::default() };
            return Paging::More;
        }
        self.version = version;
        let parts = &read.parts[self.replies.len()..];
        for (number, (state, (_, query))) in (1..).zip(states.iter().zip(parts)) {
            let list = List::decode(state);
            self.bytes += list.links.0.len();
            if self.bytes > MAX_ANSWER {
                return Paging::TooLarge;
            }
            self.add_links(read, query, &list, is_truncated && number == states.len());
        }
        match self.replies.len() == read.parts.len() {
            true => Paging::Done(std::mem::take(&mut self.replies)),
            false if is_truncated && self.bytes > 0 => Paging::More,
            false => Paging::TooLarge,
        }
    }

    fn add_links(&mut self, read: &ReadJob, query: &Query, list: &List, is_truncated: bool) {
        let earlier = self.unfinished.take();
        let asked = earlier.as_ref().map_or(query, |earlier| &earlier.rest);
        let rest = if is_truncated { asked.after(list) } else { None };
        let (mut links, mut pieces) =
            earlier.map_or((0, Vec::new()), |earlier| (earlier.links, earlier.pieces));
        links += list.held;
        let mut page = Vec::with_capacity(list.links.0.len() + ENCODING_BYTES * (1 + list.held as usize));
        if pieces.is_empty() && rest.is_none() {
            let mut reply = Reply::new(&mut page, read.protocol);
            reply.list_head(query, list, links);
            reply.links(list);
            return self.replies.push(page.into());
        }
        Reply::new(&mut page, read.protocol).links(list);
        pieces.push(page);
        if let Some(rest) = rest {
            self.unfinished = Some(Unfinished { links, pieces, rest });
        } else {
            let mut head = Vec::new();
            Reply::new(&mut head, read.protocol).list_head(query, list, links);
            pieces.insert(0, head);
            self.replies.push(ReplyBytes::shared(pieces));
        }
    }
}
