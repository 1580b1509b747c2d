//! `PLAN`: a page's dependent reads in one request. `docs/reference/protocol.md` defines the command.
//!
//! This crate reads nothing itself. Its *host*, a follower or a proxy, makes each round's reads as it would make those of one
//! `READ`, and so keeps every promise of `READ`. The interpreter only says what to read next, and builds the reply:
//!
//! ```text
//! plan.parse_from(words, parser)?;
//! run.start(&plan);
//! loop {
//!     for each of run.reads():  run.answer_from_state(..)  or  run.answer_from_reply(..)
//!     if !run.next_round(&plan) { break }
//! }
//! run.write_reply(&plan, out, protocol);
//! ```
//!
//! A follower answers a hit from the cached state. The interpreter then takes the id2s from that state, and encodes only what
//! the reply will show. Misses, and all of a proxy's answers, come as encoded replies. A [`Run`] keeps its memory for the next plan.

mod links;
mod merge;
mod parse;
mod room;
mod run;
#[cfg(test)]
mod tests;

use liana_model::Key;
use liana_model::query::Query;
use liana_protocol::resp::ReadRequest;

pub use links::links_in_reply;
pub use room::Room;
pub use run::Run;

/// The most steps in a plan.
pub const MAX_STEPS: usize = 32;
/// The most rounds in a plan.
pub const MAX_ROUNDS: u8 = 10;
/// The most ids that a ref may stand for.
pub const MAX_IDS: usize = 1000;
/// The most items that a plan may read. A step counts once for each object or list that it reads.
pub const MAX_ITEMS: usize = 20_000;

/// A parsed `PLAN` command. One value can be reused for command after command.
#[derive(Debug, Default)]
pub struct Plan {
    steps: Vec<Step>,
    /// Whether the reply ends with the versions of the lists that its steps do not show.
    shows_versions: bool,
    /// The options, which apply to every round. This has no items.
    pub options: ReadRequest,
}

#[derive(Debug)]
struct Step {
    /// The place of a ref holds 0.
    key: Key,
    query: Query,
    form: Form,
    is_quiet: bool,
    /// Counts from 1.
    round: u8,
    /// How many of the distinct id2s that this step returns can matter to later steps.
    ids_needed: usize,
}

#[derive(Clone, Copy, Debug)]
enum Form {
    Plain,
    /// The item is read for each of the ref's ids.
    ForEach(Ref),
    /// One list is asked for its links to the ref's ids.
    LinksTo(Ref),
    /// The query is asked of each id's list, and the answers are merged.
    Merge(Ref),
}

#[derive(Clone, Copy, Debug)]
struct Ref {
    /// Counts from 0.
    step: usize,
    offset: usize,
    /// At most one more than [`MAX_IDS`], which is enough to tell that there are too many.
    count: usize,
}

impl Form {
    fn reference(self) -> Option<Ref> {
        match self {
            Form::Plain => None,
            Form::ForEach(reference) | Form::LinksTo(reference) | Form::Merge(reference) => Some(reference),
        }
    }
}

impl Plan {
    /// Makes this the plan that is answered as the `READ` is. That is left with the plan's old options, and no items.
    pub fn take_read(&mut self, read: &mut ReadRequest) {
        let step =
            |(key, query)| Step { key, query, form: Form::Plain, is_quiet: false, round: 1, ids_needed: 0 };
        self.steps.clear();
        self.steps.extend(read.items.drain(..).map(step));
        self.shows_versions = false;
        std::mem::swap(&mut self.options, read);
        std::mem::swap(&mut self.options.items, &mut read.items);
    }

    /// How many steps the plan has.
    pub fn steps(&self) -> usize {
        self.steps.len()
    }

    /// The most reads that the plan can make, whatever it finds.
    pub fn most_reads(&self) -> usize {
        let (mut reads, mut id2s) = (0, [0; MAX_STEPS]);
        for (number, step) in self.steps.iter().enumerate() {
            let ids = step.form.reference().map_or(1, |reference| reference.count.min(id2s[reference.step]));
            let limit = match step.query {
                Query::Range { limit, .. }
                | Query::After { limit, .. }
                | Query::FromEnd { limit, .. }
                | Query::Before { limit, .. } => usize::try_from(limit).unwrap_or(usize::MAX),
                Query::Object | Query::Count | Query::Since { .. } | Query::ByIds(_) => 1,
            };
            id2s[number] =
                if matches!(step.form, Form::Merge(_)) { limit } else { limit.saturating_mul(ids) };
            reads += if matches!(step.form, Form::LinksTo(_)) { 1 } else { ids };
        }
        reads.min(MAX_ITEMS)
    }

    /// The memory that the steps take.
    pub fn bytes(&self) -> usize {
        self.steps.capacity() * size_of::<Step>()
    }

    /// The first step's id, by which cluster clients route the command.
    pub fn first_id(&self) -> liana_model::Id {
        self.steps[0].key.id
    }
}
