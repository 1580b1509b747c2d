//! Lets two machines take turns at being one node.

use liana_model::NodeId;

use super::environment::Event;
use super::machine::{Machine, Process};
use super::state::World;

/// A machine that hangs with its process and its disk, while it has no place in the network.
pub struct HungMachine(Machine);

impl World {
    /// Takes the node's machine away, and puts one with an empty disk in its place, which is not started. The machine
    /// must have been paused for long enough that its disk has finished all its work.
    pub fn set_aside(&mut self, node: NodeId) -> HungMachine {
        let config_file = self.machine(node).config_file.clone();
        self.exchange_machine(HungMachine(Machine::new(node, config_file, &self.setup)))
    }

    /// Puts the machine back in its node's place, where it goes on running, and returns the one that was there.
    pub fn exchange_machine(&mut self, HungMachine(mut machine): HungMachine) -> HungMachine {
        let node = machine.me;
        let (present, environment) = self.log_fault(node, "changes places with another machine");
        machine.incarnation = present.incarnation.max(machine.incarnation) + 1;
        environment.queue.after(0, Event::Tick { node, incarnation: machine.incarnation });
        machine.paused = false;
        machine.was_exchanged = true;
        // Each peer has one connection to the node, and has reset those that either machine remembers.
        present.transport.close_all(environment);
        machine.transport.close_all(environment);
        HungMachine(std::mem::replace(present, machine))
    }

    /// Whether the node's running leader has proved at its start that its disk is current.
    pub fn has_resumed(&self, node: NodeId) -> bool {
        matches!(&self.machine(node).process, Some(Process::Leader(process)) if process.has_resumed)
    }

    /// Whether the node's leader has stopped because another process has taken its place.
    pub fn is_replaced(&self, node: NodeId) -> bool {
        self.machine(node).is_replaced
    }
}
