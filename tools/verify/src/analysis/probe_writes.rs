//! Groups the probes' writes by probe.

use std::collections::HashMap;

use crate::history::{Change, Exchange, History, Operation, Probe, Purpose, Write};

/// One probe's writes, in the order of sending. No two of them were in flight on the same connection.
pub struct ProbeWrites<'h> {
    pub probe: &'h Probe,
    pub operations: Vec<&'h Operation>,
}

impl<'h> ProbeWrites<'h> {
    pub fn gather(history: &'h History) -> Vec<Self> {
        let mut by_object: HashMap<u64, Vec<&Operation>> = HashMap::new();
        for op in history.operations.iter().filter(|op| op.purpose == Purpose::Probe) {
            if let Exchange::Write(Write { change: Change::Put(object), .. }, _) = op.exchange {
                by_object.entry(object).or_default().push(op);
            }
        }
        let probes = history.setup.probes.iter();
        probes
            .map(|probe| Self { probe, operations: by_object.remove(&probe.object).unwrap_or_default() })
            .collect()
    }
}
