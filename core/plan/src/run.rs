//! One execution of a plan: the present round's reads, and the answers so far.

use std::ops::Range;

use liana_model::list::{Link, List};
use liana_model::query::Query;
use liana_model::{Id, Key, Map, Version};
use liana_protocol::resp::{Code, Error, Parsed, Protocol, Reply};

use crate::merge::{Merge, Source};
use crate::parse::returns_links;
use crate::{Form, MAX_IDS, MAX_ITEMS, Plan, Ref, Step, links_in_reply};

/// Up to this many ids, a search finds a repeated one faster than a table does.
const FEW_IDS: usize = 32;

/// About what a reply adds to each answer and to each step.
const FRAMING: usize = 32;

/// About the size of one answer.
const TYPICAL_ANSWER: usize = 512;

/// The state of a plan that is being carried out. Each method must be given the plan with which it was started.
#[derive(Debug, Default)]
pub struct Run {
    round: u8,
    reads: Vec<(Key, Query)>,
    unanswered: usize,
    outcomes: Vec<Outcome>,
    /// One for each read of each round so far. Those of the present round come last.
    answers: Vec<Answer>,
    /// The encoded answers that the reply will show, and all errors.
    text: Vec<u8>,
    /// The id2s that answers have returned, as far as a ref needs them.
    id2s: Vec<Id>,
    has_errors: bool,
    /// The memory of the merges, and of the ids in this round's queries.
    merged_bytes: usize,
    query_bytes: usize,
    /// The ids of the ref that is being expanded.
    expanded: Vec<Id>,
}

/// What has become of one step.
#[derive(Debug, Default)]
struct Outcome {
    /// Its range of [`Run::answers`].
    answers: Range<usize>,
    /// The error in [`Run::text`] for which it read nothing.
    refusal: Option<Range<usize>>,
    merge: Option<Box<Merge>>,
}

#[derive(Debug)]
struct Answer {
    step: u16,
    state: State,
    id: Id,
    /// The list's version. It is kept only if the links were looked at.
    version: Version,
    text: Range<usize>,
    id2s: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Awaited,
    Given,
    Failed,
}

impl Run {
    /// A run that seldom has to grow for this plan, for a host that does not reuse its runs.
    pub fn with_room_for(plan: &Plan) -> Run {
        let steps = plan.steps.len();
        Run {
            reads: Vec::with_capacity(steps),
            answers: Vec::with_capacity(steps),
            text: Vec::with_capacity(steps * TYPICAL_ANSWER),
            id2s: Vec::with_capacity(FEW_IDS),
            ..Run::default()
        }
    }

    /// The addresses that the end of a round touches, for a host that prefetches them.
    #[inline]
    pub fn working_set(&self, plan: &Plan) -> [Range<usize>; 6] {
        fn of<T>(items: &[T]) -> Range<usize> {
            items.as_ptr().addr()..items.as_ptr_range().end.addr()
        }
        let end = of(&self.text).end;
        [
            of(&plan.steps),
            of(&self.reads),
            of(&self.outcomes),
            of(&self.answers),
            of(&self.id2s),
            end..end + TYPICAL_ANSWER,
        ]
    }

    /// Forgets any earlier plan, and begins the first round of this one.
    pub fn start(&mut self, plan: &Plan) {
        self.round = 0;
        self.unanswered = 0;
        self.has_errors = false;
        self.merged_bytes = 0;
        self.answers.clear();
        self.text.clear();
        self.id2s.clear();
        self.outcomes.clear();
        self.outcomes.resize_with(plan.steps.len(), Outcome::default);
        self.next_round(plan);
    }

    /// The present round's reads. The host must answer all those of one key from one version.
    #[inline]
    pub fn reads(&self) -> &[(Key, Query)] {
        &self.reads
    }

    /// Whether each read of the present round has its answer.
    #[inline]
    pub fn is_round_answered(&self) -> bool {
        self.unanswered == 0
    }

    /// How many reads the earlier rounds have made.
    #[inline]
    pub fn earlier_reads(&self) -> usize {
        self.answers.len() - self.reads.len()
    }

    /// The present round, counting from 1.
    #[inline]
    pub fn round(&self) -> u8 {
        self.round
    }

    /// Whether some step belongs to a later round.
    #[inline]
    pub fn has_later_steps(&self, plan: &Plan) -> bool {
        plan.steps.iter().any(|step| step.round > self.round)
    }

