//! Finds out which connected leaders have no later cluster config than this node has.
//!
//! A leader that has been reconfigured announces its epoch on a new connection, before anything but its keys. One that
//! has not says nothing. So its first message of any other kind settles the matter.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;
use liana_model::cluster::ConfigVersion;
use liana_protocol::peer::{Message, Multiplexer};

use super::queues::Input;

#[derive(Default)]
pub struct PeerEpochs {
    announced: BTreeMap<NodeId, ConfigVersion>,
    /// The leaders that the workers have been told of.
    not_ahead: BTreeSet<NodeId>,
}

impl PeerEpochs {
    pub fn connection_changed(&mut self, leader: NodeId) {
        self.announced.remove(&leader);
        self.not_ahead.remove(&leader);
    }

    /// Must be called with each message from a leader.
    pub fn note(&mut self, leader: NodeId, message: &Message, mux: &mut Multiplexer<Input>) {
        let own = mux.topology().version();
        // A higher epoch of an earlier history is about to be carried over.
        let is_ahead = |theirs: &ConfigVersion| theirs.epoch > own.epoch || theirs.follows(own);
        match *message {
            _ if self.not_ahead.contains(&leader) => {}
            Message::TokenKeys(_) => {}
            Message::Epoch(_) | Message::ConfigVersion(_) => {
                self.announced.extend(message.announced_config().map(|theirs| (leader, theirs)))
            }
            _ if self.announced.get(&leader).is_some_and(is_ahead) => {}
            _ => {
                self.not_ahead.insert(leader);
                (0..mux.workers()).for_each(|worker| mux.inputs(worker).push(Input::NotAhead(leader)));
            }
        }
    }
}
