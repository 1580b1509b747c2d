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
use crate::prefetch::{prefetch, prefetch_addresses};

const TYPICAL_ROUND: usize = 8;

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
    items: Vec<(Key, Query)>,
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
        self.run.start(&self.plan);
        self.list_items();
        if self.checks_types {
            let lists = (1..=self.type_ends.len()).map(|kind| Key::list(self.plan.first_id(), kind as _));
            self.items.extend(lists.map(|key| (key, Query::Count)));
        }
    }

    /// `READ` has no item for the links to several ids, so such a read becomes one item for each.
    fn list_items(&mut self) {
        self.items.clear();
        for (key, query) in self.run.reads() {
            match query {
                Query::ByIds(ids) => self.items.extend(ids.iter().map(|&id| (*key, Query::by_ids([id])))),
                query => self.items.push((*key, query.clone())),
            }
        }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn id(&self, item: usize) -> Id {
        self.items[item].0.id
    }

    fn type_name(&self, key: Key) -> &[u8] {
        let end_of = |kind: usize| kind.checked_sub(1).map_or(0, |at| usize::from(self.type_ends[at]));
        &self.type_names[end_of((key.kind as usize).saturating_sub(1))..end_of(key.kind as usize)]
    }

    /// Appends an item's words, and returns how many they are.
    pub fn encode(&self, item: usize, out: &mut Vec<u8>) -> usize {
        let (key, query) = &self.items[item];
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

    /// Ends the round, given each item's answer. `was_divided` says that some id had more items than fit in one `READ`.
    /// Returns whether there is another round.
    pub fn take_answers<'a>(&mut self, answer: impl Fn(usize) -> &'a [u8], was_divided: bool) -> bool {
        let torn = if was_divided { self.torn_ids(&answer) } else { Vec::new() };
        let mut next = 0;
        for index in 0..self.run.reads().len() {
            let (key, query) = &self.run.reads()[index];
            let items = next..next + if let Query::ByIds(ids) = query { ids.len() } else { 1 };
            next = items.end;
            if torn.contains(&key.id) {
                let reason = "the item changed while the proxy read it in several commands; try again";
                self.run.answer_from_reply(&self.plan, index, &encoded(&Code::Unavailable.because(reason)));
            } else if items.len() == 1 {
                self.run.answer_from_reply(&self.plan, index, answer(items.start));
            } else {
                self.run.answer_from_reply(&self.plan, index, &joined(items.map(&answer)));
            }
        }
        let has_more = self.run.next_round(&self.plan);
        self.list_items();
        has_more
    }

    /// The ids of which some object or list was answered in two versions.
    #[cold]
    fn torn_ids<'a>(&self, answer: impl Fn(usize) -> &'a [u8]) -> Vec<Id> {
        let (mut versions, mut torn) = (Map::<(Id, &[u8]), Option<Version>>::default(), Vec::new());
        for (item, &(key, _)) in self.items.iter().enumerate().filter(|&(item, _)| answer(item)[0] != b'-') {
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
        size_of::<PlanItems>() + self.run.bytes() + self.items.capacity() * size_of::<(Key, Query)>()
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
        assert!(items.take_answers(|_| list, false));
        let [first, second] = versions.map(|version| format!("*3\r\n:{version}\r\n:0\r\n*0\r\n"));
        let answers = [&first, &second, "*2\r\n:7\r\n:0\r\n"];
        assert!(!items.take_answers(|item| answers[item].as_bytes(), true));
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