    /// For a round that has been answered, the most ids that the refs of the next one can stand for.
    #[inline]
    pub fn most_ids_in_next_round(&self, plan: &Plan) -> usize {
        let ids = |Ref { step, count, .. }| {
            let Outcome { answers, merge, .. } = &self.outcomes[step];
            let returned = || self.answers[answers.clone()].iter().map(|answer| answer.id2s.len()).sum();
            count.min(merge.as_ref().map_or_else(returned, |merge| merge.id2s().count()))
        };
        let steps = plan.steps.iter().filter(|step| step.round == self.round + 1);
        steps.filter_map(|step| step.form.reference()).map(ids).sum()
    }

    /// Fills `order` with the indexes of the round's reads, such that those of one key are together.
    pub fn order_by_item(&self, plan: &Plan, order: &mut Vec<u16>) {
        order.clear();
        order.extend(0..self.reads.len() as u16);
        // One step reads no key twice.
        let kinds = || plan.steps.iter().filter(|step| step.round == self.round).map(|step| step.key.kind);
        if !order.is_empty() && kinds().enumerate().any(|(at, kind)| kinds().take(at).any(|it| it == kind)) {
            order.sort_unstable_by_key(|&index| self.reads[usize::from(index)].0);
        }
    }

    /// Answers the reads with these indexes, which are of one item, from its state, as [`Reply::answer`] would. Returns false,
    /// and answers none, if the state holds too little of its list for any of them.
    #[inline]
    pub fn answer_from_state(
        &mut self,
        plan: &Plan,
        indexes: &[u16],
        state: &[u8],
        protocol: Protocol,
        absent_at: Option<Version>,
    ) -> bool {
        let list = (!self.reads[usize::from(indexes[0])].0.is_object()).then(|| List::decode(state));
        if let Some(list) = &list
            && indexes[1..].iter().any(|&index| self.reads[usize::from(index)].1.select(list).is_none())
        {
            return false;
        }
        for &index in indexes {
            let (at, step) = self.awaited(plan, index.into());
            let (query, start) = (&self.reads[usize::from(index)].1, self.text.len());
            let mut reply = Reply::new(&mut self.text, protocol);
            if let Some(list) = &list {
                let Some(selection) = query.select(list) else { return false };
                if step.shows_answers() {
                    reply.list(query, list, &selection);
                }
                self.take_links(at, step, list.version, selection.links().map(Ok))
                    .expect("no link is an error");
            } else if step.shows_answers() {
                reply.object(state, absent_at);
            }
            self.settle(at, State::Given, start);
        }
        true
    }

    /// Answers the read with this index with what `READ` has replied for it, which may be an error. The reply is shown as it is,
    /// so it must be in the client's protocol.
    #[inline]
    pub fn answer_from_reply(&mut self, plan: &Plan, index: usize, reply: &[u8]) {
        let ((at, step), start) = (self.awaited(plan, index), self.text.len());
        let has_failed = reply.first() == Some(&b'-');
        if !has_failed
            && (step.ids_needed > 0 || step.hides_lists())
            && links_in_reply(reply)
                .and_then(|(version, _, links)| self.take_links(at, step, version, links))
                .is_err()
        {
            self.write_error(&Code::Unavailable.because("a follower's answer is malformed"));
            return self.settle(at, State::Failed, start);
        }
        if has_failed || step.shows_answers() {
            self.text.extend_from_slice(reply);
        }
        self.settle(at, if has_failed { State::Failed } else { State::Given }, start);
    }

    /// Ends a round that has been answered. Returns whether there is another, which then has at least one read.
    pub fn next_round(&mut self, plan: &Plan) -> bool {
        assert!(self.is_round_answered(), "a round ends only when it has been answered");
        for (step, outcome) in plan.steps.iter().zip(&mut self.outcomes) {
            if let Some(merge) = outcome.merge.as_mut().filter(|_| step.round == self.round) {
                self.merged_bytes -= merge.bytes();
                merge.prune();
                self.merged_bytes += merge.bytes();
            }
        }
        self.reads.clear();
        self.query_bytes = 0;
        while self.reads.is_empty() && self.has_later_steps(plan) {
            self.round += 1;
            for (number, step) in plan.steps.iter().enumerate() {
                if step.round == self.round {
                    self.outcomes[number] = match self.add_reads(number, step) {
                        Ok(answers) => Outcome { answers, refusal: None, merge: step.new_merge() },
                        Err(error) => Outcome { refusal: Some(error), ..Outcome::default() },
                    };
                }
            }
        }
        self.unanswered = self.reads.len();
        !self.reads.is_empty()
    }

