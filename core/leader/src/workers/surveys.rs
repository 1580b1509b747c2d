//! Passes a controller's survey to the workers and to other leaders, and joins the workers' parts into one answer.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::{Millis, NodeId};
use liana_protocol::peer::{Message, Multiplexer, Survey, SurveyAnswer};

use super::queues::Input;

pub struct Surveys {
    me: NodeId,
    /// For each controller that awaits an answer, the leader through which it has last asked, and its stamp.
    askers: BTreeMap<NodeId, (NodeId, Millis)>,
    /// The parts that the workers have given since the last answer.
    parts: BTreeMap<usize, SurveyAnswer>,
}

impl Surveys {
    pub fn new(me: NodeId) -> Surveys {
        Surveys { me, askers: BTreeMap::new(), parts: BTreeMap::new() }
    }

    pub fn receive(&mut self, via: NodeId, mut survey: Survey, mux: &mut Multiplexer<Input>) {
        self.askers.insert(survey.controller, (via, survey.stamp));
        let wants_loads = survey.wants_loads;
        (0..mux.workers()).for_each(|worker| mux.inputs(worker).push(Input::Survey { wants_loads }));
        let others = std::mem::take(&mut survey.pass_to).into_iter().filter(|&leader| leader != self.me);
        mux.connections().broadcast(others, &Message::Survey(survey));
    }

    /// Once every worker has given a part, returns the answers, each with the leader to send it to.
    pub fn collect(
        &mut self,
        worker: usize,
        part: SurveyAnswer,
        neighbours: &BTreeSet<NodeId>,
        mux: &mut Multiplexer<Input>,
    ) -> Vec<(NodeId, SurveyAnswer)> {
        self.parts.insert(worker, part);
        if self.parts.len() < mux.workers() {
            return Vec::new();
        }
        let join = |mut whole: SurveyAnswer, part: SurveyAnswer| {
            whole.primaries.extend(part.primaries);
            whole.is_read_only |= part.is_read_only;
            whole.room = whole.room.into_iter().chain(part.room).min();
            whole.loads.extend(part.loads);
            whole.details = whole.details.zip(part.details).map(|(whole, part)| whole.join(part));
            whole
        };
        let mut whole =
            std::mem::take(&mut self.parts).into_values().reduce(join).expect("a node has a worker");
        whole.leader = self.me;
        whole.neighbours =
            neighbours.iter().map(|&leader| (leader, mux.connections().is_up(leader))).collect();
        if let Some(details) = &mut whole.details {
            details.connected = mux.connections().connected();
        }
        let answer = |(controller, (via, stamp))| (via, SurveyAnswer { controller, stamp, ..whole.clone() });
        std::mem::take(&mut self.askers).into_iter().map(answer).collect()
    }
}
