//! Draws a `PLAN`, and expands its reply into one read for each round.
//!
//! The checkers know nothing of a list but what was returned. So each `QUIET` step and each `MERGE` has a twin in its round
//! that shows the same reads, and which must be answered from the same versions.

use rand::Rng;

use super::commands::{self, args};
use super::keys::Keys;
use super::replies::{self, fields};
use super::resp::Value::{self, Array, Nil, Number};
use crate::history::{Answer, Failure, Freshness, Item, LinkType, Query, Read, Selection};

/// The most rounds that a drawn plan has.
pub const ROUNDS: usize = 3;

/// The reads of one round, with their answers.
pub type Round = (Vec<Query>, Vec<Answer>);

/// A list; for a part of its id2s, their objects and a page of their lists, and the merge of those pages; and then the first
/// list's links to the merge's id2s.
#[derive(Clone)]
pub struct Plan {
    first: Query,
    offset: usize,
    count: usize,
    kind: LinkType,
    page: (u64, u64, u64),
    /// The long lists link to ids that may be an application's, whose objects cannot be judged.
    reads_objects: bool,
    pub freshness: Freshness,
}

impl Plan {
    pub fn draw(item: Item, freshness: Freshness, keys: Keys, rng: &mut impl Rng) -> Plan {
        let (id1, kind) = match item {
            Item::List(id1, kind) => (id1, kind),
            Item::Object(_) => (keys.hot(rng), LinkType::Friend),
        };
        let selection = Selection::Range { offset: 0, limit: rng.random_range(0..12) };
        Plan {
            first: Query { item: Item::List(id1, kind), selection },
            offset: rng.random_range(0..2),
            count: rng.random_range(0..6),
            kind: kind.inverse().filter(|_| rng.random()).unwrap_or(kind),
            page: (rng.random_range(1..16), keys.hot(rng), rng.random_range(0..8)),
            reads_objects: keys.links_to_own_ids(id1),
            freshness,
        }
    }

    pub fn args(&self) -> Vec<String> {
        let (first, (time, id2, limit)) = (commands::item(&self.first), self.page);
        let (part, kind) = (format!("@2:{}:{}", self.offset, self.count), self.kind.name());
        let objects = if self.reads_objects { part.clone() } else { "@2:0:0".into() };
        let later = args![
            "OBJ", objects, "PAGE", part, kind, time, id2, limit, "MERGE", part, kind, time, id2, limit
        ];
        let last = args!["LINK", first[1], first[2], "@5"];
        [
            args!["PLAN"],
            first.clone(),
            args!["QUIET"],
            first,
            later,
            last,
            commands::freshness(self.freshness),
        ]
        .concat()
    }

    /// If the reply is not what its own earlier elements demand, the first round fails as malformed.
    pub fn rounds(&self, reply: Result<Value, Failure>) -> Vec<Round> {
        let rounds = reply.and_then(replies::error_to_failure).and_then(|reply| {
            self.expand(fields(&reply)).map_err(|reason| replies::malformed(&(reason, self.args(), &reply)))
        });
        rounds.unwrap_or_else(|failure| vec![(vec![self.first.clone()], vec![Err(failure)])])
    }

    fn expand(&self, elements: &[Value]) -> Result<Vec<Round>, &'static str> {
        let [first, quiet, objects, pages, merge, last] = elements else { return Err("not six elements") };
        let mut rounds = vec![answered(vec![self.first.clone()], vec![first.clone()])];
        if is_error(quiet) {
            rounds[0].0.push(self.first.clone());
            rounds[0].1.push(replies::error_to_failure(quiet.clone()).map(|_| None));
            return require(elements[2..].iter().all(is_error), "a step outlived its source")
                .map(|()| rounds);
        }
        require(*quiet == Nil, "a quiet step has an answer")?;
        let Ok(Some(source)) = &rounds[0].1[0] else { return Ok(rounds) };
        let version = source.version;
        let ids = Vec::from_iter(source.links.iter().map(|link| link.id2).skip(self.offset).take(self.count));

        let (time, id2, limit) = self.page;
        let object_ids = if self.reads_objects { &ids[..] } else { &[] };
        let page =
            |&id| Query { item: Item::List(id, self.kind), selection: Selection::Page { time, id2, limit } };
        let queries = object_ids.iter().map(|&id| Query::whole(Item::Object(id))).chain(ids.iter().map(page));
        let pages = replies_for(&ids, pages)?;
        rounds.push(answered(queries.collect(), [replies_for(object_ids, objects)?, pages.clone()].concat()));
        if is_error(merge) {
            // The merge does not say which of its lists it could not read.
            return require(is_error(last), "a step outlived its source").map(|()| rounds);
        }
        if !pages.iter().any(is_error) {
            require(fields(merge) == first_links(&ids, &pages, limit), "a wrong merge")?;
        }