    /// Appends the plan's reply, once [`Run::next_round`] has returned false. The host must add the element for any `WATERMARKS` option.
    pub fn write_reply(&self, plan: &Plan, out: &mut Vec<u8>, protocol: Protocol) {
        assert!(self.reads.is_empty(), "only a plan that has ended has a reply");
        let text = |range: &Range<usize>| &self.text[range.clone()];
        out.reserve(self.answer_bytes() + FRAMING * (self.answers.len() + plan.steps.len()));
        Reply::new(out, protocol).array(
            plan.steps.len() + usize::from(plan.shows_versions) + usize::from(plan.options.shows_watermarks),
        );
        for (step, outcome) in plan.steps.iter().zip(&self.outcomes) {
            let answers = &self.answers[outcome.answers.clone()];
            let error =
                if step.shows_answers() { outcome.refusal.clone() } else { self.first_error(outcome) };
            match (error, step.form, &outcome.merge) {
                (Some(error), ..) => out.extend_from_slice(text(&error)),
                _ if step.is_quiet => _ = Reply::new(out, protocol).nil(),
                (_, _, Some(merge)) => merge.write(&mut Reply::new(out, protocol)),
                (_, Form::ForEach(_), _) => {
                    Reply::new(out, protocol).array(answers.len());
                    for answer in answers {
                        Reply::new(out, protocol).array(2).integer(answer.id);
                        out.extend_from_slice(text(&answer.text));
                    }
                }
                _ => out.extend_from_slice(text(&answers[0].text)),
            }
        }
        if plan.shows_versions {
            self.write_versions(plan, &mut Reply::new(out, protocol));
        }
    }

    /// A client that uses several connections needs these to tell that no list has gone back.
    fn write_versions(&self, plan: &Plan, reply: &mut Reply) {
        reply.array(plan.steps.len());
        for (step, outcome) in plan.steps.iter().zip(&self.outcomes) {
            let has_versions = step.hides_lists() && self.first_error(outcome).is_none();
            let answers = if has_versions { &self.answers[outcome.answers.clone()] } else { &[] };
            reply.array(2 * answers.len());
            answers.iter().for_each(|answer| _ = reply.integer(answer.id).integer(answer.version));
        }
    }

    /// Whether any read or any step has failed.
    pub fn has_errors(&self) -> bool {
        self.has_errors
    }

    /// The reply of the first read that has failed.
    pub fn first_failure(&self) -> Option<&[u8]> {
        let failed = self.has_errors.then(|| self.answers.iter().find(|it| it.state == State::Failed))??;
        Some(&self.text[failed.text.clone()])
    }

    /// The size of the answers that the run holds, to which the host must apply its limit on a reply.
    #[inline]
    pub fn answer_bytes(&self) -> usize {
        self.text.len() + self.merged_bytes
    }

