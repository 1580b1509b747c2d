//! The interpreter against a [naive model](model) of the command's definition, and the grammar and the limits by example.

mod examples;
mod model;
mod properties;

use std::collections::{BTreeMap, BTreeSet};

use liana_model::catalog::Catalog;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::list::{Link, LinkPosition, Links, List};
use liana_model::object::Object;
use liana_model::token_keys::TokenKeys;
use liana_model::{Id, Key};
use liana_protocol::resp::{ParseError, Protocol, ReadParser, Reply};

use crate::{Plan, Run};

/// The link types, whose ids are 1 and 2.
const TYPES: [&str; 2] = ["a", "b"];

/// An object exists if its id is even. Versions and data are functions of the item.
#[derive(Clone, Debug, Default)]
struct Graph {
    /// The time of each link of each list.
    lists: BTreeMap<(Id, usize), BTreeMap<Id, u64>>,
    /// The ids whose reads fail.
    unavailable: BTreeSet<Id>,
}

fn version_of(id: Id) -> u64 {
    100 + id
}

fn data_of(id1: Id, id2: Id) -> String {
    if id2.is_multiple_of(3) { String::new() } else { format!("{id1}>{id2}") }
}

fn error_of(id: Id) -> String {
    format!("-UNAVAILABLE {id} is away\r\n")
}

impl Graph {
    /// The times and id2s of a list, in its order.
    fn links(&self, id1: Id, link_type: usize) -> Vec<(u64, Id)> {
        let all = self.lists.get(&(id1, link_type)).into_iter().flatten();
        BTreeSet::from_iter(all.map(|(&id2, &time)| (time, id2))).into_iter().rev().collect()
    }

    /// The state of an item, as a cache holds it. Of a list, that is at most the `newest` links.
    fn state(&self, key: Key, newest: usize) -> Vec<u8> {
        let version = version_of(key.id);
        if key.is_object() {
            let object = Object { version, kind: b"thing", data: b"body" };
            return if key.id.is_multiple_of(2) { object.encode() } else { Vec::new() };
        }
        let (all, mut bytes) = (self.links(key.id, key.kind as usize - 1), Vec::new());
        for &(time, id2) in all.iter().take(newest) {
            Link { position: LinkPosition { time, id2 }, data: data_of(key.id, id2).as_bytes() }
                .encode(&mut bytes);
        }
        List { version, count: all.len() as u64, held: all.len().min(newest) as u64, links: Links(&bytes) }
            .encode()
    }

    /// Answers one read as a follower would that caches the `newest` links of each list, or else as a proxy would.
    fn answer(&self, run: &mut Run, plan: &Plan, index: usize, newest: Option<usize>) {
        let (key, query) = run.reads()[index].clone();
        if self.unavailable.contains(&key.id) {
            return run.answer_from_reply(plan, index, error_of(key.id).as_bytes());
        }
        let hits = |newest| {
            run.answer_from_state(plan, &[index as u16], &self.state(key, newest), Protocol::Resp3, None)
        };
        if !newest.is_some_and(hits) {
            let mut reply = Vec::new();
            assert!(Reply::new(&mut reply, Protocol::Resp3).answer(
                &query,
                &self.state(key, usize::MAX),
                None
            ));
            run.answer_from_reply(plan, index, &reply);
        }
    }
}

fn parse(text: &str) -> Result<Plan, ParseError> {
    let topology = Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap();
    let mut catalog = Catalog::default();
    TYPES.iter().for_each(|name| _ = catalog.define(name, None, None).unwrap());
    let words = Vec::from_iter(text.split_whitespace().map(str::as_bytes));
    Plan::parse(&words, &mut ReadParser::new(&catalog, &topology, &TokenKeys::default()))
}

fn reply_of(run: &Run, plan: &Plan) -> String {
    let mut reply = Vec::new();
    run.write_reply(plan, &mut reply, Protocol::Resp3);
    String::from_utf8(reply).unwrap()
}
