//! Ends a read, well or badly.

use liana_graph::query::{MAX_ANSWER, Query};
use liana_graph::{Key, Version};
use liana_wire::client::{Code, Error, Reply};

use crate::job::{Content, Read, error_reply};
use crate::record::Seen;
use crate::uplink::Uplink;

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
        self.answer_with(state, origin, uplink, |_, query, reply| reply.answer(query, state.bytes))
    }

    /// `states` holds a leader's answer to each part.
    pub fn answer_each(&self, states: &[bytes::Bytes], true_at: Version, uplink: &mut Uplink) {
        let write = |part: usize, query: &Query, reply: &mut Reply| {
            states.get(part).map(|state| reply.selected(query, state)).is_some()
        };
        let first = states.first().map(|bytes| State { bytes, true_at });
        if !first.is_some_and(|state| self.answer_with(state, Origin::Stream, uplink, write)) {
            self.fail(&too_large(), uplink);
        }
    }

    /// `states` is as in a [`HedgeAnswer`](liana_wire::peer::HedgeAnswer), and `first` is the first of them.
    pub fn answer_from_second_copy(&self, first: State, states: &[bytes::Bytes], uplink: &mut Uplink) {
        if self.key.is_object() {
            self.answer_from(first, Origin::Stream, uplink);
        } else {
            self.answer_each(states, first.true_at, uplink);
        }
    }

    /// The watermark below which the item must not be shown, whatever its state.
    pub fn least_version(&self, uplink: &Uplink) -> Version {
        let seen = if self.seen.is_absent { 0 } else { self.seen.version };
        let written = if self.sees_all_writes { uplink.written.get(self.shard, self.key).version } else { 0 };
        seen.max(written)
    }

    /// The follower has fallen back, and its copy of the item is older than one that this reader is owed.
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
        self.count(Some(error.code), uplink);
        self.parts
            .iter()
            .for_each(|(hole, _)| uplink.answer(self.client, Content::Read(*hole, error_reply(error))));
    }

    /// `state` tells the version that is shown.
    fn answer_with(
        &self,
        state: State,
        origin: Origin,
        uplink: &mut Uplink,
        write: impl Fn(usize, &Query, &mut Reply) -> bool,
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
        for (part, (hole, query)) in self.parts.iter().enumerate() {
            let mut bytes = Vec::with_capacity(1024);
            if size > MAX_ANSWER {
                bytes = error_reply(&too_large());
            } else if !write(part, query, &mut Reply::new(&mut bytes, self.protocol)) {
                uplink.answers.truncate(mark);
                return false;
            }
            size += bytes.len();
            uplink.answer(self.client, Content::Read(*hole, bytes));
        }
        if self.key == Key::CATALOG {
            uplink.answer(self.client, Content::Catalog(Ok(())));
        }
        let tally = &mut uplink.tally;
        *(if origin == Origin::Cache { &mut tally.hits } else { &mut tally.misses }) +=
            self.parts.len() as u64;
        self.count(None, uplink);
        true
    }

    fn count(&self, error: Option<Code>, uplink: &mut Uplink) {
        uplink.activity.read(self.parts.len(), uplink.now.since(self.arrived_at()), error);
    }
}

fn too_large() -> Error {
    Code::Err.because("the answer would be over 64 MiB; ask for less at a time")
}
