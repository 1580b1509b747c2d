//! Works out what each item must hold after a run of writes: what the write with the highest version left in it.

use std::collections::HashMap;
use std::num::NonZeroU64;

use crate::graph::{Id, List, Payloads, mix};
use crate::op::{Answer, Answers, Query, Read, Write};

/// What an object or a link holds. The payload follows from this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Absent,
    Object { stamp: u64 },
    Link { time: u64 },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Item {
    Object(Id),
    Link(List, Id),
}

/// A sample of the items that a run has written, each with its last write's version and effect. The effect is `None` if a
/// write to the item has failed, since that write may have been saved at any time.
pub struct Ledger {
    one_in: NonZeroU64,
    items: HashMap<Item, (u64, Option<State>)>,
}

impl Ledger {
    pub fn new(one_in: NonZeroU64) -> Ledger {
        Ledger { one_in, items: HashMap::new() }
    }

    /// `version` is `None` if the write has failed.
    pub fn record(&mut self, write: Write, version: Option<u64>) {
        let (item, state) = match write {
            Write::PutObject { id, stamp } | Write::UpdateObject { id, stamp } => {
                (Item::Object(id), State::Object { stamp })
            }
            Write::DeleteObject(id) => (Item::Object(id), State::Absent),
            Write::AddLink(list, link) => (Item::Link(list, link.id2), State::Link { time: link.time }),
            Write::DeleteLink(list, id2) | Write::RetypeLink(list, id2, _) => {
                (Item::Link(list, id2), State::Absent)
            }
        };
        let hash = match item {
            Item::Object(id) => mix(id.0, 0),
            Item::Link(list, id2) => mix(list.key(), id2.0),
        };
        if hash % self.one_in == 0 {
            self.keep_later(item, version.map_or((u64::MAX, None), |version| (version, Some(state))));
        }
    }

    pub fn merge(mut self, other: Ledger) -> Ledger {
        other.items.into_iter().for_each(|(item, write)| self.keep_later(item, write));
        self
    }

    fn keep_later(&mut self, item: Item, write: (u64, Option<State>)) {
        let kept = self.items.entry(item).or_insert(write);
        if write.0 > kept.0 {
            *kept = write;
        }
    }

    /// Returns a read of each item and of each inverse link, with what it must show.
    pub fn into_expected(self) -> Vec<(Read, State)> {
        let mut expected = Vec::new();
        for (item, state) in self.items.into_iter().filter_map(|(item, (_, state))| Some((item, state?))) {
            match item {
                Item::Object(id) => expected.push((Read::Object(id), state)),
                Item::Link(list, id2) => {
                    let sides = list.inverse(id2).map(|inverse| (inverse, list.id1)).into_iter();
                    let read = |(list, id2)| (Read::List(list, Query::Link(id2)), state);
                    expected.extend(sides.chain([(list, id2)]).map(read));
                }
            }
        }
        expected
    }
}

impl State {
    /// What the answer to one of the ledger's reads shows, or `None` if no write could have left that.
    pub fn shown(read: &Read, answers: &Answers, bytes: &[u8], payloads: &Payloads) -> Option<State> {
        let [answer] = &answers.items[..] else { return None };
        match (*read, answer, answers.links_of(answer)) {
            (Read::Object(_), Answer::Absent, _) | (Read::List(..), Answer::List { .. }, []) => {
                Some(State::Absent)
            }
            (Read::Object(id), Answer::Object { data, .. }, _) => {
                payloads.stamp_of(id, &bytes[data.clone()]).map(|stamp| State::Object { stamp })
            }
            (Read::List(list, Query::Link(id2)), _, [link]) if link.position.id2 == id2 => {
                let is_whole = bytes[link.data.clone()] == *payloads.link(list.id1, link.position);
                is_whole.then_some(State::Link { time: link.position.time })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::{Kind, LinkPosition, LinkType};

    #[test]
    fn the_highest_version_decides_whichever_reply_came_last_and_a_failed_write_leaves_its_item_out() {
        let (post, user) = (Id::new(Kind::Post, 1), Id::new(Kind::User, 2));
        let [mut first, mut second] = [(); 2].map(|()| Ledger::new(NonZeroU64::MIN));
        first
            .record(Write::AddLink(LinkType::LikedBy.of(post), LinkPosition { time: 5, id2: user }), Some(9));
        first.record(Write::DeleteLink(LinkType::LikedBy.of(post), user), Some(8));
        first.record(Write::UpdateObject { id: post, stamp: 1 }, Some(3));
        second.record(Write::UpdateObject { id: post, stamp: 2 }, Some(4));
        first.record(Write::UpdateObject { id: user, stamp: 1 }, None);
        second.record(Write::UpdateObject { id: user, stamp: 2 }, Some(4));

        let mut expected = first.merge(second).into_expected();
        expected.sort_by_key(|(read, _)| read.key());
        let like = |list: List, id2| (Read::List(list, Query::Link(id2)), State::Link { time: 5 });
        let object = (Read::Object(post), State::Object { stamp: 2 });
        assert_eq!(
            expected,
            [object, like(LinkType::LikedBy.of(post), user), like(LinkType::Likes.of(user), post)]
        );
    }

    #[test]
    fn an_object_with_one_wrong_byte_shows_no_state() {
        let (payloads, id) = (Payloads::new(1, 1.0), Id::new(Kind::Post, 1));
        let (stamp, body) = payloads.object(id, 7);
        let mut bytes = [&stamp, body].concat();
        let items = vec![Answer::Object { version: 1, kind: 0..0, data: 0..bytes.len() }];
        let answers = Answers { items, ..Answers::default() };
        let shown = |bytes: &[u8]| State::shown(&Read::Object(id), &answers, bytes, &payloads);
        assert_eq!(shown(&bytes), Some(State::Object { stamp: 7 }));
        bytes[8] ^= 1;
        assert_eq!(shown(&bytes), None);
    }
}
