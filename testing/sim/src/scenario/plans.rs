//! Draws random plans.

use liana_model::Key;

use super::commands::CommandGenerator;
use crate::clients::{Plan, ReadQuery, Ref, Step};
use crate::history::Model;

impl CommandGenerator {
    /// Draws a plan whose first round is like any other read. It has at most 18 steps, and 8 rounds.
    pub fn plan(&mut self, recent: &[Key], model: &Model) -> Plan {
        let read = self.read(recent, model);
        let mut steps = Vec::new();
        // The steps that return links.
        let mut sources = Vec::new();
        for (key, mut query) in read.items {
            if let ReadQuery::Links(ids) = &mut query {
                ids.truncate(1);
            }
            sources.extend(query.returns_links().then_some(steps.len()));
            steps.push(Step::Plain(key, query));
        }
        for _ in 0..self.random.pick(&[1, 2, 4, 7]) {
            let Some(&latest) = sources.last() else { break };
            let step = if self.random.one_in(2) { latest } else { self.random.pick(&sources) };
            let part = (self.random.skewed(3) as usize, self.random.skewed(12) as usize);
            let ids = Ref { step, part: (!self.random.one_in(8)).then_some(part) };
            let (key, query) = self.read(recent, model).items.remove(0);
            let (step, returns_links) = match query {
                ReadQuery::Links(_) => (Step::LinksTo(key, ids), true),
                _ => (Step::ForEach(ids, key, query.clone()), query.returns_links()),
            };
            let twin = match step {
                Step::ForEach(_, _, ReadQuery::Page { .. }) => Some(Step::Merge(steps.len())),
                _ => self.random.one_in(4).then_some(Step::Quiet(steps.len())),
            };
            steps.extend([step].into_iter().chain(twin));
            sources.extend(returns_links.then_some(steps.len() - 1));
        }
        Plan { steps, options: read.options }
    }
}
