//! Ends a read, well or badly.

use liana_model::query::{MAX_ANSWER, Query};
use liana_model::{Key, Version};
use liana_protocol::resp::{Code, Error, Reply};

use super::large_hits::LARGE_ANSWER;
use super::pages::{Pages, Paging};
use crate::job::{Content, Read, error_reply};
use crate::record::Seen;
use crate::reply_bytes::ReplyBytes;
use crate::uplink::Uplink;

/// A leader takes about as long to walk past a link as to send this many bytes.
const BYTES_PER_LINK_WALKED: u64 = 160;
/// The least room that a reply starts with. A reply that outgrows its room is copied.
const REPLY_BYTES: usize = 1024;
/// The reply for an object is at most this much longer than the object's state.
const OBJECT_FRAMING: usize = 64;

/// Where the state that answers a read came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Cache,
    Stream,
}

/// An item's state, and a version of its shard at which that state is true.
#[derive(Clone, Copy)]
pub struct State<'a> {
    pub bytes: &'a [u8],
    /// An absent object has no version of its own, so its connection records this one.
    pub true_at: Version,
}

impl Read {
    /// Answers every part from the one state, or none.
    pub fn answer_from(&self, state: State, origin: Origin, uplink: &mut Uplink) -> bool {
        if self.parts.len() > 1 && state.bytes.len() > LARGE_ANSWER {
            return self.answer_sharing_replies(state, origin, uplink);
        }
        self.answer_with(state, origin, 0, uplink, |query| Some(self.encode(query, state)?.into()))
    }

    /// A command of a few hundred bytes can ask for one large object 64 times. Equal parts share one reply.
    #[cold]
    fn answer_sharing_replies(&self, state: State, origin: Origin, uplink: &mut Uplink) -> bool {
        let mut large_replies: Vec<(Query, ReplyBytes)> = Vec::new();
        self.answer_with(state, origin, 0, uplink, |query| {
            if let Some((_, reply)) = large_replies.iter().find(|(earlier, _)| earlier == query) {
                return Some(reply.clone());
            }
            let bytes = self.encode(query, state)?;
            if bytes.len() <= LARGE_ANSWER {
                return Some(bytes.into());
            }
            let reply = ReplyBytes::shared(vec![bytes]);
            large_replies.push((query.clone(), reply.clone()));
            Some(reply)
        })
    }

    /// Returns `None` if the state does not hold enough of the list.
    #[inline]
    fn encode(&self, query: &Query, state: State) -> Option<Vec<u8>> {
        let least = if self.key.is_object() { state.bytes.len() + OBJECT_FRAMING } else { 0 };
        let mut bytes = Vec::with_capacity(least.max(REPLY_BYTES));
        Reply::new(&mut bytes, self.protocol).answer(query, state.bytes).then_some(bytes)
    }

    /// `replies` has one for each part, made from a leader's answers. `state` is one of those answers.
    pub fn answer_each(&self, replies: Vec<ReplyBytes>, state: State, uplink: &mut Uplink) {
        let (walk, mut replies) =
            (self.links_walked().saturating_mul(BYTES_PER_LINK_WALKED), replies.into_iter());
        let answered = self.answer_with(state, Origin::Stream, walk as usize, uplink, |_| replies.next());
        assert!(answered, "there is a reply for each part");
    }

    /// `states` is as in a [`HedgeAnswer`](liana_protocol::peer::HedgeAnswer), and `first` is the first of them.
    pub fn answer_from_second_copy(&self, first: State, states: &[bytes::Bytes], uplink: &mut Uplink) {
        if self.key.is_object() {
            self.answer_from(first, Origin::Stream, uplink);
        } else {
            match Pages::default().add(self, states, false, 0) {
                Paging::Done(replies) => self.answer_each(replies, first, uplink),
                Paging::More | Paging::TooLarge => self.fail(&too_large(), uplink),
            }
        }
    }

    /// The watermark below which the item must not be shown, whatever its state.
    pub fn least_version(&self, uplink: &Uplink) -> Version {
        let seen = if self.seen.is_absent { 0 } else { self.seen.version };
        let written = if self.sees_all_writes { uplink.written.get(self.shard, self.key).version } else { 0 };
        seen.max(written)
    }

    /// The follower has fallen back, and its copy of the item is older than one that this reader has written or seen.
    pub fn refuse_older(&self, uplink: &mut Uplink) {
        let reason = format!(
            "shard {} has no current copy within reach, and this item was written or read at a newer version; try again",
            self.shard
        );
        self.fail(&Code::Unavailable.because(reason), uplink);
    }

    pub fn fail(&self, error: &Error, uplink: &mut Uplink) {
        if self.key == Key::CATALOG {
            uplink.answer(self.client, Content::Catalog(Err(error.clone())));
        }
        uplink.tally.misses += self.parts.len() as u64;
        self.finish(Err(error.code), uplink);
        self.parts.iter().for_each(|(hole, _)| {
            uplink.answer(self.client, Content::Read(*hole, error_reply(error).into()))
        });
    }

    /// `state` tells the version that is shown.
    fn answer_with(
        &self,
        state: State,
        origin: Origin,
        walk_cost: usize,
        uplink: &mut Uplink,
        mut reply_to: impl FnMut(&Query) -> Option<ReplyBytes>,
    ) -> bool {
        let (mark, mut size) = (uplink.answers.len(), 0);
        let seen = Seen::in_state(self.shard, self.key, state.bytes, state.true_at);
        if self.seen.version > state.true_at && !(seen.is_absent && self.seen.is_absent) {
            self.refuse_older(uplink);
            return true;
        }
        if self.key != Key::CATALOG {
            uplink.show(self.client, self.key, seen);
        }
        for (hole, query) in &self.parts {
            let reply =
                if size > MAX_ANSWER { Some(error_reply(&too_large()).into()) } else { reply_to(query) };
            let Some(bytes) = reply else {
                uplink.answers.truncate(mark);
                return false;
            };
            size += bytes.len();
            uplink.answer(self.client, Content::Read(*hole, bytes));
        }
        if self.key == Key::CATALOG {
            uplink.answer(self.client, Content::Catalog(Ok(())));
        }
        let tally = &mut uplink.tally;
        *(if origin == Origin::Cache { &mut tally.hits } else { &mut tally.misses }) +=
            self.parts.len() as u64;
        self.finish(Ok(walk_cost.saturating_add(size.max(state.bytes.len()))), uplink);
        true
    }

    /// An answered read comes with its cost.
    fn finish(&self, result: Result<usize, Code>, uplink: &mut Uplink) {
        uplink.admission.release(self, result.ok());
        uplink.activity.read(self.parts.len(), uplink.now.since(self.arrived_at()), result.err());
    }
}

pub fn too_large() -> Error {
    Code::Err.because("the answer would be over 64 MiB; ask for less at a time")
}
