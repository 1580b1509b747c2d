//! Turns each round of a plan into items of `READ`, and gives their answers to the interpreter.
//!
//! So followers see only `READ`s, and each id still goes to the follower that caches it.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use liana_model::list::{Link, LinkPosition};
use liana_model::query::Query;
use liana_model::{Id, Key, Map, Version};
use liana_plan::{Plan, Run, links_in_reply};
use liana_protocol::resp::{Code, CommandWriter, Parsed, Protocol, Reply, ReplyReader};
use smallvec::SmallVec;

use super::encoded;

/// A thread keeps this many finished plans for their allocations, if they are small.
const MAX_SPARES: usize = 256;
const MAX_SPARE_BYTES: usize = 32 << 10;
/// The `read` of an item that only checks a type.
const NO_READ: u16 = u16::MAX;

thread_local! {
    #[expect(clippy::vec_box, reason = "the box is one of the allocations that are kept")]
    static SPARES: RefCell<Vec<Box<PlanItems>>> = RefCell::default();
}

/// A plan whose memory serves a later one, wherever it is dropped.
pub struct PooledPlan(Option<Box<PlanItems>>);

impl PooledPlan {
    pub fn take() -> PooledPlan {
        PooledPlan(Some(SPARES.with_borrow_mut(Vec::pop).unwrap_or_default()))
    }
}

impl Drop for PooledPlan {
    fn drop(&mut self) {
        let items = self.0.take().filter(|items| items.bytes() <= MAX_SPARE_BYTES);
        SPARES.with_borrow_mut(|spares| spares.extend(items.filter(|_| spares.len() < MAX_SPARES)));
    }
}

impl Deref for PooledPlan {
    type Target = PlanItems;

    fn deref(&self) -> &PlanItems {
        self.0.as_ref().expect("only dropping takes it")
    }
}

impl DerefMut for PooledPlan {
    fn deref_mut(&mut self) -> &mut PlanItems {
        self.0.as_mut().expect("only dropping takes it")
    }
}

#[derive(Default)]
pub struct PlanItems {
    pub plan: Plan,
    run: Run,
    protocol: Protocol,
    /// The names of the link types, one after the other, and where each ends. A type's id is its place here, from 1.
    type_names: SmallVec<[u8; 96]>,
    type_ends: SmallVec<[u16; 12]>,
    /// Whether a follower must check that the types are defined, even those of steps that come to read nothing.
    pub checks_types: bool,
    /// The most bytes of items and options in one command. A part can be far longer than its plan.
    pub room: usize,
    /// Some id of this round has more items than fit in one command, so their versions must be compared.
    pub is_divided: bool,
    /// The present round's items, in the order of its reads. Any checks of types come last.
    items: Vec<Item>,
}

/// One item of a `READ`, which has no item for the links to several ids. So such a read is one item for each.
#[derive(Clone, Copy)]
struct Item {
    key: Key,
    /// The index of its read in the round, and which of that read's ids it asks for.
    read: u16,
    id2: u16,
    /// It is its read's only item.
    is_whole: bool,
}

impl PlanItems {
    /// Prepares for the plan that has just been parsed.
    pub fn prepare(&mut self, link_types: &[&[u8]], checks_types: bool, room: usize, protocol: Protocol) {
        self.type_names.clear();
        self.type_ends.clear();
        for name in link_types {
            self.type_names.extend_from_slice(name);
            self.type_ends.push(self.type_names.len() as u16);
        }
        (self.checks_types, self.room, self.protocol) = (checks_types, room, protocol);
    }

    /// Begins the first round, and forgets any answers.
    pub fn start(&mut self) {
        self.run.start(&self.plan);
        self.list_items();
        if self.checks_types {
            let lists = (1..=self.type_ends.len()).map(|kind| Key::list(self.plan.first_id(), kind as _));
            self.items.extend(lists.map(|key| Item { key, read: NO_READ, id2: 0, is_whole: false }));
        }
    }

