//! Draws random commands. They concentrate on a few items, so that they race with each other, and on one long
//! list.

use bytes::Bytes;
use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, ObjectEdit, Operation, Replacement};
use liana_model::list::LinkPosition;
use liana_model::purge::PurgeTarget;
use liana_model::{Id, Key};

use crate::clients::{FRIEND, LIKED_BY, LIKES, Options, PIN, Read, ReadQuery, TAG, USERS};
use crate::history::{Link, Model};
use crate::random::Random;

const KINDS: [LinkType; 5] = [LIKES, LIKED_BY, FRIEND, TAG, PIN];
/// Link times are drawn below this. They collide often, so that the order of links with equal times matters.
const TIMES: u64 = 40;

/// Draws commands for one run.
pub struct CommandGenerator {
    pub random: Random,
    /// Most commands name ids from 1 to this one.
    max_id: Id,
    /// The id and the type of the long list.
    long_list: (Id, LinkType),
    /// How many links the long list starts with.
    pub length: u64,
    /// The most bytes of padding in a write's data.
    padding: u64,
    /// How many pieces of data have been drawn, which makes each one unique.
    data_count: u64,
    /// An expiry clears its lists, so most runs have none, and keep their long list.
    has_ttls: bool,
}

impl CommandGenerator {
    /// The long list's length is drawn near the thresholds at which a list is handled differently. A list
    /// outgrows its head row at 64 links or 4 KiB, is no longer fetched whole at 128 links, and outgrows a
    /// cache entry at 1,280.
    pub fn new(mut random: Random) -> CommandGenerator {
        let length = if random.one_in(60) { 1300 } else { random.pick(&[0, 8, 8, 62, 66, 135]) };
        let padding = if length > 8 { 8 } else { random.pick(&[8, 100, 2000]) };
        let long_list = (1, if length > 70 { TAG } else { random.pick(&KINDS) });
        CommandGenerator {
            max_id: random.pick(&[2, 4, 8]),
            long_list,
            length,
            padding,
            data_count: 0,
            has_ttls: random.one_in(4),
            random,
        }
    }

    pub fn lengthen_list(&mut self, id2: Id) -> Operation {
        let (id1, kind) = self.long_list;
        Operation::Link { id1, kind, id2, edit: self.add_link() }
    }

    pub fn put(&mut self, id: Id) -> Operation {
        Operation::Object {
            id,
            if_version: None,
            edit: ObjectEdit::Put { kind: "post".into(), data: self.data(), keep_type: false },
        }
    }

    pub fn write(&mut self, model: &Model) -> Operation {
        match self.random.in_range(..16) {
            0 => match self.ttl() {
                Some(ttl) => Operation::AddWithTtl { kind: "user".into(), data: self.data(), ttl },
                None => Operation::Add { kind: "user".into(), data: self.data() },
            },
            1..=5 => {
                let id = self.id();
                self.edit_object(id, model)
            }
            _ => {
                let (id1, kind) = self.list();
                let id2 = self.link_in(Key::list(id1, kind.id), model).id2;
                self.edit_link(id1, kind, id2, model)
            }
        }
    }

    /// Draws a block, whose first write is like `last`. Its writes often name the same object or link.
    pub fn block(&mut self, mut last: Option<Operation>, model: &Model) -> Operation {
        let length = self.random.pick(&[1, 2, 3, 3, 6, 20]);
        let mut writes = Vec::new();
        // A shard, or else the two ids of a link with an inverse.
        let mut place_of_conditions = None;
        while writes.len() < length {
            let operation = match last {
                Some(last) if writes.is_empty() || self.random.one_in(3) => self.write_like(&last, model),
                _ if self.random.one_in(30) => Operation::NewId,
                _ => self.write(model),
            };
            last = Some(operation.clone());
            let Some(mut write) = BlockWrite::new(operation) else { continue };
            if let BlockWrite::Link { edit, .. } = &mut write
                && self.random.one_in(8)
            {
                *edit = LinkEdit::Check { exists: self.random.one_in(2) };
            }
            let place = match write {
                BlockWrite::Link { id1, kind, id2, .. } if kind.inverse.is_some() => {
                    Err((id1.min(id2), id1.max(id2)))
                }
                BlockWrite::Object { id, .. } | BlockWrite::Link { id1: id, .. } => {
                    Ok(model.shard_of(Key::object(id)))
                }
                _ => Ok(0),
            };
            if !write.is_conditional() || *place_of_conditions.get_or_insert(place) == place {
                writes.push(write);
            }
        }
        Operation::Block(Block(writes))
    }

