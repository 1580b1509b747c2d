//! The replay of stalls that were recorded on real machines.

use std::collections::VecDeque;
use std::io::Read;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::relay::NodeSet;

/// No recording is longer than this, so sums of times cannot overflow.
const MAX_TIME_MS: f64 = 1e12;

#[derive(Deserialize)]
struct Row {
    machine: String,
    start_ms: f64,
    length_ms: f64,
}

struct Stall {
    node: usize,
    start: Duration,
    end: Duration,
}

pub struct Trace {
    /// The stalls that have not begun, earliest first.
    upcoming: VecDeque<Stall>,
    current: Vec<Stall>,
}

impl Trace {
    /// Parses a CSV recording, from the time `skip` onwards. `node_of` maps a machine's name to a node, or to `None`
    /// if the machine is to be ignored.
    pub fn parse(csv: impl Read, skip: Duration, node_of: impl Fn(&str) -> Option<usize>) -> Result<Trace> {
        let mut stalls = Vec::new();
        for row in csv::Reader::from_reader(csv).deserialize() {
            let row: Row = row.context("the columns must be machine,start_ms,length_ms")?;
            let start = duration(row.start_ms)?;
            let length = duration(row.length_ms)?;
            if let Some((node, start)) = node_of(&row.machine).zip(start.checked_sub(skip)) {
                stalls.push(Stall { node, start, end: start + length });
            }
        }
        ensure!(
            !stalls.is_empty(),
            "no stall in it names one of the target's nodes, as follower-1 or leader-1 would"
        );
        stalls.sort_by_key(|stall| stall.start);
        Ok(Trace { upcoming: stalls.into(), current: Vec::new() })
    }

    /// Adds the nodes that are stopped now. Returns the time of the next change, unless the trace has ended.
    pub fn advance(&mut self, elapsed: Duration, stopped: &mut NodeSet) -> Option<Duration> {
        let begun = self.upcoming.partition_point(|stall| stall.start <= elapsed);
        self.current.extend(self.upcoming.drain(..begun));
        self.current.retain(|stall| stall.end > elapsed);
        stopped.extend(self.current.iter().map(|stall| stall.node));
        let ends = self.current.iter().map(|stall| stall.end);
        ends.chain(self.upcoming.front().map(|stall| stall.start)).min()
    }
}

fn duration(ms: f64) -> Result<Duration> {
    ensure!((0.0..=MAX_TIME_MS).contains(&ms), "{ms} is not a time in milliseconds");
    Ok(Duration::from_secs_f64(ms / 1e3))
}