    fn list_items(&mut self) {
        self.items.clear();
        for (read, &(key, ref query)) in (0..).zip(self.run.reads()) {
            let count = if let Query::ByIds(ids) = query { ids.len() as u16 } else { 1 };
            self.items.extend((0..count).map(|id2| Item { key, read, id2, is_whole: count == 1 }));
        }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn id(&self, item: usize) -> Id {
        self.items[item].key.id
    }

    fn type_name(&self, key: Key) -> &[u8] {
        let end_of = |kind: usize| kind.checked_sub(1).map_or(0, |at| usize::from(self.type_ends[at]));
        &self.type_names[end_of((key.kind as usize).saturating_sub(1))..end_of(key.kind as usize)]
    }

    /// Appends an item's words, and returns how many they are.
    pub fn encode(&self, item: usize, out: &mut Vec<u8>) -> usize {
        let Item { key, read, id2, .. } = &self.items[item];
        let query = self.run.reads().get(usize::from(*read)).map_or(&Query::Count, |read| &read.1);
        let mut words = CommandWriter::without_header(out);
        let (keyword, numbers): (_, &[u64]) = match *query {
            Query::Object => {
                words.word("OBJ").number(key.id);
                return 2;
            }
            Query::Count => ("COUNT", &[]),
            Query::Range { offset, limit } => ("RANGE", &[offset, limit]),
            Query::After { position, low, limit } if position == LinkPosition::above(position.time) => {
                ("TIMERANGE", &[position.time, low, limit])
            }
            Query::After { position, limit, .. } => ("PAGE", &[position.time, position.id2, limit]),
            Query::FromEnd { offset, limit } => ("REVRANGE", &[offset, limit]),
            Query::Before { position, limit } => ("REVPAGE", &[position.time, position.id2, limit]),
            Query::Since { time, max } => ("SINCE", &[time, max]),
            Query::ByIds(ref ids) => ("LINK", std::slice::from_ref(&ids[usize::from(*id2)])),
        };
        words.word(keyword).number(key.id).word(self.type_name(*key));
        numbers.iter().for_each(|&number| _ = words.number(number));
        3 + numbers.len()
    }

    /// Whether [`PlanItems::answer`] may take the item's answer. Any other must be kept until the round ends.
    #[inline]
    pub fn takes_at_once(&self, item: usize) -> bool {
        self.items[item].is_whole && !self.is_divided
    }

    /// Takes the answer that `write` appends.
    #[inline]
    pub fn answer(&mut self, item: usize, write: impl FnOnce(&mut Vec<u8>)) {
        self.run.answer_with(&self.plan, self.items[item].read.into(), write);
    }

    /// Ends the round, given the answers that have been kept. Returns whether there is another round.
    pub fn end_round<'a>(&mut self, kept: impl Fn(usize) -> &'a [u8]) -> bool {
        if !self.run.is_round_answered() {
            self.take_kept_answers(kept);
        }
        let has_more = self.run.next_round(&self.plan);
        self.list_items();
        has_more
    }

