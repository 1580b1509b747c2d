//! The whole benchmark, against a model of a server: right answers pass, and wrong ones do not.

mod checks;
mod model;
mod protocol;
mod workload;

use std::time::Duration;

use crate::drive::{self, Bench, Pace, Trial};
use crate::graph::Graph;
use crate::report::Report;
use crate::workload::{Workload, WorkloadName};
use model::{Fault, Model};

struct Harness {
    model: Model,
    graph: Graph,
    workload: Workload,
}

impl Harness {
    fn loaded(named: WorkloadName) -> Harness {
        let workload = Workload::new(named, 200, 7);
        let harness = Harness { model: Model::default(), graph: Graph::new(workload.spec), workload };
        (0..2).for_each(|part| drive::load(&harness.bench(), part, 2).unwrap());
        harness
    }

    fn with(fault: Fault) -> Harness {
        let harness = Harness::loaded(WorkloadName::Feed);
        harness.model.0.lock().unwrap().fault = fault;
        harness
    }

    fn bench(&self) -> Bench<'_, Model> {
        let batch_interval = Duration::from_micros(500);
        Bench {
            target: &self.model,
            graph: &self.graph,
            workload: &self.workload,
            threads: 1,
            batch_interval,
        }
    }

    /// Offers about this many renders, however slow the machine is.
    fn run(&self, renders: u32) -> Report {
        let pace = Pace::Open(f64::from(renders) * 4.0);
        self.bench().run(Trial { pace, warm_up: Duration::ZERO, length: Duration::from_millis(250) }).unwrap()
    }
}
