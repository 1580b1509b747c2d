//! A render as one `PLAN`, whose steps must be chosen before any answer is known.
//!
//! The [`Planner`] draws the render as usual, from the answers that the generated graph would give. Each id that it took from an
//! answer then becomes a ref to that place. Where writes have changed a list, the ref stands for another id, or for none.

use arrayvec::ArrayVec;

use super::{Planner, Render};
use crate::graph::{Graph, Id, rank_at};
use crate::op::{Answer, Answers, Link, Plan, Query, Read, Ref, Step};

impl Planner<'_> {
    /// Turns a render that has just begun into a plan. `expected` is scratch space.
    pub fn plan(&mut self, render: &mut Render, expected: &mut Answers) -> Plan {
        let mut plan = Plan::new();
        let mut origins = ArrayVec::<(Id, Ref), 64>::new();
        for group in 0..3 {
            let known = origins.len();
            expected.clear();
            for (index, &read) in render.reads.iter().enumerate() {
                let origin = |id| Some(origins[..known].iter().rfind(|it| it.0 == id)?.1);
                let reference = match read {
                    Read::List(list, Query::Link(id2))
                        if list.link_type.is_inverse() || list.id1 == render.viewer =>
                    {
                        origin(id2).map(|it| Ref { is_id2: true, ..it }).or_else(|| origin(list.id1))
                    }
                    _ => origin(read.subject()),
                };
                let round = 1 + reference.map_or(0, |it| plan[it.step].round);
                // Only the feed and the second round lead to further reads.
                if let (Read::List(..), (0, 0) | (1, _)) = (read, (group, index)) {
                    expect(self.graph, read, expected);
                    let links = expected.links_of(expected.items.last().expect("it was just added"));
                    for (offset, link) in links.iter().take(16).enumerate() {
                        _ = origins
                            .try_push((link.position.id2, Ref { step: plan.len(), offset, is_id2: false }));
                    }
                }
                plan.push(Step { read, reference, group, round });
            }
            self.advance(render, expected);
        }
        plan
    }
}

/// Adds the links that a read of a list would return if nothing had been written.
fn expect(graph: &Graph, read: Read, answers: &mut Answers) {
    let Read::List(list, query) = read else { return };
    let from = |rank: u64| (rank..graph.length(list).all.into()).map(|rank| graph.link(list, rank));
    let first = answers.links.len();
    let mut add = |links: &mut dyn Iterator<Item = _>, limit| {
        answers.links.extend(links.take(limit as usize).map(|position| Link { position, data: 0..0 }))
    };
    match query {
        Query::Count => {}
        Query::Range { offset, limit } => add(&mut from(offset), limit),
        Query::Since { low, limit } => add(&mut from(0).take_while(|link| link.time >= low), limit),
        Query::Page { after, limit } => add(&mut from(rank_at(after.time) + 1), limit),
        Query::Link(id2) => add(&mut graph.find(list, id2).into_iter(), 1),
    }
    answers.items.push(Answer::List { version: 0, count: 0, links: first..answers.links.len() });
}
