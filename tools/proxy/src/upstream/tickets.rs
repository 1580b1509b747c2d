//! Keeps the replies that have tickets in them, until the follower has pushed what each ticket stands for.
//!
//! A connection gets only whole answers. So the items of one list come from one attempt, and have one version.

use std::borrow::Cow;

use liana_model::Map;
use liana_protocol::resp::{Parsed, ReplyReader, Unreadable};
use slotmap::{DefaultKey, SlotMap};

use super::{Answer, Waiter};

const KEPT_ANSWERS: usize = 64;

#[derive(Default)]
pub struct Tickets {
    /// Each answer, with how many tickets it still has.
    partial: SlotMap<DefaultKey, (Answer<'static>, usize)>,
    /// The answer of each ticket, and its place there.
    open: Map<u64, (DefaultKey, usize)>,
    value_bytes: usize,
}

impl Tickets {
    pub fn is_empty(&self) -> bool {
        self.partial.is_empty()
    }

    pub fn waiters(&self) -> impl Iterator<Item = Waiter> {
        self.partial.values().map(|(answer, _)| answer.waiter)
    }

    pub fn bytes(&self) -> usize {
        self.value_bytes
            + self.partial.capacity() * size_of::<(Answer, usize)>()
            + self.open.capacity() * size_of::<(u64, (DefaultKey, usize))>()
    }

    /// Frees what a burst has left behind.
    pub fn shrink(&mut self) {
        if self.is_empty() && self.partial.capacity() > KEPT_ANSWERS {
            self.partial = SlotMap::new();
        }
        self.open.shrink_to(KEPT_ANSWERS.max(2 * self.open.len()));
    }

    /// Returns the answer if it has no ticket, and otherwise keeps it.
    #[inline]
    pub fn complete<'a>(&mut self, answer: Answer<'a>) -> Option<Answer<'a>> {
        let values = answer.values.iter().enumerate();
        let tickets = values.filter_map(|(at, value)| Some((ReplyReader::new(value).integer().ok()?, at)));
        let missing = tickets.clone().count();
        if missing == 0 {
            return Some(answer);
        }
        self.value_bytes += bytes_of(&answer);
        let values = answer.values.iter().map(|value| Cow::Owned(value.to_vec())).collect();
        let key = self.partial.insert((Answer { values, ..answer }, missing));
        self.open.extend(tickets.map(|(ticket, at)| (ticket, (key, at))));
        None
    }

    /// Returns the ticket's answer, if this was its last ticket.
    pub fn redeem<'a>(&mut self, ticket: u64, value: &[u8]) -> Parsed<Option<Answer<'a>>> {
        let (key, at) = self.open.remove(&ticket).ok_or(Unreadable::Malformed)?;
        let (answer, missing) = &mut self.partial[key];
        self.value_bytes = self.value_bytes + value.len() - answer.values[at].len();
        answer.values[at] = value.to_vec().into();
        *missing -= 1;
        if *missing > 0 {
            return Ok(None);
        }
        let (answer, _) = self.partial.remove(key).expect("it was just there");
        self.value_bytes -= bytes_of(&answer);
        Ok(Some(Answer {
            values: answer.values.into_iter().map(|value| value.into_owned().into()).collect(),
            ..answer
        }))
    }
}

fn bytes_of(answer: &Answer) -> usize {
    answer.values.iter().map(|value| size_of_val(value) + value.len()).sum()
}
