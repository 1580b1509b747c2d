//! Sends a `PLAN`, or an atomic `READ`, to the follower of its first id, again and again until no item of its reply has gone back.

use std::collections::HashMap;

use futures_util::future::BoxFuture;
use redis::{Cmd, Value};

use super::batch::Batch;
use super::item::Query;
use super::request::{Read, Reader};
use super::step::{Dependent, Ids, LARGEST};
use crate::error::{Error, Result};
use crate::hedging::{Known, RETRIES_BEFORE_FRESH, Shown};
use crate::reply;

/// The items and steps of [`Client::plan`](crate::Client::plan).
pub struct Plan<B>(pub(crate) B);

/// A plan's steps in the order of the command. Equal ones are read once.
struct Steps<'q> {
    /// Each with the index of the step that it takes its ids from.
    steps: Vec<(&'q Query, Option<usize>)>,
    /// The index of each step that the caller has asked for.
    wanted: Vec<usize>,
}

impl<'a, B: Batch<Dependent> + 'a> IntoFuture for Read<'a, Plan<B>> {
    type Output = Result<B::Answer>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Read { reader, request: Plan(batch) } = self;
        Box::pin(async move {
            let mut queries = Vec::new();
            batch.collect_queries(&mut queries);
            let replies =
                if queries.is_empty() { Vec::new() } else { reader.send_whole("PLAN", &queries).await? };
            batch.answer(&mut replies.into_iter())
        })
    }
}

impl Reader<'_> {
    /// A `READ` is a plan without refs.
    pub(super) async fn send_whole(self, name: &str, queries: &[&Query]) -> Result<Vec<Value>> {
        let steps = Steps::new(queries);
        let _in_flight = self.pool.gather(self.deadline).await;
        let (id, length) = (steps.steps[0].0.id, steps.steps.len());
        let mut first = self.pool.router()(id);
        self.note_reads(length);
        let (mut load, mut discards, mut shown) = (self.pool.load(), 0, Vec::new());
        loop {
            let fresh = self.fresh || discards > RETRIES_BEFORE_FRESH;
            // Its ids are not known yet, so it must meet the floor of every slot.
            let up_to = self.pool.reads().versions.floors.demand_of_all();
            let reader = Reader { fresh, up_to, ..self };
            let known = |&(item, _): &(u64, Shown)| (item, self.pool.reads().versions.known(item));
            let before: Option<HashMap<u64, Known>> = fresh.then(|| shown.iter().map(known).collect());
            let (replies, follower) =
                match reader.send_command(steps.command(name), id, length, first, load).await {
                    Ok(answer) => answer,
                    Err(error) => {
                        self.adopt_load(&mut load, error)?;
                        continue;
                    }
                };
            shown =
                steps.shown(&replies).ok_or_else(|| Error::Protocol(format!("{name} left out an answer")))?;
            let before = before
                .map(|it| shown.iter().map(|(item, _)| it.get(item).copied().unwrap_or_default()).collect());
            let Err(older) = reader.admit(shown.iter().copied(), follower, before) else {
                return Ok(steps.wanted_of(replies));
            };
            self.pool.reads().counts.discarded += length as u64;
            first = self.pool.index_of(older.follower).unwrap_or(first);
            discards = discards.saturating_add(1);
        }
    }
}

impl<'q> Steps<'q> {
    fn new(queries: &[&'q Query]) -> Steps<'q> {
        let mut steps = Steps { steps: Vec::new(), wanted: Vec::new() };
        steps.wanted = queries.iter().map(|query| steps.place(query)).collect();
        steps
    }

    /// Adds the step, after the one that it takes its ids from.
    fn place(&mut self, query: &'q Query) -> usize {
        self.steps.iter().position(|&(it, _)| it == query).unwrap_or_else(|| {
            let source = query.ids.as_ref().map(|ids| self.place(&ids.source));
            self.steps.push((query, source));
            self.steps.len() - 1
        })
    }

    /// Whether the step's own element lacks the versions of some of its lists.
    fn is_hidden(&self, at: usize) -> bool {
        !self.wanted.contains(&at) || self.steps[at].0.keyword == "MERGE"
    }

    fn command(&self, name: &str) -> Cmd {
        let mut command = redis::cmd(name);
        for (at, &(query, source)) in self.steps.iter().enumerate() {
            command.arg((!self.wanted.contains(&at)).then_some("QUIET"));
            let Some((ids, source)) = query.ids.as_deref().zip(source) else {
                query.append_to(&mut command);
                continue;
            };
            let reference = match ids {
                Ids { offset: 0, limit: LARGEST.., .. } => format!("@{}", source + 1),
                Ids { offset, limit, .. } => format!("@{}:{offset}:{}", source + 1, limit.min(&LARGEST)),
            };
            if ids.are_id2s {
                query.append_to(&mut command);
                command.arg(reference);
            } else {
                command.arg(query.keyword).arg(reference).arg(&query.kind).arg(&query.numbers);
            }
        }
        command.arg((0..self.steps.len()).any(|at| self.is_hidden(at)).then_some("VERSIONS"));
        command
    }

    /// All that the plan has read, since a list that went back would show in the steps after it.
    fn shown(&self, replies: &[Value]) -> Option<Vec<(u64, Shown)>> {
        let mut shown = Vec::new();
        for (at, &(query, _)) in self.steps.iter().enumerate() {
            let (reply, item) = (replies.get(at)?, |id: &i64| query.item_of(*id as u64));
            if self.is_hidden(at) {
                for pair in replies.get(self.steps.len())?.as_sequence()?.get(at)?.as_sequence()?.chunks(2) {
                    let [Value::Int(id), Value::Int(version)] = pair else { return None };
                    shown.push((item(id), Shown::Version(*version as u64)));
                }
            } else if query.ids.as_ref().is_some_and(|ids| !ids.are_id2s) {
                for pair in reply.as_sequence()? {
                    let [Value::Int(id), answer] = pair.as_sequence()? else { return None };
                    shown.push((item(id), reply::shown(answer)));
                }
            } else {
                shown.push((query.item(), reply::shown(reply)));
            }
        }
        Some(shown)
    }

    fn wanted_of(&self, mut replies: Vec<Value>) -> Vec<Value> {
        let take = |(place, &at): (usize, &usize)| match self.wanted[place + 1..].contains(&at) {
            true => replies[at].clone(),
            false => std::mem::replace(&mut replies[at], Value::Nil),
        };
        self.wanted.iter().enumerate().map(take).collect()
    }
}
