//! Watches the nodes that a roll has restarted, since a bad release or setting may end a process only after it has begun to serve.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::View;

/// One survey may miss a node that is merely busy.
const SILENCE_ALLOWED: Duration = Duration::from_secs(5);
/// An uptime is rounded down, and is read at some moment of a survey.
const UPTIME_ERROR: Duration = Duration::from_secs(2);

/// Each restarted node's uptime in the last survey that it answered, and the roll's own time at the end of that survey.
#[derive(Default)]
pub struct Restarted(BTreeMap<String, (Duration, Duration)>);

impl Restarted {
    /// The node is back in this view.
    pub fn add(&mut self, node: &str, view: &View) {
        let uptime = view.report(node).map_or(0, |report| report.uptime_seconds);
        self.0.insert(node.into(), (Duration::from_secs(uptime), view.during.end));
    }

    /// Must be called after each survey. Fails if one of the nodes is down, or has started again.
    pub fn check(&mut self, view: &View) -> Result<()> {
        self.0.retain(|name, _| view.config.present_nodes().any(|node| node.name == *name));
        for (name, (uptime, seen_at)) in &mut self.0 {
            let elapsed = view.during.start.saturating_sub(*seen_at);
            let Some(report) = view.report(name) else {
                ensure!(elapsed < SILENCE_ALLOWED, "{name} has gone down since its restart; see its log");
                continue;
            };
            let new = Duration::from_secs(report.uptime_seconds);
            let is_same_process = new >= *uptime && new + UPTIME_ERROR >= *uptime + elapsed;
            ensure!(is_same_process, "{name} has started again since its restart; see its log");
            (*uptime, *seen_at) = (new, view.during.end);
        }
        Ok(())
    }

    /// One of the nodes that has not answered this survey. No further node may stop until it does.
    pub fn silent(&self, view: &View) -> Option<&String> {
        self.0.keys().find(|name| view.report(name).is_none())
    }
}
