//! Turns each round of a plan into items of `READ`, and gives their answers to the interpreter.
//!
//! So followers see only `READ`s, and each id still goes to the follower that caches it.

use liana_model::list::{Link, LinkPosition};
use liana_model::query::Query;
use liana_model::{Id, Key, Map, Version};
use liana_plan::{Plan, Run, links_in_reply};
use liana_protocol::resp::{Code, CommandWriter, Parsed, Protocol, Reply, ReplyReader};
use smallvec::SmallVec;

use super::encoded;
use crate::budget::WideRound;
use crate::prefetch::{prefetch, prefetch_addresses};

const TYPICAL_ROUND: usize = 8;
const KEPT_ITEMS: usize = 64;

pub struct PlanItems {
    plan: Plan,
    run: Run,
    protocol: Protocol,
    /// The names of the link types, one after the other, and where each ends. A type's id is its place here, from 1.
    type_names: SmallVec<[u8; 96]>,
    type_ends: SmallVec<[u16; 12]>,
    /// Whether a follower must check that the types are defined, even those of steps that come to read nothing.
    pub checks_types: bool,
    /// The most bytes of items and options in one command. A part can be far longer than its plan.
    pub room: usize,
    /// The present round's items, in the order of its reads. Any checks of types come last.
    items: Vec<Item>,
    /// The length of its read's text at which the answers there are handed over.
    pub hand_over_at: usize,
    pub wide_round: Option<WideRound>,
}

struct Item {
    key: Key,
    query: Query,
    /// The index of the round's read that begins with this item, if one does.
    read: Option<u16>,
}

impl PlanItems {
    pub fn new(
        plan: Plan,
        link_types: &[&[u8]],
        checks_types: bool,
        room: usize,
        protocol: Protocol,
    ) -> Box<PlanItems> {
        let (mut type_names, mut type_ends) = (SmallVec::new(), SmallVec::new());
        for name in link_types {
            type_names.extend_from_slice(name);
            type_ends.push(type_names.len() as u16);
        }
        Box::new(PlanItems {
            run: Run::with_room_for(&plan),
            plan,
            protocol,
            type_names,
            type_ends,
            checks_types,
            room,
            items: Vec::with_capacity(TYPICAL_ROUND),
            hand_over_at: 0,
            wide_round: None,
        })
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    #[inline]
    pub fn prefetch_working_set(&self) {
        prefetch(&self.items[..]);
        self.run.working_set(&self.plan).into_iter().for_each(prefetch_addresses);
    }

    /// Begins the first round, and forgets any answers.
    pub fn start(&mut self) {
        self.wide_round = None;
        self.run.start(&self.plan);
        self.list_items();
        if self.checks_types {
            let lists = (1..=self.type_ends.len()).map(|kind| Key::list(self.plan.first_id(), kind as _));
            self.items.extend(lists.map(|key| Item { key, query: Query::Count, read: None }));
        }
    }

    /// `READ` has no item for the links to several ids, so such a read becomes one item for each.
    fn list_items(&mut self) {
        self.items.clear();
        self.items.shrink_to(KEPT_ITEMS);
        self.items.reserve_exact(Query::ids_asked(self.run.reads().iter().map(|read| &read.1)));
        for (index, &(key, ref query)) in (0..).zip(self.run.reads()) {
            let mut read = Some(index);
            let mut add = |query| self.items.push(Item { key, query, read: read.take() });
            match query {
                Query::ByIds(ids) => ids.iter().for_each(|&id| add(Query::by_ids([id]))),
                query => add(query.clone()),
            }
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
        let Item { key, query, .. } = &self.items[item];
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
            Query::ByIds(ref id) => ("LINK", id),
            Query::FromEnd { offset, limit } => ("REVRANGE", &[offset, limit]),
            Query::Before { position, limit } => ("REVPAGE", &[position.time, position.id2, limit]),
            Query::Since { time, max } => ("SINCE", &[time, max]),
        };
        words.word(keyword).number(key.id).word(self.type_name(*key));
        numbers.iter().for_each(|&number| _ = words.number(number));
        3 + numbers.len()
    }

    /// Takes the answers to all the `items` of one id. `was_divided` says that they were more than fit in one `READ`.
    pub fn take_answers<'a>(&mut self, items: &[u16], answer: impl Fn(usize) -> &'a [u8], was_divided: bool) {
        let is_torn = was_divided && self.is_torn(items, &answer);
        for first in items.iter().copied().map(usize::from) {
            let Some(index) = self.items[first].read.map(usize::from) else { continue };
            let count = Query::ids_asked([&self.run.reads()[index].1]);
            if is_torn {
                let reason = "the item changed while the proxy read it in several commands; try again";
                self.run.answer_from_reply(&self.plan, index, &encoded(&Code::Unavailable.because(reason)));
            } else if count == 1 {
                self.run.answer_from_reply(&self.plan, index, answer(first));
            } else {
                self.run.answer_from_reply(&self.plan, index, &joined((first..first + count).map(&answer)));
            }
        }
    }

    /// Whether one of the id's items was answered in two versions.
    #[cold]
    fn is_torn<'a>(&self, items: &[u16], answer: impl Fn(usize) -> &'a [u8]) -> bool {
        let mut versions = Map::<&[u8], Option<Version>>::default();
        items.iter().copied().map(usize::from).filter(|&item| answer(item)[0] != b'-').any(|item| {
            let mut reader = ReplyReader::new(answer(item));
            let version = reader.array().and_then(|_| reader.integer()).ok();
            *versions.entry(self.type_name(self.items[item].key)).or_insert(version) != version
        })
    }

    pub fn has_later_steps(&self) -> bool {
        self.run.has_later_steps(&self.plan)
    }

    pub fn most_ids_in_next_round(&self) -> usize {
        self.run.most_ids_in_next_round(&self.plan)
    }

    /// Ends a round whose answers have all been taken. Returns whether there is another.
    pub fn next_round(&mut self) -> bool {
        let has_more = self.run.next_round(&self.plan);
        self.list_items();
        if !has_more {
            self.wide_round = None;
        }
        has_more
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

    pub fn answer_bytes(&self) -> usize {
        self.run.answer_bytes()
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
        let (plan, link_types) = super::super::plans::parse(&words).unwrap();
        let mut items = PlanItems::new(plan, &link_types, false, usize::MAX, Protocol::Resp2);
        items.start();
        let list = b"*3\r\n:1\r\n:2\r\n*2\r\n*3\r\n:3\r\n:9\r\n$0\r\n\r\n*3\r\n:4\r\n:8\r\n$0\r\n\r\n";
        items.take_answers(&[0], |_| list, false);
        assert!(items.next_round());
        let [first, second] = versions.map(|version| format!("*3\r\n:{version}\r\n:0\r\n*0\r\n"));
        let answers = [&first, &second, "*2\r\n:7\r\n:0\r\n"];
        items.take_answers(&[2], |item| answers[item].as_bytes(), false);
        items.take_answers(&[1, 0], |item| answers[item].as_bytes(), true);
        assert!(!items.next_round());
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
