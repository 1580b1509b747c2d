//! `PLAN`: its steps, and the check of its reply, which is taken apart into one `READ` for each round.
//!
//! A `QUIET` step hides its answers, and a `MERGE` hides most of them. So each such step has a *twin*, which makes the same reads
//! in the same round and shows them. A round reads one version of each item, so the twin says exactly what was hidden.

use std::collections::BTreeSet;

use liana_model::{Id, Key, NodeId, ShardId};
use liana_protocol::resp::{CommandBuilder, Value as Reply};

use super::command::{Options, Read, ReadQuery};
use super::observations::Observations;
use super::reads::{ConnectionVersions, SendTime, SentRead};
use crate::history::Model;
use crate::violation::{Checked, Promise, check};
use crate::world::World;

/// The most ids that a ref may stand for.
const MAX_IDS: usize = 1000;

/// One `PLAN` command.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Together they must not be able to read over 20,000 items.
    pub steps: Vec<Step>,
    /// The options, which apply to every round.
    pub options: Options,
}

/// One step of a plan. Steps count from 0 here.
#[derive(Clone, Debug)]
pub enum Step {
    /// An item without a ref.
    Plain(Key, ReadQuery),
    /// An item for each id of the ref, which takes the place of the key's.
    ForEach(Ref, Key, ReadQuery),
    /// The links of a list to the ref's ids.
    LinksTo(Key, Ref),
    /// The same as that twin, with `QUIET`.
    Quiet(usize),
    /// The `MERGE` of that twin, which must read a page for each id.
    Merge(usize),
}

/// The id2s of an earlier step.
#[derive(Clone, Copy, Debug)]
pub struct Ref {
    /// The earlier step.
    pub step: usize,
    /// The offset and the count, unless all are wanted.
    pub part: Option<(usize, usize)>,
}

impl Ref {
    /// All the id2s of that step.
    pub fn to(step: usize) -> Ref {
        Ref { step, part: None }
    }

    fn word(self) -> String {
        let part = self.part.map_or(String::new(), |(offset, count)| format!(":{offset}:{count}"));
        format!("@{}{part}", self.step + 1)
    }
}

impl Plan {
    pub(super) fn words(&self, token: Option<&str>) -> CommandBuilder {
        let mut words = vec!["PLAN".into()];
        words.extend((0..self.steps.len()).flat_map(|step| self.words_of(step)));
        let mut command = CommandBuilder::default();
        words.iter().for_each(|word| _ = command.data(word));
        self.options.add_words(token, &mut command);
        command
    }

    fn words_of(&self, step: usize) -> Vec<String> {
        let replace = |mut words: Vec<String>, at: usize, word| {
            words[at] = word;
            words
        };
        match &self.steps[step] {
            Step::Plain(key, query) => query.words(*key, false),
            Step::ForEach(ids, key, query) => replace(query.words(*key, false), 1, ids.word()),
            Step::LinksTo(key, ids) => replace(ReadQuery::Links(vec![0]).words(*key, false), 3, ids.word()),
            Step::Quiet(twin) => [vec!["QUIET".into()], self.words_of(*twin)].concat(),
            Step::Merge(twin) => replace(self.words_of(*twin), 0, "MERGE".into()),
        }
    }
}

/// A plan that is waiting for its reply. Its later rounds' items are not known yet, so it keeps all that its client knew.
pub struct SentPlan {
    plan: Plan,
    send_time: SendTime,
    versions: ConnectionVersions,
    observations: Observations,
    knows_own_writes: bool,
    /// As for a [`SentRead`].
    pub unproven: Vec<ShardId>,
}

/// What one step has come to.
#[derive(Clone, Default)]
struct Outcome {
    round: usize,
    has_failed: bool,
    /// The links that it has returned, each with the id1 and the version of its list.
    links: Vec<[Reply; 5]>,
}

/// The items of one round, and their answers.
type Round = (Vec<(Key, ReadQuery)>, Vec<Reply>);

impl SentPlan {
    pub fn new(
        plan: Plan,
        send_time: SendTime,
        versions: &ConnectionVersions,
        observations: &Observations,
    ) -> SentPlan {
        let (versions, observations) = (versions.clone(), observations.min_versions());
        SentPlan { plan, send_time, versions, observations, knows_own_writes: false, unproven: Vec::new() }
    }

    /// Like [`SentRead::note_own_writes`].
    pub fn note_own_writes(&mut self, versions: &ConnectionVersions) {
        if !std::mem::replace(&mut self.knows_own_writes, true) {
            self.versions.written = versions.written.clone();
        }
    }

    /// Checks each round as a read that was sent when the one before it had been answered. Returns those reads with their
    /// replies, and whether every item was answered.
    pub fn check(
        &self,
        reply: &Reply,
        place: (NodeId, &World),
        versions: &mut ConnectionVersions,
        observations: &mut Observations,
        model: &Model,
    ) -> Checked<(Vec<(SentRead, Reply)>, bool)> {
        let (mut known, mut reads, mut has_succeeded) = (self.versions.clone(), Vec::new(), true);
        for (items, mut answers) in self.rounds(reply)?.into_iter().filter(|round| !round.0.is_empty()) {
            let reply = if answers.len() == 1 { answers.remove(0) } else { Reply::Array(answers) };
            let read = Read { items, options: self.plan.options };
            let mut read = SentRead::new(read, &self.send_time, &known, &self.observations, model);
            read.note_own_writes(&known);
            read.unproven = self.unproven.clone();
            has_succeeded &= read.check(&reply, place, &mut known, observations, model)?;
            reads.push((read, reply));
        }
        versions.load = versions.load.max(known.load);
        versions.seen.raise_to(&known.seen);
        Ok((reads, has_succeeded))
    }