    /// Draws a `LINK.CLEAR`, an `OBJ.PURGE` or a `LINK.REPLACE`.
    pub fn purge(&mut self) -> Operation {
        let (id, kind) = self.list();
        let is_of_object = self.random.one_in(3);
        let mut random = Random::new(self.data_count);
        if is_of_object || kind.inverse.is_some() || random.one_in(3) {
            return Operation::Purge(PurgeTarget { id, kind: (!is_of_object).then_some(kind.id) });
        }
        let (data, length) = (self.data(), random.pick(&[0, 1, 3, 3, 70, 140]));
        let ids = (1..=2 * length).filter(|_| random.one_in(2)).collect::<Vec<_>>();
        let mut links = Vec::from_iter(
            ids.into_iter().map(|id2| (LinkPosition { time: random.in_range(..TIMES), id2 }, data.clone())),
        );
        links.sort_unstable();
        Operation::Replace(Replacement { id1: id, kind: kind.id, links })
    }

    /// Draws another write to the same object or link as `operation`.
    pub fn write_like(&mut self, operation: &Operation, model: &Model) -> Operation {
        match *operation {
            Operation::Object { id, .. } => self.edit_object(id, model),
            Operation::Link { id1, kind, id2, .. } => self.edit_link(id1, kind, id2, model),
            Operation::Purge(PurgeTarget { id, kind }) => {
                let kind = kind.map_or_else(|| self.random.pick(&KINDS), |kind| KINDS[usize::from(kind) - 1]);
                let id2 = self.link_in(Key::list(id, kind.id), model).id2;
                self.edit_link(id, kind, id2, model)
            }
            Operation::Replace(ref replacement) => {
                self.write_like(&Operation::Purge(replacement.target()), model)
            }
            Operation::Block(ref block) => {
                let index = self.random.in_range(..block.0.len() as u64) as usize;
                self.write_like(&block.0[index].to_operation(), model)
            }
            _ => self.write(model),
        }
    }

    /// Draws a read. It favours the items in `recent`, which were just written and so are the most likely to
    /// be wrong.
    pub fn read(&mut self, recent: &[Key], model: &Model) -> Read {
        let count = self.random.pick(&[1, 1, 2, 4]);
        let mut items = Vec::<(Key, ReadQuery)>::new();
        for _ in 0..count {
            let key = match (self.random.in_range(..8), items.last()) {
                (0..=1, Some(last)) => last.0,
                (0..=3, _) if !recent.is_empty() => self.random.pick(recent),
                (4, _) => Key::object(self.id()),
                _ => {
                    let (id1, kind) = self.list();
                    Key::list(id1, kind.id)
                }
            };
            items.push((key, self.query(key, count == 1, model)));
        }
        let options = Options {
            session: self.random.one_in(4).then(|| self.random.in_range(..USERS as u64) as usize),
            max_age: self.random.one_in(12).then(|| self.random.pick(&[0, 50, 400, 2000])),
            fresh: self.random.one_in(12),
            up_to: None,
        };
        Read { items, options }
    }

    fn query(&mut self, key: Key, alone: bool, model: &Model) -> ReadQuery {
        if key.is_object() {
            return ReadQuery::Object;
        }
        let Link { time, id2, .. } = self.link_in(key, model);
        let length = model.items.latest(key).links().len() as u64;
        let limit = if self.random.one_in(16) { 10_000 } else { self.random.skewed(40) };
        match self.random.in_range(..10) {
            0 => ReadQuery::Count,
            1..=2 => ReadQuery::Range { offset: 0, limit },
            3 => ReadQuery::Range { offset: self.random.in_range(..length + 2), limit },
            4 => ReadQuery::TimeRange { high: time, low: self.random.in_range(..=time + 1), limit },
            5 => ReadQuery::Page { time, id2, limit },
            7 => ReadQuery::RevRange { offset: self.random.skewed(length + 2), limit },
            8 => ReadQuery::RevPage { time, id2, limit },
            9 => ReadQuery::Since { time, max: self.random.pick(&[limit, 100, 10_000]) },
            _ if alone => ReadQuery::Links(vec![id2, self.link_in(key, model).id2, self.id()]),
            _ => ReadQuery::Links(vec![id2]),
        }
    }

