//! A correct in-memory server, whose answers a test can corrupt.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::graph::{Id, LinkPosition, List, Payloads};
use crate::op::{Answer, Answers, Link, Query, Read, Span, Write};
use crate::targets::{
    Client, Failure, ProcessMetrics, ReadReply, Replies, RequestId, Target, WriteReply, WriteSession,
};

#[derive(Clone, Default)]
pub struct Store {
    clock: u64,
    versions: HashMap<u64, u64>,
    stamps: HashMap<Id, u64>,
    lists: HashMap<List, BTreeSet<LinkPosition>>,
}

impl Store {
    fn write(&mut self, write: Write) -> u64 {
        self.clock += 1;
        match write {
            Write::PutObject { id, stamp } | Write::UpdateObject { id, stamp } => {
                self.stamps.insert(id, stamp);
            }
            Write::DeleteObject(id) => drop(self.stamps.remove(&id)),
            Write::AddLink(list, link) => drop(self.set_link(list, link.id2, Some(link.time))),
            Write::DeleteLink(list, id2) => drop(self.set_link(list, id2, None)),
            Write::RetypeLink(list, id2, to) => {
                let time = self.set_link(list, id2, None);
                self.set_link(to.of(list.id1), id2, time);
            }
        }
        self.versions.insert(write.verifying_read().key(), self.clock);
        self.clock
    }

    /// Sets or clears both sides of a link, and returns the time that it had.
    fn set_link(&mut self, list: List, id2: Id, time: Option<u64>) -> Option<u64> {
        let mut old = None;
        for (list, id2) in
            [(list, id2)].into_iter().chain(list.inverse(id2).map(|inverse| (inverse, list.id1)))
        {
            let links = self.lists.entry(list).or_default();
            old = links.iter().find(|link| link.id2 == id2).copied();
            links.retain(|link| link.id2 != id2);
            links.extend(time.map(|time| LinkPosition { time, id2 }));
            self.versions.insert(list.key(), self.clock);
        }
        old.map(|link| link.time)
    }

    fn answer(&self, read: Read, payloads: &Payloads, reply: &mut Reply) -> Answer {
        let version = self.versions.get(&read.key()).copied().unwrap_or(0);
        let (list, query) = match read {
            Read::List(list, query) => (list, query),
            Read::Object(id) => {
                let Some(&stamp) = self.stamps.get(&id) else { return Answer::Absent };
                let (stamp, body) = payloads.object(id, stamp);
                let kind = reply.append(id.kind().name().as_bytes());
                return Answer::Object { version, kind, data: reply.append(&[&stamp, body].concat()) };
            }
        };
        let all = self.lists.get(&list).into_iter().flatten().rev().copied();
        let (count, first) = (all.clone().count() as u64, reply.answers.links.len());
        let chosen: Vec<_> = match query {
            Query::Count => Vec::new(),
            Query::Range { offset, limit } => all.skip(offset as usize).take(limit as usize).collect(),
            Query::Since { low, limit } => all.filter(|link| link.time >= low).take(limit as usize).collect(),
            Query::Page { after, limit } => all.filter(|&link| link < after).take(limit as usize).collect(),
            Query::Link(id2) => all.filter(|link| link.id2 == id2).collect(),
        };
        for position in chosen {
            let data = reply.append(payloads.link(list.id1, position));
            reply.answers.links.push(Link { position, data });
        }
        Answer::List { version, count, links: first..reply.answers.links.len() }
    }
}

#[derive(Default)]
pub struct Reply {
    pub answers: Answers,
    pub bytes: Vec<u8>,
}