        let id2s = fields(merge).iter().filter_map(|link| number(fields(link).get(2)?));
        let query = Query { item: self.first.item, selection: Selection::Get(id2s.collect()) };
        rounds.push(answered(vec![query], vec![last.clone()]));
        let has_gone_back = matches!(&rounds[2].1[0], Ok(Some(later)) if later.version < version);
        require(!has_gone_back || self.freshness != Freshness::Any, "a later round went back")?;
        rounds.retain(|(queries, _)| !queries.is_empty());
        Ok(rounds)
    }
}

fn answered(queries: Vec<Query>, mut replies: Vec<Value>) -> Round {
    let read = Read { queries, freshness: Freshness::Any };
    let reply = if replies.len() == 1 { replies.remove(0) } else { Array(replies) };
    let answers = replies::answers(&read, Ok(reply));
    (read.queries, answers)
}

/// The replies of a step that must have read each of the ids.
fn replies_for(ids: &[u64], element: &Value) -> Result<Vec<Value>, &'static str> {
    require(
        matches!(element, Array(pairs) if pairs.len() == ids.len()),
        "a step has too few or too many ids",
    )?;
    let reply = |(&id, pair)| match fields(pair) {
        [given, reply] if *given == Number(id) => Ok(reply.clone()),
        _ => Err("a step has a wrong id"),
    };
    ids.iter().zip(fields(element)).map(reply).collect()
}

fn first_links(ids: &[u64], pages: &[Value], limit: u64) -> Vec<Value> {
    let mut links = Vec::new();
    for (&id1, page) in ids.iter().zip(pages) {
        let [version, _, list] = fields(page) else { continue };
        links
            .extend(fields(list).iter().map(|link| [&[Number(id1), version.clone()], fields(link)].concat()));
    }
    let position = |link: &Vec<Value>| [3, 2].map(|at| link.get(at).and_then(number));
    links.sort_by_key(|link| std::cmp::Reverse(position(link)));
    links.dedup_by_key(|link| position(link));
    links.into_iter().take(limit as usize).map(Array).collect()
}

fn number(value: &Value) -> Option<u64> {
    if let Number(number) = value { Some(*number) } else { None }
}

fn is_error(value: &Value) -> bool {
    matches!(value, Value::Error(_))
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::payload;

    fn link(id2: u64, time: u64) -> Vec<Value> {
        vec![Number(id2), Number(time), Value::Text(payload::link(9))]
    }

    fn list(version: u64, links: &[(u64, u64)]) -> Value {
        let links = links.iter().map(|&(id2, time)| Array(link(id2, time)));
        Array(vec![Number(version), Number(5), Array(links.collect())])
    }

    fn merged(id1: u64, version: u64, id2: u64, time: u64) -> Value {
        Array([vec![Number(id1), Number(version)], link(id2, time)].concat())
    }

    fn for_each(replies: [(u64, Value); 2]) -> Value {
        Array(replies.map(|(id, reply)| Array(vec![Number(id), reply])).into())
    }

    /// Expands a true reply, in which one element may be replaced.
    fn expand(lie: Option<(usize, Value)>) -> Result<Vec<usize>, &'static str> {
        let (kind, selection) = (LinkType::Friend, Selection::Range { offset: 0, limit: 3 });
        let first = Query { item: Item::List(1, kind), selection };
        let plan = Plan {
            first,
            offset: 1,
            count: 2,
            kind,
            page: (9, 9, 2),
            reads_objects: true,
            freshness: Freshness::Any,
        };
        let mut elements = [
            list(10, &[(4, 3), (2, 2), (3, 1)]),
            Nil,
            for_each([(2, Nil), (3, Nil)]),
            for_each([(2, list(20, &[(7, 5), (1, 1)])), (3, list(30, &[(7, 5), (4, 3)]))]),
            Array(vec![merged(2, 20, 7, 5), merged(3, 30, 4, 3)]),
            list(11, &[(4, 3)]),
        ];
        lie.into_iter().for_each(|(at, element)| elements[at] = element);
        Ok(plan.expand(&elements)?.iter().map(|(_, answers)| answers.iter().flatten().count()).collect())
    }

    #[test]
    fn a_true_reply_becomes_three_reads() {
        assert_eq!(expand(None), Ok(vec![1, 4, 1]));
    }

    #[test]
    fn each_lie_is_caught() {
        let refusal = || Value::Error("UNAVAILABLE away".into());
        for (at, element, reason) in [
            (1, refusal(), "a step outlived its source"),
            (1, list(10, &[]), "a quiet step has an answer"),
            (2, Array(Vec::new()), "a step has too few or too many ids"),
            (2, for_each([(3, Nil), (2, Nil)]), "a step has a wrong id"),
            (4, refusal(), "a step outlived its source"),
            (4, Array(vec![merged(3, 30, 7, 5), merged(3, 30, 4, 3)]), "a wrong merge"),
            (4, Array(vec![merged(2, 20, 7, 5), merged(2, 20, 1, 1)]), "a wrong merge"),
            (5, list(9, &[(4, 3)]), "a later round went back"),
        ] {
            assert_eq!(expand(Some((at, element))), Err(reason));
        }
    }
}