    fn edit_object(&mut self, id: Id, model: &Model) -> Operation {
        let present = model.items.latest(Key::object(id)).version;
        let if_version = self.random.one_in(3).then(|| self.random.pick(&[0, present, present]));
        let edit = match self.random.in_range(..6) {
            0 => ObjectEdit::Delete,
            1 => ObjectEdit::Update(self.data()),
            2 => ObjectEdit::Merge(self.data()),
            _ => match self.ttl() {
                Some(ttl) => {
                    ObjectEdit::PutWithTtl { kind: "post".into(), data: self.data(), keep_type: false, ttl }
                }
                None => ObjectEdit::Put { kind: "post".into(), data: self.data(), keep_type: false },
            },
        };
        Operation::Object { id, if_version, edit }
    }

    fn edit_link(&mut self, id1: Id, kind: LinkType, id2: Id, model: &Model) -> Operation {
        let new = self.random.pick(&KINDS);
        let may_retype = new != kind
            && new.inverse.is_some() == kind.inverse.is_some()
            && (id1 != id2 || kind.inverse != Some(new.id));
        let edit = match self.random.in_range(..8) {
            0..=1 => LinkEdit::Delete,
            2..=3 if may_retype => LinkEdit::Retype(new),
            4..=5 => self.add_with_options_or_increment(id1, kind, model),
            _ => self.add_link(),
        };
        Operation::Link { id1, kind, id2, edit }
    }

    /// A cap is mostly near the list's length, so that a long list stays long.
    fn add_with_options_or_increment(&mut self, id1: Id, kind: LinkType, model: &Model) -> LinkEdit {
        if kind.inverse.is_none() && self.random.one_in(3) {
            let delta = self.random.in_range(..2 * TIMES) as i64 - TIMES as i64;
            return LinkEdit::Increment(if self.random.one_in(10) {
                delta.saturating_mul(i64::MAX)
            } else {
                delta
            });
        }
        let length = model.items.latest(Key::list(id1, kind.id)).links().len() as u64;
        let keep = (length + 1).saturating_sub(self.random.pick(&[0, 1, 1, 1, 2, 3, 20])).max(1);
        let keep = (kind.inverse.is_none() && !self.random.one_in(4)).then_some(keep);
        LinkEdit::AddWith {
            time: (!self.random.one_in(4)).then(|| self.random.in_range(..TIMES)),
            data: self.data(),
            if_absent: keep.is_none() || self.random.one_in(4),
            keep,
        }
    }

    fn add_link(&mut self) -> LinkEdit {
        LinkEdit::Add {
            time: (!self.random.one_in(8)).then(|| self.random.in_range(..TIMES)),
            data: self.data(),
        }
    }

    fn ttl(&mut self) -> Option<u64> {
        let expires = self.has_ttls && self.random.one_in(3);
        expires.then(|| 1 + self.random.skewed(2000))
    }

    fn id(&mut self) -> Id {
        self.random.in_range(1..=self.max_id)
    }

    fn list(&mut self) -> (Id, LinkType) {
        if self.random.one_in(3) { self.long_list } else { (self.id(), self.random.pick(&KINDS)) }
    }

    /// Draws either a link that is in the list, or a random link that may not be.
    fn link_in(&mut self, list: Key, model: &Model) -> Link {
        match model.items.latest(list).links() {
            links @ [_, ..] if self.random.one_in(2) => self.random.pick(links),
            _ => Link {
                time: self.random.in_range(..TIMES),
                id2: self.random.in_range(1..=2 * self.max_id),
                data: 0,
            },
        }
    }

    /// Draws a JSON object with one member, whose name has never been used before.
    fn data(&mut self) -> Bytes {
        self.data_count += 1;
        format!(r#"{{"{}":"{}"}}"#, self.data_count, "x".repeat(self.random.skewed(self.padding) as usize))
            .into()
    }
}
