//! Runs the [`SlotKeeper`], and tells the operator which followers it has found to have come or gone.

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::owners::SlotKeeper;

use crate::controller::Change;
use crate::observations::Observations;

#[derive(Default)]
pub struct Slots(SlotKeeper);

impl Slots {
    pub fn next(&mut self, config: &Topology, seen: &Observations) -> Option<Change> {
        let reports = seen.answers().map(|it| (it.leader, &it.followers)).collect();
        let next = self.0.next_step(config, &reports, seen.clock)?;
        let has_slots =
            |config: &Topology, node| config.slot_owners(config.region_of(node)).cell_of(node).is_some();
        let line = |what, with: &Topology, without: &Topology| {
            let nodes = (0..config.nodes().len() as NodeId)
                .filter(|&it| has_slots(with, it) && !has_slots(without, it));
            liana_health::problem_line(
                what,
                "node",
                &Vec::from_iter(nodes.map(|it| config.node(it).name.clone())),
            )
        };
        let lines = [
            line("running, and being given slots", &next, config),
            line("gone, and relieved of all slots", config, &next),
        ];
        let reason = lines.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"));
        Some(Change { config: next, reason })
    }
}