    /// Checks that each step has read just what the earlier steps' answers demand, and sorts the reads into their rounds.
    fn rounds(&self, reply: &Reply) -> Checked<Vec<Round>> {
        let steps = &self.plan.steps;
        let mut rounds = vec![Round::default(); steps.len()];
        if let (Some(_), Step::Plain(key, query)) = (reply.code(), &steps[0]) {
            return Ok(vec![(vec![(*key, query.clone())], vec![reply.clone()])]);
        }
        check!(reply.parts().len() == steps.len(), Promise::Answers, "{steps:?} got {reply:?}");
        let mut outcomes = Vec::<Outcome>::new();
        for (step, element) in steps.iter().zip(reply.parts()) {
            let (outcome, is_right) = match *step {
                Step::Quiet(twin) => {
                    let twin = outcomes[twin].clone();
                    let is_right =
                        if twin.has_failed { element.code().is_some() } else { *element == Reply::Nil };
                    (twin, is_right)
                }
                Step::Merge(twin) => merge(&steps[twin], outcomes[twin].clone(), element),
                _ => expand(step, &outcomes, element, &mut rounds),
            };
            check!(is_right, Promise::Answers, "{step:?} of {steps:?} got {element:?} in {reply:?}");
            outcomes.push(outcome);
        }
        Ok(rounds)
    }
}

/// Adds a step's reads to its round. Also returns whether its element has the right shape.
fn expand(step: &Step, earlier: &[Outcome], element: &Reply, rounds: &mut [Round]) -> (Outcome, bool) {
    let (mut outcome, mut ids) = (Outcome::default(), Vec::new());
    if let Step::ForEach(reference, ..) | Step::LinksTo(_, reference) = step {
        let source = &earlier[reference.step];
        let (mut distinct, (offset, count)) = (BTreeSet::new(), reference.part.unwrap_or((0, usize::MAX)));
        let id2s = source.links.iter().map(|link| number(&link[2])).filter(|&id2| distinct.insert(id2));
        ids.extend(id2s.skip(offset).take(count));
        outcome.round = source.round + 1;
        if source.has_failed || ids.len() > MAX_IDS {
            let is_right =
                if source.has_failed { element.code().is_some() } else { element.code() == Some("ERR") };
            return (Outcome { has_failed: true, ..outcome }, is_right);
        }
    }
    let reads = match step {
        Step::Plain(key, query) => vec![(*key, query.clone(), element)],
        Step::LinksTo(key, _) => vec![(*key, ReadQuery::Links(ids), element)],
        Step::ForEach(_, key, query) => {
            let is_of =
                |(&id, pair): (&Id, &Reply)| matches!(pair.parts(), [Reply::Integer(its), _] if *its == id);
            let Reply::Array(pairs) = element else { return (outcome, false) };
            if pairs.len() != ids.len() || !ids.iter().zip(pairs).all(is_of) {
                return (outcome, false);
            }
            let pairs = ids.iter().zip(pairs);
            pairs.map(|(&id, pair)| (Key { id, ..*key }, query.clone(), &pair.parts()[1])).collect()
        }
        Step::Quiet(_) | Step::Merge(_) => unreachable!("those have twins"),
    };
    for (key, query, answer) in reads {
        outcome.has_failed |= answer.code().is_some();
        if let [version, _, Reply::Array(links)] = answer.parts() {
            let whole =
                |link: &Reply| [&[Reply::Integer(key.id), version.clone()], link.parts()].concat().try_into();
            outcome.links.extend(links.iter().flat_map(whole));
        }
        rounds[outcome.round].0.push((key, query));
        rounds[outcome.round].1.push(answer.clone());
    }
    (outcome, true)
}

/// Merges the pages that the twin has shown. Also returns whether the element is that merge.
fn merge(twin: &Step, mut outcome: Outcome, element: &Reply) -> (Outcome, bool) {
    let Step::ForEach(_, _, ReadQuery::Page { limit, .. }) = *twin else { panic!("{twin:?} has no merge") };
    let position = |link: &[Reply; 5]| std::cmp::Reverse((number(&link[3]), number(&link[2])));
    outcome.links.sort_by_key(position);
    outcome.links.dedup_by_key(|link| position(link));
    outcome.links.truncate(limit as usize);
    let merged = Reply::Array(outcome.links.iter().map(|link| Reply::Array(link.to_vec())).collect());
    let is_right = if outcome.has_failed { element.code().is_some() } else { *element == merged };
    (outcome, is_right)
}

/// Anything else is found out when its round is checked.
fn number(value: &Reply) -> u64 {
    if let Reply::Integer(number) = value { *number } else { 0 }
}