impl Reply {
    fn append(&mut self, bytes: &[u8]) -> Span {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}

#[derive(Clone, Copy, Default)]
pub enum Fault {
    #[default]
    None,
    Corrupt(fn(&mut Reply)),
    /// The rounds for which the function returns true see no write since loading. Its argument is whether the round
    /// has a token.
    Stale(fn(bool) -> bool),
    /// One round in a hundred fails in this way.
    Fail(Failure<'static>),
    Slow(Duration),
}

#[derive(Default)]
pub struct State {
    pub store: Store,
    pub loaded: Store,
    pub fault: Fault,
    pub reads: Vec<Read>,
    pub objects_seen: HashSet<Id>,
    pub links_seen: HashSet<(List, LinkPosition)>,
}

#[derive(Default)]
pub struct Model(pub Arc<Mutex<State>>);

impl Target for Model {
    type Client<'a> = ModelClient<'a>;
    const CONSISTENT: bool = true;

    fn regions(&self) -> Vec<String> {
        vec!["east".into(), "west".into()]
    }

    fn prepare(&self) -> anyhow::Result<()> {
        Ok(())
    }

    fn settle(&self) -> anyhow::Result<()> {
        let state = &mut *self.0.lock().unwrap();
        state.loaded = state.store.clone();
        Ok(())
    }

    fn connect<'a>(&self, _: &str, payloads: &'a Payloads) -> anyhow::Result<ModelClient<'a>> {
        Ok(ModelClient { state: self.0.clone(), payloads, rounds: Vec::new(), writes: Vec::new() })
    }

    fn sample(&self) -> BTreeMap<String, Option<ProcessMetrics>> {
        let cpu_seconds = self.0.lock().unwrap().reads.len() as f64 * 1e-6;
        [("model".into(), Some(ProcessMetrics { cpu_seconds, ..ProcessMetrics::default() }))].into()
    }
}

pub struct ModelClient<'a> {
    state: Arc<Mutex<State>>,
    payloads: &'a Payloads,
    rounds: Vec<(RequestId, Vec<Read>, bool)>,
    writes: Vec<(RequestId, Write)>,
}

impl Client for ModelClient<'_> {
    fn read(&mut self, request_id: RequestId, _: usize, reads: &[Read], token: &[u8]) -> bool {
        self.rounds.push((request_id, reads.to_vec(), !token.is_empty()));
        true
    }

    fn write(&mut self, request_id: RequestId, write: Write, _: Option<WriteSession>) -> bool {
        self.writes.push((request_id, write));
        true
    }

    fn send(&mut self) {
        let fault = self.state.lock().unwrap().fault;
        if let Fault::Slow(delay) = fault {
            std::thread::sleep(delay);
        }
    }

    fn receive(&mut self, _: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        let state = &mut *self.state.lock().unwrap();
        for (request_id, write) in self.writes.drain(..) {
            replies
                .written(request_id, Ok(WriteReply { version: state.store.write(write), token: b"token" }));
        }
        for (request_id, reads, has_token) in self.rounds.drain(..) {
            let reply = state.answer(&reads, has_token, self.payloads);
            let outcome = match state.fault {
                Fault::Fail(failure) if rand::random_ratio(1, 100) => Err(failure),
                _ => Ok(ReadReply {
                    answers: &reply.answers,
                    bytes: &reply.bytes,
                    connection_ids: Default::default(),
                }),
            };
            replies.read(request_id, outcome);
        }
        Ok(())
    }
}

impl State {
    fn answer(&mut self, reads: &[Read], has_token: bool, payloads: &Payloads) -> Reply {
        let stale = matches!(self.fault, Fault::Stale(applies) if applies(has_token));
        let mut reply = Reply::default();
        for &read in reads {
            let answer = if stale { &self.loaded } else { &self.store }.answer(read, payloads, &mut reply);
            let links = reply.answers.links_of(&answer).iter();
            match read {
                Read::Object(id) => drop(self.objects_seen.insert(id)),
                Read::List(list, _) => self.links_seen.extend(links.map(|link| (list, link.position))),
            }
            reply.answers.items.push(answer);
        }
        self.reads.extend(reads);
        if let Fault::Corrupt(corrupt) = self.fault {
            corrupt(&mut reply);
        }
        reply
    }
}
