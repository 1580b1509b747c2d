//! The whole benchmark, against a model of a server: right answers pass, and wrong ones do not.

mod checks;
mod model;
mod protocol;
mod workload;

use std::time::Duration;

use crate::drive::{self, Bench, Pace, Trial};
use crate::graph::Graph;
use crate::report::Report;
use crate::workload::{Named, Workload};
use model::{Fault, Model};

struct Rig {
    model: Model,
    graph: Graph,
    workload: Workload,
}

impl Rig {
    fn loaded(named: Named) -> Rig {
        let workload = Workload::new(named, 200, 7);
        let rig = Rig { model: Model::default(), graph: Graph::new(workload.shape), workload };
        (0..2).for_each(|part| drive::load(&rig.bench(), part, 2).unwrap());
        rig
    }

    fn with(fault: Fault) -> Rig {
        let rig = Rig::loaded(Named::Feed);
        rig.model.0.lock().unwrap().fault = fault;
        rig
    }

    fn bench(&self) -> Bench<'_, Model> {
        let turn = Duration::from_micros(500);
        Bench { target: &self.model, graph: &self.graph, workload: &self.workload, threads: 1, turn }
    }

    /// Offers about so many renders, however slow the machine is.
    fn run(&self, renders: u32) -> Report {
        let pace = Pace::Open(f64::from(renders) * 4.0);
        self.bench().run(Trial { pace, lead_in: Duration::ZERO, length: Duration::from_millis(250) }).unwrap()
    }
}