    /// All the memory that the run holds.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.text.capacity()
            + (self.id2s.capacity() + self.expanded.capacity()) * size_of::<Id>()
            + self.answers.capacity() * size_of::<Answer>()
            + self.reads.capacity() * size_of::<(Key, Query)>()
            + self.merged_bytes
            + self.query_bytes
    }

    /// The place of a read of this round in `answers`, and its step.
    #[inline]
    fn awaited<'p>(&self, plan: &'p Plan, index: usize) -> (usize, &'p Step) {
        let at = self.earlier_reads() + index;
        assert!(self.answers[at].state == State::Awaited, "a read is answered once");
        (at, &plan.steps[usize::from(self.answers[at].step)])
    }

    #[inline]
    fn take_links<'a>(
        &mut self,
        at: usize,
        step: &Step,
        version: Version,
        links: impl Iterator<Item = Parsed<Link<'a>>>,
    ) -> Parsed<()> {
        let (answer, start) = (&mut self.answers[at], self.id2s.len());
        if let Some(merge) = &mut self.outcomes[usize::from(answer.step)].merge {
            self.merged_bytes -= merge.bytes();
            let offered = merge.offer_list(Source { rank: at, id1: answer.id, version }, links);
            self.merged_bytes += merge.bytes();
            offered?;
        } else {
            // The id2s of one list are distinct, so no later one can be among the step's first.
            for link in links.take(step.ids_needed) {
                self.id2s.push(link?.position.id2);
            }
        }
        answer.version = version;
        answer.id2s = start..self.id2s.len();
        Ok(())
    }

    #[inline]
    fn settle(&mut self, at: usize, state: State, text_start: usize) {
        self.has_errors |= state == State::Failed;
        self.answers[at].state = state;
        self.answers[at].text = text_start..self.text.len();
        self.unanswered -= 1;
    }

    /// Adds a step's reads to the round. Returns its range of `answers`, or else that of its error in `text`.
    fn add_reads(&mut self, number: usize, step: &Step) -> Result<Range<usize>, Range<usize>> {
        if let Some(reference) = step.form.reference() {
            self.expand(reference)?;
        }
        let ids = match step.form {
            Form::Plain | Form::LinksTo(_) => std::slice::from_ref(&step.key.id),
            Form::ForEach(_) | Form::Merge(_) => &self.expanded,
        };
        let first = self.answers.len();
        if first + ids.len() > MAX_ITEMS {
            let reason = format!("this step would take the plan past {MAX_ITEMS} items read");
            return Err(self.write_error(&Code::Err.because(reason)));
        }
        for &id in ids {
            let query = match step.form {
                Form::LinksTo(_) if self.expanded.is_empty() => Query::Range { offset: 0, limit: 0 },
                Form::LinksTo(_) => {
                    self.query_bytes += size_of_val(&self.expanded[..]);
                    Query::by_ids(self.expanded.iter().copied())
                }
                _ => step.query.clone(),
            };
            self.reads.push((Key { id, ..step.key }, query));
            self.answers.push(Answer {
                step: number as u16,
                state: State::Awaited,
                id,
                version: 0,
                text: 0..0,
                id2s: 0..0,
            });
        }
        Ok(first..self.answers.len())
    }

    /// Puts the ids that a ref stands for in `expanded`.
    fn expand(&mut self, Ref { step, offset, count }: Ref) -> Result<(), Range<usize>> {
        let outcome = &self.outcomes[step];
        if let Some(error) = self.first_error(outcome) {
            return Err(error);
        }
        self.expanded.clear();
        let wanted = offset.saturating_add(count);
        match (&outcome.merge, &self.answers[outcome.answers.clone()]) {
            (Some(merge), _) => first_distinct(merge.id2s(), wanted, &mut self.expanded),
            (None, [only]) => self.expanded.extend(self.id2s[only.id2s.clone()].iter().take(wanted)),
            (None, answers) => {
                let id2s = answers.iter().flat_map(|answer| &self.id2s[answer.id2s.clone()]);
                first_distinct(id2s.copied(), wanted, &mut self.expanded);
            }
        }
        self.expanded.drain(..offset.min(self.expanded.len()));
        if self.expanded.len() > MAX_IDS {
            let reason = format!(
                "this step's ref has over {MAX_IDS} ids; take a part of them with @step:offset:count"
            );
            return Err(self.write_error(&Code::Err.because(reason)));
        }
        Ok(())
    }

    fn first_error(&self, outcome: &Outcome) -> Option<Range<usize>> {
        let failed = || self.answers[outcome.answers.clone()].iter().find(|it| it.state == State::Failed);
        outcome.refusal.clone().or_else(|| Some(failed()?.text.clone()))
    }

    #[cold]
    fn write_error(&mut self, error: &Error) -> Range<usize> {
        self.has_errors = true;
        let start = self.text.len();
        // An error is the same in both protocols.
        Reply::new(&mut self.text, Protocol::Resp2).error(error);
        start..self.text.len()
    }
}

impl Step {
    /// Whether the reply has the answers to the step's reads as they are.
    #[inline]
    fn shows_answers(&self) -> bool {
        !self.is_quiet && !matches!(self.form, Form::Merge(_))
    }

    /// Whether the step reads links, and the reply does not have those answers as they are.
    #[inline]
    fn hides_lists(&self) -> bool {
        !self.shows_answers() && returns_links(&self.query)
    }

    fn new_merge(&self) -> Option<Box<Merge>> {
        match (self.form, &self.query) {
            (Form::Merge(_), &Query::After { limit, .. }) => Some(Merge::new(limit).into()),
            _ => None,
        }
    }
}

/// Fills the empty `distinct` with the first `wanted` different ids.
fn first_distinct(ids: impl Iterator<Item = Id>, wanted: usize, distinct: &mut Vec<Id>) {
    let mut later = Map::default();
    for id in ids {
        if distinct.len() == wanted {
            break;
        }
        let few = &distinct[..distinct.len().min(FEW_IDS)];
        if !few.contains(&id) && (few.len() < FEW_IDS || later.insert(id, ()).is_none()) {
            distinct.push(id);
        }
    }
}