    fn take_kept_answers<'a>(&mut self, answer: impl Fn(usize) -> &'a [u8]) {
        let torn = if self.is_divided { self.torn_ids(&answer) } else { Vec::new() };
        let mut next = 0;
        for of_read in self.items.chunk_by(|a, b| a.read == b.read) {
            let (Item { key, read, .. }, items) = (of_read[0], next..next + of_read.len());
            next = items.end;
            if read == NO_READ || self.takes_at_once(items.start) {
                continue;
            }
            let reason = "the item changed while the proxy read it in several commands; try again";
            self.run.answer_with(&self.plan, read.into(), |out| match items.len() {
                _ if torn.contains(&key.id) => out.extend(encoded(&Code::Unavailable.because(reason))),
                1 => out.extend_from_slice(answer(items.start)),
                _ => out.extend(joined(items.map(&answer))),
            });
        }
    }

    /// The ids of which some object or list was answered in two versions.
    #[cold]
    fn torn_ids<'a>(&self, answer: impl Fn(usize) -> &'a [u8]) -> Vec<Id> {
        let (mut versions, mut torn) = (Map::<(Id, &[u8]), Option<Version>>::default(), Vec::new());
        for (item, &Item { key, .. }) in
            self.items.iter().enumerate().filter(|&(item, _)| answer(item)[0] != b'-')
        {
            let mut reader = ReplyReader::new(answer(item));
            let version = reader.array().and_then(|_| reader.integer()).ok();
            if *versions.entry((key.id, self.type_name(key))).or_insert(version) != version
                && !torn.contains(&key.id)
            {
                torn.push(key.id);
            }
        }
        torn
    }

    pub fn write_reply(&self, out: &mut Vec<u8>) {
        self.run.write_reply(&self.plan, out, self.protocol);
    }

    pub fn bytes(&self) -> usize {
        size_of::<PlanItems>()
            + self.plan.bytes()
            + self.run.bytes()
            + self.items.capacity() * size_of::<Item>()
    }
}

/// The reply of `LINK.GET`, from those to one `LINK` item for each of its ids. They are of one version.
fn joined<'a>(answers: impl Iterator<Item = &'a [u8]> + Clone) -> Vec<u8> {
    if let Some(error) = answers.clone().find(|answer| answer[0] == b'-') {
        return error.into();
    }
    let join = || -> Parsed<Vec<u8>> {
        let (mut head, mut links, mut out) = ((0, 0), Vec::<Link>::new(), Vec::new());
        for answer in answers {
            let (version, count, its_links) = links_in_reply(answer)?;
            head = (version, count);
            its_links.into_iter().try_for_each(|link| link.map(|link| links.push(link)))?;
        }
        links.sort_unstable_by_key(|link| link.position);
        let mut reply = Reply::new(&mut out, Protocol::Resp2);
        reply.array(3).integer(head.0).integer(head.1).array(links.len());
        links.iter().for_each(|it| {
            _ = reply.array(3).integer(it.position.id2).integer(it.position.time).bulk(it.data)
        });
        Ok(out)
    };
    join().unwrap_or_else(|_| super::unreachable_follower("its answer is malformed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers `LINK 2 a @1` and `COUNT 3 a`, with these versions for the two links.
    fn reply_with_versions(versions: [Version; 2]) -> String {
        let words =
            Vec::from_iter("QUIET RANGE 1 a 0 9 LINK 2 a @1 COUNT @1:0:1 a".split(' ').map(str::as_bytes));
        let mut items = PooledPlan::take();
        let link_types = super::super::plans::parse(&words, &mut items.plan).unwrap();
        items.prepare(&link_types, false, usize::MAX, Protocol::Resp2);
        items.start();
        items.is_divided = true;
        let list = b"*3\r\n:1\r\n:2\r\n*2\r\n*3\r\n:3\r\n:9\r\n$0\r\n\r\n*3\r\n:4\r\n:8\r\n$0\r\n\r\n";
        assert!(items.end_round(|_| list));
        let [first, second] = versions.map(|version| format!("*3\r\n:{version}\r\n:0\r\n*0\r\n"));
        let answers = [&first, &second, "*2\r\n:7\r\n:0\r\n"];
        assert!(!items.end_round(|item| answers[item].as_bytes()));
        let mut reply = Vec::new();
        items.write_reply(&mut reply);
        String::from_utf8(reply).unwrap().replace("\r\n", " ")
    }

    #[test]
    fn a_list_that_changes_between_the_commands_of_one_round_is_refused_alone() {
        assert_eq!(reply_with_versions([5, 5]), "*3 $-1 *3 :5 :0 *0 *1 *2 :3 *2 :7 :0 ");
        let torn = reply_with_versions([5, 6]);
        assert!(torn.starts_with("*3 $-1 -UNAVAILABLE") && torn.ends_with(" *1 *2 :3 *2 :7 :0 "), "{torn}");
    }
}
