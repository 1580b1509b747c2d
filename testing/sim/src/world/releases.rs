//! Lets the machines run different releases, which differ in the formats that they know.

use liana_model::NodeId;
use liana_model::format::{Format, Formats};

use super::state::World;
use crate::violation::{Checked, Promise, check};

impl World {
    /// The formats that the node's program knows.
    pub fn release(&self, node: NodeId) -> Formats {
        self.machine(node).release
    }

    /// Replaces the node's program, and restarts the node unless it is down. The program may refuse to start.
    pub fn install(&mut self, node: NodeId, release: Formats) -> Checked {
        self.log_fault(node, &format!("is given a release with {}", release.in_words())).0.release = release;
        if self.is_running(node) {
            self.stop(node);
            self.start(node)?;
        }
        Ok(())
    }

    /// Gives this release to the machines that are added from now on.
    pub fn set_default_release(&mut self, release: Formats) {
        self.setup.leader.store.formats = release;
    }

    /// Stops a leader whose last iteration met a format that it does not know. Call this after that iteration's checks.
    pub fn stop_if_outdated(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node)];
        if std::mem::take(&mut machine.is_outdated) {
            machine.stop_as_outdated(&mut self.environment);
        }
    }

    /// Tells the checks that an operator has asked to finalise the format, so that it may now appear.
    pub fn allow_format(&mut self, format: Format) {
        self.allowed_format = format;
    }

    /// Checks that a leader's disk can still be rolled back if nothing has been finalised, and that it records the
    /// format of all that it holds. Call this after every iteration of a leader.
    pub fn check_formats(&self, node: NodeId) -> Checked {
        let recorded = self.disk(node).format();
        check!(
            recorded <= self.allowed_format,
            Promise::Upgrades,
            "{node} has begun format {recorded} by itself"
        );
        if recorded == Formats::KNOWN.newest {
            return Ok(());
        }
        for replica in self.store(node).into_iter().flat_map(|stores| stores.replicas()) {
            let held = self.disk(node).ignoring_damage(|| replica.newest_format_held());
            check!(
                held <= recorded,
                Promise::Upgrades,
                "{node} holds format {held}, and its disk says {recorded}"
            );
        }
        Ok(())
    }
}
